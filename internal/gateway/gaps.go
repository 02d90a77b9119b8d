package gateway

import (
	"maps"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

const (
	daysPerWeek = 7
	// minTradedDayCount is how many days with transactions make a store one that normally trades.
	minTradedDayCount = 4
)

// coverageState is the part of a checkpoint that tells which days are whole.
type coverageState struct {
	// EarliestTime is the earliest transaction time, in Unix seconds, or 0.
	EarliestTime int64  `json:"earliest_time,omitempty"`
	TradedDays   daySet `json:"traded_days,omitempty"`
	// FirstStartDay is the day on which the gateway began to run. It has earlier days only from late uploads and imports.
	FirstStartDay cell.Day `json:"first_start_day,omitzero"`
	// ConfirmedDays are no gap if they have no transaction, because the operator or the tills' control totals said so.
	ConfirmedDays daySet `json:"confirmed_days,omitempty"`
	// Received sums every transaction that this disk has saved, quarantined or not.
	Received dailyTotals `json:"received,omitempty"`
	// ControlTotals holds the latest value of each field that the tills have sent.
	ControlTotals map[cell.Day]ControlTotals `json:"control_totals,omitempty"`
}

// refreshCoverage updates the parts of the summary that say which days are whole. It follows each run of the fold, so
// a gap ends together with the listing of what its day still withholds, and the change times no single transaction.
func (e *engine) refreshCoverage() {
	e.refreshPreviousHashes()
	e.lateDays = nil
	e.checkControlTotals()
	if e.state.FirstStartDay == 0 && e.state.EarliestTime != 0 {
		e.state.FirstStartDay, e.needsCheckpoint = e.getDay(e.clock.getStartTime().Unix()), true
	}
	e.flagSilentDays(e.getDay(e.draft.releasedThrough) - 1)
	if e.state.EarliestTime != 0 {
		// The gateway would have recorded any earlier sale of the first day from its own start on.
		calendar := e.store.Calendar
		dayStart, _ := calendar.GetDayBounds(e.getDay(e.state.EarliestTime))
		since := min(max(e.clock.getStartTime().Unix(), dayStart.Unix()), e.state.EarliestTime)
		hourStart, _ := calendar.GetSlotBounds(calendar.GetSlot(time.Unix(since, 0)))
		e.extendRecording(hourStart.Unix())
	}
	// An open day before the recording holds no sale. A successor of this gateway must not take it for a gap, nor an
	// aggregator for the first recorded day.
	lastUnrecordedDay := cell.MaxDay
	if e.draft.recordingSince != 0 {
		lastUnrecordedDay = e.getDay(e.draft.recordingSince) - 1
	}
	e.draft.withholding.remove(0, lastUnrecordedDay)
}

// extendRecording lowers the summary's recording_since to unixTime.
func (e *engine) extendRecording(unixTime int64) {
	e.draft.recordingSince = minNonzero(e.draft.recordingSince, unixTime)
}

func (e *engine) extendRecordingToDay(day cell.Day) {
	dayStart, _ := e.store.Calendar.GetDayBounds(day)
	e.extendRecording(dayStart.Unix())
}

// minNonzero returns the earlier of two times, of which 0 is none.
func minNonzero(a, b int64) int64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// listLateDays lists as withheld the days that have gained late transactions since the last run. A caller that ends a
// gap between runs needs it, or the day would look complete until the next run.
func (e *engine) listLateDays() { e.draft.withholding.addAll(e.lateDays) }

// flagSilentDays decides, for each day from the first traded one to last, whether it is a gap because the tills sent
// nothing. A whole week of silence always is. A shorter one is if the store normally trades on that weekday.
func (e *engine) flagSilentDays(last cell.Day) {
	traded, gaps := e.state.TradedDays, &e.draft.gaps[wire.Gap_NO_TRANSACTIONS]
	if len(traded) == 0 {
		return
	}
	gaps.remove(traded[0].First, cell.MaxDay)
	var pattern weekPattern
	for index, days := range traded {
		pattern.addTradedDays(days)
		silenceEnd := last
		if index+1 < len(traded) {
			silenceEnd = min(last, traded[index+1].First-1)
		}
		var silentDays []cell.Day
		for day := days.Last + 1; day <= silenceEnd; day++ {
			if e.store.IsTradingDay(day) {
				silentDays = append(silentDays, day)
			}
		}
		for _, day := range silentDays {
			expectsTrade := pattern.tradedDayCount >= minTradedDayCount || day < e.state.FirstStartDay
			isSuspect := len(silentDays) >= daysPerWeek || pattern.addSilentDay(day) && expectsTrade
			if isSuspect && !e.state.ConfirmedDays.contains(day) {
				gaps.add(day, day)
			}
		}
	}
}

// weekPattern learns the weekdays on which a store is closed: those without trade twice in a row, or from the start.
type weekPattern struct {
	tradedDayCount int
	hasTraded      [daysPerWeek]bool
	silentCounts   [daysPerWeek]int
}

func (p *weekPattern) addTradedDays(days cell.DayRange) {
	p.tradedDayCount += int(days.Last-days.First) + 1
	for day := max(days.First, days.Last-daysPerWeek); day <= days.Last; day++ {
		p.hasTraded[day%daysPerWeek], p.silentCounts[day%daysPerWeek] = true, 0
	}
}

// addSilentDay reports whether day is no weekly closure.
func (p *weekPattern) addSilentDay(day cell.Day) bool {
	weekday := day % daysPerWeek
	p.silentCounts[weekday]++
	return p.silentCounts[weekday] == 1 || p.silentCounts[weekday] == 2 && p.hasTraded[weekday]
}

// adoptCoverage takes over what the version base, whose cells this gateway has without their transactions, says about
// the store's trading days.
func (e *engine) adoptCoverage(base *wire.Summary) {
	adopted := newDraft(base)
	var traded daySet
	for _, info := range e.cells.ListDays() {
		traded.add(info.Day, info.Day)
	}
	e.extendRecording(base.RecordingSince)
	if len(traded) == 0 {
		return
	}
	if base.RecordingSince == 0 {
		e.extendRecordingToDay(traded[0].First)
	}
	e.state.FirstStartDay = traded[0].First
	confirmed := daySet{{First: traded[0].First, Last: traded[len(traded)-1].Last}}
	confirmed.removeAll(adopted.gaps[wire.Gap_NO_TRANSACTIONS])
	traded.removeAll(adopted.gaps[wire.Gap_NO_TRANSACTIONS])
	e.state.TradedDays.addAll(traded)
	e.state.ConfirmedDays.addAll(confirmed)
}

// ReportSecondGateway lists as gaps the days for which, by an aggregator's report, a fenced gateway holds sales.
func (g *Gateway) ReportSecondGateway(conflict *wire.Conflict) error {
	_, err := g.updateState(func(e *engine) error {
		if !proto.Equal(conflict, e.draft.adoptedConflict) {
			e.draft.gaps[wire.Gap_SECOND_GATEWAY].add(cell.Day(conflict.First), cell.Day(conflict.Last))
			e.draft.adoptedConflict = proto.CloneOf(conflict)
		}
		return nil
	})
	return err
}

// ClearGaps is the operator's statement that the days first to last are as complete as they will get. It removes
// their gaps, of every reason, and their rejected transactions.
func (g *Gateway) ClearGaps(first, last cell.Day) (uint64, error) {
	return g.updateState(func(e *engine) error {
		e.clearGaps(cell.DayRange{First: first, Last: last})
		e.listLateDays()
		return nil
	})
}

// ClearListedGaps is ClearGaps for an aggregator, which sees every version. It clears only the days that the current
// version lists as gaps. It lists them all as withheld until the next run, so that the new version does not show
// whether a late sale has arrived since the last one.
func (g *Gateway) ClearListedGaps(days *wire.DayRange) error {
	_, err := g.updateState(func(e *engine) error {
		for _, gap := range e.summary.Gaps {
			first, last := cell.Day(max(days.First, gap.First)), cell.Day(min(days.Last, gap.Last))
			if first <= last {
				e.clearGaps(cell.DayRange{First: first, Last: last})
				e.draft.withholding.add(first, last)
			}
		}
		return nil
	})
	return err
}

func (e *engine) clearGaps(days cell.DayRange) {
	for reason := range e.draft.gaps {
		e.draft.gaps[reason].remove(days.First, days.Last)
	}
	e.rejected.clearDays(days)
	// The statement cannot cover a till outage that is still to come.
	if lastConfirmed := min(days.Last, e.getDay(e.clock.now.Unix())); days.First <= lastConfirmed {
		e.state.ConfirmedDays.add(days.First, lastConfirmed)
	}
	maps.DeleteFunc(e.state.ControlTotals, func(day cell.Day, _ ControlTotals) bool { return days.Contains(day) })
	if held := e.state.Quarantine; held != nil {
		maps.DeleteFunc(held.ReplayCutoffs, func(day cell.Day, _ int64) bool { return days.Contains(day) })
	}
	e.needsCheckpoint = true
	e.logger.Info("operator cleared gaps", "from", days.First, "to", days.Last)
}
