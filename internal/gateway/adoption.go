package gateway

// After an empty disk, an old disk, log damage or a rebuild, the gateway adopts cells whose transactions it may lack.

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// adoption holds the parameters of adoptCells.
type adoption struct {
	// base is the version whose cells the engine has.
	base *wire.Summary
	// suspectDays probably lack transactions, and become gaps of reason.
	suspectDays daySet
	reason      wire.Gap_Reason
}

// adoptCells continues from the current cells as a gateway that has nothing pending and no evidence, and applies the
// log again.
func (e *engine) adoptCells(a adoption) error {
	previous, deleted := e.state.Recovery, e.state.Deleted
	e.buffer, e.state.Recorded, e.state.Magnitude = privacy.NewBuffer(e.catalog, e.store.Code), e.cells.GetTotals(), 0
	e.state.Unsent = nil // Adopted cells may have left.
	e.buffer.AddPostedLate(a.base.PostedLate)
	e.adoptCaveats(a.base)
	e.adoptLongerWindow(a.base)
	e.adoptLaneCoverage(a)
	e.builder.gaps[a.reason].addAll(a.suspectDays)
	e.builder.recordedThrough, e.needsCheckpoint = a.base.RecordedThrough, true
	e.state.Recovery = recovery{
		Reason: a.reason, Quarantine: previous.Quarantine, LogStart: e.state.Log.Start, Archived: previous.Archived,
	}
	e.adoptEarlyCloses(a.base)
	if a.reason == wire.Gap_GATEWAY_REPLACED {
		e.extendQuarantine(a.base)
		e.clock.discardDowntimesBefore(a.base.ReleasedThrough)
	}
	sums, err := e.sumCellsByDay()
	if err != nil {
		return err
	}
	e.openLedger(a, sums)
	if err := e.findUnreleasedSlots(); err != nil {
		return err
	}
	e.state.Recovery.Reserves = e.findLostReserves(a.base)

	maps.DeleteFunc(e.state.Activity, func(day cell.Day, _ *hourlyCounts) bool { return e.state.Deleted[day].IDSum == 0 })
	for day, totals := range e.state.Received { // The log has no evicted void.
		e.state.Received[day] = dayTotals{EvictedVoidCount: totals.EvictedVoidCount}
	}
	maps.DeleteFunc(e.state.Received, func(_ cell.Day, totals dayTotals) bool { return totals.EvictedVoidCount == 0 })
	unverifiedDays, recordingStart := slices.Clone(e.state.UnverifiedDays), e.state.downtimeState
	if err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, e.applyRecord); err != nil {
		return err
	}
	e.state.UnverifiedDays, e.state.downtimeState = unverifiedDays, recordingStart // The log's first day is no new one.
	if err := e.markAdoptedDays(a, previous.FindLastUnprovenDay()); err != nil {
		return err
	}
	e.queueUnbookedRefunds(a, sums)
	e.state.Deleted, e.state.Quarantine = nil, nil
	if err := cmp.Or(e.adoptCoverage(a.base), e.restoreLostLinks()); err != nil {
		return err
	}
	e.archiveDeletedDays(deleted)
	e.recoverArchivedSales()
	e.state.Recovery.IsLogApplied = true
	// The log lacks the lost disk's arrivals and downtimes, so it cannot show that the store is idle.
	e.buffer.RestartIdleTimeout(e.clock.readTime().now)
	return e.runRelease(privacy.RunOptions{})
}

// openLedger sets each group's balance to minus its cells, and finds the bounds of the transactions in those.
func (e *engine) openLedger(a adoption, sums map[cell.Day]balance.Amounts) {
	current := &e.state.Recovery
	for _, posted := range e.buffer.ListPostedRanges() {
		current.JoinDays(posted.First, posted.Last)
		current.SaleDays.addAll(daySet{{First: posted.First, Last: posted.First}, {First: posted.Last, Last: posted.Last}})
	}
	for _, days := range e.listPossiblyOutdatedDays() { // A replay dates their transactions by another calendar.
		current.joinRange(days)
	}
	current.FirstDay, current.Horizon = cell.MaxDay, max(a.base.RecordedThrough, e.state.DeletedThrough)
	if a.base.RecordingSince != 0 {
		current.FirstDay = e.getDay(a.base.RecordingSince)
	}
	// The deleted transactions count as adopted.
	for _, day := range slices.AppendSeq(slices.Collect(maps.Keys(e.state.Deleted)), maps.Keys(current.Archived)) {
		current.SaleDays.add(day, day)
		current.FirstDay = min(current.FirstDay, day)
	}
	for _, day := range slices.Sorted(maps.Keys(sums)) {
		current.AddCounted(day, sums[day])
		current.RequireSales(day, e.state.Quarantine.getCertainFootfall(day, sums[day].Footfall))
		if e.state.Quarantine == nil { // The release that kept a quarantine guessed some voids.
			current.RequireSalesAmount(day, sums[day].Sales)
			current.RequireRefunds(day, sums[day].Paid.Cents)
		}
		current.FirstDay = min(current.FirstDay, day)
		if _, dayEnd := e.store.Calendar.GetDayBounds(day); a.base.RecordedThrough == 0 { // The first release has none.
			current.Horizon = max(current.Horizon, dayEnd.Unix()-1)
		}
	}
}

// sumCellsByDay also joins the days of each multi-day cell, and adds the cells' magnitudes to the state.
func (e *engine) sumCellsByDay() (map[cell.Day]balance.Amounts, error) {
	sums := map[cell.Day]balance.Amounts{}
	for _, info := range e.cells.ListDays() {
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return nil, err
		}
		for _, c := range cells {
			e.state.Recovery.joinRange(cell.DayRange{First: c.Day, Last: c.LastDay()})
			switch refunds := basket.GetRefunds(c.Values); c.View {
			case cell.ViewRefundsPaid:
				sums[c.Day] = sums[c.Day].Add(balance.Amounts{Paid: refunds})
			case cell.ViewPartition:
				sums[c.Day] = sums[c.Day].Add(toSalesAmounts(c.Values)).Add(balance.Amounts{Refunds: refunds})
				e.state.Magnitude += max(slices.Max(c.Values[:]), -slices.Min(c.Values[:]))
			}
		}
	}
	return sums, nil
}

// queueUnbookedRefunds makes pending the refunds that the cells hold by sale date only. They count first for the log's
// refunds paid that the cells lack, which must not be released again. The day of the rest had no cell, and is a guess
// among the flagged days, which the balance corrects.
func (e *engine) queueUnbookedRefunds(a adoption, sums map[cell.Day]balance.Amounts) {
	var unbooked basket.Amount
	for _, sum := range sums {
		unbooked = unbooked.Add(sum.Refunds.Subtract(sum.Paid))
	}
	for day, paid := range e.state.Recovery.TakeUnreleasedPaid(unbooked) {
		e.buffer.AddUnbookedRefund(day, paid)
		unbooked = unbooked.Subtract(paid)
	}
	if unbooked.IsZero() {
		return
	}
	paidDay, candidates := e.getDay(e.state.Recovery.Horizon), newSummaryBuilder(a.base).withholding
	candidates.addAll(a.suspectDays)
	candidates.remove(0, e.state.Recovery.FirstDay-1)
	for day := range candidates.iterateDays {
		if _, hasCells := sums[day]; !hasCells {
			paidDay = min(paidDay, day)
		}
	}
	e.buffer.AddUnbookedRefund(paidDay, unbooked)
	e.state.Recovery.AddCounted(paidDay, balance.Amounts{Paid: unbooked})
	e.state.Recovery.FlagDay(paidDay)
}

func listFlaggedDays(summary *wire.Summary) (days daySet) {
	for _, caveat := range summary.Caveats {
		if isFlagCaveat(caveat.Kind) {
			days.addAll(daySet{crdt.ToDayRange(caveat)})
		}
	}
	return days
}

// markAdoptedDays makes every day up to the adoption unproven, and flags those that a lost transaction can have changed
// or that were in doubt before. lastUnprovenDay is that of an earlier adoption on this disk.
func (e *engine) markAdoptedDays(a adoption, lastUnprovenDay cell.Day) error {
	current, adopted := &e.state.Recovery, newSummaryBuilder(a.base)
	lastTime := max(e.clock.getStartTime().Add(clockTolerance).Unix(), current.Horizon, a.base.ReleasedThrough)
	days := cell.DayRange{First: current.FirstDay, Last: max(e.getDay(lastTime), lastUnprovenDay)}
	if e.state.EarliestTime != 0 {
		days.First = min(days.First, e.getDay(e.state.EarliestTime))
	}
	lostDays := slices.Clone(a.suspectDays)
	for _, reason := range lossReasons {
		lostDays.addAll(e.builder.gaps[reason])
	}
	for _, suspect := range lostDays {
		days = cell.DayRange{First: min(days.First, suspect.First), Last: max(days.Last, suspect.Last)}
	}
	revisableSince := e.getFirstRevisableDay(a.base.ReleasedThrough) // Without a version, every day is in doubt.
	revisableSince = min(cmp.Or(adopted.revisableSince, revisableSince), revisableSince)
	var inexactDays daySet
	inexactDays.addAll(slices.Concat(lostDays, adopted.listUnreleasedDays(), e.listDaysRevisableAtQuarantine()))
	unrecordedDays, openDay := e.listUnrecordedDays(a.base), e.getDay(a.base.ReleasedThrough)
	current.MarkReleased(func(day cell.Day) bool {
		return day < openDay && !inexactDays.contains(day) && !unrecordedDays.contains(day)
	})
	inexactDays.addAll(slices.Concat(listFlaggedDays(a.base), adopted.gaps[wire.Gap_MISSING_LANE]))
	for day := days.First; day <= days.Last; day++ {
		if !e.isWholeDespiteQuarantine(day) {
			current.MarkUnproven(day)
		}
		if day >= revisableSince || inexactDays.contains(day) {
			current.FlagDay(day)
		}
	}
	hasRecord := func(day cell.Day) bool { return e.state.Received[day].TransactionCount > 0 }
	current.MarkRecorded(hasRecord, func(day cell.Day) bool {
		_, isDeleted := e.state.Deleted[day]
		_, isArchived := current.Archived[day]
		return isDeleted || isArchived
	})
	// An upgrade discards only the sums of the deleted transactions, so its other evidence holds, as does each mismatch.
	maps.DeleteFunc(e.state.ControlTotals, func(day cell.Day, _ ControlTotals) bool {
		_, isDeleted := e.state.Deleted[day]
		return e.state.Quarantine == nil || isDeleted && !e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day)
	})
	e.state.VerifiedDays = nil
	e.noteLossTime()
	return e.markReversibleDays(cell.DayRange{First: revisableSince, Last: revisableSince})
}
