package estimate

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/knownbug"
)

// The category has a cell of 500 cents in both hours, and a coupon of 100 cents without an hour.
func TestHourlyEstimatesIncludeANegativeRemainder(t *testing.T) {
	if knownbug.ExpectFailure(t, `the hours sum to 1000 cents`) {
		return
	}
	store := &fakeStore{hourCount: 2, milkCents: 900}
	daily := store.buildResult(model.Query{GroupBy: []string{model.DimensionStore, model.DimensionDay}})
	hourly := store.buildResult(model.Query{GroupBy: []string{model.DimensionStore, model.DimensionHour}})
	var cents int64
	for _, hour := range prorateDay(daily, hourly, hourly) {
		cents += hour.EstimatedSalesCents
	}
	if cents > store.milkCents {
		t.Errorf("the hours sum to %d cents, expected at most %d", cents, store.milkCents)
	}
}
