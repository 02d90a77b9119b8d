package check

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/storesum/storesum/client"
)

// getColumnPattern matches the columns that the oracle predicts: a measure, a statistic and the comparison's suffix.
var getColumnPattern = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(
		`^(sales_cents|refund_cents|net_cents|footfall|average_basket_cents|return_rate_bp)` +
			`(|_share_bp|_current|_previous|_previous_total|_change|_change_bp|_total_change|_total_change_bp)(|_2)$`)
})

const (
	basisPoints = 10_000
	// minOwnDayPercent is the share of its store-days on which a category needs a cell of its own to have a change.
	minOwnDayPercent = 80
)

// totalKey stands for a result's total where a Row.Key is expected.
const totalKey = math.MaxUint64

// interval is the range that a value has under any rounding. mayBeNull marks one that depends on a zero, which the
// aggregator reports as null if it is folded, not compared or undefined.
type interval struct {
	low, high float64
	mayBeNull bool
}

func (i interval) contains(value int64) bool {
	return i.low <= float64(value) && float64(value) <= i.high || value == client.Null && i.mayBeNull
}

func (i interval) subtract(other interval) interval {
	return interval{i.low - other.high, i.high - other.low, i.mayBeNull || other.mayBeNull}
}

// divide returns scale * i / divisor. It accepts any value if divisor is not positive.
func (i interval) divide(divisor interval, scale float64) interval {
	if divisor.low <= 0 {
		return interval{math.Inf(-1), math.Inf(1), true}
	}
	low, high := min(i.low/divisor.low, i.low/divisor.high), max(i.high/divisor.low, i.high/divisor.high)
	return interval{math.Floor(scale * low), math.Ceil(scale * high), i.mayBeNull}
}

func (e *evaluation) predictMeasure(measure string, key uint64, s comparisonOperand) interval {
	expected := e.getSide(s)
	figures := expected.rows[key]
	if key == totalKey {
		figures = expected.Total
	}
	var sums [len(figures)]interval
	for index, sum := range figures {
		sums[index] = interval{float64(sum), float64(sum), sum == 0}
	}
	switch measure {
	case client.MeasureSalesCents:
		return sums[salesIndex]
	case client.MeasureRefundCents:
		return sums[refundIndex]
	case client.MeasureFootfall:
		return sums[footfallIndex]
	case "net_cents":
		return sums[salesIndex].subtract(sums[refundIndex])
	case "average_basket_cents":
		return sums[salesIndex].divide(sums[footfallIndex], 1)
	}
	return sums[refundIndex].divide(sums[salesIndex], basisPoints)
}

// mayLackOwnCells reports whether a category's side may have too few cells of its own for a change or a share.
func (e *evaluation) mayLackOwnCells(s comparisonOperand, key uint64) bool {
	own := e.getSide(s).ownDays[key]
	return own.count == 0 || 100*own.count < minOwnDayPercent*e.storeDayCounts[own.groupKey]
}

// predictValue takes the submatches of getColumnPattern.
func (e *evaluation) predictValue(column []string, key uint64) interval {
	measure, statistic := column[1], column[2]
	current := comparisonOperand{compareDays: e.query.CompareDays}
	if column[3] != "" {
		current.compareDays = e.query.AlsoCompareDays
	}
	current.isLikeForLike = slices.Contains([]string{"_current", "_previous", "_change", "_change_bp"}, statistic)
	previous := current
	previous.isPrevious = true
	predict := func(s comparisonOperand) interval { return e.predictMeasure(measure, key, s) }
	predictOperand := func(s comparisonOperand, key uint64) interval {
		value := e.predictMeasure(measure, key, s)
		value.mayBeNull = value.mayBeNull || e.hasCategoryRows() && e.mayLackOwnCells(s, key)
		return value
	}
	switch statistic {
	case "":
		return predict(comparisonOperand{})
	case "_share_bp":
		if e.query.Filter.Category == nil {
			return predict(comparisonOperand{}).divide(e.predictMeasure(measure, totalKey, comparisonOperand{}), basisPoints)
		}
		total := predictOperand(comparisonOperand{}, totalKey)
		share := predictOperand(comparisonOperand{}, key).divide(total, basisPoints)
		share.mayBeNull = share.mayBeNull || total.mayBeNull
		return share
	case "_current":
		return predict(current)
	case "_previous", "_previous_total":
		return predict(previous)
	case "_change", "_total_change":
		return predictOperand(current, key).subtract(predictOperand(previous, key))
	}
	return predictOperand(current, key).subtract(predictOperand(previous, key)).divide(predict(previous), basisPoints)
}

// compareColumns checks every value of the predicted columns, and that actual has the right rows in the right order.
func (e *evaluation) compareColumns(actual *table) error {
	for _, name := range e.query.Columns {
		if actual.GetMeasure(name) == nil {
			return fmt.Errorf("column %s is missing", name)
		}
	}
	for _, values := range actual.Measures {
		column := getColumnPattern().FindStringSubmatch(values.Name)
		for index := 0; column != nil && index <= len(actual.keys); index++ {
			key, value := uint64(totalKey), values.Total
			if index < len(actual.keys) {
				key, value = actual.keys[index], values.Values[index]
			}
			if expected := e.predictValue(column, key); !expected.contains(value) {
				return fmt.Errorf("%s is %d in row %d of %d, expected %+v", values.Name, value, index, len(actual.keys), expected)
			}
		}
	}
	return e.compareRowSet(actual)
}

// hasExactBounds reports whether the bounds of a row must equal its values: it has whole, closed days of all products.
func (e *evaluation) hasExactBounds(key uint64) bool {
	stores, lastDay := e.storeGroups[key], e.periods[len(e.periods)-1].Last
	return !e.hasProduct && !e.hasSlot && len(stores) > 0 &&
		!slices.ContainsFunc(stores, func(store *timeline) bool { return store.openDay <= lastDay })
}

// getOrderValue returns what orders a row by column. By a bound, that is the value of a row that has neither bound.
func (t *table) getOrderValue(column string, rowIndex int) int64 {
	getBound := func(bound string) int64 {
		return t.GetMeasure(strings.NewReplacer("_low", bound, "_high", bound).Replace(column)).Values[rowIndex]
	}
	if value := t.GetMeasure(column).Values[rowIndex]; value != client.Null || getBound("_low") != getBound("_high") {
		return value
	}
	return getBound("")
}

// compareRowSet checks that a row with figures is absent only because of the query's order, offset and limit.
func (e *evaluation) compareRowSet(actual *table) error {
	isPresent := map[uint64]bool{}
	for _, key := range actual.keys {
		isPresent[key] = true
	}
	if len(isPresent) != len(actual.keys) || e.query.Limit > 0 && len(actual.keys) > e.query.Limit {
		return fmt.Errorf("got %d rows with %d distinct keys under limit=%d", len(actual.keys), len(isPresent), e.query.Limit)
	}
	orderColumn, isDescending := strings.CutPrefix(e.query.OrderBy, "-")
	// toRank maps the order column to an ascending scale, with null last.
	toRank := func(value float64) float64 {
		if value == float64(client.Null) || isDescending {
			return -value
		}
		return value
	}
	lastRank := math.Inf(-1)
	for index := 0; orderColumn != "" && index < len(actual.keys); index++ {
		rank := toRank(float64(actual.getOrderValue(orderColumn, index)))
		if rank < lastRank {
			return fmt.Errorf("row %d is out of order", index)
		}
		lastRank = rank
	}
	valueColumn := strings.NewReplacer("_low", "", "_high", "").Replace(orderColumn)
	column, skippedCount := getColumnPattern().FindStringSubmatch(valueColumn), 0
	for key, figures := range e.getSide(comparisonOperand{}).rows {
		if isPresent[key] || figures[salesIndex] == 0 {
			continue
		}
		if e.query.Limit > 0 && len(actual.keys) == e.query.Limit {
			if column == nil || valueColumn != orderColumn && !e.hasExactBounds(key) {
				continue // The oracle does not predict the measure or the bound that ranks this row.
			}
			value := e.predictValue(column, key)
			if value.mayBeNull || max(toRank(value.low), toRank(value.high)) >= lastRank {
				continue
			}
		}
		skippedCount++
	}
	if skippedCount > e.query.Offset {
		return fmt.Errorf("%d rows are missing under offset=%d", skippedCount, e.query.Offset)
	}
	return nil
}
