package scan

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// getInputs returns the measures to add from a target's column.
func (p *Plan) getInputs(target *columnTarget) []input {
	if target.column == sums.RefundsPaid {
		return p.refundsPaidInputs
	}
	return p.inputs
}

func (s *Scanner) addInputs(accumulators []int64, inputs []input, index int) {
	for _, in := range inputs {
		accumulators[in.position] += s.vector.Sums[in.source][index]
	}
}

// addSide adds the vector to one side of the table, if the plan needs that side.
func (s *Scanner) addSide(destination side) {
	p := s.plan
	offset := p.sideOffsets[destination]
	for lane := 0; lane < len(s.records) && offset >= 0; lane++ {
		if s.vector.IsRangeZero(lane*p.columns.Width, p.columns.Width) {
			continue
		}
		record := s.records[lane]
		for position := range p.targets {
			target := &p.targets[position]
			index, inputs := lane*p.columns.Width+target.index, p.getInputs(target)
			if s.vector.IsZero(index) {
				continue
			}
			if record == nil {
				record = s.findRecord(lane)
			}
			hasNoHour := p.isHourly && lane == int(cell.NoSlot) && (record == nil || p.dimensions&layout.HourDimensions != 0)
			if hasNoHour {
				s.addToEachHour(target, offset, index)
			}
			switch {
			case record == nil && !hasNoHour:
				continue
			case record == nil || target.group == unallocatedGroup:
				s.addOverlap(s.Table.getUnallocated(), target, destination, index)
			case target.group == storeFootfallGroup:
				s.Table.getStoreFootfall(destination)[0] += s.vector.Sums[sums.Transactions][index]
			default:
				s.addInputs(record[int(target.group)*p.groupWidth+offset:], inputs, index)
			}
			if target.hiddenGroup != 0 && !hasNoHour {
				s.addInputs(record[p.getHiddenOffset(target.hiddenGroup)+offset:], inputs, index)
			}
		}
	}
}

// addOverlap adds sums that may be partly inside the query to one of the table's totals.
func (s *Scanner) addOverlap(total []int64, target *columnTarget, destination side, index int) {
	if target.group == storeFootfallGroup {
		s.Table.getStoreFootfall(destination)[1] += s.vector.Sums[sums.Transactions][index]
	} else {
		s.addInputs(total[s.plan.sideOffsets[destination]:], s.plan.getInputs(target), index)
	}
}

// addToEachHour adds sums without an hour to the first hidden group of each record that may hold a part of them.
func (s *Scanner) addToEachHour(target *columnTarget, sideOffset, index int) {
	p, slots := s.plan, s.plan.slots&(1<<cell.HoursPerDay-1)
	if !p.Spec.HasBounds || target.group == storeFootfallGroup {
		return
	}
	if p.dimensions.Has(layout.DimensionUTCHour) {
		slots = p.slots & s.class.Calendar.GetHours(s.step.days.First).Slots
	} else if p.dimensions&layout.HourDimensions == 0 {
		slots &= -slots // All hours share one record.
	}
	for ; slots&block.HourSlots != 0; slots &= slots - 1 {
		record := s.findRecord(bits.TrailingZeros64(uint64(slots)))
		s.addInputs(record[p.getHiddenOffset(0)+sideOffset:], p.getInputs(target), index)
	}
}

// addUndated adds a vector of sums.Undated to the bounds of one side.
func (s *Scanner) addUndated(destination side) {
	p := s.plan
	offset := p.sideOffsets[destination]
	for position := range p.targets {
		target := &p.targets[position]
		for lane := 0; lane < len(s.records) && p.undatedColumns.GetIndex(target.column) >= 0; lane++ {
			index := lane*p.columns.Width + target.index
			switch {
			case s.vector.IsZero(index):
				continue
			case p.isHourly:
				s.addToEachHour(target, offset, index)
			case s.findRecord(lane) == nil:
				continue
			case target.group != storeFootfallGroup:
				s.addInputs(s.records[lane][p.getHiddenOffset(0)+offset:], p.getInputs(target), index)
			}
			s.addOverlap(s.Table.getUndated(), target, destination, index)
		}
	}
}

// addPairCounts adds a vector of sums.Reader.CountPairs to the counts of one comparison.
func (s *Scanner) addPairCounts(comparison int) {
	offset := s.plan.pairCountsOffset + comparison*s.plan.pairCountWidth
	for lane, knownCount := range s.vector.Sums[sums.KnownHours] {
		if knownCount == 0 || s.findRecord(lane) == nil {
			continue
		}
		for count := range s.plan.pairCountWidth {
			s.records[lane][offset+count] += s.vector.Sums[count][lane]
		}
	}
}

// findRecord returns the record of one lane of the step, or nil if the lane is not inside the filter.
func (s *Scanner) findRecord(lane int) []int64 {
	step, record := &s.step, &s.records[lane]
	switch {
	case *record != nil:
	case step.axis == sums.ByStore:
		if member := step.Stores.FindMember(int32(lane)); member != nil {
			*record = s.Table.getRecord(s.getDayBucket(step.days.First), member.Group)
		}
	case step.axis != sums.BySlot:
		*record = s.Table.getRecord(s.getDayBucket(step.days.First+cell.Day(lane)), s.class.Group)
	case s.plan.slots.Has(lane):
		*record = s.Table.getRecord(s.getHourBucket(cell.Slot(lane)), s.class.Group)
	}
	return *record
}

func (s *Scanner) getDayBucket(day cell.Day) *timeBucket {
	position := int(day - s.plan.First)
	if position >= len(s.dayBuckets) {
		s.dayBuckets = append(s.dayBuckets, make([]*timeBucket, position+1-len(s.dayBuckets))...)
	}
	if s.dayBuckets[position] == nil {
		s.dayBuckets[position] = s.Table.getBucket(s.plan.buildTimeKey(day, nil, cell.NoSlot))
	}
	return s.dayBuckets[position]
}

func (s *Scanner) getHourBucket(slot cell.Slot) *timeBucket {
	key := calendarDay{s.class.Calendar, s.step.days.First}
	buckets := s.hourBuckets[key]
	if buckets == nil {
		buckets = new([sums.SlotCount]*timeBucket)
		s.hourBuckets[key] = buckets
	}
	if buckets[slot] == nil {
		buckets[slot] = s.Table.getBucket(s.plan.buildTimeKey(key.day, key.calendar, slot))
	}
	return buckets[slot]
}
