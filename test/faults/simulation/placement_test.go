package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// getCatalogs returns the initial catalog for each replication factor.
var getCatalogs = sync.OnceValue(func() map[int]*chain.Catalog {
	single := buildCatalog(3)
	single.Placement.Shards = []chain.Shard{{Replicas: []string{"a"}}, {Replicas: []string{"b"}}}
	return map[int]*chain.Catalog{1: single, 3: buildCatalog(3), 5: buildCatalog(5)}
})

// buildCatalog places two shards on all but one of replicationFactor+1 aggregators, which are named a, b, c and so on.
func buildCatalog(replicationFactor int) *chain.Catalog {
	file := &chainfile.File{
		Regions:     []chain.Named{{ID: "north"}},
		Departments: []chain.Named{{ID: "dairy"}},
		Categories:  []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	ids := []string{"a", "b", "c", "d", "e", "f"}[:replicationFactor+1]
	for _, id := range ids {
		node := chainfile.FileAggregator{ID: id, SyncAddress: id + ".invalid:7400", HTTPAddress: id + ".invalid:7500"}
		file.Aggregators = append(file.Aggregators, node)
	}
	for code := range storeCount {
		file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", code), Region: "north", TimeZone: "UTC"})
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		panic(err)
	}
	catalog.ChainID = "simulation"
	catalog.Placement.Shards = []chain.Shard{{Replicas: ids[:replicationFactor]}, {Replicas: ids[1:]}}
	for code := range catalog.Stores {
		catalog.Stores[code].Shard = chain.ShardCode(code % 2)
	}
	return catalog
}

func isMember(catalog *chain.Catalog, store chain.StoreCode, id string) bool {
	return slices.Contains(catalog.Placement.Shards[catalog.Stores[store].Shard].ListMembers(), id)
}

func (w *world) findMovingShard() int {
	return slices.IndexFunc(w.catalog.Placement.Shards, func(s chain.Shard) bool { return s.Next != nil })
}

func (w *world) setShard(code int, shard chain.Shard) {
	next := w.catalog.Clone()
	next.Revision++
	next.Placement.Number++
	next.Placement.Shards[code] = shard
	w.proposeCatalog(next)
}

// changePlacement cancels the move in progress, or starts a random one.
func (w *world) changePlacement() {
	code := w.findMovingShard()
	if code < 0 {
		code = w.random.IntN(len(w.catalog.Placement.Shards))
		w.startMove(code, w.random.IntN(len(w.catalog.Placement.Shards[code].Replicas)))
		return
	}
	w.recordEvent("move cancelled", code)
	w.setShard(code, chain.Shard{Replicas: w.catalog.Placement.Shards[code].Replicas})
}

// startMove replaces one replica of a shard with the first aggregator that is none.
func (w *world) startMove(code, replicaIndex int) {
	replicas := w.catalog.Placement.Shards[code].Replicas
	spareIndex := slices.IndexFunc(w.aggregators, func(a *aggregator) bool { return !slices.Contains(replicas, a.id) })
	next := slices.Clone(replicas)
	next[replicaIndex] = w.aggregators[spareIndex].id
	w.recordEvent("move started", code, replicas, next)
	w.setShard(code, chain.Shard{Replicas: replicas, Next: next})
}

// advanceMove is the operator. It offers its catalog to one node, and ends a move once all of Next pass a barrier.
func (w *world) advanceMove() bool {
	catalog, target := w.catalog, w.drawAggregator().process
	if target != nil && w.now >= w.cutUntil[[2]string{"operator", target.id}] {
		target.runStep(func() { target.installCatalog(catalog) })
	}
	code := w.findMovingShard()
	if code < 0 || w.runsRepairs {
		return true
	}
	shard, hasPassed := catalog.Placement.Shards[code], map[string]bool{}
	for _, id := range shard.Next {
		countBarrier := func(unavailable []chain.StoreCode, err error) {
			if err == nil && len(unavailable) == 0 {
				hasPassed[id] = true
			}
			isRepaired := w.finishesAsRepair && shard.CanFinishMove(func(id string) bool { return hasPassed[id] })
			if (len(hasPassed) == len(shard.Next) || isRepaired) && w.catalog == catalog {
				w.recordEvent("move finished", code)
				w.setShard(code, chain.Shard{Replicas: shard.Next})
			}
		}
		p, shards := w.getAggregator(id).process, []chain.ShardCode{chain.ShardCode(code)}
		p.runStep(func() { p.node.StartBarrier(catalog.Placement.Number, shards, countBarrier) })
	}
	return true
}

// moveFromExcluded does what automatic repair does, with no timeout: it replaces a replica as soon as it is excluded.
func (w *world) moveFromExcluded() bool {
	for code, shard := range w.catalog.Placement.Shards {
		inSync := w.drawAggregator().getSavedSet(chain.ShardCode(code))
		index := slices.IndexFunc(shard.Replicas, func(id string) bool { return !slices.Contains(inSync, id) })
		if inSync != nil && index >= 0 && w.findMovingShard() < 0 && !w.isHealed {
			w.recordEvent("repair started", code, shard.Replicas[index])
			w.startMove(code, index)
		}
	}
	return !w.isHealed
}

func TestPromisesHoldDuringMovesFromExcludedReplicas(t *testing.T) {
	runFewerSeeds(t, func(seed uint64) *scheduler {
		w := newWorld(rand.New(rand.NewPCG(seed, 8)), getCatalogs()[3], false)
		w.runFaults(func(w *world) {
			w.exclusionFaultUntil = time.Duration(w.random.IntN(2)) * 5 * time.Second // Else the replica returns at once.
			w.scheduleRepeatedly(300*time.Millisecond, w.moveFromExcluded)
			w.scheduleRepeatedly(20*time.Second, func() bool {
				w.cutLinks(w.drawAggregator(), w.gateways[0], w.now+4*time.Second+w.drawDuration(8*time.Second))
				return !w.isHealed
			})
		})
		return w.scheduler
	}, "ack", "answer", "repair started", "move finished", "move cancelled")
}
