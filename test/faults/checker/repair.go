package checker

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// enableRepair adds a spare in the first aggregator's zone. replace_after is as short as the silence of
// runDoubleFault, so repairs also start, and lose their cause, in the other phases.
func enableRepair(file *chainfile.File) {
	file.ReplaceAfter = exclusionDelay.String()
	file.Aggregators = append(file.Aggregators, chainfile.FileAggregator{
		ID: "spare", Zone: file.Aggregators[0].Zone, Spare: true,
	})
}

// listShardHolders returns the ids of all replicas. It fails while a shard moves, or has too few. It does not
// ask silent, which may be nil.
func (r *localRun) listShardHolders(ctx context.Context, silent *localcluster.Aggregator) (ids []string, err error) {
	for _, member := range r.members {
		if member == silent {
			continue
		}
		var status struct {
			Shards []struct{ Replicas, Next []string }
		}
		aggregator := newEndpoint(r.client, member.ID, member.HTTPAddress, r.analystToken)
		if err := aggregator.sendRequest(ctx, http.MethodGet, "/v1/status", nil, &status); err != nil {
			return nil, err
		}
		for _, shard := range status.Shards {
			if shard.Next != nil || len(shard.Replicas) < r.options.ReplicaCount {
				return nil, fmt.Errorf("%s has the shard %+v", member.ID, shard)
			}
			ids = append(ids, shard.Replicas...)
		}
	}
	return ids, nil
}

// waitForRepairs requires that each repair that has started also ends, and returns the ids of all replicas.
func (r *localRun) waitForRepairs(ctx context.Context) (holderIDs []string, err error) {
	err = cmp.Or(waitUntilReady(ctx, r.members...), waitUntil(ctx, func() (err error) {
		holderIDs, err = r.listShardHolders(ctx, nil)
		return err
	}))
	return holderIDs, err
}

// runRepair silences a replica whose zone has an aggregator without shards, and requires its replacement with no
// command. The replaced node then returns, and is the next spare.
func (r *localRun) runRepair(ctx context.Context) error {
	holderIDs, err := r.waitForRepairs(ctx)
	index := slices.IndexFunc(r.members, func(holder *localcluster.Aggregator) bool {
		return slices.Contains(holderIDs, holder.ID) && slices.ContainsFunc(r.members, func(m *localcluster.Aggregator) bool {
			return !slices.Contains(holderIDs, m.ID) && r.zones[m.ID] == r.zones[holder.ID]
		})
	})
	if err != nil || index < 0 {
		return err
	}
	silent := r.members[index]
	r.recordFault("automatic_repair", silent.ID)
	var repairErr error
	err = r.runFault(r.pickSilencingFault(silent), func() {
		repairErr = waitUntil(ctx, func() error {
			ids, err := r.listShardHolders(ctx, silent)
			if slices.Contains(ids, silent.ID) {
				return fmt.Errorf("the silent aggregator %s is not replaced", silent.ID)
			}
			return err
		})
		r.requireProgress(ctx, silent.ID)
	})
	return cmp.Or(err, repairErr)
}
