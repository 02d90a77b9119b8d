// Package deviation finds one day's unusual falls in basket counts: of a store against its region, of a region's
// category against the other regions, and of a category in all stores. It reads only sound store-days, which are
// closed, verified and have sales. See journal/decisions/alerts.md.
package deviation

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// A day's baseline is its weekday in the previous baselineWeeks.
	baselineWeeks = 4
	baselineDays  = baselineWeeks * cell.DaysPerWeek
	// A series has the judged day, last, after historyDays that show its usual errors.
	historyDays = 28
	seriesDays  = historyDays + 1
	// maxQueryRows bounds the memory of one result.
	maxQueryRows = 200_000
)

// Request describes the day to judge.
type Request struct {
	Catalog *chain.Catalog
	Index   *chain.Index
	// Stores has the codes that Filter selects, ascending. With a filter of products, no store's total is tested.
	Stores []chain.StoreCode
	Filter model.Filter
	Day    cell.Day
	// Execute passes the result of a query to use.
	Execute func(query *model.Query, use func(*model.Result) error) error
}

// Fall is a series that has failed the test.
type Fall struct {
	// Labels has a store, a region and a category, or a category.
	Labels             map[string]string
	Observed, Expected float64
}

// Outcome is the result of FindFalls.
type Outcome struct {
	// Falls descends by the missing baskets.
	Falls           []Fall
	TestedCount     int
	SoundStoreCount int
}

// FindFalls judges request.Day.
func FindFalls(request Request) (*Outcome, error) {
	stores, err := readStoreDays(&request)
	if err != nil {
		return nil, err
	}
	regionCategories, categories, err := stores.buildCategorySeries()
	if err != nil {
		return nil, err
	}
	levels, outcome := [][]*series{regionCategories, categories}, &Outcome{}
	if request.Filter.Department == nil && request.Filter.Category == nil {
		levels = append(levels, stores.buildStoreSeries())
	}
	for _, level := range levels {
		falls, testedCount := testLevel(level)
		outcome.Falls, outcome.TestedCount = append(outcome.Falls, falls...), outcome.TestedCount+testedCount
	}
	slices.SortStableFunc(outcome.Falls, func(a, b Fall) int {
		return cmp.Compare(b.Expected-b.Observed, a.Expected-a.Observed)
	})
	for position := range request.Stores {
		if stores.getBaskets(position, historyDays, 0) > 0 {
			outcome.SoundStoreCount++
		}
	}
	return outcome, nil
}

// getSeriesDay returns the date of a series' element.
func (r *Request) getSeriesDay(dayIndex int) cell.Day {
	return r.Day - historyDays + cell.Day(dayIndex)
}

// visitRows calls visit for each row of the basket counts of days, by groupBy and day, that has every label.
func (r *Request) visitRows(
	days cell.DayRange, filter model.Filter, groupBy []string,
	visit func(labels []string, day cell.Day, basketCount float64, isSound bool),
) error {
	query := &model.Query{
		From: days.First.String(), To: days.Last.String(), Filter: filter, AllowPartial: true,
		GroupBy: append(slices.Clip(groupBy), model.DimensionDay), Columns: []string{model.MeasureFootfall},
	}
	return r.Execute(query, func(result *model.Result) error {
		isUnsound := make([]bool, result.RowCount+1)
		for _, row := range slices.Concat(result.IncompleteRows, result.UnverifiedRows) {
			isUnsound[row] = true
		}
		dayColumn, labels := &result.Dimensions[len(groupBy)], make([]string, len(groupBy))
		daysByCode := make([]cell.Day, len(dayColumn.Labels))
		for code, label := range dayColumn.Labels {
			daysByCode[code], _ = cell.ParseDay(label) // A result has valid dates.
		}
		for row, basketCount := range result.Measures[0].Values {
			for index := range labels {
				labels[index], _ = result.Dimensions[index].GetLabel(row)
			}
			if basketCount != model.Null && !slices.Contains(labels, "") {
				visit(labels, daysByCode[dayColumn.Codes[row]], float64(basketCount), !isUnsound[row])
			}
		}
		return nil
	})
}
