package estimate

import (
	"cmp"
	"slices"
	"strconv"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// A request reads each hour of maxCheckedStores and maxCheckedCategories. Less popular categories have too few
	// shoppers in an hour for their absence to mean anything.
	maxCheckedStores, maxCheckedCategories = 200, 100
	// maxBatchCount bounds the batches of one request. It needs two, unless the popular categories change between them.
	maxBatchCount = 5

	ownCellCount = "own_cell_count"
)

// The indexes of the queries of buildStockOutQueries.
const (
	indexCheckedStores = iota
	indexAllStores
	indexCheckedCategories
	indexSelectedCategories
	indexUsualCells
	indexCurrentCells
	indexCurrentTotals
)

// ListStockOuts finds the categories that have lacked an hourly cell for longer than chance explains.
func ListStockOuts(execute ExecuteFunc, request *model.EstimateRequest, minShoppers int) (*model.StockOuts, error) {
	day, err := resolveDays(execute, request, 1)
	if err != nil {
		return nil, err
	}
	// A query cannot select the categories of another, so a batch counts only if it ranks the ones that it has read.
	var categories []string
	for range maxBatchCount {
		batch, err := execute.ReadBatch(buildStockOutQueries(day, request.Filter, categories)...)
		if err != nil {
			return nil, err
		}
		if ranked := listCategories(batch.Results[indexCheckedCategories]); !slices.Equal(ranked, categories) {
			categories = ranked
			continue
		}
		reply := &model.StockOuts{
			EstimateBasis: DescribeBasis(batch), Day: day.First.String(), StockOuts: []model.StockOut{},
			CheckedStoreCount: batch.Results[indexCheckedStores].RowCount, StoreCount: batch.Results[indexAllStores].RowCount,
		}
		if len(categories) > 0 {
			reply.StockOuts = selectStockOuts(batch.Results, minShoppers)
		}
		return reply, nil
	}
	return nil, refusal.New(refusal.Unavailable, "the most popular categories changed in %d reads; retry", maxBatchCount)
}

// buildStockOutQueries omits the queries from indexSelectedCategories on if categories is empty.
func buildStockOutQueries(day cell.DayRange, filter model.Filter, categories []string) []model.Query {
	// The other categories show how busy each hour was, so the filter's products only select among the results.
	earlierDays, stores := cell.GetWeek(max(day.First-cell.DaysPerWeek, 0)), removeProducts(filter)
	checked := stores
	checked.Category = categories
	const store, category = model.DimensionStore, model.DimensionCategory
	queries := []model.Query{
		indexCheckedStores:      buildQuery(day, stores, store),
		indexAllStores:          buildQuery(day, stores, store),
		indexCheckedCategories:  buildQuery(earlierDays, stores, category),
		indexSelectedCategories: buildQuery(earlierDays, filter, category),
		indexUsualCells:         buildQuery(earlierDays, checked, store, category, model.DimensionHourOfDay),
		indexCurrentCells:       buildQuery(day, checked, store, category, model.DimensionHour),
		indexCurrentTotals:      buildQuery(day, stores, store, model.DimensionHour),
	}
	queries[indexCheckedStores].OrderBy, queries[indexCheckedStores].Limit = "-"+model.MeasureSalesCents, maxCheckedStores
	ranking := &queries[indexCheckedCategories]
	ranking.OrderBy, ranking.Limit = "-"+model.MeasureFootfall, maxCheckedCategories
	for _, index := range []int{indexUsualCells, indexCurrentCells} {
		queries[index].Columns = append(queries[index].Columns, model.MeasureFootfall, ownCellCount)
	}
	for index := indexCheckedCategories; index < len(queries); index++ {
		queries[index].StoresOf = new(indexCheckedStores)
	}
	if len(categories) == 0 {
		return queries[:indexSelectedCategories]
	}
	return queries
}

// listCategories returns the ids in result, ascending.
func listCategories(result *model.Result) (categories []string) {
	for row := range result.IterateRows() {
		if category, found := row.GetLabel(model.DimensionCategory); found {
			categories = append(categories, category)
		}
	}
	slices.Sort(categories)
	return categories
}

func selectStockOuts(results []*model.Result, minShoppers int) []model.StockOut {
	stockOuts, selected := []model.StockOut{}, listCategories(results[indexSelectedCategories])
	for store, cells := range collectStoreCells(results) {
		for _, found := range cells.findStockOuts(minShoppers) {
			found.Store = store
			if _, isSelected := slices.BinarySearch(selected, found.Category); isSelected {
				stockOuts = append(stockOuts, found)
			}
		}
	}
	slices.SortFunc(stockOuts, func(a, b model.StockOut) int {
		return cmp.Or(cmp.Compare(b.UsualSalesCents, a.UsualSalesCents),
			cmp.Compare(a.Store, b.Store), cmp.Compare(a.Category, b.Category))
	})
	return stockOuts
}

func collectStoreCells(results []*model.Result) map[string]*storeCells {
	stores := map[string]*storeCells{}
	for row := range results[indexCheckedStores].IterateRows() {
		stores[getLabel(row, model.DimensionStore)] = &storeCells{current: map[string]*hourCells{}}
	}
	visitCells := func(index int, hourDimension string, visit func(*storeCells, string, usualSales)) {
		for row := range results[index].IterateRows() {
			sales := usualSales{
				getLabel(row, model.DimensionCategory),
				row.GetValue(model.MeasureSalesCents), row.GetValue(model.MeasureFootfall), row.GetValue(ownCellCount),
			}
			if hour := getLabel(row, hourDimension); hour != "" && sales.category != "" && sales.basketCount > 0 {
				visit(stores[getLabel(row, model.DimensionStore)], hour, sales)
			}
		}
	}
	visitCells(indexUsualCells, model.DimensionHourOfDay, func(cells *storeCells, label string, u usualSales) {
		hour, _ := strconv.Atoi(label)
		cells.usual[hour] = append(cells.usual[hour], u)
	})
	visitCells(indexCurrentCells, model.DimensionHour, func(cells *storeCells, label string, u usualSales) {
		if cells.current[label] == nil {
			cells.current[label] = &hourCells{basketCounts: map[string]int64{}}
		}
		cells.current[label].basketCounts[u.category] = u.basketCount
		cells.current[label].otherCents -= u.cents
	})
	for row := range results[indexCurrentTotals].IterateRows() {
		if key := getStoreHour(row); stores[key.store].current[key.hour] != nil {
			stores[key.store].current[key.hour].otherCents += row.GetValue(model.MeasureSalesCents)
		}
	}
	return stores
}
