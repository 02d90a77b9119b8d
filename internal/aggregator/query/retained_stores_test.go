package query

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestRestoredStoresAreSubtractedFromTheCohorts(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			g := newCohortGenerator(t, seed, nil)
			g.cuts.keepsUnavailableStates = true
			g.refreshCohorts(0)
			for range 6 {
				queries := g.drawPresetPage()
				expected := g.checkPage(0, queries, nil)
				for _, code := range g.Perm(len(g.stores))[:pick(g, 1, 2, len(g.stores)/2)] {
					if g.nodes[0].getRevision().StoreLayouts[code].IndexInShard == 0 {
						continue // A shard without any available store has no cut.
					}
					for _, node := range g.nodes {
						node.unavailable.Store(chain.StoreCode(code), nil)
					}
				}
				assertEqual(t, g.checkPage(0, queries, nil), expected)
				for _, node := range g.nodes {
					node.unavailable.Clear()
				}
			}
		})
	}
}
