package model

// ExplainRequest is the body of POST /v1/explain. Its fields are those of a Query.
type ExplainRequest struct {
	From   string `json:"from,omitempty"`
	To     string `json:"to,omitempty"`
	Range  string `json:"range,omitempty"`
	Filter Filter `json:"filter,omitzero"`
	// CompareDays is required.
	CompareDays int `json:"compare_days"`
	// Limit is the maximum row count of each Ranking. 0 selects 10.
	Limit int `json:"limit,omitempty"`
}

// Explanation splits the change of sales in the total comparison. docs/reference/explain.md has the method.
type Explanation struct {
	EstimateBasis
	From string `json:"from"`
	To   string `json:"to"`
	// IsExact is set if it is in the result of every query behind the explanation.
	IsExact bool `json:"is_exact"`
	// Uncompared holds the ids of the stores of which the comparison leaves out a day with sales.
	Uncompared []string `json:"uncompared"`
	// SalesCents covers the whole range. CurrentCents and PreviousCents cover the store-hours that are compared.
	SalesCents    int64  `json:"sales_cents"`
	CurrentCents  *int64 `json:"current_cents"`
	PreviousCents *int64 `json:"previous_cents"`
	// Change is nil if the query has none, because nothing was compared or too much is folded. The fields below are then
	// empty.
	Change *Change `json:"change"`
	// Parts sums to Change.Cents, and so does each Ranking.
	Parts      ChangeParts `json:"parts"`
	Regions    Ranking     `json:"regions"`
	Stores     Ranking     `json:"stores"`
	Categories Ranking     `json:"categories"`
}

// Change is a difference of sales with the bounds that a query gives it. A bound is nil if it is unknown.
type Change struct {
	Cents     int64  `json:"cents"`
	LowCents  *int64 `json:"low_cents"`
	HighCents *int64 `json:"high_cents"`
}

// ChangeParts splits a change by the factors of a category's sales.
type ChangeParts struct {
	// BasketsCents follows the number of all baskets in the selected stores.
	BasketsCents int64 `json:"baskets_cents"`
	// PenetrationCents follows the share of those that contain the category.
	PenetrationCents int64 `json:"penetration_cents"`
	// UnitsCents follows the category's units in a basket that contains it.
	UnitsCents int64 `json:"units_cents"`
	// PriceCents follows the category's sales per unit.
	PriceCents int64 `json:"price_cents"`
	// UnsplitCents is the change of the sales whose factors are unknown, such as folded ones.
	UnsplitCents int64 `json:"unsplit_cents"`
}

// Ranking lists the regions, stores or categories with the largest changes.
type Ranking struct {
	// Rows is descending by the magnitude of Change.Cents.
	Rows []Contribution `json:"rows"`
	// OtherCents sums the OtherCount changes beyond ExplainRequest.Limit.
	OtherCount int   `json:"other_count"`
	OtherCents int64 `json:"other_cents"`
	// UnattributedCents is the rest of the change, which folding or an open day keeps from any member.
	UnattributedCents int64 `json:"unattributed_cents"`
}

// Contribution is the change of one region, store or category.
type Contribution struct {
	ID            string `json:"id"`
	CurrentCents  *int64 `json:"current_cents"`
	PreviousCents *int64 `json:"previous_cents"`
	Change        Change `json:"change"`
	// IsBound is set if the query has no change, and Change.Cents is the bound that proves its direction.
	IsBound bool `json:"is_bound"`
	// Parts is set for a category, and sums to Change.Cents.
	Parts *ChangeParts `json:"parts,omitempty"`
}
