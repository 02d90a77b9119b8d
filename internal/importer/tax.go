package importer

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// statedTax is what a receipt says about the tax that its prices include.
type statedTax struct {
	isStated bool
	// isIncluded is set for a POSLog transaction whose prices include tax.
	isIncluded bool
}

// checkProratedTax fails if an included tax cannot be one rate of lines that sum to lineCents. On an exchange whose
// sides have other rates, prorating it would distort both. Each line's own tax can have been rounded.
func (r *receipt) checkProratedTax(taxCents, lineCents int64) error {
	const inverseMaxShare = 4 // No included tax is a quarter of a price.
	magnitude := getMagnitude(taxCents)
	isImplausible := r.isExchange() && magnitude > int64(len(r.lines)) &&
		(getSign(taxCents) != getSign(lineCents) || magnitude*inverseMaxShare > getMagnitude(lineCents))
	if isImplausible || magnitude > getMagnitude(lineCents) {
		return fmt.Errorf("a tax of %d cannot be divided among lines that sum to %d minor units; "+
			"export the items without their tax", taxCents, lineCents)
	}
	return nil
}

// checkProration fails if a tax of taxCents in prices of priceCents would be prorated over several categories, whose
// rates can differ, unless the mapping declares one rate.
func (m *Mapping) checkProration(taxCents, priceCents int64, lines []tillLine) error {
	var roundingCents int64 // A till can round the tax of each unit.
	categories := map[string]bool{}
	for _, line := range lines {
		roundingCents += max(getMagnitude(line.Units), 1)
		if line.kind != kindDiscount && line.AmountCents != 0 {
			categories[line.Category] = true
		}
	}
	expectedCents := float64(getMagnitude(priceCents)) * m.TaxRate / (100 + m.TaxRate)
	hasRate := m.TaxRate != 0 && math.Abs(expectedCents-float64(getMagnitude(taxCents))) <= float64(roundingCents)
	if taxCents == 0 || len(categories) < 2 || hasRate || m.ProratesTax {
		return nil
	}
	return errors.New("the receipt states one tax for several categories, and it is not that of the mapping's " +
		"tax_rate; set that key, or export each item's tax or net amount, or set prorates_tax: true to accept " +
		"inexact categories")
}

// checkTaxes fails if the mapping says that prices include tax and the file does not say how much.
func (s *source) checkTaxes() error {
	if s.mapping.PricesIncludeTax == nil || !*s.mapping.PricesIncludeTax {
		return nil
	}
	return requireStatedTax(s.entries)
}

// checkTaxFlags judges the flags of all files together, since a file of one transaction can have only zero-rated items.
func (i *Import) checkTaxFlags() error {
	if !slices.ContainsFunc(i.entries, func(e *entry) bool { return e.tax.isIncluded }) {
		return nil
	}
	return requireStatedTax(i.entries)
}

// requireStatedTax fails if entries, whose prices include tax, have an item and state no tax.
func requireStatedTax(entries []*entry) error {
	if slices.ContainsFunc(entries, func(e *entry) bool { return e.isReceipt() && e.netCents != 0 }) &&
		!slices.ContainsFunc(entries, func(e *entry) bool { return e.tax.isStated }) {
		return errors.New("prices_include_tax or a flag in the file is true, and no valid receipt states a tax; " +
			"export the taxes too, or set prices_include_tax: false if these items have none")
	}
	return nil
}
