package scan

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// A query for the top stores reads all sums only of the candidates, which are the stores that can be among its rows.
// Two steps bound each store's sort key, and so narrow them:
//
//  1. readKeys reads only the operands of every store's key (sort_keys.go). That settles most orders by a plain value.
//  2. evaluateKeys computes the key of the remaining ones as their rows will, from only the sums that it needs.
//
// The sums of all stores together then go to prunedRecord, less those of the candidates.

// ranking says how a group finds its top stores.
type ranking struct {
	outputColumn
	isDescending bool
	limit        int
	// operands is nil if step 1 cannot bound the keys.
	operands *keyOperands
}

// isPlainValue reports whether no doubt changes the key of a store with sales.
func (r *ranking) isPlainValue() bool { return r.outputColumn == outputColumn{measure: r.measure} }

// findRanking returns nil unless the group has one row for each store, and few of storeCount are among the top ones.
func (g *Group) findRanking(storeCount int) *ranking {
	p := g.plans[0]
	if p.Spec.Top == nil || storeCount <= 2*int(p.Spec.Top.Limit) || len(g.plans) > 1 || p.isHourly ||
		p.dimensions != 1<<layout.DimensionStore || len(p.Spec.GroupedAttributes) > 0 || len(p.productGroups) != 1 {
		return nil
	}
	r := &ranking{p.measures.columnsByName[p.Spec.Top.Column], p.Spec.Top.Descending, int(p.Spec.Top.Limit), nil}
	r.operands = p.planKeyOperands(r)
	return r
}

// buildRankedTask returns the one task that scans inputs by key. Its ranking is nil if that would save nothing.
func (g *Group) buildRankedTask(inputs []ShardInput, days cell.DayRange) Task {
	t, storeCount := Task{axis: sums.ByStore, days: days}, 0
	for _, input := range inputs {
		storeCount += len(input.Stores.Members)
	}
	if days.First <= days.Last {
		t.ranking = g.findRanking(storeCount)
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
	var part [1]scanPartition
	f := newCandidateFinder(t.ranking, t.days, func(position int, stores sums.Bitmap) Source {
		part[0] = scanPartition{t.parts[position].input, layout.ClassStores{Stores: stores}}
		s.shards.parts, s.shards.days = part[:], t.days
		return &s.shards
	})
	defer f.release()
	for index := range t.parts {
		f.shards = append(f.shards, t.parts[index].input.Stores)
	}
	if err := s.scanTopStores(f); err != nil {
		return err
	}
	s.writers[0].table.subtractRecordsFromTotals()
	return s.scanParts(t.parts, Target{Axis: sums.NoAxis, Days: t.days, isPruned: true})
}

// scanTopStores adds a record for each of the candidates among the shards of f.
func (s *Scanner) scanTopStores(f *candidateFinder) (err error) {
	for position := 0; position < len(f.shards) && err == nil; position++ {
		err = s.readKeys(f, position)
	}
	switch {
	case err != nil:
	case !f.isPlainValue() || f.operands == nil:
		// The best stores by their earliest keys give a cutoff, which leaves few others to evaluate.
		f.findCutoff()
		err = s.evaluateKeys(f, func(*rankedStore) bool { return true })
		if err == nil {
			err = s.evaluateKeys(f, func(store *rankedStore) bool { return !store.isEvaluated })
		}
	case f.countCandidates() > 4*f.limit:
		err = s.evaluateKeys(f, func(store *rankedStore) bool { return !store.hasRow })
	}
	if err != nil {
		return err
	}
	table := s.writers[0].table
	table.reserveRecords(len(table.records) + min(f.countCandidates(), 4*f.limit))
	return f.visitCandidates(func(*rankedStore) bool { return true },
		func(position int, stores sums.Bitmap, _ []rankedStore) error {
			return s.scanStores(f, position, stores)
		})
}

// scanStores adds a record for each of some stores of a shard that has cells.
func (s *Scanner) scanStores(f *candidateFinder, position int, stores sums.Bitmap) error {
	s.classes = append(s.classes[:0], layout.StoreClass{})
	target := Target{Axis: sums.ByStore, Days: f.days, Classes: s.classes, Shard: f.shards[position], Stores: stores}
	return s.ScanSource(f.selectStores(position, stores), target)
}

// planKeyRows returns a plan with the same values of c as p, and fewer sums. Each of its rows is one of p.
func (p *Plan) planKeyRows(c outputColumn) *Plan {
	keyPlan := *p
	keyPlan.Spec, keyPlan.recordLayout = proto.CloneOf(p.Spec), recordLayout{}
	current, previous := c.getSides()
	keyPlan.Spec.Top, keyPlan.Spec.Sides = nil, 1<<current.getIndex()|1<<previous.getIndex()
	if current.getIndex() != sideAll { // On that side, any measure decides whether a row is empty.
		keyPlan.Spec.Measures &= c.measure.inputs | 1<<measures.OwnCellRate
	}
	keyPlan.planRecords()
	return &keyPlan
}

// evaluateKeys sets the keys of the candidates that isIncluded accepts, and then the cutoff.
func (s *Scanner) evaluateKeys(f *candidateFinder, isIncluded func(*rankedStore) bool) error {
	keyPlan := s.plans[0].planKeyRows(f.outputColumn)
	scanner := NewScanner(s.ctx, GroupPlans([]*Plan{keyPlan})[0], s.memories)
	defer scanner.Close()
	w := &scanner.writers[0]
	releaseTable := func() {
		w.table.countBytes(-w.table.countedBytes)
		w.table.Release()
	}
	defer releaseTable()
	err := f.visitCandidates(isIncluded, func(position int, selected sums.Bitmap, stores []rankedStore) error {
		releaseTable() // One shard's table stays in the cache.
		w.table, w.buckets = NewTable(keyPlan, s.memories[0]), w.buckets[:0]
		w.table.reserveRecords(selected.Count())
		if err := scanner.scanStores(f, position, selected); err != nil {
			return err
		}
		return f.setKeys(w, selected, stores)
	})
	for index := range f.stores {
		store := &f.stores[index]
		store.hasRow = store.hasRow && (store.isEvaluated || f.isPlainValue())
	}
	f.findCutoff()
	return err
}

// setKeys sets the keys of those of stores that are selected, which w has just read. The table has no doubts. They can
// remove both bounds of a side, which leaves the row's value in the order, and the value of a side only if it has no
// sales. They can add a row without sums, and remove none.
func (f *candidateFinder) setKeys(w *tableWriter, selected sums.Bitmap, stores []rankedStore) error {
	p, list := w.plan, rowList{scratch: getScratch(), table: w.table}
	defer list.release()
	for store := range selected.IterateStores {
		w.findRecord(store)
	}
	if err := list.listRows(); err != nil {
		return err
	}
	isListed := list.codes.AllocateZeros(len(w.table.records))
	for _, r := range list.rows {
		isListed[r.record] = 1
	}
	list.rows = list.scratch.rows.Allocate(len(w.table.records))
	for record, key := range w.table.records {
		list.rows[record] = row{[...]uint32{key.bucket, key.storeGroup, 0}, uint32(record)}
	}
	current, previous := f.getSides()
	if previous.statistic == statisticPreviousTotal { // Another shard can give the total an earlier range.
		list.total.getPairCounts(f.comparison, sums.PairedHours)[0]++
	}
	values := list.computeOrderValues(outputColumn{f.measure, f.statistic, boundNone, f.comparison})
	bounds := values
	if f.bound != boundNone {
		bounds = list.computeOrderValues(f.outputColumn)
	}
	getSales := func(s side) []int64 {
		return w.table.getAccumulator(p.sideOffsets[s.getIndex()] + p.positions[measures.Sales])
	}
	currentSales, previousSales, hasNoOtherRows := getSales(current), getSales(previous), p.isAccumulator(f.outputColumn)
	for index := range stores {
		store := &stores[index]
		if !selected.Contains(int(store.index)) {
			continue
		}
		record := w.findRecord(int(store.index))
		keys := [...]uint64{getSortKey(values[record], f.isDescending), getSortKey(bounds[record], f.isDescending)}
		store.earliestKey, store.latestKey = slices.Min(keys[:]), slices.Max(keys[:])
		store.hasRow, store.isEvaluated = isListed[record] != 0, true
		if currentSales[record*p.groupCount] == 0 || previousSales[record*p.groupCount] == 0 {
			store.latestKey = nullKey
		}
		if hasNoOtherRows && !store.hasRow {
			store.earliestKey = nullKey
		}
	}
	return nil
}
