package cohort

import (
	"math/bits"
	"runtime"
	"slices"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
)

// laneTable holds the lanes of each column that have changed. A column's values are contiguous, so a read of a few
// columns takes two cache misses for each, whatever its days. It is empty if columns is nil.
type laneTable struct {
	columns []laneRun
	values  []block.Values
}

// laneRun locates the values of lanes, which ascend. Their capacity is the next power of two.
type laneRun struct {
	lanes uint64
	start int
}

func (r *laneRun) countLanes() int { return bits.OnesCount64(r.lanes) }

func (r *laneRun) findPosition(lane int) int {
	return r.start + bits.OnesCount64(r.lanes&(1<<(lane&63)-1))
}

// prefetchLane makes the cache misses of one lane of columns overlap.
func (t *laneTable) prefetchLane(lane int, columns []sums.Column) {
	var sum uint64
	for _, column := range columns {
		sum += t.columns[column].lanes
	}
	for _, column := range columns {
		if position := t.columns[column].findPosition(lane); position < len(t.values) {
			sum += uint64(t.values[position][0])
		}
	}
	runtime.KeepAlive(sum)
}

// insertLane adds a zero to run.
func (t *laneTable) insertLane(run *laneRun, lane int) {
	count := run.countLanes()
	if count&(count-1) == 0 {
		if len(t.values)+2*count+1 > cap(t.values) {
			t.compact()
		}
		t.appendRun(run, t.values, max(1, 2*count))
	}
	position := run.findPosition(lane)
	copy(t.values[position+1:], t.values[position:run.start+count])
	t.values[position], run.lanes = block.Values{}, run.lanes|1<<lane
}

// appendRun moves run from source to the end of t.values.
func (t *laneTable) appendRun(run *laneRun, source []block.Values, capacity int) {
	start := len(t.values)
	t.values = slices.Grow(t.values, capacity)[:start+capacity]
	copy(t.values[start:], source[run.start:][:run.countLanes()])
	run.start = start
}

// compact copies the runs to a larger array, without the gaps that moved ones have left.
func (t *laneTable) compact() {
	old := t.values
	t.values = make([]block.Values, 0, len(old)*3/2+8)
	for column := range t.columns {
		if run := &t.columns[column]; run.lanes != 0 {
			t.appendRun(run, old, 1<<bits.Len(uint(run.countLanes()-1)))
		}
	}
}

func (t *laneTable) countBytes() int {
	return cap(t.columns)*int(unsafe.Sizeof(laneRun{})) + cap(t.values)*int(unsafe.Sizeof(block.Values{}))
}

// takeRow adds the row of sum to a lane, and clears sum.
func (t *laneTable) takeRow(lane int, sum *sums.RowSum) {
	if missingCount := len(sum.Values) - len(t.columns); missingCount > 0 {
		t.columns = append(t.columns, make([]laneRun, missingCount)...)
	}
	columns := sum.ListColumns()
	t.prefetchLane(lane, columns)
	for _, column := range columns {
		run := &t.columns[column]
		if run.lanes>>lane&1 == 0 {
			t.insertLane(run, lane)
		}
		t.values[run.findPosition(lane)].Add(&sum.Values[column])
		sum.Values[column] = block.Values{}
	}
}

// addLanes adds the selected lanes of list to output. Lane i starts at the index first + i*stride.
func (t *laneTable) addLanes(output *sums.Vector, list *sums.ColumnList, selected uint64, first, stride int, sign int64) {
	columnCount, _ := slices.BinarySearch(list.GetColumns(), sums.Column(len(t.columns)))
	columns := list.GetColumns()[:columnCount]
	t.prefetchLane(bits.TrailingZeros64(selected), columns)
	for _, column := range columns {
		run := &t.columns[column]
		lanes := run.lanes & selected
		if lanes == 0 {
			continue
		}
		index := first + list.GetIndex(column)
		values := t.values[run.findPosition(bits.TrailingZeros64(lanes)):][:bits.OnesCount64(lanes)]
		if stride == 0 {
			var total block.Values
			for position := range values {
				total.Add(&values[position])
			}
			output.AddValues(index, &total, sign)
			continue
		}
		for position := range values {
			output.AddValues(index+stride*bits.TrailingZeros64(lanes), &values[position], sign)
			lanes &= lanes - 1
		}
	}
}
