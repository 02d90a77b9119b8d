package poslog

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// taxTotalPattern matches the TotalTypes that can be an amount of tax, and taxBasePattern those of them that are sales.
var taxTotalPattern, taxBasePattern = regexp.MustCompile(`(?i:tax)|VAT|Vat|GST|Gst`),
	regexp.MustCompile(`(?i)taxable|exempt|taxfree`)

// sumTaxes rounds each tax, since tills state the tax of an item with more decimals than the currency has.
func (c *posLogConverter) sumTaxes(taxes []posLogTax) (sum int64, err error) {
	for _, tax := range taxes {
		taxCents, _, err := c.parseLineAmount(cmp.Or(strings.TrimSpace(tax.Amount), "0"))
		if err != nil {
			return 0, fmt.Errorf("tax %w", err)
		}
		sum += taxCents
		c.receipt.Tax.IsStated = c.receipt.Tax.IsStated || strings.TrimSpace(tax.Amount) != ""
		hasOnlyRate := strings.TrimSpace(tax.Amount) == "" && isNonzero(tax.Percent)
		c.hasOnlyRate = c.hasOnlyRate || hasOnlyRate
		c.hasVAT = c.hasVAT || (taxCents != 0 || hasOnlyRate) && (tax.TaxType == "VAT" || tax.TaxType == "GST")
		if err := tax.TaxableAmount.IsTaxIncluded.checkValue("TaxIncludedInTaxableAmountFlag"); err != nil {
			return 0, err
		}
		if tax.TaxableAmount.IsTaxIncluded.isSet() && c.isTaxIncluded == nil {
			c.isTaxIncluded = new(true)
		}
	}
	return sum, nil
}

// noteTaxFlag adds one statement on whether taxed prices include their tax.
func (c *posLogConverter) noteTaxFlag(isIncluded bool) {
	c.hasMixedTaxFlags = c.hasMixedTaxFlags || c.hasTaxedFlag && *c.isTaxIncluded != isIncluded
	c.isTaxIncluded, c.hasTaxedFlag = &isIncluded, true
}

// selectTaxType returns the TotalType that states the transaction's tax. A nonzero totalIncludedTax acts as a flag too.
func (c *posLogConverter) selectTaxType() (string, error) {
	retail := c.transaction.RetailTransaction
	for _, total := range retail.Total {
		if !strings.HasSuffix(total.TotalType, totalIncludedTax) {
			continue
		}
		otherText := retail.getTotal(totalTax)
		switch {
		case !isNonzero(total.Amount) && otherText != "":
			continue
		case isNonzero(otherText) && otherText != strings.TrimSpace(total.Amount):
			return totalTax, fmt.Errorf("%s differs from %s, so the prices include only part of the tax; "+
				"export the items without their tax", totalIncludedTax, totalTax)
		case isNonzero(total.Amount):
			c.noteTaxFlag(true)
			return total.TotalType, nil
		}
		c.receipt.Tax.IsStated = c.receipt.Tax.IsStated || strings.TrimSpace(total.Amount) != ""
	}
	return totalTax, nil
}

// selectTaxTotal returns the first tax total or, if there is one for each rate, their sum. otherTaxCents holds the
// transaction's other statements of its tax, which show that.
func (c *posLogConverter) selectTaxTotal(taxType string, firstCents int64, otherTaxCents ...int64) (int64, error) {
	var sumCents, nonzeroCount int64
	for _, total := range c.transaction.RetailTransaction.Total {
		if total.TotalType != taxType {
			continue
		}
		amountCents, err := mapping.ParseAmount(cmp.Or(strings.TrimSpace(total.Amount), "0"), c.DecimalCount)
		if err != nil {
			return firstCents, err
		} else if amountCents != 0 {
			sumCents, nonzeroCount = sumCents+amountCents, nonzeroCount+1
		}
	}
	for _, otherCents := range otherTaxCents {
		for _, taxCents := range [...]int64{firstCents, sumCents} {
			if otherCents != 0 && mapping.GetMagnitude(otherCents) == mapping.GetMagnitude(taxCents) {
				return taxCents, nil
			}
		}
	}
	if sumCents == firstCents || nonzeroCount > 2 && sumCents == 2*firstCents {
		return firstCents, nil
	}
	return firstCents, errors.New("nothing shows whether several " + taxType + " totals add up; keep only the whole tax")
}

// checkTaxLines fails if tax lines that the items do not confirm exceed impliedTaxCents by more than rounding does.
// They can be below it, since some tills leave fees out of the net total.
func (c *posLogConverter) checkTaxLines(impliedTaxCents, itemTaxCents int64) error {
	toleranceCents := c.roundingCents + int64(len(c.details))
	if mapping.GetMagnitude(impliedTaxCents) <= c.roundingCents || itemTaxCents != 0 && (c.receipt.IsExchange() ||
		mapping.GetMagnitude(c.taxLineCents) == mapping.GetMagnitude(itemTaxCents)) ||
		mapping.GetMagnitude(c.taxLineCents) <= mapping.GetMagnitude(impliedTaxCents)+toleranceCents {
		return nil
	}
	return fmt.Errorf("the tax lines sum to %d minor units, and the grand total less the net total is %d; "+
		"remove a line that repeats the others", c.taxLineCents, impliedTaxCents)
}

// checkUnreadTaxTotals fails if a transaction for which no tax was read has a total that can be its tax.
func (c *posLogConverter) checkUnreadTaxTotals() error {
	for _, total := range c.transaction.RetailTransaction.Total {
		name := total.TotalType
		if name != totalTax && isNonzero(total.Amount) && taxTotalPattern.MatchString(name) &&
			!taxBasePattern.MatchString(name) && mapping.NormalizeName(c.Mapping.FindType(name)) != "ignore" {
			return fmt.Errorf("the total %.60q can be a tax and is not read; export it as %s, or map it to ignore in the "+
				"mapping's types", name, totalTax)
		}
	}
	return nil
}

// removeTax subtracts each item's own tax, and prorates the rest of taxCents.
func (c *posLogConverter) removeTax(taxCents int64) error {
	r := c.receipt
	r.Tax.IsIncluded = true
	var itemTaxCents int64
	for _, detail := range c.details {
		itemTaxCents += detail.taxCents
	}
	if c.hasOnlyRate && taxCents == itemTaxCents {
		return errors.New("the prices include a tax that has only a Percent; export its Amount, or " + totalTax)
	}
	if taxCents != 0 {
		r.AddOmission(receipt.ReasonIncludedTax, taxCents)
	}
	for index, detail := range c.details {
		r.Lines[index].AmountCents -= detail.taxCents
		taxCents -= detail.taxCents
	}
	r.OmitIgnoredLines()
	if err := r.CheckProratedTax(taxCents, receipt.SumAmounts(r.Lines)); err != nil {
		return err
	}
	// Beside the items' own taxes, a rounding or a basket discount explains a remainder.
	hasItemTax := slices.ContainsFunc(c.details, func(detail posLogDetail) bool { return detail.taxCents != 0 })
	if !hasItemTax ||
		!r.HasKind(mapping.KindDiscount) && !r.HasKind(mapping.KindCoupon) &&
			mapping.GetMagnitude(taxCents) > int64(len(r.Lines)) {
		if err := receipt.CheckProration(c.Mapping, taxCents, receipt.SumAmounts(r.Lines), r.Lines); err != nil {
			return err
		}
	}
	receipt.SubtractProrated(r.Lines, taxCents)
	return nil
}

func isNonzero(amount string) bool { return strings.ContainsAny(amount, "123456789") }
