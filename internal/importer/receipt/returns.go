package receipt

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/importer/mapping"
)

var (
	ErrNegativeSale = errors.New("the sale lines have a negative total; set returns: negative_receipt if it is a " +
		"refund, or returns: by_type to count it as a basket that reduces sales")
	errOppositeSigns = errors.New("a sale line has a negative quantity and a positive amount; " +
		"set returns: negative_quantity if it is a return, or else returns: by_type")
	errNegativeQuantity = errors.New("a sale line has a negative quantity, so it can be a returned item or a reversed " +
		"one; set returns: negative_quantity if it is a return, or else add a rule for its type or set returns: by_type")
	errSaleOnRefund = errors.New("a receipt with a negative total also sells an item; set returns: negative_quantity " +
		"if it is an exchange, or add a rule of type coupon for a reversed coupon")
)

// MarkReturns turns sale lines into returns by their signs, as the mapping's key "returns" says. It fails for a sign
// that the rule does not explain. hasTypes is set if the file marks its returns in another way than by signs.
func (r *Receipt) MarkReturns(rule string, hasTypes bool) error {
	if rule == mapping.ReturnsByType {
		return nil
	}
	isNegative := r.SumKinds(mapping.KindSale) < 0
	switch {
	case rule == mapping.ReturnsNegativeQuantity:
		r.markReturnedLines(func(line TillLine) bool {
			// The void of a returned item has a positive quantity, and that of a sold item a negative one.
			return line.Units < 0 && !line.HasVoidFlag || line.HasVoidFlag && r.reversesReturn(line)
		})
		return r.checkSaleTotal()
	case rule == mapping.ReturnsNegativeReceipt && isNegative:
		if slices.ContainsFunc(r.Lines, r.isSoldOnRefund) {
			return errSaleOnRefund
		}
		r.markReturnedLines(func(TillLine) bool { return true })
		return nil
	case isNegative:
		return r.checkSaleTotal()
	}
	return r.checkNegativeQuantities(hasTypes || rule != "")
}

func (r *Receipt) markReturnedLines(isReturned func(TillLine) bool) {
	for index, line := range r.Lines {
		if line.Kind == mapping.KindSale && isReturned(line) {
			r.Lines[index].Kind = mapping.KindReturn
		}
	}
}

// checkSaleTotal leaves a receipt with a void to buildTransactions, which names that cause.
func (r *Receipt) checkSaleTotal() error {
	if r.SumKinds(mapping.KindSale) < 0 && !r.HasKind(mapping.KindVoid) {
		return ErrNegativeSale
	}
	return nil
}

// checkNegativeQuantities accepts a negative quantity without a void flag only as the reversal of items of its
// category, and only if returns have a mark of their own. Otherwise an even exchange has the same rows.
func (r *Receipt) checkNegativeQuantities(hasReturnMark bool) error {
	for _, line := range r.Lines {
		switch {
		case line.Kind != mapping.KindSale || line.Units >= 0 || line.HasVoidFlag:
		case line.AmountCents > 0:
			return errOppositeSigns
		case !hasReturnMark || r.sumSaleLines(line.Category) < 0:
			return errNegativeQuantity
		}
	}
	return nil
}

// isSoldOnRefund reports whether line, on a receipt with a negative total, is an item that reverses no returned one.
func (r *Receipt) isSoldOnRefund(line TillLine) bool {
	return line.Kind == mapping.KindSale && line.Units > 0 && line.AmountCents > 0 && !line.HasVoidFlag &&
		r.sumSaleLines(line.Category) > 0
}

func (r *Receipt) sumSaleLines(category string) (sum int64) {
	for _, line := range r.Lines {
		if line.Kind == mapping.KindSale && line.Category == category {
			sum += line.AmountCents
		}
	}
	return sum
}

func (r *Receipt) reversesReturn(line TillLine) bool {
	return line.Units > 0 && slices.ContainsFunc(r.Lines, func(other TillLine) bool {
		return !other.HasVoidFlag && other.Units == -line.Units && other.AmountCents == -line.AmountCents
	})
}
