package gateway

// The effect of a void depends on its original, on that sale's returns, and on their voids, which may arrive in any
// order. The invariant is that, at each commit, the effects in the log are those that the content of its transactions
// calls for. A void is saved without its effect. updateLinks then appends a derived record that undoes each outdated
// effect, and one with each new effect.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/privacy"
)

// noVoid is the void time of a transaction that is not voided.
const noVoid = math.MaxInt64

// voidState is what the log holds about the voids of one sale or return.
type voidState struct {
	// time is that of the earliest void, in Unix seconds, or noVoid. The later ones have no effect.
	time int64
	// effects has the records of the voids that change the totals and are not undone.
	effects []*record
	// reinstated is the last copy of the sale that undid a cancellation, or nil.
	reinstated *record
	// cancelledSequences has the sequences under which the sale was cancelled.
	cancelledSequences []uint64
	// isReassigned is set if a void that was saved for this transaction means a conflict that was saved after it.
	isReassigned bool
}

// precedesOriginal reports whether void is dated too early to be a void of original. It then means another transaction
// with that id.
func precedesOriginal(void, original *record) bool {
	return void.time < original.time-int64(clockTolerance/time.Second)
}

// hasOwnLines reports whether r is a void that was saved without an original, as a return of the lines that it came
// with.
func (r *record) hasOwnLines() bool {
	return r.kind == kindVoid && !r.isDerived() && r.saleSequence == 0 && len(r.Lines) > 0
}

// findVoidRecords returns the voids that name originalID, and the records derived from them, oldest first.
func (e *engine) findVoidRecords(originalID string) ([]*record, error) {
	idHash := hashID(originalID)
	return e.findRecords(func(r *record) bool { return r.originalID == originalID && r.kind != kindReturn },
		getVoidKey(idHash), getDerivedKey(idHash))
}

func (e *engine) findVoid(original *record) (voidState, error) {
	state := voidState{time: noVoid}
	records, err := e.findVoidRecords(original.id)
	if err != nil || len(records) == 0 && original.suffixBytes == 0 {
		return state, err
	}
	conflicts, err := e.findConflictTimes(original.getSentID(), original.time)
	receiptConflicts, receiptErr := e.findConflictTimes(original.getReceiptID(), original.time)
	err = cmp.Or(err, receiptErr)
	if err == nil && original.suffixBytes > 0 {
		state, err = e.findInheritedVoids(original)
	}
	for _, r := range records {
		isLater := r.Sequence > original.Sequence
		switch {
		case r.isUndo:
			state.removeUndone(r)
			if r.kind == kindSale && isLater {
				state.reinstated = r
			}
		case precedesOriginal(r, original) && (!isLater || r.hasOwnLines()):
		default:
			// A void that was sent with a conflict's suffix is unambiguous, unlike the other voids and their effects.
			isAmbiguous := original.suffixBytes == 0 || r.suffixBytes > 0
			if (r.isDerived() || isAmbiguous) && conflicts.isVoidOfConflict(r.time) ||
				r.isDerived() && receiptConflicts.isVoidOfConflict(r.time) {
				state.isReassigned = true
			} else {
				state.time = min(state.time, r.time)
			}
			if r.isDerived() || len(r.Lines) > 0 || r.saleSequence != 0 {
				state.effects = append(state.effects, r)
			}
			if r.kind == kindCancellation {
				state.cancelledSequences = append(state.cancelledSequences, r.saleSequence)
			}
		}
	}
	return state, err
}

func (v *voidState) removeUndone(undo *record) {
	if index := slices.IndexFunc(v.effects, undo.isUndoOf); index >= 0 {
		v.effects = slices.Delete(v.effects, index, index+1)
	}
}

func (r *record) isUndoOf(effect *record) bool {
	if r.kind == kindSale {
		return effect.kind == kindCancellation
	}
	return r.kind == effect.kind && r.time == effect.time && r.Shopper == effect.Shopper &&
		r.saleSequence == effect.saleSequence && slices.Equal(r.Lines, negateLines(effect.Lines))
}

// findOriginal returns the sale or return with id, or nil.
func (e *engine) findOriginal(id string) (*record, error) {
	original, err := e.findTransaction(id)
	if original != nil && original.kind != kindSale && original.kind != kindReturn {
		original = nil
	}
	return original, err
}

// checkVoid drops the lines of a new void that has an original. Any other is a return of its own lines until its
// original arrives. It is rejected if it has none, or if it may repeat the void of a deleted transaction.
func (e *engine) checkVoid(added *record) error {
	if err := cmp.Or(e.checkSharedOriginalID(added), e.checkVoidedVoid(added)); err != nil {
		return err
	}
	original, err := e.findOriginal(added.originalID)
	isReturn := added.sumLines().Cents > 0
	if isReturn && original == nil && err == nil {
		var isRepeat bool
		isRepeat, err = e.isDeletedOriginalVoided(added.originalID)
		isReturn = !isRepeat
	}
	switch {
	case err != nil:
		return err
	case original != nil && !precedesOriginal(added, original):
		added.Lines = nil
		return nil
	case isReturn:
		return nil
	case original != nil:
		rejected := newRejection(CodeInvalid, "the void is dated over %d minutes before the transaction with its "+
			"original_id, %q, so it may mean another one; correct its time or original_id, and send it again",
			clockTolerance/time.Minute, added.originalID)
		rejected.originalDay = original.Day
		return rejected
	}
	rejected := newRejection(CodeInvalid, "original_id %q of the void is not a recorded sale or return; "+
		"the void takes effect when that arrives", added.originalID)
	rejected.lacksOriginal = true
	return rejected
}

// isDeletedOriginalVoided reports whether a retained void took effect on the transaction with id, which is gone. It
// reads one record a key, since a till may put one constant id in all its voids.
func (e *engine) isDeletedOriginalVoided(id string) (bool, error) {
	for _, key := range [...]uint64{getVoidKey(hashID(id)), getDerivedKey(hashID(id))} {
		first, err := e.findFirstRecord(key, func(r *record) bool { return r.originalID == id && r.kind != kindReturn })
		if err != nil || first != nil && !first.hasOwnLines() {
			return err == nil, err
		}
	}
	return false, nil
}

// checkReusedID rejects a new sale or return if the void of a deleted transaction with its id could pass for its own.
func (e *engine) checkReusedID(added *record) error {
	records, err := e.findVoidRecords(added.id)
	isUnrelated := func(r *record) bool { return r.isUndo || r.hasOwnLines() || precedesOriginal(r, added) }
	records = slices.DeleteFunc(records, isUnrelated)
	if err == nil && len(records) > 0 && !e.mayReplayLostOriginal(added, records) {
		return newRejection(CodeConflict, "id %q belongs to an earlier transaction, which is voided; "+
			"ids must be unique within the store, such as lane-date-sequence", added.id)
	}
	return err
}

// appendLinkedIDs appends the ids whose links r, a transaction from a till, can change. It leaves out those that no
// record refers to, which are nearly all.
func (e *engine) appendLinkedIDs(ids []string, r *record) ([]string, error) {
	if r.suffixBytes > 0 { // The voids of its receipt may be saved under any suffix, or none.
		ids = append(ids, r.getSentID(), r.getReceiptID())
	}
	for _, id := range [...]string{r.getReceiptID(), r.id, r.originalID} {
		if id == "" {
			continue
		}
		idHash := hashID(id)
		positions, err := e.findPositions(getVoidKey(idHash), getReturnKey(idHash), getDerivedKey(idHash))
		if err != nil {
			return nil, err
		}
		if len(positions) > 0 {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// updateLinks restores the invariant for the receipts with ids. It runs once a commit, so that the work is linear in
// their parts and returns. The returns come first, since the void of a sale refunds what they leave.
func (e *engine) updateLinks(ids []string, now time.Time) error {
	var saleIDs []string
	receiptVoidTimes := map[string]int64{}
	ids, err := e.appendRenamedIDs(ids)
	if err != nil {
		return err
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		err := e.visitParts(id, func(part *record, voidTime int64) error {
			if part.kind == kindReturn {
				saleIDs = append(saleIDs, part.originalID)
				return e.updateReturnVoid(part, voidTime, now)
			}
			saleIDs = append(saleIDs, part.id)
			if earlier, found := receiptVoidTimes[part.id]; !found || voidTime < earlier {
				receiptVoidTimes[part.id] = voidTime
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	slices.Sort(saleIDs)
	for _, id := range slices.Compact(saleIDs) {
		voidTime, found := receiptVoidTimes[id]
		if !found {
			voidTime = noVoid
		}
		sale, err := e.findOriginal(id)
		if sale != nil && sale.kind == kindSale {
			err = e.updateSale(sale, voidTime, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// updateSale brings the void of sale and the links of its returns up to date.
func (e *engine) updateSale(sale *record, receiptVoidTime int64, now time.Time) error {
	void, err := e.findVoid(sale)
	if err != nil {
		return err
	}
	returns, err := e.listReturns(sale, &void)
	if err != nil {
		return err
	}
	saleID, voidTime := sale.id, min(void.time, receiptVoidTime)
	sale = cmp.Or(void.reinstated, sale)
	due := e.buildSaleVoid(saleID, sale, returns, voidTime, now)
	isApplied, hasReturns := due == nil, len(listLinesUpTo(returns, voidTime)) > 0
	for _, effect := range void.effects {
		if !isApplied && effect.hasEffectOf(due) && (effect.kind != kindCancellation || !hasReturns) {
			isApplied = true
			continue
		}
		undo := buildUndo(effect, now)
		if effect.kind == kindCancellation {
			undo = buildReinstatement(saleID, sale, effect, now)
			sale = undo
		}
		if err := e.appendRecord(undo); err != nil {
			return err
		}
	}
	if err := e.relinkReturns(returns, sale, voidTime, now); err != nil || isApplied {
		return err
	}
	return e.appendRecord(e.buildSaleVoid(saleID, sale, returns, voidTime, now)) // The sale may be reinstated by now.
}

// hasEffectOf reports whether r can stand for due. A release turns a cancellation into a refund, so the kinds may
// differ. A link that the window or an expired day no longer allows is kept.
func (r *record) hasEffectOf(due *record) bool {
	return r.time == due.time && haveEqualSums(r.Lines, due.Lines) &&
		(r.saleSequence != 0 || due.saleSequence == 0 && !r.hasOwnLines())
}

// buildSaleVoid returns the effect of a void of sale, or nil if voidTime is noVoid.
func (e *engine) buildSaleVoid(saleID string, sale *record, returns []*record, voidTime int64, now time.Time) *record {
	if voidTime == noVoid {
		return nil
	}
	void := &record{kind: kindVoid, originalID: saleID, time: voidTime}
	void.Day, void.Slot = e.store.Calendar.GetSlot(time.Unix(voidTime, 0))
	returned := listLinesUpTo(returns, voidTime)
	void.Shopper, void.ReceivedAt, void.Lines = sale.Shopper, now, subtractReturned(sale.Lines, returned)
	if e.isInWindow(void, sale) {
		void.linkSale(sale)
		if len(returned) == 0 && e.mayCancel(void, sale) {
			void.kind = kindCancellation // applyRecord turns it back if the sale has been released.
		}
	}
	return void
}

// mayCancel reports whether void is dated before the hour of sale closes, on the same day. A replay then decides as the
// live gateway did, and no day's net sales depend on the decision. Adopted cells hold no void after their horizon.
func (e *engine) mayCancel(void, sale *record) bool {
	_, hourEnd := e.store.Calendar.GetSlotBounds(sale.Day, sale.Slot)
	return void.Day == sale.Day && void.time < hourEnd.Add(privacy.GracePeriod).Unix() &&
		(e.state.Recovery.mayHold(void) || !e.state.Recovery.mayHold(sale))
}

// buildUndo returns the record that reverses effect, a refund.
func buildUndo(effect *record, now time.Time) *record {
	undo := *effect
	undo.id, undo.contentHash, undo.isCopy, undo.suffixBytes = "", 0, false, 0
	undo.isUndo, undo.targetSequence, undo.ReceivedAt, undo.Lines = true, effect.Sequence, now, negateLines(effect.Lines)
	return &undo
}

// buildReinstatement returns the copy of sale that reverses cancellation.
func buildReinstatement(saleID string, sale, cancellation *record, now time.Time) *record {
	undo := buildUndo(sale, now)
	undo.originalID, undo.Lines, undo.saleDay = saleID, sale.Lines, cancellation.Day
	undo.targetSequence = cancellation.Sequence
	return undo
}
