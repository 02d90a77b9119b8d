package importer

import (
	"errors"
	"slices"
)

// inferDiscountSign returns the sign of a discount on a sale, or "" if the receipts do not show it. Without a plain
// sale that has a discount, a till that writes returns as negative amounts is taken to sign every amount.
func inferDiscountSign(receipts []*receipt) string {
	var hasNegative, hasPositive, hasNegativeReturn bool
	for _, r := range receipts {
		hasNegativeReturn = hasNegativeReturn || r.getReturnSign() < 0
		if discountCents := r.sumKinds(kindDiscount); r.err == nil && !r.hasKind(kindReturn) {
			hasNegative, hasPositive = hasNegative || discountCents < 0, hasPositive || discountCents > 0
		}
	}
	switch {
	case hasPositive && !hasNegative:
		return signPositive
	case !hasPositive && (hasNegative || hasNegativeReturn):
		return signNegative
	}
	return ""
}

// rejectNegatedDiscounts rejects the exchanges that have a discount with a negative quantity, unless the plain sales
// confirm discountSign. Tills write such a quantity for a sale's discount, and also for the reversal of one.
func rejectNegatedDiscounts(receipts []*receipt, discountSign string) {
	plainSales := slices.DeleteFunc(slices.Clone(receipts), func(r *receipt) bool { return r.hasKind(kindReturn) })
	if sign := inferDiscountSign(plainSales); sign != "" && sign == discountSign {
		return
	}
	for _, r := range receipts {
		if r.isExchange() && slices.ContainsFunc(r.lines, func(line tillLine) bool { return line.isNegatedDiscount }) {
			r.setError(errors.New("a discount with a negative quantity on an exchange can reduce the sale or the refund; " +
				"give it a positive quantity and a price with the sign that discount_sign describes"))
		}
	}
}

// signCoupons makes the coupons of a till that writes them without a sign negative, if the mapping's discountSign says
// so and its plain sales have only such coupons. It rejects the receipts on which a coupon has two readings.
func signCoupons(receipts []*receipt, discountSign string) {
	hasSign := func(sign int64) bool {
		return slices.ContainsFunc(receipts, func(r *receipt) bool {
			return r.err == nil && !r.hasKind(kindReturn) && r.sumKinds(kindSale) >= 0 &&
				getSign(r.sumKinds(kindCoupon)) == sign
		})
	}
	if discountSign == signPositive && !hasSign(-1) {
		isUnsigned := hasSign(1)
		for _, r := range receipts {
			for index, line := range r.lines {
				if line.kind == kindCoupon && isUnsigned {
					r.lines[index].AmountCents = -line.AmountCents
				}
			}
			if !isUnsigned && r.isExchange() && r.sumKinds(kindCoupon) != 0 {
				r.setError(errors.New("a coupon on an exchange can reduce the sale or the refund; " +
					"import it in a file that also has a plain sale with a coupon"))
			}
		}
	}
	if !hasSign(1) {
		return
	}
	for _, r := range receipts {
		if r.sumKinds(kindCoupon) > 0 && r.sumKinds(kindSale) >= 0 && (r.hasKind(kindSale) || !r.hasKind(kindReturn)) {
			r.setError(errors.New("a coupon has a positive amount; correct its sign, or set discount_sign: positive " +
				"if the till writes every coupon and discount so"))
		}
	}
}

// checkDiscountSign fails if the discount of a plain sale does not have discountSign, which is "" if the file has both.
func (r *receipt) checkDiscountSign(discountSign string) error {
	discountCents := r.sumKinds(kindDiscount)
	if discountCents == 0 || r.hasKind(kindReturn) || discountSign != "" &&
		(discountCents > 0) == (discountSign == signPositive) {
		return nil
	}
	return errors.New("the sales' discounts have both signs, or not that of discount_sign; set that key, " +
		"and give a surcharge the type sale")
}
