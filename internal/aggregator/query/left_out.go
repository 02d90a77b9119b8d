package query

import (
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// findLeftOutStores sets the stores that the comparisons leave out, in the jobs that need them. It follows the
// interactive scans, which have then computed most pairs in parallel.
func (x *execution) findLeftOutStores(result *shardResult, owned []ownedShard, jobInputs [][]scan.ShardInput) error {
	for jobIndex, j := range x.jobs {
		if !j.needsLeftOut {
			continue
		}
		dueBefore := j.plan.FindFirstDayNotDue()
		for index := range jobInputs[jobIndex] {
			input := &jobInputs[jobIndex][index]
			shard := owned[slices.IndexFunc(owned, func(shard ownedShard) bool { return shard.code == input.Stores.Code })]
			input.ReleasedThrough = x.revision.ownerTracker.GetStatus(shard.code, shard.state).ReleasedThrough
			if err := j.plan.AddLeftOutStores(&result.sums[jobIndex].leftOut, input, dueBefore); err != nil {
				return err
			}
		}
	}
	return nil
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
