package scan

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// resolveTop lets scans leave out records if the query asks only for the first rows by a column. Each row must then
// come from one node.
func (s *measureSet) resolveTop(spec *querypb.Spec, output *Presentation) {
	isLimited := output.orderBy != nil && output.limit < maxListedRows
	isByStore := layout.DimensionSet(spec.Dimensions).Has(layout.DimensionStore)
	if isLimited && isByStore {
		limit := uint32(output.offset + output.limit)
		spec.Top = &querypb.Top{Column: s.namesByColumn[*output.orderBy], Descending: output.isDescending, Limit: limit}
	}
}

func (s *measureSet) isValidTop(spec *querypb.Spec) bool {
	column, found := s.columnsByName[spec.Top.GetColumn()]
	hasComparison := !column.needsComparison() || column.comparison < len(listOffsets(spec))
	return spec.Top == nil ||
		found && hasComparison && spec.Top.Limit > 0 && spec.Top.Limit <= 2*maxListedRows
}

// findTopRecords returns, by record, whether one of its rows can be among the plan's top rows. With several dimensions,
// those include every row that ties with the last one, since only the coordinator knows the order of group_by.
func (l *rowList) findTopRecords() []bool {
	p, rows := l.table.plan, l.rows
	top, stores, isTop := p.Spec.Top, []dimensionCoder{p.getStoreCoder()}, make([]bool, len(l.table.records))
	values := l.computeOrderValues(p.measures.columnsByName[top.Column])
	compareStores := func(a, b int) int { return compareRows(&rows[a], &rows[b], stores) }
	last := l.sortByValues(values, top.Descending, int(top.Limit), compareStores)[top.Limit-1]
	isOnlyByStore := p.dimensions == 1<<layout.DimensionStore && len(p.Spec.GroupedAttributes) == 0
	for index, value := range values {
		key := getSortKey(value, top.Descending)
		if key < last.key || key == last.key && (!isOnlyByStore || compareStores(index, last.position) <= 0) {
			isTop[rows[index].record] = true
		}
	}
	return isTop
}

// minPrunedShare is the number of records for each top row from which finding those costs less than sending all.
const minPrunedShare = 3

// PruneRecords adds the records that have none of the plan's top rows to prunedRecord, and removes them.
func (t *Table) PruneRecords() error {
	top := t.plan.Spec.Top
	if top == nil || len(t.records) <= minPrunedShare*int(top.Limit) {
		return nil
	}
	column := t.plan.measures.columnsByName[top.Column]
	_, previous := column.getSides()
	if column.statistic == statisticShare || previous.statistic == statisticPreviousTotal {
		return nil // A row's value depends on the stores of other nodes. See evaluator.hasEarlierRange.
	}
	list := rowList{scratch: getScratch(), table: t}
	defer list.release()
	if err := list.listRows(); err != nil || len(list.rows) <= int(top.Limit) || len(list.rows) > maxListedRows {
		return err
	}
	if err := list.reserveSort(true, int(top.Limit)); err != nil {
		return err
	}
	t.keepRecords(list.findTopRecords())
	return nil
}

// keepRecords prunes the records for which isKept is false.
func (t *Table) keepRecords(isKept []bool) {
	for column := range t.plan.columnCount {
		values, width := t.getColumn(column)
		end := t.getFirstRecord() * width
		for record := t.getFirstRecord(); record < len(isKept); record++ {
			if groups := values[record*width:][:width]; isKept[record] {
				end += copy(values[end:], groups)
			} else {
				addVector(values[prunedRecord*width:], groups)
			}
		}
		clear(values[end:])
	}
	kept := t.records[:t.getFirstRecord()]
	for record := len(kept); record < len(isKept); record++ {
		key := t.records[record]
		*t.findRecordIndex(key) = 0
		if isKept[record] {
			kept = append(kept, key)
			*t.findRecordIndex(key) = uint32(len(kept))
		}
	}
	t.records = kept
}

// CancelTotal makes the total of a table with a Top zero, and keeps its rows. The sums of all stores can then be added
// to prunedRecord, which counts those that have records a second time.
func (t *Table) CancelTotal() {
	clear(t.totals)
	for column := range t.plan.columnCount {
		values, width := t.getColumn(column)
		pruned := values[prunedRecord*width:][:width]
		clear(pruned)
		for start := t.getFirstRecord() * width; start < len(values); start += width {
			for group, value := range values[start:][:width] {
				pruned[group] -= value
			}
		}
	}
}
