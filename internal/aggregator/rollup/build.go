package rollup

import (
	"errors"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
)

// storedMeasures has the measures of storage that rollups use.
const storedMeasures = block.AllMeasures &^ (1 << cell.Shoppers)

// maxSingleReads is the number of stores up to which reading their blocks is faster than a pass over all stores.
const maxSingleReads = 12

// partBuilders holds a builder for each kind of part that one pass fills, and nil for the others.
type partBuilders [timePart + MaxSets]*matrixBuilder

// buildPart builds a part from the node's children or from storage.
func (r *Reader) buildPart(n *node, subset Subset, kind partKind) (p *part, err error) {
	n.parts.mutex.Lock()
	defer n.parts.mutex.Unlock()
	if built := n.parts.parts[kind].Load(); built != nil {
		return built, nil
	}
	if err := r.checkLimits(); err != nil {
		return nil, err
	}
	kinds := []partKind{kind}
	if n.level == 0 && kind <= storesPart {
		kinds = []partKind{storesPart - kind, kind} // Decoding the day is most of the cost of either.
	}
	n.parts.isUsed.Store(true)
	t := &term{node: n, subset: subset, days: n.getDays(), sign: 1}
	var builders partBuilders
	for _, builtKind := range kinds {
		vectorCount, laneCount := r.getShape(t, builtKind)
		builders[builtKind] = newMatrixBuilder(nil, vectorCount, laneCount)
	}
	// The caller is in the middle of a read, and still needs its buffers.
	nested := NewReader(r.Index, r.checkLimits)
	defer nested.Close()
	if n.level == minCellsLevel {
		nested.prefetchLeaves(t)
	}
	switch {
	case kind >= timePart && n.level == 0:
		err = nested.sumHours(builders[kind], t, int(kind-timePart))
	case kind >= timePart:
		err = nested.sumDays(builders[kind], t, int(kind-timePart))
	case kind == cellsPart && n.level <= minCellsLevel && subset.Kind == Everything:
		err = nested.sumCells(builders[kind], t.days, allStores, 1)
	case n.level == 0 || kind == cellsPart && n.level == minCellsLevel:
		for _, leaf := range appendTerms(nil, n, leafLevel, t) {
			err = errors.Join(err, nested.sumLeaf(&builders, &leaf))
		}
	default:
		err = nested.sumChildren(builders[kind], t, kind)
	}
	if err != nil {
		return nil, err
	}
	for _, builtKind := range kinds {
		p = &part{matrix: builders[builtKind].finishMatrix(), kind: builtKind, log: n.log}
		n.parts.parts[builtKind].Store(p)
	}
	return p, nil
}

// prefetchLeaves starts to read what the leaves of a term that have no sums yet are built from.
func (r *Reader) prefetchLeaves(t *term) {
	for _, leaf := range appendTerms(nil, t.node, leafLevel, t) {
		if !leaf.parts.isUsed.Load() {
			leaf.visitStoredRanges(r.cells.Prefetch)
		}
	}
}

// visitStoredRanges calls visit with the store totals of a leaf of Everything, and with each store of another leaf.
func (leaf *term) visitStoredRanges(visit func(storeIndex int, day cell.Day)) {
	if leaf.selectsAll() {
		visit(storage.StoreTotals, leaf.first)
	}
	for index := 0; index < len(leaf.exceptions) && leaf.subset.Kind < Undated; index++ {
		visit(leaf.exceptions[index].store, leaf.first-leaf.subset.getShift())
	}
}

func (r *Reader) sumChildren(b *matrixBuilder, t *term, kind partKind) error {
	for _, child := range appendTerms(nil, t.node, 1<<(t.level-1), t) {
		p, err := r.getPart(&child, kind)
		if err != nil {
			return err
		}
		for vector := range b.isChanged {
			if p.offsets[vector*p.chunksPerVector] != p.offsets[(vector+1)*p.chunksPerVector] {
				p.addVector(b.getVector(vector), vector, 1)
			}
		}
		filter := newDayFilter(GetSetRow(0), allLanes, block.AllMeasures)
		err = r.visitChanges(&child, p, filter, func(c *change, entries []entry, sign int64) int {
			r.addEntries(b, t.node, kind, storeEntries{c.store, c.day, entries}, sign)
			return 0
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// sumDays transposes one set's totals of each day.
func (r *Reader) sumDays(b *matrixBuilder, t *term, set int) error {
	for _, leaf := range appendTerms(nil, t.node, leafLevel, t) {
		r.scratch.Reset(block.AllMeasures, r.schema.Columns.GetCount())
		if err := r.addSetTotals(&r.scratch, &leaf, set, r.allColumns); err != nil {
			return err
		}
		for column := range b.isChanged {
			if r.scratch.IsZero(column) {
				continue
			}
			for measure, sums := range &b.getVector(column).Sums {
				sums[leaf.first-t.first] = r.scratch.Sums[measure][column]
			}
		}
	}
	return nil
}

func (r *Reader) sumHours(b *matrixBuilder, leaf *term, set int) error {
	output := hoursOutput{Vector: &r.scratch, ColumnList: r.allColumns, needsCoarse: true}
	output.needsFine = len(b.isChanged) > len(output.coarse)
	output.Reset(block.AllMeasures, len(b.isChanged)*SlotCount)
	err := r.addStoredHours(output, leaf, r.schema.Sets[set])
	for column := range b.isChanged {
		for measure, sums := range &b.getVector(column).Sums {
			copy(sums, output.Sums[measure][column*SlotCount:][:SlotCount])
		}
	}
	return err
}

// sumLeaf adds a leaf's stored cells to builders.
func (r *Reader) sumLeaf(builders *partBuilders, leaf *term) error {
	day := leaf.first - leaf.subset.getShift()
	if leaf.subset.Kind == Pairs {
		r.sumPairs(builders, leaf.node)
		return nil
	}
	if leaf.wholeCount > maxSingleReads {
		if err := r.sumWholeStores(builders, leaf.node, day); err != nil {
			return err
		}
	}
	for store := range r.schema.Stores {
		mask := leaf.getMask(store)
		if mask == 0 || mask == block.AllSlots && leaf.wholeCount > maxSingleReads {
			continue
		}
		r.summer.reset(r.schema.Columns, false)
		if err := r.summer.sumDay(storeDay{r.cells, store, day}, mask); err != nil {
			return err
		}
		r.entries = r.summer.totals.appendEntries(r.entries[:0])
		for kind, b := range builders[:timePart] {
			if b != nil {
				r.addEntries(b, leaf.node, partKind(kind), storeEntries{int32(store), day, r.entries}, leaf.getSign())
			}
		}
	}
	return nil
}

// sumPairs is sumLeaf for the kind Pairs, which has no fine columns.
func (r *Reader) sumPairs(builders *partBuilders, leaf *node) {
	stores := builders[storesPart].getVector(int(AllProducts))
	for store, mask := range leaf.listMasks(nil, len(r.schema.Stores)) {
		stores.addValues(store, sumPairValues(getPairValues(r.schema.Calendars[store], leaf.first, mask)), 1)
	}
	r.sumSets(builders[totalsPart], AllProducts, stores)
}

// EstimateBuildTime returns the CPU time that a read of days, with the comparisons of offsets, would spend on sums that
// do not exist yet. hoursRow is the set that is read by hour, or a store for a read of whole days.
func (x *Index) EstimateBuildTime(days cell.DayRange, offsets []cell.Day, hoursRow Row) (total time.Duration) {
	isHourly := hoursRow.IsSet()
	const storeDayCost = 8 * time.Microsecond
	r := NewReader(x, nil)
	defer r.Close()
	addSubset := func(subset Subset, dayCost time.Duration) {
		levels := sumLevels
		if isHourly {
			levels = leafLevel
		}
		for _, t := range r.listTerms(Source{Subset: subset, Days: days}, levels) {
			if !isHourly {
				total += dayCost * time.Duration(countMissingLeaves(t.node))
			} else if t.parts.parts[timePart+partKind(hoursRow.getSet())].Load() == nil {
				total += dayCost
			}
		}
	}
	dayCost := storeDayCost * time.Duration(len(x.schema.Stores))
	addSubset(Subset{}, dayCost)
	for _, offset := range offsets {
		addSubset(Subset{Offset: offset, IsEarlier: true}, dayCost)
		addSubset(Subset{Kind: Pairs, Offset: offset}, dayCost/2) // It stands for every subset of the offset.
	}
	return total
}

func countMissingLeaves(n *node) (count int) {
	if n == nil || n.parts.parts[totalsPart].Load() != nil {
		return 0
	}
	for _, child := range n.children {
		count += countMissingLeaves(child)
	}
	return count + int(1-min(n.level, 1))
}
