package simulation

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// Each of these seeds answers an old version if one ready member lets a replica omit a stopped former replica's state.
func TestNewReplicaAnswersNoEmptyStateAfterASkippedMove(t *testing.T) {
	for _, seed := range []uint64{207469, 215726} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In these seeds a store's first write outlasts the move and fails, and a later fsync saves it.
func TestFormerReplicaDeletesEveryStore(t *testing.T) {
	for _, seed := range []uint64{207299, 224927} {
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
