package estimate

import (
	"maps"
	"math"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// maxOpenStorePercent is the share of stores that may have no breakdown yet, on a day that has an estimate.
const maxOpenStorePercent = 2

// EstimateHourlySales divides what each store sold of the selected products without an hourly cell among the hours in
// which they have none, in proportion to the store's sales of all products.
func EstimateHourlySales(execute ExecuteFunc, request *model.EstimateRequest) (*model.HourlyEstimates, error) {
	if len(request.Filter.Category) != 1 {
		return nil, refusal.New(refusal.Invalid, "filter.category has %d ids; expected 1", len(request.Filter.Category))
	}
	s, err := resolveRequest(execute, request, cell.DaysPerWeek)
	if err != nil {
		return nil, err
	}
	reply := &model.HourlyEstimates{Status: model.StatusComplete, Hours: []model.HourlyEstimate{}}
	for day := s.days.First; day <= s.days.Last; day++ {
		if err := s.appendDay(reply, cell.DayRange{First: day, Last: day}, request.Filter); err != nil {
			return nil, err
		}
	}
	return reply, nil
}

func (s *selection) appendDay(reply *model.HourlyEstimates, day cell.DayRange, filter model.Filter) error {
	daily, err := s.execute(buildQuery(day, filter, model.DimensionStore))
	if err != nil {
		return err
	}
	if daily.Status != model.StatusComplete {
		reply.Status = daily.Status
	}
	if !daily.Coverage.HasEnded || 100*daily.Coverage.Withholding.Count() > maxOpenStorePercent*len(s.stores) {
		return nil
	}
	hourly, err := s.execute(buildQuery(day, filter, model.DimensionStore, model.DimensionHour))
	if err != nil {
		return err
	}
	totals, err := s.execute(buildQuery(day, removeProducts(filter), model.DimensionStore, model.DimensionHour))
	if err != nil {
		return err
	}
	reply.Hours = append(reply.Hours, prorateDay(daily, hourly, totals)...)
	return nil
}

type storeHour struct{ store, hour string }

func getStoreHour(row model.Row) storeHour {
	return storeHour{getLabel(row, model.DimensionStore), getLabel(row, model.DimensionHour)}
}

// prorateDay takes a category's sales by store, the same by store and hour, and those of all products likewise.
func prorateDay(daily, hourly, totals *model.Result) (hours []model.HourlyEstimate) {
	remainingCents, ownCents, hasCell := map[string]int64{}, map[string]int64{}, map[storeHour]bool{}
	for row := range daily.IterateRows() {
		remainingCents[getLabel(row, model.DimensionStore)] = row.GetValue(model.MeasureSalesCents)
	}
	for row := range hourly.IterateRows() {
		key, cents := getStoreHour(row), row.GetValue(model.MeasureSalesCents)
		if key.hour != "" {
			remainingCents[key.store], ownCents[key.hour], hasCell[key] =
				remainingCents[key.store]-cents, ownCents[key.hour]+cents, true
		}
	}
	getWeight := func(row model.Row) float64 {
		if key := getStoreHour(row); key.hour == "" || hasCell[key] {
			return 0
		}
		return float64(max(row.GetValue(model.MeasureSalesCents), 0))
	}
	weightSums, addedCents := map[string]float64{}, map[string]float64{}
	for row := range totals.IterateRows() {
		weightSums[getLabel(row, model.DimensionStore)] += getWeight(row)
	}
	for row := range totals.IterateRows() {
		if key := getStoreHour(row); key.hour != "" {
			addedCents[key.hour] += float64(remainingCents[key.store]) * getWeight(row) / max(weightSums[key.store], 1)
		}
	}
	for _, hour := range slices.Sorted(maps.Keys(addedCents)) {
		hours = append(hours, model.HourlyEstimate{
			Hour: hour, SalesCents: ownCents[hour], EstimatedSalesCents: ownCents[hour] + int64(math.Round(addedCents[hour])),
		})
	}
	return hours
}
