package importer

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/storesum/storesum/client"
)

// receiptSide holds the sold or the returned part of a receipt. On both, an item has a positive amount.
type receiptSide struct {
	lines         []tillLine
	discountCents int64
}

// buildTransactions returns the receipt's sale, and one return or void for each original receipt, with the ids of
// formatPartID. The result does not depend on the order of the lines. discountSign is a value of
// Mapping.DiscountSign, or "" if it is unknown.
func (r *receipt) buildTransactions(discountSign string) ([]client.Transaction, error) {
	if r.hasKind(kindVoid) && r.hasKind(kindCoupon) && !r.hasKind(kindSale) && !r.hasKind(kindReturn) {
		return nil, errors.New("the receipt has only a void and coupons; remove their rows, or give them the type void")
	}
	isUnlinkedReturn := func(line tillLine) bool { return line.kind == kindReturn && line.originalID == "" }
	if r.hasKind(kindVoid) && (r.sumKinds(kindSale) < 0 || slices.ContainsFunc(r.lines, isUnlinkedReturn)) {
		return nil, errors.New("the receipt has a void, and negative or returned rows that can be the voided items; " +
			"remove them, give them the type void, or name a return's own original")
	}
	slices.SortFunc(r.lines, compareLines)
	sold, returned, err := r.splitSides(discountSign)
	if err != nil {
		return nil, err
	}
	returned.mergeNegativeLines()
	if err := errors.Join(sold.applyDiscount(), returned.applyDiscount()); err != nil {
		return nil, err
	}
	var transactions []client.Transaction
	addLine := func(transactionType, originalID string, lines ...client.Line) {
		index := slices.IndexFunc(transactions, func(t client.Transaction) bool {
			return t.Type == transactionType && t.OriginalID == originalID
		})
		if index < 0 {
			index = len(transactions)
			transactions = append(transactions, client.Transaction{
				ID: formatPartID(r.id, index), Type: transactionType, OriginalID: originalID,
				Time: r.time, Shopper: r.shopper,
			})
		}
		transactions[index].Lines = append(transactions[index].Lines, lines...)
	}
	var refunded receiptSide
	for _, line := range sold.lines {
		addLine(client.TypeSale, "", line.Line)
		transactions[0].Lines = slices.Grow(transactions[0].Lines, len(sold.lines)-len(transactions[0].Lines))
		if line.kind == kindRefunded {
			line.originalID = r.id
			refunded.lines = append(refunded.lines, line)
		}
	}
	refunded.mergeNegativeLines()
	if err := refunded.applyDiscount(); err != nil {
		return nil, err
	}
	for _, line := range append(refunded.lines, returned.lines...) {
		addLine(client.TypeReturn, line.originalID, line.Line)
	}
	for _, line := range r.lines {
		if line.kind == kindVoid {
			addLine(client.TypeVoid, line.originalID)
		}
	}
	return transactions, nil
}

func compareLines(a, b tillLine) int {
	if a.AmountCents != b.AmountCents {
		return cmp.Compare(b.AmountCents, a.AmountCents)
	}
	return cmp.Or(cmp.Compare(a.Category, b.Category), cmp.Compare(a.Units, b.Units),
		cmp.Compare(a.originalID, b.originalID), cmp.Compare(a.kind, b.kind))
}

// getReturnSign returns the sign with which the till writes the amount of a returned item.
func (r *receipt) getReturnSign() int64 {
	var sum int64
	for _, line := range r.lines {
		if line.kind == kindReturn && !line.hasVoidFlag {
			sum += line.AmountCents
		}
	}
	if sum < 0 {
		return -1
	}
	return 1
}

func (r *receipt) splitSides(discountSign string) (sold, returned receiptSide, err error) {
	hasSale, hasReturn := r.hasKind(kindSale) || r.hasKind(kindRefunded), r.hasKind(kindReturn)
	returnSign := r.getReturnSign()
	sold.lines = make([]tillLine, 0, len(r.lines))
	for _, line := range r.lines {
		// The void of a discount has the opposite sign, and belongs to the same side.
		isPositive := line.AmountCents != 0 && (line.AmountCents > 0) != line.hasVoidFlag
		switch {
		case line.kind == kindVoid:
		case line.kind == kindDiscount && hasSale && hasReturn && isPositive && discountSign == "":
			return sold, returned, errors.New("a positive discount on an exchange can reduce the sale or the refund; " +
				"set discount_sign to the sign that the till gives a discount on a sale")
		case line.kind == kindDiscount && hasReturn && (!hasSale || isPositive != (discountSign == signPositive)):
			returned.discountCents += line.AmountCents
		case line.kind == kindDiscount:
			sold.discountCents += line.AmountCents
		case line.kind == kindCoupon && hasReturn && (!hasSale || isPositive):
			line.Units, line.AmountCents = 0, -getMagnitude(line.AmountCents)
			if line.hasVoidFlag {
				line.AmountCents = -line.AmountCents
			}
			returned.lines = append(returned.lines, line)
		case line.kind == kindReturn && line.lacksQuantity && line.AmountCents*returnSign > 0:
			return sold, returned, errors.New("a returned item has no quantity; fill it, with 0 if only money was refunded")
		case line.kind == kindReturn:
			line.Units = r.getReturnUnits(line, returnSign)
			line.AmountCents *= returnSign
			returned.lines = append(returned.lines, line)
		default:
			line.Units = getSaleUnits(line)
			sold.lines = append(sold.lines, line)
		}
	}
	sold.discountCents, returned.discountCents = getMagnitude(sold.discountCents), getMagnitude(returned.discountCents)
	return sold, returned, nil
}

// getSaleUnits gives a coupon, and the void of one, 0 units, and a voided item negative units.
func getSaleUnits(line tillLine) int64 {
	switch {
	case line.hasVoidFlag && line.AmountCents <= 0:
		return -getMagnitude(line.Units)
	case line.hasVoidFlag || line.AmountCents < 0 && line.Units > 0:
		return 0
	}
	return line.Units
}

// getReturnUnits is getSaleUnits for a return, on which tills differ in the sign of the quantity.
func (r *receipt) getReturnUnits(line tillLine, returnSign int64) int64 {
	isOpposite := func(other tillLine) bool {
		return other.kind == kindReturn && other.Category == line.Category && other.AmountCents == -line.AmountCents
	}
	normalized := line
	normalized.Units, normalized.AmountCents = getMagnitude(line.Units), line.AmountCents*returnSign
	if normalized.AmountCents < 0 && slices.ContainsFunc(r.lines, isOpposite) {
		normalized.hasVoidFlag = true
	}
	return getSaleUnits(normalized)
}

// mergeNegativeLines subtracts each reversed coupon or voided item from the items of its category, since a return
// cannot have a negative line. What its category cannot cover becomes a basket discount.
func (s *receiptSide) mergeNegativeLines() {
	for index, negative := range s.lines {
		if negative.AmountCents >= 0 && negative.Units >= 0 {
			continue
		}
		s.lines[index].Line = client.Line{}
		for other := range s.lines {
			item := &s.lines[other]
			if item.Category == negative.Category && item.AmountCents >= 0 && item.Units >= 0 &&
				(negative.originalID == "" || item.originalID == negative.originalID) {
				amountCents, units := min(item.AmountCents, -negative.AmountCents), min(item.Units, -negative.Units)
				item.AmountCents, item.Units = item.AmountCents-amountCents, item.Units-units
				negative.AmountCents, negative.Units = negative.AmountCents+amountCents, negative.Units+units
			}
		}
		s.discountCents -= negative.AmountCents
	}
	s.lines = slices.DeleteFunc(s.lines, func(line tillLine) bool { return line.AmountCents == 0 && line.Units == 0 })
}

func (s *receiptSide) applyDiscount() error {
	if totalCents := sumAmounts(s.lines); s.discountCents > max(totalCents, 0) {
		return fmt.Errorf("the basket discount of %d exceeds the items' total of %d minor units",
			s.discountCents, totalCents)
	}
	subtractProrated(s.lines, s.discountCents)
	return nil
}

func (r *receipt) isExchange() bool {
	return r.hasKind(kindReturn) && (r.hasKind(kindSale) || r.hasKind(kindRefunded))
}

func sumAmounts(lines []tillLine) (sum int64) {
	for _, line := range lines {
		sum += line.AmountCents
	}
	return sum
}

// subtractProrated subtracts amountCents from lines in proportion to their amounts, whose sum must not be 0 unless
// amountCents is. Rounding the running total makes the shares sum to amountCents exactly.
func subtractProrated(lines []tillLine, amountCents int64) {
	if amountCents == 0 {
		return
	}
	total := big.NewInt(sumAmounts(lines))
	var runningCents, allocatedCents int64
	var share big.Int
	for index := range lines {
		runningCents += lines[index].AmountCents
		share.Mul(big.NewInt(amountCents), big.NewInt(runningCents))
		runningShare := share.Quo(&share, total).Int64()
		lines[index].AmountCents -= runningShare - allocatedCents
		allocatedCents = runningShare
	}
}
