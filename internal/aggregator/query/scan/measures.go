package scan

import (
	"strings"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// sumSources holds the measure of a sums.Vector that each source is, in a sum of whole days and in one by slot.
var sumSources = [...]struct{ daily, hourly cell.Measure }{
	measures.SourceSales:       {cell.SalesCents, cell.SalesCents},
	measures.SourceUnits:       {cell.Units, cell.Units},
	measures.SourceRefundCents: {cell.RefundCents, cell.RefundCents},
	measures.SourceRefundUnits: {cell.RefundUnits, cell.RefundUnits},
	measures.SourceBaskets:     {sums.Transactions, sums.Transactions},
	measures.SourceFoldedSales: {sums.FoldedSales, sums.FoldedSales},
	measures.SourceOwnCells:    {sums.OwnDays, sums.OwnCells},
}

// measure is a definition of the catalog, with what follows from those of its operands.
type measure struct {
	measures.Definition
	id       measures.ID
	operands [2]*measure
	// inputs has the bits of querypb.Spec.Measures that it needs.
	inputs uint32
	// firstDay is the latest FirstDay of it and its operands.
	firstDay cell.Day
	// hasRefunds is set if it or an operand sums refunds.
	hasRefunds, isAdditive bool
}

// comparedCount is the measure of the column compared_count, which has no definition.
var comparedCount = &measure{Definition: measures.Definition{Name: "compared_count"}, id: -1, isAdditive: true}

func (m *measure) describesFolding() bool { return m.Kind == measures.KindFolding }

// getRatioScale returns the unrounded value of a ratio of 1.
func (m *measure) getRatioScale() int64 { return m.Unit.GetScale() * ratioPrecision }

// measureSet holds the measures of one catalog, and their columns. It is immutable.
type measureSet struct {
	list []*measure // By ID.
	// refunds and baskets have the bits of the accumulated measures of refunds, and of measures.GrainBasket.
	refunds, baskets uint32
	// names lists all measures, for error messages.
	names         string
	columnsByName map[string]outputColumn
	namesByColumn map[outputColumn]string
}

func newMeasureSet(definitions []measures.Definition) *measureSet {
	s := &measureSet{columnsByName: map[string]outputColumn{}, namesByColumn: map[outputColumn]string{}}
	var names []string
	for id, definition := range definitions {
		m := &measure{
			Definition: definition, id: measures.ID(id), firstDay: definition.FirstDay,
			hasRefunds: definition.Source.IsRefund(), isAdditive: definition.IsAdditive(),
		}
		if len(m.Operands) == 0 {
			m.inputs = 1 << id
		}
		for index, operandID := range m.Operands {
			operand := s.list[operandID]
			m.operands[index], m.inputs = operand, m.inputs|operand.inputs
			m.firstDay, m.hasRefunds = max(m.firstDay, operand.firstDay), m.hasRefunds || operand.hasRefunds
		}
		if m.Source.IsRefund() {
			s.refunds |= 1 << id
		} else if m.Grain == measures.GrainBasket {
			s.baskets |= 1 << id
		}
		s.list, names = append(s.list, m), append(names, m.Name)
		s.addColumns(m)
	}
	s.addColumns(comparedCount)
	s.names = strings.Join(names, ", ")
	return s
}

func (s *measureSet) addColumns(m *measure) {
	for stat, statisticSuffix := range statisticSuffixes {
		for b, boundSuffix := range boundSuffixes {
			for comparison, comparisonSuffix := range comparisonSuffixes {
				if c := (outputColumn{m, statistic(stat), bound(b), comparison}); c.isDefined() {
					name := m.Name + statisticSuffix + boundSuffix + comparisonSuffix
					s.columnsByName[name], s.namesByColumn[c] = c, name
				}
			}
		}
	}
}

// findMeasure returns the measure with name, or nil.
func (s *measureSet) findMeasure(name string) *measure {
	if c := s.columnsByName[name]; c.measure != comparedCount && c == (outputColumn{measure: c.measure}) {
		return c.measure
	}
	return nil
}
