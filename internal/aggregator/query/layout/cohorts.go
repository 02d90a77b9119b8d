package layout

import (
	"maps"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// These limit the cohorts of one replica group: those with series, the store groups among them, and all.
	maxSeriesCohorts = 24
	maxGroupCohorts  = 4
	maxCohorts       = 192
	// maxCohortColumns is the number of columns up to which every cohort has products, and not only the first.
	maxCohortColumns = 2048
)

// ListCohorts returns the sets of the stores of shards that filters and dimensions often select: all of them, each
// value of the attributes of the classes, the largest store groups, each region, and each region's part of the others.
func (l *Layout) ListCohorts(shards []chain.ShardCode) (cohorts []sums.Cohort) {
	var all []chain.StoreCode
	for _, shard := range shards {
		all = append(all, l.Shards[shard].Stores...)
	}
	sets := [][]chain.StoreCode{all}
	classCount := 1
	for _, name := range l.sortAttributes() {
		values := l.Attributes[name]
		classCount = min(classCount*len(values.Labels), maxCohorts)
		if classCount <= sums.MaxClasses {
			sets = append(sets, splitStores(all, func(code chain.StoreCode) uint32 { return values.Ranks[code] })...)
		}
	}
	var groups [][]chain.StoreCode
	for _, group := range l.Catalog.StoreGroups {
		isElsewhere := func(code chain.StoreCode) bool { return !slices.Contains(shards, l.StoreLayouts[code].Shard) }
		groups = append(groups, slices.DeleteFunc(slices.Clone(group.Stores), isElsewhere))
	}
	groups = sortLargeSets(groups)
	sets = append(sets, groups[:min(len(groups), maxGroupCohorts)]...)
	seriesCount := 0
	for index, set := range sets {
		sets = append(sets, splitStores(set, func(code chain.StoreCode) uint32 { return l.StoreLayouts[code].region })...)
		if index == 0 {
			seriesCount = min(len(sets), maxSeriesCohorts)
		}
	}
	for index, set := range sets[:min(len(sets), maxCohorts)] {
		stores := make([]sums.Bitmap, len(shards))
		for _, code := range set {
			store := &l.StoreLayouts[code]
			stores[slices.Index(shards, store.Shard)].Add(int(store.IndexInShard))
		}
		hasProducts := index == 0 || l.Columns.GetCount() <= maxCohortColumns
		cohorts = append(cohorts, sums.Cohort{Stores: stores, HasSeries: index < seriesCount, HasProducts: hasProducts})
	}
	return cohorts
}

// splitStores divides codes by getKey, and returns the result of sortLargeSets.
func splitStores(codes []chain.StoreCode, getKey func(chain.StoreCode) uint32) (sets [][]chain.StoreCode) {
	byKey := map[uint32][]chain.StoreCode{}
	for _, code := range codes {
		byKey[getKey(code)] = append(byKey[getKey(code)], code)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		sets = append(sets, byKey[key])
	}
	return sortLargeSets(sets)
}

// sortLargeSets returns those of sets that have minClassSize stores, largest first.
func sortLargeSets(sets [][]chain.StoreCode) [][]chain.StoreCode {
	slices.SortStableFunc(sets, func(a, b []chain.StoreCode) int { return len(b) - len(a) })
	return slices.DeleteFunc(sets, func(set []chain.StoreCode) bool { return len(set) < minClassSize })
}
