package storage

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
)

// bookedCells holds the values of one store's cells by the day on which they are booked, and their key without a span.
type bookedCells map[cell.Key]cell.Values

func (b bookedCells) addValues(key cell.Key, values *cell.Values) {
	key.Day, key.Span = key.LastDay(), 0
	sum := b[key]
	sum.Add(values)
	b[key] = sum
	if sum.IsEmpty() {
		delete(b, key)
	}
}

// readBookedCells returns the cells that VisitBlocks gives. An expired day has no slots, and no shoppers.
func readBookedCells(snapshot *ShardSnapshot, storeIndex int, first, last cell.Day) (bookedCells, error) {
	cells := bookedCells{}
	for day := first; day <= last; day++ {
		err := snapshot.VisitBlocks(storeIndex, day, func(b *block.Block) error {
			rows, err := new(block.Codec).Decode(nil, b)
			for _, row := range rows {
				if key := row.Key.ToCellKey(day); key.Span == 0 {
					cells.addValues(key, row.Values.GetCellValues())
				}
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return cells, nil
}

// sumExpiredHours moves the hourly cells of expired days to cell.NoSlot.
func (b bookedCells) sumExpiredHours(snapshot *ShardSnapshot) bookedCells {
	result := bookedCells{}
	for key, values := range b {
		if _, isExpired := snapshot.FindExpiredDay(key.Day, key.Day); isExpired {
			key.Slot, values[cell.Shoppers] = cell.NoSlot, 0
		}
		result.addValues(key, &values)
	}
	return result
}

// checkScans compares every scan method with the published cells. It returns the first scan error.
func (h *harness) checkScans(snapshot *ShardSnapshot, states []crdt.State, storeIndex int, first, last cell.Day) error {
	h.Helper()
	total, err := snapshot.SumCells(storeIndex, first, last)
	if err != nil {
		return err
	}
	var expectedSpans []SpanCell
	var expectedTotal cell.Values
	for index, store := range snapshot.GetStoreCodes() {
		expected, isSelected := bookedCells{}, storeIndex == AllStores || storeIndex == index
		for _, c := range states[store].ListCells() {
			if c.Span > 0 && c.LastDay() >= first && c.Day <= last {
				expectedSpans = append(expectedSpans, SpanCell{index, c})
			}
			if first <= c.LastDay() && c.LastDay() <= last && isSelected {
				expected.addValues(c.Key, &c.Values)
				if c.View == cell.ViewPartition {
					expectedTotal.Add(&c.Values)
				}
			}
		}
		if !isSelected || snapshot.IsHidden(index) {
			continue
		}
		actual, err := readBookedCells(snapshot, index, first, last)
		if err != nil {
			return err
		}
		if !maps.Equal(actual.sumExpiredHours(snapshot), expected.sumExpiredHours(snapshot)) {
			h.Fatalf("VisitBlocks gave %v for store %d, expected %v", actual, store, expected)
		}
	}
	expectedTotal[cell.Shoppers] = total[cell.Shoppers]
	if *total.GetCellValues() != expectedTotal {
		h.Fatalf("SumCells gave %v, expected %v", total, expectedTotal)
	}

	var spans, spanTotals []SpanCell
	err = errors.Join(snapshot.VisitSpanCells(first, last, false, func(span *SpanCell) { spans = append(spans, *span) }),
		snapshot.VisitSpanCells(first, last, true, func(span *SpanCell) { spanTotals = append(spanTotals, *span) }))
	if err != nil {
		return err
	}
	slices.SortFunc(spans, func(a, b SpanCell) int {
		return cmp.Or(a.StoreIndex-b.StoreIndex, cell.Compare(a.Cell, b.Cell))
	})
	if !slices.Equal(spans, expectedSpans) || !slices.Equal(addSpanTotals(nil, spanTotals), addSpanTotals(nil, spans)) {
		h.Fatalf("VisitSpanCells gave %v and the totals %v, expected %v", spans, spanTotals, expectedSpans)
	}
	for index, store := range snapshot.GetStoreCodes() {
		version, expected := snapshot.GetVersions()[index], states[store].Summary.GetVersion()
		if version != expected || snapshot.GetSummary(index).GetVersion() != expected {
			h.Fatalf("store %d has version %d, expected %d", store, version, expected)
		}
	}
	return nil
}

// checkRandomScans runs checkScans on one shard with random arguments.
func (h *harness) checkRandomScans(snapshot *ShardSnapshot, states []crdt.State) {
	h.Helper()
	storeIndex := AllStores
	if h.random.IntN(3) == 0 {
		storeIndex = h.random.IntN(len(snapshot.GetStoreCodes()))
	}
	first := testFirstDay + cell.Day(h.random.IntN(testDayCount))
	last := first + cell.Day(h.random.IntN(testDayCount))
	requireNoError(h, h.checkScans(snapshot, states, storeIndex, first, last))
}

// checkAllScans runs checkScans on all days of every store and shard.
func (h *harness) checkAllScans() (err error) {
	h.Helper()
	for shard := range chain.ShardCode(2) {
		snapshot := h.db.GetSnapshot(shard)
		for storeIndex := AllStores; storeIndex < len(snapshot.GetStoreCodes()); storeIndex++ {
			err = errors.Join(err, h.checkScans(snapshot, h.published, storeIndex, testFirstDay, testLastDay))
		}
	}
	return err
}
