package simulation

import (
	"slices"
	"testing"
	"time"
)

// requireInSyncMajority gives a world that has committed no edit the catalog of a chain with three replicas.
func (w *registerWorld) requireInSyncMajority() *registerWorld {
	w.backup.needsInSyncMajority = true
	return w
}

// silenceMinority keeps some members from the others for longer than their exclusion takes.
func (w *registerWorld) silenceMinority() bool {
	clear(w.cutUntil)
	silentIndexes := w.random.Perm(len(w.nodes))[:1+w.random.IntN(len(w.nodes)/2-1)]
	for index, n := range w.nodes {
		for _, silentIndex := range silentIndexes {
			if silentID := w.nodes[silentIndex].id; !slices.Contains(silentIndexes, index) {
				w.cutUntil[[2]string{n.id, silentID}], w.cutUntil[[2]string{silentID, n.id}] = w.now+time.Minute, w.now+time.Minute
			}
		}
	}
	return !w.isHealed
}

func TestRegisterHoldsWithAnInSyncMajority(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newSizedRegisterWorld(seed, 5, 5, 5, 6, 7).requireInSyncMajority()
		for _, n := range w.nodes {
			n.hasCleanStops = seed%2 == 0
		}
		w.scheduleRepeatedly(12*time.Second, w.silenceMinority)
		return w.runFaults()
	}, "edit", "placement change", "member excluded", "old disk", "total loss")
}

func TestMembersRecoverAfterCrashesBesideExcludedMembers(t *testing.T) {
	// Each has the number of members, of those that are dead, and of those that then crash together.
	cases := [][3]int{{5, 2, 1}, {5, 1, 2}, {5, 1, 4}, {6, 2, 2}, {6, 2, 4}, {7, 3, 2}, {9, 3, 3}}
	runFewerSeeds(t, func(seed uint64) *scheduler {
		counts := cases[seed%uint64(len(cases))]
		w := newHealthyRegisterWorld(seed, counts[0]).requireInSyncMajority()
		survivors := w.killRandomMembers(counts[0], counts[1])
		w.runUntil(w.now + 2*maxOutage)
		restarted := survivors[:counts[2]]
		w.nodes[restarted[0]].registerDisk = w.nodes[restarted[0]].images[0]
		for _, index := range restarted {
			w.nodes[index].process = nil
			w.nodes[index].startProcess()
		}
		for _, index := range restarted {
			w.runUntilTrue("recovery", func() bool { return w.nodes[index].process.GetStatus().IsRecovered })
		}
		w.requireEdit("edit after the crashes")
		return w.scheduler
	}, "edit")
}

// The partition changes sides between the exclusion, an edit, and restarts on the disks from before that edit.
func TestNoProcessRecoversFromInSyncMembersThatMissedAnEdit(t *testing.T) {
	runSeeds(t, func(seed uint64) *scheduler {
		w := newHealthyRegisterWorld(seed, 5, 5, 6, 7).requireInSyncMajority()
		w.isHealed = false // No fault is scheduled, but links can be cut.
		members := slices.Clone(w.nodes[:len(w.nodes)-1])
		w.nodes[len(members)].process = nil
		w.random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
		maxLostCount := (len(members) - 1) / 2
		w.isolateNodes(members[:1+w.random.IntN(maxLostCount)])
		w.runUntil(w.now + 2*maxOutage)

		majorityCount := len(members)/2 + 1
		firstRevertedIndex := majorityCount - 1 - w.random.IntN(maxLostCount)
		reverted, images := members[firstRevertedIndex:majorityCount], []registerDisk{}
		for _, n := range reverted {
			images = append(images, n.registerDisk)
		}
		w.isolateNodes(members[:majorityCount])
		proposer := reverted[len(reverted)-1]
		proposer.runStep(func() {
			proposer.commitCatalog(proposer.catalog, w.buildSignedChild(proposer.catalog), func() { w.recordEvent("edit") })
		})
		w.runUntil(w.now + maxOutage)

		expected := w.newest
		w.isolateNodes(members[firstRevertedIndex:])
		for index, n := range reverted {
			n.process, n.registerDisk = nil, images[index]
			n.startProcess()
		}
		for range 20 {
			w.runUntil(w.now + 100*time.Millisecond)
			for _, n := range reverted {
				if n.process.GetStatus().IsRecovered {
					w.recordEvent("recovery")
					if n.getRecord().Compare(expected) < 0 {
						w.reportFailure("%s recovers under %v after %v", n.id, n.getRecord(), expected)
					}
				}
			}
		}
		return w.scheduler
	}, "edit", "recovery")
}
