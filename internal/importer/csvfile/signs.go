package csvfile

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// inferDiscountSign returns the sign of a discount on a sale, or "" if the receipts do not show it. Without a plain
// sale that has a discount, a till that writes returns as negative amounts is taken to sign every amount.
func inferDiscountSign(receipts []*receipt.Receipt) string {
	var hasNegative, hasPositive, hasNegativeReturn bool
	for _, r := range receipts {
		hasNegativeReturn = hasNegativeReturn || r.GetReturnSign() < 0
		if discountCents := r.SumKinds(mapping.KindDiscount); r.Err == nil && !r.HasKind(mapping.KindReturn) {
			hasNegative, hasPositive = hasNegative || discountCents < 0, hasPositive || discountCents > 0
		}
	}
	switch {
	case hasPositive && !hasNegative:
		return mapping.SignPositive
	case !hasPositive && (hasNegative || hasNegativeReturn):
		return mapping.SignNegative
	}
	return ""
}

// rejectNegatedDiscounts rejects the exchanges that have a discount with a negative quantity, unless the plain sales
// confirm discountSign. Tills write such a quantity for a sale's discount, and also for the reversal of one.
func rejectNegatedDiscounts(receipts []*receipt.Receipt, discountSign string) {
	plainSales := slices.DeleteFunc(
		slices.Clone(receipts),
		func(r *receipt.Receipt) bool { return r.HasKind(mapping.KindReturn) },
	)
	if sign := inferDiscountSign(plainSales); sign != "" && sign == discountSign {
		return
	}
	for _, r := range receipts {
		if r.IsExchange() &&
			slices.ContainsFunc(r.Lines, func(line receipt.TillLine) bool { return line.IsNegatedDiscount }) {
			r.SetError(errors.New("a discount with a negative quantity on an exchange can reduce the sale or the refund; " +
				"give it a positive quantity and a price with the sign that discount_sign describes"))
		}
	}
}

// signCoupons makes the coupons of a till that writes them without a sign negative, if the mapping's discountSign says
// so and its plain sales have only such coupons. It rejects the receipts on which a coupon has two readings.
func signCoupons(receipts []*receipt.Receipt, discountSign string) {
	hasSign := func(sign int64) bool {
		return slices.ContainsFunc(receipts, func(r *receipt.Receipt) bool {
			return r.Err == nil && !r.HasKind(mapping.KindReturn) && r.SumKinds(mapping.KindSale) >= 0 &&
				mapping.GetSign(r.SumKinds(mapping.KindCoupon)) == sign
		})
	}
	if discountSign == mapping.SignPositive && !hasSign(-1) {
		isUnsigned := hasSign(1)
		for _, r := range receipts {
			for index, line := range r.Lines {
				if line.Kind == mapping.KindCoupon && isUnsigned {
					r.Lines[index].AmountCents = -line.AmountCents
				}
			}
			if !isUnsigned && r.IsExchange() && r.SumKinds(mapping.KindCoupon) != 0 {
				r.SetError(errors.New("a coupon on an exchange can reduce the sale or the refund; " +
					"import it in a file that also has a plain sale with a coupon"))
			}
		}
	}
	if !hasSign(1) {
		return
	}
	for _, r := range receipts {
		if r.SumKinds(mapping.KindCoupon) > 0 && r.SumKinds(mapping.KindSale) >= 0 &&
			(r.HasKind(mapping.KindSale) || !r.HasKind(mapping.KindReturn)) {
			r.SetError(errors.New("a coupon has a positive amount; correct its sign, or set discount_sign: positive " +
				"if the till writes every coupon and discount so"))
		}
	}
}
