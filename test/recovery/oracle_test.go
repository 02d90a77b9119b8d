package recovery

import (
	"slices"

	"github.com/storesum/storesum/internal/gateway/pos"
)

// refund is one refunded line.
type refund struct {
	amount
	paidDay int
	// isSuperseded marks a refund that is no part of the totals, but may have been before a later transaction arrived.
	isSuperseded bool
}

// expectedDay holds the totals of one day, with each void of a sale as a refund.
type expectedDay struct {
	sales, refundsPaid amount
	salesByCategory    [3]amount // In the order of categories.
	// refunds has those that are booked on this day by sale date.
	refunds []refund
	// cancellableSales are voided whole on their own day. Each may be absent from sales and from both refund bases.
	cancellableSales []amount
	transactionCount int64
}

// oracle computes the effects of a set of transactions from docs/reference/gateway.md. It has no state, so neither
// the order of arrival nor a fault can change its result.
type oracle [maxDay + 1]expectedDay

func computeOracle(transactions []*transaction) *oracle {
	result := &oracle{}
	byKey, earliestVoids := make(map[string]*transaction, len(transactions)), map[string]*transaction{}
	for _, t := range transactions {
		byKey[t.Key] = t
		result[getDay(t.Time)].transactionCount++
	}
	// Until a conflict arrives, its void means the first owner of the id.
	findVoidedKey := func(void *transaction) string {
		if byKey[void.OriginalKey] != nil {
			return void.OriginalKey
		}
		return void.OriginalID
	}
	for _, t := range transactions {
		if t.Type != pos.Void {
			continue
		}
		if other := earliestVoids[findVoidedKey(t)]; other == nil || t.Time < other.Time {
			earliestVoids[findVoidedKey(t)] = t
		}
	}
	returnedLines := map[string][]pos.Item{}
	for _, t := range transactions {
		if t.Type != pos.Return {
			continue
		}
		isVoided := earliestVoids[t.Key] != nil || byKey[t.ReceiptKey] != nil && earliestVoids[t.ReceiptKey] != nil
		if !isVoided {
			returnedLines[t.OriginalKey] = append(returnedLines[t.OriginalKey], t.Lines...)
		}
		result.addRefunds(byKey[t.OriginalKey], t, isVoided, t.Lines...)
	}
	for _, t := range transactions {
		switch t.Type {
		case pos.Sale:
			result.addSale(t)
		case pos.Void:
			key := findVoidedKey(t)
			result.addVoid(byKey[key], t, earliestVoids[key] == t, returnedLines[key])
			if firstOwner := byKey[t.OriginalID]; firstOwner != nil && key != t.OriginalID {
				result.addRefunds(firstOwner, t, true, firstOwner.Lines...)
			}
		}
	}
	return result
}

func sumSale(sale *transaction) amount { return sumLines(sale.Lines...).add(amount{footfall: 1}) }

func (o *oracle) addSale(sale *transaction) {
	day := &o[getDay(sale.Time)]
	day.sales = day.sales.add(sumSale(sale))
	for _, line := range sale.Lines {
		sum := &day.salesByCategory[slices.Index(categories, line.Category)]
		*sum = sum.add(sumLines(line))
	}
}

// addVoid adds the refunds of void. original is nil if it has not arrived.
func (o *oracle) addVoid(original, void *transaction, isEarliest bool, returnedLines []pos.Item) {
	if original == nil && sumLines(void.Lines...).cents > 0 {
		o.addRefunds(nil, void, false, void.Lines...)
	}
	if original == nil || original.Type != pos.Sale {
		return
	}
	for _, line := range original.Lines {
		o.addRefunds(original, void, !isEarliest || slices.Contains(returnedLines, line), line)
	}
	if day := getDay(original.Time); isEarliest && len(returnedLines) == 0 && day == getDay(void.Time) {
		o[day].cancellableSales = append(o[day].cancellableSales, sumSale(original))
	}
}

// addRefunds books lines on the day of sale or, if sale is nil or before the window, on that of payment.
func (o *oracle) addRefunds(sale, payment *transaction, isSuperseded bool, lines ...pos.Item) {
	paidDay := getDay(payment.Time)
	saleDay := paidDay
	if sale != nil && payment.Time-sale.Time <= window {
		saleDay = getDay(sale.Time)
	}
	for _, line := range lines {
		o[saleDay].refunds = append(o[saleDay].refunds, refund{sumLines(line), paidDay, isSuperseded})
	}
	if !isSuperseded {
		o[paidDay].refundsPaid = o[paidDay].refundsPaid.add(sumLines(lines...))
	}
}

func (o *oracle) sumDays(days daySet) (sum expectedDay) {
	for _, day := range days.listDays() {
		sum.sales, sum.refundsPaid = sum.sales.add(o[day].sales), sum.refundsPaid.add(o[day].refundsPaid)
		for index, sales := range o[day].salesByCategory {
			sum.salesByCategory[index] = sum.salesByCategory[index].add(sales)
		}
		sum.refunds = append(sum.refunds, o[day].refunds...)
		sum.cancellableSales = append(sum.cancellableSales, o[day].cancellableSales...)
	}
	return sum
}
