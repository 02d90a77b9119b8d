package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// maxAddedWait bounds, in simulated time, what one node's fault adds to a page of another node.
const maxAddedWait = 100 * time.Millisecond

// singleFault is injected into a cluster of two groups and two readers, in which a seals shard 0.
type singleFault struct {
	name string
	// faultyIDs lists the nodes whose own pages are not measured.
	faultyIDs []string
	inject    func(*world, *aggregator)
}

func killNode(_ *world, a *aggregator) { a.process = nil }

func pauseNode(w *world, a *aggregator) { a.pausedUntil = w.now + 1500*time.Millisecond }

func restartNode(w *world, a *aggregator) {
	a.process = nil
	w.schedule(600*time.Millisecond, a.startProcess)
}

func restartInTurn(w *world, a *aggregator) {
	w.schedule(time.Duration(slices.Index(w.aggregators, a))*1200*time.Millisecond, func() { restartNode(w, a) })
}

func slowFrames(_ *world, a *aggregator) { a.frameDelay = 2 * time.Second }

func slowLinks(w *world, a *aggregator) { w.sendDelays[a.id] = 400 * time.Millisecond }

var singleFaults = []singleFault{
	{"no fault", nil, nil},
	{"sealer killed", []string{"a"}, killNode},
	{"sealer paused", []string{"a"}, pauseNode},
	{"sealer restarted", []string{"a"}, restartNode},
	{"sealer with slow frames", []string{"a"}, slowFrames},
	{"sealer with slow links", []string{"a"}, slowLinks},
	{"sealer with a slow disk", []string{"a"}, func(_ *world, a *aggregator) { a.syncDelay = 2 * time.Second }},
	{"sealer with a full disk", []string{"a"}, func(w *world, a *aggregator) { a.disk.fullUntil = w.now + time.Hour }},
	{"replica killed", []string{"b"}, killNode},
	{"replica with slow frames", []string{"b"}, slowFrames},
	{"reader killed", []string{"r"}, killNode},
	{"reader paused", []string{"r"}, pauseNode},
	{"reader with slow frames", []string{"r"}, slowFrames},
	{"reader with slow links", []string{"r"}, slowLinks},
	{"sealer and replica restarted in turn", []string{"a", "b"}, restartInTurn},
	{"a third of the nodes killed", []string{"a", "d", "r"}, killNode},
}

// latencies is what the pages of the nodes without the fault have seen.
type latencies struct {
	waits, answerDelays []time.Duration
	partialCount        int
	counts              map[string]int // Of events, on all nodes.
}

func describeDurations(durations []time.Duration) string {
	slices.Sort(durations)
	getMilliseconds := func(percent int) int64 { return durations[(len(durations)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("%d, %d, %d", getMilliseconds(50), getMilliseconds(99), getMilliseconds(100))
}

func (l *latencies) String() string {
	return fmt.Sprintf("%d pages; median, p99 and maximum in ms: wait %s; commit to answer %s; "+
		"%d partial, %d without an owner; %d cuts, %d fetches, %d reloads", len(l.waits), describeDurations(l.waits),
		describeDurations(l.answerDelays), l.partialCount, l.counts["no owner"], l.counts["cut offered"],
		l.counts["frame fetched"], l.counts["reader reloaded"])
}

// newHealthyCutWorld has two groups and two readers, frames of 30 to 60 ms, and a current cut on every node.
func newHealthyCutWorld(seed uint64, minLatency time.Duration) *world {
	w := newStoppedCutWorld(rand.New(rand.NewPCG(seed, 24)), addReaders(buildTwoGroupCatalog()), true)
	w.minLatency, w.tickInterval, w.cuts.frameTime = minLatency, 8*time.Millisecond, 30*time.Millisecond
	w.sendDelays = map[string]time.Duration{}
	w.startProcesses()
	for _, g := range w.gateways {
		g.connectTo(w.listReplicas(w.catalog.Stores[g.store].Shard)[2])
	}
	w.runUntil(time.Second)
	w.runUntilConverged()
	return w
}

// measureFault adds the pages of the 2.5 s after the fault, during which every store writes.
func (l *latencies) measureFault(w *world, fault singleFault) {
	w.cuts.committedAt = map[crdt.StoreHead]time.Duration{}
	w.scheduleRepeatedly(100*time.Millisecond, func() bool {
		w.releaseVersions()
		return true
	})
	w.runUntil(w.now + 1500*time.Millisecond + w.drawDuration(250*time.Millisecond))
	var faulty []*aggregator
	for _, id := range fault.faultyIDs {
		faulty = append(faulty, w.getAggregator(w.mapToRole(id)))
		fault.inject(w, faulty[len(faulty)-1])
	}
	for _, g := range w.gateways {
		if slices.Contains(faulty, g.onlyTarget) {
			g.connectTo(slices.DeleteFunc(w.listReplicas(w.catalog.Stores[g.store].Shard), func(a *aggregator) bool {
				return slices.Contains(faulty, a)
			})[0])
		}
	}
	w.cuts.answerDelays = nil
	clear(w.counts)
	endTime := w.now + 2500*time.Millisecond
	w.scheduleRepeatedly(10*time.Millisecond, func() bool {
		if a, startedAt := w.drawAggregator(), w.now; !slices.Contains(faulty, a) {
			w.startPage(a.process, func(result page) {
				l.waits = append(l.waits, w.now-startedAt)
				if len(result.answers) < storeCount {
					l.partialCount++
				}
				w.readFromOwners(a.process, result, func(bool) {})
			})
		}
		return w.now < endTime
	})
	w.runUntil(endTime + time.Second)
	l.answerDelays = append(l.answerDelays, w.cuts.answerDelays...)
	for name, count := range w.counts {
		l.counts[name] += count
	}
	for head, committedAt := range w.cuts.committedAt {
		if committedAt < endTime {
			w.reportFailure("%+v, which was committed at %v, is not answered", head, committedAt)
		}
	}
}

// A move changes the placement twice, and a read waits until its node and a quorum agree on it.
func TestMoveLeavesNoPagePartial(t *testing.T) {
	startMove := func(w *world, _ *aggregator) { w.startMove(0, 1) }
	runFault(t, singleFault{"move", []string{"r"}, startMove}, 4)
}

// mapToRole exchanges the first replica of each shard with its sealer.
func (w *world) mapToRole(id string) string {
	for code, sealerID := range w.cuts.sealerIDs {
		switch firstID := w.listReplicas(chain.ShardCode(code))[0].id; id {
		case firstID:
			return sealerID
		case sealerID:
			return firstID
		}
	}
	return id
}

// The times are simulated, so they do not depend on the machine. -v prints them, and -seed-count takes more samples.
func TestOneFaultDelaysNoPageOfAnotherNode(t *testing.T) {
	for _, fault := range singleFaults {
		runFault(t, fault, 1)
	}
}

// runFault requires whole pages within roundTripCount round trips and maxAddedWait, in one site and across sites.
func runFault(t *testing.T, fault singleFault, roundTripCount time.Duration) {
	runCount := *seedCount
	if runCount == defaultSeedCount {
		runCount = 1
	}
	for _, roundTrip := range []time.Duration{0, 50 * time.Millisecond} {
		t.Run(fmt.Sprintf("%s,round trip %v", fault.name, roundTrip), func(t *testing.T) {
			t.Parallel()
			l := &latencies{counts: map[string]int{}}
			for seed := *firstSeed; seed < *firstSeed+runCount; seed++ {
				w := newHealthyCutWorld(seed, roundTrip/2)
				l.measureFault(w, fault)
				if w.failure != nil {
					t.Fatalf("seed %d: %v", seed, w.failure)
				}
			}
			t.Log(l)
			if limit := roundTripCount*roundTrip + maxAddedWait; slices.Max(l.waits) > limit || l.partialCount > 0 {
				t.Errorf("expected whole pages within %v", limit)
			}
		})
	}
}
