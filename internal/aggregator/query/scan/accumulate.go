package scan

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// tableWriter adds a scanner's vector to the table of one plan.
type tableWriter struct {
	scanner *Scanner
	plan    *Plan
	table   *Table
	*routes
	// class is that of the step's stores, and records caches the record of each of its lanes, unless those are stores.
	class   layout.StoreClass
	records [][]int64
	// dayBuckets, by day of the range, and hourBuckets cache the table's buckets.
	dayBuckets  []*timeBucket
	hourBuckets map[calendarDay]*[sums.SlotCount]*timeBucket
}

type calendarDay struct {
	calendar *layout.Calendar
	day      cell.Day
}

func (w *tableWriter) startStep(class layout.StoreClass) {
	w.class = class
	if w.scanner.step.axis != sums.ByStore {
		w.records = append(w.records[:0], make([][]int64, w.scanner.laneCount)...)
	}
}

// getInputs returns the measures to add from a target's column.
func (p *Plan) getInputs(target *columnTarget) []measureBinding {
	switch {
	case target.isCategory:
		return p.categoryInputs
	case target.column == sums.RefundsPaid:
		return p.refundsPaidInputs
	}
	return p.inputs
}

func (w *tableWriter) addInputs(accumulators []int64, inputs []measureBinding, index int) {
	for _, in := range inputs {
		accumulators[in.position] += w.scanner.vector.Sums[in.source][index]
	}
}

// routes says where the sums of a lane of a group's vector go, for one plan.
type routes struct {
	// transfers has those for the lane's record, and totalTargets those for the table's totals.
	transfers    []transfer
	totalTargets []*columnTarget
	// undatedTargets lists those that sums.Undated can have.
	undatedTargets []*columnTarget
}

// transfer adds the sum at index in a lane to the accumulator at position in the record's first side.
type transfer struct {
	source          cell.Measure
	index, position int32
}

func (p *Plan) planRoutes(c *columnPlan) routes {
	r := routes{transfers: make([]transfer, 0, len(p.targets)*p.sideWidth)}
	addTransfers := func(target *columnTarget, offset int) {
		index := int32(c.columns.GetIndex(target.column))
		for _, in := range p.getInputs(target) {
			r.transfers = append(r.transfers, transfer{in.source, index, int32(offset + in.position)})
		}
	}
	for position := range p.targets {
		target := &p.targets[position]
		if target.group < 0 {
			r.totalTargets = append(r.totalTargets, target)
		} else {
			addTransfers(target, int(target.group)*p.groupWidth)
		}
		if p.Spec.HasBounds && c.undatedColumns.GetIndex(target.column) >= 0 {
			r.undatedTargets = append(r.undatedTargets, target)
		}
		if target.hiddenGroup != 0 {
			addTransfers(target, p.getHiddenOffset(target.hiddenGroup))
		}
	}
	return r
}

// addSide adds the vector to one side of the table, if the plan needs that side.
func (w *tableWriter) addSide(destination comparisonOperand) {
	p, vector, columns := w.plan, w.scanner.vector, w.scanner.columns
	offset := p.sideOffsets[destination]
	if offset < 0 {
		return
	}
	for lane := range w.scanner.lanes.IterateStores {
		first := lane * columns.Width
		if vector.IsRangeZero(first, columns.Width) {
			continue
		}
		record := w.findRecord(lane)
		isWithoutHour := p.isHourly && lane%sums.SlotCount == int(cell.NoSlot)
		if isWithoutHour && (record == nil || p.dimensions&layout.HourDimensions != 0) {
			w.addWithoutHour(record, destination, first)
		} else if record != nil {
			for _, t := range w.transfers {
				record[offset+int(t.position)] += vector.Sums[t.source][first+int(t.index)]
			}
			for _, target := range w.totalTargets {
				w.addToTotals(target, destination, first+columns.GetIndex(target.column))
			}
		}
	}
}

// addToTotals adds the sums of a target that has no product group, from a lane that is inside the filter.
func (w *tableWriter) addToTotals(target *columnTarget, destination comparisonOperand, index int) {
	if target.group == storeFootfallGroup {
		w.table.getStoreFootfall(destination)[0] += w.scanner.vector.Sums[sums.Transactions][index]
	} else {
		w.addOverlap(w.table.getUnallocated(), target, destination, index)
	}
}

// addWithoutHour adds the lane of the cells without an hour, which starts at first, in a query by hour. record is nil
// under a filter of hours.
func (w *tableWriter) addWithoutHour(record []int64, destination comparisonOperand, first int) {
	p := w.plan
	for position := range p.targets {
		target, offset := &p.targets[position], p.sideOffsets[destination]
		index := first + w.scanner.columns.GetIndex(target.column)
		if w.scanner.vector.IsZero(index) {
			continue
		}
		w.addToEachHour(target, offset, index)
		switch {
		case record == nil:
			w.addOverlap(w.table.getUnallocated(), target, destination, index)
		case target.group < 0:
			w.addToTotals(target, destination, index)
		default:
			w.addInputs(record[int(target.group)*p.groupWidth+offset:], p.getInputs(target), index)
		}
	}
}

// addOverlap adds sums that may be partly inside the query to one of the table's totals.
func (w *tableWriter) addOverlap(total []int64, target *columnTarget, destination comparisonOperand, index int) {
	if target.group == storeFootfallGroup {
		w.table.getStoreFootfall(destination)[1] += w.scanner.vector.Sums[sums.Transactions][index]
	} else {
		w.addInputs(total[w.plan.sideOffsets[destination]:], w.plan.getInputs(target), index)
	}
}

// addToEachHour adds sums without an hour to the first hidden group of each record that may hold a part of them.
func (w *tableWriter) addToEachHour(target *columnTarget, sideOffset, index int) {
	p, slots := w.plan, w.plan.slots&(1<<cell.HoursPerDay-1)
	if !p.Spec.HasBounds || target.group == storeFootfallGroup {
		return
	}
	dayIndex := index / w.scanner.columns.Width / sums.SlotCount
	day := w.scanner.step.days.First + cell.Day(dayIndex)
	switch {
	case p.dimensions.Has(layout.DimensionUTCHour):
		slots = p.slots & w.class.Calendar.GetHours(day).Slots
	case p.dimensions.Has(layout.DimensionHour):
		// A repeated hour shares its record, but the extra hours of a day before a calendar change have the next date.
		hours := w.class.Calendar.GetHours(day)
		for slot := cell.HoursPerDay; slot < len(hours.LocalStart); slot++ {
			if hours.LocalStart[slot] != hours.LocalStart[slot-cell.HoursPerDay] {
				slots |= p.slots & (1 << slot)
			}
		}
	case p.dimensions&layout.HourDimensions == 0:
		slots &= -slots // All hours share one record.
	}
	for ; slots&block.HourSlots != 0; slots &= slots - 1 {
		record := w.findRecord(dayIndex*sums.SlotCount + bits.TrailingZeros64(uint64(slots)))
		w.addInputs(record[p.getHiddenOffset(0)+sideOffset:], p.getInputs(target), index)
	}
}

// addUndated adds a vector of sums.Undated to the bounds of one side.
func (w *tableWriter) addUndated(destination comparisonOperand) {
	p := w.plan
	offset := p.sideOffsets[destination]
	for position := 0; position < len(w.undatedTargets) && offset >= 0; position++ {
		target := w.undatedTargets[position]
		for lane := range w.scanner.lanes.IterateStores {
			index := lane*w.scanner.columns.Width + w.scanner.columns.GetIndex(target.column)
			switch {
			case w.scanner.vector.IsZero(index):
				continue
			case p.isHourly:
				w.addToEachHour(target, offset, index)
			case w.findRecord(lane) == nil:
				continue
			case target.group != storeFootfallGroup:
				w.addInputs(w.findRecord(lane)[p.getHiddenOffset(0)+offset:], p.getInputs(target), index)
			}
			w.addOverlap(w.table.getUndated(), target, destination, index)
		}
	}
}

// addPairCounts adds a vector of sums.CountedPairs to the counts of one comparison.
func (w *tableWriter) addPairCounts(comparison int) {
	if comparison >= len(w.plan.pairOffsets) {
		return
	}
	offset := w.plan.pairCountsOffset + comparison*w.plan.pairCountWidth
	for lane := range w.scanner.lanes.IterateStores {
		if w.scanner.vector.Sums[sums.KnownHours][lane] == 0 || w.findRecord(lane) == nil {
			continue
		}
		counts := w.findRecord(lane)[offset:][:w.plan.pairCountWidth]
		for count := range counts {
			counts[count] += w.scanner.vector.Sums[count][lane]
		}
	}
}

// findRecord returns the record of one lane of the step, or nil if the lane is not inside the filter.
func (w *tableWriter) findRecord(lane int) []int64 {
	step := &w.scanner.step
	if step.axis == sums.ByStore {
		return w.table.getRecord(w.getDayBucket(step.days.First), step.parts[0].input.Stores.FindMember(int32(lane)).Group)
	}
	record := &w.records[lane]
	switch {
	case *record != nil:
	case step.isPruned:
		*record = w.table.getPrunedRecord()
	case !w.plan.isHourly:
		*record = w.table.getRecord(w.getDayBucket(step.days.First+cell.Day(lane)), w.class.Group)
	case w.plan.slots.Has(lane % sums.SlotCount):
		*record = w.table.getRecord(w.getHourBucket(lane), w.class.Group)
	}
	return *record
}

func (w *tableWriter) getDayBucket(day cell.Day) *timeBucket {
	position := int(day - w.plan.First)
	if position >= len(w.dayBuckets) {
		w.dayBuckets = append(w.dayBuckets, make([]*timeBucket, position+1-len(w.dayBuckets))...)
	}
	if w.dayBuckets[position] == nil {
		w.dayBuckets[position] = w.table.getBucket(w.plan.buildTimeKey(day, nil, cell.NoSlot))
	}
	return w.dayBuckets[position]
}

func (w *tableWriter) getHourBucket(lane int) *timeBucket {
	key := calendarDay{w.class.Calendar, w.scanner.step.days.First + cell.Day(lane/sums.SlotCount)}
	slot := cell.Slot(lane % sums.SlotCount)
	if w.hourBuckets == nil {
		w.hourBuckets = map[calendarDay]*[sums.SlotCount]*timeBucket{}
	}
	buckets := w.hourBuckets[key]
	if buckets == nil {
		buckets = new([sums.SlotCount]*timeBucket)
		w.hourBuckets[key] = buckets
	}
	if buckets[slot] == nil {
		buckets[slot] = w.table.getBucket(w.plan.buildTimeKey(key.day, key.calendar, slot))
	}
	return buckets[slot]
}
