package aggregator

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// checkProductCodes refuses a gateway unless each of its product codes has the same id in this node's catalog. An older
// copy of the output directory reuses revisions and codes, so a code that this node lacks may later get another id.
func (s *gatewaySession) checkProductCodes() error {
	active, hello := s.node.active.Load(), s.hello.Load()
	count := uint64(hello.GetProductCount())
	if count < uint64(len(active.productDigests)) && active.productDigests[count] == hello.GetProductDigest() {
		return nil
	}
	return status.Errorf(codes.FailedPrecondition, "the gateway's chain revision %d has other category codes than "+
		"revision %d of aggregator %s; run storesum cluster apply or, after a restore, see docs/backup.md",
		hello.GetHello(), active.catalog.Revision, s.node.GetID())
}
