package replica

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

// A unanimous claim would let a gateway on an empty disk repeat the versions that the store has had in the fork.
func TestStoreThatAMergeAddsCountsAsHavingLostVersions(t *testing.T) {
	f := newRepairFixture(t, 1)
	f.node.Disk = &promisingDisk{repairFixture: f}
	merged := f.node.catalog.Clone()
	merged.Stores = append(merged.Stores, chain.Store{Code: 1})
	merged.OmittedPromises = map[chain.StoreCode]uint64{1: 3001}
	f.node.SetCatalog(merged, 2)
	if s := f.node.stores[1]; s.local.lostEpoch != 3001 {
		t.Errorf("the entry is %+v, expected lostEpoch 3001", s.local)
	}
}
