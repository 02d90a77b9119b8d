package storetest

import (
	"slices"

	"github.com/storesum/storesum/internal/gateway/pos"
)

// refund is one refunded line.
type refund struct {
	Amount
	paidDay int
	// isSuperseded marks a refund that is no part of the totals, but may have been before a later transaction arrived.
	isSuperseded bool
}

// ExpectedDay holds the totals of one day, with each void of a sale as a refund.
type ExpectedDay struct {
	Sales, RefundsPaid Amount
	salesByCategory    [3]Amount // In the order of categories.
	// Refunds has those that are booked on this day by sale date.
	refunds []refund
	// cancellableSales are voided whole on their own day. Each may be absent from sales and from both refund bases.
	cancellableSales []Amount
	TransactionCount int64
}

// Oracle computes the effects of a set of transactions from docs/reference/gateway.md. It has no state, so neither
// the order of arrival nor a fault can change its result.
type Oracle [MaxDay + 1]ExpectedDay

func ComputeOracle(transactions []*Transaction) *Oracle {
	result := &Oracle{}
	byKey, earliestVoids := make(map[string]*Transaction, len(transactions)), map[string]*Transaction{}
	for _, t := range transactions {
		byKey[t.Key] = t
		result[GetDay(t.Time)].TransactionCount++
	}
	// Until a conflict arrives, its void means the first owner of the id.
	findVoidedKey := func(void *Transaction) string {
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

func sumSale(sale *Transaction) Amount { return SumLines(sale.Lines...).add(Amount{Footfall: 1}) }

func (o *Oracle) addSale(sale *Transaction) {
	day := &o[GetDay(sale.Time)]
	day.Sales = day.Sales.add(sumSale(sale))
	for _, line := range sale.Lines {
		sum := &day.salesByCategory[slices.Index(Categories, line.Category)]
		*sum = sum.add(SumLines(line))
	}
}

// addVoid adds the refunds of void. original is nil if it has not arrived.
func (o *Oracle) addVoid(original, void *Transaction, isEarliest bool, returnedLines []pos.Item) {
	if original == nil && SumLines(void.Lines...).Cents > 0 {
		o.addRefunds(nil, void, false, void.Lines...)
	}
	if original == nil || original.Type != pos.Sale {
		return
	}
	for _, line := range original.Lines {
		o.addRefunds(original, void, !isEarliest || slices.Contains(returnedLines, line), line)
	}
	if day := GetDay(original.Time); isEarliest && len(returnedLines) == 0 && day == GetDay(void.Time) {
		o[day].cancellableSales = append(o[day].cancellableSales, sumSale(original))
	}
}

// addRefunds books lines on the day of sale or, if sale is nil or before the window, on that of payment.
func (o *Oracle) addRefunds(sale, payment *Transaction, isSuperseded bool, lines ...pos.Item) {
	paidDay := GetDay(payment.Time)
	saleDay := paidDay
	if sale != nil && payment.Time-sale.Time <= Window {
		saleDay = GetDay(sale.Time)
	}
	for _, line := range lines {
		o[saleDay].refunds = append(o[saleDay].refunds, refund{SumLines(line), paidDay, isSuperseded})
	}
	if !isSuperseded {
		o[paidDay].RefundsPaid = o[paidDay].RefundsPaid.add(SumLines(lines...))
	}
}

func (o *Oracle) SumDays(days DaySet) (sum ExpectedDay) {
	for _, day := range days.ListDays() {
		sum.Sales, sum.RefundsPaid = sum.Sales.add(o[day].Sales), sum.RefundsPaid.add(o[day].RefundsPaid)
		for index, sales := range o[day].salesByCategory {
			sum.salesByCategory[index] = sum.salesByCategory[index].add(sales)
		}
		sum.refunds = append(sum.refunds, o[day].refunds...)
		sum.cancellableSales = append(sum.cancellableSales, o[day].cancellableSales...)
	}
	return sum
}
