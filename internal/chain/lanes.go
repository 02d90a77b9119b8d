package chain

import (
	"cmp"
	"encoding/json"
	"hash/crc32"
	"iter"
	"slices"

	"github.com/storesum/storesum/internal/cell"
)

// Lane is an ordered source of a store's transactions that has an outbox: a till, a POS controller or a relay.
type Lane struct {
	ID string `json:"id"`
	// From and To are the first and last business day on which the lane must report. Nil is no limit.
	From *cell.Day `json:"from,omitempty"`
	To   *cell.Day `json:"to,omitempty"`
}

// IsExpected reports whether day is within the lane's dates.
func (l Lane) IsExpected(day cell.Day) bool {
	return *cmp.Or(l.From, &day) <= day && day <= *cmp.Or(l.To, &day)
}

// Equal reports whether both lanes have the same id and dates.
func (l Lane) Equal(other Lane) bool {
	isEqual := func(a, b *cell.Day) bool { return a == b || a != nil && b != nil && *a == *b }
	return l.ID == other.ID && isEqual(l.From, other.From) && isEqual(l.To, other.To)
}

// maxLaneEditCount bounds Store.LaneEdits.
const maxLaneEditCount = 16

// LaneEdit is one change of a store's lanes. It tells a gateway which lanes its predecessor has expected.
type LaneEdit struct {
	// Revision is that of the catalog which the edit changed.
	Revision uint64 `json:"revision"`
	// Removed has the entries that the edit deleted or changed, and AddedIDs names those that it added or changed.
	Removed  []Lane   `json:"removed,omitempty"`
	AddedIDs []string `json:"added,omitempty"`
}

// subtractLanes returns the entries of lanes that others lacks.
func subtractLanes(lanes, others []Lane) []Lane {
	return slices.DeleteFunc(slices.Clone(lanes), func(l Lane) bool { return slices.ContainsFunc(others, l.Equal) })
}

// AreLanesEqual reports whether a and b have the same entries, in any order.
func AreLanesEqual(a, b []Lane) bool { return len(subtractLanes(a, b))+len(subtractLanes(b, a)) == 0 }

// HashLanes returns a checksum of lanes in any order, which is 0 only without lanes.
func HashLanes(lanes []Lane) uint32 {
	if len(lanes) == 0 {
		return 0
	}
	sorted := slices.SortedFunc(slices.Values(lanes), func(a, b Lane) int { return cmp.Compare(a.ID, b.ID) })
	encoded, _ := json.Marshal(sorted) // It has only strings and days.
	return max(crc32.ChecksumIEEE(encoded), 1)
}

// EditLanes replaces the store's lanes in a successor of the catalog of revision. The oldest edits that it drops become
// the removal of a lane without an id, which no outbox can report.
func (s *Store) EditLanes(lanes []Lane, revision uint64) {
	if !AreLanesEqual(s.Lanes, lanes) {
		edit := LaneEdit{Revision: revision, Removed: subtractLanes(s.Lanes, lanes)}
		for _, added := range subtractLanes(lanes, s.Lanes) {
			edit.AddedIDs = append(edit.AddedIDs, added.ID)
		}
		s.LaneEdits = append(slices.Clone(s.LaneEdits), edit)
	}
	if excess := len(s.LaneEdits) - maxLaneEditCount; excess > 0 {
		s.LaneEdits = append([]LaneEdit{{Revision: s.LaneEdits[excess].Revision, Removed: []Lane{{}}}},
			s.LaneEdits[excess+1:]...)
	}
	s.Lanes = lanes
}

// GetLaneRevision returns the lowest revision that follows every edit of the store's lanes, or 0 if it never had any.
func (s *Store) GetLaneRevision() uint64 {
	if len(s.LaneEdits) == 0 {
		return uint64(min(len(s.Lanes), 1))
	}
	return s.LaneEdits[len(s.LaneEdits)-1].Revision + 1
}

// IterateLaneEdits yields the lanes before and after each edit that the catalog of revision lacks, the latest first.
func (s *Store) IterateLaneEdits(revision uint64) iter.Seq2[[]Lane, []Lane] {
	return func(yield func(before, after []Lane) bool) {
		after := s.Lanes
		for _, edit := range slices.Backward(s.LaneEdits) {
			isAdded := func(l Lane) bool { return slices.Contains(edit.AddedIDs, l.ID) }
			before := append(slices.DeleteFunc(slices.Clone(after), isAdded), edit.Removed...)
			if edit.Revision < revision || !yield(before, after) {
				return
			}
			after = before
		}
	}
}
