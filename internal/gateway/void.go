package gateway

// These checks decide whether a void is saved. Package link gives it its effect.

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

// checkVoid drops the lines of a new void that has an original. Any other is a return of its own lines until its
// original arrives. It is rejected if they refund nothing, or if it may repeat an imported void or that of a deleted
// transaction.
func (e *engine) checkVoid(added *link.Record) error {
	if err := cmp.Or(e.checkSharedOriginalID(added), e.checkVoidedVoid(added)); err != nil {
		return err
	}
	original, err := e.links.FindOriginal(added.OriginalID)
	if original != nil && e.isLaterOwner(original, added) {
		original = nil
	}
	hasAmount := slices.ContainsFunc(added.Lines, func(line basket.Line) bool { return line.AmountCents != 0 })
	if hasAmount && original == nil && err == nil {
		var isRepeat bool
		isRepeat, err = e.links.IsDeletedOriginalVoided(added.OriginalID)
		hasAmount = !isRepeat
	}
	var mayBeImported bool
	if hasAmount && original == nil && err == nil {
		mayBeImported, err = e.mayRepeatImportedVoid(added)
	}
	switch {
	case err != nil:
		return err
	case original != nil && !link.PrecedesOriginal(added, original):
		added.Lines = nil
		return cmp.Or(e.checkResolvedVoid(added, original), e.checkDeletedVoidedSale(original))
	case hasAmount && !mayBeImported && added.SumLines().Cents > 0:
		return nil
	case original != nil:
		rejected := newRejection(CodeInvalid, "the void is dated over %d minutes before the transaction with its "+
			"original_id, %q, so it may mean another one; correct its time or original_id, and send it again",
			link.MaxVoidLead/time.Minute, added.OriginalID)
		rejected.originalDay = original.Day
		return rejected
	}
	rejected := newRejection(CodeInvalid, "original_id %q of the void is not a recorded sale or return; "+
		"the void takes effect when that arrives", added.OriginalID)
	rejected.lacksOriginal, rejected.hidesNoAmount = true, !hasAmount || e.wasVoidApplied(added.Day)
	return rejected
}

// isLaterOwner reports whether original only reuses the id that void names. A replay that begins between a void and its
// original brings both the void and that later transaction. A gateway that had the original has listed no gap.
func (e *engine) isLaterOwner(original, void *link.Record) bool {
	return link.PrecedesOriginal(void, original) && e.hasLanes(void.Day) && e.wasVoidApplied(void.Day) &&
		!e.mayBeSameTransaction(original, time.Unix(void.Time, 0))
}

// wasVoidApplied reports whether the adopted cells have the effect of each replayed void of day. A replay can begin
// between a void and its original, which the lost gateway had: otherwise it would have listed a gap.
func (e *engine) wasVoidApplied(day cell.Day) bool {
	current := &e.state.Recovery
	return current.Horizon != 0 && current.FirstDay <= day && day < e.getDay(current.Horizon) &&
		!e.rejected.EvictedDays.contains(day)
}

// checkDeletedVoidedSale rejects the void of original if that is a return whose sale is voided and deleted. The sale's
// void would have to refund more, and the lines for that are gone.
func (e *engine) checkDeletedVoidedSale(original *link.Record) error {
	if original.Kind != link.KindReturn || original.SaleSequence == 0 {
		return nil
	}
	if sale, err := e.links.FindOriginal(original.OriginalID); sale != nil || err != nil {
		return err
	}
	saleVoids, err := e.links.FindVoidRecords(original.OriginalID)
	if _, isDeleted := e.state.Deleted[original.SaleDay]; len(saleVoids) == 0 || !isDeleted {
		return err
	}
	rejected := newRejection(CodeTooOld, "the sale %q of the return is voided, and its raw data is deleted; "+
		"the net amount is unchanged, so clear the gaps", original.OriginalID)
	rejected.originalDay, rejected.voidedID = e.getDay(saleVoids[0].Time), original.ID
	return rejected
}

// checkReusedID rejects a new sale or return if the void of a deleted transaction with its id could pass for its own.
func (e *engine) checkReusedID(added *link.Record) error {
	records, err := e.links.FindVoidRecords(added.ID)
	isUnrelated := func(r *link.Record) bool { return r.IsUndo || r.HasOwnLines() || link.PrecedesOriginal(r, added) }
	records = slices.DeleteFunc(records, isUnrelated)
	if err != nil || len(records) == 0 {
		return err
	}
	// A replay in another order gives a conflict's suffix to another transaction, and the void follows its original.
	originals, err := e.links.ListOriginals(added.ID[:len(added.ID)-added.SuffixBytes])
	meant := link.SelectOriginal(append(originals, added), records[0].Time)
	if added.SuffixBytes == 0 || meant == nil {
		meant = added
	}
	if err == nil && !e.mayReplayLostOriginal(meant, records) && !e.mayReplayLostOriginal(added, records) {
		return newRejection(CodeConflict, "id %q belongs to an earlier transaction, which is voided; "+
			"ids must be unique within the store, such as lane-date-sequence", added.ID)
	}
	return err
}

// checkVoidedVoid rejects void if it names a saved void, or if a saved void that counts as a refund names it. A till
// may mean the second as a reversal or as a repeat, and it must not be one more refund.
func (e *engine) checkVoidedVoid(void *link.Record) error {
	voided, err := e.links.FindTransaction(void.OriginalID)
	if err != nil {
		return err
	}
	if voided == nil || voided.Kind == link.KindSale || voided.Kind == link.KindReturn {
		isReversal := func(r *link.Record) bool { return r.OriginalID == void.ID && r.HasOwnLines() }
		reversal, err := e.links.FindFirstRecord(link.GetVoidKey(link.HashID(void.ID)), isReversal)
		if reversal == nil {
			return err
		}
		voided = void
	}
	original, err := e.links.FindOriginal(voided.OriginalID)
	if err != nil {
		return err
	}
	rejected := newRejection(CodeInvalid, "void %q is the original_id of another void, and a void cannot be voided; "+
		"send the correction as a sale or return with the id of this void", voided.ID)
	rejected.originalDay = cmp.Or(original, voided).Day
	return rejected
}

// appendWaitingReceipt appends the id of the receipt that saved is a later part of, if a void waits for that id.
func (e *engine) appendWaitingReceipt(ids []string, saved *link.Record) []string {
	if id := saved.GetReceiptID(); len(e.rejected.voidsByOriginalID[id]) > 0 {
		return append(ids, id)
	}
	return ids
}
