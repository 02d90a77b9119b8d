package chainfile

import (
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/lane"
)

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

func compileLanes(entries []FileLane) (lanes []chain.Lane) {
	for _, entry := range entries {
		lanes = append(lanes, chain.Lane{ID: entry.ID, From: parseOptionalDay(entry.From), To: parseOptionalDay(entry.To)})
	}
	return lanes
}

const maxLaneCount = 256
