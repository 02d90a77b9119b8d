package simulation

import (
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/control"
)

// registerWorld runs package control with concurrent operators and gateways.
type registerWorld struct {
	*scheduler
	nodes []*registerNode
	// holders are the catalogs of the output directories, followed by those of the gateways.
	holders     []*modelCatalog
	backup      *modelCatalog
	forks       []*modelCatalog
	headerCount int
	isEditing   bool

	// isIntact means that the faults since the last convergence were within the register's assumption.
	isIntact  bool
	lossCount int
	// newest is the last record that was committed while isIntact.
	newest control.Record
	// committed has the text of each such record.
	committed     map[string]bool
	saveFaultRate float64
	// highestInstalled has the highest version that each node has ever saved.
	highestInstalled map[string]control.Version
}

const operatorCount, holderCount = 2, 5

func (w *registerWorld) getNode(id string) *registerNode { return w.nodes[id[0]-'a'] }

func (w *registerWorld) drawNode() *registerNode { return w.nodes[w.random.IntN(len(w.nodes))] }

func newRegisterWorld(seed uint64) *registerWorld { return newSizedRegisterWorld(seed, 3, 3, 4, 5) }

// newSizedRegisterWorld has one spare beside one of memberCounts.
func newSizedRegisterWorld(seed uint64, memberCounts ...int) *registerWorld {
	w := &registerWorld{
		scheduler: newScheduler(rand.New(rand.NewPCG(seed, 2))), isIntact: true, isEditing: true,
		highestInstalled: map[string]control.Version{},
	}
	memberCount := memberCounts[w.random.IntN(len(memberCounts))]
	ids := strings.Split("abcdefghij", "")[:memberCount+1]
	w.backup = w.buildSignedChild(&modelCatalog{headers: new(big.Int), nodeIDs: ids, memberIDs: ids[:memberCount]})
	w.newest.Version = w.backup.version
	w.committed = map[string]bool{fmt.Sprint(w.newest): true}
	for _, id := range ids {
		disk := registerDisk{catalog: w.backup}
		w.nodes = append(w.nodes, &registerNode{world: w, id: id, registerDisk: disk, images: []registerDisk{disk}})
		w.highestInstalled[id] = w.backup.version
		w.getNode(id).startProcess()
	}
	for index := range holderCount {
		w.holders = append(w.holders, w.backup)
		// The last gateways are offline for long, so they return with headers that the cluster has lost.
		w.scheduleRepeatedly(time.Second<<max(0, 2*(index-operatorCount)), func() bool {
			w.connectHolder(index)
			return true
		})
	}
	return w
}

// connectHolder hands a holder's catalog to a node, and takes the node's once that includes it.
func (w *registerWorld) connectHolder(index int) {
	n := w.drawNode()
	n.runStep(func() {
		if !n.offerCatalog(w.holders[index]) {
			return
		}
		w.holders[index] = n.catalog
		if index < operatorCount && w.isEditing {
			w.startEdit(index, n.catalog)
			if w.random.IntN(2) == 0 {
				w.startEdit((index+1)%operatorCount, n.catalog)
			}
		}
	})
}

// startEdit sends a signed edit, a change of placement or a confirmation of base to any node.
func (w *registerWorld) startEdit(index int, base *modelCatalog) {
	next, name := base, "confirmation"
	switch kind := w.random.IntN(6); {
	case kind < 4:
		next, name = w.buildSignedChild(base), "edit"
	case kind == 4:
		next, name = w.buildUnsignedChild(base), "placement change"
		spareIndex := w.random.IntN(len(base.nodeIDs))
		next.memberIDs = slices.Delete(slices.Clone(base.nodeIDs), spareIndex, spareIndex+1)
		next.excludedIDs = w.newest.Excluded
	}
	n := w.drawNode()
	w.schedule(w.drawLatency(), func() {
		n.runStep(func() {
			if !w.isIntact && name == "placement change" { // w.newest is from before the loss.
				next.excludedIDs = n.process.GetStatus().ExcludedIDs
			}
			n.commitCatalog(base, next, func() {
				w.recordEvent(name, n.id, next.version.Revision, next.memberIDs)
				if next.includes(w.holders[index]) {
					w.holders[index] = next
				}
			})
		})
	})
}

func (w *registerWorld) recordFork(branches ...*modelCatalog) {
	if w.isIntact {
		w.reportFailure("the catalog has forked without a total loss")
	}
	for _, branch := range branches {
		if !slices.Contains(w.forks, branch) {
			w.forks = append(w.forks, branch)
		}
	}
}

// recoverForks is cluster recover.
func (w *registerWorld) recoverForks() bool {
	if n := w.drawNode(); len(w.forks) > 0 {
		n.runStep(func() {
			if n.process.InstallValue(w.buildSignedChild(n.catalog, w.forks...)) == nil {
				w.recordEvent("fork merged", n.id)
				w.forks = nil
			}
		})
	}
	return true
}

// checkInstallation checks K1 and K5 before n saves next.
func (w *registerWorld) checkInstallation(n *registerNode, next registerDisk) {
	previous, record := n.getRecord(), next.getRecord()
	if record.Version.Compare(w.highestInstalled[n.id]) > 0 {
		w.highestInstalled[n.id] = record.Version
	}
	switch order := record.Compare(w.newest); {
	case !next.catalog.includes(n.catalog):
		w.reportFailure("%s installs a catalog without one of its headers", n.id)
	case !w.isIntact || record.Compare(previous) == 0:
	case order > 0 && previous.Compare(w.newest) == 0:
		w.newest = record
		w.committed[fmt.Sprint(record)] = true
		if len(record.Excluded) > 0 {
			w.recordEvent("member excluded", record.Excluded)
		}
	case !w.committed[fmt.Sprint(record)]:
		w.reportFailure("%s installs %v as a second successor of %v", n.id, record, previous)
	}
}

// checkMajorityInstalled checks K4.
func (w *registerWorld) checkMajorityInstalled(n *registerNode, acknowledged *modelCatalog) {
	lackingIDs := slices.DeleteFunc(slices.Clone(n.catalog.memberIDs), func(id string) bool {
		return w.highestInstalled[id].Compare(acknowledged.version) >= 0
	})
	if w.isIntact && 2*len(lackingIDs) >= len(n.catalog.memberIDs) {
		w.reportFailure("%s acknowledges revision %d, which %v lack", n.id, acknowledged.version.Revision, lackingIDs)
	}
}

// checkNoOutdatedHalf checks that no half of the members of an earlier catalog could confirm that to each other.
func (w *registerWorld) checkNoOutdatedHalf(acknowledged *modelCatalog) {
	for _, outdated := range w.nodes {
		catalog := outdated.catalog
		confirmingIDs := slices.DeleteFunc(slices.Clone(catalog.memberIDs), func(id string) bool {
			n := w.getNode(id)
			if n.process == nil || n.hasLostData || w.highestInstalled[id].Compare(catalog.version) > 0 {
				return true
			}
			return n.process.GetStatus().IsChangingMembers
		})
		if w.isIntact && catalog.version.Compare(acknowledged.version) < 0 && 2*len(confirmingIDs) >= len(catalog.memberIDs) {
			w.reportFailure("%v can confirm revision %d after the acknowledgement of %d",
				confirmingIDs, catalog.version.Revision, acknowledged.version.Revision)
		}
	}
}

// isConverged reports whether every node is ready under one record that includes every holder's catalog.
func (w *registerWorld) isConverged() bool {
	first := w.nodes[0]
	return len(first.getRecord().Excluded) == 0 && len(w.forks) == 0 &&
		!slices.ContainsFunc(w.holders, func(held *modelCatalog) bool { return !first.catalog.includes(held) }) &&
		!slices.ContainsFunc(w.nodes, func(n *registerNode) bool {
			return n.getRecord().Compare(first.getRecord()) != 0 || !n.process.GetStatus().IsReady
		})
}

func (w *registerWorld) runUntilTrue(goal string, condition func() bool) {
	for deadline := w.now + 4*healDuration; w.failure == nil && !condition(); w.runUntil(w.now + time.Second) {
		if w.now >= deadline {
			w.reportFailure("no %s", goal)
		}
	}
}

func (w *registerWorld) requireEdit(goal string) {
	count := w.counts["edit"]
	w.isEditing = true
	w.runUntilTrue(goal, func() bool { return w.counts["edit"] > count })
}

func runRegisterSeed(seed uint64) *scheduler { return newRegisterWorld(seed).runFaults() }

func (w *registerWorld) runFaults() *scheduler {
	w.drawNetworkRates()
	w.saveFaultRate = []float64{0, 0.02, 0.05, 0.15}[w.random.IntN(4)]
	w.scheduleRepeatedly(500*time.Millisecond<<w.random.IntN(3), w.injectFault)
	w.scheduleRepeatedly(8*time.Second, w.recoverForks)
	w.runUntil(faultDuration)
	for range max(0, w.random.IntN(5)-2) {
		w.loseAllDisks()
		w.runUntil(w.now + w.drawDuration(faultDuration))
	}
	w.isHealed, w.isEditing = true, false
	w.runUntil(w.now + 2*maxOutage)
	w.runUntilTrue("convergence", w.isConverged)

	// One member dies, and another then restarts on an empty disk.
	members := w.nodes[0].catalog.memberIDs
	dead, restarted := w.getNode(members[0]), w.getNode(members[1])
	dead.process = nil
	w.runUntil(w.now + maxOutage)
	restarted.process, restarted.registerDisk = nil, restarted.images[0]
	restarted.startProcess()
	w.requireEdit("edit beside a dead member")
	return w.scheduler
}

func TestRegisterHoldsUnderFaults(t *testing.T) {
	runSeeds(t, runRegisterSeed, "edit", "confirmation", "placement change", "edit conflict", "member excluded",
		"old disk", "stale directory", "total loss", "restore", "catalog adopted", "fork merged")
}

func TestSeedReproducesRegisterRun(t *testing.T) {
	if first, second := runRegisterSeed(7), runRegisterSeed(7); !maps.Equal(first.counts, second.counts) {
		t.Errorf("events %v, then %v", first.counts, second.counts)
	}
}

// An address change restarts a node as soon as its edit is acknowledged.
func TestRestartAfterAnEditKeepsTheQuorumBesideADeadMember(t *testing.T) {
	runSeeds(t, func(seed uint64) *scheduler {
		w := newRegisterWorld(seed)
		w.isHealed, w.isEditing = true, false
		w.runUntilTrue("convergence", w.isConverged)
		dead, proposer, restarted := w.nodes[0], w.nodes[1], w.nodes[1+w.random.IntN(2)]
		dead.process = nil
		w.runUntilTrue("exclusion", func() bool { return len(proposer.getRecord().Excluded) > 0 })
		proposer.runStep(func() {
			proposer.commitCatalog(proposer.catalog, w.buildSignedChild(proposer.catalog), func() {
				w.recordEvent("restart", restarted.id)
				w.schedule(0, func() {
					restarted.process = nil
					restarted.startProcess()
				})
			})
		})
		w.runUntilTrue("restart", func() bool { return w.counts["restart"] > 0 })
		w.requireEdit("edit after the restart")
		return w.scheduler
	}, "restart", "edit")
}
