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
	// pairingCost is that of finding what one side of a comparison leaves out of one day.
	pairingCost = 200 * time.Nanosecond
	// MinTaskCost is the estimated CPU time up to which a task takes more parts. Larger ones could not run in parallel.
	MinTaskCost = 250 * time.Microsecond
)

// Task is the unit of parallel work: some days of parts that go to the same records. Their sums are added up in one
// vector, and go to the tables only once.
type Task struct {
	// Cost is the estimated CPU time, within a small factor.
	Cost  time.Duration
	axis  sums.Axis
	days  cell.DayRange
	parts []scanPartition
	// ranking is set in the only task of a group that is scanned by key.
	ranking *ranking
}

// scanPartition is one class of a shard's selected stores or, under sums.ByStore, all of them.
type scanPartition struct {
	input *ShardInput
	layout.ClassStores
}

// getClass returns the class of a part in the plan at index.
func (g *Group) getClass(index int, of *scanPartition) layout.StoreClass {
	if index == 0 {
		return of.StoreClass
	}
	return g.plans[index].Selection.FindShard(of.input.Stores.Code).Classes[0].StoreClass
}

func (g *Group) hasSameRecords(a, b *scanPartition) bool {
	for index := range g.plans {
		if g.getClass(index, a) != g.getClass(index, b) {
			return false
		}
	}
	return true
}

// chooseAxis returns how to read days of a shard's selected stores, and in which parts.
func (p *Plan) chooseAxis(stores *layout.ShardSelection, days cell.DayRange) (sums.Axis, []layout.ClassStores) {
	axis, count := p.chooseTimeAxis(days), len(stores.Classes)
	if count > maxSeparateClasses && (axis == sums.NoAxis || axis == sums.ByDay && 4*count > stores.StoreCount) {
		return sums.ByStore, []layout.ClassStores{{Stores: stores.All, SingleCount: len(stores.Members)}}
	}
	return axis, stores.Classes
}

// chooseTimeAxis returns how to read days of the stores of one class.
func (p *Plan) chooseTimeAxis(days cell.DayRange) sums.Axis {
	switch isDaily := p.dimensions&layout.DailyDimensions != 0; {
	case p.isHourly && isDaily:
		return sums.ByDayAndSlot
	case p.isHourly:
		return sums.BySlot
	case isDaily || len(p.periodStarts) > 1 && days.CountDays() <= maxDailyPeriodDays*len(p.periodStarts):
		return sums.ByDay
	}
	return sums.NoAxis
}

// countSteps estimates the number of steps of a task, and of the lanes of each.
func (p *Plan) countSteps(axis sums.Axis, days cell.DayRange, of *scanPartition) (stepCount, laneCount int) {
	dayCount := days.CountDays()
	stepCount, laneCount = min(dayCount, len(p.periodStarts)), 1
	if p.dimensions&layout.DailyDimensions != 0 {
		stepCount = dayCount
	}
	switch axis {
	case sums.ByDay:
		stepCount, laneCount = 1, dayCount
	case sums.ByDayAndSlot:
		stepCount, laneCount = 1, dayCount*cell.HoursPerDay
	case sums.BySlot:
		laneCount = cell.HoursPerDay
	case sums.ByStore:
		laneCount = of.input.Stores.StoreCount
	}
	return stepCount, laneCount
}

// estimatePart returns the CPU time of one part of a task.
func (g *Group) estimatePart(axis sums.Axis, days cell.DayRange, of *scanPartition) time.Duration {
	p, dayCount := g.plans[0], days.CountDays()
	stepCount, laneCount := p.countSteps(axis, days, of)
	switch axis {
	case sums.BySlot:
		// Sums of several days replace most single ones.
		dayCount = min(dayCount, max(dayCount/3, cell.DaysPerWeek*stepCount))
	case sums.ByDayAndSlot:
		axis = sums.BySlot
	}
	if snapshot := of.input.Snapshot; snapshot != nil && stepCount == 1 {
		dayCount = snapshot.CountStoredDays(axis, days, p.offsets, g.columns)
	}
	shape := sums.ReadShape{
		Axis: axis, DayCount: dayCount / stepCount, ShardSize: of.input.Stores.StoreCount, SingleCount: of.SingleCount,
	}
	stepCost := g.columns.EstimateRead(shape) + time.Duration(laneCount*len(p.targets))*accumulateCost
	// A comparison leaves out about one store-day in a hundred, on each side.
	shape.DayCount, shape.SingleCount = 1, of.Stores.Count()
	leftOutCost := (g.columns.EstimateRead(shape)/100 + pairingCost) * time.Duration(2*len(p.offsets)*dayCount)
	return stepCost*time.Duration(stepCount*(1+len(p.offsets))) + leftOutCost +
		g.estimateWeek(axis, of)*time.Duration(g.countWeeks(axis, days, of))
}

// countWeeks returns the number of times that a task reads the breakdowns of a part for a week of days.
func (g *Group) countWeeks(axis sums.Axis, days cell.DayRange, of *scanPartition) int {
	if !g.usesWeeks {
		return 0
	}
	p, snapshot := g.plans[0], of.input.Snapshot
	days.First = p.findFirstWeek(days.First).First
	switch {
	case snapshot == nil:
		return (days.CountDays() + cell.DaysPerWeek - 1) / cell.DaysPerWeek
	case axis == sums.NoAxis && len(p.periodStarts) == 1:
		return snapshot.CountWeekReads(days, p.offsets, of.Stores)
	}
	return snapshot.CountWeeks(days)
}

// estimateWeek returns the CPU time of one week's breakdowns of a part.
func (g *Group) estimateWeek(axis sums.Axis, of *scanPartition) time.Duration {
	if !g.usesWeeks {
		return 0
	}
	if axis != sums.ByStore {
		axis = sums.NoAxis
	}
	shape := sums.ReadShape{Axis: axis, DayCount: 1, ShardSize: of.input.Stores.StoreCount, SingleCount: of.SingleCount}
	cost, comparisonCount := g.columns.EstimateRead(shape), time.Duration(len(g.plans[0].offsets))
	shape.SingleCount = of.Stores.Count() * cell.DaysPerWeek / 100 // Those of which a comparison leaves out a day.
	return cost*(1+comparisonCount) + 2*comparisonCount*g.columns.EstimateRead(shape)
}

// findDays returns the days of the range on which any of inputs has cells, or is compared with cells. An input without
// a snapshot counts as having cells on every day.
func (p *Plan) findDays(inputs []ShardInput) cell.DayRange {
	days := cell.DayRange{First: p.Last + 1, Last: p.First - 1}
	for _, input := range inputs {
		first, last := p.First, p.Last
		if input.Snapshot != nil {
			first, last = input.Snapshot.Cells.GetDayRange()
		}
		if first <= last {
			days.First = min(days.First, first)
			days.Last = max(days.Last, last+cell.Day(max(p.Spec.CompareDays, p.Spec.AlsoCompareDays)))
		}
	}
	return cell.DayRange{First: max(days.First, p.First), Last: min(days.Last, p.Last)}
}

// ListTasks returns the tasks that scan inputs, which have the stores of the group's first plan, and their total cost.
// It splits a part whose cost is over maxTaskCost.
func (g *Group) ListTasks(inputs []ShardInput, maxTaskCost time.Duration) (tasks []Task, total time.Duration) {
	days := g.plans[0].findDays(inputs)
	// That task cannot be split, but takes a fraction of the time of those that it replaces.
	if ranked := g.buildRankedTask(inputs, days); ranked.ranking != nil && ranked.Cost/2 <= maxTaskCost {
		return []Task{ranked}, ranked.Cost
	}
	for _, whole := range g.listClassTasks(inputs, days) {
		tasks = g.appendClassTask(tasks, whole, maxTaskCost)
	}
	for index := range tasks {
		total += tasks[index].Cost
	}
	return tasks, total
}

// listClassTasks returns a task, without its cost, for all parts that go to the same records.
func (g *Group) listClassTasks(inputs []ShardInput, days cell.DayRange) (tasks []Task) {
	lastTasks := map[layout.StoreClass]int{}
	for index := 0; index < len(inputs) && days.First <= days.Last; index++ {
		axis, classes := g.plans[0].chooseAxis(inputs[index].Stores, days)
		for _, class := range classes {
			next := scanPartition{&inputs[index], class}
			if last, found := lastTasks[class.StoreClass]; found && axis != sums.ByStore && axis == tasks[last].axis &&
				g.hasSameRecords(&tasks[last].parts[0], &next) {
				tasks[last].parts = append(tasks[last].parts, next)
			} else {
				lastTasks[class.StoreClass] = len(tasks)
				tasks = append(tasks, Task{axis: axis, days: days, parts: []scanPartition{next}})
			}
		}
	}
	return tasks
}

// appendClassTask appends the parts of whole in tasks of about MinTaskCost.
func (g *Group) appendClassTask(tasks []Task, whole Task, maxTaskCost time.Duration) []Task {
	for parts := whole.parts; len(parts) > 0; parts = parts[len(whole.parts):] {
		whole.parts, whole.Cost = nil, 0
		for count := 0; count < len(parts) && whole.Cost < min(MinTaskCost, maxTaskCost); count++ {
			whole.parts, whole.Cost = parts[:count+1], whole.Cost+g.estimatePart(whole.axis, whole.days, &parts[count])
		}
		tasks = appendByDays(tasks, whole, int(whole.Cost/maxTaskCost+1))
	}
	return tasks
}

// appendByDays appends whole as about taskCount tasks.
func appendByDays(tasks []Task, whole Task, taskCount int) []Task {
	dayCount := max(1, whole.days.CountDays()/taskCount)
	if whole.axis != sums.BySlot && whole.axis != sums.ByDay {
		dayCount = max(dayCount, 4*sums.PeriodDays) // Each task pays for the single days at both of its ends.
	}
	for days := whole.days; days.First <= whole.days.Last; days.First = days.Last + 1 {
		days.Last = days.First + cell.Day(dayCount) - 1
		if whole.axis == sums.BySlot {
			days.Last |= sums.PeriodDays - 1 // A period has sums of several days.
		}
		days.Last = min(days.Last, whole.days.Last)
		cost := whole.Cost * time.Duration(days.CountDays()) / time.Duration(whole.days.CountDays())
		tasks = append(tasks, Task{Cost: cost, axis: whole.axis, days: days, parts: whole.parts})
	}
	return tasks
}

// EstimateShards returns the estimated CPU time of scanning shards for plans, on a node that has every day.
func EstimateShards(plans []*Plan, shards []chain.ShardCode) (cost time.Duration) {
	for _, g := range GroupPlans(plans) {
		var inputs []ShardInput
		for _, stores := range g.plans[0].Selection.Shards {
			if slices.Contains(shards, stores.Code) {
				inputs = append(inputs, ShardInput{Stores: stores})
			}
		}
		_, groupCost := g.ListTasks(inputs, math.MaxInt64)
		cost += groupCost
	}
	return cost
}
