package export_test

import (
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/chain"
)

func TestRowOfAnEndedDayIsCompleteBeforeTheRangeEndsElsewhere(t *testing.T) {
	e := buildReadableExample()
	e.query = &model.Query{GroupBy: []string{"store"}}
	e.catalog.Stores = append(e.catalog.Stores,
		chain.Store{Named: chain.Named{ID: "S1"}, Code: 1, Calendar: calendar.Calendar{{TimeZone: "America/Los_Angeles"}}})
	ids := []string{"S0", "S1"}
	e.result = &model.Result{
		Status: model.StatusPartial, From: "2027-01-07", To: "2027-01-07", RowCount: 2,
		Dimensions: []model.DimensionColumn{{Name: "store", Labels: ids, Codes: []uint32{0, 1}}},
		Measures:   []model.MeasureColumn{{Name: "sales_cents", Values: []int64{100, 200}}},
		Directory:  model.NewDirectory(ids, []uint32{0, 0}), Versions: []model.VersionSegment{{Packed: []byte{1, 1}}},
		Coverage: model.Coverage{Through: time.Date(2027, 1, 8, 3, 0, 0, 0, time.UTC)},
	}
	e.requireCSV(t, "S0,1.00,partial,All received,complete", "S1,2.00,partial,Range not ended,partial")
}
