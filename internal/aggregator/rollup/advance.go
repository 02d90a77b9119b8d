package rollup

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// maxAdvanceBytes bounds the encoded changes that one advance logs. Past it, as in a rebuild, days start over.
const maxAdvanceBytes = 8 << 20

// advancer derives the trees of its forest from those of an earlier one. It reads no cells: it logs what has changed.
type advancer struct {
	*pairer
	old     *forest
	changes map[cell.Day]storage.DayChanges
	// restated lists, by day, the stores whose dayState may differ.
	restated map[cell.Day][]int
}

// advanceTrees sets the trees of the pairer's forest, whose cells are those of old plus changes.
func (p *pairer) advanceTrees(old *forest, changes map[cell.Day]storage.DayChanges) {
	a := advancer{p, old, changes, map[cell.Day][]int{}}
	a.sortChanges()
	a.listChangedSales()
	if a.offset != 0 {
		for store := range a.schema.Stores {
			a.listChangedStates(store)
		}
	}
	for _, t := range old.trees {
		var updates []leafUpdate
		for _, day := range a.listLeafDays(t.Subset) {
			if update, isChanged := a.updateLeaf(t, day); isChanged {
				updates = append(updates, update)
			}
		}
		p.trees = append(p.trees, tree{t.Subset, updateNode(t.root, 0, rootLevel, updates)})
	}
}

// changesSales reports whether a block of changes may affect dayState.hasSales. A few late returns do not.
func changesSales(b *block.Block) bool {
	rows := b.GetRows()
	return rows == nil || slices.ContainsFunc(rows, func(row block.Row) bool { return hasSales(&row.Values) })
}

// sortChanges orders each day's changes by store, and gives up those beyond maxAdvanceBytes, oldest days first.
func (a *advancer) sortChanges() {
	byteCount := 0
	for _, day := range slices.Backward(slices.Sorted(maps.Keys(a.changes))) {
		stores := a.changes[day].Stores
		slices.SortFunc(stores, func(a, b storage.StoreChange) int { return a.StoreIndex - b.StoreIndex })
		for _, c := range stores {
			byteCount += len(c.Block.Bytes())
		}
		if byteCount > maxAdvanceBytes {
			a.changes[day] = storage.DayChanges{IsUnknown: true}
		}
	}
}

// listChangedSales adds the store-days with other sales to restated, and sets firstSalesDays.
func (a *advancer) listChangedSales() {
	isFirstDayChanged := false
	for day, changes := range a.changes {
		for _, c := range changes.Stores {
			if changesSales(c.Block) {
				a.restated[day] = append(a.restated[day], c.StoreIndex)
			}
		}
		for store := 0; store < len(a.schema.Stores) && changes.IsUnknown; store++ {
			a.restated[day] = append(a.restated[day], store)
		}
		isFirstDayChanged = isFirstDayChanged || slices.ContainsFunc(a.restated[day], func(store int) bool {
			return day <= a.old.firstSalesDays[store] && needsFirstSalesDay(a.cells.GetSummary(store))
		})
	}
	for store := range a.schema.Stores {
		summary, oldSummary := a.cells.GetSummary(store), a.old.cells.GetSummary(store)
		if summary != oldSummary && needsFirstSalesDay(summary) && !needsFirstSalesDay(oldSummary) {
			isFirstDayChanged = true
		}
	}
	a.firstSalesDays = a.old.firstSalesDays
	if isFirstDayChanged {
		a.firstSalesDays = a.findFirstSalesDays()
	}
}

// appendOtherRanges appends each of ranges that others lacks.
func appendOtherRanges(output []cell.DayRange, ranges, others []*wire.DayRange) []cell.DayRange {
	for index, r := range ranges {
		isEqual := func(other *wire.DayRange) bool { return crdt.ToDayRange(other) == crdt.ToDayRange(r) }
		if (index >= len(others) || !isEqual(others[index])) && !slices.ContainsFunc(others, isEqual) {
			output = append(output, crdt.ToDayRange(r))
		}
	}
	return output
}

// listCandidateDays returns ranges outside which describeDay gives equal states for two summaries of one store.
func (a *advancer) listCandidateDays(store int, old, summary *wire.Summary) []cell.DayRange {
	isSameGap := func(a, b *wire.Gap) bool { return proto.Equal(a, b) }
	if old.GetRecordingSince() != summary.GetRecordingSince() || (old == nil) != (summary == nil) ||
		!slices.EqualFunc(old.GetGaps(), summary.GetGaps(), isSameGap) ||
		!proto.Equal(old.GetPostedLate(), summary.GetPostedLate()) ||
		a.old.firstSalesDays[store] != a.firstSalesDays[store] || !a.schema.hasSameDays(a.old.schema, store) {
		return []cell.DayRange{{Last: treeDays}}
	}
	oldDays := a.schema.getUnsettledDays(old.GetReleasedThrough())
	days := a.schema.getUnsettledDays(summary.GetReleasedThrough())
	ranges := []cell.DayRange{{First: min(oldDays.First, days.First), Last: max(oldDays.Last, days.Last)}}
	for _, pair := range [][2]*wire.Summary{{old, summary}, {summary, old}} {
		ranges = appendOtherRanges(ranges, pair[0].GetWithholding(), pair[1].GetWithholding())
		if overdue := pair[0].GetOverdueDays(); overdue != nil {
			ranges = append(ranges, crdt.ToDayRange(overdue))
		}
	}
	return ranges
}

// listChangedStates adds the days on which a store's summary gives another state to restated.
func (a *advancer) listChangedStates(store int) {
	old, summary := a.old.cells.GetSummary(store), a.cells.GetSummary(store)
	if old == summary && a.old.schema == a.schema && a.old.firstSalesDays[store] == a.firstSalesDays[store] {
		return
	}
	first, last := a.cells.GetDayRange()
	for _, days := range a.listCandidateDays(store, old, summary) {
		for day := max(days.First, first-a.offset); day <= min(days.Last, last+a.offset); day++ {
			if a.old.describeDay(store, day, 0) != a.describeDay(store, day, 0) {
				a.restated[day] = append(a.restated[day], store)
			}
		}
	}
}

// listLeafDays returns the days whose leaves may differ, ascending.
func (a *advancer) listLeafDays(subset Subset) []cell.Day {
	days := make([]cell.Day, 0, len(a.changes)+2*len(a.restated))
	for day := range a.changes {
		days = append(days, day+subset.getShift())
	}
	for day := range a.restated {
		days = append(days, max(0, day), max(0, day+subset.Offset))
	}
	slices.Sort(days)
	return slices.Compact(days)
}

func (a *advancer) updateLeaf(t tree, day cell.Day) (update leafUpdate, isChanged bool) {
	old, cellChanges := t.root.findLeaf(day), a.changes[day-t.getShift()]
	resetLeaf := func() (leafUpdate, bool) {
		leaf := a.buildLeaf(t.Subset, day)
		return leafUpdate{day: day, leaf: leaf, isReset: true}, leaf != nil || old != nil
	}
	if cellChanges.IsUnknown || t.Kind == Pairs && a.changes[day-t.Offset].IsUnknown {
		return resetLeaf()
	}
	var stores []int
	if t.Kind != Everything {
		stores = slices.Concat(a.restated[day], a.restated[day-t.Offset])
	}
	if old == nil && (len(stores) == 0 || !a.hasLeaf(t.Subset, day)) {
		return update, false
	}
	if old == nil {
		old = newNode(day, 0)
	}
	leaf := a.updateMasks(t.Subset, old, stores)
	if t.Kind != Everything && leaf.shouldInvert(t.Kind, len(a.schema.Stores)) {
		return resetLeaf()
	}
	update = leafUpdate{day: day, changes: newChangeList(day, a.listChanges(t.Subset, old, &leaf, stores))}
	if update.changes.size == 0 && slices.Equal(old.exceptions, leaf.exceptions) {
		return update, false
	}
	// Without parts, nothing would ever read the changes.
	update.isReset = !t.root.hasParts(day)
	if update.isReset {
		leaf.parts, leaf.log = new(partSet), new(logEntry)
	} else {
		leaf.log = leaf.log.appendChanges(update.changes)
	}
	if leaf.storedCount+leaf.complementCount > 0 {
		update.leaf = new(leaf)
	}
	return update, true
}

// updateMasks returns a copy of a leaf with the current masks of stores.
func (a *advancer) updateMasks(subset Subset, old *node, stores []int) node {
	leaf, isChanged := *old, false
	if len(stores) == 0 {
		return leaf
	}
	later, earlier := a.getDay(leaf.first), a.getDay(leaf.first-subset.Offset)
	a.masks = old.listMasks(a.masks, len(a.schema.Stores))
	for _, store := range stores {
		mask := leaf.toStoredMask(a.getMask(subset.Kind, store, later, earlier))
		a.masks[store], isChanged = mask, isChanged || mask != a.masks[store]
	}
	if isChanged {
		leaf.setMasks(subset.Kind, a.masks)
	}
	return leaf
}

// listChanges returns the difference between two versions of a leaf, whose masks are equal outside stores.
func (a *advancer) listChanges(subset Subset, old, leaf *node, stores []int) (changes []change) {
	var blocks []storage.StoreChange
	if subset.Kind != Pairs {
		blocks = a.changes[leaf.first-subset.getShift()].Stores
	}
	stores = slices.DeleteFunc(stores, func(store int) bool { return old.getMask(store) == leaf.getMask(store) })
	for _, c := range blocks {
		if leaf.getMask(c.StoreIndex) != 0 {
			stores = append(stores, c.StoreIndex)
		}
	}
	slices.Sort(stores)
	stores = slices.Compact(stores)
	changes = make([]change, 0, len(stores)+len(stores)/2)
	for _, store := range stores {
		compareStore := func(c storage.StoreChange, store int) int { return c.StoreIndex - store }
		start, _ := slices.BinarySearchFunc(blocks, store, compareStore)
		end, _ := slices.BinarySearchFunc(blocks, store+1, compareStore)
		changes = a.appendChanges(changes, store, leaf.first, &changeInput{
			subset: subset, sign: leaf.getSign(), oldCells: a.old.cells, cells: a.cells,
			oldMask: old.getMask(store), mask: leaf.getMask(store), blocks: blocks[start:end],
		})
	}
	return changes
}
