package poslog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/receiptid"
)

func (c *posLogConverter) convertItem(input *posLogLine, item *posLogItem, isReturn bool) error {
	quantity, hasWeightUnit, quantityError := item.parseQuantity()
	amountCents, residual, amountError := c.parseLineAmount(item.ExtendedAmount)
	discountCents, _, _ := c.parseLineAmount(cmp.Or(item.ExtendedDiscountAmount, "0")) // As for a rounding.
	taxCents, taxError := c.sumTaxes(item.Tax)
	if err := cmp.Or(quantityError, amountError, taxError, input.IsWeightItem.checkValue("weightItem")); err != nil {
		return err
	}
	if flag := item.TaxIncludedInPriceFlag; flag != nil {
		if err := flag.checkValue("TaxIncludedInPriceFlag"); err != nil {
			return err
		}
		if taxCents != 0 {
			c.noteTaxFlag(flag.isSet())
		} else if !c.hasTaxedFlag { // An untaxed item can have either flag.
			c.isTaxIncluded = new(flag.isSet() || *cmp.Or(c.isTaxIncluded, new(false)))
		}
	}
	line := receipt.TillLine{HasVoidFlag: input.hasVoidFlag(), Line: client.Line{
		Category: c.resolveItem(item), Units: quantity.ToUnits(input.IsWeightItem.isSet() || hasWeightUnit),
		AmountCents: amountCents,
	}}
	if isReturn || c.isAllReturned || line.Units < 0 && !input.hasVoidFlag() {
		line.Kind, line.AmountCents = mapping.KindReturn, toCredit(amountCents, input.hasVoidFlag())
		if err := c.setOriginalID(&line, item); err != nil {
			return err
		}
	}
	if strings.Contains(item.ItemType, "Gift") {
		line.Kind, line.Category = mapping.KindIgnored, reasonGiftCard
	}
	return c.addLine(line, posLogDetail{taxCents, discountCents, residual})
}

// resolveItem prefers the item's own id, then its hierarchy levels from the last to the first.
func (c *posLogConverter) resolveItem(item *posLogItem) string {
	values := []string{"item/" + receiptid.NormalizeNumber(strings.TrimSpace(item.ItemID))}
	for _, level := range slices.Backward(item.MerchandiseHierarchy) {
		if !strings.EqualFold(level.ID, "Tax") && !strings.EqualFold(level.Level, "Tax") { // That level holds a rate.
			values = append(values, level.Text)
		}
	}
	return c.ResolveCategory(values...)
}
