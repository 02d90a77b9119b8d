package cell

import (
	"encoding/hex"
	"math"
	"slices"
	"testing"
)

var sampleCells = []Cell{
	{
		Key{Day: 20000, Slot: 14, Product: 3},
		Values{SalesCents: 69800, Units: 200, Baskets: 12, Shoppers: 11, Footfall: 30},
	},
	{Key{Day: 20000, Slot: 14, Product: 4}, Values{}},
	{Key{Day: 20000, Slot: NoSlot, Span: 2}, Values{SalesCents: -5, Shoppers: 10, RefundCents: 349, RefundUnits: 1}},
}

func TestRowFormatAndDigestAreStable(t *testing.T) {
	const expectedRows, expectedDigest = "8380384fd0c208900318163c0000fbff8711390914ba0502", uint64(0x470833404db58098)
	encoded := AppendRows(nil, sampleCells)
	rows, digest := hex.EncodeToString(encoded), SumHashes(sampleCells)
	if rows != expectedRows || digest != expectedDigest {
		t.Errorf("rows = %s, digest = %#x", rows, digest)
	}
	if decoded, err := DecodeRows(nil, 20000, encoded); err != nil || !slices.Equal(decoded, sampleCells) {
		t.Errorf("decoded %v, error %v", decoded, err)
	}
}

func TestHashDependsOnEveryBit(t *testing.T) {
	original := sampleCells[0]
	for measure := range MeasureCount {
		for bit := range 64 {
			changed := original
			changed.Values[measure] ^= 1 << bit
			if changed.Hash() == original.Hash() {
				t.Errorf("bit %d of measure %d does not change the hash", bit, measure)
			}
		}
	}
}

func TestValidateRejectsInvalidCells(t *testing.T) {
	rules, valid := Rules{MinShoppers: 10, ProductLimit: 100}, Values{SalesCents: 1, Shoppers: 10}
	if err := rules.Validate(sampleCells); err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]Cell{
		"9 shoppers":              {Key{}, Values{SalesCents: 1, Shoppers: 9}},
		"no shoppers":             {Key{}, Values{RefundCents: 1}},
		"overflow":                {Key{}, Values{SalesCents: math.MaxInt64, Shoppers: 10}},
		"underflow":               {Key{}, Values{Units: math.MinInt64, Shoppers: 10}},
		"unknown product":         {Key{Product: 100}, valid},
		"unknown slot":            {Key{Slot: NoSlot + 1}, valid},
		"unknown view":            {Key{View: ViewRefundsPaid + 1, Slot: NoSlot}, valid},
		"hourly span":             {Key{Span: 1}, valid},
		"span with category":      {Key{Slot: NoSlot, Product: 1}, valid},
		"span past MaxDay":        {Key{Day: MaxDay, Span: 1, Slot: NoSlot}, valid},
		"exclusive rest of store": {Key{View: ViewBreakdownIn, Slot: NoSlot}, Values{ExclusiveSales: 1, Shoppers: 10}},
		"breakdown with footfall": {Key{View: ViewBreakdownIn, Slot: NoSlot}, Values{Footfall: 1, Shoppers: 10}},
	} {
		if rules.Validate([]Cell{c}) == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func FuzzDecodeRows(f *testing.F) {
	f.Add(AppendRows(nil, sampleCells))
	f.Fuzz(func(t *testing.T, input []byte) {
		cells, err := DecodeRows(nil, 7, input)
		if err != nil {
			return
		}
		again, err := DecodeRows(nil, 7, AppendRows(nil, cells))
		if err != nil || !slices.Equal(again, cells) || !slices.IsSortedFunc(cells, Compare) {
			t.Errorf("cells %v decoded again as %v, error %v", cells, again, err)
		}
	})
}

func BenchmarkDecodeRows(b *testing.B) {
	cells := slices.Repeat(sampleCells[:1], 500)
	for index := range cells {
		cells[index].Product = Product(index)
	}
	input := AppendRows(nil, cells)
	for b.Loop() {
		if _, err := DecodeRows(cells[:0], cells[0].Day, input); err != nil {
			b.Fatal(err)
		}
	}
}
