package model

import (
	"math"
	"reflect"
	"testing"
)

func encodeChanges(page *Changes) []byte {
	output := AppendChangesHeader(nil, *page, len(page.StoreDays))
	for index := range page.StoreDays {
		output = AppendStoreDay(output, &page.StoreDays[index])
	}
	return output
}

func buildExampleChanges() *Changes {
	rows := []CategoryRow{
		{Amounts: Amounts{SalesCents: math.MinInt64, Units: 1}},
		{CategoryKey: math.MaxUint16, MayLackFolded: true, Amounts: Amounts{RefundUnits: math.MaxInt64}},
	}
	return &Changes{Cursor: "next", HasMore: true, Unavailable: []string{"S3"}, StoreDays: []StoreDay{
		{Store: "S1", Day: "2025-01-01", IsDeleted: true},
		{
			Store: "S2", Day: "2025-01-02", Version: math.MaxUint64, IsExact: true, Signals: []string{SignalBehind},
			Amounts: Amounts{1, 2, 3, 4}, Footfall: 5, RefundPaidCents: 6, RefundPaidUnits: 7,
			Hours:      []StoreHour{{"2025-01-02T09", "2025-01-02T14:00:00Z", Amounts{8, 9, 10, 11}, 12, rows}, {}},
			Categories: rows[:1], WeekAdjustments: rows[1:],
		},
	}}
}

func TestOnlyAWholePageOfChangesDecodes(t *testing.T) {
	expected := buildExampleChanges()
	data := encodeChanges(expected)
	if page, err := DecodeChanges(data); err != nil || !reflect.DeepEqual(page, expected) {
		t.Fatalf("the page is %+v with error %v, expected %+v", page, err, expected)
	}
	for length := range data {
		if _, err := DecodeChanges(data[:length]); err == nil {
			t.Errorf("the first %d of %d bytes decode, expected an error", length, len(data))
		}
	}
}

func FuzzDecodeChanges(f *testing.F) {
	f.Add(encodeChanges(buildExampleChanges()))
	f.Add(encodeChanges(&Changes{Dimensions: &Dimensions{Stores: []StoreDimension{{Store: "S1"}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := DecodeChanges(data)
		if err != nil {
			return
		}
		again, err := DecodeChanges(encodeChanges(page))
		if err != nil || again.Cursor != page.Cursor || !reflect.DeepEqual(again.StoreDays, page.StoreDays) {
			t.Fatalf("the page after a round trip is %+v with error %v, expected %+v", again, err, page)
		}
	})
}
