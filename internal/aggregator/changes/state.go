package changes

import (
	"encoding/binary"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

const (
	endOfDays = cell.MaxDay + 1
	// maxRuns bounds a cursor's size. A change of coverage before a store's last maxRuns runs sends its history again.
	maxRuns     = 32
	maxSegments = 8
	// openDayCount is the number of a store's last days, which most versions change, that are in no range of CellHashes.
	openDayCount = 2
)

// storeState summarizes a history in constant space, so that findChanges can compare a later history with it.
type storeState struct {
	// First and End, which is exclusive, bound the days that have a row.
	First, End     cell.Day
	Epoch, Version uint64
	WriterHash     uint32
	// CellHashes are the digests of the days before WindowStart, and of those from then up to the open days.
	CellHashes  [2]uint32
	WindowStart cell.Day
	// OpenHashes are the digests of the open days, or 0 if an aggregator of 0.5.0 has dropped them.
	OpenHashes [openDayCount]uint32
	// The days before ExpiredEnd have no hours. It can fall, as when a restore brings back the hours that a lower
	// retention has expired.
	ExpiredEnd cell.Day
	// Runs are the last of history.runs.
	Runs []run
	// ContextHash covers every other input of the rows. It is 0 if nothing is known about them.
	ContextHash uint32
}

func (s *storeState) listHashes() [4]*uint32 {
	return [...]*uint32{&s.WriterHash, &s.CellHashes[0], &s.CellHashes[1], &s.ContextHash}
}

// findHashRange returns the index in CellHashes that covers day, or their count.
func (s *storeState) findHashRange(day cell.Day) int {
	switch {
	case day < s.WindowStart:
		return 0
	case day < s.End-openDayCount:
		return 1
	}
	return len(s.CellHashes)
}

// run gives the flags of the days from First up to the next run.
type run struct {
	First cell.Day
	Flags dayFlags
}

// findFlags returns the flags of day, which must not precede runs.
func findFlags(runs []run, day cell.Day) dayFlags {
	return runs[sort.Search(len(runs), func(index int) bool { return runs[index].First > day })-1].Flags
}

// history holds every input of one store's rows, apart from the cells themselves.
type history struct {
	storeState
	runs     []run
	days     []crdt.DayInfo
	spanHash uint64
	// laterExpiredDays, ascending, have no hours although they follow ExpiredEnd.
	laterExpiredDays []cell.Day
	// hashCalendar returns a hash of the hours of the days from first to end, exclusive.
	hashCalendar func(first, end cell.Day) uint64
}

// summarize completes storeState.
func (h *history) summarize() {
	h.Runs = slices.Clone(h.runs[max(0, len(h.runs)-maxRuns):])
	h.CellHashes, h.ContextHash = h.hashCells(&h.storeState), h.hashContext(&h.storeState)
	h.OpenHashes = h.hashOpenDays(&h.storeState)
}

// hashOpenDays returns the OpenHashes of h for the open days of s. None is 0.
func (h *history) hashOpenDays(s *storeState) (hashes [openDayCount]uint32) {
	for index := range hashes {
		hashes[index] = 1
	}
	for _, day := range h.days {
		if index := day.Day - (s.End - openDayCount); index >= 0 && index < openDayCount {
			hashes[index] |= uint32(day.Digest)
		}
	}
	return hashes
}

// hashCells returns the CellHashes of h for the ranges of s.
func (h *history) hashCells(s *storeState) (hashes [2]uint32) {
	for _, day := range h.days {
		if index := s.findHashRange(day.Day); index < len(hashes) {
			hashes[index] += uint32(day.Digest)
		}
	}
	return hashes
}

// hashContext returns the ContextHash of h for the ranges of s.
func (h *history) hashContext(s *storeState) uint32 {
	input := binary.AppendUvarint(binary.AppendUvarint(nil, h.spanHash), h.hashCalendar(s.First, s.End))
	for index := 0; index < len(h.runs) && len(s.Runs) > 0; index++ {
		first, end := max(h.runs[index].First, s.First), min(h.End, s.Runs[0].First)
		if index+1 < len(h.runs) {
			end = min(end, h.runs[index+1].First)
		}
		if first < end {
			input = binary.AppendUvarint(binary.AppendUvarint(input, uint64(first)<<32|uint64(end)), uint64(h.runs[index].Flags))
		}
	}
	for _, day := range h.laterExpiredDays {
		input = binary.AppendUvarint(input, uint64(day))
	}
	return max(1, uint32(xxh3.Hash(input)))
}

// descendsFrom reports whether h is known to continue old, so that each day that differs has a later version. A gateway
// that cannot rule out a fork, as after a loss on either side, continues in another block of versions.
func (h *history) descendsFrom(old *storeState) bool {
	return h.Version >= old.Version && h.Version/crdt.VersionsPerEpoch == old.Version/crdt.VersionsPerEpoch &&
		(h.Epoch > old.Epoch || h.Epoch == old.Epoch && h.WriterHash == old.WriterHash)
}

// findChanges returns, ascending, the days from first to end, exclusive, whose rows may differ between old and h.
func (h *history) findChanges(old *storeState, first, end cell.Day) (changed []cell.Day) {
	isChanged := map[cell.Day]bool{}
	var isExplained, isInDoubt [len(old.CellHashes) + 1]bool
	isDescendant := h.descendsFrom(old)
	for _, day := range h.days {
		if isDescendant && day.Version > old.Version {
			// If both tiers return to a snapshot, the next gateway process reuses the lost versions and cannot tell.
			isChanged[day.Day], isExplained[old.findHashRange(day.Day)] = true, h.Epoch == old.Epoch
		}
	}
	for index, hash := range h.hashCells(old) {
		isInDoubt[index] = hash != old.CellHashes[index] && !isExplained[index]
	}
	isInDoubt[len(old.CellHashes)] = !isDescendant
	for index, hash := range h.hashOpenDays(old) {
		if h.Epoch != old.Epoch && hash != old.OpenHashes[index] {
			isChanged[old.End-openDayCount+cell.Day(index)] = true
		}
	}
	hasSameContext := h.hashContext(old) == old.ContextHash && len(old.Runs) > 0
	for day := max(first, min(h.First, old.First)); day < min(end, max(h.End, old.End)); day++ {
		hadRow, hasRow := old.First <= day && day < old.End, h.First <= day && day < h.End
		if hadRow != hasRow || hasRow && (!hasSameContext || isChanged[day] || isInDoubt[old.findHashRange(day)] ||
			(day < old.ExpiredEnd) != (day < h.ExpiredEnd) ||
			day >= old.Runs[0].First && findFlags(old.Runs, day) != findFlags(h.runs, day)) {
			changed = append(changed, day)
		}
	}
	return changed
}

// findChanges returns, ascending, the days on which the consumer may differ from h.
func (c *storeCursor) findChanges(h *history) (changed []cell.Day) {
	for index := range c.Segments {
		end := endOfDays
		if index+1 < len(c.Segments) {
			end = c.Segments[index+1].From
		}
		changed = append(changed, h.findChanges(&c.Segments[index].State, c.Segments[index].From, end)...)
	}
	return changed
}

// advanceTo records that the consumer has the days before end, which is positive, as they are in state.
func (c *storeCursor) advanceTo(state *storeState, end cell.Day) {
	segments := []segment{{0, *state}}
	if end < endOfDays {
		next := sort.Search(len(c.Segments), func(index int) bool { return c.Segments[index].From > end })
		segments = append(append(segments, segment{end, c.Segments[next-1].State}), c.Segments[next:]...)
	}
	c.setSegments(segments)
}

// addPlaceholders records rows of unknown content for the days from first to end, exclusive, that follow all of the
// consumer's. It returns the first of them.
func (c *storeCursor) addPlaceholders(first, end cell.Day) cell.Day {
	segments := slices.Clone(c.Segments)
	last := &segments[len(segments)-1]
	first = max(first, last.From, last.State.End)
	switch {
	case first >= end:
	case first == last.From || last.State.First == last.State.End:
		last.State = storeState{First: first, End: end}
	case last.State.ContextHash == 0:
		last.State.End = end
	default:
		segments = append(segments, segment{first, storeState{First: first, End: end}})
	}
	c.setSegments(segments)
	return first
}

// addEarlierPlaceholders records rows of unknown content for the days from first on that precede all of the consumer's,
// as after another store's import. It returns their end, which is at most first if the consumer has no row.
func (c *storeCursor) addEarlierPlaceholders(first cell.Day) cell.Day {
	for index, s := range c.Segments {
		end := max(s.From, s.State.First)
		if end >= s.State.End || index+1 < len(c.Segments) && end >= c.Segments[index+1].From {
			continue // The segment has no row.
		}
		if first < end {
			placeholders := segment{0, storeState{First: first, End: end}}
			c.setSegments(append([]segment{placeholders, {end, s.State}}, c.Segments[index+1:]...))
		}
		return end
	}
	return first
}

// setSegments keeps within maxSegments, which segments exceeds by at most one, by forgetting the last two states.
func (c *storeCursor) setSegments(segments []segment) {
	if len(segments) > maxSegments {
		a, b := &segments[maxSegments-1].State, &segments[maxSegments].State
		if b.First == b.End {
			b = a
		}
		*a, segments = storeState{First: min(a.First, b.First), End: max(a.End, b.End)}, segments[:maxSegments]
	}
	c.Segments = segments
}
