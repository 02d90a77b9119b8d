package gateway

// An id proves identity only among the ids of one origin. So a day whose records have several origins can have one
// receipt twice, and a refund can name its sale by an id of another origin. See journal/decisions/derived-ids.md.

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/txlog"
)

// originSet says what has chosen an id, or the ids of a day.
type originSet uint8

const (
	originTill originSet = 1 << iota
	originImport
	originWatcher
	// The next two are those of a record that a gateway or an outbox of 0.5.0 has saved, and that need not be a till's.
	// One of originUnknownImport can be an import's.
	originUnknown
	originUnknownImport

	anyImport  = originImport | originUnknownImport
	anyUnknown = originUnknown | originUnknownImport
)

// getOtherOrigins returns the origins that may have given another id to the original of a refund of origin.
func getOtherOrigins(origin originSet) originSet { return ^origin | anyUnknown }

// recordSpan has the log positions of the first and the last of some records, and their latest time in Unix seconds.
// It is zero without records.
type recordSpan struct {
	First      txlog.Position `json:"first"`
	Last       txlog.Position `json:"last"`
	LatestTime int64          `json:"latest_time"`
	// index is nil until listIndexedCopies needs it.
	index map[amountsKey][]txlog.Position
}

// addRecord extends s by r, which it may already have, and discards the index.
func (s *recordSpan) addRecord(r *link.Record) {
	position := txlog.Position(r.Sequence) - 1
	if s.LatestTime == 0 {
		s.First = position
	}
	*s = recordSpan{First: min(s.First, position), Last: max(s.Last, position), LatestTime: max(s.LatestTime, r.Time)}
}

// dayOrigins describes the records that are dated on one day.
type dayOrigins struct {
	Origins originSet `json:"origins"`
	// WindowDays is the longest correction window under which one of them arrived.
	WindowDays int `json:"window_days"`
	recordSpan
	// Imported and Watched are the spans of the transactions of anyImport and of originWatcher.
	Imported recordSpan `json:"imported,omitzero"`
	Watched  recordSpan `json:"watched,omitzero"`
	// These are the results of scans up to Last, or nil.
	unlinkedRefunds *[]unlinkedRefund
	dateSchemes     dateSchemes
}

// getSpan returns the span of the transactions of origin, or nil if it has none of its own.
func (d *dayOrigins) getSpan(origin originSet) *recordSpan {
	switch {
	case origin&anyImport != 0:
		return &d.Imported
	case origin == originWatcher:
		return &d.Watched
	}
	return nil
}

// getOrigin returns the origin of r, which is not derived.
func (e *engine) getOrigin(r *link.Record) originSet {
	switch {
	case r.HasDerivedID:
		return originImport
	case r.IsWatched:
		return originWatcher
	case txlog.Position(r.Sequence) <= e.state.Unmarked.LogEnd:
		return e.state.Unmarked.getOrigin(e.getDay(r.Time), r.ReceivedAt.Sub(time.Unix(r.Time, 0)))
	case r.IsFromOldOutbox:
		return originUnknown
	}
	return originTill
}

// noteOrigin is the part of applyRecord that keeps state.Origins. A record may be noted twice.
func (e *engine) noteOrigin(r *link.Record) {
	if e.state.Origins == nil {
		e.state.Origins = map[cell.Day]dayOrigins{}
	}
	day := e.getDay(r.Time)
	noted := e.state.Origins[day]
	noted.addRecord(r)
	noted.unlinkedRefunds, noted.dateSchemes = nil, nil
	// A start can bring a shorter window, and applies the records that follow the checkpoint again.
	noted.WindowDays = max(noted.WindowDays, e.catalog.CorrectionWindowDays, e.state.WindowDays)
	if !r.IsDerived() {
		origin := e.getOrigin(r)
		noted.Origins, e.state.AllOrigins = noted.Origins|origin, e.state.AllOrigins|origin
		if span := noted.getSpan(origin); span != nil {
			span.addRecord(r)
		}
		if origin&anyImport != 0 {
			e.state.LatestImportedTime = max(e.state.LatestImportedTime, r.Time)
		}
	}
	e.state.Origins[day] = noted
}

// scanDay visits the retained transactions within span that are dated on day. isWhole is false if the scan has ended
// earlier, because the last of them share the current commit.
func (e *engine) scanDay(day cell.Day, span recordSpan, visit func(*link.Record) error) (isWhole bool, _ error) {
	errScanEnded := errors.New("the day has no later record")
	positions := txlog.Range{Start: max(span.First, e.state.Log.Start), End: math.MaxInt64}
	err := e.scanRecords(positions, func(r *link.Record) error {
		if !r.IsDerived() && e.getDay(r.Time) == day {
			if err := visit(r); err != nil {
				return err
			}
		}
		if txlog.Position(r.Sequence) > span.Last {
			return errScanEnded
		}
		return nil
	})
	if errors.Is(err, errScanEnded) {
		return true, nil
	}
	return err == nil && e.log.IsLost(span.Last), err
}

// selectOriginDays returns those of days that can have, under an id of another origin, the original of a refund of
// origin.
func (e *engine) selectOriginDays(days cell.DayRange, origin originSet) (selected daySet) {
	for day := days.First; day <= days.Last; day++ {
		if e.state.Origins[day].Origins&getOtherOrigins(origin) != 0 {
			selected.add(day, day)
		}
	}
	return selected
}

// getOriginalDays returns the days on which the original of a refund at unixTime can be, if its id has one of dates.
// That is a business date or a calendar date, whose first hours can be of the business day before. A till's can also
// be in UTC. Without dates, they are all of the longest window that applied to the refund's day.
func (e *engine) getOriginalDays(dates []cell.Day, unixTime int64, origin originSet) cell.DayRange {
	day := e.getDay(unixTime)
	days := cell.DayRange{First: e.getDay(unixTime - int64(e.getWindowDays(day))*cell.SecondsPerDay), Last: day}
	if len(dates) == 0 {
		return days
	}
	first, last := slices.Min(dates), slices.Max(dates)
	year, month, dayOfMonth := first.Time().Date()
	midnight := time.Date(year, month, dayOfMonth, 0, 0, 0, 0, e.store.Calendar.GetLocation(first))
	dated := cell.DayRange{First: e.getDay(midnight.Unix()), Last: last}
	if origin&(originTill|anyUnknown) != 0 {
		dated.First = min(dated.First, e.getDay(first.Time().Unix()))
		dated.Last = max(dated.Last, e.getDay(last.Time().Unix()+cell.SecondsPerDay-1))
	}
	return cell.DayRange{First: max(days.First, dated.First), Last: min(days.Last, dated.Last)}
}

// getWindowDays returns the longest correction window that has applied to the refunds of day.
func (e *engine) getWindowDays(day cell.Day) int {
	return max(e.catalog.CorrectionWindowDays, e.state.Origins[day].WindowDays)
}

// checkOrigins follows the fold of each release. It also forgets the indexes, which only a backlog needs, and the days
// whose records are deleted, once no unchecked refund can have its original on them.
func (e *engine) checkOrigins() error {
	firstNeededDay := cell.MaxDay
	for day, noted := range e.state.Origins {
		if noted.Last < e.state.Log.Start {
			continue
		}
		noted.Imported.index, noted.Watched.index = nil, nil
		e.state.Origins[day] = noted
		if err := e.checkUnlinkedRefunds(day); err != nil {
			return err
		}
		if day >= e.getDay(e.builder.releasedThrough) {
			firstNeededDay = min(firstNeededDay, day-cell.Day(noted.WindowDays)-1)
		}
	}
	for day, noted := range e.state.Origins {
		if noted.Last < e.state.Log.Start && day < firstNeededDay {
			delete(e.state.Origins, day)
			e.state.Unmarked.ImportableDays.remove(day, day)
		}
	}
	return nil
}
