package signed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

var seedCount = flag.Uint64("seeds", 100, "number of random histories")

func recoverSnapshots(base *Snapshot, others ...*Snapshot) (recovered *Snapshot, conflicts []string) {
	merge := requireValue(MergeSnapshots(base, others...))
	return transferUpdate(nil, requireValue(merge.Recover(rootKey)).BuildUpdate(nil)), merge.Conflicts
}

func TestRecoverKeepsTheEditsOfBothForks(t *testing.T) {
	first := signFile(nil, exampleFile)
	lost := signFile(first, editExample("department: dairy", "department: bakery")+storeS2+"privacy: {min_shoppers: 20}",
		revokeSerial("a1"))
	base := signFile(signFile(first, editExample("S0,", "S0, name: Renamed,")), exampleFile, revokeSerial("b2"))
	recovered, conflicts := recoverSnapshots(base, lost.ForStore(1))
	catalog := requireValue(recovered.BuildCatalog())
	expectEqual(t, "the result", fmt.Sprint(conflicts, catalog.RevokedSerials, catalog.Privacy.MinShoppers,
		recovered.Head().Generation), "[] [a1 b2] 20 2")
	expectEqual(t, "the error of the product codes", requireValue(lost.BuildCatalog()).CheckProductsKept(catalog), nil)
	expectEqual(t, "the list of stores", formatStores(recovered), "S0 S1 unknown-store-2?")
	expectEqual(t, "the list after S2 returns", formatStores(requireValue(Join(recovered, lost.ForStore(2)))), "S0 S1 S2")
}

func TestRecoverExpectsBothStoresOfOneCode(t *testing.T) {
	first := signFile(nil, exampleFile)
	base, lost := signFile(first, exampleFile+storeS3), signFile(first, exampleFile+storeS2)
	for code, expected := range map[chain.StoreCode]string{0: "S0 S1 S3 unknown-store-3?", 2: "S0 S1 S3 S2"} {
		recovered, conflicts := recoverSnapshots(base, lost.ForStore(code))
		expectEqual(t, "the list of stores", formatStores(recovered), expected)
		expectEqual(t, "the conflict count", len(conflicts), 1)
	}
}

func TestStoreThatARestoreOmittedGetsItsPromise(t *testing.T) {
	first := signFile(nil, exampleFile)
	restored := signFile(first, exampleFile, func(catalog *chain.Catalog) { catalog.MinEpoch = 3001 })
	recovered, _ := recoverSnapshots(restored, signFile(first, exampleFile+storeS2).ForStore(2))
	catalog := requireValue(signFile(recovered, exampleFile+storeS2+storeS3).BuildCatalog())
	expectEqual(t, "omitted_promises", fmt.Sprint(catalog.OmittedPromises), "map[2:3001]")
}

func signRandomEdit(random *rand.Rand, parent *Snapshot) *Snapshot {
	region := fmt.Sprint("r", random.IntN(3))
	text := editExample("south", region, "milk", fmt.Sprint("c", random.IntN(2)),
		"S0,", fmt.Sprintf("S0, name: N%d,", random.IntN(2)))
	for _, index := range random.Perm(4)[:random.IntN(3)] {
		text += fmt.Sprintf("  - {id: T%d, region: %s, time_zone: Etc/GMT+%[1]d}\n", index, region)
	}
	return signFile(parent, text, revokeSerial(fmt.Sprint(random.Uint32())))
}

func TestRecoverOfRandomForksKeepsCodesRevocationsAndStores(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random, snapshots := rand.New(rand.NewPCG(seed, 0)), []*Snapshot{signFile(nil, exampleFile)}
			selectSnapshot := func() *Snapshot { return snapshots[random.IntN(len(snapshots))] }
			for range 12 {
				base, other := selectSnapshot(), selectSnapshot()
				if random.IntN(3) > 0 {
					snapshots = append(snapshots, signRandomEdit(random, base))
					continue
				}
				if random.IntN(2) == 0 {
					other = other.ForStore(other.entries[random.IntN(len(other.entries))].store.Code)
				}
				recovered, _ := recoverSnapshots(base, other)
				checkRecovered(t, recovered, base, other)
				snapshots = append(snapshots, recovered)
			}
			// Any holder of an ancestor may return later.
			for _, snapshot := range snapshots {
				if joined, err := Join(snapshot, selectSnapshot()); err == nil {
					requireValue(joined.BuildCatalog())
				}
			}
		})
	}
}

func checkRecovered(t *testing.T, recovered, base, other *Snapshot) {
	catalog := requireValue(recovered.BuildCatalog())
	if err := requireValue(base.BuildCatalog()).CheckSuccessor(catalog); err != nil && !other.Contains(base.HeadHash()) {
		t.Fatal(err)
	}
	serials, _ := other.history.listRevocations()
	if !recovered.Contains(other.HeadHash()) || len(listAdditions(catalog.RevokedSerials, serials)) > 0 {
		t.Fatal("the result lacks the head or a revocation of the fork")
	}
	for _, entry := range other.entries {
		if _, found := recovered.FindStore(entry.store.ID); !found && !entry.isStale && !entry.store.Removed &&
			!base.Contains(other.HeadHash()) {
			t.Fatalf("the stores %s lack %s", formatStores(recovered), entry.store.ID)
		}
	}
}
