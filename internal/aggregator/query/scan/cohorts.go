package scan

import (
	"slices"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// cohortTaskCost is the estimated CPU time of a task that reads only the sums of cohorts, apart from accumulateCost.
const cohortTaskCost = 20 * time.Microsecond

// findCohorts returns the cohorts that consist of the stores of parts, which are all in one replica group.
func findCohorts(parts []scanPartition) sums.CohortSet {
	return parts[0].input.View.FindCohorts(func(yield func(*sums.Snapshot, sums.Bitmap) bool) {
		for _, part := range parts {
			if !yield(part.input.Snapshot, part.Stores) {
				return
			}
		}
	})
}

// listNewParts returns the stores of parts that are newer than cohorts.
func listNewParts(cohorts sums.CohortSet, parts []scanPartition) (newParts []scanPartition) {
	for index := 0; index < len(parts) && !cohorts.IsEmpty(); index++ {
		part := parts[index]
		part.Stores = cohorts.FindNewStores(part.input.Snapshot, part.Stores)
		if part.Stores != nil {
			newParts = append(newParts, part)
		}
	}
	return newParts
}

// splitByView returns the parts of each replica group.
func splitByView(parts []scanPartition) (result [][]scanPartition) {
	for len(parts) > 0 {
		view := parts[0].input.View
		hasOtherView := func(p scanPartition) bool { return p.input.View != view }
		if !slices.ContainsFunc(parts, hasOtherView) {
			return append(result, parts)
		}
		result = append(result, slices.DeleteFunc(slices.Clone(parts), hasOtherView))
		parts = slices.DeleteFunc(slices.Clone(parts), func(p scanPartition) bool { return !hasOtherView(p) })
	}
	return result
}

// listClassTasks returns a task, without its cost, for all parts of a replica group that go to the same records.
func (g *Group) listClassTasks(inputs []ShardInput, days cell.DayRange) (tasks []Task) {
	type classKey struct {
		layout.StoreClass
		view *sums.View
	}
	lastTasks := map[classKey]int{}
	for index := 0; index < len(inputs) && days.First <= days.Last; index++ {
		axis, classes := g.plans[0].chooseAxis(inputs[index].Stores, days)
		for _, class := range classes {
			next, key := scanPartition{&inputs[index], class}, classKey{class.StoreClass, inputs[index].View}
			if last, found := lastTasks[key]; found && axis != sums.ByStore && axis == tasks[last].axis &&
				g.hasSameRecords(&tasks[last].parts[0], &next) {
				tasks[last].parts = append(tasks[last].parts, next)
			} else {
				lastTasks[key], tasks = len(tasks), append(tasks, Task{axis: axis, days: days, parts: []scanPartition{next}})
			}
		}
	}
	return tasks
}

// appendClassTask appends whole if its stores are cohorts, and otherwise tasks of about MinTaskCost with its parts.
func (g *Group) appendClassTask(tasks []Task, whole Task, maxTaskCost time.Duration) []Task {
	var cohorts sums.CohortSet
	if whole.axis != sums.ByStore {
		cohorts = findCohorts(whole.parts)
	}
	if cohorts.HasAllSums(whole.days, g.counted.offsets, g.columns, whole.axis) {
		stepCount, laneCount := g.plans[0].countSteps(whole.axis, whole.days, &whole.parts[0])
		whole.Cost = time.Duration(stepCount) * (cohortTaskCost + time.Duration(laneCount*g.columns.Width)*accumulateCost)
		weekCount := g.countWeeks(whole.axis, whole.days, &whole.parts[0])
		for index := 0; index < len(whole.parts) && weekCount > 0; index++ {
			whole.Cost += time.Duration(weekCount) * g.estimateWeek(whole.axis, &whole.parts[index])
		}
		if weekCount > 0 && whole.Cost > maxTaskCost { // Smaller sets of stores would be no cohorts.
			return appendByDays(tasks, whole, int(whole.Cost/maxTaskCost+1))
		}
	} else if !cohorts.IsEmpty() {
		for index := range whole.parts {
			whole.Cost += g.estimatePart(whole.axis, whole.days, &whole.parts[index])
		}
	}
	if !cohorts.IsEmpty() && whole.Cost <= maxTaskCost {
		return append(tasks, whole)
	}
	for parts := whole.parts; len(parts) > 0; parts = parts[len(whole.parts):] {
		whole.parts, whole.Cost = nil, 0
		for count := 0; count < len(parts) && whole.Cost < min(MinTaskCost, maxTaskCost); count++ {
			whole.parts, whole.Cost = parts[:count+1], whole.Cost+g.estimatePart(whole.axis, whole.days, &parts[count])
		}
		tasks = appendByDays(tasks, whole, int(whole.Cost/maxTaskCost+1))
	}
	return tasks
}
