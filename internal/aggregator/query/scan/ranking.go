package scan

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// A query for the top stores is scanned in three steps. The first reads only the sort key of every store. The second
// reads all sums of the candidates, which are the stores that can be among the top rows. The third reads the sums of
// all stores together, which leaves the table as PruneRecords would.

// ranking says how a group reads its sort keys.
type ranking struct {
	// keyPlan reads the columns of a store's row, without those of its bounds.
	keyPlan *columnPlan
	measure measure
	// operand is the accumulated measure that the key is computed from, beside measureSales.
	operand  measure
	measures block.MeasureSet
	// These are the transfers of keyPlan that go to the two accumulators.
	salesTransfers, operandTransfers []transfer
}

// planRanking returns nil unless the order of the group's rows follows from the cells of the range alone. A bound or a
// change also depends on each store's doubts.
func (g *Group) planRanking() *ranking {
	p := g.plans[0]
	if p.Spec.Top == nil || len(g.plans) > 1 || p.dimensions != 1<<layout.DimensionStore ||
		len(p.Spec.GroupedAttributes) > 0 || p.isHourly || len(p.productGroups) != 1 {
		return nil
	}
	column := getColumnsByName()[p.Spec.Top.Column]
	r := &ranking{measure: column.measure}
	for m := range accumulatedMeasureCount {
		if column.measure.getInputs()>>m&1 != 0 {
			r.operand = m
		}
	}
	if column != (outputColumn{measure: r.measure}) || r.measure.describesFolding() || r.measure > measureReturnRate {
		return nil // computeKeys has no loop for the later measures.
	}
	if p.positions[r.operand] < 0 {
		r.measure = measureAverageBasket // A department has no footfall, so that, like this ratio of it, is null.
	}
	rowPlan := *p
	rowPlan.productKey = append([]byte{0}, p.productKey...)
	rowPlan.targets = slices.DeleteFunc(slices.Clone(p.targets), func(t columnTarget) bool { return t.group != 0 })
	r.keyPlan = GroupPlans([]*Plan{&rowPlan})[0].columnPlan
	for _, t := range r.keyPlan.routes[0].transfers {
		if int(t.position) == p.positions[measureSales] {
			r.salesTransfers, r.measures = append(r.salesTransfers, t), r.measures|1<<t.source
		}
		if int(t.position) == p.positions[r.operand] {
			r.operandTransfers, r.measures = append(r.operandTransfers, t), r.measures|1<<t.source
		}
	}
	return r
}

// computeKeys sets keys to the sort keys of the results of rowBlock.evaluateSide, for rows that have cells.
func (r *ranking) computeKeys(keys []uint64, sales, operands []int64, isDescending bool) {
	sales, operands = sales[:len(keys)], operands[:len(keys)]
	switch r.measure {
	case measureNet:
		for index := range keys {
			keys[index] = getSortKey(sales[index]-operands[index], isDescending)
		}
	case measureAverageBasket:
		for index := range keys {
			keys[index] = getSortKey(divideValues(sales[index], operands[index], ratioPrecision), isDescending)
		}
	case measureReturnRate:
		for index := range keys {
			keys[index] = getSortKey(divideValues(operands[index], sales[index], basisPoints*ratioPrecision), isDescending)
		}
	default:
		for index := range keys {
			keys[index] = getSortKey(operands[index], isDescending)
		}
	}
}

// buildRankedTask returns the one task that scans inputs by key. Its ranking is nil if that would save nothing.
func (g *Group) buildRankedTask(inputs []ShardInput, days cell.DayRange) Task {
	t, storeCount := Task{axis: sums.ByStore, days: days}, 0
	for _, input := range inputs {
		storeCount += len(input.Stores.Members)
	}
	if storeCount > 2*int(g.plans[0].Spec.Top.GetLimit()) && days.First <= days.Last {
		t.ranking = g.planRanking()
	}
	for index := 0; index < len(inputs) && t.ranking != nil; index++ {
		stores := inputs[index].Stores
		next := part{&inputs[index], layout.ClassStores{Stores: stores.All, SingleCount: len(stores.Members)}}
		t.parts = append(t.parts, next)
		t.Cost += g.estimatePart(sums.ByStore, days, &next) / time.Duration(1+len(g.plans[0].offsets))
	}
	return t
}

func (s *Scanner) runRankedTask(t *Task) error {
	candidates, err := s.findCandidates(t)
	for index := 0; index < len(t.parts) && err == nil; index++ {
		if count := candidates[index].Count(); count > 0 {
			parts := []part{{t.parts[index].input, layout.ClassStores{Stores: candidates[index], SingleCount: count}}}
			err = s.RunTask(&Task{axis: sums.ByStore, days: t.days, parts: parts})
		}
	}
	if err != nil {
		return err
	}
	s.writers[0].table.subtractRecordsFromTotals()
	return s.RunTask(&Task{axis: sums.NoAxis, days: t.days, parts: t.parts, isPruned: true})
}

// findCandidates returns those of each part of t.
func (s *Scanner) findCandidates(t *Task) ([]sums.Bitmap, error) {
	top, f := s.plans[0].Spec.Top, candidateFinderPool.Get().(*candidateFinder)
	defer candidateFinderPool.Put(f)
	f.reset(int(top.Limit))
	for position := range t.parts {
		sales, operands, err := s.readKeys(t, position)
		if err != nil {
			return nil, err
		}
		f.keys = slices.Grow(f.keys[:0], len(sales))[:len(sales)]
		t.ranking.computeKeys(f.keys, sales, operands, top.Descending)
		// A store without these sums has no row, a null or the value of zeros.
		f.addPart(position, t.parts[position].Stores, func(store int) bool { return sales[store]|operands[store] != 0 })
	}
	return f.listCandidates(len(t.parts), func(position, store int32) uint32 {
		return s.plans[0].Selection.GroupRanks[t.parts[position].input.Stores.FindMember(store).Group]
	}), nil
}

// readKeys returns the accumulators of the key for the stores of one part of t, by store index.
func (s *Scanner) readKeys(t *Task, position int) (sales, operands []int64, err error) {
	r, of := t.ranking, &t.parts[position]
	columns, storeCount := r.keyPlan.columns, of.input.Stores.StoreCount
	s.step, s.reader.Snapshot = Task{axis: sums.ByStore, days: t.days, parts: t.parts[position:][:1]}, of.input.Snapshot
	s.vector.Reset(r.measures, storeCount*columns.Width)
	err = s.reader.Add(s.vector, sums.Source{Days: t.days, Sign: 1}, of.Stores, columns, sums.ByStore)
	if err == nil && s.hasWeeks {
		err = s.readWeeks(weeklySide{statistic: statisticValue}, 0, columns)
	}
	if len(r.salesTransfers) == 1 && len(r.operandTransfers) == 1 && columns.Width == 1 {
		return s.vector.Sums[r.salesTransfers[0].source], s.vector.Sums[r.operandTransfers[0].source], err
	}
	s.spare.Reset(0b11, storeCount)
	for index, transfers := range [...][]transfer{r.salesTransfers, r.operandTransfers} {
		for _, transfer := range transfers {
			values, source := s.spare.Sums[index], s.vector.Sums[transfer.source][transfer.index:]
			for store := range values {
				values[store] += source[store*columns.Width]
			}
		}
	}
	return s.spare.Sums[0], s.spare.Sums[1], err
}
