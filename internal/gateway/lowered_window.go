package gateway

// A lost transaction was accepted under the correction window of its time, so a lower one must not narrow its gap or
// its caveat.

import "github.com/storesum/storesum/internal/cell"

// windowHistory bounds the correction windows under which this disk has recorded.
type windowHistory struct {
	// DayCount is the last correction_window_days, or 0 if it is unknown.
	DayCount int `json:"day_count"`
	// EarlierDayCount is the largest one that has been lowered. It applies to no date after EarlierLastDay.
	EarlierDayCount int      `json:"earlier_day_count,omitempty"`
	EarlierLastDay  cell.Day `json:"earlier_last_day,omitzero"`
}

// recordWindow adds the catalog's correction window to the history.
func (e *engine) recordWindow() {
	history, dayCount := &e.state.Windows, e.catalog.CorrectionWindowDays
	if dayCount < history.DayCount {
		history.EarlierDayCount = max(history.EarlierDayCount, history.DayCount)
		history.EarlierLastDay = max(history.EarlierLastDay, e.getDay(e.clock.now.Add(maxFutureTime).Unix()))
	}
	e.needsCheckpoint = e.needsCheckpoint || history.DayCount != 0 && history.DayCount != dayCount
	history.DayCount = dayCount
}

// getLongestWindowDays returns the longest correction window that may have applied on day.
func (e *engine) getLongestWindowDays(day cell.Day) int {
	history := e.state.Windows
	dayCount := max(e.catalog.CorrectionWindowDays, history.DayCount)
	if day <= history.EarlierLastDay {
		return max(dayCount, history.EarlierDayCount)
	}
	return dayCount
}

// getFirstAcceptedDay returns the first date of a transaction that may have been accepted from unixTime on.
func (e *engine) getFirstAcceptedDay(unixTime int64) cell.Day {
	const secondsPerDay = 24 * 60 * 60
	return e.getDay(unixTime - int64(e.getLongestWindowDays(e.getDay(unixTime)))*secondsPerDay)
}
