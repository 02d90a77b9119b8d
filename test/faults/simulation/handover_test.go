package simulation

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// buildTwoGroupCatalog places each shard on three of six aggregators.
func buildTwoGroupCatalog() *chain.Catalog {
	catalog := getCatalogs()[5].Clone()
	catalog.Placement.Shards = []chain.Shard{{Replicas: []string{"a", "b", "c"}}, {Replicas: []string{"d", "e", "f"}}}
	return catalog
}

// skipMove gives one node a catalog in which a shard has other replicas, as a bundle with forgotten repairs has, or the
// joint quorum of a merge of forks.
func (w *world) skipMove(code int) {
	var target chain.Shard
	for _, index := range w.random.Perm(len(w.aggregators))[:3] {
		target.Replicas = append(target.Replicas, w.aggregators[index].id)
	}
	if w.random.IntN(3) == 0 {
		w.recordEvent("placements merged", code, target.Replicas)
		target = chain.MergeShard(w.catalog.Placement.Shards[code], target)
	} else {
		w.recordEvent("move skipped", code, target.Replicas)
		w.hasSkippedMove[code] = true
	}
	w.setShard(code, target)
	catalog, p := w.catalog, w.drawAggregator().process
	p.runStep(func() { p.installCatalog(catalog) })
	// New replicas that recovered too early would answer wrongly only until their first fetch.
	endTime := w.now + 1500*time.Millisecond
	w.scheduleRepeatedly(8*time.Millisecond, func() bool {
		id := target.GetFinalReplicas()[w.random.IntN(3)]
		w.startQuery(w.getAggregator(id).process, chain.StoreCode(code), func(*wire.Summary, error) {})
		return w.now < endTime
	})
}

// injectOutage loses no disk: after a skipped move, every new replica already counts as one that has lost data.
func (w *world) injectOutage() bool {
	a, until := w.drawAggregator(), w.now+w.drawDuration(4*time.Second)
	switch kind := w.random.IntN(5); {
	case w.isHealed:
		return false
	case kind == 0:
		w.cutLinks(a, w.gateways[0], until)
	case kind == 1:
		a.pausedUntil = until
	case kind == 2:
		a.disk.fullUntil = until
	default:
		w.crashAggregator("aggregator killed", a)
	}
	return true
}

func runHandoverSeed(seed uint64) *scheduler {
	w := newWorld(rand.New(rand.NewPCG(seed, 9)), buildTwoGroupCatalog(), true)
	w.drawNetworkRates()
	// The stores stop early, so that no gateway resends what the replicas lose.
	stopTime := 3*time.Second + w.drawDuration(6*time.Second)
	w.releaseVersionsUntil(stopTime)
	w.schedule(stopTime, func() {
		for _, a := range w.aggregators {
			w.cutGateways(a, time.Hour)
		}
	})
	w.scheduleRepeatedly(time.Second<<w.random.IntN(3), w.injectOutage)
	for code := range w.catalog.Placement.Shards {
		w.schedule(2*time.Second+w.drawDuration(6*time.Second), func() { w.skipMove(code) })
	}
	w.runUntil(15 * time.Second)
	w.healFaults()
	w.runUntilConverged()
	w.runUntil(w.now + 6*time.Second) // A former replica can still be paused.
	clear(w.hasSkippedMove[:])
	w.checkDurability()
	w.checkFormerReplicasAreEmpty()
	return w.scheduler
}

func (w *world) checkFormerReplicasAreEmpty() {
	for store := range chain.StoreCode(storeCount) {
		isFormer := func(a *aggregator) bool { return a.durable[store] != nil && !isMember(w.catalog, store, a.id) }
		if index := slices.IndexFunc(w.aggregators, isFormer); index >= 0 {
			w.reportFailure("%s never deletes store %d", w.aggregators[index].id, store)
		}
	}
}

func TestPromisesHoldWhenPlacementsSkipMoves(t *testing.T) {
	runFewerSeeds(t, runHandoverSeed,
		"ack", "answer", "move skipped", "placements merged", "move finished", "shard deleted")
}

// In these seeds a store's first write ends after its shard has moved away, beside another store that has a state.
func TestFormerReplicaListsAStoreWhoseFirstWriteOutlastsTheMove(t *testing.T) {
	for _, seed := range []uint64{106159, 106218} {
		if err := runHandoverSeed(seed).failure; err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
