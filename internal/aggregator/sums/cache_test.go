package sums

import (
	"math"
	"testing"
)

func TestRowsGiveWayToEveryMainSectionAndReadsStayExact(t *testing.T) {
	f := newFixture(t, 1, 70)
	f.releaseHistory()
	f.maintain()
	snapshots := []*Snapshot{f.shard.GetSnapshot()}
	mainBytes, fileBytes := 0, 0
	for _, p := range snapshots[0].periods {
		b := p.base.getIfBuilt()
		mainBytes, fileBytes = mainBytes+b.SectionSizes[mainSection], fileBytes+b.countSectionBytes()
	}
	for _, maxBytes := range []int{mainBytes, math.MaxInt} {
		if byteCount := KeepCached(snapshots, maxBytes, false); byteCount != fileBytes {
			t.Errorf("KeepCached counted %d bytes, expected %d", byteCount, fileBytes)
		}
		for _, p := range snapshots[0].periods {
			b := p.base.getIfBuilt()
			if b.isEvictable.Load() != (maxBytes == mainBytes) || b.hasUncachedRows.Load() != (maxBytes == mainBytes) {
				t.Errorf("with maxBytes=%d, the period from %s has isEvictable=%t and hasUncachedRows=%t",
					maxBytes, p.first, b.isEvictable.Load(), b.hasUncachedRows.Load())
			}
		}
		f.checkReads(100)
	}
}
