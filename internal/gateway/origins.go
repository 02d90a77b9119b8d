package gateway

// An id proves identity only among the ids of one origin. So a day whose records have several origins can have one
// receipt twice, and a refund can name its sale by an id of another origin. See journal/decisions/derived-ids.md.

import (
	"cmp"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/txlog"
)

// originSet says what has chosen an id, or the ids of a day.
type originSet uint8

const (
	originTill originSet = 1 << iota
	originImport
	originWatcher
	// State version 8 marked no record. Its originUnmarked ones are a till's or a watcher's, and the others may be
	// an import's.
	originUnmarked
	originUnmarkedImport
	// originUnmarkedWatcher accompanies originUnmarked on a day that has a lane with a watcher's spelling of ids.
	originUnmarkedWatcher
)

// getOthers returns the origins that may have given another id to the original of a refund of origin o, which has id
// and names originalID. Only the spelling of these ids separates it from unmarked records, or each store would have
// flags for one correction window after the upgrade.
func (o originSet) getOthers(id, originalID string) originSet {
	others := map[originSet]originSet{
		originTill:     originImport | originWatcher | originUnmarkedImport,
		originImport:   originTill | originWatcher | originUnmarked,
		originWatcher:  originTill | originImport,
		originUnmarked: originImport,
	}[o]
	if o&(originTill|originUnmarked) != 0 && !hasDerivedForm(originalID) {
		others |= originUnmarkedImport
		if !hasDerivedForm(id) {
			others |= originUnmarkedWatcher
		}
	}
	return others
}

// dayOrigins describes the records that are dated on one day.
type dayOrigins struct {
	Origins originSet `json:"origins"`
	// First and Last are the log positions of the first and last record.
	First txlog.Position `json:"first"`
	Last  txlog.Position `json:"last"`
	// These are the results of scans up to Last, or nil.
	unlinkedRefunds *[]unlinkedRefund
	copyCount       *int
}

// unmarkedRecords describes the log of state version 8.
type unmarkedRecords struct {
	LogEnd txlog.Position `json:"log_end"`
	// LastRejection is the last sequence of its rejected list.
	LastRejection int64 `json:"last_rejection,omitempty"`
	// ImportableDays were unverified, or had control totals and mostly late records among those of one derived form.
	ImportableDays daySet `json:"importable_days,omitempty"`
	// WatchableDays have a lane whose ids are all dated and of the derived form.
	WatchableDays daySet `json:"watchable_days,omitempty"`
}

// getOrigin returns the origin of r, which is not derived.
func (e *engine) getOrigin(r *link.Record) originSet {
	switch unmarked := &e.state.Unmarked; {
	case r.HasDerivedID:
		return originImport
	case r.IsWatched:
		return originWatcher
	case txlog.Position(r.Sequence) > unmarked.LogEnd:
		return originTill
	case hasArrivedLate(r) && unmarked.ImportableDays.contains(e.getDay(r.Time)) && hasDerivedForm(r.ID):
		return originUnmarkedImport
	}
	return originUnmarked
}

// hasArrivedLate reports whether r arrived later than a till posts: at once, to within the error of its clock.
func hasArrivedLate(r *link.Record) bool {
	return r.ReceivedAt.Sub(time.Unix(r.Time, 0)) > link.MaxVoidLead
}

// hasDerivedForm reports whether id is spelled as an import spells a dated id or a plain receipt number. Most tills'
// ids would pass for any other receipt number.
func hasDerivedForm(id string) bool {
	id = cmp.Or(mapping.GetBaseID(id), id)
	key := receipt.ParseID(id)
	return key.FormatID() == id && (key.Date != "" || mapping.IsDigits(strings.TrimPrefix(id, "#")))
}

// noteOrigin is the part of applyRecord that keeps state.Origins and state.DerivedDays. A record may be noted twice.
func (e *engine) noteOrigin(r *link.Record) {
	if e.state.Origins == nil {
		e.state.Origins = map[cell.Day]dayOrigins{}
	}
	day, position := e.getDay(r.Time), txlog.Position(r.Sequence)-1
	noted, isNoted := e.state.Origins[day]
	if !isNoted {
		noted.First = position
	}
	if !r.IsDerived() {
		origin := e.getOrigin(r)
		if origin == originUnmarked && e.state.Unmarked.WatchableDays.contains(day) {
			origin |= originUnmarkedWatcher
		}
		noted.Origins |= origin
	}
	e.state.Origins[day] = dayOrigins{
		Origins: noted.Origins, First: min(noted.First, position), Last: max(noted.Last, position),
	}
	e.noteDerivedID(r)
}

// upgradeOrigins notes the records of a log without marks.
func (e *engine) upgradeOrigins() error {
	e.state.Unmarked = unmarkedRecords{LogEnd: e.log.GetEnd(), LastRejection: e.rejected.LastSequence}
	positions := txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}
	if err := e.classifyUnmarkedDays(positions); err != nil {
		return err
	}
	return e.scanRecords(positions, func(r *link.Record) error {
		e.noteOrigin(r)
		return nil
	})
}

// classifyUnmarkedDays sets the ImportableDays and WatchableDays of state.Unmarked from the records at positions.
func (e *engine) classifyUnmarkedDays(positions txlog.Range) error {
	type idSeries struct {
		day     cell.Day
		lane    string
		hasDate bool
	}
	lateSurplus, hasOtherForm := map[idSeries]int{}, map[idSeries]bool{}
	err := e.scanRecords(positions, func(r *link.Record) error {
		if r.IsDerived() {
			return nil
		}
		key := receipt.ParseID(cmp.Or(mapping.GetBaseID(r.ID), r.ID))
		switch series := (idSeries{e.getDay(r.Time), key.Lane, key.Date != ""}); {
		case !hasDerivedForm(r.ID):
			hasOtherForm[series] = true
		case hasArrivedLate(r):
			lateSurplus[series]++
		default:
			lateSurplus[series]--
		}
		return nil
	})
	unmarked := &e.state.Unmarked
	unmarked.ImportableDays.addAll(e.state.UnverifiedDays)
	for series, surplus := range lateSurplus {
		if _, hasTotals := e.state.ControlTotals[series.day]; hasTotals && surplus > 0 {
			unmarked.ImportableDays.add(series.day, series.day)
		}
		if series.hasDate && !hasOtherForm[series] {
			unmarked.WatchableDays.add(series.day, series.day)
		}
	}
	return err
}

// scanDay visits the retained transactions from position first to last that are dated on day. isWhole is false if the
// scan has ended earlier, because the last of them share the current commit.
func (e *engine) scanDay(
	day cell.Day, first, last txlog.Position, visit func(*link.Record) error,
) (isWhole bool, _ error) {
	errScanEnded := errors.New("the day has no later record")
	positions := txlog.Range{Start: max(first, e.state.Log.Start), End: math.MaxInt64}
	err := e.scanRecords(positions, func(r *link.Record) error {
		if !r.IsDerived() && e.getDay(r.Time) == day {
			if err := visit(r); err != nil {
				return err
			}
		}
		if txlog.Position(r.Sequence) > last {
			return errScanEnded
		}
		return nil
	})
	if errors.Is(err, errScanEnded) {
		return true, nil
	}
	return err == nil && e.log.IsLost(last), err
}

// selectOriginDays returns those of days that have a record of one of origins.
func (e *engine) selectOriginDays(days cell.DayRange, origins originSet) (selected daySet) {
	for day := days.First; day <= days.Last; day++ {
		if e.state.Origins[day].Origins&origins != 0 {
			selected.add(day, day)
		}
	}
	return selected
}

// getOriginalDays returns the days on which the original of a refund at unixTime can be. The date in originalID is a
// business date or a calendar date, whose first hours can be of the business day before. A till's can also be in UTC.
func (e *engine) getOriginalDays(originalID string, unixTime int64, origin originSet) cell.DayRange {
	days := e.extendToUnlinkedDays(cell.DayRange{First: e.getFirstRevisableDay(unixTime), Last: e.getDay(unixTime)})
	date, hasDate := receipt.ParseID(originalID).GetDay()
	if !hasDate { // Digits elsewhere in an id can be a year and a receipt number.
		return days
	}
	year, month, dayOfMonth := date.Time().Date()
	midnight := time.Date(year, month, dayOfMonth, 0, 0, 0, 0, e.store.Calendar.GetLocation(date))
	dated := cell.DayRange{First: e.getDay(midnight.Unix()), Last: date}
	if origin&(originTill|originUnmarked) != 0 {
		start := date.Time().Unix()
		dated = cell.DayRange{
			First: min(dated.First, e.getDay(start)), Last: max(dated.Last, e.getDay(start+24*cell.SecondsPerHour-1)),
		}
	}
	return cell.DayRange{First: max(days.First, dated.First), Last: min(days.Last, dated.Last)}
}

// checkOrigins follows the fold of each release. It also forgets the days whose records are deleted.
func (e *engine) checkOrigins() error {
	for day, noted := range e.state.Origins {
		if noted.Last < e.state.Log.Start {
			delete(e.state.Origins, day)
		} else if err := errors.Join(e.checkUnlinkedRefunds(day), e.checkWatchedCopies(day)); err != nil {
			return err
		}
	}
	return nil
}
