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

// cutWorld is the part of a world in which queries and acks use package cut, and package control commits the catalog.
type cutWorld struct {
	values map[*chain.Catalog]*catalogValue
	// frameTime is what a sealer takes to compute a frame.
	frameTime time.Duration
	// sealerIDs has, by shard, the last node that has sent a frame to all readers.
	sealerIDs [2]string
	// aimedFaultRate is the share of applied frames that injectFaultAfterFrame follows with a fault.
	aimedFaultRate float64
	// committedAt has the time of each head's first commit, until it is answered. Each such delay is in answerDelays.
	committedAt  map[crdt.StoreHead]time.Duration
	answered     [storeCount]crdt.Head
	answerDelays []time.Duration
}

func (c *cutWorld) recordCommits(heads []crdt.StoreHead, now time.Duration) {
	for _, head := range heads {
		if _, isKnown := c.committedAt[head]; !isKnown && c.answered[head.Store].Less(head.Head) {
			c.committedAt[head] = now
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
	if !sealed.IsComplete {
		w.recordEvent("cut incomplete", p.id)
	}
	if w.cuts.sealerIDs[sealed.Shard] != p.id {
		w.recordEvent("sealer changed", p.id)
		w.cuts.sealerIDs[sealed.Shard] = p.id
	}
}

// addReaders returns catalog with nodes that never get a shard or a vote.
func addReaders(catalog *chain.Catalog, ids ...string) *chain.Catalog {
	catalog = catalog.Clone()
	for _, id := range ids {
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: id, SyncAddress: id + ".invalid:7400"})
	}
	return catalog
}

// newStoppedCutWorld needs world.startProcesses.
func newStoppedCutWorld(random *rand.Rand, catalog *chain.Catalog, isScripted bool) *world {
	w := newStoppedWorld(random, catalog, isScripted)
	w.maxLostCount = (len(catalog.Placement.Shards[0].Replicas) - 1) / 2
	w.cuts = &cutWorld{values: map[*chain.Catalog]*catalogValue{}, committedAt: map[crdt.StoreHead]time.Duration{}}
	w.cuts.addValue(catalog, nil)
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

// injectCutFault adds the faults that concern only cuts to those of injectFault.
func (w *world) injectCutFault() bool {
	if w.isHealed {
		return false
	}
	a, code, duration := w.drawAggregator(), chain.ShardCode(w.random.IntN(2)), w.drawDuration(3*time.Second)
	if sealerID := w.cuts.sealerIDs[code]; sealerID != "" && w.random.IntN(2) == 0 {
		a = w.getAggregator(sealerID)
	}
	switch w.random.IntN(7) {
	case 0:
		w.recordEvent("slow frames", a.id)
		a.frameDelay = w.drawDuration(2 * time.Second)
		w.schedule(duration, func() { a.frameDelay = 0 })
	case 1:
		w.recordEvent("slow disk", a.id)
		a.syncDelay = w.drawDuration(2 * time.Second)
		w.schedule(duration, func() { a.syncDelay = 0 })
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
		w.changePlacement()
	case 6:
		a.disk.fullUntil = w.now + duration
	}
	return true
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
	catalog := []*chain.Catalog{getCatalogs()[3], getCatalogs()[3], buildTwoGroupCatalog(), getCatalogs()[5]}[random.IntN(4)]
	w := newStoppedCutWorld(random, addReaders(catalog, "r", "s"), false)
	w.cuts.frameTime = []time.Duration{0, 30 * time.Millisecond, 300 * time.Millisecond}[random.IntN(3)]
	w.cuts.aimedFaultRate = []float64{0, 0.01, 0.04}[random.IntN(3)]
	w.startProcesses()
	w.runFaults(func(w *world) { w.scheduleRepeatedly(time.Second<<random.IntN(4), w.injectCutFault) })
	w.runUntil(w.now + 4*time.Second) // Pauses and delayed messages outlast the faults.
	w.runUntilConverged()
	if w.failure == nil {
		w.requireCurrentPages()
	}
	return w.scheduler
}

func TestPromisesHoldWithCuts(t *testing.T) {
	runFewerSeeds(t, runCutSeed, "ack", "answer", "conflict saved", "members changed", "sealer changed", "cut incomplete",
		"frame fetched", "reader reloaded", "owner read", "store unavailable", "aggregator old disk", "damage found")
}

func TestSeedReproducesCutRun(t *testing.T) {
	if first, second := runCutSeed(7), runCutSeed(7); !maps.Equal(first.counts, second.counts) {
		t.Errorf("events %v, then %v", first.counts, second.counts)
	}
}
