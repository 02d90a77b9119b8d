package aggregator

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// publicationTimeout exceeds the takeover of a shard whose sealer has failed.
const publicationTimeout = 2 * time.Second

var errStopped = errors.New("the aggregator is stopping")

// AwaitPublishedStates passes a read barrier on shards, of which the node is a replica, and returns once the storage
// has published all that is committed at its end, apart from the unavailable stores. That takes up to one cut, so it is
// for backups and moves, which need this replica's own copy. It fails with replica.ErrPlacementChanged if the node has
// another placement number.
func (n *Node) AwaitPublishedStates(
	ctx context.Context, placementNumber uint64, shards []chain.ShardCode,
) (*replica.BarrierResult, error) {
	result, committed := &replica.BarrierResult{}, map[chain.ShardCode][]cut.StoreState{}
	errs := make(chan error, 1)
	n.queueUpdate(func() {
		n.core.StartBarrier(placementNumber, shards, func(unavailable []chain.StoreCode, err error) {
			for index := 0; index < len(shards) && err == nil; index++ {
				committed[shards[index]] = n.core.ListStoreStates(shards[index])
				for _, state := range committed[shards[index]] {
					if state.IsUnavailable { // Damage can follow the barrier of its shard.
						unavailable = append(unavailable, state.Store)
					}
				}
			}
			*result = replica.BarrierResult{
				Unavailable: unavailable, Conflicts: *n.core.GetConflicts(), Restored: *n.core.GetRestoredStores(),
			}
			errs <- err
		})
	})
	select {
	case err := <-errs:
		if err != nil {
			return nil, err
		}
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-n.stopped:
		return nil, errStopped
	}
	result.Unavailable = slices.Compact(slices.Sorted(slices.Values(result.Unavailable)))
	for deadline := time.Now().Add(publicationTimeout); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if behind := n.listUnpublished(committed, result.Unavailable); len(behind) == 0 || time.Now().After(deadline) {
			result.Unavailable = append(result.Unavailable, behind...)
			return result, nil
		}
	}
	return nil, ctx.Err()
}

// listUnpublished returns the stores that the storage shows before their states. It skips those of ignored, which is
// ascending, and removes the published states.
func (n *Node) listUnpublished(
	states map[chain.ShardCode][]cut.StoreState, ignored []chain.StoreCode,
) (behind []chain.StoreCode) {
	for shard := range states {
		snapshot := n.db.GetSnapshot(shard)
		states[shard] = slices.DeleteFunc(cut.ListDifferingStates(snapshot, states[shard]), func(s cut.StoreState) bool {
			index, _ := slices.BinarySearch(snapshot.GetStoreCodes(), s.Store)
			_, isIgnored := slices.BinarySearch(ignored, s.Store)
			return isIgnored || s.State.Less(crdt.GetHead(snapshot.GetSummary(index)))
		})
		for _, state := range states[shard] {
			behind = append(behind, state.Store)
		}
	}
	return behind
}

// AwaitReadBarrier returns the unavailable stores of AwaitPublishedStates.
func (n *Node) AwaitReadBarrier(
	ctx context.Context, placementNumber uint64, shards []chain.ShardCode,
) ([]chain.StoreCode, error) {
	result, err := n.AwaitPublishedStates(ctx, placementNumber, shards)
	if err != nil {
		return nil, err
	}
	return result.Unavailable, nil
}
