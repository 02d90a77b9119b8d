package receipt

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// statedTax is what a receipt says about the tax that its prices include.
type statedTax struct {
	IsStated bool
	// IsIncluded is set for a POSLog transaction whose prices include tax.
	IsIncluded bool
}

// CheckProratedTax fails if an included tax cannot be one rate of lines that sum to lineCents. On an exchange whose
// sides have other rates, prorating it would distort both. Each line's own tax can have been rounded.
func (r *Receipt) CheckProratedTax(taxCents, lineCents int64) error {
	const inverseMaxShare = 4 // No included tax is a quarter of a price.
	magnitude := mapping.GetMagnitude(taxCents)
	isImplausible := r.IsExchange() && magnitude > int64(len(r.Lines)) &&
		(mapping.GetSign(taxCents) != mapping.GetSign(lineCents) ||
			magnitude*inverseMaxShare > mapping.GetMagnitude(lineCents))
	if isImplausible || magnitude > mapping.GetMagnitude(lineCents) {
		return fmt.Errorf("a tax of %d cannot be divided among lines that sum to %d minor units; "+
			"export the items without their tax", taxCents, lineCents)
	}
	return nil
}

// CheckTaxes fails if the mapping says that prices include tax and the file does not say how much. A single
// receipt can have only zero-rated items, so its file is judged with the others.
func (s *Source) CheckTaxes() error {
	if len(s.Entries) == 1 || s.Mapping.PricesIncludeTax == nil || !*s.Mapping.PricesIncludeTax {
		return nil
	}
	return RequireStatedTax(s.Entries)
}

// RequireStatedTax fails if entries, whose prices include tax, have an item and state no tax.
func RequireStatedTax(entries []*Entry) error {
	if slices.ContainsFunc(entries, func(e *Entry) bool { return e.IsReceipt() && e.NetCents != 0 }) &&
		!slices.ContainsFunc(entries, func(e *Entry) bool { return e.Tax.IsStated }) {
		return errors.New("prices_include_tax or a flag in the file is true, and no valid receipt states a tax; " +
			"export the taxes too, or set prices_include_tax: false if these items have none")
	}
	return nil
}

// CheckProration fails if a tax of taxCents in prices of priceCents would be prorated over several categories, whose
// rates can differ, unless the mapping declares one rate.
func CheckProration(m *mapping.Mapping, taxCents, priceCents int64, lines []TillLine) error {
	var roundingCents int64 // A till can round the tax of each unit.
	categories := map[string]bool{}
	for _, line := range lines {
		roundingCents += max(mapping.GetMagnitude(line.Units), 1)
		if line.Kind != mapping.KindDiscount && line.AmountCents != 0 {
			categories[line.Category] = true
		}
	}
	expectedCents := float64(mapping.GetMagnitude(priceCents)) * m.TaxRate / (100 + m.TaxRate)
	hasRate := m.TaxRate != 0 && math.Abs(expectedCents-float64(mapping.GetMagnitude(taxCents))) <= float64(roundingCents)
	if taxCents == 0 || len(categories) < 2 || hasRate || m.ProratesTax {
		return nil
	}
	return errors.New("the receipt states one tax for several categories, and it is not that of the mapping's " +
		"tax_rate; set that key, or export each item's tax or net amount, or set prorates_tax: true to accept " +
		"inexact categories")
}
