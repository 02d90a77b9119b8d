package importer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

const reasonGiftCard = "gift cards"

// lineActions holds the meanings of the Action of a LineItem, by normalizeStatus.
var lineActions = map[string]lineKind{"add": kindSale, "sale": kindSale, "ignore": kindIgnored}

// loyaltyElements holds the elements that can have a loyalty id, by preference. Beside a LoyaltyAccountID, some tills
// put the programme's name in CustomerID.
var loyaltyElements = [...]string{"LoyaltyID", "LoyaltyAccountID", "CustomerID"}

// posLogDetail is what a line states besides its amount. Each field has the sign of its effect on the amount paid.
type posLogDetail struct {
	taxCents int64
	// discountCents is the item's ExtendedDiscountAmount, which most tills have already subtracted.
	discountCents int64
	// residual is what the rounding of the amount has left out, as from roundToMinorUnits.
	residual int64
}

// posLogConverter builds the receipt of one retail transaction. It gives each amount the sign of its effect on the
// amount paid, although ARTS writes returns and discounts as positive amounts.
type posLogConverter struct {
	*source
	transaction *posLogTransaction
	receipt     *receipt
	// details has one element for each of the receipt's lines.
	details []posLogDetail
	// roundingCents is the magnitude of the cash rounding.
	roundingCents int64
	// isPostVoided is set if the transaction says that it has itself been voided after it ended.
	isPostVoided bool
	// isAllReturned is set if Sale lines are returns too.
	isAllReturned bool
	// taxLineCents sums the lines that hold only tax. Some tills repeat the items' taxes in them.
	taxLineCents int64
	// isTaxIncluded is what the transaction's flags say of its prices, or nil.
	isTaxIncluded *bool
	// hasTaxedFlag is set if a flag accompanies a nonzero tax, and hasMixedTaxFlags if two such flags differ.
	hasTaxedFlag, hasMixedTaxFlags, hasVAT bool
	// hasOnlyRate is set if a tax has a Percent other than 0, and no amount.
	hasOnlyRate bool
	// unknownElement names a kind of line that has an amount and is not read.
	unknownElement string
}

// buildReceipts returns the receipt of the transaction. One that was voided later is followed by a void,
// which also cancels a copy from an earlier export.
func (c *posLogConverter) buildReceipts() []*receipt {
	r := c.receipt
	r.setError(c.convertTransaction())
	if !c.isPostVoided || r.err != nil || len(r.lines) == 0 {
		return []*receipt{r}
	}
	return []*receipt{r, {
		id: r.id + "-void", time: r.time, plainTime: r.plainTime, fileLines: r.fileLines,
		lines: []tillLine{{kind: kindVoid, originalID: r.id}},
	}}
}

func (t *posLogTransaction) getTimeText() string {
	return strings.TrimSpace(cmp.Or(t.EndDateTime, t.RetailTransaction.ReceiptDateTime, t.BeginDateTime))
}

// setIdentity sets the receipt's time and id, as far as they are readable.
func (c *posLogConverter) setIdentity() (err error) {
	text := c.transaction.getTimeText()
	parsed, timeError := parseTimestamp(text, func(date string) (cell.Day, error) { return parseDate(date, "") })
	if timeError == nil {
		c.receipt.time, c.receipt.plainTime = c.resolveTimestamp(parsed)
	}
	c.receipt.id, err = c.transaction.buildID(text)
	return cmp.Or(timeError, err)
}

func (c *posLogConverter) convertTransaction() error {
	retail := c.transaction.RetailTransaction
	status, statusError := c.transaction.getStatus(c.mapping)
	if err := cmp.Or(c.setIdentity(), statusError, c.transaction.checkValues(), retail.checkValues()); err != nil {
		return err
	}
	if c.transaction.LineItem != nil {
		return errors.New("<LineItem> is not directly inside a <RetailTransaction>")
	}
	c.isPostVoided = status == statusPostVoided
	if links := c.transaction.listVoidLinks(status); links != nil {
		link, date := links[0], c.transaction.getDateText(c.transaction.getTimeText())
		if err := c.checkVoidLinks(links, date); err != nil {
			return err
		}
		originalID, err := c.buildLinkID(link, date)
		switch {
		case !c.isLocalLink(link):
			return errors.New("the void cancels a transaction of another store")
		case originalID == c.receipt.id:
			c.isPostVoided = true
		case link.ReasonCode == "" && (retail.hasItem() || c.transaction.hasReturnType(c.mapping)):
			return errors.New("the voided transaction has items or the type of a return, and a link without a ReasonCode, " +
				"so it can be a void or a voided receipt; give a void's link the ReasonCode PostVoid, and remove any other")
		case !status.isVoid() && posLogStatuses[normalizeStatus(link.ReasonCode)] == statusVoided &&
			c.transaction.estimateAmount(c.decimalCount) > 0:
			return errors.New("the transaction sells items and links to a voided one, so it can be the void or a new " +
				"sale; expected TransactionStatus PostVoided or Voided on a void")
		default:
			c.receipt.lines, c.isPostVoided = []tillLine{{kind: kindVoid, originalID: originalID}}, false
			return err
		}
	}
	c.receipt.shopper = normalizeShopper(strings.TrimSpace(c.findShopper()))
	if err := cmp.Or(c.checkLinkReasons(), c.convertLines(retail)); err != nil {
		return err
	}
	if status == statusReturn && !c.receipt.hasKind(kindReturn) && c.receipt.hasKind(kindSale) {
		if err := c.convertSalesToReturns(retail); err != nil {
			return err
		}
	}
	return c.reconcileTotals()
}

// convertSalesToReturns reads the lines of a transaction of type Return again, if the mapping confirms that its Sale
// lines are the returned items.
func (c *posLogConverter) convertSalesToReturns(retail *posLogRetail) error {
	if !slices.ContainsFunc(c.transaction.listTypes(), func(text string) bool {
		return lineKinds[normalizeName(c.mapping.findType(text))] == kindReturn
	}) {
		return errors.New("the transaction's type says that it is a return, and it has only Sale lines; " +
			"map it to return or sale in the mapping's types")
	}
	c.receipt.lines, c.receipt.omissions, c.details, c.taxLineCents, c.isAllReturned = nil, nil, nil, 0, true
	c.receipt.earlierUnitDifferences = [2]int64{}
	return c.convertLines(retail)
}

func (c *posLogConverter) findShopper() (id string) {
	retail := c.transaction.RetailTransaction
	for index := range retail.LineItem {
		switch line := &retail.LineItem[index]; {
		case c.mapping.ShopperID == shopperLoyalty:
			id = cmp.Or(id, line.LoyaltyMembership.LoyaltyID)
		case c.mapping.ShopperID == shopperHousehold:
			id = cmp.Or(id, line.LoyaltyMembership.HouseholdID)
		case c.mapping.ShopperID == shopperPayment && line.Tender != nil:
			id = cmp.Or(id, line.Tender.PaymentToken)
		}
	}
	if c.mapping.ShopperID != shopperLoyalty {
		return id
	}
	loyaltyIDs := [len(loyaltyElements)]string{id, strings.TrimSpace(retail.LoyaltyAccountID), retail.CustomerID}
	if index := slices.Index(loyaltyElements[:], c.mapping.LoyaltyElement); index >= 0 {
		return loyaltyIDs[index]
	}
	return cmp.Or(loyaltyIDs[:]...)
}

// parseLineAmount rounds, since a till that prorates discounts states amounts with more decimals than the currency has.
func (c *posLogConverter) parseLineAmount(text string) (amountCents, residual int64, err error) {
	amount, err := parseDecimal(strings.TrimSpace(text), ".")
	if err != nil {
		return 0, 0, fmt.Errorf("amount %w", err)
	}
	amountCents, residual = amount.roundToMinorUnits(c.decimalCount)
	return amountCents, residual, nil
}

func (c *posLogConverter) convertLines(retail *posLogRetail) error {
	voidStyle := cmp.Or(c.mapping.VoidStyle, voidFlaggedRow)
	if retail.isNCR() {
		voidStyle = cmp.Or(c.mapping.VoidStyle, voidNegativeLine)
	}
	// isReversed has the number of each line that a Voids link names, and whether a line with an amount reverses it.
	isReversed, reversedCents := map[string]bool{}, map[string]int64{}
	for index := range retail.LineItem {
		line := &retail.LineItem[index]
		if err := line.checkFlags(); err != nil {
			return fmt.Errorf("line item %d: %w", index+1, err)
		}
		if number := strings.TrimSpace(line.VoidedSequenceNumber); number != "" && !line.isDiscarded() {
			item, _ := line.getItem()
			isReversed[number] = item != nil || line.Discount != nil || line.LoyaltyReward != nil
			if isReversed[number] {
				line.VoidFlag = "true"
			}
			reversedCents[number] += getMagnitude(line.estimateAmount(c.decimalCount))
		}
	}
	for index := range retail.LineItem {
		line := &retail.LineItem[index]
		action, isKnown := lineActions[normalizeStatus(c.mapping.translateType(line.Action))]
		if !isKnown && line.Action != "" {
			return fmt.Errorf("line item %d: Action %.40q is unknown; map it to sale or ignore in the mapping's types",
				index+1, line.Action)
		}
		hasReversal, isVoided := isReversed[strings.TrimSpace(line.SequenceNumber)]
		voidedCents := reversedCents[strings.TrimSpace(line.SequenceNumber)]
		if voidStyle == voidFlaggedRow && voidedCents != 0 &&
			voidedCents != getMagnitude(line.estimateAmount(c.decimalCount)) {
			return fmt.Errorf("line item %d and its void have different amounts; "+
				"set void_style: negative_line if the till voids parts of lines", index+1)
		}
		if line.isDiscarded() || line.isSuspended() || action == kindIgnored || isVoided && !hasReversal ||
			(line.hasVoidFlag() || isVoided) && voidStyle == voidFlaggedRow {
			c.receipt.addOmission(reasonVoidedLine, line.estimateAmount(c.decimalCount))
			continue
		}
		if err := c.convertLine(line); err != nil {
			return fmt.Errorf("line item %d: %w", index+1, err)
		}
	}
	return c.receipt.checkReversals()
}

func (c *posLogConverter) convertLine(input *posLogLine) (err error) {
	line, amount, reward := tillLine{hasVoidFlag: input.hasVoidFlag()}, "", input.LoyaltyReward
	switch item, isReturn := input.getItem(); {
	case item != nil:
		return c.convertItem(input, item, isReturn)
	case input.Discount != nil:
		line.kind, amount = kindDiscount, input.Discount.Amount
	case input.GiftCertificate != nil:
		line.kind, line.Category, amount = kindIgnored, reasonGiftCard, input.GiftCertificate.FaceValueAmount
	case reward != nil && reward.RewardCategory == "Monetary" && (reward.IsDetail.isSet() || !reward.IsSummary.isSet()):
		line.kind, amount = kindDiscount, reward.ExtendedRewardAmount
		if reward.RewardLevel == "Item" && len(reward.RewardBasis) > 0 {
			line.kind, line.Category = kindCoupon, c.resolveItem(&reward.RewardBasis[0])
		}
	default:
		return c.addOtherLine(input)
	}
	var detail posLogDetail
	line.AmountCents, detail.residual, err = c.parseLineAmount(amount)
	if input.Discount != nil {
		line.AmountCents = toCredit(line.AmountCents, input.hasVoidFlag())
	}
	return cmp.Or(err, c.addLine(line, detail))
}

// toCredit returns a negative amount, or a positive one for the void of a credit.
func toCredit(amountCents int64, isVoid bool) int64 {
	if isVoid {
		return getMagnitude(amountCents)
	}
	return -getMagnitude(amountCents)
}

// addLine gives the fields of detail their signs.
func (c *posLogConverter) addLine(line tillLine, detail posLogDetail) error {
	sign := cmp.Or(getSign(line.AmountCents), 1)
	c.details = append(c.details, posLogDetail{
		sign * getMagnitude(detail.taxCents), -sign * getMagnitude(detail.discountCents), sign * detail.residual,
	})
	return c.receipt.addLine(line)
}

func (c *posLogConverter) addOtherLine(input *posLogLine) error {
	for _, element := range input.UnknownElements {
		if isNonzero(element.ExtendedAmount+element.Amount) && input.Tender == nil {
			c.unknownElement = element.XMLName.Local
		}
	}
	rounding := input.Rounding
	if input.Tender != nil {
		rounding = input.Tender.Rounding
	}
	if text := strings.TrimSpace(cmp.Or(rounding.Amount, rounding.Text)); text != "" {
		roundingCents, _, _ := c.parseLineAmount(text) // The totals show whether an unreadable one matters.
		c.roundingCents = max(c.roundingCents, getMagnitude(roundingCents))
	}
	for index, tax := range input.Tax {
		taxCents, err := c.sumTaxes(input.Tax[index : index+1])
		if err != nil {
			return err
		}
		if strings.EqualFold(tax.TypeCode, "Refund") {
			taxCents = -getMagnitude(taxCents)
		}
		if !input.hasVoidFlag() {
			c.taxLineCents += taxCents
		}
	}
	return nil
}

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
	line := tillLine{hasVoidFlag: input.hasVoidFlag(), Line: client.Line{
		Category: c.resolveItem(item), Units: quantity.toUnits(input.IsWeightItem.isSet() || hasWeightUnit),
		AmountCents: amountCents,
	}}
	if isReturn || c.isAllReturned || line.Units < 0 && !input.hasVoidFlag() {
		line.kind, line.AmountCents = kindReturn, toCredit(amountCents, input.hasVoidFlag())
		if err := c.setOriginalID(&line, item); err != nil {
			return err
		}
	}
	if strings.Contains(item.ItemType, "Gift") {
		line.kind, line.Category = kindIgnored, reasonGiftCard
	} else if len(item.Quantity) > 1 {
		last, isWeight, _ := (&posLogItem{Quantity: item.Quantity[len(item.Quantity)-1:]}).parseQuantity()
		difference := getMagnitude(last.toUnits(input.IsWeightItem.isSet() || isWeight)) - getMagnitude(line.Units)
		if input.hasVoidFlag() {
			difference = -difference
		}
		c.receipt.earlierUnitDifferences[line.kind] += difference
	}
	return c.addLine(line, posLogDetail{taxCents, discountCents, residual})
}

// resolveItem prefers the item's own id, then its hierarchy levels from the last to the first.
func (c *posLogConverter) resolveItem(item *posLogItem) string {
	values := []string{"item/" + normalizeNumber(strings.TrimSpace(item.ItemID))}
	for _, level := range slices.Backward(item.MerchandiseHierarchy) {
		if !strings.EqualFold(level.ID, "Tax") && !strings.EqualFold(level.Level, "Tax") { // That level holds a rate.
			values = append(values, level.Text)
		}
	}
	return c.resolveCategory(values...)
}
