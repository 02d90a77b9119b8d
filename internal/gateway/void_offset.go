package gateway

// A replay guesses whether a void cancelled its sale. If the lost gateway had released that sale, the quarantined sums
// fall short of the adopted ones. Counting the void as a refund instead adds one amount to both sales and refunds,
// which gives the replay's net sales and lowers no adopted sum.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// addGuessedCancellation notes r, a quarantined record, if it is a cancellation that arrived after its sale's hour had
// closed. Only a settle releases a sale earlier.
func (e *engine) addGuessedCancellation(r, sale *record) {
	if r.kind != kindCancellation || sale == nil {
		return
	}
	_, hourEnd := e.store.Calendar.GetSlotBounds(sale.Day, sale.Slot)
	if r.ReceivedAt.After(hourEnd.Add(privacy.GracePeriod)) {
		positive, _ := sumLinesBySign(r.Lines)
		guessed := positive.ToSales()
		guessed[cell.Footfall] = 1
		margin := e.state.Quarantine.Margins[r.saleDay]
		margin.Guessed.Add(&guessed)
		e.state.Quarantine.Margins[r.saleDay] = margin
		if r.Day > r.saleDay { // The adopted cells may have its refund on the void's day.
			e.state.Quarantine.JoinedDays.add(r.saleDay+1, r.Day)
		}
	}
}

// explainsShortfall reports whether none of measures of excess is further below zero than m.Negative allows.
func (m *margins) explainsShortfall(excess cell.Values, measures ...cell.Measure) bool {
	for _, measure := range measures {
		if excess[measure] < -m.Negative[measure] {
			return false
		}
	}
	return true
}

// computeVoidOffset returns the least of the guessed cancellations that, counted as sales and refunds, ends the
// shortfall of excess and m.Excess together, or false if they do not explain it. The result replaces m.Offset, since
// the shortfall behind that may have been a part of the replay that has arrived since.
func (m margins) computeVoidOffset(excess cell.Values) (cell.Values, bool) {
	measures := []cell.Measure{cell.SalesCents, cell.Units, cell.Footfall, cell.RefundCents, cell.RefundUnits}
	excess.Add(&m.Excess)
	if m.explainsShortfall(excess, measures...) {
		return cell.Values{}, true
	}
	limitShortfall := func(measure cell.Measure, lowestExcess int64) int64 {
		return max(min(-lowestExcess, m.Guessed[measure]), 0)
	}
	amount := basket.Amount{
		Cents: limitShortfall(cell.SalesCents, min(excess[cell.SalesCents], excess[cell.RefundCents])),
		Units: limitShortfall(cell.Units, min(excess[cell.Units], excess[cell.RefundUnits])),
	}
	offset := amount.ToSales()
	offset[cell.RefundCents], offset[cell.RefundUnits] = amount.Cents, amount.Units
	offset[cell.Footfall] = limitShortfall(cell.Footfall, excess[cell.Footfall])
	m.Negative.Add(&offset)
	return offset, m.explainsShortfall(excess, measures...)
}

// differsOnlyByVoidBooking reports whether excess lacks baskets, and equal amounts of sales and refunds.
func differsOnlyByVoidBooking(excess cell.Values) bool {
	return excess[cell.Footfall] < 0 && basket.GetSales(excess) == basket.GetRefunds(excess)
}

// setVoidOffset replaces the sums of margins.Offset and margins.Excess over days.
func (q *quarantine) setVoidOffset(days cell.DayRange, offset, excess cell.Values) {
	for day := days.First; day <= days.Last; day++ {
		if margin, exists := q.Margins[day]; exists {
			margin.Offset, margin.Excess = cell.Values{}, cell.Values{}
			q.Margins[day] = margin
		}
	}
	if offset != (cell.Values{}) {
		margin := q.Margins[days.Last]
		margin.Offset, margin.Excess = offset, excess
		q.Margins[days.Last] = margin
	}
}

// mayHaveLostVoidEffects reports whether log damage may have lost the refund of a deleted sale. No replay restores
// that, so the shortfall is no wrong guess.
func (e *engine) mayHaveLostVoidEffects(held *quarantine) bool {
	return held.Reason == wire.Gap_DAMAGED_LOG && len(e.state.Deleted) > 0
}

// differsByDeletedVoids reports whether excess only shows that the cells of days count, as sales and refunds, some
// cancellations whose raw data is deleted. Those have no margins.
func (e *engine) differsByDeletedVoids(days cell.DayRange, excess cell.Values) bool {
	var cancelled voidTotals
	for day := days.First; day <= days.Last; day++ {
		cancelled.add(e.state.Deleted[day].Cancellations)
	}
	return basket.GetSales(excess) == basket.GetRefunds(excess) && slices.Max(excess[:]) <= 0 &&
		excess[cell.SalesCents] >= -cancelled.Cents && excess[cell.Footfall] >= -cancelled.Count && cancelled.Count > 0
}
