package workload

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/encoding"
)

func TestWireVersionsAreUnevenAndReversible(t *testing.T) {
	shape := Shape{History: History{Stores: 24000, Days: 100, Seed: 1}, HasUnevenVersions: true}
	history := shape.GetVersion()
	versions, restoredCount := make([]uint64, shape.Stores), 0
	for store := range chain.StoreCode(shape.Stores) {
		for version := history; version < history+3; version++ {
			versions[store] = shape.GetWireVersion(store, version)
			if actual := shape.GetModelVersion(store, versions[store]); actual != version {
				t.Fatalf("store %d maps version %d to %d and back to %d", store, version, versions[store], actual)
			}
		}
		if skipped := versions[store] - 2; skipped > history && shape.GetModelVersion(store, skipped) != 0 {
			t.Fatalf("store %d accepts the skipped version %d", store, skipped)
		}
		if versions[store] >= crdt.VersionsPerEpoch {
			restoredCount++
		}
	}
	byteCount := len(encoding.AppendIntegers(nil, versions, nil))
	if byteCount < 37_000 || byteCount > 88_000 || restoredCount < 1000 || restoredCount > 1400 {
		t.Errorf("got a list of %d bytes and %d restored stores, expected 37 to 88 kB and 5%%", byteCount, restoredCount)
	}
}
