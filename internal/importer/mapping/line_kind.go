package mapping

type LineKind uint8

// LineKinds holds the default meanings of the values of a type column, by NormalizeName.
var LineKinds = map[string]LineKind{
	"": KindSale, "sale": KindSale, "item": KindSale, "coupon": KindCoupon, "discount": KindDiscount,
	"return": KindReturn, "refund": KindReturn, "sale and return": KindRefunded, "void": KindVoid,
	"ignore": KindIgnored, "tax": KindIgnored, "tip": KindIgnored, "gift card": KindIgnored, "tender": KindIgnored,
	"voided item": KindIgnored,
}

const (
	KindSale LineKind = iota
	KindReturn
	// KindVoid cancels the whole original receipt.
	KindVoid
	// KindDiscount is a basket discount, which is prorated over the items.
	KindDiscount
	// KindCoupon is a discount on one category.
	KindCoupon
	// KindRefunded is a sale that was returned in full, in an export that has no row for the return.
	KindRefunded
	KindIgnored
)
