package scan

import (
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// measure is a measures.ID, or measureComparedCount. Those below accumulatedMeasureCount are summed during the scan.
type measure measures.ID

const (
	measureSales         = measure(measures.Sales)
	measureUnits         = measure(measures.Units)
	measureRefundCents   = measure(measures.RefundCents)
	measureRefundUnits   = measure(measures.RefundUnits)
	measureFootfall      = measure(measures.Footfall)
	measureFoldedSales   = measure(measures.FoldedSales)
	measureOwnCells      = measure(measures.OwnCells)
	measureNet           = measure(measures.Net)
	measureAverageBasket = measure(measures.AverageBasket)
	measureReturnRate    = measure(measures.ReturnRate)
	measureOwnCellRate   = measure(measures.OwnCellRate)
	measureComparedCount = measure(measures.Count)

	accumulatedMeasureCount = measureNet
	standardMeasureCount    = measureFoldedSales
)

var measureNames = append(measures.ListNames(), "compared_count")

// getInputs returns the bits of querypb.Spec.Measures that m needs.
func (m measure) getInputs() uint32 {
	switch m {
	case measureOwnCellRate:
		return 1<<measureOwnCells | 1<<measureOwnCellRate
	case measureComparedCount:
		return 0
	}
	return uint32(measures.ID(m).GetInputs())
}

func (m measure) hasKind(kind measures.Kind) bool {
	return m < measureComparedCount && measures.Definitions[m].Kind == kind
}

func (m measure) describesFolding() bool { return m.hasKind(measures.KindFolding) }

func (m measure) isAdditive() bool { return m == measureComparedCount || measures.ID(m).IsAdditive() }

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

var (
	boundSuffixes      = []string{"", "_low", "_high"}
	comparisonSuffixes = [...]string{"", "_2"}
)

// comparisonOperand selects the cells that an accumulator sums. Its value is a bit position in querypb.Spec.
type comparisonOperand int

const (
	// sideAll has every cell of the range. The sides of each comparison follow, in the order of their statistics.
	sideAll            comparisonOperand = 0
	sidesPerComparison                   = int(statisticPreviousTotal)
	sideCount                            = comparisonOperand(1 + len(comparisonSuffixes)*sidesPerComparison)
)

// getSide returns the side that a statistic before statisticChange sums.
func getSide(s statistic, comparison int) comparisonOperand {
	if s == statisticValue {
		return sideAll
	}
	return comparisonOperand(comparison*sidesPerComparison + int(s))
}

// getOperands returns the statistics that s is computed from. They are equal unless s is a change.
func (s statistic) getOperands() (current, previous statistic) {
	switch s {
	case statisticChange, statisticRelativeChange:
		return statisticCurrent, statisticPrevious
	case statisticTotalChange, statisticRelativeTotalChange:
		return statisticCurrentTotal, statisticPreviousTotal
	case statisticShare:
		return statisticValue, statisticValue
	}
	return s, s
}

// outputColumn is a measure column of a result.
type outputColumn struct {
	measure    measure
	statistic  statistic
	comparison int
	bound      bound
}

const (
	statisticCount = int(statisticShare) + 1
	boundCount     = int(boundHigh) + 1
	// columnCount is the number of values of outputColumn, including those that are not defined.
	columnCount = int(measureComparedCount+1) * statisticCount * len(comparisonSuffixes) * boundCount
)

// getIndex returns a distinct number below columnCount.
func (c outputColumn) getIndex() int {
	index := int(c.measure)*statisticCount + int(c.statistic)
	return (index*len(comparisonSuffixes)+c.comparison)*boundCount + int(c.bound)
}

func (c outputColumn) getName() string { return columnNames[c.getIndex()] }

func (c outputColumn) needsComparison() bool {
	return c.measure == measureComparedCount || c.statistic != statisticValue && c.statistic != statisticShare
}

func (c outputColumn) isDefined() bool {
	if c.measure == measureComparedCount {
		return c.statistic == statisticValue && c.bound == boundNone
	}
	return (c.comparison == 0 || c.needsComparison()) && (c.measure.isAdditive() || c.statistic != statisticShare)
}

// columnsByName has the defined columns, and columnNames the name of every column, by its index.
var columnsByName, columnNames = indexColumns()

func indexColumns() (columns map[string]outputColumn, names [columnCount]string) {
	columns = map[string]outputColumn{}
	for m := range measure(len(measureNames)) {
		for s := range statistic(statisticCount) {
			for index := range len(comparisonSuffixes) * boundCount {
				c := outputColumn{m, s, index / boundCount, bound(index % boundCount)}
				name := measureNames[m] + statisticSuffixes[s] + boundSuffixes[c.bound] + comparisonSuffixes[c.comparison]
				names[c.getIndex()] = name
				if c.isDefined() {
					columns[name] = c
				}
			}
		}
	}
	return columns, names
}

// addInputs makes spec compute what the column needs.
func (c outputColumn) addInputs(spec *querypb.Spec) {
	current, previous := c.statistic.getOperands()
	spec.Measures |= c.measure.getInputs()
	spec.Sides |= 1<<getSide(current, c.comparison) | 1<<getSide(previous, c.comparison)
	// Only the folded sums tell a side that is folded from one that sold nothing.
	dimensions := layout.DimensionSet(spec.Dimensions)
	canBeFolded := len(spec.Departments)+len(spec.Categories) > 0 || spec.Hours != 0 ||
		dimensions&(layout.ProductDimensions|layout.HourDimensions) != 0
	spec.HasBounds = spec.HasBounds || c.bound != boundNone || canBeFolded && spec.CompareDays != 0
	hasCategories := len(spec.Categories) > 0 || dimensions.Has(layout.DimensionCategory)
	if hasCategories && spec.Hours == 0 && dimensions&layout.HourDimensions == 0 {
		spec.Measures |= excludedSalesBit
	}
	isChange := current != previous && hasCategories
	if (isChange || c.statistic == statisticShare && len(spec.Categories) > 0) && !c.measure.describesFolding() {
		spec.Measures, spec.HasBounds = spec.Measures|measureOwnCellRate.getInputs(), true // See hasEnoughOwnCells.
	}
}

var selectableMeasures = strings.Join(measureNames[:measureComparedCount], ", ")

// resolveColumn returns the column that a field of a query names.
func resolveColumn(field, name string, spec *querypb.Spec) (outputColumn, error) {
	column, found := columnsByName[strings.TrimPrefix(name, "-")]
	switch {
	case !found || name[0] == '-' && field != "order_by":
		return column, newInvalidError("%s has the unknown column %q; use %s, or one of them with a suffix such as "+
			"_share_bp, _change_bp or _high", field, name, selectableMeasures)
	case column.needsComparison() && column.comparison >= len(listOffsets(spec)):
		missing := [...]string{"compare_days", "also_compare_days"}[column.comparison]
		return column, newInvalidError("%s has %q, which needs %s", field, name, missing)
	}
	column.addInputs(spec)
	return column, nil
}

// resolveColumns needs the other fields of spec.
func resolveColumns(query *model.Query, spec *querypb.Spec, output *Presentation) (err error) {
	if len(query.Columns) > 0 && (len(query.Measures) > 0 || query.Bounds) {
		return newInvalidError("columns lists all of the result's columns; remove measures and bounds")
	}
	output.columns = make([]outputColumn, 0, min(len(query.Columns), len(columnsByName)))
	var isListed [columnCount]bool
	for _, name := range query.Columns {
		column, err := resolveColumn("columns", name, spec)
		if err != nil {
			return err
		}
		if isListed[column.getIndex()] {
			return newInvalidError("columns lists %q twice", name)
		}
		output.columns, isListed[column.getIndex()] = append(output.columns, column), true
		spec.HasFoldedRows = spec.HasFoldedRows || column.bound != boundNone
	}
	spec.HasFoldedRows, spec.HasBounds = spec.HasFoldedRows || query.Bounds, spec.HasBounds || query.Bounds
	if len(query.Columns) == 0 {
		output.columns, err = expandMeasures(query, spec)
	}
	if err != nil || query.OrderBy == "" {
		return err
	}
	column, err := resolveColumn("order_by", query.OrderBy, spec)
	output.orderBy, output.isDescending = &column, query.OrderBy[0] == '-'
	return err
}

// expandMeasures returns the columns of a query that lists measures, or none: their values, each comparison, and
// bounds.
func expandMeasures(query *model.Query, spec *querypb.Spec) (columns []outputColumn, err error) {
	names := query.Measures
	if len(names) == 0 {
		names = measureNames[:standardMeasureCount]
	}
	for _, name := range names {
		column := outputColumn{measure: measure(slices.Index(measureNames[:measureComparedCount], name))}
		if column.measure < 0 {
			return nil, newInvalidError("measures has the unknown measure %q; use %s", name, selectableMeasures)
		}
		if slices.Contains(columns, column) {
			return nil, newInvalidError("measures lists %q twice", name)
		}
		columns = append(columns, column)
	}
	values := slices.Clip(columns)
	for comparison := range listOffsets(spec) {
		columns = appendComparisonColumns(columns, values, comparison)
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
		if column.measure != measureOwnCells || hasCategoryRows || slices.Contains(names, measureNames[measureOwnCells]) {
			column.addInputs(spec)
		}
	}
	return columns, nil
}

func appendComparisonColumns(columns, values []outputColumn, comparison int) []outputColumn {
	appendColumn := func(m measure, s statistic, b bound) { columns = append(columns, outputColumn{m, s, comparison, b}) }
	for _, value := range values {
		if value.measure == measureOwnCells {
			continue
		}
		appendColumn(value.measure, statisticCurrent, boundNone)
		appendColumn(value.measure, statisticPrevious, boundNone)
		for b := range bound(len(boundSuffixes)) {
			appendColumn(value.measure, statisticChange, b)
		}
	}
	appendColumn(measureComparedCount, statisticValue, boundNone)
	appendColumn(measureOwnCells, statisticCurrent, boundNone)
	appendColumn(measureOwnCells, statisticPrevious, boundNone)
	return columns
}
