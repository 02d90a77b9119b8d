// Package model defines queries, their results and the results' binary encoding, with no dependency on HTTP. The query
// engine computes these types, and package client exports them under the same names.
package model

// The dimensions that Query.GroupBy accepts.
const (
	DimensionRegion     = "region"
	DimensionStore      = "store"
	DimensionDepartment = "department"
	DimensionCategory   = "category"
	DimensionDay        = "day"
	DimensionWeek       = "week"
	DimensionHour       = "hour"
	DimensionHourOfDay  = "hour_of_day"
	DimensionUTCHour    = "utc_hour"

	DimensionMonth         = "month"
	DimensionDayOfWeek     = "day_of_week"
	DimensionFiscalWeek    = "fiscal_week"
	DimensionFiscalPeriod  = "fiscal_period"
	DimensionFiscalQuarter = "fiscal_quarter"
	DimensionFiscalYear    = "fiscal_year"
	// DimensionStoreGroup needs Filter.StoreGroup, with groups that have no store in common.
	DimensionStoreGroup = "store_group"
	// DimensionAttributePrefix, followed by the name of a store attribute, groups by that attribute.
	DimensionAttributePrefix = "attribute."
)

// The measures that a result has unless Query.Measures selects others. docs/reference/queries.md lists the optional
// ones.
const (
	MeasureSalesCents  = "sales_cents"
	MeasureUnits       = "units"
	MeasureRefundCents = "refund_cents"
	MeasureRefundUnits = "refund_units"
	MeasureFootfall    = "footfall"
)

// Query is the body of POST /v1/query.
type Query struct {
	// From and To are inclusive business dates, YYYY-MM-DD.
	From string `json:"from,omitempty"`
	To   string `json:"to,omitempty"`
	// Range names the dates in place of From and To, such as "yesterday", "last_week" or "period_to_date".
	Range   string   `json:"range,omitempty"`
	GroupBy []string `json:"group_by,omitempty"`
	Filter  Filter   `json:"filter,omitzero"`
	// Measures selects the result's measure columns. Empty selects the five standard measures.
	Measures []string `json:"measures,omitempty"`
	// Columns lists exactly the result's measure columns, such as "net_cents_change_bp", in place of Measures.
	Columns []string `json:"columns,omitempty"`
	// Bounds adds the _low and _high columns of each of Measures, and the rows that have only folded cells.
	Bounds bool `json:"bounds,omitempty"`
	// OrderBy is a measure column, with a "-" prefix for descending order.
	OrderBy string `json:"order_by,omitempty"`
	// Limit is the maximum row count. 0 returns every row.
	Limit int `json:"limit,omitempty"`
	// Offset is the number of rows to skip before Limit applies.
	Offset int `json:"offset,omitempty"`
	// MinVersions maps a store id to the oldest version that the result may reflect.
	MinVersions map[string]uint64 `json:"min_versions,omitempty"`
	// AllowPartial omits and lists the stores whose shard has no quorum, instead of failing the query.
	AllowPartial bool `json:"allow_partial,omitempty"`
	// RefundBasis is "sale_date" or "return_date". If it is empty, refunds count by sale date, and their changes are Null
	// within the correction window.
	RefundBasis string `json:"refund_basis,omitempty"`
	// CompareDays adds a like-for-like comparison with the range that many days earlier, such as 7 or 364.
	CompareDays int `json:"compare_days,omitempty"`
	// AlsoCompareDays adds a second comparison beside that of CompareDays. The names of its columns end in "_2".
	AlsoCompareDays int `json:"also_compare_days,omitempty"`
	// StoresOf restricts a query of a batch to the stores in the rows of the earlier query with this index.
	StoresOf *int `json:"stores_of,omitempty"`
	// CoverageDetails requests Coverage.BehindSince.
	CoverageDetails bool `json:"coverage_details,omitempty"`
}

// Filter restricts a query to the listed ids. A nil list does not restrict its dimension.
type Filter struct {
	Region     []string `json:"region,omitzero"`
	Store      []string `json:"store,omitzero"`
	Department []string `json:"department,omitzero"`
	Category   []string `json:"category,omitzero"`
	HourOfDay  []int    `json:"hour_of_day,omitzero"`
	// StoreGroup selects the stores that are in any of the chain file's store groups with these ids.
	StoreGroup []string `json:"store_group,omitzero"`
	// Attribute maps the name of a store attribute to the accepted values.
	Attribute map[string][]string `json:"attribute,omitzero"`
}
