package check

import (
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// replicationAllowance is how long a replica may lag in the shards that a page does not read.
const replicationAllowance = time.Second

// chainTime bounds the time up to which the median store had released for one page. The benchmark's dates are in the
// future, so the aggregators measure coverage against that time. If the page lists every store, only planned can differ
// from the other times.
type chainTime struct {
	// earliest and latest assume that the unlisted stores have their oldest and their newest version.
	earliest, latest time.Time
	// observed is earliest, or a later median that another page showed replicationAllowance before this one was sent.
	observed time.Time
	// planned is the earliest time at which the page can have been planned, which precedes its snapshots: the median of
	// the history, or that of such another page.
	planned time.Time
}

// observedMedian is the chain's median according to a page that lists every store.
type observedMedian struct{ received, median time.Time }

// computeMedian returns the median release time of the stores that have not closed. A version of 0 counts as
// unlistedVersion.
func (o *Oracle) computeMedian(versions []uint64, unlistedVersion uint64) time.Time {
	var times []int64
	for store, version := range versions {
		if version == 0 {
			version = unlistedVersion
		}
		if o.model.Profiles[store].TradingDays.Last == cell.MaxDay {
			times = append(times, o.getTimeline(storeVersion{chain.StoreCode(store), version}).releasedThrough.Unix())
		}
	}
	slices.Sort(times)
	return time.Unix(times[len(times)/2], 0)
}

// listObservedMedians returns each rise of the median that the pages among answers show, in the order of receipt.
func (o *Oracle) listObservedMedians(answers []*Answer, maxVersion uint64) []observedMedian {
	var medians []observedMedian
	isSeen := map[*client.Result]bool{}
	for _, answer := range sortByTime(answers, getReceivedTime) {
		if answer.Query.Kind != workload.Page || isSeen[answer.Versions] {
			continue
		}
		isSeen[answer.Versions] = true
		versions, err := o.readVersions(answer.Versions, maxVersion)
		if err != nil || slices.Contains(versions, 0) {
			continue // checkPage reports the error.
		}
		median := o.computeMedian(versions, 0)
		if len(medians) == 0 || median.After(medians[len(medians)-1].median) {
			medians = append(medians, observedMedian{answer.Received, median})
		}
	}
	return medians
}

// boundChainTime takes the versions of a page, its send time and the result of listObservedMedians.
func (o *Oracle) boundChainTime(
	versions []uint64, maxVersion uint64, sent time.Time, medians []observedMedian,
) (now chainTime) {
	now.earliest, now.latest = o.computeMedian(versions, o.model.GetVersion()), o.computeMedian(versions, maxVersion)
	now.planned = o.computeMedian(make([]uint64, len(versions)), o.model.GetVersion())
	for _, earlier := range medians {
		if sent.Sub(earlier.received) > replicationAllowance && earlier.median.After(now.planned) {
			now.planned = earlier.median
		}
	}
	now.observed = slices.MaxFunc([]time.Time{now.earliest, now.planned}, time.Time.Compare)
	return now
}
