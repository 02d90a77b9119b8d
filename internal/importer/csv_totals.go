package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// csvTotals holds the amounts that the columns of totalColumns state for a whole receipt.
type csvTotals map[column]int64

// addTotals reads the current row's values of totalColumns.
func (r *csvReader) addTotals(current *csvReceipt) error {
	for _, c := range totalColumns {
		if r.fields[c] == "" {
			continue
		}
		amountCents, err := r.parseAmount(c)
		if err != nil {
			return err
		}
		if earlier, isSet := current.totals[c]; isSet && earlier != amountCents {
			return fmt.Errorf("column %q differs between the rows of the receipt", r.names[c])
		}
		if current.totals == nil {
			current.totals = csvTotals{}
		}
		current.totals[c] = amountCents
	}
	return nil
}

// getMagnitude returns the amount in a column, or 0. Tills differ in the signs of a refund's totals.
func (t csvTotals) getMagnitude(c column) int64 { return getMagnitude(t[c]) }

// totalReading is one way in which a receipt's total follows from its subtotal.
type totalReading struct {
	isTaxIncluded bool
	// outsideCents is the amount of the tips and gift cards that the total has and the subtotal lacks.
	outsideCents int64
}

// listReadings returns the readings that give the total, the most usual first. A discount may have waived the shipping.
func (t csvTotals) listReadings(outsideOptions []int64) (readings []totalReading) {
	for _, shippingCents := range []int64{t.getMagnitude(columnShipping), 0} {
		for _, outsideCents := range outsideOptions {
			rest := t.getMagnitude(columnTotal) - t.getMagnitude(columnSubtotal) - shippingCents - outsideCents
			if rest == 0 || rest == t.getMagnitude(columnTotalTax) {
				readings = append(readings, totalReading{rest != t.getMagnitude(columnTotalTax), outsideCents})
			}
		}
	}
	return readings
}

// applyTotals makes the items sum to the subtotal, less the tips, gift cards and tax that it includes. The rest of the
// difference is a basket discount. Both it and the tax are prorated over the items.
func (c *csvReceipt) applyTotals(mapping *Mapping) error {
	itemCents := c.sumKinds(kindSale, kindCoupon, kindRefunded, kindReturn)
	if itemCents == 0 {
		return nil
	}
	if _, hasSubtotal := c.totals[columnSubtotal]; !hasSubtotal {
		return errors.New("no row of the receipt has a value in columns.subtotal")
	}
	netCents, isTaxIncluded, err := c.computeItemTotal(getMagnitude(itemCents), mapping)
	if err != nil {
		return err
	}
	if netCents > getMagnitude(itemCents) || netCents < 0 {
		return fmt.Errorf("the items sum to %d minor units and the subtotal is %d; a row may be missing",
			itemCents, c.totals[columnSubtotal])
	}
	sign, taxCents := getSign(itemCents), int64(0)
	if isTaxIncluded {
		taxCents, err = c.totals.computeItemTax(netCents, mapping.ShippingIsTaxed)
		if err != nil {
			return err
		}
		c.addOmission(reasonIncludedTax, sign*taxCents)
	}
	c.omitIgnoredLines()
	c.lines = slices.DeleteFunc(c.lines, func(line tillLine) bool { return line.kind == kindDiscount })
	slices.SortFunc(c.lines, compareLines)
	subtractProrated(c.lines, itemCents-sign*(netCents-taxCents))
	return nil
}

// computeItemTotal returns the part of the subtotal that pays for the items, whose prices sum to itemCents.
func (c *csvReceipt) computeItemTotal(itemCents int64, mapping *Mapping) (_ int64, isTaxIncluded bool, _ error) {
	var chargedCents int64
	outsideOptions := []int64{0}
	for _, line := range c.lines {
		if line.isCharged {
			chargedCents += getMagnitude(line.AmountCents)
			outsideOptions = append(outsideOptions, getMagnitude(line.AmountCents), chargedCents)
		}
	}
	subtotalCents, hasTax := c.totals.getMagnitude(columnSubtotal), c.totals[columnTotalTax] != 0
	_, hasTotal := c.totals[columnTotal]
	reading := totalReading{isTaxIncluded: hasTax && *cmp.Or(mapping.PricesIncludeTax, new(false))}
	switch readings := c.totals.listReadings(outsideOptions); {
	case hasTotal && readings != nil:
		isStated := func(other totalReading) bool {
			return mapping.PricesIncludeTax != nil && other.isTaxIncluded == reading.isTaxIncluded
		}
		reading = readings[max(slices.IndexFunc(readings, isStated), 0)]
	case hasTotal && hasTax && mapping.PricesIncludeTax == nil:
		return 0, false, errors.New("the total does not show whether the prices include tax; " +
			"set prices_include_tax in the mapping")
	case hasTotal && chargedCents > 0 && subtotalCents < itemCents:
		return 0, false, errors.New("the total does not show whether the subtotal includes the tips and gift cards")
	case subtotalCents <= itemCents:
		reading.outsideCents = chargedCents
	}
	return subtotalCents - chargedCents + reading.outsideCents, reading.isTaxIncluded, nil
}

// computeItemTax returns the part of the receipt's tax that items with prices of itemCents include.
func (t csvTotals) computeItemTax(itemCents int64, isShippingTaxed *bool) (int64, error) {
	taxed := make([]tillLine, 2)
	taxed[0].AmountCents = itemCents
	if t[columnShipping] != 0 && isShippingTaxed == nil {
		return 0, errors.New("the prices include tax, and part of it may be on shipping; " +
			"set shipping_is_taxed in the mapping")
	} else if t[columnShipping] != 0 && *isShippingTaxed {
		taxed[1].AmountCents = t.getMagnitude(columnShipping)
	}
	taxCents := t.getMagnitude(columnTotalTax)
	if taxCents > sumAmounts(taxed) {
		return 0, fmt.Errorf("a tax of %d cannot be part of prices that sum to %d minor units", taxCents, itemCents)
	}
	subtractProrated(taxed, taxCents)
	return itemCents - taxed[0].AmountCents, nil
}
