package scan

import (
	"math"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/measures"
)

// nullKey is the sort key of model.Null, and unknownKey that of a row that can come anywhere.
const nullKey, unknownKey = math.MaxUint64, 0

// keyOperands says which sums a ranking's keys are computed from.
//
// Invariant: no row comes earlier than that key says. Doubts and folded cells can make its value null, and a lower
// bound is at most its value.
type keyOperands struct {
	// columns has those of a store's row, without those of its bounds.
	columns *sums.ColumnList
	// operand is the accumulated measure that the key is computed from, beside measures.Sales.
	operand  *measure
	measures block.MeasureSet
	// inputs holds the sums that go to measures.Sales, and to operand.
	inputs [2][]keyInput
	// isNullWithoutSums is set if a store without those sums has no row, or a null one: the query has no other measure,
	// and no comparison that could prove a zero. Most stores lack a small category, and would all have to be evaluated.
	isNullWithoutSums bool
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

// planKeyOperands returns nil unless the keys of r can have the invariant.
func (p *Plan) planKeyOperands(r *ranking) *keyOperands {
	operand := r.measure.findKeyOperand()
	_, previous := r.getSides()
	if operand == nil || r.bound != boundNone && (r.bound == boundLow) != r.isDescending ||
		p.Ranges[previous.getRangeIndex()].First < r.measure.firstDay {
		return nil
	}
	rowPlan := *p
	rowPlan.productKey = append([]byte{0}, p.productKey...)
	rowPlan.targets = slices.DeleteFunc(slices.Clone(p.targets), func(t columnTarget) bool { return t.group != 0 })
	rowColumns := GroupPlans([]*Plan{&rowPlan})[0].columnPlan
	o := &keyOperands{columns: rowColumns.columns, operand: operand}
	o.isNullWithoutSums = len(p.offsets) == 0 && p.Spec.Measures&^(1<<measures.Sales|r.measure.inputs) == 0
	for kind, transfers := range rowColumns.routes[0].transfers {
		for _, in := range p.inputs[kind] {
			for index, id := range [...]measures.ID{measures.Sales, operand.id} {
				for _, t := range transfers {
					if in.position == p.positions[id] && t.group == 0 {
						o.inputs[index], o.measures = append(o.inputs[index], keyInput{in.source, t.index}), o.measures|1<<in.source
					}
				}
			}
		}
	}
	return o
}

// startShard makes the selected stores of one shard those of readOperands.
func (s *Scanner) startShard(f *candidateFinder, position int) {
	shard := f.shards[position]
	for index := range f.buffers {
		f.buffers[index] = slices.Grow(f.buffers[index][:0], shard.StoreCount)[:shard.StoreCount]
	}
	s.source, s.lanes = f.selectStores(position, shard.All), lanes{axis: sums.ByStore, days: f.days, read: s.lanes.read}
}

// addToKeyTotal adds the values of one shard to f.total.
func (s *Scanner) addToKeyTotal(f *candidateFinder, position int) error {
	s.startShard(f, position)
	sales, operands, err := s.readOperands(f, side{})
	values := s.plans[0].computeKeyValues(f.ranking, f.buffers[2], sales, operands)
	for store := range f.shards[position].All.IterateStores {
		f.total += values[store]
	}
	return err
}

// readKeys adds the stores of one shard to f.stores, without some that follow the first exact rows so far.
func (s *Scanner) readKeys(f *candidateFinder, position int) error {
	shard := f.shards[position]
	addStore := func(store int, key uint64, isExact bool) {
		f.stores = append(f.stores, rankedStore{key: key, shard: int32(position), index: int32(store), isExact: isExact})
	}
	if f.operands == nil {
		for store := range shard.All.IterateStores {
			addStore(store, unknownKey, false)
		}
		return nil
	}
	s.startShard(f, position)
	if !f.isPlainValue() {
		keys, err := s.readEarliestKeys(f)
		for store := range shard.All.IterateStores {
			addStore(store, uint64(keys[store]), false)
		}
		return err
	}
	sales, operands, err := s.readOperands(f, side{})
	values := s.plans[0].computeKeyValues(f.ranking, f.buffers[2], sales, operands)
	if f.statistic == statisticShare {
		for store, value := range values {
			f.buffers[3][store] = divideValues(value, f.total, basisPoints)
		}
		values = f.buffers[3]
	}
	for store := 0; err == nil; store++ {
		store += findKeyWithin(values[store:], f.isDescending, f.first[0].key)
		if store == len(values) {
			break
		}
		if shard.All.Contains(store) {
			key, isExact := getSortKey(values[store], f.isDescending), sales[store]|operands[store] != 0
			if isExact {
				f.first.addPosition(rowPosition{key, math.MaxUint32})
			} else if f.operands.isNullWithoutSums {
				key = nullKey
			}
			addStore(store, key, isExact)
		}
	}
	return err
}

// findKeyWithin returns the index of the first of values whose key is at most maxKey, or else their number.
func findKeyWithin(values []int64, isDescending bool, maxKey uint64) int {
	// This is getSortKey without its branch: flipping all bits and adding 1 negates a value.
	var flip, addend uint64 = 0, math.MaxInt64
	if isDescending {
		flip, addend = math.MaxUint64, addend+1
	}
	for index, value := range values {
		if (uint64(value)^flip)+addend <= maxKey {
			return index
		}
	}
	return len(values)
}

// readEarliestKeys returns the bits of each store's earliest key.
func (s *Scanner) readEarliestKeys(f *candidateFinder) (keys []int64, err error) {
	p, keys := s.plans[0], f.buffers[3]
	current, previous := f.getSides()
	sales, operands, err := s.readOperands(f, current)
	copy(keys, p.computeKeyValues(f.ranking, keys, sales, operands))
	if previous != current && err == nil {
		sales, operands, err = s.readOperands(f, previous)
		for store, base := range p.computeKeyValues(f.ranking, f.buffers[2], sales, operands) {
			if f.statistic.isRelativeChange() {
				keys[store], base = divideValues(keys[store], base, basisPoints), basisPoints
			}
			keys[store] = subtractValues(keys[store], base)
		}
	}
	// A row without a value can have any bound, unless none of its hours is compared.
	var hourCounts []int64
	if f.bound != boundNone && current.statistic != statisticValue && err == nil {
		count := sums.KnownHours
		if current.statistic == statisticCurrent {
			count = sums.PairedHours
		}
		s.vector.Reset(1<<count, len(keys))
		read := s.newRead(p.layout.Columns.GetCountColumns())
		read.Kind, read.Offset = sums.CountedPairs, p.offsets[f.comparison]
		hourCounts, err = s.vector.Sums[count], s.source.AddSums(s.vector, read)
	}
	for store, value := range keys {
		keys[store] = int64(getSortKey(value, f.isDescending))
		if value == model.Null && f.bound != boundNone && (hourCounts == nil || hourCounts[store] != 0) {
			keys[store] = unknownKey
		}
	}
	return keys, err
}

// readOperands returns each store's sums of measures.Sales and of the key's operand on one side. They are valid until
// the next read.
func (s *Scanner) readOperands(f *candidateFinder, of side) (sales, operands []int64, err error) {
	o := f.operands
	read, lastKind := s.newRead(o.columns), of.getLastLeftOutKind()
	if of.statistic != statisticValue {
		read.Offset, read.IsEarlier = s.counted.offsets[of.comparison], of.isEarlier()
	}
	s.vector.Reset(o.measures, len(f.buffers[0])*read.Columns.Width)
	for ; read.Kind <= lastKind && err == nil; read.Kind, read.Sign = read.Kind+1, -1 {
		err = s.addCells(read)
	}
	sales = s.sumInputs(f.buffers[0], o.inputs[0], o.columns.Width)
	if o.operand.id == measures.Sales {
		return sales, sales, err
	}
	return sales, s.sumInputs(f.buffers[1], o.inputs[1], o.columns.Width), err
}

// getLastLeftOutKind returns the last kind of cells that s subtracts from sums.Everything, or else that.
func (s side) getLastLeftOutKind() sums.Kind {
	switch s.statistic {
	case statisticValue:
		return sums.Everything
	case statisticCurrent, statisticPrevious:
		return sums.Unpaired
	}
	return sums.Missing
}

// sumInputs returns the sum of inputs in each lane of the vector, in buffer unless that is the vector's own array.
func (s *Scanner) sumInputs(buffer []int64, inputs []keyInput, width int) []int64 {
	if len(inputs) == 1 && width == 1 {
		return s.vector.Sums[inputs[0].source]
	}
	clear(buffer)
	for _, input := range inputs {
		source := s.vector.Sums[input.source][input.index:]
		for store := range buffer {
			buffer[store] += source[store*width]
		}
	}
	return buffer
}

// computeKeyValues returns the results of evaluator.evaluateSide for the measure of r, as if each store had cells. They
// are in buffer, or else are operands.
func (p *Plan) computeKeyValues(r *ranking, buffer, sales, operands []int64) []int64 {
	first, second := sales, operands
	if r.measure.operands[0] == r.operands.operand {
		first, second = operands, sales
	}
	switch {
	case p.positions[r.operands.operand.id] < 0: // A department has no baskets.
		for store := range buffer {
			buffer[store] = model.Null
		}
	case r.measure.Kind == measures.KindDifference:
		subtractColumns(buffer, first, second)
	case r.measure.Kind == measures.KindRatio:
		scale := r.measure.getRatioScale()
		for store := range buffer {
			buffer[store] = divideValues(first[store], second[store], scale)
		}
	default:
		return operands
	}
	return buffer
}
