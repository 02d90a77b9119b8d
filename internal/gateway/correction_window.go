package gateway

// A lowered correction window does not shorten what the earlier one has allowed: a late sale that another disk has
// accepted, or the link of a return that a void can still reverse.

import (
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

// windowState is the part of a checkpoint that remembers a longer correction window.
type windowState struct {
	// WindowDays is the catalog's window as of the last release, or 0.
	WindowDays int `json:"window_days,omitempty"`
	// LongerWindowDays applies until LongerWindowEnd, in Unix seconds.
	LongerWindowDays int   `json:"longer_window_days,omitempty"`
	LongerWindowEnd  int64 `json:"longer_window_end,omitempty"`
	// RaisedAt is when the window was last raised, and DeletedAtRaise was DeletedThrough then. Both are in Unix seconds.
	RaisedAt       int64 `json:"window_raised_at,omitempty"`
	DeletedAtRaise int64 `json:"deleted_at_raise,omitempty"`
}

// getEarliestSaleTime returns the time of the earliest sale that a refund at refundTime revises, in Unix seconds.
// A raised window does not reach the sales that were already deleted.
func (e *engine) getEarliestSaleTime(refundTime int64) int64 {
	earliest := refundTime - int64(e.catalog.CorrectionWindowDays)*cell.SecondsPerDay
	if e.state.DeletedAtRaise != 0 && refundTime >= e.state.RaisedAt && e.hasLanes(e.getDay(refundTime)) {
		return max(earliest, e.state.DeletedAtRaise+1)
	}
	return earliest
}

// getLongestWindowDays returns the longest window under which a transaction that can still change was recorded.
func (e *engine) getLongestWindowDays() int {
	return max(e.catalog.CorrectionWindowDays, e.state.WindowDays, e.state.LongerWindowDays)
}

// getFirstDoubtfulDay is getFirstRevisableDay under the longest window.
func (e *engine) getFirstDoubtfulDay(unixTime int64) cell.Day {
	return e.getDay(unixTime - int64(e.getLongestWindowDays())*cell.SecondsPerDay)
}

// adoptLongerWindow takes over the longer window of the writer of base.
func (e *engine) adoptLongerWindow(base *wire.Summary) {
	e.state.LongerWindowDays = max(e.state.LongerWindowDays, int(base.LongerWindowDays))
	e.state.LongerWindowEnd = max(e.state.LongerWindowEnd, base.LongerWindowEnd)
}

// refreshWindowState follows the catalog's window. A return can be voided until its raw data is deleted, a day after it
// has left the window. An unclaimed disk may be a backup, so it has yet to flag what the earlier window allowed.
func (e *engine) refreshWindowState() {
	next, now := e.state.windowState, e.clock.now
	if next.WindowDays > e.catalog.CorrectionWindowDays {
		next.LongerWindowDays, next.LongerWindowEnd = e.getLongestWindowDays(), now.Add(e.getWindow()+24*time.Hour).Unix()
	} else if now.Unix() > next.LongerWindowEnd && e.state.UnverifiedSince == 0 {
		next.LongerWindowDays, next.LongerWindowEnd = 0, 0
	}
	if next.WindowDays != 0 && next.WindowDays < e.catalog.CorrectionWindowDays {
		next.RaisedAt, next.DeletedAtRaise = now.Unix(), e.state.DeletedThrough
	}
	next.WindowDays = e.catalog.CorrectionWindowDays
	if next != e.state.windowState {
		e.state.windowState, e.needsCheckpoint = next, true
	}
}
