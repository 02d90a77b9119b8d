package estimate

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/storesum/storesum/client/model"
)

// The category has a cell of 500 cents in both hours, and a coupon of 100 cents without an hour.
func TestHourlyEstimatesIncludeANegativeRemainder(t *testing.T) {
	store := &fakeStore{hourCount: 2, milkCents: 900}
	daily := store.buildResult(model.Query{GroupBy: []string{model.DimensionStore, model.DimensionDay}})
	hourly := store.buildResult(model.Query{GroupBy: []string{model.DimensionStore, model.DimensionHour}})
	var cents int64
	for _, hour := range prorateDay(daily, hourly, hourly) {
		cents += hour.EstimatedSalesCents
	}
	if cents != store.milkCents {
		t.Errorf("the hours sum to %d cents, expected %d", cents, store.milkCents)
	}
}

func appendRow(result *model.Result, store, hour string, cents int64) {
	if result.RowCount == 0 {
		result.Measures = []model.MeasureColumn{{Name: model.MeasureSalesCents}}
		result.Dimensions = []model.DimensionColumn{
			{Name: model.DimensionStore}, {Name: model.DimensionDay}, {Name: model.DimensionHour},
		}
	}
	for index, label := range []string{store, testDate, hour} {
		column := &result.Dimensions[index]
		column.Labels, column.Codes = append(column.Labels, label), append(column.Codes, uint32(result.RowCount))
	}
	result.Measures[0].Values, result.RowCount = append(result.Measures[0].Values, cents), result.RowCount+1
}

// A store has a cell of the category in some, all or none of its hours, or has no hour. Any amount can be negative.
func TestHourlyEstimatesNeverExceedTheDailyFigure(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 0))
		daily, hourly, totals := &model.Result{}, &model.Result{From: testDate}, &model.Result{}
		var dailyCents, estimatedCents int64
		hasPositiveRemainder := false
		for storeIndex := range 1 + random.IntN(3) {
			store, cents := strconv.Itoa(storeIndex), random.Int64N(400)-300
			hasPositiveRemainder = hasPositiveRemainder || cents > 0
			for hour := range random.IntN(4) {
				appendRow(totals, store, strconv.Itoa(hour), random.Int64N(2000)-200)
				if random.IntN(3) > 0 {
					cellCents := random.Int64N(600) - 100
					appendRow(hourly, store, strconv.Itoa(hour), cellCents)
					cents += cellCents
				}
			}
			appendRow(daily, store, "", cents)
			dailyCents += cents
		}
		hours := prorateDay(daily, hourly, totals)
		for _, hour := range hours {
			estimatedCents += hour.EstimatedSalesCents
		}
		if len(hours) > 0 && (estimatedCents > dailyCents || estimatedCents < dailyCents && !hasPositiveRemainder) {
			t.Fatalf("seed %d: the hours sum to %d cents, and the daily figure is %d", seed, estimatedCents, dailyCents)
		}
	}
}
