package gateway

// This file connects the log and the fold to the ledger of package balance.

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// recovery is the part of a checkpoint that follows from the last adoption and the losses since. It is zero without.
type recovery struct {
	balance.Ledger
	// Reason is that of the adoption's gaps, or 0 for an upgrade.
	Reason wire.Gap_Reason `json:"reason,omitempty"`
	// The adopted cells hold only transactions that are dated from FirstDay to Horizon, in Unix seconds.
	FirstDay cell.Day `json:"first_day,omitzero"`
	Horizon  int64    `json:"horizon,omitempty"`
	// SaleDays are the days of which they can hold a sale. One of any other day keeps its shopper, and so its day.
	SaleDays daySet `json:"sale_days,omitempty"`
	// UnreleasedSlots has, for some of SaleDays, a bit for each hour of which they hold no sale.
	UnreleasedSlots map[cell.Day]uint64 `json:"unreleased_slots,omitempty"`
	// LogStart is the start of the log at the adoption. A replay may bring the transactions before it again.
	LogStart txlog.Position `json:"log_start,omitempty"`
	// IsLogApplied is set once the adoption has applied the log. ArrivalCount counts the balance's transactions since.
	IsLogApplied bool  `json:"is_log_applied,omitempty"`
	ArrivalCount int64 `json:"arrival_count,omitempty"`
	// LossTime is when this disk last learned that another may have released more, in Unix seconds.
	LossTime int64 `json:"loss_time,omitempty"`
	// RetainUntil, in Unix seconds, keeps the originals of the refunds that a replay may bring.
	RetainUntil int64 `json:"retain_until,omitempty"`
	// Archived has the sales and the refunds paid of each day that had lost raw data to retention before an adoption.
	Archived map[cell.Day]archivedDay `json:"archived,omitempty"`
	// Quarantine bounds the transactions that a lost gateway may have sent in versions that the central tier never saved.
	Quarantine quarantineRange          `json:"exposure,omitzero"`
	Reserves   map[cell.Day]lostReserve `json:"reserves,omitempty"`
	// OutdatedTotalDays have gained a transaction that may be newer than their control totals.
	OutdatedTotalDays daySet `json:"outdated_total_days,omitempty"`
	// ReopenedDays were cleared before one of their transactions entered the balance, and have not been cleared since.
	ReopenedDays daySet `json:"reopened_days,omitempty"`
	// UnallocatedDays have sales that have lost their hour and category since the adoption.
	UnallocatedDays daySet `json:"unallocated_days,omitempty"`
	// UnforcedDays may have closed early before the adoption, so the idle release forces none of their sales.
	UnforcedDays daySet `json:"unforced_days,omitempty"`
}

// quarantineRange is the transactions of Days that are dated before Before, in Unix seconds.
type quarantineRange struct {
	Days   daySet `json:"days"`
	Before int64  `json:"before"`
}

// contains reports whether r must leave in a day total: a second fold of an hour that an observer has seen could differ
// from the first by one basket.
func (x quarantineRange) contains(r *link.Record) bool {
	return r.Time < x.Before && x.Days.contains(r.Day)
}

// mayHold reports whether the adopted cells can hold the effect of r. Only its date decides.
func (c *recovery) mayHold(r *link.Record) bool {
	return r.Time <= c.Horizon && r.Day >= c.FirstDay &&
		(r.Kind != link.KindSale || c.SaleDays.contains(r.Day) && !c.isUnreleased(r.Day, r.Slot))
}

func (c *recovery) isUnreleased(day cell.Day, slot cell.Slot) bool {
	return c.UnreleasedSlots[day]>>slot&1 != 0
}

// mustLeaveInDayTotal reports whether another disk may have folded the hour of r.
func (c *recovery) mustLeaveInDayTotal(r *link.Record) bool {
	return c.Quarantine.contains(r) || r.Time <= c.Horizon && c.isUnreleased(r.Day, r.Slot)
}

// joinRange records that the adopted cells can have a sale of any of days on any other.
func (c *recovery) joinRange(days cell.DayRange) {
	c.SaleDays.add(days.First, days.Last)
	for day := days.First; day < days.Last; day++ {
		c.JoinDays(day, day+1)
	}
}

func toSalesAmounts(values cell.Values) balance.Amounts {
	return balance.Amounts{Sales: basket.GetSales(values), Footfall: values[cell.Footfall]}
}

// countSales includes the cancelled ones.
func (t dayTotals) countSales() int64 { return t.Sales[cell.Footfall] + t.Cancellations.Count }

func (t dayTotals) toAmounts() balance.Amounts {
	return toSalesAmounts(t.Sales).Add(balance.Amounts{Paid: t.Paid})
}

// belongsInBalance reports whether the effect of r must not be folded. sale is the sale that r is linked to, or nil.
// A cancellation follows its sale, and the fold cannot cancel a lost one.
func (e *engine) belongsInBalance(r, sale *link.Record) bool {
	if r.Kind == link.KindCancellation {
		return sale == nil || e.state.Recovery.mayHold(sale)
	}
	return e.state.Recovery.mayHold(r)
}

func (e *engine) addToBalance(r, sale *link.Record) {
	current := &e.state.Recovery
	isArrival, day := current.IsLogApplied, r.Day
	switch r.Kind {
	case link.KindSale:
		current.AddEffect(day, toSalesAmounts(r.GetEffect()), isArrival)
	case link.KindCancellation:
		day = r.SaleDay
		current.AddEffect(day, toSalesAmounts(r.GetEffect()), isArrival)
		current.discardReserve(r, sale)
	default:
		saleDay := r.Day
		if sale != nil {
			saleDay = sale.Day
		}
		current.AddEffect(r.Day, balance.Amounts{Paid: r.SumLines()}, isArrival)
		current.AddEffect(saleDay, balance.Amounts{Refunds: r.SumLines()}, false)
	}
	e.describeBalanceRecord(r, sale)
	if e.builder.gaps[wire.Gap_CLEARED].contains(day) && txlog.Position(r.Sequence) > e.state.ClearingPositions[day] {
		current.ReopenedDays.add(day, day)
	}
	if current.IsLogApplied && !r.IsDerived() {
		current.ArrivalCount++
	}
	e.buffer.RestartIdleTimeout(r.ReceivedAt)
}

// reconcileBalance makes pending the corrections that may leave in the run with options.
func (e *engine) reconcileBalance(options privacy.RunOptions) {
	if len(e.state.Recovery.Groups) == 0 {
		return
	}
	isFinal, waitingVoidCounts := e.buffer.PlanFinalDays(options), e.countWaitingVoids()
	getFacts := func(day cell.Day) balance.DayFacts {
		received := e.state.Received[day]
		deleted := e.state.Deleted[day]
		return balance.DayFacts{
			AwaitsReplay: e.hasLanes(day) && !e.state.Lanes.hasClaim(),
			IsReplayed:   e.isCoveredUntil(day, e.state.Lanes.LossTime),
			DeletedSales: toSalesAmounts(deleted.Sales),
			HasEvidence:  !e.state.Recovery.IsProven(day) && e.hasEvidence(day, waitingVoidCounts[day]),
			HasTotals:    e.state.ControlTotals[day].canVerify(),
			IsCleared:    e.isAcceptedByClearing(day),
			SaleCount:    received.countSales(),
			IsFinal:      isFinal(day), IsDeleted: e.isPartlyDeleted(day),
			HasUnlinkedReturn: received.UnlinkedCount > 0,
			HasUnlinkedVoid:   !received.UnlinkedVoids.IsZero() || waitingVoidCounts[day]+received.EvictedVoidCount > 0,
		}
	}
	corrections, hasChanged := e.state.Recovery.Reconcile(getFacts, e.catalog.CorrectionWindowDays)
	e.applyCorrections(corrections)
	e.needsCheckpoint = e.needsCheckpoint || hasChanged
	e.buffer.SetReplayedReserves(e.listReplayedReserves(isFinal))
}

// isPartlyDeleted reports whether a transaction of day has left the log or the rejected list since the adoption.
func (e *engine) isPartlyDeleted(day cell.Day) bool {
	_, isDeleted := e.state.Deleted[day]
	return isDeleted || e.state.Received[day].EvictedVoidCount > 0
}

// recordClearing notes that the operator has accepted days with the transactions so far, so that an adoption, which
// applies those again, does not reopen them.
func (e *engine) recordClearing(days cell.DayRange) {
	e.state.Recovery.ReopenedDays.remove(days.First, days.Last)
	positions := map[cell.Day]txlog.Position{}
	for day := range e.builder.gaps[wire.Gap_CLEARED].iterateDays {
		position := e.state.ClearingPositions[day]
		if days.Contains(day) {
			position = e.log.GetEnd()
		}
		if position > e.state.Log.Start {
			positions[day] = position
		}
	}
	e.state.ClearingPositions = positions
}

func (e *engine) isAcceptedByClearing(day cell.Day) bool {
	return e.builder.gaps[wire.Gap_CLEARED].contains(day) && !e.state.Recovery.ReopenedDays.contains(day)
}

// addWaitingGaps makes gaps of the days with a saved transaction that may not count yet, verified or not. A clearing
// accepts only the transactions that had entered the balance by then.
func (e *engine) addWaitingGaps() {
	for _, day := range e.state.Recovery.ListWaitingDays() {
		if !e.isAcceptedByClearing(day) {
			e.builder.gaps[cmp.Or(e.state.Recovery.Reason, wire.Gap_GATEWAY_REPLACED)].add(day, day)
		}
	}
}

// hasEvidence reports whether the control totals of day agree with this disk's own transactions. Without totals, the
// chain file's closure is evidence, for a day with no transaction and no gap, cleared or not. The lanes are none: their
// replay lacks what the lost disk had from imports and operators, and can judge a line in another way.
func (e *engine) hasEvidence(day cell.Day, waitingVoidCount int64) bool {
	if totals := e.state.ControlTotals[day]; totals.canVerify() {
		return (totals.TransactionCount != nil || !e.mayLackRefusedVoid(day)) &&
			!e.state.Recovery.OutdatedTotalDays.contains(day) && e.compareControlTotals(day, waitingVoidCount) == nil
	}
	return !e.hasLossGap(day) && !e.builder.gaps[wire.Gap_CLEARED].contains(day) &&
		e.state.Activity[day] == nil && !e.store.IsTradingDay(day)
}

// mayLackRefusedVoid reports whether a lost disk may have refused the direct post of a void of day. No lane replays it,
// and a till's amounts may omit it. A watcher sends a count whenever its files can have voids, and otherwise has none.
func (e *engine) mayLackRefusedVoid(day cell.Day) bool {
	return e.state.AdoptedVersion != 0 && e.hasLanes(day) && !e.state.Watched.Days.contains(day)
}

// discardOutdatedEvidence follows a new transaction of day from member.
func (e *engine) discardOutdatedEvidence(member *batch, day cell.Day) {
	if member.lane != nil || member.isResubmission {
		return
	}
	// Totals that omit an offline till must not agree because its late sales happen to equal the lost ones.
	if current := &e.state.Recovery; !member.isHistory && !current.IsProven(day) &&
		e.state.ControlTotals[day].canVerify() && !current.OutdatedTotalDays.contains(day) {
		current.OutdatedTotalDays.add(day, day)
		e.needsCheckpoint = true
	}
}

// countWaitingVoids returns, by their own days, the voids in the rejected list that lack only their originals.
func (e *engine) countWaitingVoids() map[cell.Day]int64 {
	counts := map[cell.Day]int64{}
	for index := range e.rejected.Entries {
		if entry := &e.rejected.Entries[index]; entry.isWaitingVoid() {
			counts[e.getDay(entry.Transaction.Time.Unix())]++
		}
	}
	return counts
}

func (e *engine) applyCorrections(corrections balance.Corrections) {
	for _, day := range slices.Sorted(maps.Keys(corrections)) {
		amounts := corrections[day]
		values, refunds := amounts.Sales.ToSales(), amounts.Paid.ToRefunds()
		values[cell.Footfall] = amounts.Footfall
		if !values.IsEmpty() {
			for _, member := range e.state.Recovery.ListGroupDays(day) {
				e.state.Recovery.UnallocatedDays.add(member, member)
			}
			e.addToReserve(day)
		}
		values.Add(&refunds)
		e.addCorrection(foldCorrection{day, values, amounts.Paid})
		moved := amounts.Refunds.Subtract(amounts.Paid).ToRefunds()
		e.addCorrection(foldCorrection{Day: e.findBookingDay(day), Values: moved})
	}
}

// findBookingDay returns day or, if it has no cell, the next day with one to which its amounts can have been posted.
// A move between sale dates must leave on both days at once, and a day without a cell would wait for another posting.
func (e *engine) findBookingDay(day cell.Day) cell.Day {
	for _, posted := range e.buffer.ListPostedRanges() {
		if posted.First == day && !e.cells.HasDay(day) {
			day = posted.Last
		}
	}
	return day
}

// markReversibleDays marks each day that has refunds which a return of returnDays may have made. A return can follow
// its sale by a correction window, and its void by another. An unreleased return sums to zero with its void.
func (e *engine) markReversibleDays(returnDays cell.DayRange) error {
	windowDays := cell.Day(e.getLongestWindowDays())
	saleDays := cell.DayRange{First: returnDays.First - windowDays, Last: returnDays.Last - 1}
	for _, info := range e.cells.ListDays() {
		if !saleDays.Contains(info.Day) {
			continue
		}
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(cells, func(c cell.Cell) bool {
			return c.View == cell.ViewPartition && !basket.GetRefunds(c.Values).IsZero()
		}) {
			e.state.Recovery.MarkReversible(info.Day)
		}
	}
	return nil
}

// noteLossTime also postpones the deletion of the originals that a replay needs.
func (e *engine) noteLossTime() {
	current, now := &e.state.Recovery, e.clock.readTime().getLatest()
	current.LossTime, current.RetainUntil = now.Unix(), now.Add(e.getWindow()).Unix()
}

// getFirstRevisableDay returns the first date of a transaction that is accepted, other than as history, from unixTime.
func (e *engine) getFirstRevisableDay(unixTime int64) cell.Day {
	return e.getDay(max(unixTime-int64(e.getWindow()/time.Second), 0))
}

func (e *engine) listRecoveryCaveats() (entries []caveatDays) {
	var unverifiedDays daySet
	// A version that the aggregators have lost can have had a refund that this disk still holds back.
	refundedDays := e.buffer.ListRefundedDays(time.Unix(e.state.Recovery.LossTime, 0))
	for _, day := range slices.Concat(e.state.Recovery.ListUnverifiedDays(), e.listRefundsOfMissingSales(), refundedDays) {
		unverifiedDays.add(day, day)
	}
	for kind, days := range map[wire.Caveat_Kind]daySet{
		wire.Caveat_UNVERIFIED: unverifiedDays, wire.Caveat_UNALLOCATED_REPLAY: e.state.Recovery.UnallocatedDays,
	} {
		if len(days) > 0 {
			entries = append(entries, caveatDays{privacy.Caveat{Kind: kind, IsUnconditional: true}, days})
		}
	}
	return entries
}

// isFlagCaveat reports whether kind marks days that only evidence makes exact. Earlier releases wrote the last two.
func isFlagCaveat(kind wire.Caveat_Kind) bool {
	return kind == wire.Caveat_UNVERIFIED || kind == wire.Caveat_LOST_RETURNS || kind == wire.Caveat_UNLINKED_RETURNS
}
