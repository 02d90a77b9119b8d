package simulation

import (
	"container/heap"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "first seed to run")
	seedCount = flag.Uint64("seed-count", 300, "number of seeds to run")
	failsFast = flag.Bool("stop-at-failure", false, "run no further seeds after a failure")
	isTraced  = flag.Bool("print-events", false, "print faults, acks and answers")
)

const (
	storeCount = 3
	// tillStore runs the real gateway, except in scenarios.
	tillStore     = 0
	faultDuration = 25 * time.Second
	maxEventCount = 1_000_000
	healDuration  = 90 * time.Second
)

var startTime = time.Date(2027, 1, 4, 0, 30, 0, 0, time.UTC)

type event struct {
	time     time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || q[i].time == q[j].time && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type world struct {
	random     *rand.Rand
	now        time.Duration
	events     eventQueue
	eventCount int

	catalog     *chain.Catalog // The operator's newest.
	aggregators []*aggregator
	gateways    []*gateway
	history     [storeCount]storeHistory
	till        till

	isScripted          bool // No random faults and no random sales.
	isHealed            bool
	lossRate, delayRate float64
	cutUntil            map[[2]string]time.Duration // By sender and receiver.
	exclusionFaultUntil time.Duration               // The end of the last injectFaultAfterExclusion.
	counts              map[string]int
	failure             error
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, event{w.now + delay, w.eventCount, run})
}

// scheduleRepeatedly calls run at random intervals until it returns false.
func (w *world) scheduleRepeatedly(maxInterval time.Duration, run func() bool) {
	w.schedule(w.drawDuration(maxInterval), func() {
		if run() {
			w.scheduleRepeatedly(maxInterval, run)
		}
	})
}

func (w *world) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(limit)))
}

// drawLatency is usually under 3 ms, and sometimes long enough to outlast a restart.
func (w *world) drawLatency() time.Duration {
	if !w.isHealed && w.random.Float64() < w.delayRate {
		return w.drawDuration(10 * time.Millisecond << w.random.IntN(9))
	}
	return w.drawDuration(3 * time.Millisecond)
}

// sendMessage loses, duplicates and reorders messages.
func (w *world) sendMessage(from, to string, deliver func()) {
	if !w.isHealed && (w.now < w.cutUntil[[2]string{from, to}] || w.random.Float64() < w.lossRate) {
		return
	}
	w.schedule(w.drawLatency(), deliver)
	if !w.isHealed && w.random.Float64() < w.lossRate {
		w.schedule(w.drawDuration(3*time.Second), deliver)
	}
}

func (w *world) recordEvent(name string, details ...any) {
	w.counts[name]++
	if *isTraced {
		fmt.Println(w.now, name, details)
	}
}

func (w *world) reportFailure(format string, arguments ...any) {
	if w.failure == nil {
		w.failure = fmt.Errorf("at %v: %s", w.now, fmt.Sprintf(format, arguments...))
	}
}

func (w *world) runUntil(deadline time.Duration) {
	for w.failure == nil && w.events[0].time <= deadline {
		next := heap.Pop(&w.events).(event)
		w.now = next.time
		next.run()
		if w.eventCount > maxEventCount {
			w.reportFailure("livelock: more than %d events", maxEventCount)
		}
	}
}

func (w *world) getAggregator(id string) *aggregator {
	return w.aggregators[slices.IndexFunc(w.aggregators, func(a *aggregator) bool { return a.id == id })]
}

func (w *world) drawAggregator() *aggregator { return w.aggregators[w.random.IntN(len(w.aggregators))] }

// newWorld starts the aggregators, the gateways, the analysts and the operator.
func newWorld(random *rand.Rand, replicationFactor int, isScripted bool) *world {
	w := &world{
		random: random, catalog: getCatalogs()[replicationFactor], till: till{now: startTime}, isScripted: isScripted,
		cutUntil: map[[2]string]time.Duration{}, counts: map[string]int{},
	}
	for _, node := range w.catalog.Aggregators {
		w.aggregators = append(w.aggregators, newAggregator(w, node.ID))
	}
	for store := range chain.StoreCode(storeCount) {
		w.history[store] = storeHistory{
			sent: map[crdt.Head]content{}, decided: map[uint64]content{}, claimants: map[uint64]*uplink.Protocol{},
		}
		w.addGateway(store, w.newEmptySource(store))
	}
	w.scheduleRepeatedly(80*time.Millisecond, func() bool {
		w.startQuery(w.drawAggregator().process, chain.StoreCode(random.IntN(storeCount)), func(*wire.Summary, error) {})
		return true
	})
	w.scheduleRepeatedly(time.Second, w.advanceMove)
	return w
}

func (w *world) runUntilConverged() {
	deadline := w.now + healDuration
	for w.failure == nil {
		err := w.checkConvergence()
		if err == nil {
			return
		}
		if w.now >= deadline {
			w.reportFailure("no convergence: %v", err)
		}
		w.runUntil(w.now + time.Second/2)
	}
}

// checkExactReplay requires the till's journal, sent again whole, to make the central total equal to the till's.
func (w *world) checkExactReplay() {
	g := w.gateways[tillStore]
	if err := g.disk.(*gatewaySource).replayJournal(); err != nil {
		w.reportFailure("the replay fails: %v", err)
	}
	w.runUntilConverged()
	if h := w.history[tillStore]; h.sent[h.newest].salesCents != w.till.salesCents {
		w.reportFailure("the total is %d cents, but the till sold %d", h.sent[h.newest].salesCents, w.till.salesCents)
	}
}

func runSeed(seed uint64) (w *world) {
	random := rand.New(rand.NewPCG(seed, 1))
	w = newWorld(random, []int{3, 3, 3, 5}[random.IntN(4)], false)
	defer func() {
		if cause := recover(); cause != nil {
			w.reportFailure("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w.lossRate = []float64{0, 0.01, 0.05, 0.15}[random.IntN(4)]
	w.delayRate = []float64{0, 0.02, 0.1, 0.3}[random.IntN(4)]
	if w.random.IntN(3) > 0 {
		w.runExclusion()
	}
	w.scheduleRepeatedly(500*time.Millisecond<<w.random.IntN(3), w.injectFault)
	w.runUntil(w.now + faultDuration)
	w.healFaults()
	w.runUntilConverged()
	if w.failure == nil {
		w.checkExactReplay()
	}
	return w
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // The heap is small, and the default takes a third of the time.
	var group sync.WaitGroup
	var mutex sync.Mutex
	var nextIndex atomic.Uint64
	counts := map[string]int{}
	for range runtime.GOMAXPROCS(0) {
		group.Go(func() {
			for index := nextIndex.Add(1) - 1; index < *seedCount; index = nextIndex.Add(1) - 1 {
				if *failsFast && t.Failed() {
					return
				}
				w := runSeed(*firstSeed + index)
				if w.failure != nil {
					t.Errorf("seed %d: %v", *firstSeed+index, w.failure)
				}
				mutex.Lock()
				for name, count := range w.counts {
					counts[name] += count
				}
				mutex.Unlock()
			}
		})
	}
	group.Wait()
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Logf("%-28s %d", name, counts[name])
	}
	for _, name := range []string{
		"ack", "answer", "gateway restored", "gateway power loss", "conflict saved", "move finished", "diverged",
		"exclusion saved", "survivor separated", "damage found",
	} {
		if *seedCount >= 100 && !t.Failed() && counts[name] == 0 {
			t.Errorf("no seed reached event %q", name)
		}
	}
}

func TestSeedReproducesRun(t *testing.T) {
	first, second := runSeed(7), runSeed(7)
	if first.eventCount != second.eventCount || !maps.Equal(first.counts, second.counts) {
		t.Errorf("%d events %v, then %d events %v", first.eventCount, first.counts, second.eventCount, second.counts)
	}
}
