// Package estimate derives figures that are probable, not certain, from the results of ordinary queries. It reads
// nothing else, so it discloses nothing new, and no query result ever includes an estimate. Every figure of a reply
// comes from one batch, whose coverage and versions the reply states. See docs/reference/estimates.md.
package estimate

import (
	"cmp"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// ExecuteFunc answers a batch for the caller.
type ExecuteFunc func([]model.Query) (*query.Batch, error)

// ReadBatch fails if any of queries does.
func (execute ExecuteFunc) ReadBatch(queries ...model.Query) (*query.Batch, error) {
	batch, err := execute(queries)
	if err != nil {
		return nil, err
	}
	return batch, cmp.Or(batch.Errors...)
}

// EstimateWorkBytes bounds the memory that an estimate needs beside batch: an index of its largest result, and the
// reply's entries for each store.
func EstimateWorkBytes(batch *query.Batch) int {
	const rowBytes, storeBytes = 128, 256
	maxRowCount := 0
	for index, result := range batch.Results {
		if batch.Errors[index] == nil {
			maxRowCount = max(maxRowCount, result.RowCount)
		}
	}
	return rowBytes*maxRowCount + storeBytes*(len(batch.Versions)+batch.Unavailable.Count())
}

func removeProducts(filter model.Filter) model.Filter {
	filter.Department, filter.Category = nil, nil
	return filter
}

// resolveDays returns the dates of request, which may be a named range.
func resolveDays(execute ExecuteFunc, request *model.EstimateRequest, maxDayCount int) (cell.DayRange, error) {
	var days cell.DayRange
	if request.Filter.HourOfDay != nil {
		return days, refusal.New(refusal.Invalid, "an estimate needs whole days; remove filter.hour_of_day")
	}
	batch, err := execute.ReadBatch(model.Query{
		From: request.From, To: request.To, Range: request.Range, Filter: removeProducts(request.Filter),
		Columns: []string{model.MeasureSalesCents}, AllowPartial: true,
	})
	if err != nil {
		return days, err
	}
	days.First, _ = cell.ParseDay(batch.Results[0].From) // A result has valid dates.
	days.Last, _ = cell.ParseDay(batch.Results[0].To)
	if count := days.CountDays(); count > maxDayCount {
		return days, refusal.New(refusal.Invalid, "the range has %d days; this estimate takes at most %d", count, maxDayCount)
	}
	return days, nil
}

// DescribeBasis returns the coverage and the versions of every query of batch.
func DescribeBasis(batch *query.Batch) model.EstimateBasis {
	var gapped model.StoreSet
	for _, gap := range batch.Gaps {
		for _, code := range gap.Stores {
			gapped.Add(code)
		}
	}
	listIDs := (&model.Result{Directory: batch.Directory}).ListStoreIDs
	basis := model.EstimateBasis{
		Status: model.StatusComplete, ChainRevision: batch.ChainRevision, Versions: map[string]uint64{},
		Coverage: model.EstimateCoverage{
			Unavailable: listIDs(batch.Unavailable), Behind: listIDs(batch.Behind), Withholding: listIDs(batch.Withholding),
			WithGaps: listIDs(gapped), PostedLate: listIDs(batch.PostedLate), Unverified: listIDs(batch.Unverified),
		},
	}
	for index, id := range listIDs(batch.Stores) {
		basis.Versions[id] = batch.Versions[index]
	}
	for _, result := range batch.Results {
		if result.Status != model.StatusComplete {
			basis.Status = result.Status
		}
	}
	return basis
}

// getLabel returns "" for null.
func getLabel(row model.Row, dimension string) string {
	label, _ := row.GetLabel(dimension)
	return label
}

func buildQuery(days cell.DayRange, filter model.Filter, groupBy ...string) model.Query {
	return model.Query{
		From: days.First.String(), To: days.Last.String(), Filter: filter, GroupBy: groupBy,
		Columns: []string{model.MeasureSalesCents}, AllowPartial: true,
	}
}
