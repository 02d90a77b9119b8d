package model

import (
	"iter"
	"math"
	"time"
)

const (
	// Null is the value of a measure that is undefined, such as the footfall of a folded row.
	Null int64 = math.MinInt64
	// NullCode is the code of a row that is coarser than the dimension.
	NullCode uint32 = math.MaxUint32
)

// The values of Result.Status.
const (
	StatusComplete = "complete"
	StatusPartial  = "partial"
)

// Result is a query's answer in columnar form. Its slices may be shared and must not be modified.
type Result struct {
	// Status says whether everything has arrived. Coverage names the cause of StatusPartial.
	Status string
	// IsExact is set if the result is complete and has no cleared gap and no unverified day, no sales may be
	// unallocated, and no sale was posted across an end of the range.
	IsExact bool
	// HasUnboundedRows is set if a product or hour may have amounts that neither a row nor a bound shows. The query engine
	// sets it, for readable exports and the dashboard. The Go client does not receive it.
	HasUnboundedRows bool
	// UnverifiedRows lists, ascending, the rows that have an unverified store-day. The index RowCount is the total.
	// Like HasUnboundedRows and AwaitsReturns, it does not reach the Go client.
	UnverifiedRows []int
	// IncompleteRows likewise lists the rows that have a store-day which has not arrived in full.
	IncompleteRows []int
	// AwaitsReturns is set if the result has a change of returns by sale date, and the range's returns are still arriving.
	// It needs Query.CoverageDetails.
	AwaitsReturns bool
	// From and To are the inclusive business dates that the result covers.
	From, To      string
	ChainRevision uint64
	// RowCount is the length of each dimension's Codes and each measure's Values.
	RowCount   int
	Dimensions []DimensionColumn // In the order of Query.GroupBy.
	Measures   []MeasureColumn
	// Directory resolves the store codes in Versions and Coverage.
	Directory *Directory
	// Versions holds the version of every selected, available store. Read it with ListVersions or IterateVersions.
	Versions []VersionSegment
	Coverage Coverage
	Timing   Timing
}

// DimensionColumn is a dictionary-coded column.
type DimensionColumn struct {
	Name string
	// Labels is the dictionary. It may have unused entries. Labels of hour_of_day are "0" to "23".
	Labels []string
	// Codes holds each row's index into Labels, or NullCode.
	Codes []uint32
}

// MeasureColumn is an integer column with its totals.
type MeasureColumn struct {
	Name string
	// Values holds each row's value, or Null.
	Values []int64
	// Total covers all rows, including those past Query.Limit. It may be Null.
	Total int64
	// Unallocated sums the coarser cells that only overlap the filter. It is Null for a measure
	// that has no such sum, and JSON then omits it.
	Unallocated int64
}

// Coverage states what a result may lack.
type Coverage struct {
	// Through is the end of the range or, if earlier, a time up to which every store outside Behind has released its
	// closed hours.
	Through time.Time
	// HasEnded is false while a selected store outside Behind has hours of the range still to release.
	HasEnded bool
	// NoDataBefore is the first date that any selected store has recorded, if the range starts before it.
	NoDataBefore string
	// Behind holds the stores that have not released an hour of the range that is overdue.
	Behind StoreSet
	// BehindSince holds, for each store of Behind in ascending code order, the Unix time up to which it has
	// released (0 if it never has). It is nil unless the query set CoverageDetails.
	BehindSince []int64
	// Withholding holds the stores that hold back sales dated in the range.
	Withholding StoreSet
	// WithheldDays dates Withholding, with an empty Reason, where the days are known. The query engine sets it under
	// CoverageDetails, for readable exports. No encoding carries it.
	WithheldDays []Gap
	// PostedLate holds the stores with sales booked on a later day than their own, where either day is in the range.
	PostedLate StoreSet
	// Unavailable holds the stores that a query with AllowPartial omitted.
	Unavailable             StoreSet
	Gaps                    []Gap
	PendingReturnStoreCount int
	Caveats
}

const (
	// GapBeforeRecording is the Gap.Reason of the days before a store's recording began.
	GapBeforeRecording = "before_recording"
	// GapCleared is the Gap.Reason of a gap that the operator has accepted. It makes no result partial, and none exact.
	GapCleared = "cleared"
	// GapClearedSilence is GapCleared for a day whose only gap was that it had no transactions.
	GapClearedSilence = "cleared_silence"
)

// Gap is an inclusive range of business dates for which a store is known or suspected to lack sales.
type Gap struct {
	Store  string `json:"store"`
	From   string `json:"from"`
	To     string `json:"to"`
	Reason string `json:"reason"`
}

// GetLabel returns the label of a row, or false if the row is null in this dimension.
func (c *DimensionColumn) GetLabel(rowIndex int) (string, bool) {
	if code := c.Codes[rowIndex]; code != NullCode {
		return c.Labels[code], true
	}
	return "", false
}

// GetDimension returns the dimension column with name, or nil.
func (r *Result) GetDimension(name string) *DimensionColumn {
	for index := range r.Dimensions {
		if r.Dimensions[index].Name == name {
			return &r.Dimensions[index]
		}
	}
	return nil
}

// GetMeasure returns the measure column with name, or nil.
func (r *Result) GetMeasure(name string) *MeasureColumn {
	for index := range r.Measures {
		if r.Measures[index].Name == name {
			return &r.Measures[index]
		}
	}
	return nil
}

// GetTotal returns the total of a measure, or Null if the result has no such column.
func (r *Result) GetTotal(measure string) int64 {
	if column := r.GetMeasure(measure); column != nil {
		return column.Total
	}
	return Null
}

// Row refers to one row of a Result.
type Row struct {
	result *Result
	index  int
}

// IterateRows yields the rows in order, without allocating.
func (r *Result) IterateRows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for index := range r.RowCount {
			if !yield(Row{r, index}) {
				return
			}
		}
	}
}

// GetLabel returns the row's label in a dimension, or false if it is null or the result has no such column.
func (r Row) GetLabel(dimension string) (string, bool) {
	if column := r.result.GetDimension(dimension); column != nil {
		return column.GetLabel(r.index)
	}
	return "", false
}

// GetValue returns the row's value of a measure, or Null if it is undefined or the result has no such column.
func (r Row) GetValue(measure string) int64 {
	if column := r.result.GetMeasure(measure); column != nil {
		return column.Values[r.index]
	}
	return Null
}
