package query

import (
	"context"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/chain"
)

// VisibleStores is the part of the chain that a caller may see. The zero value is the whole chain.
type VisibleStores struct {
	// Key differs between two parts that have different stores under one catalog.
	Key      uint64
	HasStore func(*chain.Store) bool
}

type visibleStoresKey struct{}

// WithVisibleStores returns a context for a caller who may see only some stores. Its queries take today from their
// calendars, and the time from the aggregator's clock alone: the median would show the others' outages. A
// median of the visible stores would let a small region's wrong clock set the time, whereas a slow aggregator only
// makes answers partial.
func WithVisibleStores(ctx context.Context, visible VisibleStores) context.Context {
	return context.WithValue(ctx, visibleStoresKey{}, visible)
}

// getChainTime uses the batch's cuts or, until those are confirmed, the reader's current ones.
func (r *batchRun) getChainTime() coverage.ChainTime {
	switch {
	case r.visible.HasStore != nil:
		return coverage.NewClockOnlyTime(r.now)
	case r.cuts.Status != nil:
		return r.cuts.Status.GetTime(r.now)
	}
	return r.reader.GetSnapshot().GetStatus(r.revision.tracker).GetTime(r.now)
}
