package demo

import (
	"context"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	comparedYearDays = 52 * cell.DaysPerWeek
	// closingHourUTC is the hour by which every simulated zone has closed the day before.
	closingHourUTC = 15
)

// planLastYear extends a replay from start to end by the days a year before all but its first week. It returns their
// start, and the days in between, on which the chain is closed because a whole year would take 15 times as long.
func planLastYear(start, end time.Time) (time.Time, *cell.DayRange) {
	return start.AddDate(0, 0, cell.DaysPerWeek-comparedYearDays),
		&cell.DayRange{First: cell.GetDay(end.UTC()) - comparedYearDays + 1, Last: cell.GetDay(start) - 1}
}

// replayLastYear replays the days before s.closure, if it is set, and moves the clocks to its last day.
func (s *session) replayLastYear(ctx context.Context) error {
	if s.closure == nil {
		return nil
	}
	for _, store := range s.Stores {
		store.feedEnd = store.GetDayStart(s.closure.First)
	}
	if err := s.replayHistory(ctx, s.closure.First.Time().Add(closingHourUTC*time.Hour)); err != nil {
		return err
	}
	s.printProgress("The chain is closed from %s to %s", s.closure.First, s.closure.Last)
	if err := s.Advance(ctx, s.closure.Last.Time().Add(closingHourUTC*time.Hour)); err != nil {
		return err
	}
	for index, store := range s.Stores {
		store.feed, store.feedEnd = s.chain.NewFeed(index, store.GetDayStart(s.closure.Last+1)), time.Time{}
	}
	return nil
}
