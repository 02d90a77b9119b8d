package query

import (
	"context"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/chain"
)

// ListChainStatuses returns a recent status for each shard of the returned catalog, or nil where none is known.
func (c *Coordinator) ListChainStatuses(ctx context.Context) (*chain.Catalog, []*coverage.Status) {
	r := c.newBatchRun(nil, nil)
	r.statuses = r.revision.indexStatuses(nil)
	return r.revision.Catalog, r.listChainStatuses(ctx)
}
