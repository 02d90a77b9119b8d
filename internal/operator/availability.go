package operator

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// A replica that starts without a shard's history waits for every other replica of that shard, and none that stays is
// excluded from a shard that is new or moving. So the operator's commands keep such shards from depending on a silent
// node.

// stallCheckInterval is the time between two checks of a move, both of which must find a shard stalled.
const stallCheckInterval = 2 * time.Second

// replicaStatus is the part of an aggregator's GET /v1/status that describes its quorums.
type replicaStatus struct {
	IsReady         bool   `json:"ready"`
	PlacementNumber uint64 `json:"placement_number"`
	Peers           []struct {
		ID           string `json:"id"`
		IsResponsive bool   `json:"responsive"`
	} `json:"peers"`
	Shards []struct {
		Code      chain.ShardCode `json:"shard"`
		HasQuorum bool            `json:"quorum"`
	} `json:"shards"`
}

// fetchReplicaStatuses returns, by id, the status of each aggregator that responds.
func (o *Operator) fetchReplicaStatuses(ctx context.Context, aggregators []chain.Aggregator) map[string]replicaStatus {
	var mutex sync.Mutex
	statuses := map[string]replicaStatus{}
	_, _, _ = callAll(ctx, aggregators, func(aggregator chain.Aggregator) error { // A failure is a missing entry.
		var status replicaStatus
		err := o.cluster.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status)
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			statuses[aggregator.ID] = status
		}
		return err
	})
	return statuses
}

// checkPeers requires that aggregator reaches each of members. The operator may reach a node that its peers do not.
func (o *Operator) checkPeers(ctx context.Context, aggregator chain.Aggregator, members []chain.Aggregator) error {
	var status replicaStatus
	if err := o.cluster.callEndpoint(ctx, aggregator, http.MethodGet, statusPath, nil, &status); err != nil {
		return err
	}
	for _, peer := range status.Peers {
		if !peer.IsResponsive && slices.ContainsFunc(members, func(m chain.Aggregator) bool { return m.ID == peer.ID }) {
			return fmt.Errorf("it cannot reach %s", peer.ID)
		}
	}
	return nil
}

// checkNewShards refuses a shard that would wait for a silent replica. A replica that is ready when the shard is added
// need not recover it, so a ready majority is enough.
func (o *Operator) checkNewShards(ctx context.Context, installed, next *chain.Catalog) error {
	newShards := next.Placement.Shards[len(installed.Placement.Shards):]
	if len(newShards) == 0 {
		return nil
	}
	statuses := o.fetchReplicaStatuses(ctx, installed.Aggregators)
	for _, shard := range newShards {
		var silentIDs []string
		readyCount := 0
		for _, id := range shard.Replicas {
			status, hasResponded := statuses[id]
			if status.IsReady {
				readyCount++
			} else if aggregator := installed.GetAggregator(id); !hasResponded && aggregator != nil && !aggregator.Lost {
				silentIDs = append(silentIDs, id)
			}
		}
		if len(silentIDs) > 0 && 2*readyCount <= len(shard.Replicas) {
			return fmt.Errorf("nothing was changed, because the new stores' shard would wait for %s; "+
				"rerun the command when a majority of %v is ready", strings.Join(silentIDs, ", "), shard.Replicas)
		}
	}
	return nil
}

// waitForStalledMoves returns the moving shards that stay without a quorum while a node of their Next is silent, or
// nil once ctx ends. It fails if an aggregator has a later placement, under which no barrier of this one would pass.
func (o *Operator) waitForStalledMoves(ctx context.Context, catalog *chain.Catalog) ([]chain.ShardCode, error) {
	var previous []chain.ShardCode
	for ctx.Err() == nil {
		interval, cancel := context.WithTimeout(ctx, stallCheckInterval)
		statuses := o.fetchReplicaStatuses(interval, catalog.Aggregators)
		for _, status := range statuses {
			if status.PlacementNumber > catalog.Placement.Number {
				cancel()
				return nil, newPlacementChangeError(catalog.Placement.Number, status.PlacementNumber)
			}
		}
		current := listStalledMoves(catalog, statuses)
		stalled := slices.DeleteFunc(previous, func(code chain.ShardCode) bool { return !slices.Contains(current, code) })
		if len(stalled) > 0 {
			cancel()
			return stalled, nil
		}
		<-interval.Done()
		cancel()
		previous = current
	}
	return nil, nil
}

// listStalledMoves judges by the current replicas, since a joining one has no quorum until it has copied the shard. It
// omits merges, which cannot be cancelled.
func listStalledMoves(catalog *chain.Catalog, statuses map[string]replicaStatus) (stalled []chain.ShardCode) {
	hasQuorum := map[chain.ShardCode]bool{}
	for id, status := range statuses {
		for _, held := range status.Shards {
			if status.PlacementNumber != catalog.Placement.Number || int(held.Code) >= len(catalog.Placement.Shards) {
				continue
			}
			shard := catalog.Placement.Shards[held.Code]
			if shard.IsMerge || !slices.Contains(shard.Replicas, id) {
				continue
			}
			hasQuorum[held.Code] = hasQuorum[held.Code] || held.HasQuorum
			for _, peer := range status.Peers {
				if !peer.IsResponsive && slices.Contains(shard.Next, peer.ID) && !catalog.GetAggregator(peer.ID).Lost {
					stalled = append(stalled, held.Code)
				}
			}
		}
	}
	slices.Sort(stalled)
	return slices.DeleteFunc(slices.Compact(stalled), func(code chain.ShardCode) bool { return hasQuorum[code] })
}
