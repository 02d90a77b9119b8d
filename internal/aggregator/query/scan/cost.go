package scan

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// maxSeparateClasses is the number of a shard's classes up to which reading each is faster than reading by store.
	maxSeparateClasses = 6
	// maxDailyPeriodDays is the mean length of the periods of a series up to which it is read in one pass by day.
	maxDailyPeriodDays = 8
	// accumulateCost is the estimated CPU time of adding one column of one lane to the table.
	accumulateCost = 5 * time.Nanosecond
)

// chooseAxis sets the axis and the classes of a task that has all of a shard's days and selected stores.
func (p *Plan) chooseAxis(t *Task) {
	t.classes = t.Stores.Classes
	isSeries := p.dimensions&layout.DailyDimensions != 0 ||
		len(p.periodStarts) > 1 && countDays(t.days) <= maxDailyPeriodDays*len(p.periodStarts)
	switch {
	case p.isHourly:
		t.axis = sums.BySlot
	case len(t.classes) > maxSeparateClasses && (!isSeries || 4*len(t.classes) > t.Stores.StoreCount):
		t.axis, t.classes = sums.ByStore, []layout.ClassStores{{Stores: t.Stores.All, SingleCount: len(t.Stores.Members)}}
	case isSeries:
		t.axis = sums.ByDay
	}
}

// estimateTask returns the CPU time of t, within a small factor.
func (p *Plan) estimateTask(t *Task) (cost time.Duration) {
	dayCount := countDays(t.days)
	stepCount, laneCount := min(dayCount, len(p.periodStarts)), 1
	if p.dimensions&layout.DailyDimensions != 0 || t.axis == sums.ByDay {
		stepCount = dayCount
	}
	switch t.axis {
	case sums.BySlot:
		laneCount = cell.HoursPerDay
	case sums.ByStore:
		laneCount = t.Stores.StoreCount
	}
	for _, class := range t.classes {
		shape := sums.ReadShape{
			Axis: t.axis, DayCount: dayCount / stepCount, ShardSize: t.Stores.StoreCount, SingleCount: class.SingleCount,
		}
		stepCost := p.columns.EstimateRead(shape) + time.Duration(laneCount*len(p.targets))*accumulateCost
		cost += stepCost * time.Duration(stepCount*(1+len(p.offsets)))
		// A comparison leaves out about one store-day in a hundred, on each side.
		shape.DayCount, shape.SingleCount = 1, class.Stores.Count()
		cost += p.columns.EstimateRead(shape) * time.Duration(2*len(p.offsets)*dayCount) / 100
	}
	return cost
}

// AppendTasks appends the tasks that scan input, and returns their estimated CPU time. It splits a scan whose estimate
// is over taskCost. Without a snapshot, it assumes that every day has cells.
func (p *Plan) AppendTasks(tasks []Task, input *ShardInput, taskCost time.Duration) ([]Task, time.Duration) {
	whole := Task{ShardInput: input, days: cell.DayRange{First: p.First, Last: p.Last}}
	if input.Snapshot != nil {
		first, last := input.Snapshot.Cells.GetDayRange()
		last += cell.Day(max(p.Spec.CompareDays, p.Spec.AlsoCompareDays))
		whole.days = cell.DayRange{First: max(p.First, first), Last: min(p.Last, last)}
	}
	if whole.days.First > whole.days.Last || len(input.Stores.Members) == 0 {
		return tasks, 0
	}
	p.chooseAxis(&whole)
	cost := p.estimateTask(&whole)
	partCount := int(cost/taskCost + 1)
	classesPerTask := max(1, len(whole.classes)/partCount)
	daysPerTask := cell.Day(max(1, countDays(whole.days)*min(len(whole.classes), partCount)/partCount))
	if whole.axis != sums.BySlot && whole.axis != sums.ByDay {
		daysPerTask = max(daysPerTask, 4*sums.PeriodDays) // Each task pays for the single days at both of its ends.
	}
	for classes := range slices.Chunk(whole.classes, classesPerTask) {
		for first := whole.days.First; first <= whole.days.Last; first += daysPerTask {
			days := cell.DayRange{First: first, Last: min(whole.days.Last, first+daysPerTask-1)}
			tasks = append(tasks, Task{input, whole.axis, days, classes})
		}
	}
	return tasks, cost
}

// EstimateShards returns the estimated CPU time of scanning shards on a node that has every day of the range.
func (p *Plan) EstimateShards(shards []chain.ShardCode) (cost time.Duration) {
	for _, shard := range shards {
		_, shardCost := p.AppendTasks(nil, &ShardInput{Stores: p.Selection.FindShard(shard)}, math.MaxInt64)
		cost += shardCost
	}
	return cost
}
