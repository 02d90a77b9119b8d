package gateway

// A refund whose original is unknown is booked on its own day. If that original can be recorded under an id of another
// origin, both days are wrong by the date of sale, and no control totals show it.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// unlinkedRefund stands for the returns and voids with lines of one day that can have their originals on saleDays.
type unlinkedRefund struct {
	origin   originSet
	saleDays cell.DayRange
}

// loadUnlinkedRefunds returns the refunds of day that name an id which is not recorded.
func (e *engine) loadUnlinkedRefunds(day cell.Day) (refunds []unlinkedRefund, _ error) {
	noted := e.state.Origins[day]
	if noted.unlinkedRefunds != nil {
		return *noted.unlinkedRefunds, nil
	}
	var unlinked []link.Record
	isWhole, err := e.scanDay(day, noted.recordSpan, func(r *link.Record) error {
		isUnknown, err := e.links.NamesUnknownID(r)
		if isUnknown {
			unlinked = append(unlinked, *r)
		}
		return err
	})
	for index := range unlinked {
		r := &unlinked[index]
		origin := e.getOrigin(r)
		dates, isPending, err := e.findDates(day, origin, r.OriginalID)
		if err != nil {
			return nil, err
		}
		isWhole = isWhole && !isPending
		refund := unlinkedRefund{origin, e.getOriginalDays(dates, r.Time, origin)}
		if !slices.Contains(refunds, refund) {
			refunds = append(refunds, refund)
		}
	}
	if isWhole {
		noted = e.state.Origins[day] // findDates has cached its scan.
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
	window := cell.DayRange{First: day - cell.Day(e.getWindowDays(day)) - 1, Last: day}
	isWithheld := e.builder.withholding.contains(day)
	saved, received := e.state.UnlinkedDays[day], e.state.Received[day]
	hasUnlinkedRefund := received.UnlinkedCount > 0 || !received.UnlinkedVoids.IsZero()
	if hasUnlinkedRefund && (len(saved) > 0 || e.hasSeveralOrigins(window)) {
		refunds, err := e.loadUnlinkedRefunds(day)
		if err != nil {
			return err
		}
		for _, refund := range refunds {
			days := e.selectOriginDays(refund.saleDays, refund.origin)
			if len(days) > 0 && isWithheld {
				days = e.selectOriginDays(window, refund.origin)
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

func (e *engine) hasSeveralOrigins(days cell.DayRange) bool {
	var origins originSet
	for day := days.First; day <= days.Last; day++ {
		origins |= e.state.Origins[day].Origins
	}
	return origins&(origins-1) != 0 || origins&anyUnknown != 0
}

func (e *engine) hasAllRecords(day cell.Day) bool {
	noted, isNoted := e.state.Origins[day]
	return isNoted && noted.First >= e.state.Log.Start
}

// listAwaitedCopies returns the sales of other origins than a refund's that added can repeat, if that refund names
// added. To send that sale is the remedy of the flag, so it must not count twice. The result depends only on the log,
// since a sale can precede the flag, and a retry or a replay can follow its end.
func (e *engine) listAwaitedCopies(added *link.Record) (copies []*link.Record, _ error) {
	if added.Kind != link.KindSale || e.state.AllOrigins == originTill {
		return nil, nil
	}
	refund, err := e.links.FindRefund(added.ID)
	if refund == nil {
		return nil, err
	}
	noted := e.state.Origins[added.Day]
	origins := noted.Origins &^ (e.getOrigin(refund) &^ anyUnknown)
	if origins == 0 { // The refund has only overtaken its sale.
		return nil, nil
	}
	key, times := getAmountsKey(added), listEqualTimes(added.Time, true)
	addIfCopy := func(r *link.Record) {
		key.UnixTime = r.Time
		if !r.IsDerived() && slices.Contains(times, r.Time) && getAmountsKey(r) == key && e.getOrigin(r)&origins != 0 {
			found := *r
			found.Lines = slices.Clone(r.Lines)
			copies = append(copies, &found)
		}
	}
	isWhole, err := e.scanDay(added.Day, noted.recordSpan, func(r *link.Record) error {
		addIfCopy(r)
		return nil
	})
	if isWhole || err != nil {
		return copies, err
	}
	var buffered link.Record // A replay can bring the sale, its refund and added in one commit.
	err = e.log.ScanBuffered(func(position txlog.Position, payload []byte) error {
		if !link.Kind(payload[0]).IsTransaction() {
			return nil
		}
		if err := buffered.Decode(position, payload); err != nil {
			return err
		}
		addIfCopy(&buffered)
		return nil
	})
	return copies, err
}

// listUnlinkedDays returns the days of those refunds, and those on which their originals can be.
func (s *importState) listUnlinkedDays() (days daySet) {
	for day, saleDays := range s.UnlinkedDays {
		days.add(day, day)
		days.addAll(saleDays)
	}
	return days
}
