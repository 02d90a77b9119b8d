package balance

// Evidence shows that the log equals some record of the tills. That record can lack what the adopted cells counted: an
// import, a till, or the hours since a backup. So it proves a group only if the log also accounts for those cells.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// requirement is the part of a group that compares its log with its adopted cells. No correction changes it.
type requirement struct {
	// MinSaleCount is the number of sales that the days are known to have had.
	MinSaleCount int64 `json:"min_sale_count,omitempty"`
	// UnmatchedSales is the adopted sales, minus the positive lines of the sales of the log that they can hold.
	UnmatchedSales basket.Amount `json:"unmatched_sales,omitzero"`
	// UnmatchedPaidCents is the adopted refunds paid, minus the most that the log's refunds can have added to them.
	UnmatchedPaidCents int64 `json:"unmatched_paid_cents,omitempty"`
	// CancellableCents is the most that the log's voids of same-day sales can have added besides.
	CancellableCents int64 `json:"cancellable_cents,omitempty"`
	// PaidAmounts are the log's refunds paid. They describe single records, and are kept only until the group is proven
	// or a record is deleted.
	PaidAmounts []basket.Amount `json:"paid_amounts,omitempty"`
	// Excess is the effects of the log minus the adopted amounts.
	Excess Amounts `json:"excess,omitzero"`
	Shortfall
}

// Shortfall is what the log lacks of the adopted cells of a group although each of its days has evidence.
type Shortfall struct {
	SaleCount int64         `json:"lacking_sale_count,omitempty"`
	Sales     basket.Amount `json:"lacking_sales,omitzero"`
	PaidCents int64         `json:"lacking_paid_cents,omitempty"`
}

// RequireSales makes the ledger refuse evidence for the group of day unless the log has saleCount more sales of it.
func (l *Ledger) RequireSales(day cell.Day, saleCount int64) {
	l.ensureGroup(day).MinSaleCount += saleCount
}

// RequireSalesAmount is RequireSales for cents and units.
func (l *Ledger) RequireSalesAmount(day cell.Day, amount basket.Amount) {
	g := l.ensureGroup(day)
	g.UnmatchedSales = g.UnmatchedSales.Add(amount)
}

// AddPossibleSale records that the adopted cells may have any of lines, of a sale of day, even if it is cancelled.
func (l *Ledger) AddPossibleSale(day cell.Day, lines []basket.Line) {
	if g := l.findGroup(day); g != nil {
		for _, line := range lines {
			g.UnmatchedSales.Cents = max(g.UnmatchedSales.Cents-max(line.AmountCents, 0), 0)
			g.UnmatchedSales.Units = max(g.UnmatchedSales.Units-max(line.Units, 0), 0)
		}
	}
}

// GetMinSaleCount returns the number of sales that the group of day is known to have had.
func (l *Ledger) GetMinSaleCount(day cell.Day) int64 {
	if g := l.findGroup(day); g != nil {
		return g.MinSaleCount
	}
	return 0
}

// AddNewSale records a sale of day that the adopted cells cannot hold, so that it stands for none of theirs.
func (l *Ledger) AddNewSale(day cell.Day) {
	if g := l.findGroup(day); g != nil && g.MinSaleCount > 0 {
		g.MinSaleCount++
	}
}

// RequireRefunds makes the ledger refuse evidence for the group of day unless the log can have paid cents more on it.
func (l *Ledger) RequireRefunds(day cell.Day, cents int64) {
	l.ensureGroup(day).UnmatchedPaidCents += cents
}

// AddPossibleRefund records that the adopted cells may have paid amount on day for a record of the log, even if a void
// has reversed or replaced that refund since. isCancellable is set for the void of a sale of the same day.
func (l *Ledger) AddPossibleRefund(day cell.Day, amount basket.Amount, isCancellable bool) {
	switch g, cents := l.findGroup(day), amount.Cents; {
	case g == nil || g.UnmatchedPaidCents <= 0:
	case isCancellable:
		g.CancellableCents += max(cents, 0)
	default:
		g.UnmatchedPaidCents -= max(cents, 0)
	}
}

// GetShortfall returns the amounts for whose lack the evidence of the group of day was refused.
func (l *Ledger) GetShortfall(day cell.Day) Shortfall {
	if g := l.findGroup(day); g != nil {
		return g.Shortfall
	}
	return Shortfall{}
}

func (r *reconciliation) applyEvidence(g *group) {
	hasEvidence := func(day cell.Day) bool { return r.getFacts(day).HasEvidence }
	g.Shortfall = Shortfall{}
	if !slices.ContainsFunc(g.UnprovenDays, hasEvidence) {
		return
	}
	remaining := slices.DeleteFunc(slices.Clone(g.UnprovenDays), hasEvidence)
	if len(remaining) == 0 {
		g.Shortfall = r.findShortfall(g)
	}
	if g.Shortfall == (Shortfall{}) {
		g.UnprovenDays, r.hasChanged = remaining, true
	}
}

func (r *reconciliation) findShortfall(g *group) Shortfall {
	saleCount, paidCents := g.MinSaleCount, g.UnmatchedPaidCents-g.CancellableCents
	sales := basket.Amount{Cents: max(g.UnmatchedSales.Cents, 0), Units: max(g.UnmatchedSales.Units, 0)}
	for _, day := range g.Days {
		facts := r.getFacts(day)
		saleCount -= facts.SaleCount
		if facts.HasTotals { // An export can count units in another way than the till.
			sales.Units = 0
		}
		if facts.HasUnlinkedVoid { // No correction of the refunds paid leaves while that void awaits its original.
			paidCents = 0
		}
	}
	return Shortfall{SaleCount: max(saleCount, 0), Sales: sales, PaidCents: max(paidCents, 0)}
}

// listRefundRemovals returns, for each refund of the log, what the adopted cells lack if it is new to them.
func (g *group) listRefundRemovals() (removals []Amounts) {
	for _, amount := range g.PaidAmounts {
		removals = append(removals, Amounts{}.Subtract(Amounts{Paid: amount}))
	}
	return removals
}

func (r *reconciliation) forgetRefundAmounts(g *group) {
	r.hasChanged = r.hasChanged || len(g.PaidAmounts) > 0
	g.PaidAmounts = nil
}
