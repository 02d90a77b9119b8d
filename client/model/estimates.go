package model

// EstimateRequest is the body of the endpoints under /v1/estimates. Its fields are those of a Query.
type EstimateRequest struct {
	From   string `json:"from,omitempty"`
	To     string `json:"to,omitempty"`
	Range  string `json:"range,omitempty"`
	Filter Filter `json:"filter,omitzero"`
}

// EstimateBasis describes the data behind an estimate, which is one version of each store.
type EstimateBasis struct {
	// Status is StatusPartial if a day that was read has not ended, is left out, or lacks data.
	Status        string           `json:"status"`
	Coverage      EstimateCoverage `json:"coverage"`
	ChainRevision uint64           `json:"chain_revision"`
	// Versions holds the version of every selected, available store, by id.
	Versions map[string]uint64 `json:"versions"`
}

// EstimateCoverage holds the ids of the stores that Coverage names for any day that an estimate has read.
type EstimateCoverage struct {
	Unavailable []string `json:"unavailable"`
	Behind      []string `json:"behind"`
	Withholding []string `json:"withholding"`
	WithGaps    []string `json:"with_gaps"`
	PostedLate  []string `json:"posted_late"`
	Unverified  []string `json:"unverified"`
}

// StockOuts is the reply of POST /v1/estimates/stock-outs.
type StockOuts struct {
	EstimateBasis
	Day string `json:"day"`
	// CheckedStoreCount counts the largest of the StoreCount selected stores that have sales on Day.
	CheckedStoreCount int `json:"checked_store_count"`
	StoreCount        int `json:"store_count"`
	// StockOuts is descending by UsualSalesCents.
	StockOuts []StockOut `json:"stock_outs"`
}

// StockOut is a category that has probably run out in a store.
type StockOut struct {
	Store    string `json:"store"`
	Category string `json:"category"`
	// Since is the first local hour, such as 2027-01-07T14, in which it usually sells and has no cell.
	Since string `json:"since"`
	// UsualSalesCents is what it sold from then until the store's last released hour, on an average earlier day.
	UsualSalesCents int64 `json:"usual_sales_cents"`
}

// HourlyEstimates is the reply of POST /v1/estimates/hourly-sales.
type HourlyEstimates struct {
	EstimateBasis
	// Hours is ascending, and has only the days that have closed.
	Hours []HourlyEstimate `json:"hours"`
}

// HourlyEstimate holds the sales of the selected products in one local hour.
type HourlyEstimate struct {
	Hour string `json:"hour"`
	// SalesCents is the figure of a query. EstimatedSalesCents adds a share of the sales that are known only by day.
	SalesCents          int64 `json:"sales_cents"`
	EstimatedSalesCents int64 `json:"estimated_sales_cents"`
}
