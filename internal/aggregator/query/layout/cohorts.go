package layout

import (
	"fmt"
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// These limit the cohorts: those with series, the store groups among them, and all.
	maxSeriesCohorts = 24
	maxGroupCohorts  = 4
	MaxCohorts       = 192
	// maxCohortColumns is the number of columns up to which every cohort has products, and not only the first.
	maxCohortColumns = 2048
)

// Cohort is a set of stores whose sums every node holds.
type Cohort struct {
	// Name identifies the filter that selects the stores, across catalogs.
	Name string
	// Stores ascends.
	Stores []chain.StoreCode
	// HasSeries adds the sums by day and by hour to the totals. HasProducts adds the columns of products to both.
	HasSeries, HasProducts bool
}

// ListCohorts returns the sets of stores that filters and dimensions often select: all of them, each value of the
// attributes of the classes, the largest store groups, each region, and each region's part of the others.
func (l *Layout) ListCohorts() []Cohort {
	var all Cohort
	for code := range l.StoreLayouts {
		all.Stores = append(all.Stores, chain.StoreCode(code))
	}
	cohorts, classCount := sortCohorts([]Cohort{all}), 1
	for _, name := range l.sortAttributes() {
		values := l.Attributes[name]
		classCount = min(classCount*len(values.Labels), MaxCohorts)
		if classCount <= sums.MaxClasses {
			getValue := func(code chain.StoreCode) string { return l.Catalog.Stores[code].Attributes[name] }
			cohorts = append(cohorts, all.splitStores("attribute "+name, getValue)...)
		}
	}
	var groups []Cohort
	for _, group := range l.Catalog.StoreGroups {
		groups = append(groups, Cohort{Name: "group " + group.ID, Stores: slices.Sorted(slices.Values(group.Stores))})
	}
	groups = sortCohorts(groups)
	cohorts = append(cohorts, groups[:min(len(groups), maxGroupCohorts)]...)
	getRegion := func(code chain.StoreCode) string { return l.Catalog.Regions[l.StoreLayouts[code].region].ID }
	seriesCount := 0
	for index, cohort := range cohorts {
		cohorts = append(cohorts, cohort.splitStores("region", getRegion)...)
		if index == 0 {
			seriesCount = min(len(cohorts), maxSeriesCohorts)
		}
	}
	cohorts = cohorts[:min(len(cohorts), MaxCohorts)]
	for index := range cohorts {
		cohorts[index].HasSeries = index < seriesCount
		cohorts[index].HasProducts = index == 0 || l.Columns.GetCount() <= maxCohortColumns
	}
	return cohorts
}

// splitStores divides the stores by the value of a dimension, and returns the result of sortCohorts.
func (c *Cohort) splitStores(dimension string, getValue func(chain.StoreCode) string) (parts []Cohort) {
	byValue := map[string][]chain.StoreCode{}
	for _, code := range c.Stores {
		value := getValue(code)
		byValue[value] = append(byValue[value], code)
	}
	for _, value := range slices.Sorted(maps.Keys(byValue)) {
		parts = append(parts, Cohort{Name: fmt.Sprintf("%s/%s=%q", c.Name, dimension, value), Stores: byValue[value]})
	}
	return sortCohorts(parts)
}

// sortCohorts returns those of cohorts that have a store, largest first.
func sortCohorts(cohorts []Cohort) []Cohort {
	slices.SortStableFunc(cohorts, func(a, b Cohort) int { return len(b.Stores) - len(a.Stores) })
	return slices.DeleteFunc(cohorts, func(cohort Cohort) bool { return len(cohort.Stores) == 0 })
}
