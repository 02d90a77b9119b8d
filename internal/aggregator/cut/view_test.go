package cut

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestReplicasShareTheFirstTwoPositions(t *testing.T) {
	const shardCount, replicaCount = 48, 3
	for groupCount := 1; groupCount <= 4; groupCount++ {
		for _, deadIndex := range []int{-1, 0, 1, 2} {
			counts := make([]int, replicaCount)
			for code := 0; code < shardCount; code += groupCount {
				view := shardView{code: chain.ShardCode(code), replicaIDs: make([]string, replicaCount)}
				indexes := slices.DeleteFunc([]int{0, 1, 2}, func(index int) bool { return index == deadIndex })
				counts[slices.MinFunc(indexes, func(a, b int) int { return view.getPosition(a) - view.getPosition(b) })]++
			}
			if limit := shardCount / groupCount * 2 / 3; slices.Max(counts) > limit || deadIndex < 0 && slices.Min(counts) < 3 {
				t.Errorf("%d groups without replica %d seal %v shards, expected at most %d", groupCount, deadIndex, counts, limit)
			}
		}
	}
}
