package poslog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// posLogTotals holds what the till says that a transaction sums to.
type posLogTotals struct {
	grandCents, netCents, taxCents int64
	hasGrand, hasNet               bool
	// isTaxSigned is set if taxCents has its true sign, which on an exchange can differ from that of the total.
	isTaxSigned bool
	// isTaxImplied is set if taxCents is only the grand total less the net total, which includes a cash rounding.
	isTaxImplied bool
	// taxError is set if taxCents is ambiguous. The grand total confirms an added tax, but not an included one.
	taxError error
}

func (c *posLogConverter) readTotals() (totals posLogTotals, err error) {
	readTotal := func(totalType string) (int64, bool) {
		text := c.transaction.RetailTransaction.getTotal(totalType)
		amountCents, parseError := mapping.ParseAmount(cmp.Or(text, "0"), c.DecimalCount)
		err = cmp.Or(err, parseError)
		return amountCents, text != ""
	}
	totals.grandCents, totals.hasGrand = readTotal(totalGrand)
	totals.netCents, totals.hasNet = readTotal(totalNet)
	taxType, taxTypeError := c.selectTaxType()
	taxCents, hasTax := readTotal(taxType)
	var itemTaxCents, unsignedTaxCents, impliedTaxCents int64
	for _, detail := range c.details {
		itemTaxCents += detail.taxCents
		unsignedTaxCents += mapping.GetMagnitude(detail.taxCents)
	}
	if totals.hasGrand && totals.hasNet {
		impliedTaxCents = totals.grandCents - totals.netCents
	}
	// Equal totals state no tax, since a net total can include it.
	c.receipt.Tax.IsStated = c.receipt.Tax.IsStated || hasTax || mapping.GetMagnitude(impliedTaxCents) > c.roundingCents
	if hasTax {
		taxCents, totals.taxError = c.selectTaxTotal(taxType, taxCents, impliedTaxCents, itemTaxCents, c.taxLineCents)
	} else {
		totals.isTaxImplied = c.taxLineCents == 0 && itemTaxCents == 0 && impliedTaxCents != 0
		totals.taxError = c.checkTaxLines(impliedTaxCents, itemTaxCents)
		// An item's tax can be from before a basket discount, which lowers it.
		if c.receipt.HasKind(mapping.KindDiscount) && impliedTaxCents != 0 &&
			mapping.GetMagnitude(impliedTaxCents) < mapping.GetMagnitude(itemTaxCents) {
			itemTaxCents = impliedTaxCents
		}
		taxCents = cmp.Or(c.taxLineCents, itemTaxCents, impliedTaxCents)
	}
	totals.taxCents, totals.isTaxSigned = taxCents, c.receipt.IsExchange() && totals.grandCents < 0
	// A till can state the taxes of both sides of an exchange without signs.
	if c.receipt.IsExchange() &&
		(mapping.GetMagnitude(taxCents) == mapping.GetMagnitude(itemTaxCents) || taxCents == unsignedTaxCents) {
		totals.taxCents, totals.isTaxSigned = itemTaxCents, true
	}
	if taxCents == 0 {
		err = cmp.Or(err, c.checkUnreadTaxTotals())
	}
	return totals, cmp.Or(err, taxTypeError)
}

// matchLines reports whether lines that sum to lineCents explain the totals, with tax added to them or included in
// them. It returns the tax with its true sign, since tills differ in the signs of a refund's totals.
func (t posLogTotals) matchLines(lineCents int64) (taxCents int64, canBeAdded, canBeIncluded bool) {
	if lineCents < 0 && (!t.hasGrand || lineCents+t.taxCents != t.grandCents) {
		t.grandCents, t.netCents = -mapping.GetMagnitude(t.grandCents), -mapping.GetMagnitude(t.netCents)
		if !t.isTaxSigned {
			t.taxCents = -mapping.GetMagnitude(t.taxCents)
		}
	}
	switch {
	case t.hasGrand:
		return t.taxCents, lineCents+t.taxCents == t.grandCents, lineCents == t.grandCents
	case t.hasNet: // ARTS defines it with the included tax, and some tills write it without.
		return t.taxCents, lineCents == t.netCents, lineCents == t.netCents || lineCents-t.taxCents == t.netCents
	}
	return t.taxCents, true, true
}

// amountInterpretation is one way in which tills state the amounts of a transaction.
type amountInterpretation struct {
	// discountFactor multiplies the Discount lines: 1, or -1 if they are those of returned items and reduce the refund,
	// or 0 if they only repeat the reductions in the items' amounts.
	discountFactor int64
	// isBeforeDiscount is set if each ExtendedAmount still includes its ExtendedDiscountAmount.
	isBeforeDiscount bool
	// isRoundedOnce is set if the till rounds the sum of the amounts, and not each of them.
	isRoundedOnce bool
	// roundingCents is the cash rounding that the totals include.
	roundingCents int64
}

// iterateInterpretations yields the readings that the transaction allows, the most usual first.
func (c *posLogConverter) iterateInterpretations(yield func(amountInterpretation) bool) {
	r, discountFactors := c.receipt, []int64{1}
	if r.HasKind(mapping.KindReturn) && r.SumKinds(mapping.KindDiscount) < 0 {
		discountFactors = []int64{1, -1}
		if !r.HasKind(mapping.KindSale) {
			discountFactors = []int64{-1}
		}
	}
	if c.unknownElement == "" { // Otherwise an unread line could offset the discounts.
		discountFactors = append(discountFactors, 0)
	}
	for _, isBeforeDiscount := range [...]bool{false, true} {
		for _, discountFactor := range discountFactors {
			for _, roundingCents := range [...]int64{0, -c.roundingCents, c.roundingCents} {
				if !yield(amountInterpretation{discountFactor, isBeforeDiscount, true, roundingCents}) ||
					!yield(amountInterpretation{discountFactor, isBeforeDiscount, false, roundingCents}) {
					return
				}
			}
		}
	}
}

// applyInterpretation returns a copy of the receipt's lines with the amounts that reading gives them.
func (c *posLogConverter) applyInterpretation(reading amountInterpretation) []receipt.TillLine {
	lines := slices.Clone(c.receipt.Lines)
	var residual, allocatedCents int64
	for index, detail := range c.details {
		line, factor := &lines[index], int64(1)
		if line.Kind == mapping.KindDiscount {
			factor = reading.discountFactor
		}
		line.AmountCents *= factor
		if reading.isBeforeDiscount {
			line.AmountCents += detail.discountCents
		}
		if reading.isRoundedOnce {
			residual += factor * detail.residual
			line.AmountCents += mapping.RoundResidual(residual) - allocatedCents
			allocatedCents = mapping.RoundResidual(residual)
		}
	}
	return lines
}

// checkWithoutTotals refuses a transaction whose meaning only a total could confirm.
func (c *posLogConverter) checkWithoutTotals() error {
	retail := c.transaction.RetailTransaction
	hasEmptyTotal := slices.ContainsFunc(retail.Total, func(t posLogTotal) bool { return t.TotalType == totalGrand })
	switch {
	case c.unknownElement != "":
		return fmt.Errorf("<%s> has an amount and is not read, and no total shows that it is no sale", c.unknownElement)
	case hasEmptyTotal && !retail.isTendered() && len(c.details) > 0:
		return errors.New(totalGrand + " is empty and there is no tender, so the transaction may not have ended")
	case c.receipt.SumKinds(mapping.KindCoupon) > 0 && c.receipt.HasKind(mapping.KindSale):
		return errors.New("an item's reward is positive, and no total shows that it raises the sale; give it a minus sign")
	case slices.ContainsFunc(c.details, func(detail posLogDetail) bool { return detail.residual != 0 }):
		return fmt.Errorf("an amount has more than %d decimals, and no total confirms its rounding; "+
			"check the chain's currency_decimals", c.DecimalCount)
	}
	return nil
}

// reconcileTotals takes the first reading under which the lines explain the till's totals. Without one it refuses the
// receipt, which has a kind of line that is not read.
func (c *posLogConverter) reconcileTotals() error {
	totals, err := c.readTotals()
	if err == nil && !totals.hasGrand && !totals.hasNet {
		err = c.checkWithoutTotals()
	}
	if err != nil {
		return err
	}
	for reading := range c.iterateInterpretations {
		lines := c.applyInterpretation(reading)
		taxCents, canBeAdded, canBeIncluded := totals.matchLines(receipt.SumAmounts(lines) + reading.roundingCents)
		if !canBeAdded && !canBeIncluded {
			continue
		}
		c.receipt.Lines = lines
		if reading.roundingCents != 0 {
			c.receipt.AddOmission("cash roundings", reading.roundingCents)
		}
		isIncluded := cmp.Or(c.Mapping.PricesIncludeTax, c.isTaxIncluded)
		switch {
		case canBeAdded != canBeIncluded && isIncluded != nil && *isIncluded != canBeIncluded &&
			mapping.GetMagnitude(taxCents) > c.roundingCents:
			return fmt.Errorf("the totals imply prices_include_tax: %t, and the mapping or a flag in the file says %t; "+
				"correct the key in the mapping", canBeIncluded, *isIncluded)
		case canBeAdded != canBeIncluded:
			isIncluded = &canBeIncluded
		case c.hasMixedTaxFlags:
			return errors.New("the flags say that only some prices include their tax; export the items without it")
		case c.hasTaxedFlag && *c.isTaxIncluded != *isIncluded:
			return fmt.Errorf("the mapping has prices_include_tax: %t, which a flag in the file contradicts; "+
				"remove the key, or export %s", *isIncluded, totalGrand)
		case isIncluded == nil && c.hasVAT:
			return errors.New("nothing shows whether the prices include their VAT; set prices_include_tax in the mapping")
		}
		isAdded := isIncluded == nil || !*isIncluded
		switch {
		case totals.taxError != nil && (!isAdded || totals.hasGrand && canBeIncluded):
			return totals.taxError
		case isAdded:
			return nil
		case totals.isTaxImplied:
			taxCents -= reading.roundingCents
		}
		return c.removeTax(taxCents)
	}
	totalType, totalCents := totalGrand, totals.grandCents
	if !totals.hasGrand {
		totalType, totalCents = totalNet, totals.netCents
	}
	return fmt.Errorf("the lines sum to %d and tax is %d, but %s is %d minor units",
		receipt.SumAmounts(c.receipt.Lines), totals.taxCents, totalType, totalCents)
}
