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
	// minShare and maxShare bound the share of the prices that is tax, if the receipt gives only the whole tax.
	minShare, maxShare float32
	// largestCategoryShare is the share of the prices that the largest category has. It identifies the mix.
	largestCategoryShare float32
	// hasSeveralCategories is set if that tax is prorated over categories, whose rates can differ.
	hasSeveralCategories bool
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

// noteProratedTax describes a tax of taxCents in prices of priceCents, which is about to be prorated over lines.
func (t *statedTax) noteProratedTax(taxCents, priceCents int64, lines []tillLine) {
	if taxCents == 0 {
		return
	}
	var roundingCents int64 // A till can round the tax of each unit.
	categoryCents, itemCents, largestCents := map[string]int64{}, int64(0), int64(0)
	for _, line := range lines {
		roundingCents += max(getMagnitude(line.Units), 1)
		if magnitude := getMagnitude(line.AmountCents); line.kind != kindDiscount && magnitude != 0 {
			categoryCents[line.Category] += magnitude
			itemCents, largestCents = itemCents+magnitude, max(largestCents, categoryCents[line.Category])
		}
	}
	t.hasSeveralCategories = len(categoryCents) > 1
	t.largestCategoryShare = float32(largestCents) / float32(max(itemCents, 1))
	t.minShare = float32(getMagnitude(taxCents)-roundingCents) / float32(getMagnitude(priceCents))
	t.maxShare = float32(getMagnitude(taxCents)+roundingCents) / float32(getMagnitude(priceCents))
}

// allowsUsualRate reports whether a multiple of 0.5%, as nearly all tax rates are, gives a share in the range.
func allowsUsualRate(minShare, maxShare float64) bool {
	const stepCount = 200
	return math.Floor(stepCount*maxShare/(1-maxShare)) >= stepCount*minShare/(1-minShare)
}

// checkTaxes fails if the mapping says that prices include tax and the file does not say how much. It rejects the
// receipts whose tax is prorated over categories, unless the file shows one rate: all receipts have one share of tax,
// and that is a usual rate's or holds for several mixes of categories.
func (s *source) checkTaxes() error {
	minShare, maxShare := float32(0), float32(math.MaxFloat32)
	if s.mapping != nil && s.mapping.PricesIncludeTax != nil && *s.mapping.PricesIncludeTax {
		if err := requireStatedTax(s.entries); err != nil {
			return err
		}
	}
	mixes := map[float32]bool{}
	for _, e := range s.entries {
		if e.tax.maxShare != 0 {
			minShare, maxShare = max(minShare, e.tax.minShare), min(maxShare, e.tax.maxShare)
			mixes[e.tax.largestCategoryShare] = true
		}
	}
	hasOneRate := minShare <= maxShare && (len(mixes) != 1 || allowsUsualRate(float64(minShare), float64(maxShare)))
	if hasOneRate || s.mapping.ProratesTax {
		return nil
	}
	s.entries = slices.DeleteFunc(s.entries, func(e *entry) bool {
		if e.tax.hasSeveralCategories {
			s.rejectRecord(e, errors.New("the receipt states one tax for several categories, whose rates appear to "+
				"differ; export each item's tax or net amount, or set prorates_tax: true to accept inexact categories"))
		}
		return e.tax.hasSeveralCategories
	})
	return nil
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
