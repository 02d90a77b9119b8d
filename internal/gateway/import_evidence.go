package gateway

// A day's control totals do not show the refunds by which an import changes it from later days.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/wire"
)

// importState is the part of a checkpoint that describes imports.
type importState struct {
	Origins  map[cell.Day]dayOrigins `json:"origins,omitempty"`
	Unmarked unmarkedRecords         `json:"unmarked,omitzero"`
	// AllOrigins has those of each record so far.
	AllOrigins originSet `json:"all_origins,omitempty"`
	// LatestImportedTime is that of the latest transaction of anyImport, in Unix seconds, or 0.
	LatestImportedTime int64 `json:"latest_imported_time,omitempty"`
	// UnlinkedDays has, by the day of a refund, the days that may have its original under an id of another origin.
	UnlinkedDays map[cell.Day]daySet `json:"unlinked_days,omitempty"`
	Watched      watchedState        `json:"watched,omitzero"`
	// DoubledDays is read only by the migration to version 10.
	DoubledDays daySet `json:"doubled_days,omitempty"`
	// RevisedDays has each imported day that is unverified or differs, with the other days that its refunds have changed.
	// markMissingRefunds adds those that a missing refund would have changed.
	RevisedDays map[cell.Day]daySet `json:"revised_days,omitempty"`
	// UnmatchedRefundDays have control totals whose refunds have differed ever since they were sent.
	UnmatchedRefundDays daySet `json:"unmatched_refund_days,omitempty"`
	// RefundTimes has, for those days, the ascending Unix times of the imports' returns and voids.
	RefundTimes map[cell.Day][]int64 `json:"refund_times,omitempty"`
	// CurrencyDays has the days that were imported or posted in each currency while the chain file named none.
	CurrencyDays map[string]daySet `json:"currency_days,omitempty"`
	// AssertedTotals has the fields of each day's control totals that no till has stated.
	AssertedTotals map[cell.Day]ControlTotals `json:"asserted_totals,omitempty"`
}

// watchRevisedDays makes noteRevisedDays follow the refunds that an import of days has at refundTimes.
func (e *engine) watchRevisedDays(days daySet, refundTimes []int64) {
	s := &e.state.importState
	if s.RevisedDays == nil {
		s.RevisedDays = map[cell.Day]daySet{}
	}
	if s.RefundTimes == nil {
		s.RefundTimes = map[cell.Day][]int64{}
	}
	for _, unixTime := range refundTimes {
		if day := e.getDay(unixTime); days.contains(day) {
			s.RefundTimes[day] = append(s.RefundTimes[day], unixTime)
		}
	}
	for day, times := range s.RefundTimes {
		if days.contains(day) {
			s.RefundTimes[day] = slices.Compact(slices.Sorted(slices.Values(times)))
			s.RevisedDays[day] = slices.Clip(s.RevisedDays[day])
		}
	}
}

// noteRevisedDays is the part of applyRecord that keeps state.RevisedDays. A till's refund must not be noted, since the
// mark would show its hour and its sale's day before the refund is released. The records that link a refund later, or
// give a void its effect, have its time.
func (e *engine) noteRevisedDays(r *link.Record) {
	if r.Kind == link.KindSale || len(e.state.RefundTimes) == 0 {
		return
	}
	ownDay := e.getDay(r.Time)
	if _, isImported := slices.BinarySearch(e.state.RefundTimes[ownDay], r.Time); !isImported {
		return
	}
	for _, day := range [...]cell.Day{r.Day, r.SaleDay} {
		if revised := e.state.RevisedDays[ownDay]; day != 0 && day != ownDay {
			revised.add(day, day)
			e.state.RevisedDays[ownDay] = revised
		}
	}
}

// addRevisedDays keeps days unverified until day is proven.
func (e *engine) addRevisedDays(day cell.Day, days daySet) {
	revised := slices.Clone(e.state.RevisedDays[day])
	revised.addAll(days)
	if slices.Equal(revised, e.state.RevisedDays[day]) {
		return
	} else if e.state.RevisedDays == nil {
		e.state.RevisedDays = map[cell.Day]daySet{}
	}
	e.state.RevisedDays[day], e.needsCheckpoint = revised, true
}

// listRevisedDays returns the days that an unproven import has changed, and forgets the imports that are proven.
func (e *engine) listRevisedDays() (days daySet) {
	waitingVoidCounts := e.countWaitingVoids()
	for day, revised := range e.state.RevisedDays {
		// A clearing discards the totals that differed, which proves nothing.
		isCleared := e.builder.gaps[wire.Gap_CLEARED].contains(day) && !e.state.VerifiedDays.contains(day)
		isExpired := day < e.getFirstRevisableDay(e.clock.now.Unix()) && e.state.Deleted[day].IDSum != 0
		switch {
		case isCleared, e.state.UnverifiedDays.contains(day), e.builder.gaps[wire.Gap_CONTROL_TOTAL_MISMATCH].contains(day),
			e.findControlDifferences(day, waitingVoidCounts[day]) != nil:
			days.addAll(revised)
			if isExpired && e.state.Deleted[day].IDSum == e.state.Received[day].IDSum {
				delete(e.state.RefundTimes, day)
			}
		case len(revised) > 0 || isExpired: // A verified day without any may be about to get its import.
			delete(e.state.RevisedDays, day)
			delete(e.state.RefundTimes, day)
			e.needsCheckpoint = true
		}
	}
	return days
}
