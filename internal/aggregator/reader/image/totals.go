package image

import (
	"cmp"
	"slices"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// columnSet has a column for each measure.
type columnSet [measureCount]column

// period holds the running totals of sums.PeriodDays days. They restart in each period, so that they stay narrow, and a
// late return changes few of them.
type period struct {
	// before has the sums of all earlier days, and through those of the period up to and including each day.
	before  columnSet
	through [sums.PeriodDays]columnSet
}

func getPeriodStart(day cell.Day) cell.Day { return day - day%sums.PeriodDays }

// periodEntry has the first day of a period, so that a search reads no period.
type periodEntry struct {
	first cell.Day
	*period
}

// runningTotals ascends. A period without cells may be absent.
type runningTotals []periodEntry

// findPeriod returns the index of the last period that starts on or before day, or -1.
func (t runningTotals) findPeriod(day cell.Day) int {
	if len(t) > 0 && day >= t[0].first { // The periods are usually consecutive.
		if index := int(day-t[0].first) / sums.PeriodDays; index < len(t) && t[index].first == getPeriodStart(day) {
			return index
		}
	}
	next, _ := slices.BinarySearchFunc(t, day+1, func(p periodEntry, day cell.Day) int {
		return cmp.Compare(p.first, day)
	})
	return next - 1
}

// insertPeriod inserts p at index, and sets its sums of the earlier days.
func (t *runningTotals) insertPeriod(index int, p periodEntry, storeCount int) {
	values := make([]int64, storeCount)
	for measure := 0; measure < measureCount && index > 0; measure++ {
		clear(values)
		previous := (*t)[index-1]
		previous.before[measure].addTo(values, 1)
		previous.through[sums.PeriodDays-1][measure].addTo(values, 1)
		p.before[measure] = newColumn(values, 0)
	}
	*t = slices.Insert(*t, index, p)
}

func (t *runningTotals) addChange(c *change, storeCount int) {
	index := t.findPeriod(c.day)
	if index < 0 || (*t)[index].first != getPeriodStart(c.day) {
		index++
		t.insertPeriod(index, periodEntry{getPeriodStart(c.day), &period{}}, storeCount)
	}
	p := (*t)[index]
	for position := c.day - p.first; position < sums.PeriodDays; position++ {
		p.through[position][c.measure].addValue(int(c.store), storeCount, c.delta)
	}
	for _, later := range (*t)[index+1:] {
		later.before[c.measure].addValue(int(c.store), storeCount, c.delta)
	}
}

type term struct {
	columns *columnSet
	sign    int64
}

// listTerms returns the columns that sum to days, in buffer.
func (t runningTotals) listTerms(buffer *[4]term, days cell.DayRange) []term {
	terms, ends := buffer[:0], [...]cell.Day{days.Last, days.First - 1}
	indexes := [...]int{t.findPeriod(days.Last), t.findPeriod(days.First)}
	for side, index := range indexes {
		if index < 0 {
			continue
		}
		p, sign := t[index], int64(1-2*side)
		if ends[side] >= p.first {
			terms = append(terms, term{&p.through[min(ends[side]-p.first, sums.PeriodDays-1)], sign})
		}
		if indexes[0] != indexes[1] {
			terms = append(terms, term{&p.before, sign})
		}
	}
	return terms
}

func sumTerms(terms []term, measure, store int) (sum int64) {
	for _, t := range terms {
		sum += t.sign * t.columns[measure].getValue(store)
	}
	return sum
}
