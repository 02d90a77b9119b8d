package estimate

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
)

const testDate = "2027-01-07"

var milkRequest = &model.EstimateRequest{From: testDate, Filter: model.Filter{Category: []string{"milk"}}}

// fakeStore answers for a store A that sells 500 cents in each of hourCount hours, and milkCents without an hour.
type fakeStore struct {
	hourCount int
	milkCents int64
	// isUnavailable is called with the number of each batch, from 1.
	isUnavailable func(batchNumber int) bool
	batchCount    int
}

func (s *fakeStore) executeBatch(queries []model.Query) (*query.Batch, error) {
	s.batchCount++
	batch := &query.Batch{
		Directory: model.NewDirectory([]string{"A"}, []uint32{0}), ListWithheldDays: func() []model.Gap { return nil },
		Stores: model.StoreSet{1}, Versions: []uint64{uint64(s.batchCount)},
	}
	isUnavailable := s.isUnavailable != nil && s.isUnavailable(s.batchCount)
	if isUnavailable {
		batch.Stores, batch.Versions, batch.Unavailable = nil, nil, model.StoreSet{1}
	}
	for _, q := range queries {
		result := s.buildResult(q)
		if isUnavailable {
			result.Status, result.RowCount = model.StatusPartial, 0
		}
		batch.Results = append(batch.Results, result)
	}
	return batch, nil
}

func (s *fakeStore) buildResult(q model.Query) *model.Result {
	values, isHourly := []int64{s.milkCents}, slices.Contains(q.GroupBy, model.DimensionHour)
	if isHourly && q.Filter.Category != nil {
		values = nil
	} else if isHourly {
		values = slices.Repeat([]int64{500}, s.hourCount)
	}
	result := &model.Result{
		Status: model.StatusComplete, From: testDate, To: testDate, RowCount: len(values),
		Measures: []model.MeasureColumn{{Name: model.MeasureSalesCents, Values: values}},
		Coverage: model.Coverage{HasEnded: true},
	}
	for _, name := range q.GroupBy {
		column := model.DimensionColumn{Name: name}
		for index := range uint32(len(values)) {
			hour := fmt.Sprintf("%sT%02d", testDate, index)
			labels := map[string]string{"store": "A", "category": "milk", "day": testDate, "hour": hour}
			column.Labels, column.Codes = append(column.Labels, labels[name]), append(column.Codes, index)
		}
		result.Dimensions = append(result.Dimensions, column)
	}
	return result
}

func TestHourlyEstimatesSumToTheDailyFigure(t *testing.T) {
	for hourCount := 1; hourCount <= 24; hourCount++ {
		for milkCents := int64(-30); milkCents <= 30; milkCents++ {
			reply, err := EstimateHourlySales((&fakeStore{hourCount: hourCount, milkCents: milkCents}).executeBatch, milkRequest)
			if err != nil {
				t.Fatal(err)
			}
			var sum int64
			for _, hour := range reply.Hours {
				sum += hour.EstimatedSalesCents
			}
			if sum != milkCents {
				t.Fatalf("%d hours sum to %d cents, expected %d", hourCount, sum, milkCents)
			}
		}
	}
}

// The store is unavailable in each subset of the first batches. A reply has its figures or names it.
func TestEstimatesStateTheCoverageOfTheirFigures(t *testing.T) {
	for outages := range 1 << 3 {
		store := &fakeStore{hourCount: 4, milkCents: 400, isUnavailable: func(n int) bool { return outages>>(n-1)&1 != 0 }}
		checkBasis := func(basis model.EstimateBasis, hasFigures bool) {
			t.Helper()
			expected := fmt.Sprintf("complete [] map[A:%d]", store.batchCount)
			if !hasFigures {
				expected = "partial [A] map[]"
			}
			if actual := fmt.Sprintf("%s %v %v", basis.Status, basis.Coverage.Unavailable, basis.Versions); actual != expected {
				t.Errorf("with the outages %03b, the basis is %s, expected %s", outages, actual, expected)
			}
			store.batchCount = 0
		}
		hourly, err := EstimateHourlySales(store.executeBatch, milkRequest)
		if err != nil {
			t.Fatal(err)
		}
		checkBasis(hourly.EstimateBasis, len(hourly.Hours) == 4)
		stockOuts, err := ListStockOuts(store.executeBatch, milkRequest, minShoppers)
		if err != nil {
			t.Fatal(err)
		}
		checkBasis(stockOuts.EstimateBasis, stockOuts.CheckedStoreCount == 1)
	}
}
