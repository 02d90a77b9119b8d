package scan

import (
	"encoding/binary"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
)

// Group holds plans of one batch that read the same rows of the sums, such as a page's totals, regions and categories.
// One scan reads the union of their columns, measures and sides, and adds each plan's part to that plan's table.
// A Group is immutable once it has tasks.
type Group struct {
	// Indexes has the position of each plan in the argument of GroupPlans.
	Indexes []int
	// OmitsTotal lets a ranking leave out the stores that have no record, before Table.CancelTotal.
	OmitsTotal bool
	// OpenDoubts returns those that the rows of a ranking will have. It may be called on any goroutine of the scan.
	OpenDoubts func() (doubts layout.Doubts, release func())
	// plans differ only in products and measures, and in the store group to which each shard goes.
	plans []*Plan
	*columnPlan

	measures block.MeasureSet
	// sides has a bit for each side that a plan needs, and boundedSides for each that a plan needs bounds of.
	sides, boundedSides uint16
	// counted is the plan that counts the most pairs. The pairOffsets and pair counts of the others are prefixes of its.
	counted *Plan
	// usesWeeks is set if a plan uses the weekly breakdowns.
	usesWeeks bool
}

// columnPlan says which columns a group reads, and where they go. Groups with the same products and measures share it.
type columnPlan struct {
	columns, undatedColumns *sums.ColumnList
	routes                  []routes // Aligned with Group.plans.
}

// GroupPlans divides plans into groups. It leaves out nil plans.
func GroupPlans(plans []*Plan) (groups []*Group) {
	for index, p := range plans {
		if p == nil {
			continue
		}
		position := slices.IndexFunc(groups, func(g *Group) bool { return g.canAddPlan(p) })
		if position < 0 {
			position, groups = len(groups), append(groups, &Group{counted: p})
		}
		g := groups[position]
		g.Indexes, g.plans = append(g.Indexes, index), append(g.plans, p)
	}
	for _, g := range groups {
		g.planReads()
	}
	return groups
}

func (g *Group) canAddPlan(p *Plan) bool {
	return g.plans[0].readsSameRows(p) &&
		!slices.ContainsFunc(g.plans, func(other *Plan) bool { return !p.canShareVector(other) })
}

// hasOneRecordPerShard reports whether all that the plan reads from a shard goes to the same record.
func (p *Plan) hasOneRecordPerShard() bool {
	return !p.isHourly && p.dimensions&layout.DailyDimensions == 0 && len(p.periodStarts) == 1 &&
		!p.Selection.DividesShards
}

func (p *Plan) readsSameRows(other *Plan) bool {
	// A list of stores is read by shard anyway. Other plans would read their columns for each cohort of the finer one.
	hasSameCohorts := len(p.Spec.Stores) > 0 || len(p.Selection.GroupStores) == len(other.Selection.GroupStores)
	return hasSameCohorts &&
		slices.Equal(p.Ranges, other.Ranges) && p.hasOneRecordPerShard() && other.hasOneRecordPerShard() &&
		p.Selection.HasSameStores(other.Selection)
}

func (g *Group) planReads() {
	key := make([]byte, 0, 256)
	for _, p := range g.plans {
		key = append(binary.AppendUvarint(key, uint64(len(p.productKey))), p.productKey...)
		key = append(key, byte(p.inputMeasures))
		g.measures |= p.inputMeasures
		g.usesWeeks = g.usesWeeks || p.usesWeeks
		for s := range sideCount {
			if p.needsSide(s) {
				g.sides |= 1 << s
			}
			if p.needsSide(s) && p.Spec.HasBounds {
				g.boundedSides |= 1 << s
			}
		}
		if len(p.pairOffsets) > len(g.counted.pairOffsets) {
			g.counted = p
		}
	}
	g.columnPlan = g.plans[0].planner.columnPlans.GetValue(key, g.buildColumnPlan)
}

func (g *Group) buildColumnPlan() (_ *columnPlan, byteCount int) {
	const columnBytes, targetBytes = 96, 40
	columns := g.plans[0].layout.Columns
	measures := make([]block.MeasureSet, columns.GetCount())
	for _, p := range g.plans {
		for _, target := range p.targets {
			measures[target.column] |= p.inputMeasures
		}
	}
	c := &columnPlan{columns: columns.NewList(measures)}
	c.undatedColumns = c.columns.SelectUndated()
	for _, p := range g.plans {
		c.routes = append(c.routes, p.planRoutes(c))
		byteCount += targetBytes * len(p.targets) // The routes keep the targets too.
	}
	return c, byteCount + columnBytes*len(measures)
}

func (g *Group) needsSide(s sideIndex) bool { return g.sides>>s&1 != 0 }
