package scan

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

// caveatIndex holds the caveats of each store group, and last those of all groups. It is nil if there are none.
type caveatIndex [][]layout.Caveat

// canJoin reports whether next, which starts no earlier, overlaps previous or continues it unchanged.
func canJoin(previous, next *layout.Caveat) bool {
	return next.Days.First <= previous.Days.Last ||
		next.Days.First == previous.Days.Last+1 && next.CompleteMembers == previous.CompleteMembers
}

// indexCaveats joins overlapping caveats, so that a group's list does not grow with its stores.
func (p *Plan) indexCaveats(caveats []layout.Caveat) caveatIndex {
	if len(caveats) == 0 {
		return nil
	}
	getClass := func(c *layout.Caveat) int64 {
		class := int64(c.Kind)<<32 | int64(c.Product)<<1
		if c.IsUnconditional {
			class++
		}
		return class
	}
	slices.SortFunc(caveats, func(a, b layout.Caveat) int {
		return cmp.Or(cmp.Compare(getClass(&a), getClass(&b)), cmp.Compare(a.Days.First, b.Days.First))
	})
	index := make(caveatIndex, len(p.Selection.GroupStores)+1)
	for _, caveat := range caveats {
		for _, group := range [...]int{int(caveat.Group), len(index) - 1} {
			list, last := index[group], len(index[group])-1
			if last >= 0 && getClass(&list[last]) == getClass(&caveat) && canJoin(&list[last], &caveat) {
				list[last].Days.Last = max(list[last].Days.Last, caveat.Days.Last)
				list[last].CompleteMembers &= caveat.CompleteMembers
			} else {
				index[group] = append(list, caveat)
			}
		}
	}
	return index
}

// hasCaveat reports whether a store of a row has a caveat that isSelected accepts, on one of the row's days in an
// element of Scope.Ranges.
func (t *Table) hasCaveat(r *row, rangeIndex int, isSelected func(*layout.Caveat) bool) bool {
	index := t.getCaveats()
	if index == nil || len(index[r.groups[axisStore]]) == 0 {
		return false
	}
	days, caveats := t.findRowDays(r, rangeIndex), index[r.groups[axisStore]]
	for position := range caveats {
		if caveat := &caveats[position]; days.OverlapsRange(caveat.Days) && isSelected(caveat) {
			return true
		}
	}
	return false
}
