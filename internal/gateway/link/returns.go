package link

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/basket"
)

// A return is linked to its sale if it is dated in the sale's correction window, and not after the sale's void. When an
// arrival changes that, the Linker appends an undo of the return, and a copy with the new link.

// IsInWindow reports whether refund, a return or void, may revise the cell of sale. The clock has no say, so the result
// does not depend on when either arrives.
func (l *Linker) IsInWindow(refund, sale *Record) bool {
	return !precedesSale(refund, sale) && sale.Time >= l.store.GetEarliestSaleTime(refund.Time) &&
		(!l.store.IsExpired(sale.Day) || l.store.MayBeAdopted(refund))
}

// precedesSale reports whether refund is dated earlier than a till with a wrong clock would date a refund of sale.
func precedesSale(refund, sale *Record) bool {
	return refund.Time < sale.Time-int64(MaxRefundLead/time.Second)
}

// linkSale links a return or void to sale. One without a shopper takes that of its sale, whose purchase it concerns.
func (r *Record) linkSale(sale *Record) {
	r.SaleSequence, r.SaleDay, r.Shopper = sale.Sequence, sale.Day, cmp.Or(r.Shopper, sale.Shopper)
}

// LinkReturn links a new return to its sale. It leaves the return of a voided sale to UpdateLinks.
func (l *Linker) LinkReturn(added *Record) error {
	if added.OriginalID == "" {
		return nil
	}
	sale, err := l.FindOriginal(added.OriginalID)
	if sale == nil || sale.Kind != KindSale || !l.IsInWindow(added, sale) {
		return err
	}
	voids, err := l.findPositions(GetVoidKey(HashID(sale.ID)), getDerivedKey(HashID(sale.ID)))
	if len(voids) == 0 {
		added.linkSale(sale)
	}
	return err
}

// dropCancelledLink removes the link of refund if its sale was cancelled since, as the buffer did at that time.
func (v *VoidState) dropCancelledLink(refund *Record) {
	if slices.Contains(v.cancelledSequences, refund.SaleSequence) {
		refund.SaleSequence, refund.SaleDay = 0, 0
	}
}

// listReturns returns the last record of each return of sale that is not voided. It leaves out the returns of an
// earlier sale with the same id, and those whose copies name another sale.
func (l *Linker) listReturns(sale *Record, saleVoid *VoidState) (returns []*Record, err error) {
	idHash := HashID(sale.ID)
	records, err := l.findRecords(func(r *Record) bool { return r.Kind == KindReturn && r.OriginalID == sale.ID },
		GetReturnKey(idHash), getDerivedKey(idHash))
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, r := range slices.Backward(records) {
		isOutdated := isListed[r.ID]
		isListed[r.ID] = true
		if isOutdated || l.store.IsSaleDeleted(r) && r.SaleDay != sale.Day || r.SaleSequence == 0 && precedesSale(r, sale) {
			continue
		}
		redirection, redirectionErr := l.findRedirection(r)
		void, err := l.FindVoid(r)
		if err := cmp.Or(redirectionErr, err); err != nil {
			return nil, err
		}
		if void.Time == NoVoid && redirection == nil {
			saleVoid.dropCancelledLink(r)
			returns = append(returns, r)
		}
	}
	return returns, nil
}

func listLinesUpTo(returns []*Record, unixTime int64) (lines []basket.Line) {
	for _, r := range returns {
		if r.Time <= unixTime {
			lines = append(lines, r.Lines...)
		}
	}
	return lines
}

// relinkReturns links those of returns that are dated up to voidTime to sale, and unlinks the others.
func (l *Linker) relinkReturns(returns []*Record, sale *Record, voidTime int64, now time.Time) error {
	for _, current := range returns {
		next := *current
		switch {
		case current.SaleSequence != 0 && current.Time > voidTime:
			next.SaleSequence, next.SaleDay = 0, 0
		case current.SaleSequence == 0 && current.Time <= voidTime && l.IsInWindow(current, sale):
			next.linkSale(sale)
		default:
			continue
		}
		if err := l.replaceReturn(current, &next, now); err != nil {
			return err
		}
	}
	return nil
}

// MoveReturns links to sale, which has reused an id, the unlinked returns in its window that name another owner of it.
func (l *Linker) MoveReturns(sale *Record) error {
	owners, err := l.ListOwners(sale.getSentID())
	ids := []string{sale.getSentID()}
	for _, owner := range owners {
		if owner.SuffixBytes > 0 {
			ids = append(ids, owner.ID)
		}
	}
	for _, id := range slices.DeleteFunc(ids, func(id string) bool { return id == sale.ID }) {
		named := *sale
		named.ID = id
		returns, listErr := l.listReturns(&named, &VoidState{})
		err = cmp.Or(err, listErr)
		for _, current := range returns {
			if err == nil && current.SaleSequence == 0 && l.IsInWindow(current, sale) {
				next := *current
				next.OriginalID = sale.ID
				next.linkSale(sale)
				err = l.replaceReturn(current, &next, sale.ReceivedAt)
			}
		}
	}
	return err
}

// replaceReturn appends the undo of current, and next as its copy.
func (l *Linker) replaceReturn(current, next *Record, now time.Time) error {
	undo := BuildUndo(current, now)
	undo.OriginalID = "" // The copy replaces the return, so no lookup needs the undo.
	next.IsCopy, next.TargetSequence, next.LinksAllLines, next.ReceivedAt = true, current.Sequence, true, now
	return cmp.Or(l.store.AppendRecord(undo), l.store.AppendRecord(next))
}

// updateReturnVoid brings the void of a return up to date. Its effect mirrors the return, so any void has the same.
func (l *Linker) updateReturnVoid(original *Record, receiptVoidTime int64, now time.Time) error {
	void, err := l.FindVoid(original)
	voidTime := min(void.Time, receiptVoidTime)
	if err != nil || voidTime == NoVoid && len(void.effects) == 0 {
		return err
	}
	current, savedLink, err := l.findCurrentReturn(original)
	if err != nil {
		return err
	}
	isApplied := voidTime == NoVoid
	for _, effect := range void.effects {
		// An effect of a reassigned void cannot stand for another void, since a later visit would undo it.
		// One that precedes a replayed return mirrors the lost record, whose link may differ.
		// So may one whose return has lost the copy that changed its link.
		hasSameLink := effect.SaleSequence == savedLink || effect.SaleSequence == current.SaleSequence ||
			l.store.IsSaleDeleted(current)
		isCurrent := effect.Kind == KindReturnVoid && effect.Sequence > original.Sequence && hasSameLink
		if isCurrent && voidTime != NoVoid && (!void.isReassigned || effect.Time == voidTime) {
			isApplied = true
		} else if err := l.store.AppendRecord(BuildUndo(effect, now)); err != nil {
			return err
		}
	}
	if isApplied {
		return nil
	}
	due := BuildUndo(current, now)
	due.Kind, due.IsUndo, due.OriginalID, due.Time = KindReturnVoid, false, original.ID, voidTime
	due.TargetSequence = 0 // It stays valid when the return is lost and replayed.
	return l.store.AppendRecord(due)
}

// findCurrentReturn returns the last copy of original, with the link that it has in the buffer, and the SaleSequence
// that it has in the log.
func (l *Linker) findCurrentReturn(original *Record) (current *Record, savedLink uint64, err error) {
	copies, err := l.findRecords(func(r *Record) bool { return r.ID == original.ID }, HashID(original.ID))
	if err != nil {
		return nil, 0, err
	}
	current = copies[len(copies)-1]
	savedLink = current.SaleSequence
	sale, err := l.FindOriginal(current.OriginalID)
	if sale == nil {
		return current, savedLink, err
	}
	saleVoid, err := l.FindVoid(sale)
	saleVoid.dropCancelledLink(current)
	return current, savedLink, err
}
