package checker

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// nullFootfall stands for a JSON null. The workload has no negative footfall.
const nullFootfall = -1

// overlap says how much of a cell a query selects.
type overlap int

const (
	overlapNone overlap = iota
	overlapPartial
	overlapFull
)

// table is a result's figures. A row's key joins its dimension values, with "" for null.
type table struct {
	rows               map[string]measures
	total, unallocated measures
}

func (q *query) getOverlap(chain *catalog, key cellKey) overlap {
	result := overlapFull
	if q.Filter.hasProducts() {
		members := chain.listMembers(key.product)
		selectedCount := q.Filter.countSelected(chain, members)
		if key.product != 0 && selectedCount == 0 || q.Filter.countSelected(chain, chain.listCategories()) == 0 {
			return overlapNone
		}
		if key.product == 0 || selectedCount < len(members) {
			result = overlapPartial
		}
	}
	switch {
	case q.Filter.HourOfDay == nil || slices.Contains(q.Filter.HourOfDay, key.getHour()):
		return result
	case key.slot == slotWholeDays:
		return overlapPartial
	}
	return overlapNone
}

// getAmounts returns the money and units that a cell contributes, or false if the query does not read its view.
func (q *query) getAmounts(key cellKey, values cellValues) (measures, bool) {
	isByReturnDate := q.RefundBasis == "return_date"
	amounts := values.measures
	amounts.Footfall = 0
	if key.view == viewRefundsPaid {
		return amounts, isByReturnDate
	}
	if isByReturnDate {
		amounts.RefundCents, amounts.RefundUnits = 0, 0
	}
	return amounts, key.view == viewPartition || !q.isHourly()
}

func getDimension(chain *catalog, name string, store *catalogStore, key cellKey) string {
	switch {
	case name == "store":
		return store.ID
	case name == "region":
		return chain.getRegion(store.ID)
	case name == "department":
		return chain.getDepartment(key.product)
	case name == "category":
		return chain.Products[key.product].ID
	case name == "day":
		return formatDay(key.day)
	case name == "hour" && key.slot != slotWholeDays:
		return fmt.Sprintf("%sT%02d", formatDay(key.day), key.getHour())
	case name == "hour_of_day" && key.slot != slotWholeDays:
		return strconv.Itoa(key.getHour())
	}
	return ""
}

// addCell follows "Folded cells" and "Footfall" in docs/reference/queries.md.
func (t *table) addCell(chain *catalog, q *query, store *catalogStore, key cellKey, values cellValues) {
	if key.product >= len(chain.Products) {
		key.product = 0 // The gateway has a later chain revision than the answer.
	}
	if key.view == viewWeeklyOut || chain.Products[key.product].ID == "" {
		values.baskets = 0 // That measure concerns only the bounds.
	}
	amounts, isRead := q.getAmounts(key, values)
	cellOverlap := q.getOverlap(chain, key)
	if !isRead || cellOverlap == overlapNone || key.isWeekly() && !q.usesWeek(chain, key.day) {
		return
	}
	if cellOverlap == overlapPartial {
		t.unallocated.add(amounts)
		return
	}
	var dimensions []string
	for _, name := range q.GroupBy {
		dimensions = append(dimensions, getDimension(chain, name, store, key))
	}
	rowKey := strings.Join(dimensions, "|")
	row := t.rows[rowKey]
	row.add(amounts)
	t.total.add(amounts)
	hasCategoryFilter, isByCategory := q.Filter.leavesOneCategory(chain), q.hasDimension("category")
	switch {
	case hasCategoryFilter && !isByCategory, isByCategory && chain.Products[key.product].ID != "":
		row.Footfall += values.baskets
	case q.Filter.hasProducts() || q.hasDimension("department", "category"):
		row.Footfall = nullFootfall
	default:
		row.Footfall += values.Footfall
	}
	if hasCategoryFilter {
		t.total.Footfall += values.baskets
	} else {
		t.total.Footfall += values.Footfall
	}
	t.rows[rowKey] = row
}

// computeTable evaluates a query on one state of each store.
func computeTable(chain *catalog, q *query, states map[*catalogStore]*storeState, getCells cellSource) table {
	result := table{rows: map[string]measures{}}
	for store, state := range states {
		for day := q.From; day <= q.To; day++ {
			for key, values := range getCells(state, int(day)) {
				result.addCell(chain, q, store, key, values)
			}
		}
	}
	result.finishRows(chain, q)
	return result
}

func (t *table) finishRows(chain *catalog, q *query) {
	if q.Filter.hasProducts() && !q.Filter.leavesOneCategory(chain) {
		t.total.Footfall = nullFootfall
	}
	maps.DeleteFunc(t.rows, isZeroRow)
}

func isZeroRow(_ string, row measures) bool {
	return row == measures{} || row == measures{Footfall: nullFootfall}
}

// decodeTable reads the figures of an answer.
func decodeTable(source *answer) (table, error) {
	result := table{rows: map[string]measures{}, total: measures{Footfall: nullFootfall}}
	var dimensions []map[string]any
	var rows []json.RawMessage
	if err := errors.Join(
		json.Unmarshal(source.Rows, &dimensions), json.Unmarshal(source.Rows, &rows),
		json.Unmarshal(source.Total, &result.total), json.Unmarshal(source.Unallocated, &result.unallocated),
	); err != nil {
		return result, err
	}
	for index, data := range rows {
		row := measures{Footfall: nullFootfall} // A JSON null leaves the field unchanged.
		if err := json.Unmarshal(data, &row); err != nil {
			return result, err
		}
		result.rows[source.Query.getRowKey(dimensions[index])] = row
	}
	if len(result.rows) != len(rows) {
		return result, errors.New("two rows have the same dimension values")
	}
	maps.DeleteFunc(result.rows, isZeroRow)
	return result, nil
}

func (q *query) getRowKey(row map[string]any) string {
	values := make([]string, len(q.GroupBy))
	for position, name := range q.GroupBy {
		if value := row[name]; value != nil {
			values[position] = fmt.Sprint(value)
		}
	}
	return strings.Join(values, "|")
}

// compareTables describes one difference, or returns nil.
func compareTables(actual, expected table) error {
	if actual.total != expected.total || actual.unallocated != expected.unallocated {
		return fmt.Errorf("total %+v and unallocated %+v, expected %+v and %+v",
			actual.total, actual.unallocated, expected.total, expected.unallocated)
	}
	for _, rows := range []map[string]measures{actual.rows, expected.rows} {
		for key := range rows {
			if actual.rows[key] != expected.rows[key] {
				return fmt.Errorf("row %q is %+v, expected %+v", key, actual.rows[key], expected.rows[key])
			}
		}
	}
	return nil
}
