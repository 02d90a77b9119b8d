package query

import (
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
)

type referenceColumn struct {
	measure, statistic string
	// sides holds the side that the statistic sums, or the two that it compares.
	sides []string
	bound int
}

var columnPattern = regexp.MustCompile(
	`^(.*?)(_share_bp|_(?:current|previous)(?:_total)?|(_total)?_change(?:_bp)?)?(_low|_high)?(_2)?$`)

func (r *reference) hasProductFilter() bool {
	return r.query.Filter.Category != nil || r.query.Filter.Department != nil
}

func (r *reference) isSingleCategory() bool {
	return r.query.Filter.Category != nil && len(r.categories) == 1
}

// getFootfallSource returns the stored measure that is the footfall of a row, or "" if it has none.
func (r *reference) getFootfallSource(labels []string) string {
	categoryIndex := slices.Index(r.query.GroupBy, "category")
	switch {
	case !r.hasProductFilter() && (labels == nil || !r.isGrouped("category", "department")):
		return "footfall"
	case labels != nil && categoryIndex >= 0 && labels[categoryIndex] == nullLabel:
	case r.isSingleCategory() || labels != nil && categoryIndex >= 0:
		return "baskets"
	}
	return ""
}

func (r *reference) parseColumns(columns []model.MeasureColumn) {
	r.columns, r.sides, r.measures = map[string]referenceColumn{}, []string{""}, []string{"sales_cents"}
	footfall := r.getFootfallSource(make([]string, len(r.query.GroupBy)))
	inputs := map[string]string{
		"net_cents": "refund_cents", "return_rate_bp": "refund_cents", "footfall": footfall, "average_basket_cents": footfall,
		"own_cell_rate_bp": "own_cell_count", "unit_price_cents": "units",
	}
	if r.query.Columns == nil && !slices.Contains(r.query.Measures, "own_cell_count") &&
		!r.isGrouped("category") && len(r.query.Filter.Category) != 1 {
		inputs["own_cell_count"] = ""
	}
	for _, column := range columns {
		parts := columnPattern.FindStringSubmatch(column.Name)
		c := referenceColumn{
			parts[1], parts[2], []string{parts[2] + parts[5]}, map[string]int{"_low": 1, "_high": 2}[parts[4]],
		}
		if strings.Contains(c.statistic, "_change") {
			c.sides = []string{"_current" + parts[3] + parts[5], "_previous" + parts[3] + parts[5]}
		} else if c.statistic == "_share_bp" {
			c.sides = []string{""}
		}
		input, isDerived := inputs[c.measure]
		if !isDerived {
			input = c.measure
		}
		r.columns[column.Name], r.sides, r.measures = c, append(r.sides, c.sides...), append(r.measures, input)
		r.hasBounds = r.hasBounds || c.bound != 0
		isChange := len(c.sides) > 1 && (r.query.Filter.Category != nil || r.isGrouped("category"))
		if (isChange || c.statistic == "_share_bp" && r.query.Filter.Category != nil) && !describesFolding(c.measure) {
			r.measures = append(r.measures, "own_cell_count")
		}
	}
	r.sides = slices.Compact(slices.Sorted(slices.Values(r.sides)))
	r.measures = slices.Compact(slices.Sorted(slices.Values(r.measures)))
}

func describesFolding(measure string) bool {
	return measure == "folded_sales_cents" || strings.HasPrefix(measure, "own_cell_")
}

// isOneCategory reports whether a row, or the total, is about a single category.
func (r *reference) isOneCategory(row *referenceRow) bool {
	if index := slices.Index(r.query.GroupBy, "category"); index >= 0 && row != r.total {
		return row.labels[index] != nullLabel
	}
	return r.isSingleCategory()
}

// isMostlyFolded reports whether a side of a category's row may lack over 2% of its sales, and has under 80% own cells.
func (r *reference) isMostlyFolded(row *referenceRow, side string) bool {
	ownCount, dayCount := row.own[[2]string{side, "own_cell_count"}], row.hourCounts[[2]string{side, "store_days"}]
	own, hidden := row.own[[2]string{side, "sales_cents"}], row.hidden[[2]string{side, "sales_cents"}]
	return r.isOneCategory(row) && hidden != 0 && (hidden < 0 || 50*hidden > own) && 5*ownCount < 4*dayCount
}

func (r *reference) hasAmounts(sums referenceSums, side string) bool {
	return slices.ContainsFunc(r.measures, func(measure string) bool {
		return measure != "own_cell_count" && sums[[2]string{side, measure}] != 0
	})
}

func (r *reference) isListed(row *referenceRow) bool {
	listsFoldedRows := r.query.Bounds || r.hasBounds && r.query.Columns != nil
	countsCells := slices.Contains(r.measures, "own_cell_count")
	return slices.ContainsFunc(r.sides, func(side string) bool {
		return listsFoldedRows && r.hasAmounts(row.hidden, side) ||
			r.hasAmounts(row.own, side) || countsCells && row.own[[2]string{side, "own_cell_count"}] != 0
	})
}

func (r *reference) sumMeasure(row *referenceRow, side, measure string) estimate {
	if measure == "footfall" {
		measure = r.getFootfallSource(row.labels)
	}
	own, hidden := float64(row.own[[2]string{side, measure}]), float64(row.hidden[[2]string{side, measure}])
	switch {
	case measure == "" || measure == "own_cell_count" && !slices.Contains(r.measures, measure):
		return unknown
	case measure == "baskets" && row.hidden[[2]string{side, "sales_cents"}] != 0:
		return estimate{own, own, math.NaN()}
	case describesFolding(measure):
		hidden = 0
	}
	var margin float64
	if (r.hasProductFilter() || r.isGrouped("category", "department")) && measure != "footfall" && measure != "baskets" {
		margin = math.Floor(max(hidden, 0) / 2)
	}
	return estimate{own, min(own, own+hidden) - margin, max(own, own+hidden) + margin}
}

func (r *reference) evaluateSide(row *referenceRow, side, measure string) estimate {
	if measure == "own_cell_rate_bp" {
		if dayCount := float64(row.hourCounts[[2]string{side, "store_days"}]); r.isOneCategory(row) {
			return r.sumMeasure(row, side, "own_cell_count").divide(estimate{dayCount, dayCount, dayCount}, 1e8)
		}
		return unknown
	}
	evaluate := func(measure string) estimate { return r.evaluateSide(row, side, measure) }
	switch measure {
	case "net_cents":
		net := evaluate("sales_cents").subtract(evaluate("refund_cents"))
		if refunds := row.own[[2]string{side, "refund_cents"}]; math.IsNaN(net[0]) && refunds != 0 {
			net[0] = -float64(refunds)
		}
		return net
	case "average_basket_cents":
		return evaluate("sales_cents").divide(evaluate("footfall"), 1e4)
	case "unit_price_cents":
		return evaluate("sales_cents").divide(evaluate("units"), 1e4)
	case "return_rate_bp":
		return evaluate("refund_cents").divide(evaluate("sales_cents"), 1e8)
	}
	// In a comparison, only sales and the measure itself decide whether a side has cells.
	hasAmounts := func(sums referenceSums) bool {
		source := measure
		if measure == "footfall" {
			source = r.getFootfallSource(make([]string, len(r.query.GroupBy)))
		}
		return r.query.CompareDays == 0 && r.hasAmounts(sums, side) || sums[[2]string{side, "sales_cents"}] != 0 ||
			measure != "own_cell_count" && sums[[2]string{side, source}] != 0
	}
	result, sales := r.sumMeasure(row, side, measure), [2]string{side, "sales_cents"}
	totalSuffix := "_total"
	if strings.HasSuffix(side, "_2") {
		totalSuffix += "_2"
	}
	hasCount := func(side, count string) bool { return row.hourCounts[[2]string{side, count}] > 0 }
	isUnbounded := hasCount(side, "unreceived") || hasCount(side, "unverified") ||
		hasCount(totalSuffix, "open") && hasCount(side, "incomplete")
	if isUnbounded && !describesFolding(measure) {
		result[1], result[2] = math.NaN(), math.NaN()
	}
	if hasAmounts(row.own) || side == "" && (r.hasAmounts(row.own, side) || row == r.total || describesFolding(measure)) {
		return result
	}
	suffix := strings.TrimPrefix(strings.TrimPrefix(side, "_current"), "_previous")
	switch {
	case side != "" && row.hourCounts[[2]string{suffix, "known"}] == 0:
		return unknown
	case strings.HasPrefix(side, "_previous_total") && r.total.own[sales] == 0 &&
		r.total.hidden[sales] == 0 && r.total.hourCounts[[2]string{suffix[len("_total"):], "known"}] == 0:
		return unknown
	case describesFolding(measure):
	case hasAmounts(row.hidden):
		result[0] = math.NaN()
	case !hasCount(totalSuffix, "known") || hasCount(totalSuffix, "open") || isUnbounded:
		return unknown
	}
	return result
}

func (r *reference) evaluateColumn(row *referenceRow, name string) int64 {
	c := r.columns[name]
	if c.measure == "compared_count" {
		return row.hourCounts[[2]string{c.sides[0], "known"}]
	}
	result := r.evaluateSide(row, c.sides[0], c.measure)
	switch {
	case c.statistic == "_share_bp":
		result = result.divide(r.evaluateSide(r.total, "", c.measure), 10000)
	case strings.HasSuffix(c.statistic, "_change"):
		result = result.subtract(r.evaluateSide(row, c.sides[1], c.measure))
	case strings.HasSuffix(c.statistic, "_change_bp"):
		result = result.divide(r.evaluateSide(row, c.sides[1], c.measure), 10000).subtract(estimate{10000, 10000, 10000})
	}
	isFoldedChange := len(c.sides) > 1 && (r.isMostlyFolded(row, c.sides[0]) || r.isMostlyFolded(row, c.sides[1]))
	isFoldedShare := c.statistic == "_share_bp" && r.isSingleCategory() &&
		(r.isMostlyFolded(row, "") || r.isMostlyFolded(r.total, ""))
	if (isFoldedChange || isFoldedShare) && !describesFolding(c.measure) {
		result[0] = math.NaN()
	}
	isRatio := slices.Contains(ratioMeasures, c.measure)
	if isRatio && !strings.HasSuffix(c.statistic, "_bp") {
		result[c.bound] = math.Round(result[c.bound] / 1e4) // So far, a ratio has had four more digits.
	}
	if value := result[c.bound]; math.Abs(value) < 1<<61 {
		return int64(value)
	}
	return model.Null
}

func (r *reference) getUnallocated(name string) int64 {
	c := r.columns[name]
	sums := []string{"sales_cents", "units", "refund_cents", "refund_units", "folded_sales_cents", "net_cents"}
	if !slices.Contains(sums, c.measure) || c.bound != 0 || len(c.sides) > 1 || c.statistic == "_share_bp" ||
		r.evaluateSide(r.total, c.sides[0], c.measure).isUnknown() {
		return model.Null
	}
	if c.measure == "net_cents" {
		return r.unallocated[[2]string{c.sides[0], "sales_cents"}] - r.unallocated[[2]string{c.sides[0], "refund_cents"}]
	}
	return r.unallocated[[2]string{c.sides[0], c.measure}]
}
