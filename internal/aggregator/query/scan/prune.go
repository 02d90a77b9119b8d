package scan

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// resolveTop lets peers prune their tables if the query asks only for the first rows by a column. Each row must then
// come from one node, and its value must not depend on the total.
func resolveTop(spec *querypb.Spec, output *Presentation) {
	isLimited := output.orderBy != nil && output.limit < maxListedRows
	isByStore := layout.DimensionSet(spec.Dimensions).Has(layout.DimensionStore)
	if isLimited && !output.orderBy.dependsOnTotal() && isByStore {
		limit := uint32(output.offset + output.limit)
		spec.Top = &querypb.Top{Column: output.orderBy.getName(), Descending: output.isDescending, Limit: limit}
	}
}

// dependsOnTotal reports whether a row's value depends on the stores of other rows. See rowBlock.hasEarlierRange.
func (c outputColumn) dependsOnTotal() bool {
	_, previous := c.statistic.getOperands()
	return c.statistic == statisticShare || previous == statisticPreviousTotal
}

func isValidTop(spec *querypb.Spec) bool {
	column, found := columnsByName[spec.Top.GetColumn()]
	hasComparison := !column.needsComparison() || column.comparison < len(listOffsets(spec))
	return spec.Top == nil ||
		found && hasComparison && !column.dependsOnTotal() && spec.Top.Limit > 0 && spec.Top.Limit <= 2*maxListedRows
}

// selectTopRows returns those of rows that can be among the plan's top rows. With several dimensions, those include
// every row that ties with the last one, since only the coordinator knows the order of group_by.
func (p *Plan) selectTopRows(rows []row, values []int64) (kept []row) {
	top, stores := p.Spec.Top, []dimensionCoder{p.buildCoder(model.DimensionStore, nil)}
	compareStores := func(a, b int) int { return compareRows(&rows[a], &rows[b], stores) }
	last := sortByValues(values, top.Descending, int(top.Limit), compareStores)[top.Limit-1]
	isOnlyByStore := p.dimensions == 1<<layout.DimensionStore && len(p.Spec.GroupedAttributes) == 0
	for index, value := range values {
		key := getSortKey(value, top.Descending)
		if key < last.key || key == last.key && (!isOnlyByStore || compareStores(index, last.position) <= 0) {
			kept = append(kept, rows[index])
		}
	}
	return kept
}

// PruneRecords removes the records that have none of the plan's top rows.
func (t *Table) PruneRecords() error {
	top := t.plan.Spec.Top
	if top == nil {
		return nil
	}
	buckets := t.sortBuckets()
	list, err := listRows(t, buckets)
	if err != nil {
		return err
	}
	defer list.release()
	if len(list.rows) <= int(top.Limit) || len(list.rows) > maxListedRows {
		return nil
	}
	if err := list.reserveSort(int(top.Limit)); err != nil {
		return err
	}
	kept := t.plan.selectTopRows(list.rows, list.computeOrderValues(columnsByName[top.Column]))
	// Detaching the kept records leaves exactly the others to sum.
	for _, r := range kept {
		buckets[r.groups[axisTime]].records[r.groups[axisStore]] = 0
	}
	pruned := t.getPrunedRecord()
	for _, bucket := range buckets {
		for _, address := range bucket.records {
			if address != 0 {
				addVector(pruned, t.resolveAddress(address))
				t.prunedCount++
			}
		}
		clear(bucket.records)
	}
	for _, r := range kept {
		buckets[r.groups[axisTime]].records[r.groups[axisStore]] = r.address
	}
	return nil
}
