package query

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/chain"
)

// ConfirmedCuts is the state of some shards from which one request may answer.
type ConfirmedCuts struct {
	Catalog *chain.Catalog
	// Status also has the other shards, at cuts that may be older than an earlier answer.
	Status *coverage.ChainStatus
	// IDs is indexed by shard. It is zero for the other shards, and for those without a quorum.
	IDs []cut.ID
	// Unavailable has the stores of the shards that an answer must omit.
	Unavailable model.StoreSet
}

// GetCutData returns the data that the node's cuts move.
func (c *Coordinator) GetCutData() cut.Data { return c.reader }

// ConfirmCuts waits for the next shared round of probes, and returns the cuts of shards under the current catalog.
func (c *Coordinator) ConfirmCuts(ctx context.Context, shards []chain.ShardCode) (ConfirmedCuts, error) {
	return c.confirmCuts(ctx, c.getRevision(), shards, func() {})
}

// confirmCuts calls pin while the reader's data is that of the result. pin must be quick.
func (c *Coordinator) confirmCuts(
	ctx context.Context, l *revisionState, shards []chain.ShardCode, pin func(),
) (ConfirmedCuts, error) {
	cuts, start := ConfirmedCuts{Catalog: l.Catalog, IDs: make([]cut.ID, len(l.Shards))}, time.Now()
	var snapshot *reader.Snapshot
	var unready []chain.StoreCode
	err := c.node.AwaitCuts(ctx, l.Catalog.Placement.Number, shards, func(verdicts []cut.Verdict) {
		snapshot = c.reader.GetSnapshot()
		for index, verdict := range verdicts {
			if verdict.Cut != nil {
				cuts.IDs[shards[index]], unready = verdict.Cut.ID, append(unready, verdict.ListUnready()...)
			}
		}
		pin()
	})
	c.metrics.confirmationDuration.Observe(time.Since(start).Seconds())
	switch {
	case ctx.Err() != nil:
		return cuts, ctx.Err()
	case err != nil || c.node.GetCatalog() != l.Catalog:
		return cuts, errors.Join(errRevisionMismatch, err)
	}
	cuts.Status = snapshot.GetStatus(l.tracker)
	for _, code := range unready {
		cuts.Unavailable.Add(code)
	}
	for _, shard := range shards {
		if id := cuts.IDs[shard]; id == (cut.ID{}) {
			cuts.Unavailable.AddAll(l.Shards[shard].StoreSet)
		} else if id != cuts.Status.Cuts[shard] {
			panic(fmt.Sprintf("the reader's data of shard %d is not that of its verdict", shard))
		}
	}
	for _, code := range cuts.Status.Unavailable {
		if cuts.IDs[l.StoreLayouts[code].Shard] != (cut.ID{}) {
			cuts.Unavailable.Add(code)
		}
	}
	return cuts, nil
}

// AwaitOwnedCut returns this replica's data of one cut under the current catalog.
func (c *Coordinator) AwaitOwnedCut(ctx context.Context, shard chain.ShardCode, id cut.ID) (*reader.OwnedCut, error) {
	return c.reader.AwaitCut(ctx, c.getRevision().Layout, shard, id)
}
