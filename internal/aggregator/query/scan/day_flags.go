package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

type bucketDays = layout.DaySet

// flagTests caches the flagged store groups of one bucketDays, by flag and index into Scope.Ranges.
type flagTests struct {
	bucketDays
	groups [layout.DayFlagCount][1 + len(comparisonSuffixes)]layout.GroupSet
	// builtRanges has a bit for each element of groups that is valid.
	builtRanges [layout.DayFlagCount]uint8
}

// hasFlag reports whether a store of a row has flag, offset days before one of the row's days. offset is 0 or that of
// a comparison.
func (t *Table) hasFlag(key *rowKey, flag layout.DayFlag, offset cell.Day) bool {
	if !t.hasFlagInScope(flag) {
		return false
	}
	if key.bucket == nil {
		return t.flagged[flag].HasDay(layout.DaySet{DayRange: t.plan.Ranges[0].Shift(-offset), Step: 1})
	}
	cache, rangeIndex := t.getFlagTests(key.bucket), 1+slices.Index(t.plan.offsets, offset)
	groups := &cache.groups[flag][rangeIndex]
	if cache.builtRanges[flag]>>rangeIndex&1 == 0 {
		cache.builtRanges[flag] |= 1 << rangeIndex
		days := layout.DaySet{DayRange: cache.Shift(-offset), Step: cache.Step}
		*groups = t.flagged[flag].FindGroups(t.plan.Selection, days)
	}
	return groups.Contains(uint32(key.storeGroup))
}

// hasFlagInScope reports whether a selected store has flag in any of the query's ranges.
func (t *Table) hasFlagInScope(flag layout.DayFlag) bool {
	if t.testedFlags>>flag&1 == 0 && t.doubts != nil {
		t.testedFlags |= 1 << flag
		t.flagged[flag] = t.doubts.FindFlaggedDays(&t.plan.Scope, flag)
	}
	return t.flagged[flag] != nil
}

// getFlagTests returns the cache of a bucket. Buckets with the same days share one.
func (t *Table) getFlagTests(bucket *timeBucket) *flagTests {
	cache := &bucket.flagTests
	if *cache == nil {
		days, step := t.plan.findBucketDays(bucket)
		key := bucketDays{DayRange: days, Step: step}
		*cache = t.flagTests[key]
		if *cache == nil {
			*cache = &flagTests{bucketDays: key}
			t.flagTests[key] = *cache
		}
	}
	return *cache
}

// listFlaggedRows returns the indexes of the rows that have a store-day with flag, and then len(rows) for the total.
func (t *Table) listFlaggedRows(flag layout.DayFlag, rows []row, buckets []*timeBucket) (indexes []int) {
	if !t.hasFlag(new(t.plan.getTotalKey()), flag, 0) {
		return nil
	}
	for index, r := range rows {
		key := rowKey{bucket: buckets[r.groups[axisTime]], storeGroup: int(r.groups[axisStore])}
		if t.hasFlag(&key, flag, 0) {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, len(rows))
}
