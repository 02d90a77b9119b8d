package gateway

// A return is linked to its sale if it is dated in the sale's correction window, and not after the sale's void. When an
// arrival changes that, the engine appends an undo of the return, and a copy with the new link.

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/basket"
)

// isInWindow reports whether refund, a return or void, may revise the cell of sale. The clock has no say, so the result
// does not depend on when either arrives.
func (e *engine) isInWindow(refund, sale *record) bool {
	return !precedesSale(refund, sale) && refund.time-sale.time <= int64(e.getWindow()/time.Second) &&
		!e.cells.IsExpired(sale.Day)
}

// precedesSale reports whether refund is dated earlier than a till with a wrong clock would date a refund of sale.
func precedesSale(refund, sale *record) bool {
	return refund.time < sale.time-int64(maxFutureTime/time.Second)
}

// linkSale links a return or void to sale. One without a shopper takes that of its sale, whose purchase it concerns.
func (r *record) linkSale(sale *record) {
	r.saleSequence, r.saleDay, r.Shopper = sale.Sequence, sale.Day, cmp.Or(r.Shopper, sale.Shopper)
}

// linkReturn links a new return to its sale. It leaves the return of a voided sale to updateLinks.
func (e *engine) linkReturn(added *record) error {
	if added.originalID == "" {
		return nil
	}
	sale, err := e.findOriginal(added.originalID)
	if sale == nil || sale.kind != kindSale || !e.isInWindow(added, sale) {
		return err
	}
	voids, err := e.findPositions(getVoidKey(hashID(sale.id)), getDerivedKey(hashID(sale.id)))
	if len(voids) == 0 {
		added.linkSale(sale)
	}
	return err
}

// dropCancelledLink removes the link of refund if its sale was cancelled since, as the buffer did at that time.
func (v *voidState) dropCancelledLink(refund *record) {
	if slices.Contains(v.cancelledSequences, refund.saleSequence) {
		refund.saleSequence, refund.saleDay = 0, 0
	}
}

// listReturns returns the last record of each return of sale that is not voided. It leaves out the returns of an
// earlier sale with the same id.
func (e *engine) listReturns(sale *record, saleVoid *voidState) (returns []*record, err error) {
	idHash := hashID(sale.id)
	records, err := e.findRecords(func(r *record) bool { return r.kind == kindReturn && r.originalID == sale.id },
		getReturnKey(idHash), getDerivedKey(idHash))
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{}
	for _, r := range slices.Backward(records) {
		isOutdated := isListed[r.id]
		isListed[r.id] = true
		if isOutdated || e.isSaleDeleted(r) && r.saleDay != sale.Day || r.saleSequence == 0 && precedesSale(r, sale) {
			continue
		}
		void, err := e.findVoid(r)
		if err != nil {
			return nil, err
		}
		if void.time == noVoid {
			saleVoid.dropCancelledLink(r)
			returns = append(returns, r)
		}
	}
	return returns, nil
}

func listLinesUpTo(returns []*record, unixTime int64) (lines []basket.Line) {
	for _, r := range returns {
		if r.time <= unixTime {
			lines = append(lines, r.Lines...)
		}
	}
	return lines
}

// relinkReturns links those of returns that are dated up to voidTime to sale, and unlinks the others.
func (e *engine) relinkReturns(returns []*record, sale *record, voidTime int64, now time.Time) error {
	for _, current := range returns {
		next := *current
		switch {
		case current.saleSequence != 0 && current.time > voidTime:
			next.saleSequence, next.saleDay = 0, 0
		case current.saleSequence == 0 && current.time <= voidTime && e.isInWindow(current, sale):
			next.linkSale(sale)
		default:
			continue
		}
		undo := buildUndo(current, now)
		undo.originalID = "" // The copy replaces the return, so no lookup needs the undo.
		next.isCopy, next.targetSequence, next.linksAllLines, next.ReceivedAt = true, current.Sequence, true, now
		if err := cmp.Or(e.appendRecord(undo), e.appendRecord(&next)); err != nil {
			return err
		}
	}
	return nil
}

// updateReturnVoid brings the void of a return up to date. Its effect mirrors the return, so any void has the same.
func (e *engine) updateReturnVoid(original *record, receiptVoidTime int64, now time.Time) error {
	void, err := e.findVoid(original)
	voidTime := min(void.time, receiptVoidTime)
	if err != nil {
		return err
	}
	isApplied := voidTime == noVoid
	for _, effect := range void.effects {
		// An effect of a reassigned void cannot stand for another void, since a later visit would undo it.
		if effect.kind == kindReturnVoid && voidTime != noVoid && (!void.isReassigned || effect.time == voidTime) {
			isApplied = true
		} else if err := e.appendRecord(buildUndo(effect, now)); err != nil {
			return err
		}
	}
	if isApplied {
		return nil
	}
	current, err := e.findCurrentReturn(original)
	if err != nil {
		return err
	}
	due := buildUndo(current, now)
	due.kind, due.isUndo, due.originalID, due.time = kindReturnVoid, false, original.id, voidTime
	due.targetSequence = 0 // It stays valid when the return is lost and replayed.
	return e.appendRecord(due)
}

// findCurrentReturn returns the last copy of original, with the link that it has in the buffer.
func (e *engine) findCurrentReturn(original *record) (*record, error) {
	copies, err := e.findRecords(func(r *record) bool { return r.id == original.id }, hashID(original.id))
	if err != nil {
		return nil, err
	}
	current := copies[len(copies)-1]
	sale, err := e.findOriginal(current.originalID)
	if sale == nil {
		return current, err
	}
	saleVoid, err := e.findVoid(sale)
	saleVoid.dropCancelledLink(current)
	return current, err
}
