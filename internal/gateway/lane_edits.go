package gateway

// An edit of a store's lanes changes what later days need. It ends no gap of an earlier day.

import (
	"cmp"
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
	// Days have a source that the edits have left outside the lanes: a lane that is no longer expected, or direct posts.
	Days daySet `json:"days,omitempty"`
	// MissingDays lack a lane that may no longer be listed, so only control totals or a clearing end their gap.
	MissingDays daySet `json:"missing_days,omitempty"`
}

// applyLaneEdits compares the store's lanes with those of the last commit, and reports whether they differ.
func (e *engine) applyLaneEdits() bool {
	edits := &e.state.Lanes.Edits
	previous, hasPrevious := edits.Listed, edits.HasListed
	edits.Listed, edits.HasListed = e.store.Lanes, true
	if slices.EqualFunc(previous, e.store.Lanes, chain.Lane.Equal) {
		return false
	}
	e.needsCheckpoint = true
	if !hasPrevious {
		return false
	}
	edits.Revision, edits.Previous = e.catalog.Revision, previous
	hasSales := func(day cell.Day) bool { return e.state.Activity[day] != nil }
	e.applyLaneEdit(previous, e.store.Lanes, minNonzero(e.builder.recordingSince, e.state.EarliestTime), hasSales)
	return true
}

// applyLaneEdit applies the change from previous to next to the days from recordingSince, in Unix seconds, unless that
// is 0.
func (e *engine) applyLaneEdit(previous, next []chain.Lane, recordingSince int64, mayHaveSales func(cell.Day) bool) {
	lanes, now := &e.state.Lanes, e.clock.readTime().now
	for day := e.getDay(recordingSince); recordingSince != 0 && day <= e.getDay(now.Unix()); day++ {
		before, after := listExpectedLanes(previous, day), listExpectedLanes(next, day)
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
	for _, listed := range next { // The release at which noteEndedLanes would judge a backdated "to" may be past.
		isEdited := slices.ContainsFunc(previous, func(old chain.Lane) bool {
			return old.ID == listed.ID && listed.To != nil && (old.To == nil || *old.To != *listed.To)
		})
		if isEdited && recordingSince != 0 && *listed.To+1 < e.getDay(now.Unix()) {
			e.noteEndedLane(listed, e.getDay(recordingSince))
		}
	}
}

// removeLaneFromDay follows an edit after which the lane id is not expected on day, which has run from start to end.
func (e *engine) removeLaneFromDay(id string, day cell.Day, start, end time.Time) {
	lanes := &e.state.Lanes
	lanes.Edits.Days.add(day, day)
	e.noteAbandonedTime(id, day)
	if !lanes.CoveredDays.contains(day) && !lanes.Cursors[id].Covers(start, end) && e.needsLaneEvidence(day) {
		lanes.Edits.MissingDays.add(day, day)
		e.builder.gaps[wire.Gap_MISSING_LANE].add(day, day)
	}
}

// adoptLaneEdits applies the edits that the writer of base has not, and keeps missingDays, whose lane may no longer be
// listed. That writer has judged the other edits with its own cursors, which are the later ones.
func (e *engine) adoptLaneEdits(base *wire.Summary, missingDays daySet) {
	edits, mayHaveSales := &e.state.Lanes.Edits, func(cell.Day) bool { return true }
	isOwnEditRecorded := false
	for before := range e.store.IterateLaneEdits(0) {
		isOwnEditRecorded = isOwnEditRecorded || chain.AreLanesEqual(before, edits.Previous)
	}
	if base.ChainRevision >= edits.Revision || isOwnEditRecorded && base.RecordingSince != 0 {
		edits.Days, edits.MissingDays = nil, nil
	} else { // The writer may not have known this disk's last edit, which the catalog does not date.
		e.applyLaneEdit(edits.Previous, e.store.Lanes, base.RecordingSince, mayHaveSales)
	}
	earliest := e.store.Lanes
	for before, after := range e.store.IterateLaneEdits(cmp.Or(base.LaneRevision, base.ChainRevision)) {
		e.applyLaneEdit(before, after, base.RecordingSince, mayHaveSales)
		earliest = before
	}
	if e.mayHaveHadOtherLanes(base, earliest) { // No outbox can report a lane without an id.
		e.applyLaneEdit(append(slices.Clone(earliest), chain.Lane{}), earliest, base.RecordingSince, mayHaveSales)
	}
	edits.MissingDays.addAll(missingDays)
}

// mayHaveHadOtherLanes reports whether an edit that the catalog does not record, as by the command of release 0.5.0,
// may separate the lanes of the writer of base from recorded, the catalog's lanes without the edits that it lacked.
func (e *engine) mayHaveHadOtherLanes(base *wire.Summary, recorded []chain.Lane) bool {
	if base.LaneDigest == 0 {
		return len(recorded) > 0 && cmp.Or(base.LaneRevision, base.ChainRevision) < e.catalog.Revision
	}
	return base.ChainRevision <= e.catalog.Revision && base.LaneDigest != chain.HashLanes(recorded)
}

func listExpectedLanes(lanes []chain.Lane, day cell.Day) (ids []string) {
	for _, listed := range lanes {
		if listed.IsExpected(day) {
			ids = append(ids, listed.ID)
		}
	}
	return ids
}
