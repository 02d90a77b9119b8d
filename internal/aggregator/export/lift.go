package export

import (
	"cmp"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/refusal"
)

const basisPoints = 10_000

// liftMeasures are the rows of a lift's table, which are those of the dashboard's.
var liftMeasures = []string{
	"sales_cents", "refund_cents", "net_cents", "footfall", "average_basket_cents", "return_rate_bp", "units",
	"unit_price_cents",
}

var sideNames = [2]string{"Test", "Control"}

// Lift compares the like-for-like growth of test stores with that of control stores. Index 0 is the test.
type Lift struct {
	Queries [2]model.Query
	// Results must be set to the results of Queries.
	Results [2]*model.Result
}

// NewLift returns the queries for the lift of the stores that test selects over the store group controlGroup. If
// stores or store groups are the test, every other filter narrows both sides. Otherwise the regions or attribute
// values are the test, and do not apply to the control.
func NewLift(test model.Query, controlGroup string) (*Lift, error) {
	if test.CompareDays == 0 {
		return nil, refusal.New(refusal.Invalid, "control needs compare_days, because a lift is a difference in growth")
	}
	hasLayout := len(test.GroupBy)+len(test.Measures)+len(test.Columns) > 0 || test.OrderBy != "" || test.Bounds
	if hasLayout || test.Limit != 0 || test.Offset != 0 || test.AlsoCompareDays != 0 {
		return nil, refusal.New(refusal.Invalid, "control gives a fixed table; remove group_by, measures, columns, "+
			"bounds, order_by, limit, offset and also_compare_days")
	}
	for _, measure := range liftMeasures {
		for _, statistic := range []string{"", "_current", "_previous", "_change_bp"} {
			test.Columns = append(test.Columns, measure+statistic, measure+statistic+"_low", measure+statistic+"_high")
		}
	}
	// Both sides have had equally long to collect their returns, so a lift by sale date is fair.
	test.RefundBasis = cmp.Or(test.RefundBasis, "sale_date")
	control := test
	if test.Filter.Store == nil && test.Filter.StoreGroup == nil {
		control.Filter.Region, control.Filter.Attribute = nil, nil
	}
	control.Filter.Store, control.Filter.StoreGroup = nil, []string{controlGroup}
	return &Lift{Queries: [2]model.Query{test, control}}, nil
}

// Check refuses sides that share a store, and a side without any.
func (l *Lift) Check() error {
	isSelected := map[string]bool{}
	for index, result := range l.Results {
		ids := ListSelectedStores(result)
		if len(ids) == 0 {
			return refusal.New(refusal.Invalid, "no %s store matches the filter", strings.ToLower(sideNames[index]))
		}
		for _, id := range ids {
			if isSelected[id] {
				return refusal.New(refusal.Invalid, "store %q is in both the test and the control; narrow the filter", id)
			}
			isSelected[id] = true
		}
	}
	return nil
}

// GetSummary returns the test's result with the status of both sides.
func (l *Lift) GetSummary() *model.Result {
	summary := *l.Results[0]
	summary.IsExact = summary.IsExact && l.Results[1].IsExact
	if l.Results[1].Status == model.StatusPartial {
		summary.Status = model.StatusPartial
	}
	return &summary
}

// WriteLift writes one row for each measure. f must come from FindReadableFormat. The page computes the same lift from
// its batch in web/static/lift.js, so change both together.
func (f Format) WriteLift(w io.Writer, lift *Lift, catalog *chain.Catalog, today cell.Day) error {
	s := &sheet{query: &lift.Queries[0], result: lift.GetSummary(), rowCount: len(liftMeasures)}
	measures := column{name: "Measure"}
	for index, measure := range liftMeasures {
		measures.labels = append(measures.labels, measureHeaders[measure])
		measures.codes = append(measures.codes, uint32(index))
	}
	s.columns = []column{measures}
	notes := []column{{name: "Report status", labels: []string{s.result.Status}, codes: make([]uint32, s.rowCount)}}
	hasUnknownReturns := false
	for index, sideName := range sideNames {
		side := buildReadableSheet(&lift.Queries[index], lift.Results[index], catalog, today)
		hasUnknownReturns = hasUnknownReturns || side.hasUnknownReturns
		changeHeader := measureName{measure: "sales_cents", statistic: "_change_bp"}.formatHeader(s.query)
		changes := side.transposeMeasures(strings.Replace(changeHeader, "Sales", sideName, 1), "_change_bp")
		// Returns that are still arriving lower both changes alike, which cancels only in the lift.
		for rowIndex, measure := range liftMeasures {
			if lift.Results[index].AwaitsReturns && (measureName{measure: measure}).hasReturns() {
				changes.values[rowIndex] = model.Null
			}
		}
		s.columns = append(s.columns, side.transposeMeasures(sideName, ""), changes)
		for _, c := range side.columns {
			if c.valueType == typeText && c.name != notes[0].name {
				c.name, c.codes = sideName+" "+strings.ToLower(c.name), slices.Repeat(c.codes[:1], s.rowCount)
				notes = append(notes, c)
			}
		}
		s.control = side
	}
	for _, bounds := range [][2]string{{"", ""}, {"_low", "_high"}, {"_high", "_low"}} {
		c := column{name: "Lift (%)" + boundHeaders[bounds[0]], valueType: typeNumber, decimals: percentDecimals}
		for _, measure := range liftMeasures {
			test, control := getGrowth(lift.Results[0], measure, bounds[0]), getGrowth(lift.Results[1], measure, bounds[1])
			value := model.Null
			isUnknown := hasUnknownReturns && (measureName{measure: measure}).countsOnlyReturns()
			if test >= 0 && control > 0 && !isUnknown {
				value = int64(math.Round((test/control - 1) * basisPoints))
			}
			c.values = append(c.values, value)
		}
		s.columns = append(s.columns, c)
	}
	s.columns = append(s.columns, notes...)
	return f.writeReadable(w, s)
}

// transposeMeasures returns a statistic of each of liftMeasures, from the only row of a readable sheet.
func (s *sheet) transposeMeasures(name, statistic string) column {
	transposed := column{name: name, valueType: typeNumber}
	var sources []column
	for _, measure := range liftMeasures {
		header := measureName{measure: measure, statistic: statistic}.formatHeader(s.query)
		source := s.columns[slices.Index(s.listNames(), header)]
		sources, transposed.decimals = append(sources, source), max(transposed.decimals, source.decimals)
	}
	for _, source := range sources {
		value := source.values[0]
		if value != model.Null {
			value *= int64(math.Pow10(transposed.decimals - source.decimals))
		}
		transposed.values = append(transposed.values, value)
	}
	return transposed
}

// getGrowth returns 1 plus a bound of the like-for-like change of measure, or NaN. Where that is the change itself, it
// divides the change's operands, so that the lift is rounded once.
func getGrowth(result *model.Result, measure, bound string) float64 {
	getTotal := func(name string) float64 {
		if total := result.GetMeasure(name).Total; total != model.Null {
			return float64(total)
		}
		return math.NaN()
	}
	if change := getTotal(measure + "_change_bp" + bound); change != getTotal(measure+"_change_bp") {
		return 1 + change/basisPoints // It is NaN for a null, which equals nothing.
	}
	getFactor := func(operand string) float64 { return getTotal(operand+"_current") / getTotal(operand+"_previous") }
	if id, _ := measures.FindByName(measure); measures.Definitions[id].Kind == measures.KindRatio {
		operands := measures.Definitions[id].Operands
		return getFactor(measures.Definitions[operands[0]].Name) / getFactor(measures.Definitions[operands[1]].Name)
	}
	return getFactor(measure)
}
