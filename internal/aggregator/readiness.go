package aggregator

import (
	"fmt"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// confirmServing is IsServing, confirmed by a quorum's replies to probes that were sent after the call.
func (n *Node) confirmServing() bool {
	if !n.IsServing() {
		return false
	}
	results := make(chan bool, 1)
	n.queueUpdate(func() { n.core.ConfirmReadiness(func(isConfirmed bool) { results <- isConfirmed }) })
	select {
	case isConfirmed := <-results:
		return isConfirmed && n.IsServing()
	case <-n.stopped:
		return false
	}
}

// CheckReadiness returns why another aggregator must not be stopped yet, and clients should use others, or nil.
func (n *Node) CheckReadiness() error {
	if !n.confirmServing() {
		return fmt.Errorf("aggregator %s has not caught up with its peers, or has no quorum; GET /v1/status lists its shards",
			n.GetID())
	}
	if n.awaitsSums() {
		return fmt.Errorf("aggregator %s is building its sums, and other replicas answer meanwhile", n.GetID())
	}
	return nil
}

// awaitsSums reports whether the node has yet to reach full speed, while each of its shards has a replica that has.
// Once false it stays so: later builds usually run on all replicas at once, and only make the node slow.
func (n *Node) awaitsSums() bool {
	isFastPeer := func(id string) bool { return id != n.GetID() && n.IsPeerResponsive(id) && !n.IsSlow(id) }
	needsNode := func(shard chain.Shard) bool {
		return slices.Contains(shard.Replicas, n.GetID()) && !slices.ContainsFunc(shard.Replicas, isFastPeer)
	}
	if n.isBuildingSums() && slices.ContainsFunc(n.GetCatalog().Placement.Shards, needsNode) {
		n.hasStarted.Store(true)
	}
	return !n.hasStarted.Load()
}

// isBuildingSums also ends the wait of awaitsSums, which may never be called.
func (n *Node) isBuildingSums() bool {
	isBuilding := n.sums != nil && n.sums.IsBuildingSums()
	if !isBuilding {
		n.hasStarted.Store(true)
	}
	return isBuilding
}

// awaitsRegister reports whether the stop of another node would now block edits, and soon will not. The register
// recovers from more nodes than the shards do, so past registerRecoveryTimeout it no longer counts.
func (n *Node) awaitsRegister() bool {
	status, since := n.register.GetStatus(), n.servingSince.Load()
	isRecovering := status.Snapshot != nil && !status.IsReady
	return status.IsExcluded || isRecovering && (since == nil || time.Since(*since) < registerRecoveryTimeout)
}
