package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// Each of these seeds answers an old version if one ready member lets a replica omit a stopped former replica's state.
func TestNewReplicaAnswersNoEmptyStateAfterASkippedMove(t *testing.T) {
	for _, seed := range []uint64{109032, 207469, 215726} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In these seeds a store's first write outlasts the move and fails, and a later fsync saves it.
func TestFormerReplicaDeletesEveryStore(t *testing.T) {
	for _, seed := range []uint64{207299, 224927, 402806} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// A replica's disk becomes full, and its shard moves away, during the first writes.
func TestFormerReplicaDeletesAFirstWriteThatHasFailed(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 13)), buildTwoGroupCatalog(), true)
		for w.counts["push"] == 0 {
			w.runUntil(w.events[0].time)
		}
		w.runUntil(w.now + w.drawDuration(10*time.Millisecond))
		leaving := w.aggregators[0]
		leaving.disk.fullUntil = w.now + time.Second
		w.hasSkippedMove[0] = true
		w.setShard(0, chain.Shard{Replicas: []string{"b", "c", "d"}})
		leaving.process.runStep(func() { leaving.process.installCatalog(w.catalog) })
		w.runUntil(w.now + 10*time.Second) // A checkpoint syncs the WAL.
		leaving.process.readRecords()
		w.checkFormerReplicasAreEmpty()
		return w.scheduler
	}, "ack")
}

// The gateway is offline, so a false majority loss would leave the store unavailable.
func TestStoreIsAnsweredAfterASkippedMoveOfAMajority(t *testing.T) {
	for _, replicas := range [][]string{{"c", "d", "e"}, {"d", "e", "f"}} {
		w := newScriptedWorld(buildTwoGroupCatalog())
		w.runScript("kill g0")
		w.hasSkippedMove[0] = true
		w.setShard(0, chain.Shard{Replicas: replicas})
		w.runScript("wait 10s")
		w.requireDescription(t, "d: holds 1, answers 1", "e: holds 1, answers 1")
	}
}

// The new replicas ack a version that c misses, and the former ones never learn that they have copied the shard.
func TestSkippedMoveHidesNoLaterMajorityLoss(t *testing.T) {
	w := newScriptedWorld(buildTwoGroupCatalog())
	w.hasSkippedMove[0] = true
	w.setShard(0, chain.Shard{Replicas: []string{"c", "d", "e"}})
	isCopying := func(a *aggregator) bool {
		return a.durable[0] == nil || a.process.node.ListStoreStates(0)[0].IsUnavailable
	}
	for slices.ContainsFunc(w.aggregators[3:5], isCopying) {
		w.runUntil(w.events[0].time)
	}
	w.runScript("cut a c d e; cut b c d e; wait 1s; connect g0 d; cut c d e; release g0; wait 2s")
	if w.aggregators[0].durable[0] == nil || w.aggregators[1].durable[0] == nil {
		t.Fatal("a former replica has deleted the shard")
	}
	w.requireDescription(t, "g0: version 2, acked 2")
	w.loseMajority()
	w.runScript("kill g0; wipe d e; heal; start d e; wait 20s")
	w.requireDescription(t, "d: holds 1, answers nothing", "e: holds 1, answers nothing")
}
