package link

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/privacy"
)

// NoVoid is the void time of a transaction that is not voided.
const NoVoid = math.MaxInt64

// VoidState is what the log holds about the voids of one sale or return.
type VoidState struct {
	// Time is that of the earliest void, in Unix seconds, or NoVoid. The later ones have no effect.
	Time int64
	// effects has the records of the voids that change the totals and are not undone.
	effects []*Record
	// reinstated is the last copy of the sale that undid a cancellation, or nil.
	reinstated *Record
	// cancelledSequences has the sequences under which the sale was cancelled.
	cancelledSequences []uint64
	// isReassigned is set if a void that was saved for this transaction means another with the same sent id.
	isReassigned bool
}

// PrecedesOriginal reports whether void is dated too early to be a void of original. It then means another transaction
// with that id.
func PrecedesOriginal(void, original *Record) bool {
	return void.Time < original.Time-int64(MaxVoidLead/time.Second)
}

// HasOwnLines reports whether r is a void that was saved without an original, as a return of the lines that it came
// with.
func (r *Record) HasOwnLines() bool {
	return r.Kind == KindVoid && !r.IsDerived() && r.SaleSequence == 0 && len(r.Lines) > 0
}

// FindVoidRecords returns the voids that name OriginalID, and the records derived from them, oldest first.
func (l *Linker) FindVoidRecords(originalID string) ([]*Record, error) {
	idHash := HashID(originalID)
	return l.findRecords(func(r *Record) bool { return r.OriginalID == originalID && r.Kind != KindReturn },
		GetVoidKey(idHash), getDerivedKey(idHash))
}

func (l *Linker) FindVoid(original *Record) (VoidState, error) {
	state, inheritedErr := l.findInheritedVoids(original)
	records, err := l.FindVoidRecords(original.ID)
	err = cmp.Or(inheritedErr, err)
	if err != nil || len(records) == 0 {
		return state, err
	}
	conflicts, err := l.findConflictTimes(original.getSentID(), original.Time)
	receiptConflicts, receiptErr := l.findConflictTimes(original.GetReceiptID(), original.Time)
	err = cmp.Or(err, receiptErr)
	for _, r := range records {
		isLater := r.Sequence > original.Sequence
		switch {
		case r.IsUndo:
			state.removeUndone(r)
			if r.Kind == KindSale && isLater {
				state.reinstated = r
			}
		case PrecedesOriginal(r, original) && (!isLater || r.HasOwnLines()):
		default:
			// A void that was sent with a conflict's suffix is unambiguous, unlike the other voids and their effects.
			isAmbiguous := original.SuffixBytes == 0 || r.SuffixBytes > 0
			if (r.IsDerived() || isAmbiguous) && conflicts.isVoidOfConflict(r.Time) ||
				r.IsDerived() && receiptConflicts.isVoidOfConflict(r.Time) {
				state.isReassigned = true
			} else {
				state.Time = min(state.Time, r.Time)
			}
			if r.IsDerived() || len(r.Lines) > 0 || r.SaleSequence != 0 {
				state.effects = append(state.effects, r)
			}
			if r.Kind == KindCancellation {
				state.cancelledSequences = append(state.cancelledSequences, r.SaleSequence)
			}
		}
	}
	return state, err
}

func (v *VoidState) removeUndone(undo *Record) {
	if index := slices.IndexFunc(v.effects, undo.isUndoOf); index >= 0 {
		v.effects = slices.Delete(v.effects, index, index+1)
	}
}

func (r *Record) isUndoOf(effect *Record) bool {
	if r.Kind == KindSale {
		return effect.Kind == KindCancellation
	}
	return r.Kind == effect.Kind && r.Time == effect.Time && r.Shopper == effect.Shopper &&
		r.SaleSequence == effect.SaleSequence && slices.Equal(r.Lines, negateLines(effect.Lines))
}

// IsDeletedOriginalVoided reports whether a retained void took effect on the transaction with id, which is gone. It
// reads one record a key, since a till may put one constant id in all its voids.
func (l *Linker) IsDeletedOriginalVoided(id string) (bool, error) {
	for _, key := range [...]uint64{GetVoidKey(HashID(id)), getDerivedKey(HashID(id))} {
		first, err := l.FindFirstRecord(key, func(r *Record) bool { return r.OriginalID == id && r.Kind != KindReturn })
		if err != nil || first != nil && !first.HasOwnLines() {
			return err == nil, err
		}
	}
	return false, nil
}

// AppendLinkedIDs appends the ids whose links r, a transaction from a till, can change. It leaves out those that no
// record refers to, which are nearly all.
func (l *Linker) AppendLinkedIDs(ids []string, r *Record) ([]string, error) {
	if r.SuffixBytes > 0 { // The voids of its receipt may be saved under any suffix, or none.
		ids = append(ids, r.getSentID(), r.GetReceiptID())
	}
	for _, id := range [...]string{r.GetReceiptID(), r.ID, r.OriginalID} {
		if id == "" {
			continue
		}
		idHash := HashID(id)
		positions, err := l.findPositions(GetVoidKey(idHash), GetReturnKey(idHash), getDerivedKey(idHash),
			getRenamedKey(idHash))
		if err != nil {
			return nil, err
		}
		if len(positions) > 0 {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// UpdateLinks restores the invariant for the receipts with ids. It runs once a commit, so that the work is linear in
// their parts and returns. The returns come first, since the void of a sale refunds what they leave.
func (l *Linker) UpdateLinks(ids []string, now time.Time) error {
	var saleIDs []string
	receiptVoidTimes := map[string]int64{}
	ids, err := l.appendRenamedIDs(ids)
	if err != nil {
		return err
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		err := l.visitParts(id, func(part *Record, voidTime int64) error {
			if part.Kind == KindReturn {
				current, _, err := l.findCurrentReturn(part) // MoveReturns can have given it another sale.
				if err != nil {
					return err
				}
				saleIDs = append(saleIDs, part.OriginalID, current.OriginalID)
				return l.updateReturnVoid(part, voidTime, now)
			}
			saleIDs = append(saleIDs, part.ID)
			if earlier, found := receiptVoidTimes[part.ID]; !found || voidTime < earlier {
				receiptVoidTimes[part.ID] = voidTime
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
			voidTime = NoVoid
		}
		sale, err := l.FindOriginal(id)
		if sale != nil && sale.Kind == KindSale {
			err = l.updateSale(sale, voidTime, now)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// updateSale brings the void of sale and the links of its returns up to date.
func (l *Linker) updateSale(sale *Record, receiptVoidTime int64, now time.Time) error {
	void, err := l.FindVoid(sale)
	if err != nil {
		return err
	}
	returns, err := l.listReturns(sale, &void)
	if err != nil {
		return err
	}
	saleID, voidTime := sale.ID, min(void.Time, receiptVoidTime)
	sale = cmp.Or(void.reinstated, sale)
	due := l.buildSaleVoid(saleID, sale, returns, voidTime, now)
	isApplied, hasReturns := due == nil, len(listLinesUpTo(returns, voidTime)) > 0
	// A release before the adoption may never have left this disk, so it must not decide between refund and cancellation.
	mustCancel := due != nil && due.Kind == KindCancellation && l.store.MayBeReplayed(sale)
	for _, effect := range void.effects {
		isCancellation := effect.Kind == KindCancellation
		if !isApplied && effect.hasEffectOf(due) && (isCancellation && !hasReturns || !isCancellation && !mustCancel) {
			isApplied = true
			continue
		}
		undo := BuildUndo(effect, now)
		if effect.Kind == KindCancellation {
			undo = buildReinstatement(saleID, sale, effect, now)
			sale = undo
		}
		if err := l.store.AppendRecord(undo); err != nil {
			return err
		}
	}
	if err := l.relinkReturns(returns, sale, voidTime, now); err != nil || isApplied {
		return err
	}
	return l.store.AppendRecord(l.buildSaleVoid(saleID, sale, returns, voidTime, now)) // The sale may be reinstated.
}

// hasEffectOf reports whether r can stand for due. A release turns a cancellation into a refund, so the kinds may
// differ. A link that the window or an expired day no longer allows is kept.
func (r *Record) hasEffectOf(due *Record) bool {
	return r.Time == due.Time && haveEqualSums(r.Lines, due.Lines) &&
		(r.SaleSequence != 0 || due.SaleSequence == 0 && !r.HasOwnLines())
}

// buildSaleVoid returns the effect of a void of sale, or nil if voidTime is NoVoid.
func (l *Linker) buildSaleVoid(saleID string, sale *Record, returns []*Record, voidTime int64, now time.Time) *Record {
	if voidTime == NoVoid {
		return nil
	}
	void := &Record{Kind: KindVoid, OriginalID: saleID, Time: voidTime}
	void.Day, void.Slot = l.store.GetCalendar().GetSlot(time.Unix(voidTime, 0))
	returned := listLinesUpTo(returns, voidTime)
	void.Shopper, void.ReceivedAt, void.Lines = sale.Shopper, now, subtractReturned(sale.Lines, returned)
	if l.IsInWindow(void, sale) {
		void.linkSale(sale)
		if len(returned) == 0 && l.mayCancel(void, sale) {
			void.Kind = KindCancellation // applyRecord turns it back if the sale has been released.
		}
	}
	return void
}

// IsPromptVoid reports whether void is dated before the hour of sale closes, on the same day. Only such a void can
// cancel, so that no day's net sales depend on that decision.
func (l *Linker) IsPromptVoid(void, sale *Record) bool {
	_, hourEnd := l.store.GetCalendar().GetSlotBounds(sale.Day, sale.Slot)
	return void.Day == sale.Day && void.Time < hourEnd.Add(privacy.GracePeriod).Unix()
}

// mayCancel reports whether void can cancel sale. Adopted cells hold no void after their horizon.
func (l *Linker) mayCancel(void, sale *Record) bool {
	return l.IsPromptVoid(void, sale) && (l.store.MayBeAdopted(void) || !l.store.MayBeAdopted(sale))
}

// BuildUndo returns the record that reverses effect, a refund.
func BuildUndo(effect *Record, now time.Time) *Record {
	undo := *effect
	undo.ID, undo.ContentHash, undo.IsCopy, undo.SuffixBytes = "", 0, false, 0
	undo.IsUndo, undo.TargetSequence, undo.ReceivedAt, undo.Lines = true, effect.Sequence, now, negateLines(effect.Lines)
	return &undo
}

// buildReinstatement returns the copy of sale that reverses cancellation.
func buildReinstatement(saleID string, sale, cancellation *Record, now time.Time) *Record {
	undo := BuildUndo(sale, now)
	undo.OriginalID, undo.Lines, undo.SaleDay = saleID, sale.Lines, cancellation.Day
	undo.TargetSequence = cancellation.Sequence
	return undo
}
