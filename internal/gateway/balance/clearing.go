package balance

// A clearing accepts a day as the log has it, and is no evidence that the log is whole. So it releases a negative
// correction only as far as the log's own negative transactions explain it.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// AddNegativeEffect follows AddEffect for a sale with a negative measure, or for a refund paid with one.
func (l *Ledger) AddNegativeEffect(day cell.Day, effect Amounts) {
	if effect.hasNegativeMeasure() {
		g := l.ensureGroup(day)
		g.NegativeEffects = append(g.NegativeEffects, effect)
	}
}

// isCleared reports whether each day of g is proven or cleared.
func (r *reconciliation) isCleared(g *group) bool {
	return !slices.ContainsFunc(g.UnprovenDays, func(day cell.Day) bool { return !r.getFacts(day).IsCleared })
}

// hasExplainedSales reports whether the log has as many sales as the cells, and falls short of them by no more than its
// negative sales.
func (g *group) hasExplainedSales() bool {
	excess := g.Balance.SelectSales()
	for _, effect := range g.NegativeEffects {
		negative := basket.Amount{Cents: min(effect.Sales.Cents, 0), Units: min(effect.Sales.Units, 0)}
		excess.Sales = excess.Sales.Subtract(negative)
	}
	// A negative sale that the cells lack adds to the footfall. One that they have explains nothing.
	return excess.Footfall > 0 && !excess.hasNegativeMeasure()
}

// hasExplainedPaid reports whether the balance of refunds paid is exactly some of the log's negative refunds.
func (g *group) hasExplainedPaid() bool {
	_, found := findZeroSubset(Amounts{}.Subtract(g.Balance), g.NegativeEffects, Amounts.selectPaid)
	return found
}
