package coverage

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// releaseAllowance is how long after an hour's end its release is overdue: a gateway's grace period of 5 minutes,
	// and 10 for clock error and delivery. Every time zone's hours end on a multiple of it.
	releaseAllowance = 15 * time.Minute
	// maxLeadSeconds is how far a store can have released past the chain's time before its clock counts as wrong.
	maxLeadSeconds = 2 * cell.SecondsPerHour
)

// ChainTime holds the two Unix times against which coverage measures the stores. The later one counts, so neither an
// outage of most stores nor a slow aggregator hides a store that is behind.
type ChainTime struct {
	// Clock is the aggregator's, rounded down to releaseAllowance so that an answer stays the same between two roundings.
	Clock int64
	// Median is the time up to which the chain's median store has released, or 0.
	Median int64
}

func (t ChainTime) GetLatest() int64 { return max(t.Clock, t.Median) }

// getDeadline returns the time by which an hour must have ended to be overdue. The median store has already waited out
// its grace period.
func (t ChainTime) getDeadline() int64 {
	if t.Median > t.Clock {
		return t.Median
	}
	return t.Clock - int64(releaseAllowance.Seconds())
}

// findThrough returns the time through which stores that are not behind have released, given the first that they lack.
// Zones close their hours at different times, so the median stands unless they lack a whole hour before it, or are all
// past it.
func (t ChainTime) findThrough(firstUnreleased int64) int64 {
	if firstUnreleased > t.Median || firstUnreleased <= t.Median-cell.SecondsPerHour {
		return min(firstUnreleased, t.GetLatest())
	}
	return t.Median
}

// getPlausibleRelease returns released, or 0 if it is in the future. Such a store has a wrong clock, so the real time
// up to which it has released is unknown.
func (t ChainTime) getPlausibleRelease(released int64) int64 {
	if released > t.GetLatest()+maxLeadSeconds {
		return 0
	}
	return max(0, released)
}

// NewClockOnlyTime returns the time at now of a chain whose median store releases on time.
func NewClockOnlyTime(now time.Time) ChainTime {
	return ChainTime{now.Truncate(releaseAllowance).Unix(), now.Add(-releaseAllowance).Truncate(time.Hour).Unix()}
}

// chainMedians is the result of findMedians.
type chainMedians struct{ lower, upper int64 }

// NewChainTime returns the time at now of a chain whose shards have statuses. It skips those that are nil.
func NewChainTime(now time.Time, statuses []*Status) ChainTime {
	return newChainMedians(statuses).computeChainTime(now)
}

func newChainMedians(statuses []*Status) chainMedians {
	counts := make([]releasedCount, 0, 4*len(statuses))
	for _, status := range statuses {
		if status != nil {
			counts = append(counts, status.releasedCounts...)
		}
	}
	lower, upper := findMedians(counts)
	return chainMedians{lower, upper}
}

func (m chainMedians) computeChainTime(now time.Time) ChainTime {
	clock, lower, upper := now.Truncate(releaseAllowance).Unix(), m.lower, m.upper
	// Of two middle stores the later one counts, unless the aggregator's clock confirms only the earlier one.
	if upper > clock+maxLeadSeconds && max(lower-clock, clock-lower) <= maxLeadSeconds {
		return ChainTime{clock, lower}
	}
	return ChainTime{clock, upper}
}

// findMedians returns the release times of the two middle stores, which are one store if their number is odd.
func findMedians(counts []releasedCount) (lower, upper int64) {
	slices.SortFunc(counts, func(a, b releasedCount) int { return cmp.Compare(a.released, b.released) })
	storeCount, earlierCount := 0, 0
	for _, entry := range counts {
		storeCount += entry.count
	}
	for _, entry := range counts {
		if 2*earlierCount < storeCount {
			lower = entry.released
		}
		if 2*earlierCount <= storeCount {
			upper = entry.released
		}
		earlierCount += entry.count
	}
	return lower, upper
}
