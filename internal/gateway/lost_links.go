package gateway

// After an adoption, the log can have a void without its effect, or an effect without its original.

import (
	"math"
	"slices"

	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// restoreLostLinks derives every link again after log damage. Control totals count only the tills' transactions, so
// they cannot show that a derived record is lost. With lanes, it also derives again each void that refunds a sale of
// its own day: the outboxes supply a gateway before its first sync, and a release between their batches prevents a
// cancellation that the adopted cells have.
func (e *engine) restoreLostLinks() error {
	isDamaged := len(e.state.LostRanges) > 0
	if !isDamaged && len(e.store.Lanes) == 0 {
		return nil
	}
	var ids []string
	err := e.scanRecords(txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, func(r *link.Record) error {
		mayCancel := r.Kind == link.KindVoid && r.SaleDay == r.Day && e.hasLanes(r.Day)
		if r.OriginalID != "" && (isDamaged && !r.IsDerived() || mayCancel) {
			ids = append(ids, r.OriginalID)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.links.UpdateLinks(ids, e.clock.now)
}

// mayReplayLostOriginal reports whether added may be the original of voidRecords, which log damage has removed, or
// retention before an adoption. They are ascending, and the original preceded the last.
func (e *engine) mayReplayLostOriginal(added *link.Record, voidRecords []*link.Record) bool {
	lastPosition := txlog.Position(voidRecords[len(voidRecords)-1].Sequence) - 1
	precedesVoid := func(lost txlog.Range) bool { return lost.Start < lastPosition }
	hasOtherOriginal := func(r *link.Record) bool {
		switch {
		case r.Kind == link.KindReturnVoid: // It mirrors its return, including the link.
			return added.Kind != link.KindReturn || added.Day != r.Day
		case r.IsDerived() && r.SaleSequence == 0: // Its sale was outside the correction window.
			return added.Kind != link.KindSale || e.links.IsInWindow(r, added)
		}
		return e.isSaleDeleted(r) && r.SaleDay != added.Day
	}
	mayBeReplayed := e.state.Recovery.mayHold(added) || !e.state.Recovery.IsProven(added.Day) ||
		slices.ContainsFunc(e.state.LostRanges, precedesVoid)
	return mayBeReplayed && !slices.ContainsFunc(voidRecords, hasOtherOriginal)
}
