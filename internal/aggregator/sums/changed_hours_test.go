package sums

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// longDayCalendar gives one day a repeated hour.
type longDayCalendar struct {
	utcCalendar
	day cell.Day
}

func (c longDayCalendar) ListDaySlots(days cell.DayRange) []block.SlotSet {
	slots := c.utcCalendar.ListDaySlots(days)
	if days.Contains(c.day) {
		slots[c.day-days.First] |= 1 << 25
	}
	return slots
}

func TestGroupCountsTheChangedHoursOfAStore(t *testing.T) {
	f := newFixture(t, 0, 30)
	f.releaseHistory()
	f.maintain()
	for index, store := range f.Perm(len(f.cells))[:6] {
		f.newView(f.advance())
		f.schema = new(*f.schema)
		f.schema.Calendars = slices.Clone(f.schema.Calendars)
		f.schema.Calendars[store] = longDayCalendar{day: today - cell.Day(index)}
		f.checkView(f.advance(), f.newView(f.advance()))
	}
}
