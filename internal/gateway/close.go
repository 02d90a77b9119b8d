package gateway

import (
	"encoding/json"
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
	// Units are those of the sales, before returns.
	Units *int64 `json:"units,omitempty"`
}

// listFields returns the sorted names of the fields that are set.
func (c ControlTotals) listFields() []string {
	var fields map[string]int64
	encoded, _ := json.Marshal(c) // Integers always encode.
	_ = json.Unmarshal(encoded, &fields)
	return slices.Sorted(maps.Keys(fields))
}

// canVerify reports whether agreement with c shows that a day is whole.
func (c ControlTotals) canVerify() bool {
	return c.TransactionCount != nil || c.SalesCents != nil && c.RefundCents != nil
}

// findDifferences returns, for each field that differs, the control total minus the sum of the day's transactions. A
// till cannot know how the gateway booked a void, so the result is for the way of counting voids with the fewest
// differing fields. If either sales_cents or refund_cents can be the one that differs, it is refund_cents, which flags
// earlier days too.
func (c ControlTotals) findDifferences(received dayTotals) (fewest map[string]int64) {
	fields := map[string]*int64{
		"sales_cents": c.SalesCents, "refund_cents": c.RefundCents, "footfall": c.Footfall, "units": c.Units,
	}
	for _, candidate := range received.listTillTotals() {
		differences := map[string]int64{}
		for name, sum := range map[string]int64{
			"sales_cents": candidate.sales.Cents, "refund_cents": candidate.refundCents, "footfall": candidate.sales.Count,
			"units": candidate.sales.Units,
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
		isRefundAlternative := differences["sales_cents"] == 0 && differences["refund_cents"] != 0 &&
			fewest["sales_cents"] != 0 && fewest["refund_cents"] == 0
		if fewest == nil || len(differences) < len(fewest) || len(differences) == len(fewest) && isRefundAlternative {
			fewest = differences
		}
	}
	return fewest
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
	// ForcesRun makes a remote close run a release even if it changes nothing, as an import of closed days needs. That
	// shows when a late sale arrives, so it is for the admin token only.
	ForcesRun bool
	// AssertedDays have totals that are an import's own sums.
	AssertedDays []cell.Day
}

// CloseDay is CloseDays for one day.
func (g *Gateway) CloseDay(day cell.Day, totals ControlTotals, options CloseOptions) (DayClose, error) {
	results, err := g.CloseDays(map[cell.Day]ControlTotals{day: totals}, options)
	return results[day], err
}

// CloseDays closes business days that have ended, without waiting for their late windows. Each field of a day's totals
// that is set replaces that field of its earlier control totals. The totals, the count of remote changes and the closes
// are one release and one commit, so no version shows a mismatched day as complete, and no reply precedes its count.
func (g *Gateway) CloseDays(totals map[cell.Day]ControlTotals, options CloseOptions) (map[cell.Day]DayClose, error) {
	days, results := slices.Sorted(maps.Keys(totals)), map[cell.Day]DayClose{}
	version, err := g.updateState(func(e *engine) error {
		comparedDays, err := e.prepareCloses(days, totals, options)
		// Totals past the limit need a release too, which can start a mismatch, or the reply could deny one.
		needsRun := func(day cell.Day) bool { return !e.buffer.HasClosed(day) || totals[day] != ControlTotals{} }
		switch {
		case err != nil:
			return err
		case options.IsCallerLocal:
			err = e.runRelease(privacy.RunOptions{CloseDays: days})
		case options.ForcesRun || len(comparedDays) > 0 || slices.ContainsFunc(days, needsRun):
			err = e.runRemoteRelease(privacy.RunOptions{CloseDays: days}, comparedDays)
		}
		waitingVoidCounts := e.countWaitingVoids()
		for _, day := range days {
			result := DayClose{HasMismatch: e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day)}
			if comparedDays.contains(day) {
				fields := e.findControlDifferences(day, waitingVoidCounts[day])
				result = DayClose{HasMismatch: fields != nil, DifferingFields: slices.Sorted(maps.Keys(fields))}
				if options.IsCallerLocal { // The differences reveal the recorded totals.
					result.Differences = fields
				}
			} else if result.HasMismatch { // Callers take an empty list for agreement, and any of these may differ.
				result.DifferingFields = e.state.ControlTotals[day].listFields()
			}
			results[day] = result
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for day, result := range results {
		result.Version = version
		results[day] = result
	}
	return results, nil
}

// prepareCloses stores the sent totals of days, and returns the days whose totals the caller may have compared now. A
// refusal is not rolled back, so every check precedes the first change.
func (e *engine) prepareCloses(
	days []cell.Day, sent map[cell.Day]ControlTotals, options CloseOptions,
) (comparedDays daySet, err error) {
	isCallerLocal, asserted := options.IsCallerLocal, map[cell.Day]ControlTotals{}
	now := e.clock.readTime().now
	today, changed := e.getDay(now.Unix()), map[cell.Day]ControlTotals{}
	for _, day := range days {
		if _, dayEnd := e.store.Calendar.GetDayBounds(day); now.Before(dayEnd) {
			return nil, refusal.New(refusal.Conflict, "business day %s ends at %s, and the gateway's clock shows %s",
				day, dayEnd.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
		}
		var totals ControlTotals
		totals, asserted[day] = e.mergeTotals(day, sent[day], slices.Contains(options.AssertedDays, day))
		if reflect.DeepEqual(totals, e.state.ControlTotals[day]) {
			continue
		}
		if err := e.state.RemoteTotals.checkLimit(today, day); err != nil && !isCallerLocal {
			return nil, err
		}
		changed[day] = totals
	}
	maps.Copy(e.state.ControlTotals, changed)
	e.extendRecordingByZeros()
	for _, day := range days {
		e.state.setAssertedTotals(day, asserted[day])
		_, isChanged := changed[day]
		if isChanged {
			e.state.UnmatchedRefundDays.add(day, day)
		}
		_, hasTotals := e.state.ControlTotals[day]
		if isCallerLocal || hasTotals && e.state.RemoteTotals.countComparison(today, day, isChanged) {
			comparedDays.add(day, day)
		}
		e.needsCheckpoint = e.needsCheckpoint || hasTotals
		// A relay repeats a close by itself, which is no evidence about the receipts that have followed the first one.
		if isChanged || isCallerLocal || options.ForcesRun || !e.mayHoldReceipts(day) {
			e.rejected.acceptControlTotals(day, sent[day])
		}
		if sent[day] != (ControlTotals{}) {
			e.state.Recovery.OutdatedTotalDays.remove(day, day)
		}
		if sent[day].SalesCents != nil || sent[day].Footfall != nil { // If they differ, the day is a gap for that reason.
			e.state.ExplainedDays.add(day, day)
		}
	}
	return comparedDays, e.retryHeldReceipts(slices.Sorted(maps.Keys(changed)))
}

// findControlDifferences is compareControlTotals, but totals below the adopted sales or refunds differ too.
func (e *engine) findControlDifferences(day cell.Day, waitingVoidCount int64) map[string]int64 {
	switch shortfall := e.state.Recovery.GetShortfall(day); {
	case shortfall.SaleCount > 0:
		return map[string]int64{"footfall": -shortfall.SaleCount}
	case shortfall.Sales.Cents > 0:
		return map[string]int64{"sales_cents": -shortfall.Sales.Cents}
	case shortfall.PaidCents > 0:
		return map[string]int64{"refund_cents": -shortfall.PaidCents}
	}
	return e.compareControlTotals(day, waitingVoidCount)
}

// compareControlTotals compares the control totals of day with this disk's own transactions. The tills' count may
// include the waitingVoidCount voids of the day that lack only their originals.
func (e *engine) compareControlTotals(day cell.Day, waitingVoidCount int64) map[string]int64 {
	totals, received := e.state.ControlTotals[day], e.state.Received[day]
	withWaiting := received.TransactionCount + waitingVoidCount
	count := totals.TransactionCount
	if count != nil && (*count == withWaiting || *count == withWaiting+received.EvictedVoidCount) {
		// On a replay's first days, a void lacks its sale, and so its amount. The ledger treats that day as dependent.
		lacksOriginals := day-cell.Day(e.catalog.CorrectionWindowDays) <= e.state.Recovery.FindLastUnprovenDay()
		if *count > received.TransactionCount && lacksOriginals {
			totals.RefundCents = nil
		}
		received.TransactionCount = *count
	}
	return totals.findDifferences(received)
}

// checkControlTotals lists the days whose control totals differ now, and no others, and finds the verified days. Totals
// that agree are kept, since a later transaction can change their day.
func (e *engine) checkControlTotals() {
	var verified daySet
	waitingVoidCounts := e.countWaitingVoids()
	mismatched := &e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH]
	for day := range mismatched.subtract(e.state.LostMismatchDays).iterateDays {
		if _, hasTotals := e.state.ControlTotals[day]; !hasTotals {
			e.state.LostMismatchDays.add(day, day)
			e.needsCheckpoint = true
		}
	}
	for day, totals := range e.state.ControlTotals {
		if e.state.RemoteTotals.keptMismatches.contains(day) || e.findControlDifferences(day, waitingVoidCounts[day]) != nil {
			mismatched.add(day, day)
			continue
		}
		if totals.canVerify() {
			e.state.LostMismatchDays.remove(day, day)
		}
		if !e.state.LostMismatchDays.contains(day) {
			mismatched.remove(day, day)
		}
		if totals.canVerify() && e.state.Recovery.IsProven(day) {
			verified.add(day, day)
		}
	}
	if !slices.Equal(verified, e.state.VerifiedDays) {
		e.state.VerifiedDays, e.needsCheckpoint = verified, true
	}
}
