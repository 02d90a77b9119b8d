package gateway

// An acked amount falls only if the log has the transactions that the adopted cells counted. This file matches the
// log's records against those cells.

import (
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/link"
)

// matchAdoptedAmounts counts r toward the adopted sales or refunds. sale is the sale that r is linked to, or nil.
func (e *engine) matchAdoptedAmounts(r, sale *link.Record) error {
	current := &e.state.Recovery
	switch {
	case r.Kind == link.KindSale && r.IsDerived():
	case r.Kind == link.KindSale && current.mayHold(r):
		current.AddPossibleSale(r.Day, r.Lines)
	case r.Kind == link.KindSale:
		current.AddNewSale(r.Day)
		// The lost gateway may have rejected this line, even if its day was too old to change.
		if current.IsLogApplied && r.Time <= current.Horizon && e.hasLanes(r.Day) && !current.IsProven(r.Day) {
			current.FlagDay(r.Day)
		}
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
	case isPromptRefund && amount == sale.SumLines():
		current.AddPromptVoid(r.Day, amount, true)
	case r.Kind == link.KindSale:
		current.AddNegativeEffect(r.Day, balance.Amounts{Sales: amount})
	case r.Kind != link.KindCancellation && !r.IsUndo && !r.IsCopy:
		current.AddNegativeEffect(r.Day, balance.Amounts{Paid: amount})
	}
}
