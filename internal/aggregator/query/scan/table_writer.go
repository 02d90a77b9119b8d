package scan

import (
	"math/bits"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// lanes says what the lanes of a vector of sums stand for.
type lanes struct {
	axis sums.Axis
	days cell.DayRange
	// stores numbers the lanes under sums.ByStore.
	stores *layout.ShardSelection
	// count is their number, and read has those that are read.
	count int
	read  sums.Bitmap
	// isPruned means that they all go to prunedRecord.
	isPruned bool
}

// tableWriter adds vectors of sums to the table of one plan.
type tableWriter struct {
	plan    *Plan
	table   *Table
	columns *sums.ColumnList
	*routes
	lanes *lanes
	// class is that of the lanes' stores, unless each lane is one.
	class layout.StoreClass
	// records and buckets cache 1 + those of each lane, or 0. The buckets are those of bucketLanes.
	records, buckets []uint32
	bucketLanes      bucketLanes
	// placements is the buffer of addSide.
	placements []placement
}

// bucketLanes determines the time bucket of each lane.
type bucketLanes struct {
	axis     sums.Axis
	days     cell.DayRange
	calendar *layout.Calendar
}

// placement holds the indexes at which a lane starts in a vector, and its record in a column.
type placement struct{ source, target int }

// noRecord is the record of a lane that is not inside the filter.
const noRecord = -1

// routes says where the sums of a lane of a group's vector go, for one productPlan.
type routes struct {
	// transfers has those for the lane's record, by targetKind. totalTargets has those for the table's totals.
	transfers    [targetKindCount][]transfer
	totalTargets []*columnTarget
	// undatedTargets lists those that sums.Undated can have.
	undatedTargets []*columnTarget
}

// transfer adds the sums at an index of a lane to a product group or a hidden group.
type transfer struct{ index, group int32 }

func (p *Plan) planRoutes(c *columnPlan) (r routes) {
	for position := range p.targets {
		target := &p.targets[position]
		transfers, index := &r.transfers[target.kind], int32(c.columns.GetIndex(target.column))
		if target.group < 0 {
			r.totalTargets = append(r.totalTargets, target)
		} else {
			*transfers = append(*transfers, transfer{index, target.group})
		}
		if p.Spec.HasBounds && c.undatedColumns.GetIndex(target.column) >= 0 {
			r.undatedTargets = append(r.undatedTargets, target)
		}
		if target.hiddenGroup != 0 {
			*transfers = append(*transfers, transfer{index, int32(p.getHiddenGroup(target.hiddenGroup))})
		}
	}
	return r
}

// startStep precedes the vectors of new lanes, whose stores have class.
func (w *tableWriter) startStep(class layout.StoreClass) {
	w.class, w.records = class, append(w.records[:0], make([]uint32, w.lanes.count)...)
	if key := (bucketLanes{w.lanes.axis, w.lanes.days, class.Calendar}); key != w.bucketLanes || len(w.buckets) == 0 {
		w.bucketLanes, w.buckets = key, append(w.buckets[:0], make([]uint32, w.lanes.count)...)
	}
}

// findRecord returns the record of a lane, or noRecord.
func (w *tableWriter) findRecord(lane int) int {
	if w.records[lane] == 0 {
		w.records[lane] = uint32(1 + w.locateLane(lane))
	}
	return int(w.records[lane]) - 1
}

func (w *tableWriter) locateLane(lane int) int {
	group, day, slot := w.class.Group, w.lanes.days.First+cell.Day(lane), cell.NoSlot
	switch {
	case w.lanes.isPruned:
		return prunedRecord
	case w.lanes.axis == sums.ByStore:
		group, day, lane = w.lanes.stores.FindMember(int32(lane)).Group, w.lanes.days.First, 0
	case !w.plan.isHourly:
	case w.plan.slots.Has(lane % sums.SlotCount):
		day, slot = w.lanes.days.First+cell.Day(lane/sums.SlotCount), cell.Slot(lane%sums.SlotCount)
	default:
		return noRecord
	}
	if w.buckets[lane] == 0 {
		w.buckets[lane] = 1 + w.table.findBucket(w.plan.buildTimeKey(day, w.class.Calendar, slot))
	}
	return w.table.findRecord(recordKey{w.buckets[lane] - 1, group})
}

// addSide adds vector to one side of the table, if the plan needs that side. occupied lists the lanes with any sum.
func (w *tableWriter) addSide(vector *sums.Vector, occupied []int, side sideIndex) {
	p, offset := w.plan, w.plan.sideOffsets[side]
	if offset < 0 {
		return
	}
	w.placements = w.placements[:0]
	for _, lane := range occupied {
		record, first := w.findRecord(lane), lane*w.columns.Width
		isWithoutHour := p.isHourly && lane%sums.SlotCount == int(cell.NoSlot)
		if isWithoutHour && (record == noRecord || p.dimensions&layout.HourDimensions != 0) {
			w.addWithoutHour(vector, first, record, side)
		} else if record != noRecord {
			w.placements = append(w.placements, placement{first, record * p.groupCount})
			for _, target := range w.totalTargets {
				w.addToTotals(vector, first+w.columns.GetIndex(target.column), target, side)
			}
		}
	}
	for kind, transfers := range w.transfers {
		for index := 0; index < len(p.inputs[kind]) && len(transfers) > 0; index++ {
			in := p.inputs[kind][index]
			transferSums(w.table.getAccumulator(offset+in.position), vector.Sums[in.source], w.placements, transfers)
		}
	}
}

// transferSums adds one measure of a vector to one column. Its inner loop is the longer one.
func transferSums(column, sums []int64, placements []placement, transfers []transfer) {
	if len(transfers) < len(placements) {
		for _, t := range transfers {
			column, sums := column[t.group:], sums[t.index:]
			for _, lane := range placements {
				column[lane.target] += sums[lane.source]
			}
		}
		return
	}
	for _, lane := range placements {
		column, sums := column[lane.target:], sums[lane.source:]
		for _, t := range transfers {
			column[t.group] += sums[t.index]
		}
	}
}

// addToGroup adds the sums of a target, which are at index, to one group of a record.
func (w *tableWriter) addToGroup(
	vector *sums.Vector, index int, target *columnTarget, side sideIndex, record, group int,
) {
	p := w.plan
	for _, in := range p.inputs[target.kind] {
		w.table.getAccumulator(p.sideOffsets[side] + in.position)[record*p.groupCount+group] += vector.Sums[in.source][index]
	}
}

// addToTotals adds the sums of a target that has no product group, from a lane that is inside the filter.
func (w *tableWriter) addToTotals(vector *sums.Vector, index int, target *columnTarget, side sideIndex) {
	if target.group == storeBasketsGroup {
		w.table.getStoreBaskets(side)[0] += vector.Sums[sums.Transactions][index]
	} else {
		w.addOverlap(vector, index, target, side, w.table.getUnallocated())
	}
}

// addOverlap adds sums that may be partly inside the query to one of the table's totals.
func (w *tableWriter) addOverlap(vector *sums.Vector, index int, target *columnTarget, side sideIndex, total []int64) {
	if target.group == storeBasketsGroup {
		w.table.getStoreBaskets(side)[1] += vector.Sums[sums.Transactions][index]
		return
	}
	for _, in := range w.plan.inputs[target.kind] {
		total[w.plan.sideOffsets[side]+in.position] += vector.Sums[in.source][index]
	}
}

// addWithoutHour adds the lane of the cells without an hour, which starts at first, in a query by hour. record is
// noRecord under a filter of hours.
func (w *tableWriter) addWithoutHour(vector *sums.Vector, first, record int, side sideIndex) {
	for position := range w.plan.targets {
		target := &w.plan.targets[position]
		index := first + w.columns.GetIndex(target.column)
		if vector.IsZero(index) {
			continue
		}
		w.addToEachHour(vector, index, target, side)
		switch {
		case record == noRecord:
			w.addOverlap(vector, index, target, side, w.table.getUnallocated())
		case target.group < 0:
			w.addToTotals(vector, index, target, side)
		default:
			w.addToGroup(vector, index, target, side, record, int(target.group))
		}
	}
}

// addToEachHour adds sums without an hour to the first hidden group of each record that may hold a part of them.
func (w *tableWriter) addToEachHour(vector *sums.Vector, index int, target *columnTarget, side sideIndex) {
	p, slots := w.plan, w.plan.slots&(1<<cell.HoursPerDay-1)
	if !p.Spec.HasBounds || target.group == storeBasketsGroup {
		return
	}
	dayIndex := index / w.columns.Width / sums.SlotCount
	day := w.lanes.days.First + cell.Day(dayIndex)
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
		w.addToGroup(vector, index, target, side, record, p.getHiddenGroup(0))
	}
}

// addUndated adds a vector of sums.Undated to the bounds of one side.
func (w *tableWriter) addUndated(vector *sums.Vector, side sideIndex) {
	p := w.plan
	for position := 0; position < len(w.undatedTargets) && p.needsSide(side); position++ {
		target := w.undatedTargets[position]
		for lane := range w.lanes.read.IterateStores {
			index := lane*w.columns.Width + w.columns.GetIndex(target.column)
			switch {
			case !vector.HasSums(lane*w.columns.Width, w.columns, target.column):
				continue
			case p.isHourly:
				w.addToEachHour(vector, index, target, side)
			case w.findRecord(lane) == noRecord:
				continue
			case target.group != storeBasketsGroup:
				w.addToGroup(vector, index, target, side, w.findRecord(lane), p.getHiddenGroup(0))
			}
			w.addOverlap(vector, index, target, side, w.table.getUndated())
		}
	}
}

// addPairCounts adds a vector of sums.CountedPairs to the counts of an index into pairOffsets.
func (w *tableWriter) addPairCounts(vector *sums.Vector, offsetIndex int) {
	if offsetIndex >= len(w.plan.pairOffsets) {
		return
	}
	w.placements = w.placements[:0]
	for lane := range w.lanes.read.IterateStores {
		if vector.Sums[sums.KnownHours][lane] != 0 && w.findRecord(lane) != noRecord {
			w.placements = append(w.placements, placement{lane, w.findRecord(lane)})
		}
	}
	for count := range w.plan.pairCountWidth {
		transferSums(w.table.getPairCounts(offsetIndex, count), vector.Sums[count], w.placements, []transfer{{}})
	}
}
