package scan

import (
	"math"
	"slices"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/measures"
)

// nullKey is the sort key of model.Null.
const nullKey = math.MaxUint64

// readKeys sets output from one part of t. It takes each store with sales as certain.
func (s *Scanner) readKeys(t *Task, position int, output *rankedPart) error {
	r, storeCount := t.ranking, t.parts[position].input.Stores.StoreCount
	s.shards.parts, s.shards.days = t.parts[position:][:1], t.days
	s.source, s.lanes = &s.shards, lanes{axis: sums.ByStore, days: t.days, read: s.lanes.read}
	*output = rankedPart{
		stores: t.parts[position].Stores, candidates: output.candidates, scanned: output.scanned[:0],
		keys:      slices.Grow(output.keys[:0], storeCount)[:storeCount],
		isCertain: append(output.isCertain[:0], make([]bool, storeCount)...),
	}
	s.spare.Reset(0b1111, storeCount)
	values, bases := s.spare.Sums[2], s.spare.Sums[3]
	current, previous := r.getSides()
	err := s.readSide(r, current, values, output.isCertain)
	if previous != current && err == nil {
		err = s.readSide(r, previous, bases, output.isCertain)
		for store, base := range bases {
			if r.statistic.isRelativeChange() {
				values[store], base = divideValues(values[store], base, basisPoints), basisPoints
			}
			values[store] = subtractValues(values[store], base)
		}
	}
	for store, value := range values {
		output.keys[store] = getSortKey(value, r.isDescending)
	}
	if r.bound == boundNone || err != nil {
		return err
	}
	// A row without a value can have any bound, unless none of its hours is compared.
	count := sums.KnownHours
	if current.statistic == statisticCurrent {
		count = sums.PairedHours
	}
	if current.statistic != statisticValue {
		s.vector.Reset(1<<count, storeCount)
		read := s.newRead(s.counted.layout.Columns.GetCountColumns())
		read.Kind, read.Offset = sums.CountedPairs, s.counted.offsets[r.comparison]
		err = s.source.AddSums(s.vector, read)
	}
	for store, key := range output.keys {
		if key == nullKey && (current.statistic == statisticValue || s.vector.Sums[count][store] != 0) {
			output.keys[store], output.isCertain[store] = 0, false
		}
	}
	return err
}

// readSide sets values to the results of evaluator.evaluateSide for the step's stores, as if each had cells. It sets
// hasRow for those that have.
func (s *Scanner) readSide(r *ranking, of side, values []int64, hasRow []bool) (err error) {
	read, lastKind := s.newRead(r.keyPlan.columns), of.getLastLeftOutKind()
	if of.statistic != statisticValue {
		read.Offset, read.IsEarlier = s.counted.offsets[of.comparison], of.isEarlier()
	}
	s.vector.Reset(r.measures, len(values)*read.Columns.Width)
	var sales, operands []int64
	for ; read.Kind <= lastKind && err == nil; read.Kind, read.Sign = read.Kind+1, -1 {
		err = s.addCells(read)
		if isSideAll := !read.isCompared(); isSideAll || read.Kind == lastKind {
			sales, operands = s.sumInputs(r, 0), s.sumInputs(r, 1)
			for store := range hasRow {
				if sales[store]|operands[store] != 0 {
					hasRow[store] = true
				}
			}
		}
	}
	if err == nil {
		s.plans[0].computeKeyValues(r, values, sales, operands)
	}
	return err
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

// sumInputs returns the accumulator of an element of r.inputs, by store index.
func (s *Scanner) sumInputs(r *ranking, index int) []int64 {
	values, width := s.spare.Sums[index], r.keyPlan.columns.Width
	if len(r.inputs[index]) == 1 && width == 1 {
		return s.vector.Sums[r.inputs[index][0].source]
	}
	clear(values)
	for _, input := range r.inputs[index] {
		source := s.vector.Sums[input.source][input.index:]
		for store := range values {
			values[store] += source[store*width]
		}
	}
	return values
}

// computeKeyValues sets values to the measure of r, given each store's sums of measures.Sales and of r.operand.
func (p *Plan) computeKeyValues(r *ranking, values, sales, operands []int64) {
	first, second := sales, operands
	if r.measure.operands[0] == r.operand {
		first, second = operands, sales
	}
	switch {
	case p.positions[r.operand.id] < 0: // A department has no baskets.
		for store := range values {
			values[store] = model.Null
		}
	case r.measure.Kind == measures.KindDifference:
		subtractColumns(values, first, second)
	case r.measure.Kind == measures.KindRatio:
		scale := r.measure.getRatioScale()
		for store := range values {
			values[store] = divideValues(first[store], second[store], scale)
		}
	default:
		copy(values, operands)
	}
}
