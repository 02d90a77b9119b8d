package simulation

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// cutWorld is the part of a world that concerns package cut.
type cutWorld struct {
	// frameTime is what a sealer takes to compute a frame.
	frameTime time.Duration
	// sealerIDs has, by shard, the last node that has sent a frame to all readers.
	sealerIDs [2]string
	offered   []*cut.Cut
	// aimedFaultRate is the share of applied frames that injectFaultAfterFrame follows with a fault.
	aimedFaultRate float64
	// committedAt, unless it is nil, has the time of each head's first commit, until it is answered. Each such delay is in
	// answerDelays.
	committedAt  map[crdt.StoreHead]time.Duration
	answered     [storeCount]crdt.Head
	answerDelays []time.Duration
}

func (p *process) recordCommits() {
	c := p.world.cuts
	if c.committedAt == nil {
		return
	}
	for _, shard := range p.node.ListShards() {
		for _, state := range p.node.ListStoreStates(shard.Code) {
			head := crdt.StoreHead{Store: state.Store, Head: state.State.Head}
			if _, isKnown := c.committedAt[head]; !isKnown && c.answered[head.Store].Less(head.Head) {
				c.committedAt[head] = p.world.now
			}
		}
	}
}

func (c *cutWorld) recordAnswer(answer crdt.StoreHead, now time.Duration) {
	if !c.answered[answer.Store].Less(answer.Head) {
		return
	}
	c.answered[answer.Store] = answer.Head
	for head, committedAt := range c.committedAt {
		if head.Store == answer.Store && !answer.Head.Less(head.Head) {
			c.answerDelays = append(c.answerDelays, now-committedAt)
			delete(c.committedAt, head)
		}
	}
}

func (w *world) recordFrame(p *process, isFetched bool, base cut.ID, sealed *cut.Cut) {
	if isFetched {
		w.recordEvent("frame fetched", p.id, sealed.Shard, base, sealed.ID)
		return
	}
	w.recordEvent("cut offered", p.id, sealed.Shard, base, sealed.ID)
	w.checkCoverage(sealed)
	if !sealed.IsComplete {
		w.recordEvent("cut incomplete", p.id)
	}
	if w.cuts.sealerIDs[sealed.Shard] != p.id {
		w.recordEvent("sealer changed", p.id)
		w.cuts.sealerIDs[sealed.Shard] = p.id
	}
}

// checkCoverage finds a false claim of a sealer at once. A wrong answer would need its cut to be confirmed.
func (w *world) checkCoverage(sealed *cut.Cut) {
	for _, earlier := range w.cuts.offered {
		if earlier.Shard != sealed.Shard || !sealed.Covers(earlier.ID) || w.hasLostMajority {
			continue
		}
		for _, covered := range earlier.Stores {
			state := sealed.GetStore(covered.Store)
			if head := state.State.Head; !state.IsUnavailable && head.Less(covered.State.Head) {
				w.reportFailure("store %d: a cut with %+v covers one with %+v", state.Store, head, covered.State.Head)
			}
		}
	}
	w.cuts.offered = append(w.cuts.offered, sealed)
}

// readerIDs lists the nodes that never get a shard or a vote.
var readerIDs = []string{"r", "s"}

func addReaders(catalog *chain.Catalog) *chain.Catalog {
	catalog = catalog.Clone()
	for _, id := range readerIDs {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: id, SyncAddress: id + ".invalid:7400"})
	}
	return catalog
}

// newStoppedCutWorld has a register, and needs world.startProcesses.
func newStoppedCutWorld(random *rand.Rand, catalog *chain.Catalog, isScripted bool) *world {
	w := newStoppedWorld(random, catalog, isScripted)
	w.maxLostCount = (len(catalog.Placement.Shards[0].Replicas) - 1) / 2
	w.values = map[*chain.Catalog]*catalogValue{}
	w.addValue(catalog, nil)
	return w
}

func (w *world) listReplicas(code chain.ShardCode) (replicas []*aggregator) {
	for _, id := range w.catalog.Placement.Shards[code].ListMembers() {
		replicas = append(replicas, w.getAggregator(id))
	}
	return replicas
}

// isolateNodes cuts the links between inside and all other aggregators.
func (w *world) isolateNodes(inside []*aggregator, until time.Duration) {
	for _, a := range inside {
		for _, other := range w.aggregators {
			if !slices.Contains(inside, other) {
				w.cutLink(a.id, other.id, until)
			}
		}
	}
}

// drawFaultTarget returns a shard and, half of the time, its sealer.
func (w *world) drawFaultTarget() (*aggregator, chain.ShardCode) {
	code := chain.ShardCode(w.random.IntN(len(w.cuts.sealerIDs)))
	if sealerID := w.cuts.sealerIDs[code]; sealerID != "" && w.random.IntN(2) == 0 {
		return w.getAggregator(sealerID), code
	}
	return w.drawAggregator(), code
}

func (w *world) slowDisk(a *aggregator, syncDelay, duration time.Duration) {
	w.recordEvent("slow disk", a.id, syncDelay)
	a.syncDelay = syncDelay
	w.schedule(duration, func() { a.syncDelay = 0 })
}

// injectCutFault adds the faults that concern only cuts to those of injectFault.
func (w *world) injectCutFault() bool {
	if w.isHealed {
		return false
	}
	a, code := w.drawFaultTarget()
	duration := w.drawDuration(3 * time.Second)
	switch w.random.IntN(7) {
	case 0:
		w.recordEvent("slow frames", a.id)
		a.frameDelay = w.drawDuration(2 * time.Second)
		w.schedule(duration, func() { a.frameDelay = 0 })
	case 1:
		w.slowDisk(a, w.drawDuration(2*time.Second), duration)
	case 2:
		for _, replica := range w.listReplicas(code) {
			w.restartAtOnce(replica)
		}
	case 3:
		w.recordEvent("partition", a.id)
		w.isolateNodes([]*aggregator{a, w.drawAggregator()}, w.now+duration)
	case 4:
		w.editCatalog()
	case 5:
		w.changeReplicas()
	case 6:
		a.disk.fullUntil = w.now + duration
	}
	return true
}

// changeReplicas is changePlacement, or a move to any three or five of six aggregators.
func (w *world) changeReplicas() {
	const candidateCount = 6
	if w.findMovingShard() >= 0 || len(w.aggregators) < candidateCount+len(readerIDs) || w.maxLostCount > 1 {
		w.changePlacement()
		return
	}
	code, next := w.random.IntN(len(w.catalog.Placement.Shards)), []string{}
	for _, index := range w.random.Perm(candidateCount)[:3+2*w.random.IntN(2)] {
		next = append(next, w.aggregators[index].id)
	}
	w.recordEvent("move started", code, next)
	w.setShard(code, chain.Shard{Replicas: w.catalog.Placement.Shards[code].Replicas, Next: next})
}

func (w *world) restartAtOnce(a *aggregator) {
	w.recordEvent("aggregator killed", a.id)
	a.process = nil
	w.schedule(w.drawDuration(20*time.Millisecond), a.startProcess)
}

// injectFaultAfterFrame aims at a cut that only some nodes have.
func (w *world) injectFaultAfterFrame(p *process, code chain.ShardCode) {
	if w.isHealed || w.random.Float64() >= w.cuts.aimedFaultRate {
		return
	}
	w.recordEvent("fault after a frame", p.id, code)
	sealer, until := w.getAggregator(w.cuts.sealerIDs[code]), w.now+w.drawDuration(2*time.Second)
	w.schedule(0, func() {
		switch w.random.IntN(3) {
		case 0:
			w.restartAtOnce(sealer)
		case 1:
			w.isolateNodes([]*aggregator{sealer, p.aggregator}, until)
		case 2:
			sealer.pausedUntil = until
		}
	})
}

func runCutSeed(seed uint64) *scheduler {
	random := rand.New(rand.NewPCG(seed, 23))
	w := newRandomCutWorld(random)
	w.runFaults(func(w *world) { w.scheduleRepeatedly(time.Second<<random.IntN(4), w.injectCutFault) })
	w.requireRecovery()
	return w.scheduler
}

// runBusyCutSeed has only short faults, so most acks and cuts succeed, and sealers compete.
func runBusyCutSeed(seed uint64) *scheduler {
	w := newRandomCutWorld(rand.New(rand.NewPCG(seed, 25)))
	w.delayRate = []float64{0, 0.02, 0.1}[w.random.IntN(3)]
	w.scheduleRepeatedly(100*time.Millisecond<<w.random.IntN(5), w.requestBarrier)
	w.scheduleRepeatedly(400*time.Millisecond<<w.random.IntN(3), w.injectShortFault)
	w.runUntil(8 * time.Second)
	w.healFaults()
	w.requireRecovery()
	return w.scheduler
}

// requestBarrier does what a saved conflict does, which few seeds have.
func (w *world) requestBarrier() bool {
	p, store := w.drawAggregator().process, chain.StoreCode(w.random.IntN(storeCount))
	p.runStep(func() {
		p.cuts.node.WaitForBarrier(store, func(isVisible bool) {
			if isVisible {
				w.recordEvent("request covered", p.id, store)
			}
		})
	})
	return !w.isHealed
}

func (w *world) injectShortFault() bool {
	if w.isHealed {
		return false
	}
	a, _ := w.drawFaultTarget()
	switch w.random.IntN(6) {
	case 0:
		w.restartAtOnce(a)
	case 1:
		w.isolateNodes([]*aggregator{a}, w.now+w.drawDuration(time.Second))
	case 2:
		w.recordEvent("store reset", a.id) // As after damage, but it takes no copy from a peer.
		p := a.process
		p.runStep(func() { p.handleDamage([]chain.StoreCode{chain.StoreCode(w.random.IntN(storeCount))}) })
	case 3:
		w.changeReplicas()
	default:
		duration := w.drawDuration(3 * time.Second)
		w.slowDisk(a, w.drawDuration(900*time.Millisecond), duration)
		if w.random.IntN(3) > 0 {
			w.accelerateClock(a.process, w.now+duration)
		}
	}
	return true
}

// accelerateClock makes every timeout of p expire early, so that it seals whenever it can. No safety rule may notice.
func (w *world) accelerateClock(p *process, until time.Duration) {
	w.recordEvent("fast clock")
	w.scheduleRepeatedly(10*time.Millisecond, func() bool {
		p.runStep(func() { p.cuts.clockOffset += w.drawDuration(time.Second) })
		return w.now < until
	})
}

func newRandomCutWorld(random *rand.Rand) *world {
	catalogs := []*chain.Catalog{getCatalogs()[3], getCatalogs()[3], buildTwoGroupCatalog(), getCatalogs()[5]}
	w := newStoppedCutWorld(random, addReaders(catalogs[random.IntN(len(catalogs))]), false)
	w.cuts.frameTime = []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
	w.cuts.aimedFaultRate = []float64{0, 0.01, 0.04}[random.IntN(3)]
	w.startProcesses()
	return w
}

func (w *world) requireRecovery() {
	w.runUntil(w.now + 4*time.Second) // Pauses and delayed messages outlast the faults.
	w.runUntilConverged()
	if w.failure == nil {
		w.requireCurrentPages()
	}
}

// runCutSeeds has a low default, since its worlds have more nodes.
func runCutSeeds(t *testing.T, runSeed func(seed uint64) *scheduler, requiredEvents ...string) {
	count := *seedCount
	if count == defaultSeedCount {
		count = map[bool]uint64{false: 25, true: 3}[testing.Short()]
	}
	runSeedCount(t, count, runSeed, requiredEvents)
}

func TestPromisesHoldWithCuts(t *testing.T) {
	runCutSeeds(t, runCutSeed, "ack", "answer", "conflict saved", "members changed", "sealer changed", "cut incomplete",
		"frame fetched", "reader reloaded", "owner read", "store unavailable", "aggregator old disk", "damage found")
}

func TestPromisesHoldWithCompetingSealers(t *testing.T) {
	runCutSeeds(t, runBusyCutSeed, "ack", "answer", "request covered", "sealer changed", "store reset", "owner read")
}

func TestSeedReproducesCutRun(t *testing.T) {
	if first, second := runBusyCutSeed(7), runBusyCutSeed(7); !maps.Equal(first.counts, second.counts) {
		t.Errorf("events %v, then %v", first.counts, second.counts)
	}
}
