package layout

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// Scope holds the stores and the days that a query reads. Its coverage depends on no other part of the query.
type Scope struct {
	Selection   *Selection
	First, Last cell.Day
	// Ranges holds the days from First to Last, and then each range that they are compared with.
	Ranges              []cell.DayRange
	RefundsByReturnDate bool
}

// NewScope returns the scope of spec, whose comparisons look back by offsets.
func (l *Layout) NewScope(spec *querypb.Spec, offsets []cell.Day) Scope {
	first, last := cell.Day(spec.FirstDay), cell.Day(spec.LastDay)
	ranges := append(make([]cell.DayRange, 0, 1+len(offsets)), cell.DayRange{First: first, Last: last})
	for _, offset := range offsets {
		ranges = append(ranges, cell.DayRange{First: first - offset, Last: last - offset})
	}
	return Scope{l.getSelection(spec), first, last, ranges, spec.RefundsByReturnDate}
}

// getSelection returns the selection of spec. Those of a list, a group or an attribute mostly serve the other queries
// of one batch. They have a cache of their own, so that they do not evict those of the chain and its regions.
func (l *Layout) getSelection(spec *querypb.Spec) *Selection {
	key, _ := proto.Marshal(&querypb.Spec{ // The strings are names from the catalog, which always encode.
		Dimensions: spec.Dimensions & uint32(StoreDimensions|calendarDimensions), Regions: spec.Regions, Stores: spec.Stores,
		StoreGroups: spec.StoreGroups, AttributeFilters: spec.AttributeFilters, GroupedAttributes: spec.GroupedAttributes,
	})
	cache := &l.regionSelections
	if len(spec.Stores)+len(spec.StoreGroups)+len(spec.AttributeFilters) > 0 || len(spec.Regions) > 1 {
		cache = &l.customSelections
	}
	return cache.GetValue(key, func() (stores *Selection, byteCount int) {
		const shardBytes, memberBytes = 640, 84
		stores = l.buildSelection(l.listSelectedStores(spec), spec)
		for _, shard := range stores.Shards {
			byteCount += shardBytes + memberBytes*len(shard.Members) + 2*len(shard.positions)
		}
		return stores, byteCount + 8*len(stores.StoreSet)
	})
}

// HasSameScope reports whether both have the same stores, ranges and refund basis, and so the same coverage.
func (s *Scope) HasSameScope(other *Scope) bool {
	return slices.Equal(s.Ranges, other.Ranges) && s.RefundsByReturnDate == other.RefundsByReturnDate &&
		(s.Selection == other.Selection || slices.Equal(s.Selection.StoreSet, other.Selection.StoreSet))
}
