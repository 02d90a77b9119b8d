package scan

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

// rowDoubts applies layout.Doubts to the rows of a table. It consults them only where a value depends on them.
type rowDoubts struct {
	// doubts is nil if there are none.
	doubts layout.Doubts
	// flagged has the days of each flag in the query's scope, or nil. knownFlags has a bit for each valid element.
	flagged    [layout.DayFlagCount]*layout.FlaggedDays
	knownFlags uint8
	// caveats is valid if hasCaveatIndex is set.
	caveats        caveatIndex
	hasCaveatIndex bool
	// splitGroups caches the shares that isSplit computes, by the caveat's kind and product.
	splitGroups map[[2]int][]memberShare

	// daySetIndexes holds, by time bucket, 1 + an index into daySets, or 0. The hours of a day share an element.
	daySetIndexes []uint32
	daySets       []flaggedDaySet
	groupSets     []layout.GroupSet
}

// flaggedDaySet holds the days of some time buckets.
type flaggedDaySet struct {
	layout.DaySet
	// groupSets holds 1 + an index into rowDoubts.groupSets, or 0, by flag and index into Scope.Ranges.
	groupSets [layout.DayFlagCount][1 + maxComparisons]uint32
}

func (d *rowDoubts) resetDoubts() {
	clear(d.groupSets)
	*d = rowDoubts{daySetIndexes: d.daySetIndexes[:0], daySets: d.daySets[:0], groupSets: d.groupSets[:0]}
}

// SetDoubts qualifies the rows of t.
func (t *Table) SetDoubts(doubts layout.Doubts) {
	t.resetDoubts()
	t.doubts = doubts
}

// findFlaggedDays returns nil unless a selected store has flag in one of the query's ranges.
func (t *Table) findFlaggedDays(flag layout.DayFlag) *layout.FlaggedDays {
	if t.knownFlags>>flag&1 == 0 && t.doubts != nil {
		t.knownFlags |= 1 << flag
		t.flagged[flag] = t.doubts.FindFlaggedDays(&t.plan.Scope, flag)
	}
	return t.flagged[flag]
}

// getCaveats returns nil if the query's scope has no product caveats.
func (t *Table) getCaveats() caveatIndex {
	if !t.hasCaveatIndex && t.doubts != nil {
		t.caveats, t.hasCaveatIndex = t.plan.indexCaveats(t.doubts.ListProductCaveats(&t.plan.Scope)), true
	}
	return t.caveats
}

// hasDoubts is false if no row has a flag or a caveat.
func (t *Table) hasDoubts() bool {
	for flag := range layout.DayFlagCount {
		if t.findFlaggedDays(flag) != nil {
			return true
		}
	}
	return t.getCaveats() != nil
}

// getDaySet returns the days of a time bucket. The result is valid until the next call.
func (t *Table) getDaySet(bucket uint32) *flaggedDaySet {
	if int(bucket) >= len(t.daySetIndexes) {
		t.indexDaySets()
	}
	return &t.daySets[t.daySetIndexes[bucket]-1]
}

// indexDaySets finds the days of the buckets that lack them. Buckets are mostly added in order, so it compares each
// only with the one before it.
func (t *Table) indexDaySets() {
	for _, key := range t.keys[len(t.daySetIndexes):] {
		if days := t.plan.findBucketDays(&key); len(t.daySets) == 0 || t.daySets[len(t.daySets)-1].DaySet != days {
			t.daySets = append(t.daySets, flaggedDaySet{DaySet: days})
		}
		t.daySetIndexes = append(t.daySetIndexes, uint32(len(t.daySets)))
	}
}

// findRowDays returns the days of a row in an element of Scope.Ranges.
func (t *Table) findRowDays(r *row, rangeIndex int) layout.DaySet {
	p := t.plan
	if r.isTotal() {
		return layout.DaySet{DayRange: p.Ranges[rangeIndex], Step: 1}
	}
	days := t.getDaySet(r.groups[axisTime]).DaySet
	days.DayRange = days.Shift(p.Ranges[rangeIndex].First - p.First)
	return days
}

// hasFlag reports whether a store of a row has flag on one of the row's days in an element of Scope.Ranges.
func (t *Table) hasFlag(r *row, flag layout.DayFlag, rangeIndex int) bool {
	flagged := t.findFlaggedDays(flag)
	if flagged == nil {
		return false
	}
	if r.isTotal() {
		return flagged.HasDay(t.findRowDays(r, rangeIndex))
	}
	index := &t.getDaySet(r.groups[axisTime]).groupSets[flag][rangeIndex]
	if *index == 0 {
		t.groupSets = append(t.groupSets, flagged.FindGroups(t.plan.Selection, t.findRowDays(r, rangeIndex)))
		*index = uint32(len(t.groupSets))
	}
	return t.groupSets[*index-1].Contains(r.groups[axisStore])
}

// listFlaggedRows returns the indexes of the rows that have a store-day with flag, and then len(rows) for the total.
func (t *Table) listFlaggedRows(flag layout.DayFlag, rows []row, workspace *Workspace) []int {
	if total := t.plan.getTotalRow(); !t.hasFlag(&total, flag, 0) {
		return nil
	}
	indexes := workspace.indexes.Allocate(len(rows) + 1)[:0]
	for index := range rows {
		if t.hasFlag(&rows[index], flag, 0) {
			indexes = append(indexes, index)
		}
	}
	return append(indexes, len(rows))
}
