package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// stopProcess ends the process after its final report.
func (n *registerNode) stopProcess() {
	if n.process != nil {
		n.world.recordEvent("clean stop", n.id)
		n.process.Stop()
		n.process = nil
	}
}

// isolateNodes ends every partition, and separates nodes from the others.
func (w *registerWorld) isolateNodes(nodes []*registerNode) {
	clear(w.cutUntil)
	for _, inside := range nodes {
		for _, outside := range w.nodes {
			if !slices.Contains(nodes, outside) {
				w.cutUntil[[2]string{inside.id, outside.id}] = w.now + time.Hour
				w.cutUntil[[2]string{outside.id, inside.id}] = w.now + time.Hour
			}
		}
	}
}

func TestRegisterHoldsWithCleanStops(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newSizedRegisterWorld(seed, 3, 4, 5, 5)
		for _, n := range w.nodes {
			n.hasCleanStops = true
		}
		return w.runFaults()
	}, "edit", "placement change", "clean stop", "old disk")
}

func TestMembersRecoverAfterCleanStopsBesideDeadMembers(t *testing.T) {
	// Each has the number of members, of those that are dead, and of those that then restart together.
	cases := [][3]int{{4, 2, 1}, {5, 2, 1}, {5, 1, 2}, {7, 3, 1}, {9, 3, 2}}
	runFewerSeeds(t, func(seed uint64) *scheduler {
		counts := cases[seed%uint64(len(cases))]
		w := newHealthyRegisterWorld(seed, counts[0])
		survivors := w.killRandomMembers(counts[0], counts[1])
		w.runUntil(w.now + 2*maxOutage)
		restarted := survivors[:counts[2]]
		for _, index := range restarted {
			w.nodes[index].stopProcess()
		}
		w.runUntil(w.now + time.Second + w.drawDuration(maxOutage))
		for _, index := range restarted {
			w.nodes[index].registerDisk = w.nodes[index].images[0]
			w.nodes[index].startProcess()
		}
		for _, index := range restarted {
			w.runUntilTrue("recovery", func() bool { return w.nodes[index].process.GetStatus().IsRecovered })
		}
		return w.scheduler
	}, "clean stop")
}

// One member restarts again and again on the same copy of its disk, each time beside other peers, and tries an edit.
func TestNoProcessRecoversFromAStopThatAnEditHasFollowed(t *testing.T) {
	runSeeds(t, func(seed uint64) *scheduler {
		w := newHealthyRegisterWorld(seed, 4, 5, 5, 5, 6, 7)
		w.isHealed = false // No fault is scheduled, but links can be cut.
		n, peers := w.nodes[0], slices.Clone(w.nodes[1:len(w.nodes)-1])
		image := n.registerDisk
		for round := range 6 {
			if round == 0 || w.random.IntN(3) == 0 {
				n.stopProcess()
			}
			n.process = nil
			w.runUntil(w.now + 100*time.Millisecond)
			if round%2 == 0 {
				w.random.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
			} else {
				slices.Reverse(peers)
			}
			w.isolateNodes(append([]*registerNode{n}, peers[:1+w.random.IntN(len(peers)-1)]...))
			expected := w.newest
			n.registerDisk = image
			n.startProcess()
			w.runUntil(w.now + 700*time.Millisecond)
			if n.process.GetStatus().IsRecovered {
				w.recordEvent("recovery")
				if n.getRecord().Compare(expected) < 0 {
					w.reportFailure("%s recovers under %v after %v", n.id, n.getRecord(), expected)
				}
			}
			if w.random.IntN(2) == 0 { // The peers that have seen this process may miss its edit.
				w.isolateNodes(append([]*registerNode{n}, peers[1+w.random.IntN(len(peers)-1):]...))
			}
			n.runStep(func() { n.commitCatalog(n.catalog, w.buildSignedChild(n.catalog), func() { w.recordEvent("edit") }) })
			w.runUntil(w.now + w.drawDuration(3*time.Second))
			if w.random.IntN(3) == 0 {
				image = n.registerDisk
			}
		}
		return w.scheduler
	}, "clean stop", "recovery")
}

// See journal/bugs/forced-removal-bypasses-witnesses.md. Three members need no witness for the same result.
func TestNoProcessRecoversFromAnInSyncMemberThatAForcedEditHasRemoved(t *testing.T) {
	if knownbug.ExpectFailure(t, "recovers under") {
		return
	}
	w := newHealthyRegisterWorld(1, 3)
	w.isHealed, w.isIntact = false, false // Links can be cut, and a record needs no vote.
	n := w.nodes[1]
	w.nodes[3].process = nil // The node that is no member would pass the forced catalog on.
	w.isolateNodes(w.nodes[:1])
	w.runUntil(w.now + 2*maxOutage)
	image := n.registerDisk
	w.isolateNodes(w.nodes[2:3])
	w.forceMembers(w.nodes[:2])
	w.isolateNodes(w.nodes[:1])
	w.requireNoRecoveryFromImage(t, n, image)
}

// forceMembers installs a catalog with only these members on them, without a vote.
func (w *registerWorld) forceMembers(members []*registerNode) {
	forced := w.buildSignedChild(members[len(members)-1].catalog)
	forced.memberIDs = forced.nodeIDs[:len(members)]
	for _, n := range members {
		n.runStep(func() {
			if err := n.process.InstallValue(forced); err != nil {
				w.reportFailure("%s installs no forced catalog: %v", n.id, err)
			}
		})
	}
	w.runUntil(w.now + 2*maxOutage)
}

func (w *registerWorld) requireNoRecoveryFromImage(t *testing.T, n *registerNode, image registerDisk) {
	expected := n.getRecord()
	n.process, n.registerDisk = nil, image
	n.startProcess()
	for next, deadline := w.now, w.now+2*maxOutage; next < deadline; next += time.Millisecond {
		w.runUntil(next)
		if n.process.GetStatus().IsRecovered && n.getRecord().Compare(expected) < 0 {
			t.Fatalf("%s recovers under %v after %v", n.id, n.getRecord(), expected)
		}
	}
}

// The holder of the root key removes the witnesses without a vote, so none of them sees the process in between.
func TestNoProcessRecoversFromWitnessesThatAForcedEditHasRemoved(t *testing.T) {
	if knownbug.ExpectFailure(t, "recovers under") {
		return
	}
	w := newHealthyRegisterWorld(1, 5)
	w.isHealed, w.isIntact = false, false // Links can be cut, and a record needs no vote.
	n, remaining, witnesses := w.nodes[2], w.nodes[:3], w.nodes[3:5]
	w.nodes[5].process = nil // The node that is no member would pass the forced catalog on.
	w.isolateNodes(w.nodes[:2])
	w.runUntil(w.now + 2*maxOutage)
	n.stopProcess()
	image := n.registerDisk
	w.runUntil(w.now + time.Second)

	w.isolateNodes(witnesses)
	n.startProcess()
	w.forceMembers(remaining)
	w.isolateNodes(w.nodes[:2])
	w.requireNoRecoveryFromImage(t, n, image)
}

// The image gets the messages of TestMemberRecoversAfterACleanStopBesideAnExcludedMember.
func TestNoProcessRecoversFromRemovedWitnessesBesideAnExclusion(t *testing.T) {
	w := newHealthyRegisterWorld(1, 5).requireInSyncMajority()
	w.isHealed, w.isIntact = false, false // Links can be cut, and a record needs no vote.
	n := w.nodes[2]
	w.nodes[5].process = nil
	w.isolateNodes(w.nodes[4:5])
	w.runUntil(w.now + 2*maxOutage)
	w.isolateNodes(w.nodes[:2])
	w.runUntil(w.now + 2*maxOutage)
	n.stopProcess()
	image := n.registerDisk
	w.runUntil(w.now + time.Second)

	w.isolateNodes(w.nodes[:3])
	n.startProcess()
	w.forceMembers(w.nodes[:3])
	w.isolateNodes(w.nodes[:2])
	w.requireNoRecoveryFromImage(t, n, image)
}

// The image gets the messages of cases.TestCatalogIsConfirmedAfterACrashBesideHalfOfTheMembers.
func TestNoProcessRecoversFromOneRemovedMemberOfFourAfterACrash(t *testing.T) {
	w := newHealthyRegisterWorld(1, 4)
	w.isHealed, w.isIntact = false, false // Links can be cut, and a record needs no vote.
	n := w.nodes[2]
	w.nodes[4].process = nil
	w.isolateNodes(w.nodes[:2])
	w.runUntil(w.now + 2*maxOutage)
	image := n.registerDisk
	w.isolateNodes(w.nodes[3:4])
	w.runUntil(w.now + 2*maxOutage)
	if !n.process.GetStatus().HasQuorum {
		t.Error("three of four members have no quorum")
	}
	w.forceMembers(w.nodes[:3])
	w.isolateNodes(w.nodes[:2])
	w.requireNoRecoveryFromImage(t, n, image)
}
