package csvfile

// A repeated row that adds units and no amount shows in no daily total.

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// summarizeRepeats returns three magnitudes: the lowest nonzero amount of an item row that equals an earlier row, or 0,
// the sum of the item rows, and that of the distinct discount and coupon rows.
func (c *csvReceipt) summarizeRepeats(voidStyle string) (minRepeatedCents, itemCents, discountCents int64) {
	isSeen, hashes := map[uint64]bool{}, c.getComparedHashes()
	for index, line := range c.Lines {
		amountCents, isRepeat := mapping.GetMagnitude(line.AmountCents), isSeen[hashes[index]]
		isSeen[hashes[index]] = true
		switch {
		case !line.IsCounted(), line.HasVoidFlag && voidStyle == mapping.VoidFlaggedRow:
		case line.Kind != mapping.KindDiscount && line.Kind != mapping.KindCoupon:
			itemCents += line.AmountCents
			if isRepeat && amountCents != 0 {
				minRepeatedCents = min(cmp.Or(minRepeatedCents, amountCents), amountCents)
			}
		case !isRepeat:
			discountCents += amountCents
		}
	}
	return minRepeatedCents, mapping.GetMagnitude(itemCents), discountCents
}

// rejectDiscountedRepeats rejects the receipts whose items reach the subtotal without a repeated row, unless discount
// rows state the excess. Proration would hide such a copy from every daily total, and keep its units. A two-for-one
// offer gives the same bytes, so only the mapping can say that the row counts.
func (e *csvExport) rejectDiscountedRepeats(voidStyle string) {
	for _, c := range e.receipts {
		_, hasSubtotal := c.totals[mapping.ColumnSubtotal]
		if !hasSubtotal || c.Err != nil || c.hasLineNumbers() || c.IsExchange() { // applyTotals checks an exchange.
			continue
		}
		minRepeatedCents, itemCents, discountCents := c.summarizeRepeats(voidStyle)
		excessCents := itemCents - c.totals.getMagnitude(mapping.ColumnSubtotal)
		if minRepeatedCents != 0 && excessCents >= minRepeatedCents && excessCents != discountCents {
			c.SetError(errDiscountedRepeat)
		}
	}
}

// rejectFreeRepeats rejects the unnumbered receipts whose repeated rows have units and no amount, alone or together. No
// daily total shows such a copy. Two free items give the same bytes, so only the mapping can say that the rows count.
func (e *csvExport) rejectFreeRepeats() {
	isSeen := map[uint64]bool{}
	for _, c := range e.receipts {
		if c.Err != nil || c.hasLineNumbers() {
			continue
		}
		clear(isSeen)
		var itemCents, itemMagnitude, discountCents, netUnits int64
		hashes, hasUnits, hasFreeRow := c.getComparedHashes(), false, false
		for index, line := range c.Lines {
			if isSeen[hashes[index]] && line.IsCounted() {
				if line.Kind == mapping.KindDiscount || line.Kind == mapping.KindCoupon {
					discountCents += mapping.GetMagnitude(line.AmountCents)
				} else {
					itemCents, itemMagnitude = itemCents+line.AmountCents, itemMagnitude+mapping.GetMagnitude(line.AmountCents)
				}
				netUnits, hasUnits = netUnits+line.Units, hasUnits || line.Units != 0
				hasFreeRow = hasFreeRow || line.AmountCents == 0 && line.Units != 0
			}
			isSeen[hashes[index]] = true
		}
		// A coupon without a type is a negative item row.
		isCancelledOut := netUnits != 0 && mapping.GetMagnitude(itemCents) == discountCents
		if hasFreeRow || hasUnits && itemMagnitude == discountCents || isCancelledOut {
			c.SetError(errFreeRepeat)
		}
	}
}

// rejectLoneDiscounts rejects the receipts that are copies of rows that reach the subtotal, if the file shows no other
// discount that only a subtotal states. The mapping lets equal rows count, but the till's sums say that these do not.
// Beside such a discount only a single repeated row counts, since no offer repeats a sequence of items.
func (e *csvExport) rejectLoneDiscounts(voidStyle string) {
	var copies []*csvReceipt
	hasOtherDiscount := false
	for _, c := range e.receipts {
		_, hasSubtotal := c.totals[mapping.ColumnSubtotal]
		if !hasSubtotal || c.Err != nil || c.hasLineNumbers() || c.IsExchange() {
			continue
		}
		_, itemCents, discountCents := c.summarizeRepeats(voidStyle)
		subtotalCents, copyCount := c.totals.getMagnitude(mapping.ColumnSubtotal), len(c.rowHashes)/c.getCopyLength()
		switch {
		case itemCents-discountCents <= subtotalCents:
		case copyCount > 1 && itemCents == int64(copyCount)*(subtotalCents+discountCents):
			copies = append(copies, c)
		default:
			hasOtherDiscount = true
		}
	}
	copies = slices.DeleteFunc(copies, func(c *csvReceipt) bool { return hasOtherDiscount && c.getCopyLength() == 1 })
	// A join repeats few receipts, and an offer many.
	for index := 0; index < len(copies) && len(copies) < MinOverlapLength; index++ {
		copies[index].SetError(errLoneDiscount)
	}
}
