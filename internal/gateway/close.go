package gateway

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// ControlTotals are the tills' own totals of one business day. A nil field is not compared. They never leave the store.
type ControlTotals struct {
	SalesCents  *int64 `json:"sales_cents,omitempty"`
	RefundCents *int64 `json:"refund_cents,omitempty"` // By the day of the return.
	Footfall    *int64 `json:"footfall,omitempty"`
}

// findDifferences returns, for each field that differs, the control total minus the sum of the day's transactions. A
// till cannot know how the gateway booked a void, so the result is for the way of counting voids with the fewest
// differing fields.
func (c ControlTotals) findDifferences(received dayTotals) (fewest map[string]int64) {
	fields := map[string]*int64{"sales_cents": c.SalesCents, "refund_cents": c.RefundCents, "footfall": c.Footfall}
	for _, view := range received.listTillViews() {
		differences := map[string]int64{}
		for name, sum := range map[string]int64{
			"sales_cents": view.sales.Cents, "refund_cents": view.refundCents, "footfall": view.sales.Count,
		} {
			if control := fields[name]; control != nil && *control != sum {
				differences[name] = *control - sum
			}
		}
		if len(differences) == 0 {
			return nil
		}
		if fewest == nil || len(differences) < len(fewest) {
			fewest = differences
		}
	}
	return fewest
}

func (c ControlTotals) agreeWith(received dayTotals) bool { return c.findDifferences(received) == nil }

// DayClose is the result of CloseDay.
type DayClose struct {
	Version uint64 `json:"version"`
	// HasMismatch is set if the day is a gap because its control totals differ from its transactions.
	HasMismatch bool `json:"control_total_mismatch"`
	// DifferingFields holds the sorted keys of Differences, which is the result of ControlTotals.findDifferences.
	DifferingFields []string         `json:"differing_fields,omitempty"`
	Differences     map[string]int64 `json:"differences,omitempty"`
}

// CloseDay closes a business day that has ended, without waiting for its late window. Each field of totals that is
// set replaces that field of the day's earlier control totals.
func (g *Gateway) CloseDay(day cell.Day, totals ControlTotals) (result DayClose, err error) {
	// The mismatch is listed before the close, so no version shows the day as complete.
	if _, err := g.updateState(func(e *engine) error { return e.prepareClose(day, totals) }); err != nil {
		return result, err
	}
	if _, err := g.closeDay(day); err != nil {
		return result, err
	}
	err = g.readState(func(e *engine) error {
		result.Version = e.summary.Version
		result.HasMismatch = e.draft.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day)
		result.Differences = e.state.ControlTotals[day].findDifferences(e.state.Received[day])
		result.DifferingFields = slices.Sorted(maps.Keys(result.Differences))
		return nil
	})
	return result, err
}

func (e *engine) prepareClose(day cell.Day, totals ControlTotals) error {
	now := e.clock.readTime().now
	if _, dayEnd := e.store.Calendar.GetDayBounds(day); now.Before(dayEnd) {
		return refusal.New(refusal.Conflict, "business day %s ends at %s, and the gateway's clock shows %s",
			day, dayEnd.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	if totals == (ControlTotals{}) {
		return nil
	}
	earlier := e.state.ControlTotals[day]
	totals = ControlTotals{cmp.Or(totals.SalesCents, earlier.SalesCents),
		cmp.Or(totals.RefundCents, earlier.RefundCents), cmp.Or(totals.Footfall, earlier.Footfall)}
	e.state.ControlTotals[day] = totals
	e.needsCheckpoint = true
	if !totals.agreeWith(e.state.Received[day]) {
		e.draft.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].add(day, day)
	}
	return nil
}

// checkControlTotals lists the days whose control totals differ now, and no others. Totals that agree are kept, since
// a later transaction can change their day. Equal sales also show that no sale went to a second gateway, and that a day
// without transactions had none.
func (e *engine) checkControlTotals() {
	for day, totals := range e.state.ControlTotals {
		if !totals.agreeWith(e.state.Received[day]) {
			e.draft.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].add(day, day)
			continue
		}
		e.draft.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].remove(day, day)
		if totals.SalesCents != nil {
			e.draft.gaps[wire.Gap_SECOND_GATEWAY].remove(day, day)
			e.state.ConfirmedDays.add(day, day)
		}
	}
}
