package cohort

import (
	"math/bits"
	"runtime"
	"slices"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
)

// laneTable holds, for each column, those of sums.PackedLanes lanes that have changed. A column's values are
// contiguous, so a read of a few columns takes two cache misses for each, whatever its days.
type laneTable []laneRun

// laneRun locates the values of lanes, which ascend, in a valueArena. Their capacity is the next power of two.
type laneRun struct {
	lanes uint64
	start int
}

func (r *laneRun) findPosition(lane int) int {
	return r.start + bits.OnesCount64(r.lanes&(1<<(lane&63)-1))
}

// chunkLength is the number of values that a valueArena allocates at once.
const chunkLength = 1 << 10

// valueArena holds the values of the tables of one source. Its chunks never move: copying whole tables as they grew
// took over half of the time of applying a storm.
type valueArena struct {
	chunks []*[chunkLength]block.Values
	// end follows the last allocated value. freeStarts has the released runs, by the logarithm of their capacity.
	end        int
	freeStarts [7][]int
	// byteCount is the size of the chunks and of the tables.
	byteCount int
}

// getValues returns those from position to the end of its chunk.
func (a *valueArena) getValues(position int) []block.Values {
	return a.chunks[uint(position)/chunkLength][uint(position)%chunkLength:]
}

// allocateRun returns the start of 1<<sizeClass values in one chunk.
func (a *valueArena) allocateRun(sizeClass int) (start int) {
	if free := a.freeStarts[sizeClass]; len(free) > 0 {
		a.freeStarts[sizeClass] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if a.end+1<<sizeClass > len(a.chunks)*chunkLength {
		a.end, a.chunks = len(a.chunks)*chunkLength, append(a.chunks, new([chunkLength]block.Values))
		a.byteCount += int(unsafe.Sizeof(*a.chunks[0]))
	}
	a.end += 1 << sizeClass
	return a.end - 1<<sizeClass
}

// insertLane adds a zero to run.
func (a *valueArena) insertLane(run *laneRun, lane int) {
	count := bits.OnesCount64(run.lanes)
	if sizeClass := bits.Len(uint(count)); count&(count-1) == 0 {
		start := a.allocateRun(sizeClass)
		if count > 0 {
			copy(a.getValues(start), a.getValues(run.start)[:count])
			a.freeStarts[sizeClass-1] = append(a.freeStarts[sizeClass-1], run.start)
		}
		run.start = start
	}
	values, index := a.getValues(run.start), run.findPosition(lane)-run.start
	copy(values[index+1:], values[index:count])
	values[index], run.lanes = block.Values{}, run.lanes|1<<lane
}

// prefetchLane makes the cache misses of one lane of columns overlap.
func (a *valueArena) prefetchLane(t laneTable, lane int, columns []sums.Column) {
	var sum uint64
	for _, column := range columns {
		sum += t[column].lanes
	}
	for _, column := range columns {
		if run := &t[column]; run.lanes>>lane != 0 {
			sum += uint64(a.getValues(run.findPosition(lane))[0][0])
		}
	}
	runtime.KeepAlive(sum)
}

// takeRow adds the row of sum to a lane of t, and clears sum.
func (a *valueArena) takeRow(t *laneTable, lane int, sum *sums.RowSum) {
	if missingCount := len(sum.Values) - len(*t); missingCount > 0 {
		*t = slices.Concat(*t, make(laneTable, missingCount))
		a.byteCount += missingCount * int(unsafe.Sizeof(laneRun{}))
	}
	columns := sum.ListColumns()
	a.prefetchLane(*t, lane, columns)
	for _, column := range columns {
		run := &(*t)[column]
		if run.lanes>>lane&1 == 0 {
			a.insertLane(run, lane)
		}
		a.getValues(run.findPosition(lane))[0].Add(&sum.Values[column])
		sum.Values[column] = block.Values{}
	}
}

// addLanes adds the selected lanes of t to the output of r. Lane i starts at the index first + i*stride.
func (a *valueArena) addLanes(r *cohortRead, t laneTable, selected uint64, first, stride int) {
	columnCount, _ := slices.BinarySearch(r.Columns.GetColumns(), sums.Column(len(t)))
	columns := r.Columns.GetColumns()[:columnCount]
	if len(columns) > 1 {
		a.prefetchLane(t, bits.TrailingZeros64(selected), columns)
	}
	for _, column := range columns {
		run := &t[column]
		lanes := run.lanes & selected
		if lanes == 0 {
			continue
		}
		index := first + r.Columns.GetIndex(column)
		values := a.getValues(run.findPosition(bits.TrailingZeros64(lanes)))[:bits.OnesCount64(lanes)]
		if stride == 0 && len(values) > 1 {
			total := values[0]
			for position := 1; position < len(values); position++ {
				total.Add(&values[position])
			}
			r.output.AddValues(index, &total, r.Sign)
			continue
		}
		for position := range values {
			r.output.AddValues(index+stride*bits.TrailingZeros64(lanes), &values[position], r.Sign)
			lanes &= lanes - 1
		}
	}
}
