package sums

import (
	"math/rand/v2"
	"testing"
)

func TestReadsStayExactWithAnyBasesUncached(t *testing.T) {
	f, random := newFixture(t, 2, 140), rand.New(rand.NewPCG(1, 2))
	f.releaseHistory()
	f.maintain()
	for _, uncachedPercent := range []int{100, 50, 10} {
		for _, p := range f.shard.GetSnapshot().periods {
			p.base.getIfBuilt().isEvictable.Store(random.IntN(100) < uncachedPercent)
		}
		f.checkReads(100)
	}
}
