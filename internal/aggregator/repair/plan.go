// Package repair moves the shards of a failed aggregator to other nodes, with no operator.
//
// It makes the same moves as the operator's commands, and never declares a node lost. So the timeouts affect only which
// moves are made, and a node may return at any point. Every replica of a shard may act on it, since each step is a
// compare-and-swap of the catalog.
package repair

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// targetTimeout is how long a joining node is silent before its moves are cancelled, unless replace_after is shorter.
	targetTimeout = time.Minute
	// spaceFactor leaves a target room for compactions and for rebuilds of its sums.
	spaceFactor = 2
	// maxStalledChecks is how many checks in a row a shard has no quorum before its repair is cancelled. One alone could
	// be due to load, and a cancelled copy starts again.
	maxStalledChecks = 5
)

// planner computes one step from the reports of one placement. It does no I/O.
type planner struct {
	catalog *chain.Catalog
	// reports holds, by id, the report of each aggregator that has answered under the placement of catalog.
	reports map[string]*wire.RepairReport
	// storeBytes estimates the disk space of one store, with its sums.
	storeBytes uint64
	// stalledCounts has, by shard, the consecutive checks that isStalled has held for. planStep updates it.
	stalledCounts map[chain.ShardCode]int

	// next is the placement after the step, but for its number.
	next chain.Placement
	// changedShards lists the shards in which next differs, and blockedShards those whose repair cannot start.
	changedShards, blockedShards []chain.ShardCode
	storeCounts                  []uint64 // By shard.
}

// planStep starts, finishes or cancels at most one move of each of shards.
func (p *planner) planStep(shards []chain.ShardCode) {
	p.next = p.catalog.Placement.Clone()
	p.storeCounts = make([]uint64, len(p.next.Shards))
	for index := range p.catalog.Stores {
		p.storeCounts[p.catalog.Stores[index].Shard]++
	}
	for _, code := range shards {
		if len(p.next.Shards[code].Next) > 0 {
			p.advanceMove(code)
		} else {
			p.startMove(code)
		}
	}
}

func (p *planner) setShard(code chain.ShardCode, shard chain.Shard) {
	p.next.Shards[code], p.changedShards = shard, append(p.changedShards, code)
}

// hasMajority reports whether the reports of a majority of ids satisfy predicate, which gets nil for a missing one.
func (p *planner) hasMajority(ids []string, predicate func(*wire.RepairReport) bool) bool {
	count := 0
	for _, id := range ids {
		if predicate(p.reports[id]) {
			count++
		}
	}
	return 2*count > len(ids)
}

// isSilent needs a majority of the replicas, so that one broken link or one paused observer moves nothing.
func (p *planner) isSilent(shard chain.Shard, id string, timeout time.Duration) bool {
	return p.reports[id] == nil && p.hasMajority(shard.Replicas, func(report *wire.RepairReport) bool {
		return report.GetSilenceMilliseconds()[id] >= timeout.Milliseconds()
	})
}

func (p *planner) listFailed(shard chain.Shard, ids []string) []string {
	timeout, isEnabled := p.catalog.GetReplaceAfter()
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return !isEnabled || !p.isSilent(shard, id, timeout)
	})
}

func matchCaughtUp(code chain.ShardCode) func(*wire.RepairReport) bool {
	return func(report *wire.RepairReport) bool { return slices.Contains(report.GetCaughtUpShards(), code) }
}

func (p *planner) startMove(code chain.ShardCode) {
	shard := p.next.Shards[code]
	failedIDs := p.listFailed(shard, shard.Replicas)
	if len(failedIDs) == 0 || !p.hasMajority(shard.Replicas, matchCaughtUp(code)) {
		return
	}
	for _, failedID := range failedIDs {
		targetID := p.selectTarget(code, failedID)
		if targetID == "" || p.isAwaited(code, failedID) {
			continue
		}
		shard.Next = replaceID(shard.Replicas, failedID, targetID)
		p.setShard(code, shard)
		if !slices.Contains(p.next.Replaced, failedID) {
			p.next.Replaced = append(p.next.Replaced, failedID)
		}
		return
	}
	p.blockedShards = append(p.blockedShards, code)
}

// isAwaited reports whether a replica of a shard is bound to an in-sync set that has id. That exclusion ends only with
// id's consent, and a move away from id would stop reads until it has.
func (p *planner) isAwaited(code chain.ShardCode, id string) bool {
	hasID := func(e *wire.Exclusion) bool { return e.Shard == code && slices.Contains(e.InSync, id) }
	return slices.ContainsFunc(p.next.Shards[code].Replicas, func(replicaID string) bool {
		return slices.ContainsFunc(p.reports[replicaID].GetExclusions(), hasID)
	})
}

// isStalled reports whether a majority of a moving shard's replicas responds, and none passes a read barrier. They
// might serve without the joint quorum, as when a restarted replica and the joining one wait for each other.
func (p *planner) isStalled(code chain.ShardCode) bool {
	replicas := p.next.Shards[code].Replicas
	return p.hasMajority(replicas, func(report *wire.RepairReport) bool { return report != nil }) &&
		!slices.ContainsFunc(replicas, func(id string) bool { return matchCaughtUp(code)(p.reports[id]) })
}

// replaceID returns ids without removedID and with addedID, ascending.
func replaceID(ids []string, removedID, addedID string) []string {
	result := slices.Clone(ids)
	result[slices.Index(ids, removedID)] = addedID
	slices.Sort(result)
	return result
}

// advanceMove leaves an operator's move to its command, unless it waits for a failed node. To cancel any move but a
// merge is safe at any time, because every joint quorum included a majority of the replicas.
func (p *planner) advanceMove(code chain.ShardCode) {
	shard := p.next.Shards[code]
	isRepair := p.catalog.Placement.IsRepairing(code)
	failedIDs := p.listFailed(shard, shard.Next)
	mayCatchUp := func(id string) bool {
		cannotWrite := p.reports[id] != nil && p.reports[id].AvailableBytes == 0
		isFailedTarget := !slices.Contains(shard.Replicas, id) && (cannotWrite || p.isSilent(shard, id, targetTimeout))
		return !slices.Contains(failedIDs, id) && !isFailedTarget
	}
	p.stalledCounts[code]++
	if !p.isStalled(code) {
		delete(p.stalledCounts, code)
	}
	cannotFinish := !shard.CanFinishMove(mayCatchUp) || p.stalledCounts[code] >= maxStalledChecks
	switch {
	case (isRepair || shard.IsMerge) && p.canFinishGroup(shard):
		p.setShard(code, chain.Shard{Replicas: shard.Next})
	case shard.IsMerge:
	case isRepair && cannotFinish, !isRepair && len(failedIDs) > 0:
		p.setShard(code, chain.Shard{Replicas: shard.Replicas})
	}
}

// canFinishGroup reports whether every shard that makes the same move as moving can finish it. They finish in one step:
// each step re-forms the quorums, and a target with a finished shard would build its sums instead of copying the rest.
func (p *planner) canFinishGroup(moving chain.Shard) bool {
	for code, shard := range p.catalog.Placement.Shards {
		hasCaughtUp := func(id string) bool { return matchCaughtUp(chain.ShardCode(code))(p.reports[id]) }
		isSameMove := slices.Equal(shard.Replicas, moving.Replicas) && slices.Equal(shard.Next, moving.Next)
		if isSameMove && !shard.CanFinishMove(hasCaughtUp) {
			return false
		}
	}
	return true
}

// selectTarget returns the node that replaces failedID in a shard, or "". The first choice is a node that held nothing,
// which takes all the shards and so keeps their replica group whole. Otherwise they go to the nodes with the fewest
// stores.
func (p *planner) selectTarget(code chain.ShardCode, failedID string) (targetID string) {
	replicas := p.next.Shards[code].Replicas
	var bestRank []uint64
	for _, node := range p.catalog.Aggregators {
		if node.Leaving || node.Lost || p.reports[node.ID] == nil || slices.Contains(replicas, node.ID) {
			continue
		}
		heldCount, plannedCount := p.countStores(node.ID)
		incomingCount := plannedCount - heldCount + p.storeCounts[code]
		// A zone that gained a second replica would take the shard's majority along when it fails.
		zoneCount := p.catalog.CountLargestZone(replaceID(replicas, failedID, node.ID))
		if zoneCount > p.catalog.CountLargestZone(replicas) ||
			p.reports[node.ID].AvailableBytes <= spaceFactor*p.storeBytes*incomingCount {
			continue
		}
		rank := []uint64{0, uint64(zoneCount)}
		if heldCount > 0 {
			rank = []uint64{1, uint64(zoneCount), plannedCount}
		}
		if targetID == "" || slices.Compare(rank, bestRank) < 0 {
			targetID, bestRank = node.ID, rank
		}
	}
	return targetID
}

// countStores returns the stores that the node serves, and those plus the ones that are moving to it.
func (p *planner) countStores(id string) (heldCount, plannedCount uint64) {
	for code, shard := range p.next.Shards {
		if slices.Contains(shard.Replicas, id) {
			heldCount += p.storeCounts[code]
		}
		if slices.Contains(shard.Replicas, id) || slices.Contains(shard.Next, id) {
			plannedCount += p.storeCounts[code]
		}
	}
	return heldCount, plannedCount
}
