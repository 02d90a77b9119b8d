package cohort

import (
	"math"
	"reflect"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const testDay cell.Day = 20_000

func buildRow(column sums.Column, values block.Values) (row sums.RowChange) {
	row.AppendColumn(column, &values)
	return row
}

func encodeRow(column sums.Column, values block.Values) sums.EncodedRow {
	var sum sums.RowSum
	sum.SetColumnCount(int(column) + 1)
	sum.Add(buildRow(column, values), 1)
	return sum.AppendEncoded(nil)
}

// buildTestSection returns a section, and the encoding of changes whose merge it is.
func buildTestSection() (*section, []byte) {
	_, scope := listPresets(&chain.Catalog{}, testDay)
	missing := sums.SourceID{Offset: 7, Kind: sums.Missing, IsEarlier: true}
	s := &section{
		stamp: stamp{
			stores: storeDigest{3, math.MaxUint64}, revision: 9, excluded: []chain.StoreCode{4, 700}, firstHourlyDay: 5,
			expiredEnd: 4, unfinishedDays: []cell.DayRange{{First: testDay - 1, Last: testDay}},
		},
		shard: 2, scope: scope, baseStores: storeDigest{2, 1}, affectsChainTime: true, columnCount: 70,
		columns: [...]columnDigest{{5, [...]uint64{1, 2}, true}, {6, [...]uint64{3, 4}, false}},
		classes: [][]chain.StoreCode{{1, 2}, {0}},
		sources: []sourceChanges{
			{sums.SourceID{}, []change{{1, testDay, 10, false, encodeRow(69, block.Values{1 << 40, 0, -3})}}},
			{missing, []change{
				{0, testDay, 10, true, encodeRow(0, block.Values{7: -8})}, {1, testDay, 10, true, encodeRow(1, block.Values{-2})},
			}},
		},
	}
	return s, appendRows(s.appendHeader(nil), []sums.Change{
		{Source: missing, Class: 1, Day: testDay, Slot: 10, IsOnlyHourly: true, Sign: -1, Row: buildRow(1, block.Values{2})},
		{Class: 1, Day: testDay, Slot: 10, Sign: 1, Row: buildRow(69, block.Values{1<<40 - 5, 1})},
		{Source: missing, Day: testDay, Slot: 10, IsOnlyHourly: true, Sign: 1, Row: buildRow(0, block.Values{7: -8})},
		{Class: 1, Day: testDay, Slot: 10, Sign: -1, Row: buildRow(69, block.Values{-5, 1, 3})},
		{Day: testDay - 3, Sign: 1, Row: buildRow(3, block.Values{6})},
		{Day: testDay - 3, Sign: -1, Row: buildRow(3, block.Values{6})},
	}, s.columnCount, 1)
}

func TestSectionHasTheMergedChanges(t *testing.T) {
	expected, encoded := buildTestSection()
	actual, _, err := decodeSection(expected.shard, encoded)
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("got %+v and error %v, expected %+v", actual, err, expected)
	}
	for length := range encoded {
		if _, _, err := decodeSection(0, encoded[:length]); err == nil {
			t.Errorf("the first %d of %d bytes were accepted", length, len(encoded))
		}
	}
}

// A view can apply and subtract whatever decodeSection accepts.
func FuzzDecodeSection(f *testing.F) {
	_, encoded := buildTestSection()
	f.Add(encoded)
	c := newTestCatalog(f, 3)
	s := newShape(c, testDay)
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, byteCount, err := decodeSection(0, data)
		if err != nil {
			return
		}
		if byteCount > 64*len(data) {
			t.Fatalf("%d bytes take %d in memory", len(data), byteCount)
		}
		v := newView(s, nil, nil)
		decoded.catalog = c
		v.setShard(0, testCut(1), decoded.stamp)
		v.addSection(decoded)
		v.applyAllMoves()
	})
}
