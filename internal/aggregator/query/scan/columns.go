package scan

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// statistic is an index into statisticSuffixes. Those before statisticChange are the sum over one side.
type statistic int8

const (
	statisticValue statistic = iota
	statisticCurrent
	statisticPrevious
	statisticCurrentTotal
	statisticPreviousTotal
	statisticChange
	statisticRelativeChange
	statisticTotalChange
	statisticRelativeTotalChange
	statisticShare
)

func (s statistic) isRelativeChange() bool {
	return s == statisticRelativeChange || s == statisticRelativeTotalChange
}

var statisticSuffixes = []string{
	"", "_current", "_previous", "_current_total", "_previous_total",
	"_change", "_change_bp", "_total_change", "_total_change_bp", "_share_bp",
}

// bound is an index into boundSuffixes.
type bound int8

const (
	boundNone bound = iota
	boundLow
	boundHigh
)

const maxComparisons = 2

var (
	boundSuffixes      = []string{"", "_low", "_high"}
	comparisonSuffixes = [maxComparisons]string{"", "_2"}
)

// side selects the cells that an accumulator sums: a statistic before statisticChange, of one comparison.
type side struct {
	statistic  statistic
	comparison int
}

// sideIndex numbers the sides. Its value is a bit position in querypb.Spec.
type sideIndex int

const (
	// sideAll has every cell of the range. The sides of each comparison follow, in the order of their statistics.
	sideAll            sideIndex = 0
	sidesPerComparison           = int(statisticPreviousTotal)
	sideCount                    = sideIndex(1 + maxComparisons*sidesPerComparison)
)

func (s side) getIndex() sideIndex {
	if s.statistic == statisticValue {
		return sideAll
	}
	return sideIndex(s.comparison*sidesPerComparison + int(s.statistic))
}

func (s side) isEarlier() bool {
	return s.statistic == statisticPrevious || s.statistic == statisticPreviousTotal
}

// getRangeIndex returns the index of the side's days in Scope.Ranges.
func (s side) getRangeIndex() int {
	if s.isEarlier() {
		return 1 + s.comparison
	}
	return 0
}

// outputColumn is a measure column of a result.
type outputColumn struct {
	measure    *measure
	statistic  statistic
	bound      bound
	comparison int
}

// getSides returns those that c is computed from. They are equal unless it is a change.
func (c outputColumn) getSides() (current, previous side) {
	switch c.statistic {
	case statisticChange, statisticRelativeChange:
		return side{statisticCurrent, c.comparison}, side{statisticPrevious, c.comparison}
	case statisticTotalChange, statisticRelativeTotalChange:
		return side{statisticCurrentTotal, c.comparison}, side{statisticPreviousTotal, c.comparison}
	case statisticShare:
		return side{}, side{}
	}
	return side{c.statistic, c.comparison}, side{c.statistic, c.comparison}
}

func (c outputColumn) needsComparison() bool {
	return c.measure == comparedCount || c.statistic != statisticValue && c.statistic != statisticShare
}

func (c outputColumn) isDefined() bool {
	if c.measure == comparedCount {
		return c.statistic == statisticValue && c.bound == boundNone
	}
	return (c.comparison == 0 || c.needsComparison()) && (c.measure.isAdditive || c.statistic != statisticShare)
}

// addInputs makes spec compute what the column needs.
func (c outputColumn) addInputs(spec *querypb.Spec) {
	current, previous := c.getSides()
	spec.Measures |= c.measure.inputs
	spec.Sides |= 1<<current.getIndex() | 1<<previous.getIndex()
	// Only the folded sums tell a side that is folded from one that sold nothing.
	dimensions := layout.DimensionSet(spec.Dimensions)
	canBeFolded := len(spec.Departments)+len(spec.Categories) > 0 || spec.Hours != 0 ||
		dimensions&(layout.ProductDimensions|layout.HourDimensions) != 0
	spec.HasBounds = spec.HasBounds || c.bound != boundNone || canBeFolded && spec.CompareDays != 0
	hasCategories := len(spec.Categories) > 0 || dimensions.Has(layout.DimensionCategory)
	isChange := current != previous && hasCategories
	if (isChange || c.statistic == statisticShare && len(spec.Categories) > 0) && !c.measure.describesFolding() {
		spec.Measures, spec.HasBounds = spec.Measures|1<<measures.OwnCellRate, true // See hasEnoughOwnCells.
	}
}

// resolveColumn returns the column that a field of a query names.
func (s *measureSet) resolveColumn(field, name string, spec *querypb.Spec) (outputColumn, error) {
	column, found := s.columnsByName[strings.TrimPrefix(name, "-")]
	switch {
	case !found || name[0] == '-' && field != "order_by":
		return column, newInvalidError("%s has the unknown column %q; use %s, or one of them with a suffix such as "+
			"_share_bp, _change_bp or _high", field, name, s.names)
	case column.needsComparison() && column.comparison >= len(listOffsets(spec)):
		missing := [...]string{"compare_days", "also_compare_days"}[column.comparison]
		return column, newInvalidError("%s has %q, which needs %s", field, name, missing)
	}
	column.addInputs(spec)
	return column, nil
}

// resolveColumns needs those fields of spec that Planner.resolveColumns passes.
func (s *measureSet) resolveColumns(query *model.Query, spec *querypb.Spec, output *columnList) (err error) {
	if len(query.Columns) > 0 && (len(query.Measures) > 0 || query.Bounds) {
		return newInvalidError("columns lists all of the result's columns; remove measures and bounds")
	}
	output.columns = make([]outputColumn, 0, min(len(query.Columns), len(s.columnsByName)))
	for _, name := range query.Columns {
		column, err := s.resolveColumn("columns", name, spec)
		if err != nil {
			return err
		}
		if slices.Contains(output.columns, column) {
			return newInvalidError("columns lists %q twice", name)
		}
		output.columns = append(output.columns, column)
		spec.HasFoldedRows = spec.HasFoldedRows || column.bound != boundNone
	}
	spec.HasFoldedRows, spec.HasBounds = spec.HasFoldedRows || query.Bounds, spec.HasBounds || query.Bounds
	if len(query.Columns) == 0 {
		output.columns, err = s.expandMeasures(query, spec)
	}
	output.columnNames = make([]string, len(output.columns))
	for index, column := range output.columns {
		output.columnNames[index] = s.namesByColumn[column]
	}
	if err != nil || query.OrderBy == "" {
		return err
	}
	column, err := s.resolveColumn("order_by", query.OrderBy, spec)
	if err == nil {
		output.orderBy, output.isDescending = &column, query.OrderBy[0] == '-'
	}
	return err
}

// listValueColumns returns the value of each measure in names or, if that is empty, of each default one.
func (s *measureSet) listValueColumns(names []string) (columns []outputColumn, err error) {
	for _, m := range s.list {
		if m.IsDefault && len(names) == 0 {
			columns = append(columns, outputColumn{measure: m})
		}
	}
	for _, name := range names {
		column := outputColumn{measure: s.findMeasure(name)}
		if column.measure == nil {
			return nil, newInvalidError("measures has the unknown measure %q; use %s", name, s.names)
		}
		if slices.Contains(columns, column) {
			return nil, newInvalidError("measures lists %q twice", name)
		}
		columns = append(columns, column)
	}
	return columns, nil
}

// expandMeasures returns the columns of a query that lists measures, or none: their values, each comparison, and
// bounds.
func (s *measureSet) expandMeasures(query *model.Query, spec *querypb.Spec) ([]outputColumn, error) {
	values, err := s.listValueColumns(query.Measures)
	if err != nil {
		return nil, err
	}
	columns, ownCells := slices.Clip(values), s.list[measures.OwnCells]
	for comparison := range listOffsets(spec) {
		columns = appendComparisonColumns(columns, values, ownCells, comparison)
	}
	// Without a filter, the folded cells have rows of their own. With one, only bounds show what a row may lack.
	hasBounds := query.Bounds || len(spec.Departments)+len(spec.Categories) > 0 || spec.Hours != 0
	for _, value := range values {
		if m := value.measure; hasBounds && !m.describesFolding() {
			columns = append(columns, outputColumn{measure: m, bound: boundLow}, outputColumn{measure: m, bound: boundHigh})
		}
	}
	hasCategoryRows := len(spec.Categories) == 1 || layout.DimensionSet(spec.Dimensions).Has(layout.DimensionCategory)
	for _, column := range columns {
		if column.measure != ownCells || hasCategoryRows || slices.Contains(query.Measures, ownCells.Name) {
			column.addInputs(spec)
		}
	}
	return columns, nil
}

func appendComparisonColumns(columns, values []outputColumn, ownCells *measure, comparison int) []outputColumn {
	appendColumn := func(m *measure, s statistic, b bound) { columns = append(columns, outputColumn{m, s, b, comparison}) }
	for _, value := range values {
		if value.measure == ownCells {
			continue
		}
		appendColumn(value.measure, statisticCurrent, boundNone)
		appendColumn(value.measure, statisticPrevious, boundNone)
		for b := range bound(len(boundSuffixes)) {
			appendColumn(value.measure, statisticChange, b)
		}
	}
	appendColumn(comparedCount, statisticValue, boundNone)
	appendColumn(ownCells, statisticCurrent, boundNone)
	appendColumn(ownCells, statisticPrevious, boundNone)
	return columns
}
