package aggregator

// A gateway whose bundle or data directory is from 0.4.0 or earlier holds an unsigned catalog until it gets a signed
// one. Only its revision and the digests of its products can be compared.

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// errCatalogUnsigned refuses a gateway that needs the catalog of a chain without a header. No node sends that catalog.
var errCatalogUnsigned = status.Error(codes.FailedPrecondition,
	"the chain's catalog is unsigned, so no aggregator can send it; run storesum cluster apply")

// checkCatalogRevision refuses a gateway that has a newer catalog, unless a peer is about to send that one.
//   - After the loss of every disk, a bundle's catalog can lack revocations, so the node takes no cells that a revoked
//     token could read.
//   - The sole replica of a shard may be on a disk from before the shard had others.
//   - A store that has not synced since a loss may have a revision that was lost with the output directory. It would
//     take no edit of a lower revision.
func (s *gatewaySession) checkCatalogRevision(active *activeCatalog) error {
	catalog, revision, gatewayRevision := active.catalog, active.getGatewayVersion().revision, s.hello.Load().GetHello()
	if gatewayRevision < revision && active.snapshot == nil {
		return errCatalogUnsigned
	}
	if gatewayRevision <= revision {
		return nil
	}
	source := "its bundle"
	if revision > s.node.config.Bundle.Catalog.Revision {
		record := s.node.db.GetRecord(s.store)
		hasSynced := record.Summary.GetVersion() > 0 && !crdt.IsRestored(record.Summary.GetEpoch(), record.Promise.Epoch)
		if hasSynced && len(catalog.Placement.Shards[catalog.Stores[s.store].Shard].ListMembers()) > 1 {
			return nil
		}
		source = "its disk"
	}
	return status.Errorf(codes.FailedPrecondition, "aggregator %s has chain revision %d from %s, and the gateway "+
		"has %d; run storesum cluster apply", s.node.GetID(), revision, source, gatewayRevision)
}

// checkProducts returns nil if each of the gateway's product codes has the same meaning in this node's catalog,
// and the gateway has or will get the others. An older copy of the output directory reuses codes, so one that this node
// lacks may later get another id. A gateway of a lower revision has been sent the catalog before it reads the refusal.
func (s *gatewaySession) checkProducts(active *activeCatalog) error {
	hello, revision := s.hello.Load(), active.getGatewayVersion().revision
	count, ownCount := uint64(hello.GetProductCount()), uint64(len(active.catalog.Products))
	isCountValid := count == ownCount || count < ownCount && hello.GetHello() < revision
	if count == 0 || isCountValid && hasProductDigest(hello, active.productDigests[count]) {
		return nil
	}
	return fmt.Errorf("the gateway's chain revision %d has other category codes than revision %d of aggregator %s; "+
		"run storesum cluster apply or, after a restore, see docs/operators/restore.md",
		hello.GetHello(), revision, s.node.GetID())
}

func hasProductDigest(hello *wire.GatewayMessage, digest chain.ProductDigest) bool {
	return hello.ProductDigest == digest.IDs && hello.MemberDigest == digest.Members
}
