package export_test

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/chain"
)

// buildEmptyExample returns a complete result without a row.
func buildEmptyExample(filter model.Filter) readableExample {
	e := buildReadableExample()
	e.query = &model.Query{Filter: filter, Bounds: true}
	e.result.Status, e.result.IsExact, e.result.Coverage = model.StatusComplete, true, model.Coverage{HasEnded: true}
	e.result.Dimensions, e.result.RowCount, e.result.Measures = nil, 0, []model.MeasureColumn{{Name: "sales_cents"}}
	e.catalog.Departments = []chain.Department{{Named: chain.Named{ID: "dairy"}}, {Named: chain.Named{ID: "bakery"}}}
	return e
}

func TestFiltersThatExcludeEachOtherGiveNoZero(t *testing.T) {
	e := buildEmptyExample(model.Filter{Department: []string{"dairy"}, Category: []string{"milk", "kefir"}})
	e.requireCSV(t, "\n0.00,complete,All received,")
	e.catalog.Products[1].Department = 1
	e.requireCSV(t, "\n0.00,complete,All received; Another filter excludes category milk,")
	e.catalog.Products[2].Department = 1
	e.requireCSV(t, "\n,complete,No category matches all of the filters,")

	e = buildEmptyExample(model.Filter{Region: []string{"north"}, Store: []string{"S0", "moved"}})
	e.requireCSV(t, "\n0.00,complete,All received; Another filter excludes store moved,")
	e.result.Versions = nil
	e.requireCSV(t, "\n,complete,No store matches all of the filters,")
}

func TestRemovedStoreIsNotClosedOnItsTradingDays(t *testing.T) {
	e := buildEmptyExample(model.Filter{})
	e.catalog.Stores[0].Removed = true
	e.requireCSV(t, "\n0.00,complete,All received,")
}
