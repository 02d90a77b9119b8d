package gateway

// An acked amount falls only if the log has the transactions that the adopted cells counted. This file matches the
// log's records against those cells.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

// hourlySaleCounts has positive numbers of sales, by day and hour.
type hourlySaleCounts map[cell.Day]map[cell.Slot]int64

func (h hourlySaleCounts) addSales(day cell.Day, slot cell.Slot, count int64) {
	if h[day] == nil {
		h[day] = map[cell.Slot]int64{}
	}
	h[day][slot] += count
}

func (h hourlySaleCounts) removeSale(day cell.Day, slot cell.Slot) {
	if h[day][slot] > 1 {
		h[day][slot]--
		return
	}
	delete(h[day], slot)
	if len(h[day]) == 0 {
		delete(h, day)
	}
}

// requireHourlySales sets recovery.UnmatchedSales to the footfall of the hourly cells that the lanes can replay. An
// outbox repeats each time exactly, so a withheld or cancelled sale of another hour must not stand for a lost one.
func (e *engine) requireHourlySales() error {
	unmatched, firstDay, outdatedDays := hourlySaleCounts{}, e.getReplayStart(), e.listPossiblyOutdatedDays()
	for _, info := range e.cells.ListDays() {
		if info.Day < firstDay || !e.hasLanes(info.Day) || outdatedDays.contains(info.Day) {
			continue
		}
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		for _, c := range cells {
			if c.View == cell.ViewPartition && c.Slot != cell.NoSlot && c.Values[cell.Footfall] > 0 {
				unmatched.addSales(c.Day, c.Slot, c.Values[cell.Footfall])
			}
		}
	}
	e.state.Recovery.UnmatchedSales = unmatched
	return nil
}

// matchAdoptedAmounts counts r toward the adopted sales or refunds. sale is the sale that r is linked to, or nil.
func (e *engine) matchAdoptedAmounts(r, sale *link.Record) error {
	current := &e.state.Recovery
	switch {
	case r.Kind == link.KindSale && r.IsDerived():
	case r.Kind == link.KindSale && current.mayHold(r):
		current.UnmatchedSales.removeSale(r.Day, r.Slot)
		current.AddPossibleSale(r.Day, r.Lines)
	case r.Kind == link.KindSale:
		current.AddNewSale(r.Day)
	case !current.mayHold(r) || r.IsUndo || r.IsCopy && !r.ReplacesLost:
	case r.Kind == link.KindReturn || r.Kind == link.KindReturnVoid || r.HasOwnLines():
		current.AddPossibleRefund(r.Day, r.SumLines(), false)
	case r.Kind == link.KindCancellation:
		current.AddPossibleRefund(r.Day, r.SumLines(), true)
	case len(r.Lines) > 0: // It refunded its whole sale until the returns of that arrived.
		cents := r.SumLines().Cents
		if sale != nil {
			cents = max(cents, sale.SumLines().Cents)
		}
		current.AddPossibleRefund(r.Day, basket.Amount{Cents: cents}, false)
	default: // It may have been a refund before its original, or an earlier void of that, arrived.
		original, err := e.links.FindOriginal(r.OriginalID)
		if original == nil {
			return err
		}
		current.AddPossibleRefund(r.Day, original.SumLines(), original.Kind == link.KindSale && original.Day == r.Day)
	}
	return nil
}

// describeBalanceRecord tells the ledger of r, which has entered the balance, if it can explain a negative correction.
func (e *engine) describeBalanceRecord(r, sale *link.Record) {
	current, amount := &e.state.Recovery, r.SumLines()
	isPromptRefund := r.Kind == link.KindVoid && sale != nil && current.mayHold(sale) && e.links.IsPromptVoid(r, sale)
	switch negated := (basket.Amount{}).Subtract(amount); {
	case r.Kind == link.KindCancellation && sale != nil:
		current.AddPromptVoid(r.SaleDay, amount, false)
	case r.Kind == link.KindSale && r.IsUndo:
		current.RemovePromptVoid(r.Day, amount, false)
	case isPromptRefund && r.IsUndo:
		current.RemovePromptVoid(r.Day, negated, true)
	case isPromptRefund && amount == sale.SumLines() && linkStore{e}.WasRefunded(r, sale):
		current.AddRefundedVoid(r.Day, amount)
	case isPromptRefund && amount == sale.SumLines():
		current.AddPromptVoid(r.Day, amount, true)
	case r.Kind == link.KindSale:
		current.AddNegativeEffect(r.Day, balance.Amounts{Sales: amount})
	case r.Kind != link.KindCancellation && !r.IsUndo && !r.IsCopy:
		current.AddNegativeEffect(r.Day, balance.Amounts{Paid: amount})
	}
}

// isVerifiedDayReplayed reports whether the lanes have claimed all of day but their downtimes, and the adopted version
// had no doubt about those. Its writer then had control totals, which the replay need not repeat.
func (e *engine) isVerifiedDayReplayed(day cell.Day) bool {
	lanes := &e.state.Lanes
	start, end := e.store.Calendar.GetDayBounds(day)
	return lanes.CoveredDays.contains(day) && day >= lanes.ReplayStart && e.hasLanes(day) &&
		!slices.ContainsFunc(e.store.Lanes, func(listed chain.Lane) bool {
			return listed.IsExpected(day) && !lanes.Cursors[listed.ID].IncludeDowntimes().Covers(start, end)
		})
}
