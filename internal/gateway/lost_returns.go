package gateway

// A refund revises the day of its sale, so a day that has lost transactions leaves earlier days without their refunds.
// Their sales are whole, so they get a caveat and no gap.

import (
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/wire"
)

// addLostReturnDays notes that transactions of days are lost, unless nothing shows that the store pays refunds. base is
// the last version that preceded the loss.
func (e *engine) addLostReturnDays(days daySet, base *wire.Summary) {
	if base.HasPendingReturns || !basket.GetRefunds(e.state.Recorded).IsZero() {
		e.state.LostReturnDays.addAll(days)
		e.needsCheckpoint = true
	}
}

// adoptRejectedDays takes over days, the rejected_transactions gaps of an adopted version, without their entries. A
// rejected refund lists its sale's day too, so each day that follows another within the window may have had one.
func (e *engine) adoptRejectedDays(days daySet) {
	e.rejected.addEvictedDays(days)
	for _, saleDays := range days {
		lastPaidDay := saleDays.Last + cell.Day(e.catalog.CorrectionWindowDays)
		paidDays := slices.Clone(days)
		paidDays.remove(0, saleDays.First)
		paidDays.remove(lastPaidDay+1, cell.MaxDay)
		e.state.LostReturnDays.addAll(paidDays)
	}
}

// listLostReturnCaveats returns the caveats of the refunds that may be lost, or booked on the day of their payment.
// Control totals end a loss, and a clearing does not.
func (e *engine) listLostReturnCaveats() (entries []caveatDays) {
	wholeDays := slices.Clone(e.state.LostReturnDays)
	wholeDays.removeAll(e.draft.gaps[wire.Gap_CLEARED])
	wholeDays.removeAll(e.draft.gaps[wire.Gap_REJECTED_TRANSACTIONS])
	for _, reason := range lossReasons {
		wholeDays.removeAll(e.draft.gaps[reason])
	}
	if held := e.state.Quarantine; held != nil { // Control totals need not count the void of an earlier day's sale.
		wholeDays.removeAll(held.AwaitedRefunds.Days)
	}
	e.state.LostReturnDays.removeAll(wholeDays)
	e.needsCheckpoint = e.needsCheckpoint || len(wholeDays) > 0
	addCaveats := func(kind wire.Caveat_Kind, paidDays daySet) {
		for _, days := range paidDays {
			days.First = min(days.First, max(e.getFirstSaleDay(days.First), e.getDay(e.draft.recordingSince)))
			entries = append(entries, caveatDays{privacy.Caveat{Kind: kind, IsUnconditional: true}, daySet{days}})
		}
	}
	addCaveats(wire.Caveat_LOST_RETURNS, e.state.LostReturnDays)
	if held := e.state.Quarantine; held != nil {
		addCaveats(wire.Caveat_UNLINKED_RETURNS, held.UnlinkedDays)
	}
	return entries
}

// restoreLostLinks derives again the effect of each intact void that has none after log damage. An intact effect stays,
// since it may account for a lost return.
func (e *engine) restoreLostLinks() error {
	if len(e.state.LostRanges) == 0 {
		return nil
	}
	var ids []string
	err := scanRecords(e.log, txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *record) error {
		if r.isDerived() || r.kind != kindVoid || len(r.Lines) > 0 {
			return nil
		}
		records, err := e.findVoidRecords(r.originalID)
		if !slices.ContainsFunc(records, func(r *record) bool { return r.isDerived() || len(r.Lines) > 0 }) {
			ids = append(ids, r.originalID)
		}
		return err
	})
	if err != nil {
		return err
	}
	return e.updateLinks(ids, e.clock.now)
}

// mayReplayLostOriginal reports whether added may be the original of voidRecords, which log damage, and not retention,
// has removed. They are ascending, and the original preceded the last.
func (e *engine) mayReplayLostOriginal(added *record, voidRecords []*record) bool {
	lastPosition := txlog.Position(voidRecords[len(voidRecords)-1].Sequence) - 1
	precedesVoid := func(lost txlog.Range) bool { return lost.Start < lastPosition }
	hasOtherOriginal := func(r *record) bool {
		switch {
		case r.kind == kindReturnVoid: // It mirrors its return, including the link.
			return added.kind != kindReturn || added.Day != r.Day
		case r.isDerived() && r.saleSequence == 0: // Its sale was outside the correction window.
			return added.kind != kindSale || e.isInWindow(r, added)
		}
		return e.isSaleDeleted(r)
	}
	return slices.ContainsFunc(e.state.LostRanges, precedesVoid) && !slices.ContainsFunc(voidRecords, hasOtherOriginal)
}
