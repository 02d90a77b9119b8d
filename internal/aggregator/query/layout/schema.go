package layout

import (
	"cmp"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// minClassSize is the number of stores from which their sum is worth a row of its own.
const minClassSize = 4

// buildSchema returns the schema of a shard's sums. It needs every other field of the layout.
func (l *Layout) buildSchema(codes []chain.StoreCode) *sums.Schema {
	schema := &sums.Schema{
		Columns: l.Columns, LateWindow: l.Catalog.GetLateWindow(),
		HourlyRetentionDays: cell.Day(l.Catalog.HourlyRetentionDays), FirstRetainedDay: l.Catalog.FirstRetainedDay,
	}
	var all sums.Bitmap
	for index, code := range codes {
		schema.Stores = append(schema.Stores, &l.Catalog.Stores[code])
		schema.Calendars = append(schema.Calendars, l.StoreLayouts[code].Calendar)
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
	splitClasses(func(code chain.StoreCode) uint32 { return uint32(l.Catalog.Stores[code].Region) })
	for _, name := range l.sortAttributes() {
		splitClasses(func(code chain.StoreCode) uint32 { return l.Attributes[name].Ranks[code] })
	}
	return schema
}

// sortAttributes returns their names, ascending by the number of values. The sums of larger sets save more.
func (l *Layout) sortAttributes() []string {
	return slices.SortedFunc(maps.Keys(l.Attributes), func(a, b string) int {
		return cmp.Or(len(l.Attributes[a].Labels)-len(l.Attributes[b].Labels), cmp.Compare(a, b))
	})
}

// HasSameStores reports whether snapshot exists and has the stores that the layout gives its shard.
func (l *Layout) HasSameStores(shard chain.ShardCode, snapshot *storage.ShardSnapshot) bool {
	return snapshot != nil && len(snapshot.GetStoreCodes()) == len(l.Shards[shard].Stores)
}
