package query

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// findLeftOutStores sets the stores that the comparisons leave out, in the first job of each scope. It follows the
// interactive scans, which have then computed most pairs in parallel.
func (x *execution) findLeftOutStores(result *shardResult, jobInputs [][]scan.ShardInput) error {
	for jobIndex, j := range x.jobs {
		leftOut := &result.sums[jobIndex].leftOut
		if len(j.plan.Ranges) == 1 || x.findSameScope(jobIndex) >= 0 {
			continue
		}
		dueBefore := j.plan.FindFirstDayNotDue()
		for index := range jobInputs[jobIndex] {
			if err := j.plan.AddLeftOutStores(leftOut, &jobInputs[jobIndex][index], dueBefore); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSameScope returns the index of an earlier job with the scope of the one at jobIndex, or -1.
func (x *execution) findSameScope(jobIndex int) int {
	scope := &x.jobs[jobIndex].plan.Scope
	return slices.IndexFunc(x.jobs[:jobIndex], func(other job) bool { return other.plan.HasSameScope(scope) })
}

// repeatScopeStores makes each job share the postings and left-out stores of the first job with its scope. Each set
// takes a bit for every store of the chain, so scans, messages and merges have it only once.
func (x *execution) repeatScopeStores(sums []jobSums) {
	for jobIndex := range sums {
		if sameIndex := x.findSameScope(jobIndex); sameIndex >= 0 {
			sums[jobIndex].postings, sums[jobIndex].leftOut = sums[sameIndex].postings, sums[sameIndex].leftOut
		}
	}
}

func encodeLeftOutStores(leftOut []model.LeftOutStores) (messages []*querypb.LeftOutStores) {
	for _, s := range leftOut {
		messages = append(messages, &querypb.LeftOutStores{Uncompared: s.Uncompared, NotLikeForLike: s.NotLikeForLike})
	}
	return messages
}

func decodeLeftOutStores(
	l *layout.Layout, messages []*querypb.LeftOutStores,
) (leftOut [2]model.LeftOutStores, _ error) {
	for index, m := range messages {
		if index >= len(leftOut) || !l.IsValidStoreSet(m.Uncompared) || !l.IsValidStoreSet(m.NotLikeForLike) {
			return leftOut, errMalformedResponse
		}
		leftOut[index] = model.LeftOutStores{Uncompared: m.Uncompared, NotLikeForLike: m.NotLikeForLike}
	}
	return leftOut, nil
}
