package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chaintest"
)

func TestPromisesHoldWithFiveReplicas(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 5)), getCatalogs()[5], false)
		w.finishesAsRepair = true
		w.runFaults((*world).runSkippedCounter)
		return w.scheduler
	}, "ack", "answer", "counter skipped", "aggregator old disk", "aggregator empty disk", "move finished")
}

// runSkippedCounter aims at Q1. A counter collects one replica's promise to a claimant. That replica then loses its
// disk, and recovers without the counter, which next meets a witness of that recovery. A second claimant asks the other
// three.
func (w *world) runSkippedCounter() {
	const store = 2 // It is in shard 0, and is not tillStore.
	lossRate, delayRate := w.lossRate, w.delayRate
	w.isScripted, w.lossRate, w.delayRate = true, 0, 0
	nodes := slices.Clone(w.aggregators[:5])
	w.random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	counter, voter, witness, g := nodes[0], nodes[1], nodes[2], w.gateways[store]
	runPartition := func(minDuration time.Duration, side ...*aggregator) {
		until := w.now + minDuration + w.drawDuration(minDuration)
		for _, a := range side {
			for _, other := range nodes {
				if !slices.Contains(side, other) {
					w.cutLink(a.id, other.id, time.Hour)
				}
			}
		}
		w.runUntil(until)
		clear(w.cutUntil)
	}
	w.runUntil(time.Second)
	w.recordEvent("counter skipped", counter.id, voter.id, witness.id)
	runPartition(700*time.Millisecond, counter, voter, witness) // The counter then waits for no other promise.
	g.connectTo(counter)
	g.startProcess()
	g.sendNextRequest()
	runPartition(30*time.Millisecond, counter, voter)
	w.schedule(0, func() { w.runScript("wipe " + voter.id + "; start " + voter.id) }) // Within the next partition.
	runPartition(30*time.Millisecond, counter)
	second := w.addGateway(store, g.disk.copyDisk())
	second.connectTo(nodes[3])
	runPartition(time.Second, counter, witness)
	g.onlyTarget, second.onlyTarget = nil, nil
	w.isScripted, w.lossRate, w.delayRate = false, lossRate, delayRate
}

// Three replicas have the last version. Two of them lose it, and start together with the two that have missed it.
func TestUnreadyMajorityOfFiveAnswersNoOldVersion(t *testing.T) {
	runSeedCount(t, 4, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 26)), getCatalogs()[5], true)
		w.runScript("connect g0 a; release g0; wait 1s; backup a b; kill d e; release g0; wait 2s")
		w.runScript("kill g0 c; restore a b; start a b d e; wait 3s; start c g0")
		w.runUntilConverged()
		return w.scheduler
	}, nil)
}

// Under an unsigned catalog five replicas use exclusion, as the previous release does. The signature ends that.
func TestPromisesHoldWhileFiveReplicasEndExclusion(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 6)), chaintest.BuildUnsignedCatalog(getCatalogs()[5]), false)
		w.runFaults(func(w *world) { w.schedule(4*time.Second+w.drawDuration(15*time.Second), w.signCatalog) })
		return w.scheduler
	}, "ack", "answer", "exclusion saved", "catalog signed")
}

func (w *world) signCatalog() {
	w.recordEvent("catalog signed")
	w.setShard(0, w.catalog.Placement.Shards[0]) // The placement's number stands for the digest.
	w.catalog.Format = chain.CatalogFormat
}

func TestFiveReplicasBlockNoWriteWhileAtMostTwoAreDownOrCatchingUp(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 7)), getCatalogs()[5], true)
		w.runUntil(time.Second)
		w.scheduleRepeatedly(100*time.Millisecond<<w.random.IntN(7), func() bool {
			w.toggleReplica(w.aggregators[w.random.IntN(5)])
			return true
		})
		for w.now < 20*time.Second && w.failure == nil {
			w.requireAck(w.gateways[0])
		}
		return w.scheduler
	}, "ack", "kill", "pause", "wipe", "restore")
}

func (a *aggregator) isRunning() bool { return a.process != nil && a.world.now >= a.pausedUntil }

func (a *aggregator) isServing() bool {
	return a.isRunning() && a.process.node.ListShards()[0].UnreadyCount == 0
}

// toggleReplica starts a if it is stopped, or fails it if three other replicas of shard 0 have caught up.
func (w *world) toggleReplica(a *aggregator) {
	others := slices.DeleteFunc(slices.Clone(w.aggregators[:5]), func(other *aggregator) bool {
		return other == a || !other.isServing() || !matchHead(0, w.history[0].newest)(other)
	})
	if !a.isRunning() || len(others) < 3 {
		a.startProcess()
		return
	}
	command := []string{"kill", "pause", "wipe", "restore", "backup"}[w.random.IntN(5)]
	w.recordEvent(command, a.id)
	if command == "pause" {
		a.pausedUntil = w.now + w.drawDuration(8*time.Second)
	} else {
		w.runAggregatorCommand(command, a)
	}
}

// requireAck releases a version, sometimes under a new claim. The gateway leaves a replica that is not serving at once,
// so that the timeout concerns only the replicas.
func (w *world) requireAck(g *gateway) {
	const timeout = 2500 * time.Millisecond // Under the timeout of an exclusion.
	if w.random.IntN(8) == 0 {
		g.startProcess()
	}
	g.disk.releaseVersion()
	for deadline := w.now + timeout; w.failure == nil && g.source.GetAckedVersion() < g.source.GetSummary().Version; {
		for g.onlyTarget == nil || !g.onlyTarget.isServing() {
			g.connectTo(w.aggregators[w.random.IntN(5)])
		}
		w.runUntil(w.now + 100*time.Millisecond)
		if w.now > deadline {
			w.reportFailure("%s has no ack from %s within %s", g.id, g.onlyTarget.id, timeout)
		}
	}
}
