package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// Plan says which cells a query reads and which accumulator each one goes to. Every node derives the same plan from
// one spec and chain revision. It is immutable.
type Plan struct {
	layout.Scope
	planner  *Planner
	measures *measureSet
	layout   *layout.Layout
	Spec     *querypb.Spec
	// EncodedSpec is the argument of Planner.GetPlan that gives this plan.
	EncodedSpec  []byte
	selectionKey layout.SelectionKey
	// offsets has one element for each comparison.
	offsets      []cell.Day
	dimensions   layout.DimensionSet
	periodStarts []cell.Day
	// slots holds the slots inside the hour filter.
	slots block.SlotSet
	// isHourly is set if the query has an hour dimension or filter. It then does not use the daily breakdown.
	isHourly bool
	// usesWeeks is set if it reads the weekly breakdowns.
	usesWeeks bool

	productPlan
	recordLayout
}

// recordLayout describes the columns of a Table.
type recordLayout struct {
	// A side has sideWidth accumulators, from its element of sideOffsets on. positions gives each measure's offset within
	// a side, by ID. Both are -1 for what the query does not need.
	positions   []int
	sideOffsets [sideCount]int
	sideWidth   int
	// excludedPosition is the offset of sums.ExcludedSales, or -1.
	excludedPosition int
	// amountPositions lists the offsets of the measures whose value shows that a row has cells.
	amountPositions []int
	// pairOffsets lists the offsets whose pairs are counted: those of the comparisons and then, for
	// measures.OwnCellRate, 0. pairCountWidth is the number of their measures that the table has.
	pairOffsets    []cell.Day
	pairCountWidth int
	// The pair counts follow the accumulators, up to columnCount. groupCount is the number of product groups and hidden
	// groups, and recordSize that of all values of a record.
	accumulatorCount, columnCount, groupCount, recordSize int
	// inputs lists the measures to add from a column of the sums, by targetKind.
	inputs        [targetKindCount][]measureBinding
	inputMeasures block.MeasureSet
}

// locateColumn returns the number of a record's values before a column of the table, and in it.
func (r *recordLayout) locateColumn(column int) (start, width int) {
	if column < r.accumulatorCount {
		return column * r.groupCount, r.groupCount
	}
	return r.accumulatorCount*r.groupCount + column - r.accumulatorCount, 1
}

// measureBinding adds one measure of the sums to the accumulator at position.
type measureBinding struct {
	source   cell.Measure
	position int
}

// buildPlan returns the plan of a valid spec.
func (planner *Planner) buildPlan(spec *querypb.Spec, encodedSpec []byte) *Plan {
	offsets := listOffsets(spec)
	p := &Plan{
		Scope: planner.layout.NewScope(spec, offsets), planner: planner, layout: planner.layout, Spec: spec, offsets: offsets,
		measures: planner.measures, EncodedSpec: encodedSpec, selectionKey: layout.NewSelectionKey(spec),
		dimensions: layout.DimensionSet(spec.Dimensions), slots: block.AllSlots,
	}
	hours := block.SlotSet(spec.Hours) | block.SlotSet(spec.Hours)<<cell.HoursPerDay
	if hours != 0 && hours != block.HourSlots {
		p.slots = hours
	}
	p.isHourly = spec.Hours != 0 || p.dimensions&layout.HourDimensions != 0
	p.usesWeeks = p.canUseWeeks()
	p.periodStarts = p.listPeriodStarts()
	p.productKey = encodeSpec(p.buildProductSpec())
	p.productPlan = p.getProductPlan()
	p.planRecords()
	return p
}

// needsMeasure is for a measure without operands. Sales decide whether a row has cells, so every plan has them.
func (p *Plan) needsMeasure(id measures.ID) bool {
	return id == measures.Sales || p.Spec.Measures>>id&1 != 0 ||
		id == measures.OwnCells && p.needsMeasure(measures.OwnCellRate)
}

func (p *Plan) needsRefunds() bool { return p.Spec.Measures&p.measures.refunds != 0 }

func (p *Plan) hasHourFilter() bool { return p.slots != block.AllSlots }

func (p *Plan) needsSide(s sideIndex) bool { return p.sideOffsets[s] >= 0 }

// readsCategories reports whether the query groups or filters by category.
func (p *Plan) readsCategories() bool {
	return len(p.Spec.Categories) > 0 || p.dimensions.Has(layout.DimensionCategory)
}

func (p *Plan) planRecords() {
	p.planSide()
	for s := range sideCount {
		p.sideOffsets[s] = -1
		if s == sideAll || p.Spec.Sides>>s&1 != 0 && int(s) <= len(p.offsets)*sidesPerComparison {
			p.sideOffsets[s] = p.accumulatorCount
			p.accumulatorCount += p.sideWidth
		}
	}
	p.pairOffsets, p.pairCountWidth = p.offsets, sums.OpenHours+1
	if p.needsMeasure(measures.OwnCellRate) {
		p.pairOffsets, p.pairCountWidth = append(slices.Clip(p.offsets), 0), sums.EarlierDays+1
	}
	p.groupCount = len(p.productGroups) + p.hiddenGroupCount
	p.columnCount = p.accumulatorCount + len(p.pairOffsets)*p.pairCountWidth
	p.recordSize, _ = p.locateColumn(p.columnCount)
}

// planSide chooses the accumulators of a side, and the sums that go to each.
func (p *Plan) planSide() {
	addAccumulator := func(source cell.Measure, kinds ...targetKind) int {
		for _, kind := range kinds {
			p.inputs[kind] = append(p.inputs[kind], measureBinding{source, p.sideWidth})
		}
		p.inputMeasures |= 1 << source
		p.sideWidth++
		return p.sideWidth - 1
	}
	if p.needsStoreBaskets {
		p.inputMeasures = 1 << sums.Transactions
	}
	p.positions, p.excludedPosition = slices.Repeat([]int{-1}, len(p.measures.list)), -1
	for _, m := range p.measures.list {
		if m.Source == measures.SourceNone || !p.needsMeasure(m.id) ||
			m.Grain == measures.GrainBasket && p.hasProducts && !p.hasCategoryRows {
			continue
		}
		source := sumSources[m.Source].daily
		if p.isHourly {
			source = sumSources[m.Source].hourly
		}
		switch {
		case m.Source.IsRefund() && p.Spec.RefundsByReturnDate:
			p.positions[m.id] = addAccumulator(source, refundsPaidTarget)
		case m.Source == measures.SourceFoldedSales: // A category has sums.ExcludedSales in its place.
			p.positions[m.id] = addAccumulator(source, productsTarget)
		default:
			p.positions[m.id] = addAccumulator(source, productsTarget, categoryTarget)
		}
		if p.hasAmount(m) {
			p.amountPositions = append(p.amountPositions, p.positions[m.id])
		}
	}
	if p.Spec.HasBounds && p.hasCategoryRows && !p.isHourly { // They narrow the bounds of single categories.
		p.excludedPosition = addAccumulator(sums.ExcludedSales, categoryTarget)
	}
}

// estimateRecordCount returns about the most records that a table can have.
func (p *Plan) estimateRecordCount() int {
	bucketCount := len(p.periodStarts)
	if p.dimensions&layout.DailyDimensions != 0 {
		bucketCount = int(p.Last-p.First) + 1
	}
	if p.dimensions&layout.HourDimensions != 0 {
		bucketCount *= cell.HoursPerDay + 1
	}
	return bucketCount * len(p.Selection.GroupStores)
}

// CheckRetention returns an error if the query needs hourly detail that has expired in a selected store.
func (p *Plan) CheckRetention(input *ShardInput) error {
	if !p.isHourly || len(input.Stores.Members) == 0 {
		return nil
	}
	for _, days := range p.Ranges {
		day, found, err := input.Snapshot.FindExpiredDay(days, input.Stores.All)
		if err != nil {
			return err
		}
		if found {
			return refusal.New(refusal.Expired, "hourly detail for %s has expired (hourly_retention_days is %d); "+
				"start after that date, or remove hour, hour_of_day and utc_hour from the query",
				day, p.layout.Catalog.HourlyRetentionDays)
		}
	}
	return nil
}
