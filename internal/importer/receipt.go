package importer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
)

// maxReceiptLineCount keeps a transaction under the gateway's size limit.
const maxReceiptLineCount = 5000

var errTooManyLines = fmt.Errorf("the receipt has more than %d lines", maxReceiptLineCount)

type lineKind uint8

const (
	kindSale lineKind = iota
	kindReturn
	// kindVoid cancels the whole original receipt.
	kindVoid
	// kindDiscount is a basket discount, which is prorated over the items.
	kindDiscount
	// kindCoupon is a discount on one category.
	kindCoupon
	// kindRefunded is a sale that was returned in full, in an export that has no row for the return.
	kindRefunded
	kindIgnored
)

// lineKinds holds the default meanings of the values of a type column, by normalizeName.
var lineKinds = map[string]lineKind{
	"": kindSale, "sale": kindSale, "item": kindSale, "coupon": kindCoupon, "discount": kindDiscount,
	"return": kindReturn, "refund": kindReturn, "sale and return": kindRefunded, "void": kindVoid,
	"ignore": kindIgnored, "tax": kindIgnored, "tip": kindIgnored, "gift card": kindIgnored, "tender": kindIgnored,
	"voided item": kindIgnored,
}

// missingValues holds what tills, databases and data frames write for an empty field.
var missingValues = []string{"", "-", "na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "none", `\N`}

func isMissingValue(field string) bool {
	return slices.ContainsFunc(missingValues, func(missing string) bool {
		return len(field) == len(missing) && strings.EqualFold(field, missing)
	})
}

// tillLine is one line with the till's own signs.
type tillLine struct {
	// For kindIgnored, Category holds the reason for Report.Skipped.
	client.Line
	originalID  string
	kind        lineKind
	hasVoidFlag bool
	// lacksQuantity marks a row with an empty quantity, which only a coupon or discount may have.
	lacksQuantity bool
	// isNegatedTwice marks a negative quantity at a negative price. Its amount is negative until reverseCoupons.
	isNegatedTwice bool
	// isNegatedDiscount marks a discount with a unit price and a negative quantity.
	isNegatedDiscount bool
	// isCharged marks a line of kindIgnored that the shopper pays for with the items: a tip or a gift card.
	isCharged bool
	// shareHundredths is a fractional quantity that can be a share of an item, or 0.
	shareHundredths int32
}

// receipt is one till receipt as a reader found it. It may mix sales and returns.
type receipt struct {
	id   string
	time time.Time
	// plainTime is time as a mapping without time_zone and business_date reads it.
	plainTime time.Time
	rowSpan
	shopper string
	lines   []tillLine
	tax     statedTax
	// earlierUnitDifferences holds, for kindSale and kindReturn, the units that earlier releases read less those of lines.
	earlierUnitDifferences [2]int64
	omissions
	// fileLines holds the 1-based line number of each row.
	fileLines []int
	// err is why the receipt is rejected.
	err error
}

// normalizeShopper returns "" for an anonymous basket. The gateway unifies the spellings of other ids.
func normalizeShopper(id string) string {
	if strings.Trim(id, "0.,") == "" || isMissingValue(id) || strings.EqualFold(id, "guest") {
		return ""
	}
	return id
}

// setError keeps the first reason for a rejection.
func (r *receipt) setError(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *receipt) addLine(line tillLine) error {
	if len(r.lines) == maxReceiptLineCount {
		return errTooManyLines
	}
	r.lines = append(r.lines, line)
	return nil
}

func (r *receipt) hasKind(kind lineKind) bool {
	return slices.ContainsFunc(r.lines, func(line tillLine) bool { return line.kind == kind })
}

// sumKinds returns the sum of the amounts of the lines that have one of kinds.
func (r *receipt) sumKinds(kinds ...lineKind) (sum int64) {
	for _, line := range r.lines {
		if slices.Contains(kinds, line.kind) {
			sum += line.AmountCents
		}
	}
	return sum
}

// getNetCents returns the effect of an amount on sales less refunds, whatever sign the till gives a credit.
func getNetCents(kind lineKind, amountCents int64) int64 {
	switch kind {
	case kindSale, kindCoupon:
		return amountCents
	case kindReturn, kindDiscount:
		return -getMagnitude(amountCents)
	default:
		return 0
	}
}

// omitLines moves the lines for which getReason is not "" to the receipt's omissions.
func (r *receipt) omitLines(getReason func(tillLine) string) {
	r.lines = slices.DeleteFunc(r.lines, func(line tillLine) bool {
		reason := getReason(line)
		if reason != "" {
			r.addOmission(reason, line.AmountCents)
		}
		return reason != ""
	})
}

func (r *receipt) omitIgnoredLines() {
	r.omitLines(func(line tillLine) string {
		if line.kind != kindIgnored {
			return ""
		}
		return line.Category
	})
}

// joinShares counts the units of items that were split over several lines, such as the halves on two checks. The
// fractional quantities of a category are shares if they sum to a whole number, and otherwise remain weights.
func (r *receipt) joinShares() {
	slices.SortFunc(r.lines, compareLines)
	groups := map[tillLine][]*tillLine{}
	for index, line := range r.lines {
		if line.shareHundredths != 0 {
			key := tillLine{Line: client.Line{Category: line.Category, Units: line.Units}, kind: line.kind}
			groups[key] = append(groups[key], &r.lines[index])
		}
	}
	for key, lines := range groups {
		var sum int64
		for _, line := range lines {
			sum += int64(line.shareHundredths)
		}
		// Each share can have been rounded, as in three times 0.33.
		units := (sum + 50) / 100
		if len(lines) == 1 || units == 0 || getMagnitude(sum-100*units) > int64(len(lines)) {
			continue
		}
		for _, line := range lines {
			line.Units = 0
		}
		lines[0].Units = key.Units * units
	}
}

// reverseCoupons gives a positive amount to each line that negates the quantity of a coupon. Such a line has the type
// of a coupon or discount, or reverses one of the receipt, or is beside a line that negates only its quantity.
func (r *receipt) reverseCoupons() {
	for index, line := range r.lines {
		if !line.isNegatedTwice {
			continue
		}
		hasOther := func(isMatch func(tillLine) bool) bool {
			return slices.ContainsFunc(r.lines, func(other tillLine) bool {
				return !other.isNegatedTwice && other.kind == line.kind && other.AmountCents < 0 && isMatch(other)
			})
		}
		switch {
		case line.kind == kindCoupon || line.kind == kindDiscount:
		case hasOther(func(other tillLine) bool { return other.Units > 0 && other.AmountCents == line.AmountCents }):
		case !hasOther(func(other tillLine) bool { return other.Units < 0 && other.hasVoidFlag == line.hasVoidFlag }):
			continue
		case line.kind == kindSale:
			r.lines[index].kind = kindCoupon
		}
		r.lines[index].Units, r.lines[index].AmountCents = 0, -line.AmountCents
	}
}

// omitFlaggedLines applies void_style: flagged_row.
func (r *receipt) omitFlaggedLines() {
	r.omitLines(func(line tillLine) string {
		if !line.hasVoidFlag {
			return ""
		}
		return reasonVoidedLine
	})
}

// checkReversals requires each remaining line with a void flag to reverse another, as under void_style: negative_line.
func (r *receipt) checkReversals() error {
	for _, line := range r.lines {
		isOpposite := func(other tillLine) bool { return other.AmountCents == -line.AmountCents }
		if line.hasVoidFlag && line.kind == kindSale && line.AmountCents > 0 &&
			!slices.ContainsFunc(r.lines, isOpposite) {
			return errors.New("a line with a void flag has a positive amount and reverses no coupon; " +
				"if the till flags the voided row itself, set void_style: flagged_row")
		}
		isSoldItem := func(other tillLine) bool {
			return other.kind == kindSale && !other.hasVoidFlag && other.Category == line.Category
		}
		if line.hasVoidFlag && line.kind == kindSale && r.hasKind(kindReturn) && !slices.ContainsFunc(r.lines, isSoldItem) {
			return errors.New("a line with a void flag reverses no sold item, and no whole returned one; " +
				"remove it, and reduce the line that it reverses")
		}
	}
	return nil
}

// markReturns turns sale lines into returns by their signs, as the mapping's key "returns" says.
func (r *receipt) markReturns(rule string) error {
	isNegativeReceipt := r.sumKinds(kindSale) < 0
	for index := range r.lines {
		line := &r.lines[index]
		// The void of a returned item has a positive quantity, and that of a sold item a negative one.
		isReturned := line.Units < 0 && !line.hasVoidFlag || line.hasVoidFlag && r.reversesReturn(*line)
		switch {
		case line.kind != kindSale:
		case rule == returnsNegativeReceipt && isNegativeReceipt, rule == returnsNegativeQuantity && isReturned:
			line.kind = kindReturn
		case rule == "" && line.Units < 0 && line.AmountCents > 0 && !line.hasVoidFlag && !isNegativeReceipt:
			return errors.New("a sale line has a negative quantity and a positive amount; " +
				"set returns: negative_quantity if it is a return, or else returns: by_type")
		}
	}
	return nil
}

func (r *receipt) reversesReturn(line tillLine) bool {
	return line.Units > 0 && slices.ContainsFunc(r.lines, func(other tillLine) bool {
		return !other.hasVoidFlag && other.Units == -line.Units && other.AmountCents == -line.AmountCents
	})
}
