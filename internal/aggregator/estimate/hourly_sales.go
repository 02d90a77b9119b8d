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
	days, err := resolveDays(execute, request, cell.DaysPerWeek)
	if err != nil {
		return nil, err
	}
	// Each day has its own hourly queries, since a large chain's week has more store-hours than a result has rows.
	const store, hour = model.DimensionStore, model.DimensionHour
	allProducts := removeProducts(request.Filter)
	queries := []model.Query{
		buildQuery(days, allProducts, store), buildQuery(days, request.Filter, store, model.DimensionDay),
	}
	for day := days.First; day <= days.Last; day++ {
		oneDay := cell.DayRange{First: day, Last: day}
		queries = append(queries,
			buildQuery(oneDay, request.Filter, store, hour), buildQuery(oneDay, allProducts, store, hour))
	}
	batch, err := execute.ReadBatch(queries...)
	if err != nil {
		return nil, err
	}
	reply := &model.HourlyEstimates{EstimateBasis: DescribeBasis(batch), Hours: []model.HourlyEstimate{}}
	storeCount, daily, withheldDays := batch.Results[0].RowCount, batch.Results[1], batch.ListWithheldDays()
	for results := range slices.Chunk(batch.Results[2:], 2) {
		hourly, totals := results[0], results[1]
		if totals.Coverage.HasEnded && 100*countOpenStores(withheldDays, totals.From) <= maxOpenStorePercent*storeCount {
			reply.Hours = append(reply.Hours, prorateDay(daily, hourly, totals)...)
		}
	}
	return reply, nil
}

// countOpenStores counts the stores that withhold date. The ranges of one store do not overlap.
func countOpenStores(withheldDays []model.Gap, date string) (count int) {
	for _, days := range withheldDays {
		if days.From <= date && date <= days.To {
			count++
		}
	}
	return count
}

type storeHour struct{ store, hour string }

func getStoreHour(row model.Row) storeHour {
	return storeHour{getLabel(row, model.DimensionStore), getLabel(row, model.DimensionHour)}
}

// prorateDay takes a category's sales by store and day, those of one day by store and hour, and those of all products
// likewise.
func prorateDay(daily, hourly, totals *model.Result) (hours []model.HourlyEstimate) {
	remainingCents, ownCents, hasCell := map[string]int64{}, map[string]int64{}, map[storeHour]bool{}
	for row := range daily.IterateRows() {
		if getLabel(row, model.DimensionDay) == hourly.From {
			remainingCents[getLabel(row, model.DimensionStore)] = row.GetValue(model.MeasureSalesCents)
		}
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
	var undividedCents int64
	for store, cents := range remainingCents {
		if weightSums[store] == 0 {
			undividedCents += cents
		}
	}
	deductRemainder(addedCents, ownCents, undividedCents)
	// Rounding the running sum keeps the sum of the hours exact.
	var runningCents float64
	for _, hour := range slices.Sorted(maps.Keys(addedCents)) {
		roundedCents := int64(math.Round(runningCents+addedCents[hour]) - math.Round(runningCents))
		runningCents += addedCents[hour]
		hours = append(hours, model.HourlyEstimate{
			Hour: hour, SalesCents: ownCents[hour], EstimatedSalesCents: ownCents[hour] + roundedCents,
		})
	}
	return hours
}

// deductRemainder takes the sum of the remainders of the stores that have no sales in an hour without a cell. If it is
// negative, as after a coupon, it lowers every hour's estimate in proportion, so that they sum to the daily figure.
func deductRemainder(addedCents map[string]float64, ownCents map[string]int64, undividedCents int64) {
	getWeight := func(hour string) float64 { return max(float64(ownCents[hour])+addedCents[hour], 1) }
	hours, weightSum := slices.Sorted(maps.Keys(addedCents)), 0.0
	for _, hour := range hours {
		weightSum += getWeight(hour)
	}
	for _, hour := range hours {
		addedCents[hour] += float64(min(undividedCents, 0)) * getWeight(hour) / weightSum
	}
}
