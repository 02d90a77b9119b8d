package replica

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/replica/exclusion"
)

// readinessCheck is a wait for replies to probes that were sent after its start. IsServing alone is stale on a node
// that was paused or cut off: its peers may have excluded it since their last reports.
type readinessCheck struct {
	startedAt  time.Duration
	minProbeID uint64
	done       func(isConfirmed bool)
}

// ConfirmReadiness calls done with whether the catalog is confirmed and, in each shard that the node serves, a quorum
// has reported since the call and counts on the node. Another replica may be stopped only then. Unlike a barrier, it
// waits for no write.
func (n *Node) ConfirmReadiness(done func(isConfirmed bool)) {
	pendingCount, areConfirmed := 2, true
	countResult := func(isConfirmed bool) {
		pendingCount, areConfirmed = pendingCount-1, areConfirmed && isConfirmed
		if pendingCount == 0 {
			done(areConfirmed && n.IsServing())
		}
	}
	n.ConfirmCatalog(countResult)
	n.readinessChecks = append(n.readinessChecks, readinessCheck{n.GetTime(), n.nextProbeID, countResult})
}

// SetBuildingSums makes the node slow while isBuilding is set, so that peers and clients send their queries to others.
func (n *Node) SetBuildingSums(isBuilding bool) { n.isBuildingSums = isBuilding }

func (n *Node) advanceReadinessChecks() {
	n.readinessChecks = slices.DeleteFunc(n.readinessChecks, func(check readinessCheck) bool {
		n.requestReplies(check.minProbeID)
		index := slices.IndexFunc(n.heldShards, func(sh *shard) bool { return !check.isConfirmed(sh) })
		age := n.GetTime() - check.startedAt
		if index >= 0 && age < barrierTimeout && (age < noQuorumTimeout || n.hasReadyQuorum(n.heldShards[index])) {
			return false
		}
		check.done(index < 0)
		return true
	})
}

func (c readinessCheck) isConfirmed(sh *shard) bool {
	fresh := sh.selectSelfAndPeers(func(p *peer) bool { return p.hasReplied(c.minProbeID) })
	// A proposal counts too, since its next step may already be under way.
	excluders := sh.SelectExclusions(func(e exclusion.State) bool { return e.InSync != 0 && !e.InSync.Has(sh.self.index) })
	return !sh.Current.Has(sh.self.index) || fresh&excluders == 0 && sh.IsQuorum(fresh)
}
