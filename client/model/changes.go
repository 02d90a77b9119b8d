package model

// ChangesMediaType selects the binary encoding of Changes.
const ChangesMediaType = "application/vnd.storesum.changes.v1"

// The values of StoreDay.Signals, apart from the reasons of gaps.
const (
	SignalNotEnded          = "not_ended"
	SignalBehind            = "behind"
	SignalWithholding       = "withholding"
	SignalUnavailable       = "unavailable"
	SignalUnverified        = "unverified"
	SignalPostedLate        = "posted_late"
	SignalUnallocatedReplay = "unallocated_replay"
	SignalHoursExpired      = "hours_expired"
)

// Changes is one page of GET /v1/changes. A consumer saves all of it in one transaction.
type Changes struct {
	// Cursor describes what the consumer has after this page.
	Cursor string `json:"cursor"`
	// HasMore is false if every available store is now at least as new as any answer from before the request.
	HasMore bool `json:"has_more"`
	// Dimensions is nil unless they have changed.
	Dimensions *Dimensions `json:"dimensions,omitempty"`
	// DeletedStores have left the chain's catalog or the token's scope, with all of their days.
	DeletedStores []string `json:"deleted_stores,omitempty"`
	// Unavailable lists every store that could not be read at its last turn. Its earlier days stand.
	Unavailable []string   `json:"unavailable,omitempty"`
	StoreDays   []StoreDay `json:"store_days,omitempty"`
}

// StoreDay replaces everything that a consumer has for one store and business date.
type StoreDay struct {
	Store   string `json:"store"`
	Day     string `json:"day"`
	Version uint64 `json:"version"`
	// IsDeleted means that nothing replaces it.
	IsDeleted bool `json:"is_deleted,omitempty"`
	// IsComplete and IsExact are the status and is_exact of a query for this store and day.
	IsComplete bool `json:"is_complete"`
	IsExact    bool `json:"is_exact"`
	// AreHoursExact covers Hours, and AreCategoriesExact covers Categories, apart from the rows with MayLackFolded.
	AreHoursExact      bool     `json:"are_hours_exact"`
	AreCategoriesExact bool     `json:"are_categories_exact"`
	Signals            []string `json:"signals,omitempty"`
	Amounts
	Footfall int64 `json:"footfall"`
	// RefundPaidCents and RefundPaidUnits are the refunds by return date.
	RefundPaidCents int64 `json:"refund_paid_cents"`
	RefundPaidUnits int64 `json:"refund_paid_units"`
	// Hours and Categories each sum to Amounts.
	Hours      []StoreHour   `json:"hours,omitempty"`
	Categories []CategoryRow `json:"categories,omitempty"`
	// WeekAdjustments sum to 0. They are the weekly breakdown of the seven days from Day on.
	WeekAdjustments []CategoryRow `json:"week_adjustments,omitempty"`
}

// CountRows returns the number of rows at all grains, including that of the day itself.
func (d *StoreDay) CountRows() int {
	rowCount := 1 + len(d.Hours) + len(d.Categories) + len(d.WeekAdjustments)
	for index := range d.Hours {
		rowCount += len(d.Hours[index].Categories)
	}
	return rowCount
}

// Amounts holds the measures that can be summed over stores, times and categories. Refunds are by sale date.
type Amounts struct {
	SalesCents  int64 `json:"sales_cents"`
	Units       int64 `json:"units"`
	RefundCents int64 `json:"refund_cents"`
	RefundUnits int64 `json:"refund_units"`
}

// StoreHour is one hour of a StoreDay.
type StoreHour struct {
	// Hour and UTCHour are the values of those dimensions. They are empty for the amounts that have no hour.
	Hour    string `json:"hour,omitempty"`
	UTCHour string `json:"utc_hour,omitempty"`
	Amounts
	Footfall int64 `json:"footfall"`
	// Categories sum to Amounts.
	Categories []CategoryRow `json:"categories,omitempty"`
}

// CategoryRow holds the amounts of one entry of Dimensions.Categories. A list of them ascends by key.
type CategoryRow struct {
	CategoryKey uint16 `json:"category_key"`
	// MayLackFolded means that a folded row of the same list may hold further amounts of this category.
	MayLackFolded bool `json:"may_lack_folded,omitempty"`
	Amounts
}

// Dimensions describes the current catalog. It applies to all history.
type Dimensions struct {
	Currency         string              `json:"currency,omitempty"`
	CurrencyDecimals int                 `json:"currency_decimals"`
	Stores           []StoreDimension    `json:"stores,omitempty"`
	Categories       []CategoryDimension `json:"categories"`
	Calendar         []CalendarDay       `json:"calendar"`
}

// StoreDimension is one store of Dimensions.
type StoreDimension struct {
	Store      string            `json:"store"`
	Name       string            `json:"store_name"`
	Region     string            `json:"region"`
	RegionName string            `json:"region_name"`
	Opened     string            `json:"opened,omitempty"`
	Closed     string            `json:"closed,omitempty"`
	Attributes map[string]string `json:"attributes,omitempty"`
	// Groups maps the id of each of the store's groups to its name.
	Groups map[string]string `json:"store_groups,omitempty"`
}

// CategoryDimension is a category or, if Category is empty, a set of categories that were folded together.
type CategoryDimension struct {
	CategoryKey uint16 `json:"category_key"`
	Category    string `json:"category,omitempty"`
	Name        string `json:"category_name,omitempty"`
	// Department is empty for a folded set with categories of several departments.
	Department     string `json:"department,omitempty"`
	DepartmentName string `json:"department_name,omitempty"`
}

// CalendarDay holds one date's value in each dimension of whole days.
type CalendarDay struct {
	Day           string `json:"day"`
	Week          string `json:"week"`
	Month         string `json:"month"`
	DayOfWeek     string `json:"day_of_week"`
	FiscalWeek    string `json:"fiscal_week"`
	FiscalPeriod  string `json:"fiscal_period"`
	FiscalQuarter string `json:"fiscal_quarter"`
	FiscalYear    string `json:"fiscal_year"`
}
