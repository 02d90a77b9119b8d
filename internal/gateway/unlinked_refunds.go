package gateway

// A refund whose original is unknown is booked on its own day. If that original can be recorded under an id of another
// origin, both days are wrong by the date of sale, and no control totals show it.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
)

// unlinkedRefund stands for the returns and voids with lines of one day that can have their originals on saleDays.
type unlinkedRefund struct {
	saleOrigins originSet
	saleDays    cell.DayRange
}

// loadUnlinkedRefunds returns the refunds of day that name an id which is not recorded.
func (e *engine) loadUnlinkedRefunds(day cell.Day) (refunds []unlinkedRefund, _ error) {
	noted := e.state.Origins[day]
	if noted.unlinkedRefunds != nil {
		return *noted.unlinkedRefunds, nil
	}
	isWhole, err := e.scanDay(day, noted.First, noted.Last, func(r *link.Record) error {
		if r.OriginalID == "" || r.SaleSequence != 0 || r.Kind != link.KindReturn && !r.HasOwnLines() {
			return nil
		}
		original, err := e.links.FindTransaction(r.OriginalID)
		origin := e.getOrigin(r)
		refund := unlinkedRefund{origin.getOthers(r.ID, r.OriginalID), e.getOriginalDays(r.OriginalID, r.Time, origin)}
		if original == nil && !slices.Contains(refunds, refund) {
			refunds = append(refunds, refund)
		}
		return err
	})
	if isWhole {
		noted.unlinkedRefunds = &refunds
		e.state.Origins[day] = noted
	}
	return refunds, err
}

// checkUnlinkedRefunds updates state.UnlinkedDays for the refunds of day. The mark must not show the hour of a refund,
// so it waits for the end of day. Nor may it show the day of a withheld refund's sale, so it then has the whole window.
func (e *engine) checkUnlinkedRefunds(day cell.Day) error {
	if day >= e.getDay(e.builder.releasedThrough) {
		return nil
	}
	var saleDays, possibleDays daySet
	window := e.extendToUnlinkedDays(cell.DayRange{First: day - cell.Day(e.catalog.CorrectionWindowDays) - 1, Last: day})
	isWithheld := e.builder.withholding.contains(day)
	saved, received := e.state.UnlinkedDays[day], e.state.Received[day]
	hasUnlinkedRefund := received.UnlinkedCount > 0 || !received.UnlinkedVoids.IsZero()
	if hasUnlinkedRefund && (len(saved) > 0 || e.hasSeveralOrigins(window)) {
		refunds, err := e.loadUnlinkedRefunds(day)
		if err != nil {
			return err
		}
		for _, refund := range refunds {
			days := e.selectOriginDays(refund.saleDays, refund.saleOrigins)
			if len(days) > 0 && isWithheld {
				days = e.selectOriginDays(window, refund.saleOrigins)
			}
			if refund.saleDays.First <= refund.saleDays.Last {
				possibleDays.add(refund.saleDays.First, refund.saleDays.Last)
			}
			saleDays.addAll(days)
		}
	}
	for saleDay := range saved.iterateDays { // Only the arrival of the original ends a doubt, and no deletion.
		if !e.hasAllRecords(day) || !e.hasAllRecords(saleDay) && (isWithheld || possibleDays.contains(saleDay)) {
			saleDays.add(saleDay, saleDay)
		}
	}
	switch {
	case slices.Equal(saleDays, saved):
		return nil
	case len(saleDays) == 0:
		delete(e.state.UnlinkedDays, day)
	case e.state.UnlinkedDays == nil:
		e.state.UnlinkedDays = map[cell.Day]daySet{day: saleDays}
	default:
		e.state.UnlinkedDays[day] = saleDays
	}
	e.needsCheckpoint = true
	return nil
}

// extendToUnlinkedDays returns window with the days that are flagged for the refunds of window.Last, since the
// correction window may have been longer at their arrival.
func (e *engine) extendToUnlinkedDays(window cell.DayRange) cell.DayRange {
	if saved := e.state.UnlinkedDays[window.Last]; len(saved) > 0 {
		window.First = min(window.First, saved[0].First)
	}
	return window
}

func (e *engine) hasSeveralOrigins(days cell.DayRange) bool {
	var origins originSet
	for day := days.First; day <= days.Last; day++ {
		origins |= e.state.Origins[day].Origins
	}
	return origins&(origins-1) != 0
}

func (e *engine) hasAllRecords(day cell.Day) bool {
	noted, isNoted := e.state.Origins[day]
	return isNoted && noted.First >= e.state.Log.Start
}

// listUnlinkedDays returns the days of those refunds, and those on which their originals can be.
func (s *importState) listUnlinkedDays() (days daySet) {
	for day, saleDays := range s.UnlinkedDays {
		days.add(day, day)
		days.addAll(saleDays)
	}
	return days
}
