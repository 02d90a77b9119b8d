package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// bucketDays holds the days of a time bucket: each step-th of days.
type bucketDays struct {
	days cell.DayRange
	step cell.Day
}

// flagTests caches the tests of one bucketDays, by flag and index into Scope.Ranges.
type flagTests struct {
	bucketDays
	tests [layout.DayFlagCount][1 + len(comparisonSuffixes)]layout.FlagTest
	// builtRanges has a bit for each element of tests that is valid.
	builtRanges [layout.DayFlagCount]uint8
}

// hasFlag reports whether a store of a row has flag, offset days before one of the row's days. offset is 0 or that of
// a comparison.
func (t *Table) hasFlag(key *rowKey, flag layout.DayFlag, offset cell.Day) bool {
	if !t.hasFlagInScope(flag) {
		return false
	}
	cache, rangeIndex := t.getFlagTests(key.bucket), 1+slices.Index(t.plan.offsets, offset)
	isFlagged := &cache.tests[flag][rangeIndex]
	if cache.builtRanges[flag]>>rangeIndex&1 == 0 {
		cache.builtRanges[flag] |= 1 << rangeIndex
		*isFlagged = t.doubts.NewFlagTest(t.plan.Selection, flag, cache.listRanges(offset))
	}
	return *isFlagged != nil && (key.bucket == nil || (*isFlagged)(key.storeGroup))
}

// hasFlagInScope reports whether a selected store has flag in any of the query's ranges.
func (t *Table) hasFlagInScope(flag layout.DayFlag) bool {
	if t.testedFlags>>flag&1 == 0 && t.doubts != nil {
		t.testedFlags |= 1 << flag
		if t.doubts.NewFlagTest(t.plan.Selection, flag, t.plan.Ranges) != nil {
			t.presentFlags |= 1 << flag
		}
	}
	return t.presentFlags>>flag&1 != 0
}

// getFlagTests returns the cache of a bucket, or for nil of the total. Buckets with the same days share one.
func (t *Table) getFlagTests(bucket *timeBucket) *flagTests {
	cache := &t.totalFlagTests
	if bucket != nil {
		cache = &bucket.flagTests
	}
	if *cache == nil {
		days, step := t.plan.findBucketDays(bucket)
		key := bucketDays{days, step}
		*cache = t.flagTests[key]
		if *cache == nil {
			*cache = &flagTests{bucketDays: key}
			t.flagTests[key] = *cache
		}
	}
	return *cache
}

func (b bucketDays) listRanges(offset cell.Day) (ranges []cell.DayRange) {
	days := b.days.Shift(-offset)
	if b.step == 1 {
		return []cell.DayRange{days}
	}
	for day := days.First; day <= days.Last; day += b.step {
		ranges = append(ranges, cell.DayRange{First: day, Last: day})
	}
	return ranges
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
