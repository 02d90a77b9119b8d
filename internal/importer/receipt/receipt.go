// Package receipt holds what every format is read into, and converts receipts to the gateway's transactions.
package receipt

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/importer/mapping"
)

// MaxReceiptLineCount keeps a transaction under the gateway's size limit.
const MaxReceiptLineCount = 5000

var ErrTooManyLines = fmt.Errorf("the receipt has more than %d lines", MaxReceiptLineCount)

// missingValues holds what tills, databases and data frames write for an empty field.
var missingValues = []string{"", "-", "na", "n/a", "#n/a", "<na>", "nan", "nat", "null", "none", `\N`}

func IsMissingValue(field string) bool {
	return slices.ContainsFunc(missingValues, func(missing string) bool {
		return len(field) == len(missing) && strings.EqualFold(field, missing)
	})
}

// TillLine is one line with the till's own signs.
type TillLine struct {
	// For KindIgnored, Category holds the reason for Report.Skipped.
	client.Line
	OriginalID  string
	Kind        mapping.LineKind
	HasVoidFlag bool
	// HasUnreadableLink marks a rejected line that can name an original, and has no OriginalID.
	HasUnreadableLink bool
	// LacksQuantity marks a row with an empty quantity, which only a coupon or discount may have.
	LacksQuantity bool
	// IsNegatedTwice marks a negative quantity at a negative price. Its amount is negative until ReverseCoupons.
	IsNegatedTwice bool
	// IsNegatedDiscount marks a discount with a unit price and a negative quantity.
	IsNegatedDiscount bool
	// IsCharged marks a line of KindIgnored that the shopper pays for with the items: a tip or a gift card.
	IsCharged bool
	// ShareHundredths is a fractional quantity that can be a share of an item, or 0.
	ShareHundredths int32
}

// Receipt is one till receipt as a reader found it. It may mix sales and returns.
type Receipt struct {
	ID   string
	Time time.Time
	// PlainTime is time as a mapping without time_zone and business_date reads it.
	PlainTime time.Time
	rowSpan
	Shopper string
	Lines   []TillLine
	Tax     statedTax
	Omissions
	// FileLines holds the 1-based line number of each row.
	FileLines []int
	// Err is why the receipt is rejected.
	Err error
}

// NormalizeShopper returns "" for an anonymous basket. The gateway unifies the spellings of other ids.
func NormalizeShopper(id string) string {
	if strings.Trim(id, "0.,") == "" || IsMissingValue(id) || strings.EqualFold(id, "guest") {
		return ""
	}
	return id
}

// SetError keeps the first reason for a rejection.
func (r *Receipt) SetError(err error) {
	if r.Err == nil {
		r.Err = err
	}
}

func (r *Receipt) AddLine(line TillLine) error {
	if len(r.Lines) == MaxReceiptLineCount {
		return ErrTooManyLines
	}
	r.Lines = append(r.Lines, line)
	return nil
}

func (r *Receipt) HasKind(kind mapping.LineKind) bool {
	return slices.ContainsFunc(r.Lines, func(line TillLine) bool { return line.Kind == kind })
}

// SumKinds returns the sum of the amounts of the lines that have one of kinds.
func (r *Receipt) SumKinds(kinds ...mapping.LineKind) (sum int64) {
	for _, line := range r.Lines {
		if slices.Contains(kinds, line.Kind) {
			sum += line.AmountCents
		}
	}
	return sum
}

// GetNetCents returns the effect of an amount on sales less refunds, whatever sign the till gives a credit.
func GetNetCents(kind mapping.LineKind, amountCents int64) int64 {
	switch kind {
	case mapping.KindSale, mapping.KindCoupon:
		return amountCents
	case mapping.KindReturn, mapping.KindDiscount:
		return -mapping.GetMagnitude(amountCents)
	default:
		return 0
	}
}

// omitLines moves the lines for which getReason is not "" to the receipt's omissions.
func (r *Receipt) omitLines(getReason func(TillLine) string) {
	r.Lines = slices.DeleteFunc(r.Lines, func(line TillLine) bool {
		reason := getReason(line)
		if reason != "" {
			r.AddOmission(reason, line.AmountCents)
		}
		return reason != ""
	})
}

func (r *Receipt) OmitIgnoredLines() {
	r.omitLines(func(line TillLine) string {
		if line.Kind != mapping.KindIgnored {
			return ""
		}
		return line.Category
	})
}

// JoinShares counts the units of items that were split over several lines, such as the halves on two checks. The
// fractional quantities of a category are shares if they sum to a whole number, and otherwise remain weights.
func (r *Receipt) JoinShares() {
	slices.SortFunc(r.Lines, CompareLines)
	groups := map[TillLine][]*TillLine{}
	for index, line := range r.Lines {
		if line.ShareHundredths != 0 {
			key := TillLine{Line: client.Line{Category: line.Category, Units: line.Units}, Kind: line.Kind}
			groups[key] = append(groups[key], &r.Lines[index])
		}
	}
	for key, lines := range groups {
		var sum int64
		for _, line := range lines {
			sum += int64(line.ShareHundredths)
		}
		// Each share can have been rounded, as in three times 0.33.
		units := (sum + 50) / 100
		if len(lines) == 1 || units == 0 || mapping.GetMagnitude(sum-100*units) > int64(len(lines)) {
			continue
		}
		for _, line := range lines {
			line.Units = 0
		}
		lines[0].Units = key.Units * units
	}
}

// ReverseCoupons gives a positive amount to each line that negates the quantity of a coupon. Such a line has the type
// of a coupon or discount, or reverses one of the receipt, or is beside a line that negates only its quantity.
func (r *Receipt) ReverseCoupons() {
	for index, line := range r.Lines {
		if !line.IsNegatedTwice {
			continue
		}
		hasOther := func(isMatch func(TillLine) bool) bool {
			return slices.ContainsFunc(r.Lines, func(other TillLine) bool {
				return !other.IsNegatedTwice && other.Kind == line.Kind && other.AmountCents < 0 && isMatch(other)
			})
		}
		switch {
		case line.Kind == mapping.KindCoupon || line.Kind == mapping.KindDiscount:
		case hasOther(func(other TillLine) bool { return other.Units > 0 && other.AmountCents == line.AmountCents }):
		case !hasOther(func(other TillLine) bool { return other.Units < 0 && other.HasVoidFlag == line.HasVoidFlag }):
			continue
		case line.Kind == mapping.KindSale:
			r.Lines[index].Kind = mapping.KindCoupon
		}
		r.Lines[index].Units, r.Lines[index].AmountCents = 0, -line.AmountCents
	}
}

// OmitFlaggedLines applies void_style: flagged_row.
func (r *Receipt) OmitFlaggedLines() {
	r.omitLines(func(line TillLine) string {
		if !line.HasVoidFlag {
			return ""
		}
		return ReasonVoidedLine
	})
}

// CheckReversals requires each remaining line with a void flag to reverse another, as under void_style: negative_line.
func (r *Receipt) CheckReversals() error {
	for _, line := range r.Lines {
		isOpposite := func(other TillLine) bool { return other.AmountCents == -line.AmountCents }
		if line.HasVoidFlag && line.Kind == mapping.KindSale && line.AmountCents > 0 &&
			!slices.ContainsFunc(r.Lines, isOpposite) {
			return errors.New("a line with a void flag has a positive amount and reverses no coupon; " +
				"if the till flags the voided row itself, set void_style: flagged_row")
		}
		isSoldItem := func(other TillLine) bool {
			return other.Kind == mapping.KindSale && !other.HasVoidFlag && other.Category == line.Category
		}
		if line.HasVoidFlag && line.Kind == mapping.KindSale && r.HasKind(mapping.KindReturn) &&
			!slices.ContainsFunc(r.Lines, isSoldItem) {
			return errors.New("a line with a void flag reverses no sold item, and no whole returned one; " +
				"remove it, and reduce the line that it reverses")
		}
	}
	return nil
}

// IsCounted reports whether the line affects the receipt's amounts.
func (l TillLine) IsCounted() bool { return l.Kind != mapping.KindIgnored || l.IsCharged }

// CheckDiscountSign fails if the discount of a plain sale does not have discountSign, which is "" if the file has both.
func (r *Receipt) CheckDiscountSign(discountSign string) error {
	discountCents := r.SumKinds(mapping.KindDiscount)
	if discountCents == 0 || r.HasKind(mapping.KindReturn) || discountSign != "" &&
		(discountCents > 0) == (discountSign == mapping.SignPositive) {
		return nil
	}
	return errors.New("the sales' discounts have both signs, or not that of discount_sign; set that key, " +
		"and give a surcharge the type sale")
}
