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
	return Scope{l.GetSelection(NewSelectionKey(spec), spec), first, last, ranges, spec.RefundsByReturnDate}
}

// SelectionKey is equal for specs with the same Selection.
type SelectionKey []byte

// NewSelectionKey returns the key of spec.
func NewSelectionKey(spec *querypb.Spec) SelectionKey {
	key, _ := proto.Marshal(&querypb.Spec{ // The strings are names from the catalog, which always encode.
		Dimensions: spec.Dimensions & uint32(StoreDimensions|calendarDimensions), Regions: spec.Regions, Stores: spec.Stores,
		StoreGroups: spec.StoreGroups, AttributeFilters: spec.AttributeFilters, GroupedAttributes: spec.GroupedAttributes,
	})
	return key
}

// GetSelection returns the selection of spec, whose key is given. Those of a list of stores mostly serve the other
// queries of one batch. They have a cache of their own, so that they do not evict the large ones of the whole chain.
func (l *Layout) GetSelection(key SelectionKey, spec *querypb.Spec) *Selection {
	cache := &l.sharedSelections
	if len(spec.Stores) > 0 {
		cache = &l.listSelections
	}
	return cache.GetValue(key, func() (*Selection, int) {
		stores := l.buildSelection(l.listSelectedStores(spec), spec)
		return stores, stores.estimateBytes()
	})
}

// HasSameScope reports whether both have the same stores, ranges and refund basis, and so the same coverage.
func (s *Scope) HasSameScope(other *Scope) bool {
	return slices.Equal(s.Ranges, other.Ranges) && s.RefundsByReturnDate == other.RefundsByReturnDate &&
		s.Selection.HasSameStores(other.Selection)
}
