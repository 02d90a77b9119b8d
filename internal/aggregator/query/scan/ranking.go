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
// Two steps narrow them:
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
	// total is what a share is a share of.
	total int64
}

// isPlainValue reports whether no doubt changes the key of a store with sales.
func (r *ranking) isPlainValue() bool {
	return r.bound == boundNone && (r.statistic == statisticValue || r.statistic == statisticShare) &&
		r.measure != comparedCount
}

// isRanking reports whether the group has one row for each store, and few of storeCount are among the top ones.
func (g *Group) isRanking(storeCount int) bool {
	p := g.plans[0]
	return p.Spec.Top != nil && storeCount > 2*int(p.Spec.Top.Limit) && len(g.plans) == 1 && !p.isHourly &&
		p.dimensions == 1<<layout.DimensionStore && len(p.Spec.GroupedAttributes) == 0 && len(p.productGroups) == 1
}

// findRanking returns nil unless isRanking holds. Only a scan of all selected stores can rank by a share, which needs
// their total, and only without products: the share of a category can be null whatever its sales.
func (g *Group) findRanking(storeCount int, hasAllStores bool) *ranking {
	p := g.plans[0]
	if !g.isRanking(storeCount) {
		return nil
	}
	r := &ranking{
		outputColumn: p.measures.columnsByName[p.Spec.Top.Column], isDescending: p.Spec.Top.Descending,
		limit: int(p.Spec.Top.Limit),
	}
	r.operands = p.planKeyOperands(r)
	if r.statistic == statisticShare && (!hasAllStores || p.hasProducts || !r.isPlainValue() || r.operands == nil) {
		return nil
	}
	return r
}

// buildRankedTask returns the one task that scans inputs by key. Its ranking is nil if that would save nothing.
func (g *Group) buildRankedTask(inputs []ShardInput, days cell.DayRange) Task {
	t, storeCount := Task{axis: sums.ByStore, days: days}, 0
	for _, input := range inputs {
		storeCount += len(input.Stores.Members)
	}
	if days.First <= days.Last {
		t.ranking = g.findRanking(storeCount, false)
	}
	if t.ranking == nil {
		return t
	}
	t.parts = make([]scanPartition, 0, len(inputs))
	for index := range inputs {
		stores := inputs[index].Stores
		next := scanPartition{&inputs[index], layout.ClassStores{Stores: stores.All, SingleCount: len(stores.Members)}}
		t.parts = append(t.parts, next)
	}
	// Estimating every shard would take 1% of a page, and none costs more than the one with the most stores.
	largest := slices.MaxFunc(t.parts, func(a, b scanPartition) int { return a.SingleCount - b.SingleCount })
	t.Cost = g.estimatePart(sums.ByStore, days, &largest) * time.Duration(len(inputs))
	t.Cost /= time.Duration(1 + len(g.plans[0].offsets))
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
	if s.OmitsTotal {
		return nil
	}
	s.writers[0].table.CancelTotal()
	return s.scanParts(t.parts, Target{Axis: sums.NoAxis, Days: t.days, isPruned: true})
}

// IsRanking reports whether a scan of the group may read only its top stores, beside its total.
func (g *Group) IsRanking() bool { return g.isRanking(g.plans[0].Selection.StoreCount) }

// ScanRankingTotal adds the cohorts' sums of all stores of a ranking to prunedRecord, or returns ErrDeclined.
func (s *Scanner) ScanRankingTotal(input *ReaderInput) error {
	source := findTotalSource(s, input)
	if source == nil {
		return ErrDeclined
	}
	return s.scanTotal(source, cell.DayRange{First: s.plans[0].First, Last: s.plans[0].Last})
}

// scanTotal adds all of source to prunedRecord.
func (s *Scanner) scanTotal(source Source, days cell.DayRange) error {
	s.classes = append(s.classes[:0], layout.StoreClass{})
	return s.ScanSource(source, Target{Axis: sums.NoAxis, Days: days, Classes: s.classes, isPruned: true})
}

// scanTopStores adds a record for each of the candidates among the shards of f.
func (s *Scanner) scanTopStores(f *candidateFinder) error {
	isShare := f.statistic == statisticShare
	for position := 0; position < len(f.shards) && isShare; position++ {
		if err := s.addToKeyTotal(f, position); err != nil {
			return err
		}
	}
	for position := range f.shards {
		if err := s.readKeys(f, position); err != nil {
			return err
		}
	}
	f.rankStores(s.plans[0].Selection.GroupRanks)
	if f.keepCandidates() > f.limit && !isShare { // evaluateKeys has only the total of one shard.
		if err := s.evaluateKeys(f); err != nil {
			return err
		}
	}
	table := s.writers[0].table
	table.reserveRecords(len(table.records) + min(len(f.stores), 2*f.limit))
	scanStores := func(position int, stores sums.Bitmap, _ []rankedStore) error {
		return s.scanStores(f, position, stores)
	}
	return f.visitCandidates(func(*rankedStore) bool { return true }, scanStores)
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

// evaluateKeys evaluates the pending stores in growing batches, the earliest first, until few are left.
// The first batch usually gives a cutoff that leaves few.
func (s *Scanner) evaluateKeys(f *candidateFinder) (err error) {
	scanner := NewScanner(s.ctx, GroupPlans([]*Plan{s.plans[0].planKeyRows(f.outputColumn)})[0], s.memories)
	defer scanner.Close()
	table := scanner.GetTable(0)
	defer table.Release()
	defer func() { table.countBytes(-table.countedBytes) }()
	doubts, releaseDoubts := s.OpenDoubts()
	defer releaseDoubts()
	table.SetDoubts(doubts)
	evaluateShard := func(position int, selected sums.Bitmap, stores []rankedStore) error {
		table.removeRecords() // One shard's records stay in the cache.
		if err := scanner.scanStores(f, position, selected); err != nil {
			return err
		}
		return f.setKeys(&scanner.writers[0], selected, stores)
	}
	for count, isDone := f.limit+f.limit/4, false; !isDone && err == nil; count *= 8 {
		end := f.findBatchEnd(count)
		isInBatch := func(store *rankedStore) bool { return store.isPending() && !end.isBefore(store.getPosition()) }
		err = f.visitCandidates(isInBatch, evaluateShard)
		isDone = f.keepCandidates() <= f.limit/4
	}
	return err
}

// setKeys sets the keys of those of stores that are selected, which w has just read.
func (f *candidateFinder) setKeys(w *tableWriter, selected sums.Bitmap, stores []rankedStore) error {
	p, t, list := w.plan, w.table, rowList{scratch: getScratch(), table: w.table}
	defer list.release()
	if err := list.listRows(); err != nil {
		return err
	}
	for store := range selected.IterateStores { // Other sums can give a store without these a row.
		w.findRecord(store)
	}
	isListed := list.codes.AllocateZeros(len(t.records))
	for _, r := range list.rows {
		isListed[r.record] = 1
	}
	list.rows = list.scratch.rows.Allocate(len(t.records))
	for record, key := range t.records {
		list.rows[record] = row{[...]uint32{key.bucket, key.storeGroup, 0}, uint32(record)}
	}
	// A side without sales is null unless the total has an earlier range, which another shard can give it.
	_, previous := f.getSides()
	dependsOnTotal := previous.statistic == statisticPreviousTotal
	if dependsOnTotal {
		list.total.getPairCounts(f.comparison, sums.PairedHours)[0]++
	}
	values, hasNoOtherRows := list.computeOrderValues(f.outputColumn), p.isAccumulator(f.outputColumn)
	previousSales := t.getAccumulator(p.sideOffsets[previous.getIndex()] + p.positions[measures.Sales])
	for index := range stores {
		store := &stores[index]
		if !selected.Contains(int(store.index)) {
			continue
		}
		record := w.findRecord(int(store.index))
		store.key, store.isEvaluated = getSortKey(values[record], f.isDescending), true
		if hasNoOtherRows && isListed[record] == 0 {
			store.key = nullKey
		}
		mayBeNull := dependsOnTotal && previousSales[record*p.groupCount] == 0
		store.isExact = isListed[record] != 0 && (!mayBeNull || store.key == nullKey)
	}
	return nil
}

// removeRecords empties a table without a Top, and keeps its time buckets and doubts.
func (t *Table) removeRecords() {
	for column := range t.plan.columnCount {
		values, _ := t.getColumn(column)
		clear(values)
	}
	for _, key := range t.records {
		*t.findRecordIndex(key) = 0
	}
	t.records = t.records[:0]
}
