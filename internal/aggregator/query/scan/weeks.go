package scan

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// findFirstWeek returns the first week that starts on or after day.
func findFirstWeek(l *layout.Layout, day cell.Day) cell.DayRange {
	return cell.GetWeek(l.Catalog.GetWeekStart(day + cell.DaysPerWeek - 1))
}

// canUseWeeks reports whether the query reads single categories, has no dimension or filter that divides every week,
// and has a whole week in its range.
func (p *Plan) canUseWeeks() bool {
	return p.readsCategories() && !p.isHourly && p.dimensions&layout.DailyDimensions == 0 &&
		findFirstWeek(p.layout, p.First).Last <= p.Last
}

// weeklySide says which breakdowns one side of a step has.
type weeklySide struct {
	statistic statistic
	isEarlier bool
	// leftOut is the last kind of cells that the side leaves out.
	leftOut sums.Kind
}

var comparedWeeklySides = [...]weeklySide{
	{statisticCurrentTotal, false, sums.Missing}, {statisticCurrent, false, sums.Unpaired},
	{statisticPreviousTotal, true, sums.Missing}, {statisticPrevious, true, sums.Unpaired},
}

// scanWeeks adds the breakdown of each store and week to the sides that hold all of its days. Both sides of a
// comparison have the same stores and weeks, so an offset that is no multiple of a week leaves both without any.
func (s *Scanner) scanWeeks() error {
	if !s.hasWeeks {
		return nil
	}
	err := s.scanWeeklySide(weeklySide{statistic: statisticValue}, 0)
	for comparison, offset := range s.counted.offsets {
		for _, compared := range comparedWeeklySides {
			if err == nil && offset%cell.DaysPerWeek == 0 && s.needsSide(side{compared.statistic, comparison}.getIndex()) {
				err = s.scanWeeklySide(compared, comparison)
			}
		}
	}
	return err
}

func (s *Scanner) scanWeeklySide(weekly weeklySide, comparison int) error {
	s.resetVector(s.measures, s.columns.Width)
	if err := s.readWeeks(weekly, comparison, s.columns); err != nil {
		return err
	}
	s.findOccupiedLanes()
	for index := range s.writers {
		if w := &s.writers[index]; w.plan.usesWeeks {
			w.addSide(s.vector, s.occupied, side{weekly.statistic, comparison}.getIndex())
		}
	}
	return s.checkLimits()
}

// readWeeks adds to the vector the weeks that start in the step, and that go to a single row.
func (s *Scanner) readWeeks(weekly weeklySide, comparison int, columns *sums.ColumnList) error {
	p, days := s.plans[0], s.step.days
	for week := findFirstWeek(p.layout, days.First); week.First <= days.Last; week = week.Shift(cell.DaysPerWeek) {
		for index := 0; index < len(s.step.parts) && week.Last <= p.getPeriod(week.First).Last; index++ {
			if err := s.readWeek(&s.step.parts[index], week, weekly, comparison, columns); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Scanner) readWeek(
	of *scanPartition, week cell.DayRange, weekly weeklySide, comparison int, columns *sums.ColumnList,
) error {
	stores, firstDay, axis, lane := of.Stores, week.First, s.step.axis, 0
	if axis == sums.ByDay {
		axis, lane = sums.NoAxis, int(week.First-s.step.days.First)
	}
	if weekly.isEarlier {
		firstDay -= s.counted.offsets[comparison]
	}
	if !of.input.Snapshot.MayHaveWeek(firstDay) {
		return nil
	}
	if weekly.statistic != statisticValue {
		pairs, err := of.input.getComparison(week, s.counted.offsets[comparison])
		if err != nil {
			return err
		}
		stores = pairs.SelectWholeWeek(stores, week, weekly.leftOut)
	}
	s.reader.Snapshot = of.input.Snapshot
	return s.reader.AddWeek(s.vector, firstDay, stores, columns, axis, lane)
}
