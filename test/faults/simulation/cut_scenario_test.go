package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// runCutScenario runs a script on two groups. Stores 0 and 2 are on a, b and c, and store 1 on d, e and f.
func runCutScenario(t *testing.T, run func(*world)) {
	runSeedCount(t, 2, func(seed uint64) *scheduler {
		w := newHealthyCutWorld(seed, 0)
		w.isHealed = false // No fault is scheduled, but links can be cut and disks can be full.
		w.releaseVersions()
		w.runUntilConverged()
		run(w)
		return w.scheduler
	}, nil)
}

// requireAvailableStores reads a page at the node id.
func (w *world) requireAvailableStores(id string, expected ...chain.StoreCode) {
	var result *page
	w.startPage(w.getAggregator(id).process, func(answer page) { result = &answer })
	for result == nil && w.failure == nil {
		w.runUntil(w.events[0].time)
	}
	if result != nil && !slices.Equal(slices.Sorted(maps.Keys(result.answers)), expected) {
		w.reportFailure("%s answers %v, expected the stores %v", id, result.answers, expected)
	}
}

// requireAckWithin releases a version of store 0.
func (w *world) requireAckWithin(timeout time.Duration) {
	g, deadline := w.gateways[0], w.now+timeout
	w.runScript("release g0")
	for w.failure == nil && g.source.GetAckedVersion() < g.source.GetSummary().Version {
		w.runUntil(w.events[0].time)
		if w.now > deadline {
			w.reportFailure("version %d has no ack within %v", g.source.GetSummary().Version, timeout)
		}
	}
}

func TestIdleShardSealsAtOnce(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.cuts.frameTime = 0
		w.runScript("wait 2s")
		for range 4 {
			w.requireAckWithin(60 * time.Millisecond)
		}
		offerCount := w.counts["cut offered"]
		w.runScript("wait 3s")
		if count := w.counts["cut offered"] - offerCount; count > 0 {
			w.reportFailure("%d cuts follow the last write", count)
		}
	})
}

func TestRestartedSealerGetsItsShardBack(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.runScript("wait 11s")
		w.requireAckWithin(time.Second)
		preferredID := w.cuts.sealerIDs[0]
		w.runScript("kill " + preferredID + "; connect g0 b")
		w.requireAckWithin(2 * time.Second)
		w.runScript("start " + preferredID + "; wait 3s")
		clear(w.counts)
		w.requireAckWithin(200 * time.Millisecond)
		if w.cuts.sealerIDs[0] != preferredID || w.counts["sealer changed"] == 0 || w.counts["reader reloaded"] > 0 {
			w.reportFailure("%s seals after the events %v, expected %s without a reload", w.cuts.sealerIDs[0], w.counts,
				preferredID)
		}
	})
}

func TestShardWithAQuorumWorksBesideHalfOfTheMembers(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.runScript("kill d e f r s")
		w.requireAvailableStores("a", 0, 2)
		w.runScript("wait 5s")
		w.requireAckWithin(2 * time.Second)
		w.requireAvailableStores("b", 0, 2)
	})
}

func TestShardWithoutAQuorumIsUnavailableAtOnce(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.runScript("kill a b")
		for _, id := range []string{"c", "d", "r"} {
			w.requireAvailableStores(id, 1)
		}
		w.runScript("start a b; wait 3s")
		w.requireAvailableStores("r", 0, 1, 2)
	})
}

// Replica b cannot copy the last version of store 0. Its floor is covered, so only its readiness shows the lack.
func TestStoreWithoutAReadyQuorumIsUnavailable(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.runScript("kill b")
		w.requireAckWithin(2 * time.Second)
		w.runScript("start b")
		w.getAggregator("b").disk.fullUntil = w.now + time.Hour
		w.runScript("wait 2s")
		w.requireAvailableStores("r", 0, 1, 2)
		w.runScript("kill c")
		w.requireAvailableStores("r", 1, 2)
	})
}

// Reader r and replica c cannot install the move to a, b and d. With b, they look like a quorum of the old placement.
func TestReaderOfAnOldPlacementAnswersNoOldCut(t *testing.T) {
	runCutScenario(t, func(w *world) {
		outdated := []*aggregator{w.getAggregator("r"), w.getAggregator("c")}
		for _, a := range outdated {
			a.disk.fullUntil = w.now + time.Hour
		}
		w.runScript("connect g0 a")
		for w.failure == nil && slices.Contains(w.catalog.Placement.Shards[0].ListMembers(), "c") {
			if w.findMovingShard() < 0 {
				w.startMove(0, 2)
			}
			w.runScript("wait 3s")
		}
		w.runScript("wait 2s")
		w.isolateNodes(append(outdated, w.getAggregator("b")), w.now+time.Hour)
		w.requireAckWithin(5 * time.Second)
		w.requireAvailableStores("r")
	})
}

// Each barrier ends after a later request has arrived.
func TestStreamOfRequestsStopsNoCut(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.minLatency = 25 * time.Millisecond
		w.scheduleRepeatedly(2*time.Millisecond, w.requestBarrier)
		w.runScript("wait 200ms")
		w.requireAckWithin(time.Second)
		if w.counts["request covered"] == 0 {
			w.reportFailure("no request is covered")
		}
	})
}

// The reader keeps a cut with the last acked version, which the only intact replica has missed.
func TestReaderThatOutlastsAMajorityLossMarksTheStore(t *testing.T) {
	runCutScenario(t, func(w *world) {
		w.runScript("connect g0 a; kill c")
		w.requireAckWithin(2 * time.Second)
		w.loseMajority()
		w.runScript("kill g0 g2; wipe a b; start a b c; wait 5s")
		w.requireAvailableStores("r", 1)
		w.runScript("start g0 g2; wait 5s")
		w.requireAvailableStores("r", 0, 1, 2)
	})
}
