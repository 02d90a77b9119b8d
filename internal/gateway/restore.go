package gateway

import (
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/txlog"
	"github.com/storesum/storesum/internal/wire"
)

const allSlots = 1<<cell.NoSlot - 1

// quarantine holds the transactions that may already be in cells which this gateway adopted without their raw data.
// They never reach the buffer. Only their excess over those cells is released, so nothing is counted twice, and a full
// replay makes the totals exact. See "Restore" in docs/gateway.md.
type quarantine struct {
	Reason wire.Gap_Reason `json:"reason"`
	// Horizon is a time, in Unix seconds, after which no transaction is in the adopted cells.
	Horizon int64 `json:"horizon"`
	// Slots has, by day, a bit for each hour that the adopted cells can contain.
	Slots map[cell.Day]uint64 `json:"slots"`
	// JoinedDays share a span cell with the day before, so they can only be compared together.
	JoinedDays daySet `json:"joined_days,omitempty"`
	// LastRefundDay is the last day on which a refund in the adopted cells can have been paid.
	LastRefundDay cell.Day `json:"last_refund_day"`
	// Counted sums the adopted cells and the excess released since. Held sums the quarantined transactions.
	Counted dailyTotals `json:"counted"`
	Held    dailyTotals `json:"held"`
	// IntactDays are those of which the log had exactly the adopted sums at the restore, so that a later transaction
	// is all excess. On any other day it may be new and hidden by the adopted sums, which makes the day a gap.
	IntactDays daySet `json:"intact_days,omitempty"`
	// ChangedDays have gained a quarantined transaction since the last run.
	ChangedDays daySet `json:"changed_days,omitempty"`
	// Exposure bounds the transactions that a lost gateway may have sent in versions that the central tier never saved.
	Exposure exposure `json:"exposure,omitzero"`
	// HeldCount counts the transactions quarantined so far.
	HeldCount int64 `json:"held_count"`
}

// exposure is the transactions of Days that are dated before Before, in Unix seconds. They leave only as day totals:
// a second fold of an hour that an observer has seen could differ from the first by one basket.
type exposure struct {
	Days   daySet `json:"days"`
	Before int64  `json:"before"`
}

// isExposed accepts a nil quarantine.
func (q *quarantine) isExposed(r *record) bool {
	return q != nil && r.time < q.Exposure.Before && q.Exposure.Days.contains(r.Day)
}

// restoreFromCells continues from the current cells, which are those of the version base, as a gateway that has nothing
// pending, and records the log again. suspectDays become gaps.
func (e *engine) restoreFromCells(base *wire.Summary, reason wire.Gap_Reason, suspectDays daySet) error {
	held := &quarantine{
		Reason: reason, Horizon: base.RecordedThrough,
		Slots: map[cell.Day]uint64{}, Counted: dailyTotals{}, Held: dailyTotals{},
	}
	// What a settle has released must not become pending again.
	wasSettled := e.buffer.GetPendingCount() == 0 && reason == wire.Gap_GATEWAY_REPLACED
	e.buffer, e.state.Recorded, e.state.Magnitude = privacy.NewBuffer(e.catalog, e.store.Code), e.cells.GetTotals(), 0
	e.buffer.AddPostedLate(base.PostedLate)
	held.joinPostedDays(e.buffer.ListPostedRanges())
	if err := e.summarizeCells(held, base); err != nil {
		return err
	}
	e.draft.gaps[reason].addAll(suspectDays)
	if previous := e.state.Quarantine; previous != nil {
		held.Exposure = previous.Exposure
	}
	if reason == wire.Gap_GATEWAY_REPLACED {
		held.Exposure.Days.addAll(e.draft.gaps[reason])
		held.Exposure.Before = e.clock.getStartTime().Unix()
	}
	for _, day := range slices.Sorted(maps.Keys(e.state.Deleted)) {
		totals := e.state.Deleted[day]
		if totals.FirstSale > held.Horizon { // This disk recorded the day offline, after the adopted version.
			e.addUnattributed(cell.DayRange{First: day, Last: day}, totals.Sales)
			totals.Sales = cell.Values{}
		}
		if totals.FirstRefund > held.Horizon {
			e.addUnattributed(cell.DayRange{First: day, Last: day}, totals.Paid.ToRefunds())
			totals.Paid = basket.Amount{}
		}
		held.Held.add(day, totals)
	}
	e.state.Quarantine, e.needsCheckpoint = held, true
	e.state.Received = dailyTotals{}
	maps.Copy(e.state.Received, e.state.Deleted)
	maps.DeleteFunc(e.state.Activity, func(day cell.Day, _ *hourlyCounts) bool { return e.state.Deleted[day].IDSum == 0 })
	e.draft.recordedThrough = base.RecordedThrough
	if err := scanRecords(e.log, txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}, e.applyRecord); err != nil {
		return err
	}
	for day := range held.Held {
		if days := held.getJoinedDays(day); held.computeDeficit(days) == (dayTotals{}) {
			held.IntactDays.add(days.First, days.Last)
		}
	}
	if err := e.adoptCoverage(base); err != nil {
		return err
	}
	return e.runRelease(privacy.RunOptions{IsSettle: wasSettled})
}

// summarizeCells fills in what held needs to know about the current cells.
func (e *engine) summarizeCells(held *quarantine, base *wire.Summary) error {
	unbooked := basket.GetRefunds(e.cells.GetTotals())
	var cellDays daySet // held.Slots also has the days whose sales were all posted to another.
	for _, info := range e.cells.ListDays() {
		cells, err := e.cells.ReadDay(info.Day)
		if err != nil {
			return err
		}
		for _, c := range cells {
			switch c.View {
			case cell.ViewRefundsPaid:
				// A settle can book a refund before the day of its payment, but not before the days joined with it.
				lastDay := held.getJoinedDays(c.LastDay()).Last
				held.Counted.add(lastDay, dayTotals{Paid: basket.GetRefunds(c.Values)})
				held.LastRefundDay, unbooked = max(held.LastRefundDay, lastDay), unbooked.Subtract(basket.GetRefunds(c.Values))
			case cell.ViewPartition:
				held.addCell(&c)
				cellDays.add(c.Day, c.LastDay())
				e.state.Magnitude += max(slices.Max(c.Values[:]), -slices.Min(c.Values[:]))
			}
		}
	}
	if held.Horizon == 0 && len(held.Slots) > 0 {
		held.Horizon = math.MaxInt64
	}
	if !unbooked.IsZero() {
		held.LastRefundDay = e.getDay(min(held.Horizon, e.clock.now.Add(maxFutureTime).Unix()))
		held.Counted.add(held.LastRefundDay, dayTotals{Paid: unbooked})
		// The cells lack the day of payment. A refund stays unbooked while that day is withheld and has no cell.
		paidDays := cell.DayRange{First: held.LastRefundDay, Last: held.LastRefundDay}
		for _, withheld := range newDraft(base).withholding {
			for day := withheld.First; day <= min(withheld.Last, paidDays.First); day++ {
				if !cellDays.contains(day) {
					paidDays.First = day
				}
			}
		}
		if paidDays.First < paidDays.Last {
			held.JoinedDays.add(paidDays.First+1, paidDays.Last) // The refund is counted on one of them, and held on another.
		}
		e.buffer.AddAdoptedRefund(paidDays, unbooked)
	}
	return nil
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
	if c.Span > 0 {
		q.JoinedDays.add(c.Day+1, c.LastDay())
	}
}

func (q *quarantine) canContainSale(sale *record) bool {
	return sale.time <= q.Horizon && q.Slots[sale.Day]&(1<<sale.Slot) != 0
}

// holdIfSuspect quarantines r if the adopted cells may contain it. sale is the sale that r is linked to, or nil.
func (e *engine) holdIfSuspect(r, sale *record) bool {
	held := e.state.Quarantine
	if r.kind == kindCancellation && (sale == nil || held.canContainSale(sale)) {
		// The lost gateway cancelled the sale if it saw the void before the sale's hour closed. A wrong guess changes
		// sales and refunds by the same amount, or leaves the day a gap.
		if r.time > held.Horizon || sale != nil && r.ReceivedAt.Unix() >= held.Horizon && !e.precedesRelease(r, sale) {
			r.kind = kindVoid
		}
	} else if r.kind == kindCancellation {
		return false
	}
	isSuspect := r.kind == kindCancellation || r.time <= held.Horizon && r.Day <= held.LastRefundDay
	if r.kind == kindSale {
		isSuspect = held.canContainSale(r)
	}
	if !isSuspect {
		return false
	}
	e.addToTotals(held.Held, r)
	held.HeldCount++
	// A return without lines only tells the buffer that the store is not idle, so that the excess is not forced out.
	e.buffer.AddReturn(&basket.Transaction{ReceivedAt: r.ReceivedAt}, nil)
	held.ChangedDays.add(r.Day, r.Day)
	if r.kind == kindCancellation {
		held.ChangedDays.add(r.saleDay, r.saleDay)
	}
	return true
}

func (e *engine) precedesRelease(void, sale *record) bool {
	_, hourEnd := e.store.Calendar.GetSlotBounds(sale.Day, sale.Slot)
	return void.time < hourEnd.Add(privacy.GracePeriod).Unix()
}
