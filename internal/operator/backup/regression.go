package backup

import (
	"errors"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// errRegressed means that a delta has replaced sales of the previous backup. A join cannot be undone, so the backup
// starts again without that store.
var errRegressed = errors.New("the aggregators have fewer sales of a day than the previous backup")

func (c *copier) getSnapshot(store chain.StoreCode) *storage.ShardSnapshot {
	return c.db.GetSnapshot(c.nodes.catalog.Stores[store].Shard)
}

// lowersFootfall reports whether delta, which is published since before, has left a day in a gap with less footfall.
// Within one history, a day's footfall falls only with control totals that end its gap.
func (c *copier) lowersFootfall(delta *wire.Delta, before *storage.ShardSnapshot) bool {
	index := slices.Index(before.GetStoreCodes(), delta.Store)
	return slices.ContainsFunc(delta.Blocks, func(block *wire.Block) bool {
		day := cell.Day(block.Day)
		if !slices.ContainsFunc(delta.Summary.Gaps, func(gap *wire.Gap) bool { return crdt.ToDayRange(gap).Contains(day) }) {
			return false
		}
		previous, err := before.SumCells(index, day, day) // It fails for a damaged copy, which has nothing to keep.
		if err != nil || previous[cell.Footfall] == 0 {
			return false
		}
		current, err := c.getSnapshot(delta.Store).SumCells(index, day, day)
		return err == nil && current[cell.Footfall] < previous[cell.Footfall]
	})
}
