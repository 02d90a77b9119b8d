package poslog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

const reasonGiftCard = "gift cards"

// lineActions holds the meanings of the Action of a LineItem, by normalizeStatus.
var lineActions = map[string]mapping.LineKind{
	"add":    mapping.KindSale,
	"sale":   mapping.KindSale,
	"ignore": mapping.KindIgnored,
}

// posLogDetail is what a line states besides its amount. Each field has the sign of its effect on the amount paid.
type posLogDetail struct {
	taxCents int64
	// discountCents is the item's ExtendedDiscountAmount, which most tills have already subtracted.
	discountCents int64
	// residual is what the rounding of the amount has left out, as from RoundToMinorUnits.
	residual int64
}

// posLogConverter builds the receipt of one retail transaction. It gives each amount the sign of its effect on the
// amount paid, although ARTS writes returns and discounts as positive amounts.
type posLogConverter struct {
	*receipt.Source
	transaction *posLogTransaction
	receipt     *receipt.Receipt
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
func (c *posLogConverter) buildReceipts() []*receipt.Receipt {
	r := c.receipt
	r.SetError(c.convertTransaction())
	if !c.isPostVoided || r.Err != nil || len(r.Lines) == 0 {
		return []*receipt.Receipt{r}
	}
	return []*receipt.Receipt{r, {
		ID: r.ID + "-void", Time: r.Time, PlainTime: r.PlainTime, FileLines: r.FileLines,
		Lines: []receipt.TillLine{{Kind: mapping.KindVoid, OriginalID: r.ID}},
	}}
}

func (t *posLogTransaction) getTimeText() string {
	return strings.TrimSpace(cmp.Or(t.EndDateTime, t.RetailTransaction.ReceiptDateTime, t.BeginDateTime))
}

// setIdentity sets the receipt's time and id, as far as they are readable.
func (c *posLogConverter) setIdentity() (err error) {
	text := c.transaction.getTimeText()
	parsed, timeError := mapping.ParseTimestamp(
		text,
		func(date string) (cell.Day, error) { return mapping.ParseDate(date, "") },
	)
	if timeError == nil {
		c.receipt.Time, c.receipt.PlainTime = c.ResolveTimestamp(parsed)
	}
	c.receipt.ID, err = c.transaction.buildID(text)
	return cmp.Or(timeError, err)
}

func (c *posLogConverter) convertTransaction() error {
	retail := c.transaction.RetailTransaction
	status, statusError := c.transaction.getStatus(c.Mapping)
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
		case originalID == c.receipt.ID:
			c.isPostVoided = true
		case link.ReasonCode == "" && (retail.hasItem() || c.transaction.hasReturnType(c.Mapping)):
			return errors.New("the voided transaction has items or the type of a return, and a link without a ReasonCode, " +
				"so it can be a void or a voided receipt; give a void's link the ReasonCode PostVoid, and remove any other")
		case !status.isVoid() && posLogStatuses[normalizeStatus(link.ReasonCode)] == statusVoided &&
			c.transaction.estimateAmount(c.DecimalCount) > 0:
			return errors.New("the transaction sells items and links to a voided one, so it can be the void or a new " +
				"sale; expected TransactionStatus PostVoided or Voided on a void")
		default:
			c.receipt.Lines, c.isPostVoided = []receipt.TillLine{{Kind: mapping.KindVoid, OriginalID: originalID}}, false
			return err
		}
	}
	c.receipt.Shopper = receipt.NormalizeShopper(strings.TrimSpace(c.findShopper()))
	if err := cmp.Or(c.checkLinkReasons(), c.convertLines(retail)); err != nil {
		return err
	}
	if status == statusReturn && !c.receipt.HasKind(mapping.KindReturn) && c.receipt.HasKind(mapping.KindSale) {
		if err := c.convertSalesToReturns(retail); err != nil {
			return err
		}
	}
	if err := c.convertNegativeSale(retail); err != nil {
		return err
	}
	return c.reconcileTotals()
}

// convertNegativeSale applies the mapping's key "returns" to Sale lines whose amounts have a negative sum.
func (c *posLogConverter) convertNegativeSale(retail *posLogRetail) error {
	switch {
	case c.receipt.SumKinds(mapping.KindSale) >= 0 || c.Mapping.Returns == mapping.ReturnsByType:
		return nil
	case c.Mapping.Returns != mapping.ReturnsNegativeReceipt || slices.ContainsFunc(c.receipt.Lines,
		func(line receipt.TillLine) bool { return line.Kind == mapping.KindSale && line.AmountCents > 0 }):
		return receipt.ErrNegativeSale
	}
	return c.convertAsReturns(retail)
}

// convertSalesToReturns reads the lines of a transaction of type Return again, if the mapping confirms that its Sale
// lines are the returned items.
func (c *posLogConverter) convertSalesToReturns(retail *posLogRetail) error {
	if !slices.ContainsFunc(c.transaction.listTypes(), func(text string) bool {
		return mapping.LineKinds[mapping.NormalizeName(c.Mapping.FindType(text))] == mapping.KindReturn
	}) {
		return errors.New("the transaction's type says that it is a return, and it has only Sale lines; " +
			"map it to return or sale in the mapping's types")
	}
	return c.convertAsReturns(retail)
}

func (c *posLogConverter) convertAsReturns(retail *posLogRetail) error {
	c.receipt.Lines, c.receipt.Omissions, c.details, c.taxLineCents, c.isAllReturned = nil, nil, nil, 0, true
	return c.convertLines(retail)
}

func (c *posLogConverter) findShopper() (id string) {
	retail := c.transaction.RetailTransaction
	for index := range retail.LineItem {
		switch line := &retail.LineItem[index]; {
		case c.Mapping.ShopperID == mapping.ShopperLoyalty:
			id = cmp.Or(id, line.LoyaltyMembership.LoyaltyID)
		case c.Mapping.ShopperID == mapping.ShopperHousehold:
			id = cmp.Or(id, line.LoyaltyMembership.HouseholdID)
		case c.Mapping.ShopperID == mapping.ShopperPayment && line.Tender != nil:
			id = cmp.Or(id, line.Tender.PaymentToken)
		}
	}
	if c.Mapping.ShopperID != mapping.ShopperLoyalty {
		return id
	}
	loyaltyIDs := [len(mapping.LoyaltyElements)]string{id, strings.TrimSpace(retail.LoyaltyAccountID), retail.CustomerID}
	if index := slices.Index(mapping.LoyaltyElements[:], c.Mapping.LoyaltyElement); index >= 0 {
		return loyaltyIDs[index]
	}
	return cmp.Or(loyaltyIDs[:]...)
}

// parseLineAmount rounds, since a till that prorates discounts states amounts with more decimals than the currency has.
func (c *posLogConverter) parseLineAmount(text string) (amountCents, residual int64, err error) {
	amount, err := mapping.ParseDecimal(strings.TrimSpace(text), ".")
	if err != nil {
		return 0, 0, fmt.Errorf("amount %w", err)
	}
	amountCents, residual = amount.RoundToMinorUnits(c.DecimalCount)
	return amountCents, residual, nil
}

func (c *posLogConverter) convertLines(retail *posLogRetail) error {
	voidStyle := cmp.Or(c.Mapping.VoidStyle, mapping.VoidFlaggedRow)
	if retail.isNCR() {
		voidStyle = cmp.Or(c.Mapping.VoidStyle, mapping.VoidNegativeLine)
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
			reversedCents[number] += mapping.GetMagnitude(line.estimateAmount(c.DecimalCount))
		}
	}
	for index := range retail.LineItem {
		line := &retail.LineItem[index]
		action, isKnown := lineActions[normalizeStatus(c.Mapping.TranslateType(line.Action))]
		if !isKnown && line.Action != "" {
			return fmt.Errorf("line item %d: Action %.40q is unknown; map it to sale or ignore in the mapping's types",
				index+1, line.Action)
		}
		hasReversal, isVoided := isReversed[strings.TrimSpace(line.SequenceNumber)]
		voidedCents := reversedCents[strings.TrimSpace(line.SequenceNumber)]
		if voidStyle == mapping.VoidFlaggedRow && voidedCents != 0 &&
			voidedCents != mapping.GetMagnitude(line.estimateAmount(c.DecimalCount)) {
			return fmt.Errorf("line item %d and its void have different amounts; "+
				"set void_style: negative_line if the till voids parts of lines", index+1)
		}
		if line.isDiscarded() || line.isSuspended() || action == mapping.KindIgnored || isVoided && !hasReversal ||
			(line.hasVoidFlag() || isVoided) && voidStyle == mapping.VoidFlaggedRow {
			c.receipt.AddOmission(receipt.ReasonVoidedLine, line.estimateAmount(c.DecimalCount))
			continue
		}
		if err := c.convertLine(line); err != nil {
			return fmt.Errorf("line item %d: %w", index+1, err)
		}
	}
	return c.receipt.CheckReversals()
}

func (c *posLogConverter) convertLine(input *posLogLine) (err error) {
	line, amount, reward := receipt.TillLine{HasVoidFlag: input.hasVoidFlag()}, "", input.LoyaltyReward
	switch item, isReturn := input.getItem(); {
	case item != nil:
		return c.convertItem(input, item, isReturn)
	case input.Discount != nil:
		line.Kind, amount = mapping.KindDiscount, input.Discount.Amount
	case input.GiftCertificate != nil:
		line.Kind, line.Category, amount = mapping.KindIgnored, reasonGiftCard, input.GiftCertificate.FaceValueAmount
	case reward != nil && reward.RewardCategory == "Monetary" && (reward.IsDetail.isSet() || !reward.IsSummary.isSet()):
		line.Kind, amount = mapping.KindDiscount, reward.ExtendedRewardAmount
		if reward.RewardLevel == "Item" && len(reward.RewardBasis) > 0 {
			line.Kind, line.Category = mapping.KindCoupon, c.resolveItem(&reward.RewardBasis[0])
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
		return mapping.GetMagnitude(amountCents)
	}
	return -mapping.GetMagnitude(amountCents)
}

// addLine gives the fields of detail their signs.
func (c *posLogConverter) addLine(line receipt.TillLine, detail posLogDetail) error {
	sign := cmp.Or(mapping.GetSign(line.AmountCents), 1)
	c.details = append(c.details, posLogDetail{
		sign * mapping.GetMagnitude(
			detail.taxCents,
		),
		-sign * mapping.GetMagnitude(detail.discountCents),
		sign * detail.residual,
	})
	return c.receipt.AddLine(line)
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
		c.roundingCents = max(c.roundingCents, mapping.GetMagnitude(roundingCents))
	}
	for index, tax := range input.Tax {
		taxCents, err := c.sumTaxes(input.Tax[index : index+1])
		if err != nil {
			return err
		}
		if strings.EqualFold(tax.TypeCode, "Refund") {
			taxCents = -mapping.GetMagnitude(taxCents)
		}
		if !input.hasVoidFlag() {
			c.taxLineCents += taxCents
		}
	}
	return nil
}
