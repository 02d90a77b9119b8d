// Package estimate derives figures that are probable, not certain, from the results of ordinary queries. It reads
// nothing else, so it discloses nothing new, and no query result ever includes an estimate. See
// docs/reference/estimates.md.
package estimate

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// ExecuteFunc answers a query for the caller.
type ExecuteFunc func(*model.Query) (*model.Result, error)

// selection is a request with its dates resolved.
type selection struct {
	execute ExecuteFunc
	days    cell.DayRange
	// stores lists those with sales on days, largest first.
	stores []string
}

func removeProducts(filter model.Filter) model.Filter {
	filter.Department, filter.Category = nil, nil
	return filter
}

func resolveRequest(execute ExecuteFunc, request *model.EstimateRequest, maxDayCount int) (*selection, error) {
	if request.Filter.HourOfDay != nil {
		return nil, refusal.New(refusal.Invalid, "an estimate needs whole days; remove filter.hour_of_day")
	}
	result, err := execute(&model.Query{
		From: request.From, To: request.To, Range: request.Range, Filter: removeProducts(request.Filter),
		GroupBy: []string{model.DimensionStore}, Columns: []string{model.MeasureSalesCents},
		OrderBy: "-" + model.MeasureSalesCents, AllowPartial: true,
	})
	if err != nil {
		return nil, err
	}
	s := &selection{execute: execute}
	s.days.First, _ = cell.ParseDay(result.From) // A result has valid dates.
	s.days.Last, _ = cell.ParseDay(result.To)
	if count := s.days.CountDays(); count > maxDayCount {
		return nil, refusal.New(refusal.Invalid, "the range has %d days; this estimate takes at most %d", count, maxDayCount)
	}
	for row := range result.IterateRows() {
		s.stores = append(s.stores, getLabel(row, model.DimensionStore))
	}
	return s, nil
}

// getLabel returns "" for null.
func getLabel(row model.Row, dimension string) string {
	label, _ := row.GetLabel(dimension)
	return label
}

func buildQuery(days cell.DayRange, filter model.Filter, groupBy ...string) *model.Query {
	return &model.Query{
		From: days.First.String(), To: days.Last.String(), Filter: filter, GroupBy: groupBy,
		Columns: []string{model.MeasureSalesCents}, AllowPartial: true,
	}
}
