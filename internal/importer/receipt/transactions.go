package receipt

import (
	"cmp"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/receiptid"
)

// receiptSide holds the sold or the returned part of a receipt. On both, an item has a positive amount.
type receiptSide struct {
	lines         []TillLine
	discountCents int64
}

// buildTransactions returns the receipt's sale, and one return or void for each original receipt, with the ids of
// FormatPartID. The result does not depend on the order of the lines. discountSign is a value of
// Mapping.DiscountSign, or "" if it is unknown.
func (r *Receipt) buildTransactions(discountSign string) ([]client.Transaction, error) {
	if r.HasKind(mapping.KindVoid) && r.HasKind(mapping.KindCoupon) && !r.HasKind(mapping.KindSale) &&
		!r.HasKind(mapping.KindReturn) {
		return nil, errors.New("the receipt has only a void and coupons; remove their rows, or give them the type void")
	}
	isUnlinkedReturn := func(line TillLine) bool { return line.Kind == mapping.KindReturn && line.OriginalID == "" }
	if r.HasKind(mapping.KindVoid) &&
		(r.SumKinds(mapping.KindSale) < 0 || slices.ContainsFunc(r.Lines, isUnlinkedReturn)) {
		return nil, errors.New("the receipt has a void, and negative or returned rows that can be the voided items; " +
			"remove them, give them the type void, or name a return's own original")
	}
	slices.SortFunc(r.Lines, CompareLines)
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
				ID: receiptid.FormatPartID(r.ID, index), Type: transactionType, OriginalID: originalID,
				Time: r.Time, Shopper: r.Shopper,
			})
		}
		transactions[index].Lines = append(transactions[index].Lines, lines...)
	}
	var refunded receiptSide
	for _, line := range sold.lines {
		addLine(client.TypeSale, "", line.Line)
		transactions[0].Lines = slices.Grow(transactions[0].Lines, len(sold.lines)-len(transactions[0].Lines))
		if line.Kind == mapping.KindRefunded {
			line.OriginalID = r.ID
			refunded.lines = append(refunded.lines, line)
		}
	}
	refunded.mergeNegativeLines()
	if err := refunded.applyDiscount(); err != nil {
		return nil, err
	}
	for _, line := range append(refunded.lines, returned.lines...) {
		addLine(client.TypeReturn, line.OriginalID, line.Line)
	}
	for _, line := range r.Lines {
		if line.Kind == mapping.KindVoid {
			addLine(client.TypeVoid, line.OriginalID)
		}
	}
	return transactions, nil
}

func CompareLines(a, b TillLine) int {
	if a.AmountCents != b.AmountCents {
		return cmp.Compare(b.AmountCents, a.AmountCents)
	}
	return cmp.Or(cmp.Compare(a.Category, b.Category), cmp.Compare(a.Units, b.Units),
		cmp.Compare(a.OriginalID, b.OriginalID), cmp.Compare(a.Kind, b.Kind))
}

// GetReturnSign returns the sign with which the till writes the amount of a returned item.
func (r *Receipt) GetReturnSign() int64 {
	var sum int64
	for _, line := range r.Lines {
		if line.Kind == mapping.KindReturn && !line.HasVoidFlag {
			sum += line.AmountCents
		}
	}
	if sum < 0 {
		return -1
	}
	return 1
}

func (r *Receipt) splitSides(discountSign string) (sold, returned receiptSide, err error) {
	hasSale, hasReturn := r.HasKind(mapping.KindSale) || r.HasKind(mapping.KindRefunded), r.HasKind(mapping.KindReturn)
	returnSign := r.GetReturnSign()
	sold.lines = make([]TillLine, 0, len(r.Lines))
	for _, line := range r.Lines {
		// The void of a discount has the opposite sign, and belongs to the same side.
		isPositive := line.AmountCents != 0 && (line.AmountCents > 0) != line.HasVoidFlag
		switch {
		case line.Kind == mapping.KindVoid:
		case line.Kind == mapping.KindDiscount && hasSale && hasReturn && isPositive && discountSign == "":
			return sold, returned, errors.New("a positive discount on an exchange can reduce the sale or the refund; " +
				"set discount_sign to the sign that the till gives a discount on a sale")
		case line.Kind == mapping.KindDiscount && hasReturn &&
			(!hasSale || isPositive != (discountSign == mapping.SignPositive)):
			returned.discountCents += line.AmountCents
		case line.Kind == mapping.KindDiscount:
			sold.discountCents += line.AmountCents
		case line.Kind == mapping.KindCoupon && hasReturn &&
			(!hasSale || isPositive):
			line.Units, line.AmountCents = 0, -mapping.GetMagnitude(line.AmountCents)
			if line.HasVoidFlag {
				line.AmountCents = -line.AmountCents
			}
			returned.lines = append(returned.lines, line)
		case line.Kind == mapping.KindReturn && line.LacksQuantity && line.AmountCents*returnSign > 0:
			return sold, returned, errors.New("a returned item has no quantity; fill it, with 0 if only money was refunded")
		case line.Kind == mapping.KindReturn:
			line.Units = r.getReturnUnits(line, returnSign)
			line.AmountCents *= returnSign
			returned.lines = append(returned.lines, line)
		default:
			line.Units = getSaleUnits(line)
			sold.lines = append(sold.lines, line)
		}
	}
	sold.discountCents, returned.discountCents = mapping.GetMagnitude(
		sold.discountCents,
	), mapping.GetMagnitude(
		returned.discountCents,
	)
	return sold, returned, nil
}

// getSaleUnits gives a coupon, and the void of one, 0 units, and a voided item negative units.
func getSaleUnits(line TillLine) int64 {
	switch {
	case line.HasVoidFlag && line.AmountCents <= 0:
		return -mapping.GetMagnitude(line.Units)
	case line.HasVoidFlag || line.AmountCents < 0 && line.Units > 0:
		return 0
	}
	return line.Units
}

// getReturnUnits is getSaleUnits for a return, on which tills differ in the sign of the quantity.
func (r *Receipt) getReturnUnits(line TillLine, returnSign int64) int64 {
	isOpposite := func(other TillLine) bool {
		return other.Kind == mapping.KindReturn && other.Category == line.Category && other.AmountCents == -line.AmountCents
	}
	normalized := line
	normalized.Units, normalized.AmountCents = mapping.GetMagnitude(line.Units), line.AmountCents*returnSign
	if normalized.AmountCents < 0 && slices.ContainsFunc(r.Lines, isOpposite) {
		normalized.HasVoidFlag = true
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
				(negative.OriginalID == "" || item.OriginalID == negative.OriginalID) {
				amountCents, units := min(item.AmountCents, -negative.AmountCents), min(item.Units, -negative.Units)
				item.AmountCents, item.Units = item.AmountCents-amountCents, item.Units-units
				negative.AmountCents, negative.Units = negative.AmountCents+amountCents, negative.Units+units
			}
		}
		s.discountCents -= negative.AmountCents
	}
	s.lines = slices.DeleteFunc(s.lines, func(line TillLine) bool { return line.AmountCents == 0 && line.Units == 0 })
}

func (s *receiptSide) applyDiscount() error {
	if totalCents := SumAmounts(s.lines); s.discountCents > max(totalCents, 0) {
		return fmt.Errorf("the basket discount of %d exceeds the items' total of %d minor units",
			s.discountCents, totalCents)
	}
	SubtractProrated(s.lines, s.discountCents)
	return nil
}

func (r *Receipt) IsExchange() bool {
	return r.HasKind(mapping.KindReturn) && (r.HasKind(mapping.KindSale) || r.HasKind(mapping.KindRefunded))
}

func SumAmounts(lines []TillLine) (sum int64) {
	for _, line := range lines {
		sum += line.AmountCents
	}
	return sum
}

// SubtractProrated subtracts AmountCents from lines in proportion to their amounts, whose sum must not be 0 unless
// AmountCents is. Rounding the running total makes the shares sum to AmountCents exactly.
func SubtractProrated(lines []TillLine, amountCents int64) {
	if amountCents == 0 {
		return
	}
	total := big.NewInt(SumAmounts(lines))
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
