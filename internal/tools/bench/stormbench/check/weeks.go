package check

import (
	"iter"
	"slices"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

// maxOldRuleDayCount is the longest range of whole weeks whose breakdowns 0.6.0 uses at any chain time.
const maxOldRuleDayCount = 6 * cell.DaysPerWeek

// weekUse says which weekly breakdowns a query reads.
type weekUse struct {
	// Bit i of weekBits is set if the query reads week i, counted from that of workload.StormDay. No earlier week has a
	// breakdown, and maxReleasedHours of package stormbench is under 64 weeks.
	weekBits uint64
	// isOptional is set if the answer without any breakdown is right too.
	isOptional bool
}

// findWeekUse applies the rule of "Whole weeks" in docs/reference/queries.md.
func (o *Oracle) findWeekUse(query *client.Query) (use weekUse) {
	groupsBy := func(dimension string) bool { return slices.Contains(query.GroupBy, dimension) }
	if query.Filter.Category == nil && !groupsBy(client.DimensionCategory) ||
		groupsBy(client.DimensionHour) || groupsBy(client.DimensionHourOfDay) {
		return use
	}
	days, catalog := workload.ParseRange(query), o.model.Catalog
	for index := 0; o.getWeek(index).Last <= days.Last; index++ {
		week := o.getWeek(index)
		if week.First >= days.First && o.hashSlots(query.GroupBy, week.First) == o.hashSlots(query.GroupBy, week.Last) {
			use.weekBits |= 1 << index
		}
	}
	isUsedByOldRule := catalog.GetWeekStart(days.First) == days.First && days.CountDays()%cell.DaysPerWeek == 0 &&
		days.CountDays() <= maxOldRuleDayCount
	use.isOptional = o.AcceptsOldWeekRule && use.weekBits != 0 && !isUsedByOldRule
	return use
}

// compareUnderWeekRules calls compare, and after a failure once more without the breakdowns, if they are optional.
func (e *evaluation) compareUnderWeekRules(compare func() error) error {
	weeks, sides := e.weeks, e.sides
	if err := compare(); err == nil || !weeks.isOptional {
		return err
	}
	defer func() { e.weeks, e.sides = weeks, sides }()
	e.weeks, e.sides = weekUse{}, map[comparisonOperand]*expectation{}
	return compare()
}

func (o *Oracle) getWeek(index int) cell.DayRange {
	return cell.GetWeek(o.model.Catalog.GetWeekStart(workload.StormDay) + cell.Day(index*cell.DaysPerWeek))
}

// iterateWeeklyUses yields the index in evaluation.uses of each weekly breakdown of store that counts for s in days.
func (e *evaluation) iterateWeeklyUses(s comparisonOperand, store *timeline, days cell.DayRange) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index := 0; e.weeks.weekBits>>index != 0 && s.compareDays%cell.DaysPerWeek == 0; index++ {
			week := e.getWeek(index)
			if e.weeks.weekBits>>index&1 == 0 || !days.Contains(week.First) {
				continue
			}
			template, isUsed := e.model.FindWeeklyTemplate(store.store, s.getSourceDay(week.First), store.version)
			for day := week.First; isUsed && day <= week.Last; day++ {
				_, hourCount := s.selectHours(store, day, e.now)
				isUsed = hourCount == hoursPerDay
			}
			if isUsed && !yield((len(e.model.Templates)+template)*hourCountLimit) {
				return
			}
		}
	}
}

// listTemplateCells returns the released cells of a template. The weekly templates are numbered after the daily ones.
func (o *Oracle) listTemplateCells(key projectionKey) []cell.Cell {
	if index := key.template - len(o.model.Templates); index >= 0 {
		return o.model.ListWeeklyTemplates()[index].Cells
	}
	return o.model.Templates[key.template].ListReleased(key.hourCount)
}
