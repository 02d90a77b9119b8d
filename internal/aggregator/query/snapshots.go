package query

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// minClassSize is the number of stores from which their sum is worth a row of its own.
const minClassSize = 4

// buildSchema returns the schema of a shard's sums. It needs every other field of the layout.
func (l *layout) buildSchema(codes []chain.StoreCode) *sums.Schema {
	schema := &sums.Schema{Columns: l.columns, LateWindow: l.catalog.GetLateWindow()}
	var all sums.Bitmap
	for index, code := range codes {
		schema.Stores = append(schema.Stores, &l.catalog.Stores[code])
		schema.Calendars = append(schema.Calendars, l.storeLayouts[code].calendar)
		all.Add(index)
	}
	classes := []sums.Bitmap{all}
	// splitClasses divides each class by the values of getCode, unless that would make too many.
	splitClasses := func(getCode func(chain.StoreCode) uint32) {
		var parts []sums.Bitmap
		for _, class := range classes {
			byValue := map[uint32]sums.Bitmap{}
			for index := range class.IterateStores {
				part := byValue[getCode(codes[index])]
				part.Add(index)
				byValue[getCode(codes[index])] = part
			}
			for _, value := range slices.Sorted(maps.Keys(byValue)) {
				parts = append(parts, byValue[value])
			}
		}
		parts = slices.DeleteFunc(parts, func(part sums.Bitmap) bool { return part.Count() < minClassSize })
		if len(parts) > len(classes) && len(parts) <= sums.MaxClasses {
			classes, schema.Classes = parts, parts
		}
	}
	splitClasses(func(code chain.StoreCode) uint32 { return uint32(l.catalog.Stores[code].Region) })
	// An attribute with few values has large classes, which save the most.
	compareAttributes := func(a, b string) int {
		return cmp.Or(len(l.attributes[a].labels)-len(l.attributes[b].labels), cmp.Compare(a, b))
	}
	for _, name := range slices.SortedFunc(maps.Keys(l.attributes), compareAttributes) {
		splitClasses(func(code chain.StoreCode) uint32 { return l.attributes[name].ranks[code] })
	}
	return schema
}

// hasSameStores reports whether snapshot exists and has the stores that the layout gives its shard.
func (l *layout) hasSameStores(shard chain.ShardCode, snapshot *storage.ShardSnapshot) bool {
	return snapshot != nil && len(snapshot.GetStoreCodes()) == len(l.shards[shard].stores)
}

// advanceShard moves a shard's sums to its newest snapshot of storage, unless l is not the node's layout.
func (c *Coordinator) advanceShard(l *layout, shard chain.ShardCode) *sums.Snapshot {
	return c.sums.GetShard(shard).Advance(func() (*storage.ShardSnapshot, *sums.Schema) {
		snapshot := c.node.GetSnapshot(shard)
		if !l.hasSameStores(shard, snapshot) || c.node.GetCatalog() != l.catalog {
			return nil, nil
		}
		return snapshot, l.shards[shard].schema
	}, !c.node.IsReady())
}

// takeScanSnapshot returns the shard's current sums. After a read barrier they are as new as it requires, because
// AdvanceSums ends each publication.
func (c *Coordinator) takeScanSnapshot(l *layout, shard chain.ShardCode) (reportedStatus, error) {
	conflicts, schema := c.node.GetConflicts(), l.shards[shard].schema
	snapshot := c.sums.GetShard(shard).GetSnapshot()
	if snapshot == nil || snapshot.Schema != schema {
		snapshot = c.advanceShard(l, shard)
	}
	// While storage has the stores of another catalog, the sums of this one do not advance.
	if snapshot == nil || snapshot.Schema != schema || !l.hasSameStores(shard, c.node.GetSnapshot(shard)) {
		return reportedStatus{}, errRevisionMismatch
	}
	for code, days := range *conflicts { // No summary has these gaps yet.
		if index, isInShard := slices.BinarySearch(snapshot.Cells.GetStoreCodes(), code); isInShard {
			gap := &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY}
			snapshot = snapshot.CopyWithGap(index, gap)
		}
	}
	return reportedStatus{shard, c.node.GetID(), l.getLocalStatus(shard, snapshot.Cells, conflicts), snapshot}, nil
}

// takeScanSnapshots returns the current sums of shards, without a read barrier.
func (x *execution) takeScanSnapshots(shards []chain.ShardCode) (result *partial, err error) {
	result = &partial{statuses: make([]reportedStatus, len(shards))}
	for index := 0; index < len(shards) && err == nil; index++ {
		result.statuses[index], err = x.takeScanSnapshot(x.layout, shards[index])
	}
	return result, err
}

// awaitBases waits for the sums that the jobs read and that are still being built, as after a start.
func (x *execution) awaitBases(ctx context.Context, snapshots *partial) error {
	for _, j := range x.jobs {
		for _, days := range j.plan.listRanges() {
			for _, status := range snapshots.statuses {
				if j.plan.selection.findShard(status.shard) == nil {
					continue
				}
				if err := status.snapshot.AwaitBases(ctx, days); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
