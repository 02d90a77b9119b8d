package csvfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// csvTotals holds the amounts that the columns of TotalColumns state for a whole receipt.
type csvTotals map[mapping.Column]int64

// addTotals reads the current row's values of TotalColumns.
func (r *csvReader) addTotals(current *csvReceipt) error {
	for _, c := range mapping.TotalColumns {
		if r.fields[c] == "" {
			continue
		}
		amountCents, err := r.parseAmount(c)
		if err != nil {
			return err
		}
		if earlier, isSet := current.totals[c]; isSet && earlier != amountCents {
			return fmt.Errorf("column %q differs between the rows of the receipt; keep only its latest copy", r.names[c])
		}
		if current.totals == nil {
			current.totals = csvTotals{}
		}
		current.totals[c] = amountCents
	}
	return nil
}

// getMagnitude returns the amount in a column, or 0. Tills differ in the signs of a refund's totals.
func (t csvTotals) getMagnitude(c mapping.Column) int64 { return mapping.GetMagnitude(t[c]) }

// totalInterpretation is one way in which a receipt's total follows from its subtotal.
type totalInterpretation struct {
	isTaxIncluded bool
	// outsideCents is the amount of the tips and gift cards that the total has and the subtotal lacks.
	outsideCents int64
	// shippingCents is 0 if the shipping was waived.
	shippingCents int64
}

// listInterpretations returns the readings that give the total. A discount may have waived the shipping.
func (t csvTotals) listInterpretations(outsideOptions []int64) (readings []totalInterpretation) {
	for _, shippingCents := range []int64{t.getMagnitude(mapping.ColumnShipping), 0} {
		for _, outsideCents := range outsideOptions {
			rest := t.getMagnitude(mapping.ColumnTotal) - t.getMagnitude(mapping.ColumnSubtotal) - shippingCents - outsideCents
			if rest == 0 || rest == t.getMagnitude(mapping.ColumnTotalTax) {
				readings = append(
					readings,
					totalInterpretation{rest != t.getMagnitude(mapping.ColumnTotalTax), outsideCents, shippingCents},
				)
			}
		}
	}
	return readings
}

// applyTotals makes the items sum to the subtotal, less the tips, gift cards and tax that it includes. The rest of the
// difference is a basket discount. Both it and the tax are prorated over the items. On an exchange such a discount can
// belong to either side, so its rows must explain the whole subtotal.
func (c *csvReceipt) applyTotals(m *mapping.Mapping, discountSign string) error {
	_, c.Tax.IsStated = c.totals[mapping.ColumnTotalTax]
	hasReturn, isExchange := c.HasKind(mapping.KindReturn), c.IsExchange()
	// The lines have the signs of their effects on the amount paid, until the sum is right.
	lines := slices.DeleteFunc(slices.Clone(c.Lines), func(line receipt.TillLine) bool {
		return line.Kind == mapping.KindIgnored || line.Kind == mapping.KindDiscount && !isExchange
	})
	slices.SortFunc(lines, receipt.CompareLines)
	factors, returnSign := make([]int64, len(lines)), c.GetReturnSign()
	for index, line := range lines {
		factors[index] = 1
		if line.Kind == mapping.KindReturn && returnSign > 0 ||
			line.Kind == mapping.KindDiscount && discountSign == mapping.SignPositive ||
			line.Kind == mapping.KindCoupon && hasReturn && !isExchange && (line.AmountCents < 0) != line.HasVoidFlag {
			factors[index] = -1
		}
		lines[index].AmountCents *= factors[index]
	}
	itemCents := receipt.SumAmounts(lines)
	subtotalCents, hasSubtotal := c.totals[mapping.ColumnSubtotal]
	if itemCents == 0 && (!isExchange || !hasSubtotal) {
		return nil
	}
	if !hasSubtotal {
		return errors.New("no row of the receipt has a value in columns.subtotal")
	}
	netCents, reading, err := c.computeItemTotal(mapping.GetMagnitude(itemCents), m)
	isOpposite := itemCents > 0 && subtotalCents < 0 // Tills differ only in the sign of a refund's subtotal.
	switch {
	case err != nil:
		return err
	case isExchange && (netCents != mapping.GetMagnitude(itemCents) || isOpposite):
		return fmt.Errorf("the rows of the exchange sum to %d minor units and the subtotal is %d; "+
			"add the missing item or discount row, or check discount_sign", itemCents, subtotalCents)
	case netCents > mapping.GetMagnitude(itemCents) || netCents < 0 || isOpposite:
		return fmt.Errorf("the items sum to %d minor units and the subtotal is %d; a row may be missing",
			itemCents, subtotalCents)
	}
	sign, taxCents := mapping.GetSign(itemCents), int64(0)
	if reading.isTaxIncluded {
		taxCents, err = c.totals.computeItemTax(netCents, reading.shippingCents, m.ShippingIsTaxed)
		statedSign := cmp.Or(mapping.GetSign(c.totals[mapping.ColumnTotalTax])*mapping.GetSign(subtotalCents), 1)
		err = cmp.Or(err, c.CheckProratedTax(statedSign*taxCents, netCents),
			receipt.CheckProration(m, taxCents, netCents, lines))
		if err != nil {
			return err
		}
		c.AddOmission(receipt.ReasonIncludedTax, sign*taxCents)
	}
	receipt.SubtractProrated(lines, itemCents-sign*(netCents-taxCents))
	for index := range lines {
		lines[index].AmountCents *= factors[index]
	}
	c.OmitIgnoredLines()
	c.Lines = lines
	return nil
}

// checkRefundedAmount requires columns.refunded to be 0, or else to cover the items of a receipt that is refunded in
// full. The export lacks the items of any other refund.
func (c *csvReceipt) checkRefundedAmount() error {
	refundedCents := c.totals.getMagnitude(mapping.ColumnRefunded)
	fullCents := max(c.totals.getMagnitude(mapping.ColumnTotal)-c.totals.getMagnitude(mapping.ColumnShipping), 0)
	if _, hasTotal := c.totals[mapping.ColumnTotal]; !hasTotal {
		fullCents = c.totals.getMagnitude(mapping.ColumnSubtotal)
	}
	if refundedCents == 0 || c.HasKind(mapping.KindReturn) || !c.HasKind(mapping.KindSale) &&
		(refundedCents >= fullCents || !c.HasKind(mapping.KindRefunded)) {
		return nil
	}
	return fmt.Errorf(`the receipt has a refund of %d minor units, whose items the export lacks; set columns.refunded `+
		`to "" to count it by its type alone, and send the refund as a return`, refundedCents)
}

// computeItemTotal returns the part of the subtotal that pays for the items, whose prices sum to itemCents.
func (c *csvReceipt) computeItemTotal(itemCents int64, m *mapping.Mapping) (int64, totalInterpretation, error) {
	var chargedCents int64
	outsideOptions := []int64{0}
	for _, line := range c.Lines {
		if line.IsCharged {
			chargedCents += mapping.GetMagnitude(line.AmountCents)
			outsideOptions = append(outsideOptions, mapping.GetMagnitude(line.AmountCents), chargedCents)
		}
	}
	subtotalCents, hasTax := c.totals.getMagnitude(mapping.ColumnSubtotal), c.totals[mapping.ColumnTotalTax] != 0
	_, hasTotal := c.totals[mapping.ColumnTotal]
	discountedCents := itemCents
	if !c.IsExchange() {
		discountedCents -= mapping.GetMagnitude(c.SumKinds(mapping.KindDiscount))
	}
	reading := totalInterpretation{isTaxIncluded: hasTax && *cmp.Or(m.PricesIncludeTax, new(false))}
	reading.shippingCents = c.totals.getMagnitude(mapping.ColumnShipping)
	switch readings := c.totals.listInterpretations(outsideOptions); {
	case hasTotal && readings != nil:
		// The mapping rules out readings, and so does a subtotal that the items cannot reach.
		for _, isPreferred := range []func(totalInterpretation) bool{
			func(other totalInterpretation) bool {
				return m.PricesIncludeTax != nil && other.isTaxIncluded == reading.isTaxIncluded
			},
			func(other totalInterpretation) bool {
				return subtotalCents-chargedCents+other.outsideCents <= itemCents
			},
		} {
			if slices.ContainsFunc(readings, isPreferred) {
				readings = slices.DeleteFunc(readings, func(other totalInterpretation) bool { return !isPreferred(other) })
			}
		}
		reading = readings[0]
		if len(slices.Compact(readings)) > 1 {
			return 0, reading, errors.New("the total has two readings, since two of the shipping, the tax and a tip or gift " +
				"card are equal; set prices_include_tax in the mapping, or set the shipping to 0 if it was waived")
		}
	case hasTotal && hasTax && m.PricesIncludeTax == nil:
		return 0, reading, errors.New("the total does not show whether the prices include tax; " +
			"set prices_include_tax in the mapping")
	case chargedCents == 0, subtotalCents > itemCents, subtotalCents == discountedCents+chargedCents:
	case subtotalCents == discountedCents, subtotalCents == itemCents:
		reading.outsideCents = chargedCents
	default:
		return 0, reading, errors.New("nothing shows whether the subtotal includes the tips and gift cards; " +
			"map columns.total, or add the discount row")
	}
	return subtotalCents - chargedCents + reading.outsideCents, reading, nil
}

// computeItemTax returns the part of the receipt's tax that items with prices of itemCents include.
func (t csvTotals) computeItemTax(itemCents, shippingCents int64, isShippingTaxed *bool) (int64, error) {
	taxed := make([]receipt.TillLine, 2)
	taxed[0].AmountCents = itemCents
	if shippingCents != 0 && isShippingTaxed == nil {
		return 0, errors.New("the prices include tax, and part of it may be on shipping; " +
			"set shipping_is_taxed in the mapping")
	} else if shippingCents != 0 && *isShippingTaxed {
		taxed[1].AmountCents = shippingCents
	}
	taxCents := t.getMagnitude(mapping.ColumnTotalTax)
	if taxCents > receipt.SumAmounts(taxed) {
		return 0, fmt.Errorf("a tax of %d cannot be part of prices that sum to %d minor units", taxCents, itemCents)
	}
	receipt.SubtractProrated(taxed, taxCents)
	return itemCents - taxed[0].AmountCents, nil
}
