package signed

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

func TestOnlyUpdatesWithAMergeForAggregatorsHaveFormat8(t *testing.T) {
	first := signFile(nil, exampleFile)
	merging := signFile(first, exampleFile, func(catalog *chain.Catalog) {
		shard := &catalog.Placement.Shards[0]
		shard.Next, shard.IsMerge = shard.Replicas, true
		catalog.Placement.Number++
	})
	expectEqual(t, "the format without a merge", first.BuildUpdate(nil).Format, chain.SignedFormat)
	expectEqual(t, "the format with a merge", merging.BuildUpdate(first).Format, 8)
	expectEqual(t, "the format for a gateway", merging.ForStore(0).BuildUpdate(nil).Format, chain.SignedFormat)
	expectEqual(t, "the format of a broadcast", merging.WithoutStores().BuildUpdate(nil).Format, chain.SignedFormat)
	catalog := requireValue(transferUpdate(first, merging.BuildUpdate(first)).BuildCatalog())
	expectEqual(t, "HasMerge", catalog.Placement.HasMerge(), true)
	expectEqual(t, "the catalog's format", catalog.Format, chain.SignedFormat)
}

func TestUserRevocationOutlastsTheCentralSections(t *testing.T) {
	first, revocationTime := signFile(nil, exampleFile), time.Unix(1_800_000_000, 5).UTC()
	revoked := signFile(first, exampleFile, func(catalog *chain.Catalog) {
		catalog.RevokedUsers = []chain.UserRevocation{{User: "Ann", Time: revocationTime}}
	})
	expectEqual(t, "the digests beside the names", len(requireValue(revoked.BuildCatalog()).RevokedUserDigests), 0)
	recovered, _ := recoverSnapshots(first, revoked.ForStore(0))
	catalog := requireValue(recovered.BuildCatalog())
	expected := chain.UserRevocation{User: "ann", Time: revocationTime}.ComputeDigest(catalog.ChainID)
	expectEqual(t, "the number of digests", len(catalog.RevokedUserDigests), 1)
	expectEqual(t, "the digest", catalog.RevokedUserDigests[0], expected)
}
