package scan

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// A query for the top stores is scanned in three steps. The first reads only the operands of every store's sort key.
// The second reads all sums of the candidates, which are the stores that can be among the top rows. The third reads
// the sums of all stores together, which leaves the table as PruneRecords would.
//
// Invariant: no row comes earlier than its key says. Doubts and folded cells can make its value null, and a lower bound
// is at most its value. Where that can move a row, the second step evaluates the candidates, and repeats once.

// ranking says how a group reads its sort keys.
type ranking struct {
	// keyPlan reads the columns of a store's row, without those of its bounds.
	keyPlan *columnPlan
	outputColumn
	isDescending bool
	// operand is the accumulated measure that the key is computed from, beside measures.Sales.
	operand  *measure
	measures block.MeasureSet
	// inputs holds the sums of keyPlan that go to measures.Sales, and to operand.
	inputs [2][]keyInput
}

// keyInput is one sum of a lane.
type keyInput struct {
	source cell.Measure
	index  int32
}

// findKeyOperand returns the one accumulated measure that m is computed from beside measures.Sales, which may be that
// itself. It returns nil for any other m.
func (m *measure) findKeyOperand() *measure {
	switch {
	case m.Kind == measures.KindCellSum && m != comparedCount:
		return m
	case m.Operands == nil || m.operands[0].Kind != measures.KindCellSum || m.operands[1].Kind != measures.KindCellSum:
		return nil
	case m.operands[0].id == measures.Sales:
		return m.operands[1]
	case m.operands[1].id == measures.Sales:
		return m.operands[0]
	}
	return nil
}

// planRanking returns nil unless keys can have the invariant.
func (g *Group) planRanking() *ranking {
	p := g.plans[0]
	if p.Spec.Top == nil || len(g.plans) > 1 || p.dimensions != 1<<layout.DimensionStore ||
		len(p.Spec.GroupedAttributes) > 0 || p.isHourly || len(p.productGroups) != 1 {
		return nil
	}
	column := p.measures.columnsByName[p.Spec.Top.Column]
	r := &ranking{outputColumn: column, isDescending: p.Spec.Top.Descending, operand: column.measure.findKeyOperand()}
	_, previous := r.getSides()
	if r.operand == nil || r.bound != boundNone && (r.bound == boundLow) != r.isDescending ||
		p.Ranges[previous.getRangeIndex()].First < r.measure.firstDay {
		return nil
	}
	rowPlan := *p
	rowPlan.productKey = append([]byte{0}, p.productKey...)
	rowPlan.targets = slices.DeleteFunc(slices.Clone(p.targets), func(t columnTarget) bool { return t.group != 0 })
	r.keyPlan = GroupPlans([]*Plan{&rowPlan})[0].columnPlan
	for kind, transfers := range r.keyPlan.routes[0].transfers {
		for _, in := range p.inputs[kind] {
			for index, id := range [...]measures.ID{measures.Sales, r.operand.id} {
				for _, t := range transfers {
					if in.position == p.positions[id] && t.group == 0 {
						r.inputs[index], r.measures = append(r.inputs[index], keyInput{in.source, t.index}), r.measures|1<<in.source
					}
				}
			}
		}
	}
	return r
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
	if t.ranking == nil {
		return t
	}
	t.parts = make([]scanPartition, 0, len(inputs))
	for index := range inputs {
		stores := inputs[index].Stores
		next := scanPartition{&inputs[index], layout.ClassStores{Stores: stores.All, SingleCount: len(stores.Members)}}
		t.parts = append(t.parts, next)
		t.Cost += g.estimatePart(sums.ByStore, days, &next) / time.Duration(1+len(g.plans[0].offsets))
	}
	return t
}

func (s *Scanner) runRankedTask(t *Task) error {
	f := candidateFinderPool.Get().(*candidateFinder)
	defer candidateFinderPool.Put(f)
	f.parts = slices.Grow(f.parts[:0], len(t.parts))[:len(t.parts)]
	for position := range t.parts {
		if err := s.readKeys(t, position, &f.parts[position]); err != nil {
			return err
		}
	}
	err := s.scanCandidates(t, f)
	if err == nil && t.ranking.outputColumn != (outputColumn{measure: t.ranking.measure}) {
		if err := s.evaluateCandidates(t, f); err != nil {
			return err
		}
		err = s.scanCandidates(t, f)
	}
	if err != nil {
		return err
	}
	s.writers[0].table.subtractRecordsFromTotals()
	return s.scanParts(t.parts, Target{Axis: sums.NoAxis, Days: t.days, isPruned: true})
}

// scanCandidates reads all sums of the candidates that have not been read.
func (s *Scanner) scanCandidates(t *Task, f *candidateFinder) (err error) {
	f.findCandidates(int(s.plans[0].Spec.Top.Limit), func(position, store int32) uint32 {
		return s.plans[0].Selection.GroupRanks[t.parts[position].input.Stores.FindMember(store).Group]
	})
	table := s.writers[0].table
	table.maxRecordCount = len(table.records)
	for position := range f.parts {
		table.maxRecordCount += f.parts[position].candidates.Count()
	}
	for position := 0; position < len(t.parts) && err == nil; position++ {
		if stores := f.parts[position].candidates; len(stores) > 0 {
			f.part[0] = scanPartition{t.parts[position].input, layout.ClassStores{Stores: stores}}
			err = s.scanParts(f.part[:], Target{Axis: sums.ByStore, Days: t.days})
		}
	}
	f.part[0] = scanPartition{}
	return err
}

// evaluateCandidates gives each store that has been read the last key that any doubts could give it. They can remove
// both bounds of a side, which leaves the row's value, and the value of a side only if it has no sales.
func (s *Scanner) evaluateCandidates(t *Task, f *candidateFinder) error {
	p, r, table := s.plans[0], t.ranking, s.writers[0].table
	list := rowList{scratch: getScratch(), table: table}
	defer list.release()
	if err := list.listRows(); err != nil {
		return err
	}
	hasSales := func(record uint32, s side) bool {
		return table.getAccumulator(p.sideOffsets[s.getIndex()] + p.positions[measures.Sales])[int(record)*p.groupCount] != 0
	}
	lastKeys := map[uint32]uint64{}
	current, previous := r.getSides()
	for _, b := range slices.Compact([]bound{boundNone, r.bound}) {
		for index, value := range list.computeOrderValues(outputColumn{r.measure, r.statistic, b, r.comparison}) {
			if row := &list.rows[index]; hasSales(row.record, current) && hasSales(row.record, previous) {
				lastKeys[row.groups[axisStore]] = max(lastKeys[row.groups[axisStore]], getSortKey(value, r.isDescending))
			}
		}
	}
	for position := range f.parts {
		of := &f.parts[position]
		for store, key := range of.keys {
			of.isCertain[store] = of.isCertain[store] && key == nullKey
		}
		for store := range of.scanned.IterateStores {
			if key, found := lastKeys[t.parts[position].input.Stores.FindMember(int32(store)).Group]; found {
				of.keys[store], of.isCertain[store] = key, true
			}
		}
	}
	return nil
}
