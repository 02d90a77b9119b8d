package workload

import (
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// Kind names a query shape.
type Kind string

// The query shapes. Page and Q1 to Q5 are the dashboard queries, and Q6 and FullRange are the long queries.
const (
	Q1 Kind = "Q1" // The chain or a region by hour.
	Q2 Kind = "Q2" // The chain or a region by category.
	Q3 Kind = "Q3" // Region by day, for one category.
	Q4 Kind = "Q4" // The top 50 stores, for one category.
	Q5 Kind = "Q5" // One store, hour by category.
	Q6 Kind = "Q6" // An arbitrary 60% of the stores, category by hour of day.
	// Page is the batch that the dashboard sends for one URL.
	Page Kind = "page"
	// FullRange is Q2 or Q3 over the whole history.
	FullRange Kind = "full_range"
	// Probe is the cheapest query that reports every store's version.
	Probe Kind = "probe"
	// Extract is a Parquet export, and Changes one page of the change feed.
	Extract Kind = "extract"
	Changes Kind = "changes"
)

// IsDashboard reports whether the kind is Page or one of Q1 to Q5.
func (k Kind) IsDashboard() bool { return k == Page || slices.Contains(dashboardKinds, k) }

// IsLong reports whether the kind is Q6 or FullRange.
func (k Kind) IsLong() bool { return k == Q6 || k == FullRange }

// Measures are the measures that every benchmark query selects.
var Measures = [...]string{client.MeasureSalesCents, client.MeasureRefundCents, client.MeasureFootfall}

const (
	// LongQueriesPerSecond is the rate of long queries at any dashboard rate.
	LongQueriesPerSecond = 2
	zipfExponent         = 1.1
	// regionFilterShare is the fraction of Q1 and Q2 that select one region.
	regionFilterShare = 0.3
	topStoreCount     = 50
	q6StoreShare      = 0.6
)

var dashboardKinds = []Kind{Q1, Q2, Q3, Q4, Q5}

// rangeLengths lists each kind's range lengths in days, in descending order of frequency. The first is the reference
// length.
var rangeLengths = map[Kind][]int{
	Q1: {1, 2, 7}, Q2: {30, 7, 14, 1, 90}, Q3: {30, 7, 14, 90}, Q4: {7, 1, 14, 30}, Q5: {1}, Q6: {30}, Probe: {1},
}

// Query is a request with its kind. It must not be modified.
type Query struct {
	Kind Kind
	client.Query
	// A Page has Batch instead of Query, and View is the query string of its URL, with placeholders for ids and
	// without custom dates.
	Batch []client.Query
	View  string
	// IsPolled is set for a page that a Schedule returns repeatedly, to be sent with the tag of its last answer.
	IsPolled bool
	// IsFromNewClient is set for a page whose client knows no earlier version list.
	IsFromNewClient bool
	// Viewer is nil except in a page of an Audience, in which IsLongCustom marks a custom range of over a quarter.
	Viewer       *Viewer
	IsLongCustom bool
}

// CountQueries returns the number of queries in the request.
func (q *Query) CountQueries() int { return max(1, len(q.Batch)) }

// queryParameters selects one Query. Each kind reads only some of the fields.
type queryParameters struct {
	kind            Kind
	lastDay         cell.Day
	dayCount        int
	category, store int
	region          int // -1 selects the chain.
	storeSetSeed    uint64
}

func (m *Model) buildQuery(p queryParameters) *Query {
	firstDay := max(p.lastDay-cell.Day(p.dayCount-1), m.GetFirstDay())
	query := &Query{
		Kind:  p.kind,
		Query: client.Query{From: firstDay.String(), To: p.lastDay.String(), Measures: Measures[:]},
	}
	if (p.kind == Q1 || p.kind == Q2) && p.region >= 0 {
		query.Filter.Region = []string{m.Catalog.Regions[p.region].ID}
	}
	if p.kind == Q3 || p.kind == Q4 {
		query.Filter.Category = []string{m.Catalog.Products[m.Categories[p.category]].ID}
	}
	switch p.kind {
	case Q1:
		query.GroupBy = []string{client.DimensionHour}
	case Q2:
		query.GroupBy = []string{client.DimensionCategory}
	case Q3:
		query.GroupBy = []string{client.DimensionRegion, client.DimensionDay}
	case Q4:
		query.GroupBy, query.OrderBy, query.Limit = []string{client.DimensionStore}, "-"+Measures[0], topStoreCount
	case Q5:
		query.GroupBy = []string{client.DimensionHour, client.DimensionCategory}
		query.Filter.Store = []string{m.Catalog.Stores[p.store].ID}
	case Q6:
		query.GroupBy = []string{client.DimensionCategory, client.DimensionHourOfDay}
		stores := m.newRandom(streamQueries, 0, p.storeSetSeed).Perm(m.Stores)[:max(int(q6StoreShare*float64(m.Stores)), 1)]
		slices.Sort(stores)
		for _, store := range stores {
			query.Filter.Store = append(query.Filter.Store, m.Catalog.Stores[store].ID)
		}
	}
	return query
}

// BuildReferenceQuery returns a query of kind, other than FullRange, with its reference length, ending on the last
// complete day of the history. variant selects the category, the store and the set of stores.
func (m *Model) BuildReferenceQuery(kind Kind, variant int) *Query {
	return m.buildQuery(queryParameters{
		kind: kind, lastDay: StormDay - 1, dayCount: rangeLengths[kind][0], region: -1,
		category: (42 + variant) % len(m.Categories), store: (1234 + 97*variant) % m.Stores, storeSetSeed: uint64(variant),
	})
}
