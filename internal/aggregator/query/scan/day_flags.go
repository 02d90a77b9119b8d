package scan

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// flaggedDays is a flag on each step-th of days.
type flaggedDays struct {
	days cell.DayRange
	step cell.Day
	flag layout.DayFlag
}

// hasFlag reports whether a store of a row has flag, offset days before one of the row's days.
func (t *Table) hasFlag(key *rowKey, flag layout.DayFlag, offset cell.Day) bool {
	if !t.hasFlagInScope(flag) {
		return false
	}
	isFlagged := t.getFlagTest(key.bucket, flag, offset)
	return isFlagged != nil && (key.bucket == nil || isFlagged(key.storeGroup))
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

// flagLookup is the last call of getFlagTest with one flag. Consecutive rows mostly share their bucket.
type flagLookup struct {
	bucket *timeBucket
	offset cell.Day
	isSet  bool
	test   layout.FlagTest
}

func (t *Table) getFlagTest(bucket *timeBucket, flag layout.DayFlag, offset cell.Day) layout.FlagTest {
	last := &t.lastFlagLookups[flag]
	if last.isSet && last.bucket == bucket && last.offset == offset {
		return last.test
	}
	days, step := t.plan.findBucketDays(bucket)
	key := flaggedDays{days.Shift(-offset), step, flag}
	test, found := t.flagTests[key]
	if !found {
		test = t.doubts.NewFlagTest(t.plan.Selection, flag, key.listRanges())
		t.flagTests[key] = test
	}
	*last = flagLookup{bucket, offset, true, test}
	return test
}

func (f flaggedDays) listRanges() (ranges []cell.DayRange) {
	if f.step == 1 {
		return []cell.DayRange{f.days}
	}
	for day := f.days.First; day <= f.days.Last; day += f.step {
		ranges = append(ranges, cell.DayRange{First: day, Last: day})
	}
	return ranges
}

// listUnverifiedRows returns model.Result.UnverifiedRows.
func (t *Table) listUnverifiedRows(rows []row, buckets []*timeBucket) (indexes []int) {
	if !t.hasFlag(new(t.plan.getTotalKey()), layout.FlagUnverified, 0) {
		return nil
	}
	for index, r := range rows {
		key := rowKey{bucket: buckets[r.groups[axisTime]], storeGroup: int(r.groups[axisStore])}
		if t.hasFlag(&key, layout.FlagUnverified, 0) {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, len(rows))
}
