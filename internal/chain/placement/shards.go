// Package placement groups stores into shards and chooses each shard's replicas. It is deterministic and does no I/O.
package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

const (
	// Unassigned is the Shard of a store that has none yet.
	Unassigned = -1

	// A shard holds up to max(baseStoreLimit, stores/targetShardCount) stores.
	baseStoreLimit   = 256
	targetShardCount = 48
	// shardsPerGroup gives even a small chain enough shards to balance, now and after a node is added.
	shardsPerGroup = 4
	// Regions under storeLimit/smallRegionDivisor stores share shards of up to storeLimit/packedShardDivisor stores.
	// Both are small because a query by region cannot use the whole-shard sums of a shared shard.
	smallRegionDivisor = 16
	packedShardDivisor = 4
	// tolerance absorbs rounding in sums of weights.
	tolerance = 1e-9
)

// Store is the input and output of AssignStores.
type Store struct {
	Region int
	Weight float64 // Positive.
	Shard  int
}

// Shard describes the load and the replicas of one shard.
type Shard struct {
	Weight   float64
	Region   int // The region that has the most stores in the shard.
	Replicas []string

	storeCount        int
	regionStoreCounts map[int]int
}

func (s *Shard) addStore(store *Store) {
	if s.regionStoreCounts == nil {
		s.regionStoreCounts = map[int]int{}
	}
	s.Weight += store.Weight
	s.storeCount++
	s.regionStoreCounts[store.Region]++
	if s.regionStoreCounts[store.Region] > s.regionStoreCounts[s.Region] {
		s.Region = store.Region
	}
}

// SummarizeShards returns the weight and region of shards 0 to shardCount-1, without replicas.
func SummarizeShards(stores []Store, shardCount int) []Shard {
	shards := make([]Shard, shardCount)
	for index := range stores {
		if store := &stores[index]; store.Shard != Unassigned {
			shards[store.Shard].addStore(store)
		}
	}
	return shards
}

// AssignStores sets the Shard of each Unassigned store and changes no other store. It returns the summaries of the
// shardCount existing shards, followed by those of the new ones.
func AssignStores(stores []Store, shardCount, nodeCount, replicationFactor int) []Shard {
	totalWeight := 0.0
	pending := map[int][]*Store{}
	for index := range stores {
		store := &stores[index]
		totalWeight += store.Weight
		if store.Shard == Unassigned {
			pending[store.Region] = append(pending[store.Region], store)
		}
	}
	groupCount := (nodeCount + replicationFactor - 1) / replicationFactor
	p := packer{
		shards:      SummarizeShards(stores, shardCount),
		storeLimit:  max(baseStoreLimit, len(stores)/targetShardCount),
		weightLimit: totalWeight / float64(shardsPerGroup*groupCount) * (1 + tolerance),
	}
	regions := slices.SortedFunc(maps.Keys(pending), func(a, b int) int {
		return cmp.Or(cmp.Compare(len(pending[b]), len(pending[a])), cmp.Compare(a, b))
	})
	for _, region := range regions {
		p.packRegion(region, pending[region])
	}
	return p.shards
}

type packer struct {
	shards      []Shard
	storeLimit  int
	weightLimit float64
}

// packRegion fills the region's existing shards first, then a shared shard or new shards of equal weight.
func (p *packer) packRegion(region int, stores []*Store) {
	slices.SortStableFunc(stores, func(a, b *Store) int { return cmp.Compare(b.Weight, a.Weight) })
	stores = p.distributeStores(stores, p.listShards(func(shard *Shard) bool { return shard.Region == region }))
	if len(stores) == 0 {
		return
	}
	weight := 0.0
	for _, store := range stores {
		weight += store.Weight
	}
	if smallLimit := p.storeLimit / smallRegionDivisor; len(stores) < smallLimit {
		shared := p.listShards(func(shard *Shard) bool {
			return shard.regionStoreCounts[shard.Region] < smallLimit &&
				shard.storeCount+len(stores) <= p.storeLimit/packedShardDivisor && shard.Weight+weight <= p.weightLimit
		})
		if len(shared) > 0 {
			p.distributeStores(stores, shared[:1])
			return
		}
	}
	newCount := max((len(stores)+p.storeLimit-1)/p.storeLimit, int(math.Ceil(weight/p.weightLimit)))
	p.shards = append(p.shards, make([]Shard, min(newCount, len(stores)))...)
	p.distributeStores(stores, p.listShards(func(shard *Shard) bool { return shard.storeCount == 0 }))
}

func (p *packer) listShards(isSelected func(*Shard) bool) (codes []int) {
	for code := range p.shards {
		if isSelected(&p.shards[code]) {
			codes = append(codes, code)
		}
	}
	return codes
}

// distributeStores adds each store to the lightest of the shards in codes that is not full, and returns the stores left
// over.
func (p *packer) distributeStores(stores []*Store, codes []int) []*Store {
	for index, store := range stores {
		codes = slices.DeleteFunc(codes, func(code int) bool { return p.shards[code].storeCount >= p.storeLimit })
		if len(codes) == 0 {
			return stores[index:]
		}
		store.Shard = slices.MinFunc(codes, func(a, b int) int { return cmp.Compare(p.shards[a].Weight, p.shards[b].Weight) })
		p.shards[store.Shard].addStore(store)
	}
	return nil
}
