package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/repair"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// repairCheckInterval covers the timeout of a barrier.
	repairCheckInterval = 1500 * time.Millisecond
	// maxFaultySteps is the number of steps of a seed that a fault follows.
	maxFaultySteps = 4
)

// buildRepairReport calls done as the aggregator's RepairReport does, unless the placement differs.
func (p *process) buildRepairReport(number uint64, shards []chain.ShardCode, done func(*wire.RepairReport)) {
	shards = slices.DeleteFunc(slices.Clone(shards), func(code chain.ShardCode) bool {
		return !slices.Contains(p.catalog.Placement.Shards[code].ListMembers(), p.id)
	})
	p.node.StartBarrier(number, shards, func(unavailable []chain.StoreCode, err error) {
		if err != nil {
			return
		}
		for _, store := range unavailable {
			shards = slices.DeleteFunc(shards, func(code chain.ShardCode) bool { return code == p.catalog.Stores[store].Shard })
		}
		report := &wire.RepairReport{
			CaughtUpShards: shards, SilenceMilliseconds: map[string]int64{}, Exclusions: p.node.ListBoundExclusions(),
		}
		for id, silence := range p.node.ListSilences() {
			report.SilenceMilliseconds[id] = silence.Milliseconds()
		}
		if !p.node.IsDiskFailing() {
			report.AvailableBytes = 1 << 30
		}
		done(report)
	})
}

// checkRepairs runs one check of the controller of p. A commit needs reports from most of the register's members.
func (p *process) checkRepairs(onCommit func()) {
	w, catalog := p.world, p.catalog
	shards, reports := repair.ListAffectedShards(catalog, p.id, p.node.ListSilences()), map[string]*wire.RepairReport{}
	if len(shards) == 0 {
		return
	}
	for _, a := range w.aggregators {
		w.sendMessage(p.id, a.id, func() {
			target := a.process
			target.runStep(func() {
				target.buildRepairReport(catalog.Placement.Number, shards, func(report *wire.RepairReport) {
					w.sendMessage(a.id, p.id, func() { reports[a.id] = report })
				})
			})
		})
	}
	w.schedule(repairCheckInterval, func() {
		p.runStep(func() {
			step, members := p.repairs.PlanStep(catalog, shards, reports, 1), catalog.ListRegisterMembers()
			silent := slices.DeleteFunc(slices.Clone(members), func(id string) bool { return reports[id] != nil })
			if len(step.ChangedShards) == 0 || w.catalog != catalog || 2*len(silent) >= len(members) {
				return
			}
			w.commitRepairStep(step)
			p.installCatalog(w.catalog)
			onCommit()
		})
	})
}

func (w *world) commitRepairStep(step repair.Step) {
	for _, code := range step.ChangedShards {
		switch before, after := w.catalog.Placement.Shards[code], step.Placement.Shards[code]; {
		case after.Next != nil:
			w.recordEvent("repair started", code, after.Replicas, after.Next)
		case slices.Equal(after.Replicas, before.Replicas):
			w.recordEvent("move cancelled", code)
		default:
			w.recordEvent("move finished", code)
		}
	}
	w.catalog = w.catalog.Clone()
	w.catalog.Revision, w.catalog.Placement = w.catalog.Revision+1, step.Placement
}

// failTarget kills the node that is joining shard 0 for good, or fills its disk.
func (w *world) failTarget() {
	shard := w.catalog.Placement.Shards[0]
	a := w.getAggregator(shard.ListMembers()[len(shard.Replicas)])
	w.recordEvent("target failed", a.id)
	a.disk.fullUntil = time.Hour
	if w.random.IntN(2) == 0 {
		a.isDead, a.process = true, nil
	}
}

// injectRepairFault gives a member of shard 0 a fault that ends within 9 s.
func (w *world) injectRepairFault() {
	shard := w.catalog.Placement.Shards[0]
	ids := slices.DeleteFunc(shard.ListMembers(), func(id string) bool { return w.getAggregator(id).isDead })
	a, until := w.getAggregator(ids[w.random.IntN(len(ids))]), w.now+w.drawDuration(6*time.Second)
	// Beside the dead replica, two that recover at once may wait for it; see docs/limits.md.
	isOtherRecovering := slices.ContainsFunc(shard.Replicas, func(id string) bool {
		other := w.getAggregator(id)
		return other != a && !other.isDead && (other.process == nil || !other.process.node.IsReady())
	})
	switch kind := w.random.IntN(5); {
	case kind == 0, kind >= 3 && isOtherRecovering:
		w.cutLinks(a, w.gateways[0], until)
	case kind == 1:
		w.recordEvent("aggregator pause", a.id, until)
		a.pausedUntil = until
	case kind == 2:
		w.recordEvent("aggregator full disk", a.id, until)
		a.disk.fullUntil = max(until, a.disk.fullUntil)
	case kind == 3:
		w.loseDisk(a, w.random.IntN(2) == 0)
	default:
		w.crashAggregator("aggregator killed", a)
	}
}

// isRepaired reports whether no shard moves or has a dead replica, and each store has an ack of at least minVersions.
func (w *world) isRepaired(minVersions [storeCount]uint64) bool {
	for store, h := range w.history {
		shard := w.catalog.Placement.Shards[w.catalog.Stores[store].Shard]
		isDead := func(id string) bool { return w.getAggregator(id).isDead }
		if shard.Next != nil || slices.ContainsFunc(shard.Replicas, isDead) || h.newest.Version < minVersions[store] {
			return false
		}
	}
	return true
}

// runRepairSeed kills one replica for good, and injects a fault after each step of its replacement. Two spares run.
func runRepairSeed(seed uint64) *scheduler {
	random, catalog := rand.New(rand.NewPCG(seed, 13)), getCatalogs()[5].Clone()
	replicas := []string{"a", "b", "c", "d", "e"}[:[]int{3, 3, 5}[random.IntN(3)]]
	catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: "g"})[:len(replicas)+2]
	catalog.Placement.Shards = []chain.Shard{{Replicas: replicas}, {Replicas: replicas}}
	catalog.ReplaceAfterSeconds = int64(chain.MinReplaceAfter / time.Second)
	w := newWorld(random, catalog, true)
	w.runsRepairs, w.eventLimit = true, 4*maxEventCount
	w.runUntilConverged()
	w.lossRate, w.delayRate = []float64{0, 0.01}[random.IntN(2)], []float64{0, 0.02}[random.IntN(2)]
	w.releaseVersionsUntil(time.Hour)
	for _, a := range w.aggregators {
		a.takeBackup()
	}
	dead := w.aggregators[random.IntN(len(replicas))]
	dead.isDead, dead.process = true, nil
	stepCount, lastStepTime := 0, w.now
	followStep := func() {
		stepCount, lastStepTime = stepCount+1, w.now
		if stepCount == 1 && w.findMovingShard() == 0 && random.IntN(4) == 0 {
			w.failTarget()
		}
		if stepCount <= maxFaultySteps {
			w.schedule(w.drawDuration(time.Millisecond<<random.IntN(12)), w.injectRepairFault)
		}
	}
	for _, a := range w.aggregators {
		w.scheduleRepeatedly(2*repairCheckInterval, func() bool {
			p := a.process
			p.runStep(func() { p.checkRepairs(followStep) })
			return true
		})
	}
	var minVersions [storeCount]uint64
	for deadline := w.now + 3*time.Minute; w.failure == nil; w.runUntil(w.now + time.Second) {
		if w.now < lastStepTime+9*time.Second { // A fault may still be in force.
			for store, g := range w.gateways {
				minVersions[store] = g.source.GetSummary().Version + 1
			}
		} else if w.isRepaired(minVersions) {
			break
		} else if w.now >= deadline {
			w.reportFailure("the repair does not end, or writes do not resume: %+v\n%s", w.catalog.Placement, w.describeStore())
		}
	}
	return w.scheduler
}

func TestRepairEndsDespiteAFaultAtEachStep(t *testing.T) {
	runFewerSeeds(t, runRepairSeed, "ack", "answer", "repair started", "move finished", "move cancelled")
}
