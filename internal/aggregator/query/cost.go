package query

import (
	"math"
	"slices"
	"time"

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
func (p *plan) chooseAxis(t *task) {
	t.classes = t.stores.classes
	isSeries := p.dimensions&dailyDimensions != 0 ||
		len(p.periodStarts) > 1 && countDays(t.days) <= maxDailyPeriodDays*len(p.periodStarts)
	switch {
	case p.isHourly:
		t.axis = sums.BySlot
	case len(t.classes) > maxSeparateClasses && (!isSeries || 4*len(t.classes) > t.stores.storeCount):
		t.axis, t.classes = sums.ByStore, []classStores{{stores: t.stores.all, singleCount: len(t.stores.members)}}
	case isSeries:
		t.axis = sums.ByDay
	}
}

// estimateTask returns the CPU time of t, within a small factor.
func (p *plan) estimateTask(t *task) (cost time.Duration) {
	dayCount := countDays(t.days)
	stepCount, laneCount := min(dayCount, len(p.periodStarts)), 1
	if p.dimensions&dailyDimensions != 0 || t.axis == sums.ByDay {
		stepCount = dayCount
	}
	if t.axis == sums.BySlot {
		laneCount = hoursPerDay
	} else if t.axis == sums.ByStore {
		laneCount = t.stores.storeCount
	}
	for _, class := range t.classes {
		shape := sums.ReadShape{
			Axis: t.axis, DayCount: dayCount / stepCount, ShardSize: t.stores.storeCount, SingleCount: class.singleCount,
		}
		stepCost := p.columns.EstimateRead(shape) + time.Duration(laneCount*len(p.targets))*accumulateCost
		cost += stepCost * time.Duration(stepCount*(1+len(p.offsets)))
		// A comparison leaves out about one store-day in a hundred, on each side.
		shape.DayCount, shape.SingleCount = 1, class.stores.Count()
		cost += p.columns.EstimateRead(shape) * time.Duration(2*len(p.offsets)*dayCount) / 100
	}
	return cost
}

// appendTasks appends the tasks that scan input, and returns their estimated CPU time. It splits a scan whose estimate
// is over taskCost. Without a snapshot, it assumes that every day has cells.
func (p *plan) appendTasks(tasks []task, input *shardInput, taskCost time.Duration) ([]task, time.Duration) {
	whole := task{shardInput: input, days: cell.DayRange{First: p.first, Last: p.last}}
	if input.snapshot != nil {
		first, last := input.snapshot.Cells.GetDayRange()
		last += cell.Day(max(p.spec.CompareDays, p.spec.AlsoCompareDays))
		whole.days = cell.DayRange{First: max(p.first, first), Last: min(p.last, last)}
	}
	if whole.days.First > whole.days.Last || len(input.stores.members) == 0 {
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
			tasks = append(tasks, task{input, whole.axis, days, classes})
		}
	}
	return tasks, cost
}

// estimateShards returns the estimated CPU time of scanning shards on a node that has every day of the range.
func (p *plan) estimateShards(shards []chain.ShardCode) (cost time.Duration) {
	for _, shard := range shards {
		_, shardCost := p.appendTasks(nil, &shardInput{stores: p.selection.findShard(shard)}, math.MaxInt64)
		cost += shardCost
	}
	return cost
}
