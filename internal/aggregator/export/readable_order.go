package export

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
)

// sortAsShown gives a ranking of one dimension the dashboard's order, with the folded row last.
func (b *readableBuilder) sortAsShown() {
	if len(b.result.Dimensions) != 1 {
		return
	}
	order := make([]int, b.rowCount)
	for rowIndex := range order {
		order[rowIndex] = rowIndex
	}
	b.sortByProvenChange(order[:b.result.RowCount])
	if nullRow := slices.Index(b.result.Dimensions[0].Codes, model.NullCode); nullRow >= 0 {
		order = append(slices.DeleteFunc(order, func(rowIndex int) bool { return rowIndex == nullRow }), nullRow)
	}
	if slices.IsSorted(order) {
		return
	}
	for index := range b.columns {
		if c := &b.columns[index]; c.valueType == typeNumber {
			c.values = selectRows(c.values, order)
		} else {
			c.codes = selectRows(c.codes, order)
		}
	}
}

// sortByProvenChange ranks a change that has no value by the bound that proves its direction, if the query is ordered
// by a change and has its bounds. The engine puts such a row last.
func (b *readableBuilder) sortByProvenChange(order []int) {
	columnName, isDescending := strings.CutPrefix(b.query.OrderBy, "-")
	name := parseMeasureName(columnName)
	findBound := func(bound string) *model.MeasureColumn {
		return b.result.GetMeasure(name.measure + name.statistic + bound + name.comparison)
	}
	value, low, high := findBound(""), findBound("_low"), findBound("_high")
	if name.bound != "" || !strings.Contains(name.statistic, "change") || value == nil || low == nil || high == nil {
		return
	}
	getKey := func(rowIndex int) int64 {
		key, upper := value.Values[rowIndex], high.Values[rowIndex]
		switch {
		case key != model.Null:
		case low.Values[rowIndex] > 0:
			key = low.Values[rowIndex]
		case upper != model.Null && upper < 0:
			key = upper
		default:
			return math.MaxInt64
		}
		if isDescending {
			return -key
		}
		return key
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(getKey(a), getKey(b)) })
}

// selectRows returns a copy, because columns can share their codes.
func selectRows[Value any](values []Value, order []int) []Value {
	selected := make([]Value, len(order))
	for position, rowIndex := range order {
		selected[position] = values[rowIndex]
	}
	return selected
}
