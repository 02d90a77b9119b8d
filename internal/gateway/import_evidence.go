package gateway

// An import's refunds change earlier days, whose own totals do not count them.

import (
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/wire"
)

// importState is the part of a checkpoint that describes imports.
type importState struct {
	DerivedDays map[cell.Day]derivedDay `json:"derived_days,omitempty"`
	// RevisedDays has each imported day that is unverified or differs, with the other days that its refunds have changed.
	RevisedDays map[cell.Day]daySet `json:"revised_days,omitempty"`
	// ImportTime is the Unix time of the last import's mark. A refund that is dated later is a till's.
	ImportTime int64 `json:"import_time,omitempty"`
	// AssertedTotals has the fields of each day's control totals that no till has stated.
	AssertedTotals map[cell.Day]ControlTotals `json:"asserted_totals,omitempty"`
}

// watchRevisedDays makes noteRevisedDays follow the transactions of days that an import sends from unixTime on.
func (s *importState) watchRevisedDays(days daySet, unixTime int64) {
	s.ImportTime = unixTime
	if s.RevisedDays == nil {
		s.RevisedDays = map[cell.Day]daySet{}
	}
	for day := range days.iterateDays {
		s.RevisedDays[day] = slices.Clip(s.RevisedDays[day])
	}
}

// noteRevisedDays is the part of applyRecord that keeps state.RevisedDays. A till's refund must not be noted, since the
// mark would show its hour and its sale's day before the refund is released.
func (e *engine) noteRevisedDays(r *link.Record) {
	if r.Kind == link.KindSale || len(e.state.RevisedDays) == 0 || !r.HasDerivedID && r.Time > e.state.ImportTime {
		return
	}
	ownDay := e.getDay(r.Time)
	revised, isWatched := e.state.RevisedDays[ownDay]
	for _, day := range [...]cell.Day{r.Day, r.SaleDay} {
		if isWatched && day != 0 && day != ownDay {
			revised.add(day, day)
			e.state.RevisedDays[ownDay] = revised
		}
	}
}

// listRevisedDays returns the days that an unproven import has changed, and forgets the imports that are proven.
func (e *engine) listRevisedDays() (days daySet) {
	waitingVoidCounts := e.countWaitingVoids()
	for day, revised := range e.state.RevisedDays {
		// A clearing discards the totals that differed, which proves nothing.
		isCleared := e.builder.gaps[wire.Gap_CLEARED].contains(day) && !e.state.VerifiedDays.contains(day)
		switch {
		case isCleared, e.state.UnverifiedDays.contains(day), e.findControlDifferences(day, waitingVoidCounts[day]) != nil:
			days.addAll(revised)
		case len(revised) > 0: // A verified day without any may be about to get its import.
			delete(e.state.RevisedDays, day)
			e.needsCheckpoint = true
		case day < e.getDay(e.clock.now.Unix())-cell.Day(e.catalog.CorrectionWindowDays) && e.state.Deleted[day].IDSum != 0:
			delete(e.state.RevisedDays, day)
		}
	}
	return days
}
