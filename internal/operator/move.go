package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/placement"
)

const progressInterval = 10 * time.Second

// moveShards changes one replica of each shard per step until the shards have their targets. A step is two revisions:
// the first sets Shard.Next, and the second makes it Replicas once every node in Next has caught up.
func (o *Operator) moveShards(ctx context.Context, targets [][]string) error {
	for {
		if err := o.finishStep(ctx); err != nil {
			return err
		}
		next := o.directory.Catalog.Clone()
		var lostIDs []string
		for _, aggregator := range next.Aggregators {
			if aggregator.Lost {
				lostIDs = append(lostIDs, aggregator.ID)
			}
		}
		for code, shard := range next.Placement.Shards[:len(targets)] { // Another command may have added shards.
			step := placement.GetNextStep(shard.Replicas, targets[code], lostIDs, next.CountLargestZone)
			if !slices.Equal(step, slices.Sorted(slices.Values(shard.Replicas))) {
				next.Placement.Shards[code].Next = step
			}
		}
		members, shardCount := listNextMembers(next)
		if shardCount == 0 {
			return nil
		}
		// A joint quorum that includes a stopped node would tolerate one failure less.
		err := o.waitForAll(ctx, slices.Clone(members), "respond", func(aggregator chain.Aggregator) error {
			if status, err := o.cluster.fetchStatus(ctx, aggregator); err != nil {
				return err
			} else if status.ChainRevision < next.Revision {
				return fmt.Errorf("its peers have not sent it revision %d", next.Revision)
			}
			return o.checkPeers(ctx, aggregator, members)
		})
		if err != nil {
			return err
		}
		o.printLine("moving one replica of each of %d shards", shardCount)
		if err := o.commitPlacement(ctx, next.Placement); err != nil {
			return err
		}
	}
}

// commitPlacement commits an edited placement under the next number, unless another command has changed it meanwhile.
func (o *Operator) commitPlacement(ctx context.Context, edited chain.Placement) error {
	return o.editCatalog(ctx, func(next *chain.Catalog) error {
		if next.Placement.Number != edited.Number {
			return newPlacementChangeError(edited.Number, next.Placement.Number)
		}
		next.Placement.Number, next.Placement.Shards = edited.Number+1, edited.Shards
		return nil
	})
}

func newPlacementChangeError(expected, actual uint64) error {
	return fmt.Errorf("another command or an automatic repair has changed placement %d to %d", expected, actual)
}

// finishStep completes the moves in progress, if any, or cancels them where they have stalled.
func (o *Operator) finishStep(ctx context.Context) error {
	current := o.directory.Catalog
	members, shardCount := listNextMembers(current)
	if shardCount == 0 {
		return nil
	}
	waitContext, stopWaiting := context.WithCancelCause(ctx)
	stalls := make(chan []chain.ShardCode, 1)
	go func() {
		stalled, err := o.waitForStalledMoves(waitContext, current)
		stopWaiting(err)
		stalls <- stalled
	}()
	err := o.waitForAll(waitContext, members, "catch up", func(aggregator chain.Aggregator) error {
		return o.cluster.passBarrier(waitContext, aggregator, current)
	})
	stopWaiting(nil)
	if stalled := <-stalls; err != nil && len(stalled) > 0 {
		return o.cancelStalledMoves(ctx, stalled)
	} else if err != nil {
		return err
	}
	next := current.Clone()
	for code, shard := range next.Placement.Shards {
		next.Placement.Shards[code] = chain.Shard{Replicas: shard.GetFinalReplicas()}
	}
	return o.commitPlacement(ctx, next.Placement)
}

// cancelStalledMoves returns shards to their replicas, whose majority then serves them, and finishes the other moves.
func (o *Operator) cancelStalledMoves(ctx context.Context, shards []chain.ShardCode) error {
	o.printLine("cancelling the moves of shards %v, which stall on a silent aggregator; they restart when it responds",
		shards)
	next := o.directory.Catalog.Clone()
	for _, code := range shards {
		next.Placement.Shards[code].Next = nil
	}
	if err := o.commitPlacement(ctx, next.Placement); err != nil {
		return err
	}
	// A node presumes its peers responsive for a moment after each revision, which would restart the moves at once.
	select {
	case <-ctx.Done():
	case <-time.After(stallCheckInterval):
	}
	return o.finishStep(ctx)
}

// cancelAbandonedMoves clears Next where it would add a node that is now leaving. Except in a merge, that is safe
// at any time, because every joint quorum included a majority of Replicas.
func cancelAbandonedMoves(next *chain.Catalog) {
	hasCancelled := false
	for code, shard := range next.Placement.Shards {
		isAbandoned := func(id string) bool { return !slices.Contains(shard.Replicas, id) && next.GetAggregator(id).Leaving }
		if !shard.IsMerge && slices.ContainsFunc(shard.Next, isAbandoned) {
			next.Placement.Shards[code].Next, hasCancelled = nil, true
		}
	}
	if hasCancelled {
		next.Placement.Number++
	}
}

// listNextMembers returns the aggregators in any shard's Next, except lost ones, and the number of moving shards.
func listNextMembers(catalog *chain.Catalog) (members []chain.Aggregator, shardCount int) {
	for _, shard := range catalog.Placement.Shards {
		shardCount += min(1, len(shard.Next))
		for _, id := range shard.Next {
			if aggregator := *catalog.GetAggregator(id); !aggregator.Lost && !slices.Contains(members, aggregator) {
				members = append(members, aggregator)
			}
		}
	}
	return members, shardCount
}

// waitForAll repeats check until it has succeeded once for each of pending. Only ctx limits the wait.
func (o *Operator) waitForAll(
	ctx context.Context, pending []chain.Aggregator, goal string, check func(chain.Aggregator) error,
) error {
	var reportedAt time.Time
	for {
		succeededIDs, failures, _ := callAll(ctx, pending, check) // Each failure is retried.
		pending = slices.DeleteFunc(pending, func(aggregator chain.Aggregator) bool {
			return slices.Contains(succeededIDs, aggregator.ID)
		})
		if len(pending) == 0 {
			return nil
		}
		if len(failures) > 0 && time.Since(reportedAt) >= progressInterval {
			o.printLine("waiting for %d aggregators to %s: %v", len(pending), goal, failures[0])
			reportedAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s to %s: %w", pending[0].ID, goal, context.Cause(ctx))
		case <-time.After(o.pollInterval):
		}
	}
}
