package coverage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// addOverdueStores adds the stores of model.Caveats.Overdue.
func (b *coverageBuilder) addOverdueStores(stores *layout.ShardSelection, status *Status) {
	// Raw data is deleted a day at a time, so a refund can still be linked to a sale of the day before the window.
	revisableSeconds := int64(b.layout.Catalog.CorrectionWindowDays+1) * cell.SecondsPerDay
	shard := &b.layout.Shards[stores.Code]
	for _, c := range status.getCohorts().released {
		released := b.now.getPlausibleRelease(c.value)
		if released >= b.lastOverdueEnd || released-revisableSeconds >= b.lastRangeEnd {
			continue
		}
		for index, part := range shard.IterateSchedules(c.stores, stores.All) {
			store := &b.layout.StoreLayouts[shard.Stores[index]]
			zone := &b.zones[store.Calendar.Index]
			isRevisable := func(times layout.TimeRange) bool {
				return max(times.Start, store.OpenedAt, released-revisableSeconds) < min(times.End, released)
			}
			_, isBehind := b.findProgress(shard.Stores[index], released)
			if !isBehind && released < min(zone.overdueEnd, store.ClosedAt) && slices.ContainsFunc(zone.ranges, isRevisable) {
				b.overdue.addStores(stores, part)
			}
		}
	}
}
