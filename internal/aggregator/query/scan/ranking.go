package scan

import (
	"cmp"
	"math"
	"slices"
	"sync"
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
	if column != (outputColumn{measure: r.measure}) || r.measure.describesFolding() || r.measure == measureComparedCount {
		return nil
	}
	if p.positions[r.operand] < 0 {
		r.measure = measureAverageBasket // A department has no footfall, so that, like this ratio of it, is null.
	}
	rowPlan := *p
	rowPlan.productKey = append([]byte{0}, p.productKey...)
	rowPlan.targets = slices.DeleteFunc(slices.Clone(p.targets), func(t columnTarget) bool { return t.group != 0 })
	r.keyPlan = GroupPlans([]*Plan{&rowPlan})[0].columnPlan
	for _, t := range r.keyPlan.routes[0].transfers {
		if int(t.position) == p.positions[measureSales] || int(t.position) == p.positions[r.operand] {
			r.measures |= 1 << t.source
		}
	}
	return r
}

// computeValue returns the result of rowBlock.evaluateSide for a row that has cells.
func (r *ranking) computeValue(sales, operand int64) int64 {
	switch r.measure {
	case measureNet:
		return sales - operand
	case measureAverageBasket:
		return divideValues(sales, operand, ratioPrecision)
	case measureReturnRate:
		return divideValues(operand, sales, basisPoints*ratioPrecision)
	}
	return operand
}

// buildRankedTask returns the one task that scans inputs by key. Its ranking is nil if that would save nothing.
func (g *Group) buildRankedTask(inputs []ShardInput, days cell.DayRange) Task {
	t, storeCount := Task{axis: sums.ByStore, days: days}, 0
	for _, input := range inputs {
		storeCount += len(input.Stores.Members)
	}
	const maxLimit = 4096 // candidateFinder inserts into a sorted list.
	if limit := int(g.plans[0].Spec.Top.GetLimit()); storeCount > 2*limit && limit <= maxLimit && days.First <= days.Last {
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

// rankedStore is a store's value, as far as the first step knows it.
type rankedStore struct {
	key uint64
	// rank, in Layout.Stores, breaks ties.
	rank        uint32
	part, index int32
}

func compareStores(a, b rankedStore) int {
	return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.rank, b.rank))
}

// candidateFinder collects the stores that can be among the first limit rows.
type candidateFinder struct {
	limit int
	// best holds the first of the stores whose value is known, in order. cutoff is the last, once it has limit.
	best   []rankedStore
	cutoff rankedStore
	// sales and operands hold the current part's accumulators, by store index.
	sales, operands []int64
}

var candidateFinderPool = sync.Pool{New: func() any { return new(candidateFinder) }}

func (f *candidateFinder) addStore(store rankedStore) {
	if position, _ := slices.BinarySearchFunc(f.best, store, compareStores); position < f.limit {
		f.best = slices.Insert(f.best[:min(len(f.best), f.limit-1)], position, store)
	}
	if len(f.best) == f.limit {
		f.cutoff = f.best[f.limit-1]
	}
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
	f.limit, f.best, f.cutoff = int(top.Limit), f.best[:0], rankedStore{key: math.MaxUint64, rank: math.MaxUint32}
	rankStore := func(key uint64, position, store int) rankedStore {
		group := t.parts[position].input.Stores.FindMember(int32(store)).Group
		return rankedStore{key, s.plans[0].Selection.GroupRanks[group], int32(position), int32(store)}
	}
	// A store without these sums has no row, a null or the value of zeros. candidates starts with those stores.
	candidates := make([]sums.Bitmap, len(t.parts))
	for position := range t.parts {
		if err := s.readKeys(t, position, f); err != nil {
			return nil, err
		}
		candidates[position] = make(sums.Bitmap, len(t.parts[position].Stores))
		for store := range t.parts[position].Stores.IterateStores {
			sales, operand := f.sales[store], f.operands[store]
			if sales|operand == 0 {
				candidates[position].Add(store)
			} else if key := getSortKey(t.ranking.computeValue(sales, operand), top.Descending); key <= f.cutoff.key {
				f.addStore(rankStore(key, position, store))
			}
		}
	}
	zeroKey := getSortKey(t.ranking.computeValue(0, 0), top.Descending)
	for position, stores := range candidates {
		candidates[position] = nil
		for store := range stores.IterateStores {
			if zeroKey <= f.cutoff.key && compareStores(rankStore(zeroKey, position, store), f.cutoff) < 0 {
				candidates[position].Add(store)
			}
		}
	}
	for _, store := range f.best {
		candidates[store.part].Add(int(store.index))
	}
	return candidates, nil
}

// readKeys sets f.sales and f.operands for the stores of one part of t.
func (s *Scanner) readKeys(t *Task, position int, f *candidateFinder) error {
	p, r, of := s.plans[0], t.ranking, &t.parts[position]
	columns, storeCount := r.keyPlan.columns, of.input.Stores.StoreCount
	s.step, s.reader.Snapshot = Task{axis: sums.ByStore, days: t.days, parts: t.parts[position:][:1]}, of.input.Snapshot
	s.vector.Reset(r.measures, storeCount*columns.Width)
	err := s.reader.Add(s.vector, sums.Source{Days: t.days, Sign: 1}, of.Stores, columns, sums.ByStore)
	if err == nil && s.hasWeeks {
		err = s.readWeeks(weeklySide{statistic: statisticValue}, 0, columns)
	}
	sumTransfers := func(values []int64, m measure) []int64 {
		values = append(values[:0], make([]int64, storeCount)...)
		for _, transfer := range r.keyPlan.routes[0].transfers {
			if int(transfer.position) == p.positions[m] {
				source := s.vector.Sums[transfer.source][transfer.index:]
				for store := range values {
					values[store] += source[store*columns.Width]
				}
			}
		}
		return values
	}
	f.sales, f.operands = sumTransfers(f.sales, measureSales), sumTransfers(f.operands, r.operand)
	return err
}
