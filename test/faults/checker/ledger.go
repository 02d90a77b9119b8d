package checker

import (
	"slices"
	"time"
)

// ledger applies "Transactions" and "Voids" in docs/reference/gateway.md to a store's batches, in the order of their
// arrival. The workload voids a transaction either in its own batch or, for a sale, after its release. So the record
// alone says whether a void cancels or refunds.
type ledger struct {
	originals map[string]transaction
	// voids has the earliest void of each original. returned has the sum of each sale's linked returns.
	voids    map[string]transaction
	returned map[string]measures
}

// effect is a sale or a return as the store must count it. OriginalID is empty unless it is a linked return.
type effect struct {
	transaction
	// isTotal says that the refund must leave as one amount, in the day cell of its sale.
	isTotal bool
}

func newLedger() *ledger {
	return &ledger{map[string]transaction{}, map[string]transaction{}, map[string]measures{}}
}

// applyBatch returns the sales of a batch, then its returns, then the refunds of its voids.
func (l *ledger) applyBatch(sent []transaction) []effect {
	for _, entry := range sent {
		if !entry.isVoid() {
			l.originals[entry.ID] = entry
		}
	}
	var sales, returns, voidRefunds []effect
	for _, entry := range sent {
		_, isKnown := l.originals[entry.OriginalID]
		if earlier, exists := l.voids[entry.OriginalID]; entry.isVoid() && isKnown &&
			(!exists || entry.Time.Before(earlier.Time)) {
			l.voids[entry.OriginalID] = entry
		}
	}
	for _, entry := range sent {
		if _, isCancelled := l.voids[entry.ID]; isCancelled || entry.isVoid() {
			continue
		}
		if entry.isReturn() {
			returns = append(returns, l.linkReturn(entry))
		} else {
			sales = append(sales, effect{transaction: entry})
		}
	}
	for _, entry := range sent {
		isInBatch := func(other transaction) bool { return other.ID == entry.OriginalID }
		if entry.isVoid() && !slices.ContainsFunc(sent, isInBatch) {
			voidRefunds = append(voidRefunds, l.listVoidRefunds(entry)...)
		}
	}
	return slices.Concat(sales, returns, voidRefunds)
}

func (l *ledger) isVoidedBefore(saleID string, instant time.Time) bool {
	void, exists := l.voids[saleID]
	return exists && void.Time.Before(instant)
}

func (l *ledger) linkReturn(entry transaction) effect {
	sale, isKnown := l.originals[entry.OriginalID]
	if !isKnown || l.isVoidedBefore(sale.ID, entry.Time) {
		entry.OriginalID = ""
		return effect{transaction: entry}
	}
	sum := l.returned[sale.ID]
	sum.add(entry.sumTotals())
	l.returned[sale.ID] = sum
	if entry.Shopper == "" {
		entry.Shopper = sale.Shopper
	}
	category := entry.Lines[0].Category
	hasOtherCategory := func(line transactionLine) bool { return line.Category != category }
	return effect{entry, slices.ContainsFunc(entry.Lines, hasOtherCategory) || !sale.hasCategory(category)}
}

// listVoidRefunds returns the refund, if any, of a void whose original is not in its batch.
func (l *ledger) listVoidRefunds(void transaction) []effect {
	sale, isKnown := l.originals[void.OriginalID]
	void.Type = typeReturn
	if !isKnown {
		void.OriginalID = ""
		return []effect{{transaction: void}}
	}
	sold, returned := sale.sumTotals(), l.returned[sale.ID]
	rest := transactionLine{Units: sold.Units - returned.RefundUnits, AmountCents: sold.SalesCents - returned.RefundCents}
	if l.voids[sale.ID].ID != void.ID || rest.Units == 0 {
		return nil
	}
	void.Shopper, void.Lines = sale.Shopper, []transactionLine{rest}
	return []effect{{void, true}}
}
