package coverage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// ShardState is all that an answer takes from one cut, apart from its cells. It is immutable, and needs no catalog.
type ShardState struct {
	Cut cut.ID
	// Stores is by store index. A later catalog has more stores, which are empty if IsComplete, and otherwise unavailable.
	Stores     []StoreState
	IsComplete bool
	// Magnitude is that of storage.ShardSnapshot.
	Magnitude float64
	// SpanDays bounds the days that multi-day cells cover. It is empty if there are none.
	SpanDays cell.DayRange
}

// StoreState is a cut.StoreState that == compares.
type StoreState struct {
	Summary      *wire.Summary
	RestoreEpoch uint64
	Conflict     cell.DayRange
	// FirstCellDay is the first day with cells, or noRecordedDay. It is set only for a Summary without RecordingSince.
	FirstCellDay               cell.Day
	IsUnavailable, HasConflict bool
}

// GetStore returns the state of any store index.
func (s *ShardState) GetStore(index int) StoreState {
	if index < len(s.Stores) {
		return s.Stores[index]
	}
	return StoreState{IsUnavailable: !s.IsComplete}
}

// NewShardState returns the state of c, whose versions cells has. previous is nil, or an earlier state of the shard.
func NewShardState(c *cut.Cut, cells *storage.ShardSnapshot, previous *ShardState) *ShardState {
	s := &ShardState{
		Cut: c.ID, Stores: make([]StoreState, len(c.Stores)), IsComplete: c.IsComplete,
		Magnitude: cells.GetMagnitude(), SpanDays: findSpanDays(cells),
	}
	for index, source := range c.Stores {
		store := &s.Stores[index]
		store.IsUnavailable, store.RestoreEpoch = source.IsUnavailable, source.RestoreEpoch
		if source.Conflict != nil {
			store.Conflict, store.HasConflict = *source.Conflict, true
		}
		if !store.IsUnavailable && index < len(cells.GetStoreCodes()) {
			store.Summary = cells.GetSummary(index)
		}
		switch {
		case previous != nil && previous.GetStore(index).Summary == store.Summary:
			store.FirstCellDay = previous.GetStore(index).FirstCellDay
		case store.Summary != nil && store.Summary.RecordingSince == 0:
			store.FirstCellDay = noRecordedDay
			if day, found := cells.FindFirstDay(index); found {
				store.FirstCellDay = day
			}
		}
	}
	return s
}

var noSpanDays = cell.DayRange{First: cell.MaxDay, Last: -1}

func findSpanDays(cells *storage.ShardSnapshot) cell.DayRange {
	days := noSpanDays
	err := cells.VisitSpanCells(0, cell.MaxDay, true, func(span *storage.SpanCell) {
		days = cell.DayRange{First: min(days.First, span.Day), Last: max(days.Last, span.LastDay())}
	})
	if err != nil { // The owners then read every range, and one without damage answers.
		return cell.DayRange{Last: cell.MaxDay}
	}
	return days
}

// HasSpanCells reports whether multi-day cells may overlap one of ranges.
func (s *ShardState) HasSpanCells(ranges []cell.DayRange) bool {
	return slices.ContainsFunc(ranges, s.SpanDays.Overlaps)
}

// IsShownBy reports whether cells has the state of each available store.
func (s *ShardState) IsShownBy(cells *storage.ShardSnapshot) bool {
	for index := range cells.GetStoreCodes() {
		if store := s.GetStore(index); !store.IsUnavailable && !HasSameContent(store.Summary, cells.GetSummary(index)) {
			return false
		}
	}
	return true
}

// HasSameContent reports whether two summaries of one store, which may be nil, give the same answers.
func HasSameContent(a, b *wire.Summary) bool {
	return a == b || a != nil && b != nil && a.Version == b.Version && a.Epoch == b.Epoch && a.Digest == b.Digest &&
		a.HistoryId == b.HistoryId && a.FinalRetirement == b.FinalRetirement
}
