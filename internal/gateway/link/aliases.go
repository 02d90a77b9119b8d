package link

// One sale can have an id of each of its sources, and is recorded under the first. An alias is any other. The log has
// no record of an alias: the refunds that name it get derived records that name the sale.

import (
	"cmp"
	"time"
)

// FindRefund returns a return or a void with its own lines that names originalID and was saved unlinked, or nil.
func (l *Linker) FindRefund(originalID string) (*Record, error) {
	for _, key := range [...]uint64{GetReturnKey(HashID(originalID)), GetVoidKey(HashID(originalID))} {
		refund, err := l.FindFirstRecord(key, func(r *Record) bool { return r.OriginalID == originalID && r.isUnlinked() })
		if refund != nil || err != nil {
			return refund, err
		}
	}
	return nil, nil
}

func (r *Record) isUnlinked() bool {
	return r.OriginalID != "" && (r.Kind == KindReturn && r.SaleSequence == 0 || r.HasOwnLines())
}

// NamesUnknownID reports whether r, which is not derived, is a refund on its own day because no transaction has the id
// that it names, and RedirectRefunds has given it none.
func (l *Linker) NamesUnknownID(r *Record) (bool, error) {
	if !r.isUnlinked() {
		return false, nil
	}
	if original, err := l.FindTransaction(r.OriginalID); original != nil || err != nil {
		return false, err
	}
	redirection, err := l.findRedirection(r)
	return redirection == nil && err == nil, err
}

// findRedirection returns the later record that has given r, an unlinked refund, another original, or nil.
func (l *Linker) findRedirection(r *Record) (*Record, error) {
	if !r.isUnlinked() {
		return nil, nil
	}
	key := HashID(r.ID)
	isRedirection := func(other *Record) bool {
		return other.ID == r.ID && other.OriginalID != r.OriginalID && other.Sequence > r.Sequence
	}
	if r.Kind == KindVoid {
		key = getDerivedKey(HashID(r.OriginalID))
		isRedirection = func(other *Record) bool { return other.IsUndo && other.TargetSequence == r.Sequence }
	}
	return l.FindFirstRecord(key, isRedirection)
}

// RedirectRefunds turns the refunds that name alias into refunds of sale, if they are in its window. It is idempotent.
func (l *Linker) RedirectRefunds(alias string, sale *Record, now time.Time) error {
	refunds, err := l.findRecords(func(r *Record) bool {
		return r.OriginalID == alias && !r.IsDerived() && l.IsInWindow(r, sale) &&
			(r.Kind == KindReturn || !PrecedesOriginal(r, sale))
	}, GetReturnKey(HashID(alias)), GetVoidKey(HashID(alias)))
	if err != nil || len(refunds) == 0 {
		return err
	}
	voidTime := int64(NoVoid)
	for _, refund := range refunds {
		isUnknown, err := l.NamesUnknownID(refund)
		switch {
		case !isUnknown:
		case refund.Kind == KindReturn:
			err = l.redirectReturn(refund, sale, now)
		default:
			voidTime, err = min(voidTime, refund.Time), l.store.AppendRecord(BuildUndo(refund, now))
		}
		if err != nil {
			return err
		}
	}
	// The effect of the void names sale, and so stands for the void from now on.
	return cmp.Or(l.updateSale(sale, voidTime, now), l.UpdateLinks([]string{sale.ID}, now))
}

// redirectReturn replaces refund with a copy that names sale.
func (l *Linker) redirectReturn(refund, sale *Record, now time.Time) error {
	next := *refund
	next.OriginalID = sale.ID
	void, err := l.FindVoid(refund)
	if err == nil && void.Time == NoVoid { // The reversal of a voided return is unlinked too.
		err = l.LinkReturn(&next)
	}
	return cmp.Or(err, l.replaceReturn(refund, &next, now))
}
