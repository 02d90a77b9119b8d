package scan

import (
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// findFirstWeek returns the first week that starts on or after day.
func (p *Plan) findFirstWeek(day cell.Day) cell.DayRange {
	return cell.GetWeek(p.layout.Catalog.GetWeekStart(day + cell.DaysPerWeek - 1))
}

// canUseWeeks reports whether the query reads single categories, has no dimension or filter that divides every week,
// and has a whole week in its range.
func (p *Plan) canUseWeeks() bool {
	return p.readsCategories() && !p.isHourly && p.dimensions&layout.DailyDimensions == 0 &&
		p.findFirstWeek(p.First).Last <= p.Last
}

// canShareVector reports whether neither plan reads the columns of products with weekly breakdowns that it must not
// have.
func (p *Plan) canShareVector(other *Plan) bool {
	return p.usesWeeks == other.usesWeeks || !p.hasProducts || !other.hasProducts
}

// addWeeks adds to the vector the weekly breakdowns of read that start in its days, and that go to a single row.
func (s *Scanner) addWeeks(read Read) error {
	// Both sides of a comparison have the same stores and weeks, so an offset that is no multiple of a week leaves both
	// without any: every later week is missing, and no earlier one is read.
	if read.isCompared() && read.Offset%cell.DaysPerWeek != 0 {
		if read.IsEarlier || read.Kind != sums.Missing {
			return nil
		}
		read.Kind = sums.Everything
	}
	p, days, isByDay := s.plans[0], read.Days, read.Axis == sums.ByDay
	for week := p.findFirstWeek(days.First); week.First <= days.Last; week = cell.GetWeek(week.Last + 1) {
		periodLast, lane := p.getPeriod(week.First).Last, 0
		if week.Last > periodLast {
			continue
		}
		if isByDay {
			read.Axis, lane = sums.NoAxis, int(week.First-days.First)
		} else { // The following weeks of the period go to the same lane.
			week.Last += (min(periodLast, days.Last+cell.DaysPerWeek-1) - week.Last) / cell.DaysPerWeek * cell.DaysPerWeek
		}
		read.Days = week
		if err := s.source.AddWeeks(s.vector, read, lane); err != nil {
			return err
		}
	}
	return nil
}
