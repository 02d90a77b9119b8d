package gateway

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire"
)

// ControlTotals are the tills' own totals of one business day. A nil field is not compared. They never leave the store.
type ControlTotals struct {
	SalesCents  *int64 `json:"sales_cents,omitempty"`
	RefundCents *int64 `json:"refund_cents,omitempty"` // By the day of the return.
	Footfall    *int64 `json:"footfall,omitempty"`
	// TransactionCount counts the sales, returns and voids that are dated on the day.
	TransactionCount *int64 `json:"transaction_count,omitempty"`
}

// canVerify reports whether agreement with c shows that a day is whole.
func (c ControlTotals) canVerify() bool {
	return c.TransactionCount != nil || c.SalesCents != nil && c.RefundCents != nil
}

// findDifferences returns, for each field that differs, the control total minus the sum of the day's transactions. A
// till cannot know how the gateway booked a void, so the result is for the way of counting voids with the fewest
// differing fields.
func (c ControlTotals) findDifferences(received dayTotals) (fewest map[string]int64) {
	fields := map[string]*int64{"sales_cents": c.SalesCents, "refund_cents": c.RefundCents, "footfall": c.Footfall}
	for _, candidate := range received.listTillTotals() {
		differences := map[string]int64{}
		for name, sum := range map[string]int64{
			"sales_cents": candidate.sales.Cents, "refund_cents": candidate.refundCents, "footfall": candidate.sales.Count,
		} {
			if control := fields[name]; control != nil && *control != sum {
				differences[name] = *control - sum
			}
		}
		if count := c.TransactionCount; count != nil && *count != received.TransactionCount && !received.LacksCount {
			differences["transaction_count"] = *count - received.TransactionCount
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

// maxRemoteTotalsCount is how often in one day remote callers can change the control totals of one date. Each reply
// tells whether a guess equals the recorded total, which includes the withheld sales.
const maxRemoteTotalsCount = 3

// remoteTotalsLog counts, by date, the changes that remote callers have made to control totals on Day.
type remoteTotalsLog struct {
	Day    cell.Day         `json:"day"`
	Counts map[cell.Day]int `json:"counts"`
}

func (l *remoteTotalsLog) countChange(today, day cell.Day) error {
	if today > l.Day || l.Counts == nil {
		*l = remoteTotalsLog{today, map[cell.Day]int{}}
	}
	if l.Counts[day] >= maxRemoteTotalsCount {
		return refusal.New(refusal.Conflict, "the control totals of %s have been changed %d times today; "+
			"send them from the store's machine, or on the next business day", day, maxRemoteTotalsCount)
	}
	l.Counts[day]++
	return nil
}

// DayClose is the result of CloseDay.
type DayClose struct {
	Version uint64 `json:"version"`
	// HasMismatch is set if the day is a gap because its control totals differ from its transactions.
	HasMismatch bool `json:"control_total_mismatch"`
	// DifferingFields holds the sorted keys of Differences, which is the result of ControlTotals.findDifferences.
	DifferingFields []string         `json:"differing_fields,omitempty"`
	Differences     map[string]int64 `json:"differences,omitempty"`
}

// CloseOptions says who closes a day.
type CloseOptions struct {
	IsCallerLocal bool
}

// CloseDay closes a business day that has ended, without waiting for its late window. Each field of totals that is
// set replaces that field of the day's earlier control totals. The totals, the count of remote changes and the close
// are one commit, so no version shows a mismatched day as complete, and no reply precedes its count.
func (g *Gateway) CloseDay(day cell.Day, totals ControlTotals, options CloseOptions) (result DayClose, err error) {
	result.Version, err = g.updateState(func(e *engine) error {
		if err := e.prepareClose(day, totals, options.IsCallerLocal); err != nil {
			return err
		}
		if totals.SalesCents != nil || totals.Footfall != nil { // If they differ, the day is a gap for that reason.
			e.state.ExplainedDays.add(day, day)
		}
		err := e.runRelease(privacy.RunOptions{CloseDay: &day})
		result.Differences = e.findControlDifferences(day, e.countWaitingVoids()[day])
		return err
	})
	result.HasMismatch, result.DifferingFields = result.Differences != nil, slices.Sorted(maps.Keys(result.Differences))
	if !options.IsCallerLocal {
		result.Differences = nil // They would reveal the recorded totals.
	}
	return result, err
}

func (e *engine) prepareClose(day cell.Day, totals ControlTotals, isCallerLocal bool) error {
	now := e.clock.readTime().now
	if _, dayEnd := e.store.Calendar.GetDayBounds(day); now.Before(dayEnd) {
		return refusal.New(refusal.Conflict, "business day %s ends at %s, and the gateway's clock shows %s",
			day, dayEnd.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
	earlier, sent := e.state.ControlTotals[day], totals
	totals = ControlTotals{cmp.Or(totals.SalesCents, earlier.SalesCents),
		cmp.Or(totals.RefundCents, earlier.RefundCents), cmp.Or(totals.Footfall, earlier.Footfall),
		cmp.Or(totals.TransactionCount, earlier.TransactionCount)}
	if !reflect.DeepEqual(totals, earlier) {
		if !isCallerLocal {
			if err := e.state.RemoteTotals.countChange(e.getDay(now.Unix()), day); err != nil {
				return err
			}
		}
		e.state.ControlTotals[day] = totals
	}
	e.rejected.acceptControlTotals(day, sent)
	return nil
}

// findControlDifferences is compareControlTotals, but totals with fewer sales than adopted cells have differ too.
func (e *engine) findControlDifferences(day cell.Day, waitingVoidCount int64) map[string]int64 {
	if count := e.state.Recovery.CountLackingSales(day); count > 0 {
		return map[string]int64{"footfall": -count}
	}
	return e.compareControlTotals(day, waitingVoidCount)
}

// compareControlTotals compares the control totals of day with this disk's own transactions. The tills' count may
// include the waitingVoidCount voids of the day that lack only their originals.
func (e *engine) compareControlTotals(day cell.Day, waitingVoidCount int64) map[string]int64 {
	totals, received := e.state.ControlTotals[day], e.state.Received[day]
	waitingVoidCount += received.EvictedVoidCount
	if count := totals.TransactionCount; count != nil && *count == received.TransactionCount+waitingVoidCount {
		received.TransactionCount = *count
	}
	return totals.findDifferences(received)
}

// checkControlTotals lists the days whose control totals differ now, and no others, and finds the verified days. Totals
// that agree are kept, since a later transaction can change their day.
func (e *engine) checkControlTotals() {
	var verified daySet
	waitingVoidCounts := e.countWaitingVoids()
	mismatched := &e.draft.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH]
	for day, totals := range e.state.ControlTotals {
		if e.findControlDifferences(day, waitingVoidCounts[day]) != nil {
			mismatched.add(day, day)
			continue
		}
		mismatched.remove(day, day)
		if totals.canVerify() && e.state.Recovery.IsProven(day) {
			verified.add(day, day)
		}
	}
	if !slices.Equal(verified, e.state.VerifiedDays) {
		e.state.VerifiedDays, e.needsCheckpoint = verified, true
	}
}
