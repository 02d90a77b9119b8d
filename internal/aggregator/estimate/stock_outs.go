package estimate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// A request reads each hour of maxCheckedStores and maxCheckedCategories. Less popular categories have too few shoppers
// in an hour for their absence to mean anything. journal/decisions/stock-outs.md has the measurements behind the other
// two.
const (
	maxCheckedStores, maxCheckedCategories = 200, 100
	// demandMargin scales the expected shoppers, since demand varies between days by more than chance.
	demandMargin = 0.9
	// maxChance is the probability of the missing cells, given normal demand, below which a category is listed.
	maxChance = 1e-4
)

const ownCellCount = "own_cell_count"

// usualSales sums the cells of one store, category and hour of day over the earlier days.
type usualSales struct {
	category                     string
	cents, basketCount, dayCount int64
}

func (u usualSales) getMeanBaskets() float64 { return float64(u.basketCount) / float64(u.dayCount) }

// storeCells holds one store's hourly cells of the checked categories.
type storeCells struct {
	// usual holds, by hour of day, the categories in descending order of baskets.
	usual [cell.HoursPerDay][]usualSales
	// current holds, by the label of a local hour, the categories that have a cell.
	current map[string]map[string]bool
}

// ListStockOuts finds the categories that have lacked an hourly cell for longer than chance explains.
func ListStockOuts(execute ExecuteFunc, request *model.EstimateRequest, minShoppers int) (*model.StockOuts, error) {
	s, err := resolveRequest(execute, request, 1)
	if err != nil {
		return nil, err
	}
	filter := request.Filter
	filter.Store = s.stores[:min(len(s.stores), maxCheckedStores)]
	reply := &model.StockOuts{
		Day: s.days.First.String(), CheckedStoreCount: len(filter.Store), StoreCount: len(s.stores),
		StockOuts: []model.StockOut{},
	}
	if len(filter.Store) == 0 {
		return reply, nil
	}
	// The other categories show how busy each hour was, so the filter's products only select among the results.
	stores, err := s.readStoreCells(removeProducts(filter))
	if err != nil {
		return nil, err
	}
	selected, err := s.listCategories(filter, 0)
	if err != nil {
		return nil, err
	}
	for store, cells := range stores {
		for _, found := range cells.findStockOuts(minShoppers) {
			found.Store = store
			if slices.Contains(selected, found.Category) {
				reply.StockOuts = append(reply.StockOuts, found)
			}
		}
	}
	slices.SortFunc(reply.StockOuts, func(a, b model.StockOut) int {
		return cmp.Or(cmp.Compare(b.UsualSalesCents, a.UsualSalesCents),
			cmp.Compare(a.Store, b.Store), cmp.Compare(a.Category, b.Category))
	})
	return reply, nil
}

func (s *selection) getEarlierDays() cell.DayRange {
	return cell.GetWeek(max(s.days.First-cell.DaysPerWeek, 0))
}

// listCategories returns those with the most baskets on the earlier days. A limit of 0 returns all.
func (s *selection) listCategories(filter model.Filter, limit int) (categories []string, err error) {
	query := buildQuery(s.getEarlierDays(), filter, model.DimensionCategory)
	query.OrderBy, query.Limit = "-"+model.MeasureFootfall, limit
	result, err := s.execute(query)
	if err != nil {
		return nil, err
	}
	for row := range result.IterateRows() {
		if category, found := row.GetLabel(model.DimensionCategory); found {
			categories = append(categories, category)
		}
	}
	return categories, nil
}

func (s *selection) readStoreCells(filter model.Filter) (stores map[string]*storeCells, err error) {
	filter.Category, err = s.listCategories(filter, maxCheckedCategories)
	if len(filter.Category) == 0 {
		return nil, err
	}
	stores = map[string]*storeCells{}
	for _, store := range filter.Store {
		stores[store] = &storeCells{current: map[string]map[string]bool{}}
	}
	visitCells := func(days cell.DayRange, hourDimension string, visit func(*storeCells, string, usualSales)) error {
		query := buildQuery(days, filter, model.DimensionStore, model.DimensionCategory, hourDimension)
		query.Columns = append(query.Columns, model.MeasureFootfall, ownCellCount)
		result, err := s.execute(query)
		if err != nil {
			return err
		}
		for row := range result.IterateRows() {
			sales := usualSales{
				getLabel(row, model.DimensionCategory),
				row.GetValue(model.MeasureSalesCents), row.GetValue(model.MeasureFootfall), row.GetValue(ownCellCount),
			}
			if sales.category != "" && sales.basketCount > 0 {
				visit(stores[getLabel(row, model.DimensionStore)], getLabel(row, hourDimension), sales)
			}
		}
		return nil
	}
	err = visitCells(s.getEarlierDays(), model.DimensionHourOfDay, func(cells *storeCells, label string, u usualSales) {
		hour, _ := strconv.Atoi(label)
		cells.usual[hour] = append(cells.usual[hour], u)
	})
	if err != nil {
		return nil, err
	}
	return stores, visitCells(s.days, model.DimensionHour, func(cells *storeCells, label string, u usualSales) {
		if cells.current[label] == nil {
			cells.current[label] = map[string]bool{}
		}
		cells.current[label][u.category] = true
	})
}

// absence is the hours of one category since its last cell.
type absence struct {
	model.StockOut
	logChance float64
}

// findStockOuts leaves StockOut.Store empty.
//
// If n categories have a cell in an hour, the one that is usually n-th had about minShoppers shoppers, and the others
// in proportion to their usual baskets. That holds whatever the hour's footfall and share of identified shoppers are,
// and an hour without any cell, as after a gateway's restore, is no evidence.
func (c *storeCells) findStockOuts(minShoppers int) (stockOuts []model.StockOut) {
	absences := map[string]absence{}
	for _, label := range slices.Sorted(maps.Keys(c.current)) {
		hour, _ := strconv.Atoi(label[len(label)-2:])
		usual, current := c.usual[hour], c.current[label]
		slices.SortStableFunc(usual, func(a, b usualSales) int { return cmp.Compare(b.basketCount, a.basketCount) })
		thresholdBaskets := findThresholdBaskets(usual, current)
		for _, u := range usual {
			if 2*u.dayCount <= usual[0].dayCount {
				continue // It is usually folded in this hour.
			}
			ratio := u.getMeanBaskets() / thresholdBaskets
			a := absences[u.category]
			a.Category, a.Since = u.category, cmp.Or(a.Since, label)
			a.UsualSalesCents += u.cents / u.dayCount
			a.logChance += math.Log(computeChanceBelow(minShoppers, demandMargin*ratio*float64(minShoppers)))
			absences[u.category] = a
		}
		for category := range current {
			delete(absences, category)
		}
	}
	for _, a := range absences {
		if a.logChance < math.Log(maxChance) {
			stockOuts = append(stockOuts, a.StockOut)
		}
	}
	return stockOuts
}

// findThresholdBaskets returns the usual baskets of a category that just reached the privacy threshold in an hour whose
// cells are those of current. A category that is missing although it outranks most of those does not raise it.
func findThresholdBaskets(usual []usualSales, current map[string]bool) float64 {
	var ranks []int
	for rank, u := range usual {
		if current[u.category] {
			ranks = append(ranks, rank)
		}
	}
	if len(ranks) == 0 {
		return math.MaxFloat64
	}
	missingCount := ranks[(len(ranks)-1)/2] - (len(ranks)-1)/2
	return usual[len(ranks)-1+missingCount].getMeanBaskets()
}

// computeChanceBelow returns the probability that a Poisson variate with a positive mean is below limit.
func computeChanceBelow(limit int, mean float64) (chance float64) {
	for count, logTerm := 1, -mean; count <= limit; count++ {
		chance, logTerm = chance+math.Exp(logTerm), logTerm+math.Log(mean/float64(count))
	}
	return chance
}
