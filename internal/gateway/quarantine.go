package gateway

import (
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

const allSlots = 1<<cell.NoSlot - 1

// quarantine holds the transactions that may already be in cells which this gateway adopted without their raw data.
// They never reach the buffer. Only their difference from those cells is released, so nothing is counted twice, and a
// whole replay with control totals is exact. See "Restore" in docs/gateway.md.
type quarantine struct {
	Reason wire.Gap_Reason `json:"reason"`
	// Horizon is a time, in Unix seconds, after which no transaction is in the adopted cells.
	Horizon int64 `json:"horizon"`
	// VoidHorizon is the latest time of a transaction that this disk saved before it had the adopted cells, or 0.
	VoidHorizon int64 `json:"void_horizon,omitempty"`
	// Slots has, by day, a bit for each hour that the adopted cells can contain.
	Slots map[cell.Day]uint64 `json:"slots"`
	// JoinedDays may have exchanged amounts with the day before, so they can only be compared together.
	JoinedDays daySet `json:"joined_days,omitempty"`
	// LastRefundDay is the last day on which a refund in the adopted cells can have been paid.
	LastRefundDay cell.Day `json:"last_refund_day"`
	// Counted sums the adopted cells and the differences released since. Held sums the quarantined transactions.
	Counted dailyTotals `json:"counted"`
	Held    dailyTotals `json:"held"`
	// Margins has an entry for some of the days of Held.
	Margins map[cell.Day]margins `json:"margins,omitempty"`
	// IntactDays are those of which the log had exactly the adopted sums at the restore, so that a later transaction
	// is new. On any other day it may be a replay, which makes the day a gap.
	IntactDays daySet `json:"intact_days,omitempty"`
	// ExpiredDays were adopted with their hours summed.
	ExpiredDays daySet `json:"expired_days,omitempty"`
	// ChangedDays have gained a quarantined transaction since the last run.
	ChangedDays daySet `json:"changed_days,omitempty"`
	// Exposure bounds the transactions that a lost gateway may have sent in versions that the central tier never saved.
	Exposure exposure `json:"exposure,omitzero"`
	// Reserves has the adopted version's reserves that the excess of a whole replay includes.
	Reserves map[cell.Day]lostReserve `json:"reserves,omitempty"`
	// AwaitedRefunds bounds the refunds that the adopted version withheld, until one such refund is on this disk.
	AwaitedRefunds exposure `json:"awaited_refunds,omitzero"`
	// HeldCount counts the transactions quarantined so far.
	HeldCount int64 `json:"held_count"`
	saleDateState
	dependencyState
}

// margins bounds how far the adopted sums can differ from the quarantined ones although those have every transaction.
type margins struct {
	// Negative is the absolute sum of the negative lines, such as coupons, which may have been unreleased.
	Negative cell.Values `json:"negative,omitzero"`
	// Voided is what the sales of voids can add to the adopted sums, if those lack the void or booked it otherwise.
	Voided cell.Values `json:"voided,omitzero"`
	// Unlinked sums the voids that count as refunds only because their original is not on this disk. The lost gateway
	// may have cancelled that original instead, which left no refund in the adopted cells.
	Unlinked basket.Amount `json:"unlinked,omitzero"`
	// UnadoptedCents is the part of Unlinked that is dated after the horizon.
	UnadoptedCents int64 `json:"unadopted_cents,omitempty"`
	// Guessed is the part of Voided's sales whose cancellations arrived after their hours had closed, as in a replay.
	Guessed cell.Values `json:"guessed,omitzero"`
	// Offset is what the cells count, in both sales and refunds, beyond quarantine.Counted. See computeVoidOffset.
	Offset cell.Values `json:"offset,omitzero"`
	// Excess is what quarantine.Counted has gained since Offset was last zero, the shortfall behind Offset included.
	Excess cell.Values `json:"excess,omitzero"`
}

func (m *margins) add(other margins) {
	m.Negative.Add(&other.Negative)
	m.Voided.Add(&other.Voided)
	m.Guessed.Add(&other.Guessed)
	m.Offset.Add(&other.Offset)
	m.Excess.Add(&other.Excess)
	m.Unlinked = m.Unlinked.Add(other.Unlinked)
	m.UnadoptedCents += other.UnadoptedCents
}

// exposure is the transactions of Days that are dated before Before, in Unix seconds.
type exposure struct {
	Days   daySet `json:"days"`
	Before int64  `json:"before"`
}

func (q *quarantine) isExposed(r *record) bool {
	return r.time < q.Exposure.Before && q.Exposure.Days.contains(r.Day)
}

// isTotalOnly reports whether r, which is not quarantined, must leave in a day total. A second fold of an hour that an
// observer has seen could differ from the first by one basket, and an expired day has no hours. q may be nil.
func (q *quarantine) isTotalOnly(r *record) bool {
	return q != nil && (q.isExposed(r) || q.canContain(r) || q.ExpiredDays.contains(r.Day))
}

// joinPostedDays joins the days between which the adopted cells have moved sales, which may be of any hour.
func (q *quarantine) joinPostedDays(ranges []cell.DayRange) {
	for _, days := range ranges {
		q.JoinedDays.add(days.First+1, days.Last)
		q.Slots[days.First], q.Slots[days.Last] = allSlots, allSlots
	}
}

func (q *quarantine) addCell(c *cell.Cell) {
	sales := basket.GetSales(c.Values).ToSales()
	sales[cell.Footfall] = c.Values[cell.Footfall]
	q.Counted.add(c.Day, dayTotals{Sales: sales})
	if c.Slot != cell.NoSlot {
		q.Slots[c.Day] |= 1 << c.Slot
		return
	}
	for day := c.Day; day <= c.LastDay(); day++ {
		q.Slots[day] = allSlots
	}
}

// canContain reports whether the adopted cells can contain r, or the result of r.
func (q *quarantine) canContain(r *record) bool {
	switch {
	case r.kind == kindSale:
		return r.time <= q.Horizon && q.Slots[r.Day]&(1<<r.Slot) != 0
	case r.kind == kindCancellation:
		return true
	case r.kind == kindVoid && r.saleSequence == 0: // A cancellation changes no cell, and so neither bound.
		return r.time <= max(q.Horizon, q.VoidHorizon) || q.isExposed(r)
	}
	return r.time <= q.Horizon && r.Day <= q.LastRefundDay
}

// isOfIntactDay reports whether r is new because the log had all of its day. A record that relinks a return is not:
// the lost gateway may have had the sale, and booked the return on it.
func (q *quarantine) isOfIntactDay(r *record) bool {
	return q.IntactDays.contains(r.Day) && (r.kind != kindReturn || !r.isDerived())
}

// holdIfSuspect quarantines r if the adopted cells may contain it. sale is the sale that r is linked to, or nil.
func (e *engine) holdIfSuspect(r, sale *record) bool {
	held := e.state.Quarantine
	e.addVoidDay(r, sale)
	if awaited := held.AwaitedRefunds; r.kind != kindSale && r.time <= awaited.Before && awaited.Days.contains(r.Day) {
		held.AwaitedRefunds = exposure{}
	}
	isNew := held.isOfIntactDay(r)
	if r.kind == kindCancellation {
		if sale != nil && !held.canContain(sale) || isNew && held.IntactDays.contains(r.saleDay) {
			return false
		}
		e.decideCancellation(r, sale)
	}
	if isNew && r.kind != kindCancellation || !held.canContain(r) {
		return false
	}
	e.addToTotals(held.Held, r)
	held.addMargins(r, sale)
	held.addHeldRefund(r, sale)
	e.addGuessedCancellation(r, sale)
	held.HeldCount++
	e.buffer.RestartIdleTimeout(r.ReceivedAt)
	held.ChangedDays.add(r.Day, r.Day)
	if r.kind == kindCancellation {
		held.ChangedDays.add(r.saleDay, r.saleDay)
		held.discardReserve(r, sale)
	}
	return true
}

// decideCancellation changes void, whose sale the adopted cells can contain, to kindVoid unless the lost gateway
// probably cancelled the sale. It did if it saw the void before the sale's hour closed. Control totals correct a wrong
// guess: see reconcileDays.
func (e *engine) decideCancellation(void, sale *record) {
	held := e.state.Quarantine
	excess := held.computeExcess(held.getJoinedDays(void.saleDay))
	switch {
	case held.IntactDays.contains(void.saleDay):
		void.kind = kindVoid
	case void.time > held.Horizon: // The adopted cells lack the void, so it can cancel only what they lack too.
		if sum := void.sumLines(); excess[cell.Footfall] < 1 || excess[cell.SalesCents] < sum.Cents ||
			excess[cell.Units] < sum.Units {
			void.kind = kindVoid
		}
	case sale != nil && void.ReceivedAt.Unix() >= held.Horizon: // An earlier record is the lost gateway's own.
		_, hourEnd := e.store.Calendar.GetSlotBounds(sale.Day, sale.Slot)
		if isSaleCounted := excess == (cell.Values{}); isSaleCounted || void.time >= hourEnd.Add(privacy.GracePeriod).Unix() {
			void.kind = kindVoid
		} else if void.Day > sale.Day { // A wrong guess changes the sales of one day and the refunds of the other.
			held.JoinedDays.add(sale.Day+1, void.Day)
		}
	}
}

// addMargins adds the margins of r, a quarantined record. sale is the sale that r is linked to, or nil.
func (q *quarantine) addMargins(r, sale *record) {
	var added margins
	day := r.Day
	positive, negative := sumLinesBySign(r.Lines)
	switch {
	case r.kind == kindSale:
		added.Negative = negative.ToSales()
	case r.kind == kindCancellation:
		day, added.Voided = r.saleDay, positive.ToSales()
		added.Voided[cell.Footfall] = 1
	case r.kind != kindReturn:
		added.Negative = negative.ToRefunds()
	}
	if r.kind == kindCancellation || r.kind == kindVoid {
		if sale != nil && len(sale.Lines) > 0 {
			positive, _ = sumLinesBySign(sale.Lines)
		}
		added.Voided[cell.RefundCents], added.Voided[cell.RefundUnits] = positive.Cents, positive.Units
	}
	if r.kind == kindVoid && r.saleSequence == 0 {
		added.Unlinked = r.sumLines()
		if r.time > q.Horizon {
			added.UnadoptedCents = added.Unlinked.Cents
		}
	}
	if added == (margins{}) {
		return
	}
	if q.Margins == nil {
		q.Margins = map[cell.Day]margins{}
	}
	added.add(q.Margins[day])
	if added.Unlinked.Cents <= 0 { // An undo can outlive the raw data of its void, which then has no margin.
		added.Unlinked = basket.Amount{}
	}
	added.UnadoptedCents = max(added.UnadoptedCents, 0)
	q.Margins[day] = added
}

// sumLinesBySign returns, for cents and for units, the sum of the positive values and the absolute sum of the others.
func sumLinesBySign(lines []basket.Line) (positive, negative basket.Amount) {
	for _, line := range lines {
		positive = positive.Add(basket.Amount{Cents: max(line.AmountCents, 0), Units: max(line.Units, 0)})
		negative = negative.Add(basket.Amount{Cents: max(-line.AmountCents, 0), Units: max(-line.Units, 0)})
	}
	return positive, negative
}
