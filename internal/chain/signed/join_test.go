package signed

import (
	"errors"
	"fmt"
	"testing"
)

func TestGatewaysHandBackWhatTheAggregatorsLost(t *testing.T) {
	first := signFile(nil, exampleFile)
	lost := signFile(first, editExample("2020-02-01", "2019-01-01")+storeS2+"store_groups: [{id: g, stores: [S2]}]",
		revokeSerial("a1"))
	joined := requireValue(Join(first, lost.ForStore(0)))
	catalog := requireValue(joined.BuildCatalog())
	expectEqual(t, "the list of stores", formatStores(joined), "S0 S1? unknown-store-2?")
	expectEqual(t, "the rest", fmt.Sprint(catalog.IsCentralMissing, catalog.RevokedSerials), "true [a1]")
	expectEqual(t, "the stale opened date", catalog.Stores[1].Opened, nil)
	expectEqual(t, "the placeholder's shard", catalog.Stores[2].Shard, lost.getEntry(2).store.Shard)

	joined = transferUpdate(nil, joined.BuildUpdate(nil))
	joined = requireValue(Join(lost.ForStore(1), requireValue(Join(joined, lost.ForStore(2)))))
	expectEqual(t, "the list of stores", formatStores(requireValue(Join(joined, first))), "S0 S1 S2")
	expectEqual(t, "the digest", requireValue(Join(joined, lost)).Digest(), lost.Digest())
}

func TestForksAreNotJoined(t *testing.T) {
	first := signFile(nil, exampleFile)
	left, right := signFile(first, exampleFile+storeS2), signFile(first, exampleFile+storeS3)
	_, joinErr := Join(left, right)
	_, applyErr := left.Apply(right.BuildUpdate(first), nil)
	if !errors.Is(joinErr, ErrFork) || !errors.Is(applyErr, ErrFork) {
		t.Errorf("Join returned %v and Apply %v, expected ErrFork", joinErr, applyErr)
	}
}
