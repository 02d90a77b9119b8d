package gateway

// The quarantine compares refunds by the day of payment, and books their excess on that day. This file moves it to the
// days of the sales, once the disk has the transactions that show those days.

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// saleDateState is the part of a quarantine that concerns refunds by sale date.
type saleDateState struct {
	// RefundExcess has, by sale date, the quarantined refunds minus the counted ones. It is nil in a quarantine from
	// before state version 5.
	RefundExcess map[cell.Day]basket.Amount `json:"refund_excess"`
	// UnlinkedDays have booked an excess of refunds whose sales may be of earlier days.
	UnlinkedDays daySet `json:"unlinked_days,omitempty"`
}

func (s *saleDateState) addRefundExcess(saleDay cell.Day, added basket.Amount) {
	if s.RefundExcess != nil && !added.IsZero() {
		s.RefundExcess[saleDay] = s.RefundExcess[saleDay].Add(added)
	}
}

// addHeldRefund notes r, a quarantined record. sale is the sale that r is linked to, or nil.
func (s *saleDateState) addHeldRefund(r, sale *record) {
	if sale == nil {
		sale = r
	}
	s.addRefundExcess(sale.Day, basket.GetRefunds(r.getEffect()))
}

func (s *saleDateState) countRefunds(saleDay cell.Day, counted basket.Amount) {
	s.addRefundExcess(saleDay, basket.Amount{}.Subtract(counted))
}

// countUnlinkedRefunds notes an excess of refunds that is booked on paidDay.
func (s *saleDateState) countUnlinkedRefunds(paidDay cell.Day, counted basket.Amount) {
	if !counted.IsZero() {
		s.countRefunds(paidDay, counted)
		s.UnlinkedDays.add(paidDay, paidDay)
	}
}

// refundError is what the cells of joined days lack in refunds by sale date. day is the one of them that books it.
type refundError struct {
	day cell.Day
	basket.Amount
}

// moveRefundsToSaleDays corrects the days whose refunds this disk has in full. It requires that their errors sum to
// zero, which shows that none belongs to another day.
func (e *engine) moveRefundsToSaleDays(held *quarantine) {
	if held.RefundExcess == nil {
		return
	}
	knownDays := e.listDaysOfKnownRefunds(held)
	var errorsByDays []refundError
	var total basket.Amount
	for _, days := range knownDays {
		group := refundError{day: days.Last}
		hasSales := false
		for day := days.First; day <= days.Last; day++ {
			group.Amount = group.Add(held.RefundExcess[day])
			if held.Counted[day].Sales[cell.Footfall] > 0 {
				group.day, hasSales = day, true
			}
		}
		if !hasSales && (group.Cents > 0 || group.Units > 0) {
			return // No cell can take the refund yet.
		}
		if !group.IsZero() {
			errorsByDays, total = append(errorsByDays, group), total.Add(group.Amount)
		}
	}
	if !total.IsZero() {
		return
	}
	for source := range errorsByDays {
		for target := range errorsByDays {
			e.moveRefunds(held, &errorsByDays[source], &errorsByDays[target])
		}
	}
	e.endAdoptedUnlinkedCaveats(held, knownDays)
	previous := slices.Clone(held.UnlinkedDays)
	held.UnlinkedDays.removeAll(knownDays)
	e.needsCheckpoint = e.needsCheckpoint || len(errorsByDays) > 0 || !slices.Equal(previous, held.UnlinkedDays)
}

// endAdoptedUnlinkedCaveats takes knownDays, whose refunds are now right, out of the adopted UNLINKED_RETURNS caveats.
// It only shortens a range, whose sum must stay exact. A moved refund leaves a negative one in its day cell, so hours
// and categories keep a caveat.
func (e *engine) endAdoptedUnlinkedCaveats(held *quarantine, knownDays daySet) {
	isRight := func(day cell.Day) bool {
		_, hasCells := held.Counted[day]
		_, hasHeld := held.Held[day]
		_, isDeleted := e.state.Deleted[day]
		return knownDays.contains(day) || !hasCells && !hasHeld && !isDeleted && !e.state.DroppedDays.contains(day)
	}
	var ended daySet
	for _, days := range e.listCaveatDays(wire.Caveat_UNLINKED_RETURNS) {
		for day := days.Last; day >= days.First && isRight(day) && !e.mayRefundDeletedSale(day, days.First); day-- {
			ended.add(day, day)
		}
	}
	if len(ended) == 0 {
		return
	}
	kept := caveatList{{privacy.Caveat{Kind: wire.Caveat_NEGATIVE_REFUND, IsUnconditional: true}, ended}}
	for _, entry := range e.state.Caveats {
		if entry.Kind == wire.Caveat_UNLINKED_RETURNS {
			entry.Days.removeAll(ended)
		}
		if len(entry.Days) > 0 {
			kept = append(kept, entry)
		}
	}
	e.state.Caveats, e.needsCheckpoint = kept.join(), true
}

// mayRefundDeletedSale reports whether paidDay has an unlinked refund whose sale may be of a deleted day, from firstDay
// on. No replay links such a refund.
func (e *engine) mayRefundDeletedSale(paidDay, firstDay cell.Day) bool {
	if e.state.Received[paidDay].UnlinkedCount <= 0 && e.state.Quarantine.Margins[paidDay].Unlinked.IsZero() {
		return false
	}
	for day := max(firstDay, e.getFirstSaleDay(paidDay)); day < paidDay; day++ {
		if _, isDeleted := e.state.Deleted[day]; isDeleted {
			return true
		}
	}
	return false
}

// moveRefunds moves, of each measure, as much as source has too much and target lacks.
func (e *engine) moveRefunds(held *quarantine, source, target *refundError) {
	moved := basket.Amount{
		Cents: max(min(-source.Cents, target.Cents), 0), Units: max(min(-source.Units, target.Units), 0),
	}
	if moved.IsZero() {
		return
	}
	source.Amount, target.Amount = source.Add(moved), target.Subtract(moved)
	held.addRefundExcess(source.day, moved)
	held.countRefunds(target.day, moved)
	e.buffer.MoveRefund(source.day, target.day, moved)
	if e.findNegativeParts(held.getJoinedDays(source.day)).InRefunds {
		caveat := privacy.Caveat{Kind: wire.Caveat_NEGATIVE_REFUND, IsUnconditional: true}
		e.state.Caveats = e.state.Caveats.join(caveatDays{caveat, daySet{{First: target.day, Last: target.day}}})
	}
}

// listDaysOfKnownRefunds returns, ascending, each group of joined days whose refunds by sale date this disk knows. It
// must have the raw data of the group and of each later day, and no refund of the group may name a sale that it lacks.
func (e *engine) listDaysOfKnownRefunds(held *quarantine) (groups []cell.DayRange) {
	days := slices.AppendSeq(slices.Collect(maps.Keys(held.Held)), maps.Keys(held.Counted))
	days = slices.AppendSeq(days, maps.Keys(held.RefundExcess))
	slices.Sort(days)
	group, lastLackingDay := cell.DayRange{Last: -1}, cell.Day(0)
	for _, day := range days {
		if day <= group.Last {
			continue
		}
		group = held.getJoinedDays(day)
		hasRawData, hasUnlinkedRefund := true, false
		for day := group.First; day <= group.Last; day++ {
			_, isDeleted := e.state.Deleted[day]
			hasRawData = hasRawData && !isDeleted && !e.cells.IsExpired(day)
			hasUnlinkedRefund = hasUnlinkedRefund || held.Held[day].UnlinkedCount > 0 || !held.Margins[day].Unlinked.IsZero()
		}
		switch {
		case held.computeExcess(group) != (cell.Values{}):
			groups, lastLackingDay = nil, group.Last
		case !hasRawData:
			groups = nil
		case !hasUnlinkedRefund || lastLackingDay == 0 || lastLackingDay < e.getFirstSaleDay(group.First):
			groups = append(groups, group)
		}
	}
	return groups
}

// getFirstSaleDay returns the first day whose sales a refund that is paid on paidDay can revise.
func (e *engine) getFirstSaleDay(paidDay cell.Day) cell.Day {
	return max(paidDay-cell.Day(e.getLongestWindowDays(paidDay)), 0)
}
