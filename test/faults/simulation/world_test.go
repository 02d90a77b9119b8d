package simulation

import (
	"maps"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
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

type world struct {
	*scheduler

	catalog     *chain.Catalog // The operator's newest.
	aggregators []*aggregator
	gateways    []*gateway
	history     [storeCount]storeHistory
	till        till

	// hasSkippedMove marks the shards whose replicas have changed without a move, until they hold the newest state.
	hasSkippedMove [2]bool
	// hasLostMajority means that a grant may lack acked states.
	hasLostMajority bool
	// lostVersions has each store's newest version at a total loss. Until a later one is acked or answered, an answer
	// may have no state of the store, which a query reports as partial.
	lostVersions [storeCount]uint64

	finishesAsRepair    bool          // Moves end by the rule of automatic repair, which skips silent replicas.
	runsRepairs         bool          // The aggregators make all moves, with the real planner.
	reservesVersions    bool          // Each cellSource announces its releases, and sends them in parts.
	isScripted          bool          // No random faults and no random sales.
	exclusionFaultUntil time.Duration // The end of the last injectFaultAfterExclusion.

	maxLostCount int           // Of aggregators that have lost data and are not ready again.
	tickInterval time.Duration // The longest time between two ticks.
	cuts         *cutWorld
	// values has each proposed catalog. It is nil unless the aggregators commit catalogs in the register.
	values map[*chain.Catalog]*catalogValue
}

func (w *world) getAggregator(id string) *aggregator {
	return w.aggregators[slices.IndexFunc(w.aggregators, func(a *aggregator) bool { return a.id == id })]
}

func (w *world) drawAggregator() *aggregator { return w.aggregators[w.random.IntN(len(w.aggregators))] }

// newWorld starts the aggregators, the gateways, the analysts and the operator.
func newWorld(random *rand.Rand, catalog *chain.Catalog, isScripted bool) *world {
	w := newStoppedWorld(random, catalog, isScripted)
	w.startProcesses()
	return w
}

func newStoppedWorld(random *rand.Rand, catalog *chain.Catalog, isScripted bool) *world {
	return &world{
		scheduler: newScheduler(random), catalog: catalog, till: till{now: startTime}, isScripted: isScripted,
		maxLostCount: (len(catalog.Aggregators) - 2) / 2, tickInterval: 60 * time.Millisecond, cuts: &cutWorld{},
	}
}

func (w *world) startProcesses() {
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
		p, store := w.drawAggregator().process, chain.StoreCode(w.random.IntN(storeCount))
		w.startQuery(p, store, func(*wire.Summary, error) {})
		return true
	})
	w.scheduleRepeatedly(time.Second, w.advanceMove)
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

func runSeed(seed uint64) *world { return runWorkload(seed, func(*world) {}) }

// runWorkload runs a seed with the additional activity that start schedules.
func runWorkload(seed uint64, start func(*world)) *world {
	random := rand.New(rand.NewPCG(seed, 1))
	w := newWorld(random, getCatalogs()[[]int{3, 3, 3, 5}[random.IntN(4)]], false)
	w.runFaults(start)
	return w
}

// runFaults calls start, injects random faults, and then requires convergence.
func (w *world) runFaults(start func(*world)) {
	defer func() {
		if cause := recover(); cause != nil {
			w.reportFailure("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	w.drawNetworkRates()
	start(w)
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
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	runSeeds(t, func(seed uint64) *scheduler { return runSeed(seed).scheduler },
		"ack", "answer", "gateway restored", "gateway power loss", "conflict saved", "move finished", "diverged",
		"exclusion saved", "survivor separated", "damage found")
}

func TestSeedReproducesRun(t *testing.T) {
	first, second := runSeed(7), runSeed(7)
	if first.eventCount != second.eventCount || !maps.Equal(first.counts, second.counts) {
		t.Errorf("%d events %v, then %d events %v", first.eventCount, first.counts, second.eventCount, second.counts)
	}
}
