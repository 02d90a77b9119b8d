package scan

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// Plan says which cells a query reads and which accumulator each one goes to. Every node derives the same plan from
// one spec and chain revision. It is immutable.
type Plan struct {
	layout.Scope
	planner *Planner
	layout  *layout.Layout
	Spec    *querypb.Spec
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

	productPlan
	recordLayout
}

// recordLayout describes a record, which holds the sums of one time bucket and store group. A record has groupWidth
// accumulators for each product group and each hidden group, then pairCountWidth for each of pairOffsets.
type recordLayout struct {
	// positions gives each measure's offset within a side, and sideOffsets each side's within a group. They are -1 for
	// what the query does not need.
	positions                         [accumulatedMeasureCount]int
	sideOffsets                       [sideCount]int
	sideWidth, groupWidth, recordSize int
	// excludedPosition is the offset of sums.ExcludedSales, which is last in a side, or -1.
	excludedPosition int
	// amountWidth is sideWidth without measureOwnCells and the excluded sales.
	amountWidth, pairCountsOffset int
	// pairOffsets lists the offsets whose pairs are counted: those of the comparisons and then, for
	// measureOwnCellRate, 0. pairCountWidth is the number of their measures that the record has.
	pairOffsets    []cell.Day
	pairCountWidth int
	// categoryInputs lists the measures to add from a category's column, refundsPaidInputs those from sums.RefundsPaid,
	// and inputs those from the others.
	inputs, categoryInputs, refundsPaidInputs []measureBinding
	inputMeasures                             block.MeasureSet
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
		EncodedSpec: encodedSpec, selectionKey: layout.NewSelectionKey(spec),
		dimensions: layout.DimensionSet(spec.Dimensions), slots: block.AllSlots,
	}
	hours := block.SlotSet(spec.Hours) | block.SlotSet(spec.Hours)<<cell.HoursPerDay
	if hours != 0 && hours != block.HourSlots {
		p.slots = hours
	}
	p.isHourly = spec.Hours != 0 || p.dimensions&layout.HourDimensions != 0
	p.periodStarts = p.listPeriodStarts()
	p.productKey = encodeSpec(p.buildProductSpec())
	p.productPlan = p.getProductPlan()
	p.planRecords()
	return p
}

func (p *Plan) needsMeasure(m measure) bool { return m == measureSales || p.Spec.Measures>>m&1 != 0 }

func (p *Plan) needsRefunds() bool {
	return p.needsMeasure(measureRefundCents) || p.needsMeasure(measureRefundUnits)
}

func (p *Plan) hasHourFilter() bool { return p.slots != block.AllSlots }

func (p *Plan) needsSide(s comparisonOperand) bool { return p.sideOffsets[s] >= 0 }

func (p *Plan) planRecords() {
	sources := [accumulatedMeasureCount]cell.Measure{
		cell.SalesCents, cell.Units, cell.RefundCents, cell.RefundUnits, sums.Transactions, sums.FoldedSales, sums.OwnDays,
	}
	if p.isHourly {
		sources[measureOwnCells] = sums.OwnCells
	}
	if p.needsStoreFootfall {
		p.inputMeasures = 1 << sums.Transactions
	}
	for m := range accumulatedMeasureCount {
		p.positions[m] = -1
		if !p.needsMeasure(m) || m == measureFootfall && p.hasProducts && !p.hasCategoryRows {
			continue
		}
		p.positions[m] = p.sideWidth
		p.sideWidth++
		if m != measureOwnCells {
			p.amountWidth++
		}
		p.inputMeasures |= 1 << sources[m]
		inputs := &p.inputs
		if p.Spec.RefundsByReturnDate && (m == measureRefundCents || m == measureRefundUnits) {
			inputs = &p.refundsPaidInputs
		}
		*inputs = append(*inputs, measureBinding{sources[m], p.positions[m]})
	}
	p.planExcludedSales()
	for s := range sideCount {
		p.sideOffsets[s] = -1
		if s == sideAll || p.Spec.Sides>>s&1 != 0 && int(s) <= len(p.offsets)*sidesPerComparison {
			p.sideOffsets[s] = p.groupWidth
			p.groupWidth += p.sideWidth
		}
	}
	p.pairCountsOffset = (len(p.productGroups) + p.hiddenGroupCount) * p.groupWidth
	p.pairOffsets, p.pairCountWidth = p.offsets, sums.OpenHours+1
	if p.needsMeasure(measureOwnCellRate) {
		p.pairOffsets, p.pairCountWidth = append(slices.Clip(p.offsets), 0), sums.EarlierDays+1
	}
	p.recordSize = p.pairCountsOffset + len(p.pairOffsets)*p.pairCountWidth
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
