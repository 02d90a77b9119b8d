package checker

import (
	"math/rand/v2"
	"slices"
)

// groupings starts with the coarseGroupingCount groupings whose results stay small over a long range.
var groupings = [][]string{
	nil, {"store"}, {"category"}, {"department"}, {"hour_of_day"},
	{"region", "day"}, {"region", "department", "category"}, {"store", "category"},
	{"store", "day", "department"}, {"hour"}, {"hour_of_day", "category"}, {"store", "hour_of_day"},
}

const coarseGroupingCount = 5

type query struct {
	From            date     `json:"from"`
	To              date     `json:"to"`
	GroupBy         []string `json:"group_by,omitempty"`
	Filter          filter   `json:"filter,omitzero"`
	Columns         []string `json:"columns,omitempty"`
	CompareDays     int      `json:"compare_days,omitempty"`
	AlsoCompareDays int      `json:"also_compare_days,omitempty"`
	OrderBy         string   `json:"order_by,omitempty"`
	Limit           int      `json:"limit,omitempty"`
	StoresOf        *int     `json:"stores_of,omitempty"`
	AllowPartial    bool     `json:"allow_partial,omitempty"`
	RefundBasis     string   `json:"refund_basis,omitempty"`
	CoverageDetails bool     `json:"coverage_details"`
}

type filter struct {
	Region     []string `json:"region,omitempty"`
	Store      []string `json:"store,omitempty"`
	Department []string `json:"department,omitempty"`
	Category   []string `json:"category,omitempty"`
	HourOfDay  []int    `json:"hour_of_day,omitempty"`
}

func newQuery(firstDay, lastDay int, groupBy []string) query {
	return query{From: date(firstDay), To: date(lastDay), GroupBy: groupBy, CoverageDetails: true}
}

// generateQuery mostly reads the days that are changing, where currentDay is the stores' simulated date.
func generateQuery(random *rand.Rand, chain *catalog, currentDay int) query {
	lastDay := currentDay - random.IntN(4)
	result := newQuery(lastDay-random.IntN(3), lastDay, groupings[random.IntN(len(groupings))])
	switch random.IntN(40) {
	case 0:
		result = newQuery(firstDay, currentDay, groupings[random.IntN(2)])
	case 1, 2, 3: // Aggregators store the sums of longer periods separately.
		lastDay -= random.IntN(2) * random.IntN(40)
		result = newQuery(lastDay-random.IntN(40), lastDay, groupings[random.IntN(coarseGroupingCount)])
	}
	result.Filter = generateFilter(random, chain)
	result.RefundBasis = map[int]string{0: "return_date", 1: "sale_date"}[random.IntN(8)]
	if random.IntN(4) == 0 {
		result.CompareDays = []int{1, 7, 7, 1 + random.IntN(20)}[random.IntN(4)]
		result.AlsoCompareDays = []int{0, 0, 0, 28}[random.IntN(4)]
	}
	result.chooseColumns(random)
	result.AllowPartial = random.IntN(2) == 0
	return result
}

// chooseColumns requests the sides of the query's comparisons, and for a third of the queries the bounds.
func (q *query) chooseColumns(random *rand.Rand) {
	q.Columns = nil
	comparisonCount, hasBounds := len(q.listOffsets()), random.IntN(3) == 0
	if comparisonCount > 0 || hasBounds {
		q.Columns = listComparisonColumns(comparisonCount)
	}
	if hasBounds {
		q.Columns = append(q.Columns, listBoundColumns(comparisonCount)...)
	}
}

// generateFilter chooses the filters of stores, products and hours independently.
func generateFilter(random *rand.Rand, chain *catalog) (result filter) {
	switch random.IntN(10) {
	case 0, 1:
		for _, index := range random.Perm(len(chain.Stores))[:1+random.IntN(len(chain.Stores)-1)] {
			result.Store = append(result.Store, chain.Stores[index].ID)
		}
	case 2:
		result.Region = []string{chain.Regions[random.IntN(len(chain.Regions))].ID}
	}
	categories := chain.listCategories()
	random.Shuffle(len(categories), func(a, b int) { categories[a], categories[b] = categories[b], categories[a] })
	switch choice := random.IntN(16); choice {
	case 0, 1:
		result.Department = []string{chain.getDepartment(categories[0])}
	case 2, 3, 4:
		for _, category := range categories[:1+choice/4*random.IntN(4)] {
			result.Category = append(result.Category, chain.Products[category].ID)
		}
	case 5: // The category may be outside the department, as in an open dashboard after a move.
		result.Department = []string{chain.getDepartment(categories[random.IntN(2)])}
		result.Category = []string{chain.Products[categories[0]].ID}
	}
	if random.IntN(10) == 0 {
		for _, offset := range random.Perm(hoursPerDay)[:1+random.IntN(3)] {
			result.HourOfDay = append(result.HourOfDay, openingHour+offset)
		}
	}
	return result
}

// listOffsets returns the day count of each comparison.
func (q *query) listOffsets() []int {
	return slices.DeleteFunc([]int{q.CompareDays, q.AlsoCompareDays}, func(offset int) bool { return offset == 0 })
}

func (q *query) hasDimension(names ...string) bool {
	return slices.ContainsFunc(q.GroupBy, func(name string) bool { return slices.Contains(names, name) })
}

func (q *query) isHourly() bool {
	return q.hasDimension("hour", "hour_of_day") || q.Filter.HourOfDay != nil
}

func passesList(list []string, id string) bool { return list == nil || slices.Contains(list, id) }

func (q *query) selectsStore(chain *catalog, store *catalogStore) bool {
	return passesList(q.Filter.Store, store.ID) && passesList(q.Filter.Region, chain.getRegion(store.ID))
}

func (f *filter) hasProducts() bool { return f.Department != nil || f.Category != nil }

func (f *filter) countSelected(chain *catalog, categories []int) (count int) {
	for _, category := range categories {
		if passesList(f.Department, chain.getDepartment(category)) && passesList(f.Category, chain.Products[category].ID) {
			count++
		}
	}
	return count
}

// leavesOneCategory is false for a department alone, which has no footfall whatever its size.
func (f *filter) leavesOneCategory(chain *catalog) bool {
	return f.Category != nil && f.countSelected(chain, chain.listCategories()) == 1
}
