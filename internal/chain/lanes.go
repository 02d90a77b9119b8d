package chain

import (
	"cmp"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
)

const maxLaneCount = 256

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

// FileLane is one entry of a store's lanes list: an id, or a mapping with dates.
type FileLane struct {
	ID   string `yaml:"id"`
	From string `yaml:"from,omitempty"`
	To   string `yaml:"to,omitempty"`
}

// UnmarshalYAML takes a function instead of a node, because only that form keeps the check for unknown keys.
func (l *FileLane) UnmarshalYAML(decode func(any) error) error {
	if decode(&l.ID) == nil {
		return nil
	}
	type laneFields FileLane
	return decode((*laneFields)(l))
}

func (v *validator) checkLanes(path keyPath, lanes []FileLane) {
	if len(lanes) > maxLaneCount {
		v.reportProblem(path, "has %d entries; expected at most %d", len(lanes), maxLaneCount)
	}
	isListed := map[string]bool{}
	for index, entry := range lanes {
		if err := lane.CheckID(entry.ID); err != nil {
			v.reportProblem(path.extend(index), "id %v", err)
		} else if isListed[entry.ID] {
			v.reportProblem(path.extend(index), "id %q is listed twice", entry.ID)
		}
		isListed[entry.ID] = true
		hasFrom := entry.From != "" && v.checkDate(path.extend(index, "from"), entry.From)
		hasTo := entry.To != "" && v.checkDate(path.extend(index, "to"), entry.To)
		if hasFrom && hasTo && entry.To < entry.From {
			v.reportProblem(path.extend(index, "to"), "%s is before from, %s", entry.To, entry.From)
		}
	}
}

func compileLanes(entries []FileLane) (lanes []Lane) {
	for _, entry := range entries {
		lanes = append(lanes, Lane{entry.ID, parseOptionalDay(entry.From), parseOptionalDay(entry.To)})
	}
	return lanes
}
