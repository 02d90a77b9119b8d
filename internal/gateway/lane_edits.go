package gateway

// An edit of a store's lanes changes what later days need. It ends no gap of an earlier day.

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// laneEdits is the part of a checkpoint that follows from the edits of the store's lanes.
type laneEdits struct {
	// Listed is the store's lanes at the last commit, if HasListed.
	Listed    []chain.Lane `json:"listed,omitempty"`
	HasListed bool         `json:"has_listed,omitempty"`
	// Revision is the chain revision of the last edit, and Previous the lanes before it.
	Revision uint64       `json:"revision,omitempty"`
	Previous []chain.Lane `json:"previous,omitempty"`
	// ListedRevision and PreviousRevision are the last chain revisions that this disk has seen with those lanes. The edit
	// itself can be of any revision after PreviousRevision.
	ListedRevision   uint64 `json:"listed_revision,omitempty"`
	PreviousRevision uint64 `json:"previous_revision,omitempty"`
	// Days have a source that the edits have left outside the lanes: a lane that is no longer expected, or direct posts.
	Days daySet `json:"days,omitempty"`
	// MissingDays lack a lane that may no longer be listed, so only control totals or a clearing end their gap.
	MissingDays daySet `json:"missing_days,omitempty"`
}

// applyLaneEdits compares the store's lanes with those of the last commit, and reports whether they differ.
func (e *engine) applyLaneEdits() bool {
	edits := &e.state.Lanes.Edits
	previous, hasPrevious, previousRevision := edits.Listed, edits.HasListed, edits.ListedRevision
	edits.Listed, edits.HasListed = e.store.Lanes, true
	if len(edits.Listed) > 0 {
		edits.ListedRevision = e.catalog.Revision
	}
	if slices.EqualFunc(previous, e.store.Lanes, areLanesEqual) {
		return false
	}
	e.needsCheckpoint = true
	if !hasPrevious {
		return false
	}
	edits.Revision, edits.Previous, edits.PreviousRevision = e.catalog.Revision, previous, previousRevision
	e.applyLastEdit(minNonzero(e.builder.recordingSince, e.state.EarliestTime), func(day cell.Day) bool {
		return e.state.Activity[day] != nil
	})
	return true
}

// applyLastEdit applies the last edit to the days from recordingSince, in Unix seconds, unless that is 0.
func (e *engine) applyLastEdit(recordingSince int64, mayHaveSales func(cell.Day) bool) {
	lanes, now := &e.state.Lanes, e.clock.readTime().now
	for day := e.getDay(recordingSince); recordingSince != 0 && day <= e.getDay(now.Unix()); day++ {
		before, after := listExpectedLanes(lanes.Edits.Previous, day), listExpectedLanes(e.store.Lanes, day)
		start, end := e.store.Calendar.GetDayBounds(day)
		for _, id := range before {
			if !slices.Contains(after, id) {
				e.removeLaneFromDay(id, day, start, minTime(end, now))
			}
		}
		if slices.ContainsFunc(after, func(id string) bool { return !slices.Contains(before, id) }) {
			lanes.CoveredDays.remove(day, day)
		}
		if len(before) == 0 && len(after) > 0 && mayHaveSales(day) {
			lanes.Edits.Days.add(day, day)
		}
	}
}

// removeLaneFromDay follows an edit after which the lane id is not expected on day, which has run from start to end.
func (e *engine) removeLaneFromDay(id string, day cell.Day, start, end time.Time) {
	lanes := &e.state.Lanes
	lanes.Edits.Days.add(day, day)
	if !lanes.CoveredDays.contains(day) && !lanes.Cursors[id].Covers(start, end) && e.needsLaneEvidence(day) {
		lanes.Edits.MissingDays.add(day, day)
		e.builder.gaps[wire.Gap_MISSING_LANE].add(day, day)
	}
}

// adoptLaneEdits keeps the gaps of adopted whose lane may no longer be listed. A writer that knew this disk's last edit
// has judged it with its own cursors, which are the later ones. Any other has covered its days with the previous lanes.
func (e *engine) adoptLaneEdits(base *wire.Summary, missingDays daySet) {
	edits := &e.state.Lanes.Edits
	if base.ChainRevision >= edits.Revision {
		edits.Days, edits.MissingDays = nil, nil
	} else {
		if base.ChainRevision > edits.PreviousRevision {
			e.excludeEndedLanes(e.getDay(base.ReleasedThrough), missingDays)
		}
		e.applyLastEdit(base.RecordingSince, func(cell.Day) bool { return true })
	}
	if base.ChainRevision == e.catalog.Revision {
		missingDays = missingDays.intersect(e.listOutsideDays())
	}
	edits.MissingDays.addAll(missingDays)
}

// excludeEndedLanes follows the adoption of a writer that may have known the last edit. It takes out of that edit each
// lane whose "to" precedes the writer's openDay, if the writer misses no lane on that day. The writer then no longer
// expected that lane, or the lane has delivered all that is dated until its "to".
func (e *engine) excludeEndedLanes(openDay cell.Day, missingDays daySet) {
	edits := &e.state.Lanes.Edits
	edits.Previous = slices.Clone(edits.Previous)
	for _, listed := range e.store.Lanes {
		index := slices.IndexFunc(edits.Previous, func(other chain.Lane) bool { return other.ID == listed.ID })
		if index >= 0 && listed.To != nil && *listed.To < openDay && listed.IsExpected(*listed.To) &&
			edits.Previous[index].IsExpected(*listed.To+1) && !missingDays.contains(openDay) {
			edits.Previous[index].To = listed.To
			edits.Days, edits.MissingDays = nil, nil // The writer has judged the earlier edits, and the caller applies this one.
		}
	}
}

func listExpectedLanes(lanes []chain.Lane, day cell.Day) (ids []string) {
	for _, listed := range lanes {
		if listed.IsExpected(day) {
			ids = append(ids, listed.ID)
		}
	}
	return ids
}

func areLanesEqual(a, b chain.Lane) bool {
	isEqual := func(a, b *cell.Day) bool { return a == b || a != nil && b != nil && *a == *b }
	return a.ID == b.ID && isEqual(a.From, b.From) && isEqual(a.To, b.To)
}
