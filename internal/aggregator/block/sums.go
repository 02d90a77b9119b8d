// Package block implements the column codec and the scan kernels of the aggregators' storage. It does no I/O.
package block

import "github.com/storesum/storesum/internal/cell"

// CellCount is the measure after those of cell.Values: the number of stored cells that were summed.
const CellCount cell.Measure = cell.MeasureCount

// MeasureCount is the number of measures in Values.
const MeasureCount = CellCount + 1

// Lanes is the number of consecutive indexes that one encoded group covers: the hours of a day.
const Lanes = 24

// Values holds the measures of cell.Values, followed by CellCount.
type Values [MeasureCount]int64

// IsEmpty reports whether every measure is zero.
func (v *Values) IsEmpty() bool { return v[0]|v[1]|v[2]|v[3]|v[4]|v[5]|v[6]|v[7] == 0 }

// Add adds other to v, measure by measure.
func (v *Values) Add(other *Values) {
	v[0], v[1], v[2], v[3] = v[0]+other[0], v[1]+other[1], v[2]+other[2], v[3]+other[3]
	v[4], v[5], v[6], v[7] = v[4]+other[4], v[5]+other[5], v[6]+other[6], v[7]+other[7]
}

// MeasureSet has bit 1<<measure set for each of its measures.
type MeasureSet uint8

// AllMeasures contains every measure.
const AllMeasures MeasureSet = 1<<MeasureCount - 1

// Has reports whether the set contains measure.
func (s MeasureSet) Has(measure cell.Measure) bool { return s>>measure&1 != 0 }

// Sums is a growable vector of accumulators. Scans add to it and may skip the measures outside Measures, whose
// sums are then unspecified. It is not safe for concurrent use.
type Sums struct {
	Measures MeasureSet
	groups   []groupSums
}

// groupSums holds one group's accumulators by measure, so that a kernel adds whole vectors.
type groupSums [MeasureCount][Lanes]int64

// Len returns an upper bound on the indexes that have been added to since the last Reset.
func (s *Sums) Len() int { return len(s.groups) * Lanes }

// Reset sets every accumulator to zero, and keeps the memory.
func (s *Sums) Reset() { s.groups = s.groups[:0] }

// Get returns the accumulators at index, which are zero at and past Len.
func (s *Sums) Get(index int) Values {
	if index < s.Len() {
		group, lane := &s.groups[index/Lanes], index%Lanes
		return Values{
			group[0][lane], group[1][lane], group[2][lane], group[3][lane], group[4][lane], group[5][lane],
			group[6][lane], group[7][lane],
		}
	}
	return Values{}
}

// Add adds values to the accumulators at index.
func (s *Sums) Add(index int, values *Values) {
	s.growGroups(index/Lanes + 1)
	g, lane := &s.groups[index/Lanes], uint(index)%Lanes
	g[0][lane], g[1][lane] = g[0][lane]+values[0], g[1][lane]+values[1]
	g[2][lane], g[3][lane] = g[2][lane]+values[2], g[3][lane]+values[3]
	g[4][lane], g[5][lane] = g[4][lane]+values[4], g[5][lane]+values[5]
	g[6][lane], g[7][lane] = g[6][lane]+values[6], g[7][lane]+values[7]
}

func (g *groupSums) addLanesTo(values *Values, laneCount int, measures MeasureSet) {
	for measure := range values {
		if !measures.Has(measure) {
			continue
		}
		var total int64
		for _, value := range g[measure][:laneCount] {
			total += value
		}
		values[measure] += total
	}
}

func (s *Sums) growGroups(count int) {
	if count > len(s.groups) {
		s.groups = append(s.groups, make([]groupSums, count-len(s.groups))...)
	}
}

// GetLanes returns one measure's accumulators in the group of Lanes indexes that has index, which is below Len.
func (s *Sums) GetLanes(index int, measure cell.Measure) *[Lanes]int64 {
	return &s.groups[index/Lanes][measure]
}
