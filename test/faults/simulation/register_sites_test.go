package simulation

import (
	"testing"
	"time"
)

func TestRegisterHoldsWithSixAndNineMembers(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler { return newSizedRegisterWorld(seed, 6, 6, 6, 9).runFaults() },
		"edit", "placement change", "member excluded", "old disk", "total loss")
}

// Nine idle members need about 350 events a second. See journal/bugs/register-traffic-grows-during-restarts.md.
func TestRepeatedRestartsKeepTheRegistersTrafficBounded(t *testing.T) {
	const maxEventsPerRestart = 10_000
	w := newHealthyRegisterWorld(0, 9)
	w.isHealed, w.lossRate, w.delayRate = false, 0.15, 0.02
	for index := range 40 {
		previousCount := w.eventCount
		for _, n := range w.nodes {
			w.crashNode(n)
		}
		w.runUntil(w.now + time.Second)
		if count := w.eventCount - previousCount; count > maxEventsPerRestart || w.failure != nil {
			t.Fatalf("restart %d causes %d events, expected at most %d; failure: %v",
				index, count, maxEventsPerRestart, w.failure)
		}
	}
}

func newHealthyRegisterWorld(seed uint64, memberCounts ...int) *registerWorld {
	w := newSizedRegisterWorld(seed, memberCounts...)
	w.isHealed, w.isEditing = true, false
	w.runUntilTrue("convergence", w.isConverged)
	return w
}

// killRandomMembers ends deadCount of the first memberCount nodes, and returns the others' indexes in a random order.
func (w *registerWorld) killRandomMembers(memberCount, deadCount int) []int {
	order := w.random.Perm(memberCount)
	for _, index := range order[:deadCount] {
		w.nodes[index].process = nil
	}
	return order[deadCount:]
}

func TestRegisterCommitsAfterRestartsBesideDeadMembers(t *testing.T) {
	// Each has the number of members, of those that are dead, and of those that then restart together.
	cases := [][3]int{{6, 2, 1}, {6, 1, 2}, {6, 1, 5}, {9, 3, 1}, {9, 1, 3}}
	runFewerSeeds(t, func(seed uint64) *scheduler {
		counts := cases[seed%uint64(len(cases))]
		w := newHealthyRegisterWorld(seed, counts[0])
		survivors := w.killRandomMembers(counts[0], counts[1])
		w.runUntil(w.now + w.drawDuration(maxOutage))
		for _, index := range survivors[:counts[2]] {
			w.nodes[index].process = nil
			w.nodes[index].startProcess()
		}
		w.requireEdit("edit after the restarts")
		return w.scheduler
	}, "edit")
}

// Each command reads from several members at once, and the reads that it abandons still run.
func TestConcurrentReadsFinishAtDistantSites(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newHealthyRegisterWorld(seed, 6)
		w.minLatency = 150 * time.Millisecond
		for _, n := range w.nodes[:6] {
			w.schedule(w.drawDuration(500*time.Millisecond), func() {
				n.runStep(func() { n.commitCatalog(n.catalog, n.catalog, func() { w.recordEvent("confirmation") }) })
			})
		}
		w.runUntil(w.now + 6*time.Second)
		if w.counts["confirmation"] != 6 {
			w.reportFailure("%d of six reads are confirmed", w.counts["confirmation"])
		}
		return w.scheduler
	}, "confirmation")
}
