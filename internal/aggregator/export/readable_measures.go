package export

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// percentDecimals turns basis points into percent.
const percentDecimals = 2

// maxUnmarkedWidth is that of the widest bounds without a folding note, as a share of the value. The dashboard's signs
// follow the same rule.
const maxUnmarkedWidth = 0.02

// The parts of a measure column's header, by the parts of its name. EARLIER stands for the comparison's offset.
var (
	measureHeaders   = buildMeasureHeaders()
	statisticHeaders = map[string]string{
		"":                 "",
		"_share_bp":        " share (%)",
		"_current":         " compared with EARLIER (like for like)",
		"_previous":        " EARLIER (like for like)",
		"_change":          " change from EARLIER (like for like)",
		"_change_bp":       " % change from EARLIER (like for like)",
		"_current_total":   " compared with EARLIER (total)",
		"_previous_total":  " EARLIER (total)",
		"_total_change":    " change from EARLIER (total)",
		"_total_change_bp": " % change from EARLIER (total)",
	}
	boundHeaders = map[string]string{"_low": ": lower bound", "_high": ": upper bound"}
)

func buildMeasureHeaders() map[string]string {
	headers := map[string]string{"compared_count": "Store-hours compared with EARLIER"}
	for _, definition := range measures.Definitions {
		headers[definition.Name] = definition.Label
		if definition.Unit == measures.UnitRate {
			headers[definition.Name] += " (%)"
		}
	}
	return headers
}

// measureName holds the consecutive parts of a measure column's name, which docs/reference/queries.md defines.
type measureName struct{ measure, statistic, bound, comparison string }

func parseMeasureName(text string) (name measureName) {
	if rest, isSecond := strings.CutSuffix(text, "_2"); isSecond {
		text, name.comparison = rest, "_2"
	}
	for bound := range boundHeaders {
		if rest, found := strings.CutSuffix(text, bound); found {
			text, name.bound = rest, bound
		}
	}
	name.measure = text
	for statistic := range statisticHeaders {
		if rest, found := strings.CutSuffix(text, statistic); found && measureHeaders[rest] != "" {
			name.measure, name.statistic = rest, statistic
		}
	}
	return name
}

func (n measureName) formatHeader(query *model.Query) string {
	header, isKnown := measureHeaders[n.measure]
	if !isKnown {
		return n.measure + n.bound + n.comparison
	}
	earlier := formatCount(query.CompareDays, "day") + " earlier"
	if n.comparison != "" {
		earlier = formatCount(query.AlsoCompareDays, "day") + " earlier"
	}
	if n.comparison != "" && query.AlsoCompareDays == query.CompareDays {
		earlier += " (2)" // Headers must be distinct.
	}
	return strings.Replace(header+statisticHeaders[n.statistic]+boundHeaders[n.bound], "EARLIER", earlier, 1)
}

func formatCount(count int, noun string) string {
	if count != 1 {
		noun += "s"
	}
	return fmt.Sprint(count, " ", noun)
}

func (n measureName) getDecimals(currencyDecimals int) int {
	switch {
	case strings.Contains(n.measure+n.statistic, "_bp"):
		return percentDecimals
	case strings.HasSuffix(n.measure, "_cents"):
		return currencyDecimals
	}
	return 0
}

func (n measureName) isRatio() bool {
	id, found := measures.FindByName(n.measure)
	return found && !measures.Definitions[id].IsAdditive()
}

// hasInput reports whether the measure is computed from any of inputs.
func (n measureName) hasInput(inputs measures.Set) bool {
	id, found := measures.FindByName(n.measure)
	return found && id.GetInputs()&inputs != 0
}

func (n measureName) hasReturns() bool { return n.hasInput(measures.Returns) }

// canLackFoldedAmounts is false for a bound, and for the measures that describe the released cells themselves.
func (n measureName) canLackFoldedAmounts() bool {
	id, found := measures.FindByName(n.measure)
	return n.bound == "" && found && measures.Definitions[id].Kind != measures.KindFolding
}

// addMeasures adds the values and then the bounds. It returns whether folding may have changed each row.
func (b *readableBuilder) addMeasures() (isBounded []bool) {
	isBounded, mayHaveFoldedCells := make([]bool, b.result.RowCount), b.mayHaveFoldedCells()
	var bounds []column
	for _, measure := range b.result.Measures {
		name := parseMeasureName(measure.Name)
		values := padRows(append(make([]int64, 0, b.rowCount), measure.Values...), b.rowCount, model.Null)
		if name.canLackFoldedAmounts() && (mayHaveFoldedCells || b.hasComparisonBound(name)) {
			b.markBoundedValues(name, values, isBounded)
		}
		isOwnFigure := name.canLackFoldedAmounts() && (name.statistic == "" || name.statistic == "_share_bp")
		if isOwnFigure && b.query.CompareDays != 0 {
			b.removeUnprovenZeros(values)
		}
		if b.isZeroWithoutRow(name, &measure) {
			b.fillAbsentRows(values)
		}
		if name.statistic == "_total_change" && name.bound == "" && measure.Total != model.Null {
			b.fillNewStoreChanges(name, values)
		}
		if isOwnFigure && name.hasReturns() {
			b.removeUnverifiedZeros(values)
		}
		if name.countsOnlyReturns() {
			b.removeUnknownReturns(name, values)
		}
		if !isOwnFigure && name.bound == "" && name.countsOnlyReturns() {
			b.removeUncomparedReturns(name, values)
		}
		if b.isSelectionEmpty {
			values = padRows(values[:0], b.rowCount, model.Null)
		}
		c := column{
			name: name.formatHeader(b.query), valueType: typeNumber,
			values: values, decimals: name.getDecimals(b.catalog.GetCurrencyDecimals()),
		}
		if name.bound == "" {
			b.columns = append(b.columns, c)
		} else {
			bounds = append(bounds, c)
		}
	}
	b.columns = append(b.columns, bounds...)
	return isBounded
}

// isZeroWithoutRow reports whether a column is 0 for a member that has reported in full and has no row.
func (b *readableBuilder) isZeroWithoutRow(name measureName, column *model.MeasureColumn) bool {
	isDefined := column.Total != model.Null && name.measure != "compared_count" &&
		(name.measure != model.MeasureFootfall || !slices.Contains(b.query.GroupBy, model.DimensionDepartment))
	return !name.isRatio() && isDefined && (name.statistic == "" || name.statistic == "_share_bp") &&
		!b.mayOmitFoldedRows()
}

// removeUnprovenZeros makes a row without amounts equal to an absent one. A comparison gives the result such rows.
func (b *readableBuilder) removeUnprovenZeros(values []int64) {
	for rowIndex := range b.result.RowCount {
		if !b.hasAmounts[rowIndex] && b.coverages[rowIndex].absence != absenceZero {
			values[rowIndex] = model.Null
		}
	}
}

// fillNewStoreChanges gives a row whose stores all opened after the earlier range its compared value as its change, as
// the total has it. While a day is open, the engine leaves a side without cells null.
func (b *readableBuilder) fillNewStoreChanges(name measureName, values []int64) {
	current := b.result.GetMeasure(name.measure + "_current_total" + name.comparison)
	if current == nil || name.isRatio() {
		return
	}
	offset := b.query.CompareDays
	if name.comparison != "" {
		offset = b.query.AlsoCompareDays
	}
	lastEarlierDay := parseDayRange(b.result.From, b.result.To).Last - cell.Day(offset)
	for rowIndex, value := range current.Values {
		if values[rowIndex] == model.Null && b.coverages[rowIndex].openedDay > lastEarlierDay {
			values[rowIndex] = value
		}
	}
}

func (b *readableBuilder) fillAbsentRows(values []int64) {
	for rowIndex := b.result.RowCount; rowIndex < b.rowCount && b.query.Offset == 0; rowIndex++ {
		if b.coverages[rowIndex].absence == absenceZero {
			values[rowIndex] = 0
		}
	}
}

// mayOmitFoldedRows reports whether a member without a row may have folded amounts. It would have a row if the query
// asked for bounds, but not for those that a filter or a comparison adds.
func (b *readableBuilder) mayOmitFoldedRows() bool {
	return b.result.HasUnboundedRows || b.mayHaveFoldedCells() && !b.requestsBounds()
}

func (b *readableBuilder) requestsBounds() bool {
	isBound := func(name string) bool { return parseMeasureName(name).bound != "" }
	return b.query.Bounds || slices.ContainsFunc(b.query.Columns, isBound)
}

// hasComparisonBound reports whether name is a column of a comparison that the result has a bound of. That can differ
// from the value without any folded row or filter, by the day cells of an open day.
func (b *readableBuilder) hasComparisonBound(name measureName) bool {
	return name.statistic != "" && name.statistic != "_share_bp" &&
		b.result.GetMeasure(name.measure+name.statistic+"_high"+name.comparison) != nil
}

// RequestFoldedRows makes query list the rows that have only folded cells, if that adds no column. The readable layout
// can then show their bounds, and 0 for the members without a row.
func RequestFoldedRows(query *model.Query) {
	query.Bounds = query.Bounds || len(query.Columns) == 0 && hasFoldableFilter(&query.Filter)
}

// markBoundedValues sets isBounded for each row whose value no bound shows to be nearly exact. It makes such a value
// null if it is 0, unless it is a change.
func (b *readableBuilder) markBoundedValues(name measureName, values []int64, isBounded []bool) {
	isChange, isShare := strings.Contains(name.statistic, "change"), name.statistic == "_share_bp"
	if isShare || strings.HasPrefix(name.statistic, "_current") && !b.hasComparisonBound(name) {
		name = measureName{measure: name.measure} // These are exact where the measure's value is.
	}
	findBound := func(bound string) *model.MeasureColumn {
		return b.result.GetMeasure(name.measure + name.statistic + bound + name.comparison)
	}
	value, low, high := findBound(""), findBound("_low"), findBound("_high")
	if low == nil && !isChange && name.measure != "net_cents" && !name.isRatio() {
		low = value // The upper bound of a sum is farther from its value than the lower one.
	}
	hasBounds := value != nil && low != nil && high != nil
	// The bounds of a measure say nothing about the total that its share is divided by.
	hasWideDivisor := isShare && name.statistic == "" && hasBounds && !name.isNarrow(value.Total, low.Total, high.Total)
	for rowIndex := range isBounded {
		if hasBounds && name.isNarrow(value.Values[rowIndex], low.Values[rowIndex], high.Values[rowIndex]) {
			isBounded[rowIndex] = isBounded[rowIndex] || hasWideDivisor && value.Values[rowIndex] != 0
			continue
		}
		isBounded[rowIndex] = true
		if values[rowIndex] == 0 && !isChange {
			values[rowIndex] = model.Null
		}
	}
}

// isNarrow reports whether the bounds of a value need no note. A percent change is measured against its base, and
// always needs one while its direction is uncertain.
func (n measureName) isNarrow(value, low, high int64) bool {
	if min(value, low, high) == model.Null || low <= 0 && high >= 0 {
		return low == value && high == value
	}
	if strings.HasSuffix(n.statistic, "_change_bp") {
		value = basisPoints
	}
	return float64(high-low) <= maxUnmarkedWidth*math.Abs(float64(value))
}

// isFoldable reports whether a folded cell can be coarser than a dimension.
func isFoldable(dimension string) bool {
	return dimension == model.DimensionCategory || dimension == model.DimensionDepartment ||
		dimension == model.DimensionHour || dimension == model.DimensionHourOfDay || dimension == model.DimensionUTCHour
}

func hasFoldableFilter(filter *model.Filter) bool {
	return len(filter.Department)+len(filter.Category)+len(filter.HourOfDay) > 0
}

// mayHaveFoldedCells is false if every cell is under its own labels. Without a filter or a limit, a folded cell would
// have a row.
func (b *readableBuilder) mayHaveFoldedCells() bool {
	hasUnallocatedCells := b.result.HasUnboundedRows || hasFoldableFilter(&b.query.Filter) && !b.result.IsExact
	return hasUnallocatedCells || slices.ContainsFunc(b.result.Dimensions, func(d model.DimensionColumn) bool {
		return isFoldable(d.Name) && (b.isTruncated() || slices.Contains(d.Codes, model.NullCode))
	})
}
