package gateway

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// restoreFromCells continues from the current cells, which are those of the version base, as a gateway that has nothing
// pending, and records the log again. suspectDays become gaps.
func (e *engine) restoreFromCells(
	base *wire.Summary, reason wire.Gap_Reason, suspectDays daySet, dropped droppedCells,
) error {
	held := &quarantine{
		Reason: reason, Horizon: base.RecordedThrough,
		Slots: map[cell.Day]uint64{}, Counted: dailyTotals{}, Held: dailyTotals{}, Margins: map[cell.Day]margins{},
		saleDateState: saleDateState{RefundExcess: map[cell.Day]basket.Amount{}},
	}
	e.buffer, e.state.Recorded, e.state.Magnitude = privacy.NewBuffer(e.catalog, e.store.Code), e.cells.GetTotals(), 0
	e.buffer.AddPostedLate(base.PostedLate)
	e.adoptCaveats(base)
	held.joinPostedDays(e.buffer.ListPostedRanges())
	held.joinOutdatedDays(e.listPossiblyOutdatedDays())
	if err := e.summarizeCells(held, base, dropped); err != nil {
		return err
	}
	held.Reserves = e.findLostReserves(held, base)
	e.draft.gaps[reason].addAll(suspectDays)
	if previous := e.state.Quarantine; previous != nil {
		held.Exposure, held.VoidHorizon = previous.Exposure, previous.VoidHorizon
		held.AwaitedRefunds, held.VoidDays = previous.AwaitedRefunds, e.selectAwaitingVoidDays(previous)
	}
	if reason == wire.Gap_GATEWAY_REPLACED {
		held.Exposure.Days.addAll(e.draft.gaps[reason])
		held.Exposure.Before, held.VoidHorizon = e.clock.getStartTime().Unix(), e.state.LatestTime
	}
	// The adopted cells may lack what this disk deleted before its first connection.
	isUnsynced := e.state.Epoch == 0 && e.ackedVersion == 0 && reason == wire.Gap_GATEWAY_REPLACED
	e.state.Received = dailyTotals{}
	for _, day := range slices.Sorted(maps.Keys(e.state.Deleted)) {
		// The whole sum of a dropped day would be posted to another. It counts nowhere, so it must verify no totals.
		if e.state.DroppedDays.contains(day) {
			continue
		}
		totals := e.state.Deleted[day]
		e.state.Received[day] = totals
		if totals.FirstSale > held.Horizon { // This disk recorded the day offline, after the adopted version.
			e.addUnattributed(cell.DayRange{First: day, Last: day}, totals.Sales)
			totals.Sales = cell.Values{}
		}
		if totals.FirstRefund > held.Horizon {
			e.addUnattributed(cell.DayRange{First: day, Last: day}, totals.Paid.ToRefunds())
			totals.Paid = basket.Amount{}
		} else if totals.UnlinkedVoids.Cents > 0 {
			held.Margins[day] = margins{Unlinked: totals.UnlinkedVoids}
		}
		held.Held.add(day, totals)
		if isUnsynced && (!totals.Sales.IsEmpty() || !totals.Paid.IsZero()) {
			held.ChangedDays.add(day, day)
		}
	}
	if reason == wire.Gap_GATEWAY_REPLACED && base.HasPendingReturns {
		held.AwaitedRefunds.Days.addAll(suspectDays)
		held.AwaitedRefunds.Before = e.clock.now.Add(clockTolerance).Unix()
	}
	e.state.Quarantine, e.needsCheckpoint = held, true
	maps.DeleteFunc(e.state.Activity, func(day cell.Day, _ *hourlyCounts) bool { return e.state.Deleted[day].IDSum == 0 })
	e.draft.recordedThrough = base.RecordedThrough
	reapplyRecord := func(r *record) error { return e.reapplyRecord(r, &dropped) }
	if err := scanRecords(e.log, txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, reapplyRecord); err != nil {
		return err
	}
	for day := range held.Held {
		if days := held.getJoinedDays(day); held.computeExcess(days) == (cell.Values{}) {
			held.IntactDays.add(days.First, days.Last)
		}
	}
	e.listUnexplainedDays(held, base)
	if reason == wire.Gap_GATEWAY_REPLACED || len(e.state.LostRanges) > 0 {
		e.addLostReturnDays(suspectDays, base)
	}
	if err := cmp.Or(e.adoptCoverage(base), e.restoreLostLinks()); err != nil {
		return err
	}
	// The log lacks the lost disk's arrivals and downtimes, so it cannot show that the store is idle.
	e.buffer.RestartIdleTimeout(e.clock.readTime().now)
	return e.runRelease(privacy.RunOptions{})
}

// listUnexplainedDays makes gaps of the days on which the log, recorded again, differs from the version base.
func (e *engine) listUnexplainedDays(held *quarantine, base *wire.Summary) {
	// base holds or withholds each transaction that preceded it, unless a void that this log lacks has cancelled that.
	receivedBefore := base.ReleasedThrough
	if held.Reason == wire.Gap_DAMAGED_LOG && base.Version > 0 {
		receivedBefore = math.MaxInt64 // The caller has listed the days that had a pending transaction.
	}
	var days daySet
	for _, day := range e.buffer.ListPendingDays(receivedBefore) {
		days.add(day, day)
	}
	e.draft.gaps[held.Reason].addAll(days)
	held.GainedDays.addAll(days)
	// The control totals of a day that differs may precede the lost transactions.
	quarantinedDays := slices.Clone(held.ChangedDays)
	quarantinedDays.removeAll(held.IntactDays)
	days.addAll(quarantinedDays)
	e.discardControlTotals(days)
}

// summarizeCells fills in what held needs to know about the current cells.
func (e *engine) summarizeCells(held *quarantine, base *wire.Summary, dropped droppedCells) error {
	unbooked := basket.GetRefunds(e.cells.GetTotals())
	var cellDays daySet // held.Slots also has the days whose sales were all posted to another.
	for _, info := range e.cells.ListDays() {
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		if e.cells.IsExpired(info.Day) {
			held.ExpiredDays.add(info.Day, info.Day)
		}
		for _, c := range cells {
			if c.Span > 0 {
				held.JoinedDays.add(c.Day+1, c.LastDay())
			}
			switch c.View {
			case cell.ViewRefundsPaid:
				// A settle can book a refund before the day of its payment, but not before the days joined with it.
				lastDay := held.getJoinedDays(c.LastDay()).Last
				held.Counted.add(lastDay, dayTotals{Paid: basket.GetRefunds(c.Values)})
				held.LastRefundDay, unbooked = max(held.LastRefundDay, lastDay), unbooked.Subtract(basket.GetRefunds(c.Values))
			case cell.ViewPartition:
				held.addCell(&c)
				held.countRefunds(c.Day, basket.GetRefunds(c.Values))
				cellDays.add(c.Day, c.LastDay())
				e.state.Magnitude += max(slices.Max(c.Values[:]), -slices.Min(c.Values[:]))
			}
		}
	}
	if held.Horizon == 0 && len(held.Slots) > 0 {
		held.Horizon = math.MaxInt64
	}
	if len(dropped.days) > 0 {
		e.countDroppedRefunds(held, dropped.days, unbooked.Subtract(dropped.unbookedRefunds))
		unbooked = dropped.unbookedRefunds
	}
	if !unbooked.IsZero() {
		held.LastRefundDay = e.getDay(min(held.Horizon, e.clock.now.Add(maxFutureTime).Unix()))
		held.Counted.add(held.LastRefundDay, dayTotals{Paid: unbooked})
		// The cells lack the day of payment. A refund stays unbooked while that day is withheld and has no cell.
		paidDays := cell.DayRange{First: held.LastRefundDay, Last: held.LastRefundDay}
		for _, withheld := range newDraft(base).withholding {
			for day := withheld.First; day <= min(withheld.Last, paidDays.First); day++ {
				if !cellDays.contains(day) {
					paidDays.First = day
				}
			}
		}
		if paidDays.First < paidDays.Last {
			held.JoinedDays.add(paidDays.First+1, paidDays.Last) // The refund is counted on one of them, and held on another.
		}
		e.buffer.AddAdoptedRefund(paidDays, unbooked)
	}
	return nil
}
