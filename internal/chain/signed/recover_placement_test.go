package signed

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// moveShardTo adds an aggregator, and makes it the only replica of shard 0.
func moveShardTo(id string) func(*chain.Catalog) {
	return func(catalog *chain.Catalog) {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: id})
		catalog.Placement.Shards[0] = chain.Shard{Replicas: []string{id}}
		catalog.Placement.Number++
	}
}

func formatMergedShard(base, fork *Snapshot) string {
	recovered, _ := recoverSnapshots(base, fork)
	return fmt.Sprint(requireValue(recovered.BuildCatalog()).Placement.Shards[0])
}

func TestRecoverUndoesNoMove(t *testing.T) {
	first := signFile(nil, exampleFile)
	stale, moved := signFile(first, exampleFile, revokeSerial("a1")), signFile(first, exampleFile, moveShardTo("x"))
	expectEqual(t, "the shard that the fork has moved", formatMergedShard(stale, moved), "{[x] [] false}")
	expectEqual(t, "the shard that the base has moved", formatMergedShard(moved, stale), "{[x] [] false}")
	other := signFile(first, exampleFile, moveShardTo("y"))
	expectEqual(t, "the shard that both have moved", formatMergedShard(moved, other), "{[x] [y] true}")
}

func TestRecoverReturnsNoRemovedAggregator(t *testing.T) {
	first := signFile(nil, exampleFile, func(catalog *chain.Catalog) {
		catalog.Certificates = []chain.Certificate{{IsAggregator: true, ID: catalog.Aggregators[0].ID, Serial: "c3"}}
	})
	replaced := signFile(first, exampleFile, moveShardTo("x"), revokeSerial("c3"), func(catalog *chain.Catalog) {
		catalog.Aggregators = catalog.Aggregators[len(catalog.Aggregators)-1:]
		for code := range catalog.Placement.Shards {
			catalog.Placement.Shards[code].Replicas = []string{"x"}
		}
	})
	recovered, _ := recoverSnapshots(signFile(first, exampleFile, revokeSerial("a1")), replaced.ForStore(0))
	catalog := requireValue(recovered.BuildCatalog())
	removedID := first.BuildSections().Aggregators[0].ID
	expectEqual(t, "the removed aggregator is listed", catalog.GetAggregator(removedID) != nil, false)
	expectEqual(t, "the shard", fmt.Sprint(catalog.Placement.Shards[0]), "{[x] [] false}")
}
