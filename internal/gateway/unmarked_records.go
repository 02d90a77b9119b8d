package gateway

// State version 8 did not mark the origins of its records. Only some series of ids can be an import's or a watcher's,
// or each store would have flags for one correction window after the upgrade. Most tills' ids are letters and a
// number, so such a series is a till's once a till continues it. Two sources can share any other series by chance.

import (
	"cmp"
	"math"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/link"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
	"github.com/storesum/storesum/internal/txlog"
)

const (
	decimalDigits = "0123456789"
	// datedSeriesSuffix follows the lane in the name of a series of dated ids.
	datedSeriesSuffix = "-YYYYMMDD-"
)

// idSpelling is equal for the ids of one series.
type idSpelling struct {
	// series is the lane and datedSeriesSuffix, or the text before the number of an undated id.
	series string
	// isNumbered is false for an id of no series, such as a UUID. isDerivable is set if a mapping spells it the same.
	isNumbered, isDerivable bool
}

func getIDSpelling(id string) idSpelling {
	id = cmp.Or(mapping.GetBaseID(id), id)
	key := receipt.ParseID(id)
	series := strings.TrimRight(key.Number, decimalDigits)
	if key.Date != "" {
		series = key.Lane + datedSeriesSuffix
	} else if series == key.Number || strings.ContainsAny(series, decimalDigits) {
		return idSpelling{}
	}
	return idSpelling{series, true, key.FormatID() == id}
}

func isDatedSeries(series string) bool { return strings.HasSuffix(series, datedSeriesSuffix) }

// isLetteredSeries is false for dated ids and plain numbers, which are what most imports have.
func isLetteredSeries(series string) bool {
	return !isDatedSeries(series) && strings.TrimPrefix(series, "#") != ""
}

// hasDerivedForm reports whether the id is spelled as a mapping spells a dated id or a plain number.
func (s idSpelling) hasDerivedForm() bool { return s.isDerivable && !isLetteredSeries(s.series) }

// isOfSeries reports whether the id is of series, or with ignoresLane of the same series of another lane.
func (s idSpelling) isOfSeries(series string, ignoresLane bool) bool {
	return s.isNumbered && (s.series == series || ignoresLane && isDatedSeries(s.series) && isDatedSeries(series))
}

// unmarkedSeries describes the derivable ids of one series.
type unmarkedSeries struct {
	// ImportableDays were unverified and have a late one, or had control totals and mostly late ones.
	ImportableDays daySet `json:"importable_days,omitempty"`
	// WatchableDays have no other id of the series, which is dated.
	WatchableDays daySet `json:"watchable_days,omitempty"`
	// IsContinued is set once a till has sent an id of the series, which is lettered. Before the upgrade, a day of
	// mostly timely ids shows that.
	IsContinued bool `json:"is_continued,omitempty"`
}

// unmarkedRecords describes the log of state version 8.
type unmarkedRecords struct {
	LogEnd txlog.Position `json:"log_end"`
	// LastRejection is the last sequence of its rejected list.
	LastRejection int64 `json:"last_rejection,omitempty"`
	// Series has, by idSpelling.series, those that have a day.
	Series map[string]*unmarkedSeries `json:"series,omitempty"`
}

// hasArrivedLate reports whether r arrived later than a till posts: at once, to within the error of its clock.
func hasArrivedLate(r *link.Record) bool {
	return r.ReceivedAt.Sub(time.Unix(r.Time, 0)) > link.MaxVoidLead
}

// mayBeImported reports whether an import can have written r, an unmarked record of day.
func (u *unmarkedRecords) mayBeImported(r *link.Record, day cell.Day) bool {
	if len(u.Series) == 0 || !hasArrivedLate(r) {
		return false
	}
	spelling := getIDSpelling(r.ID)
	series := u.Series[spelling.series]
	return spelling.isDerivable && series != nil && series.ImportableDays.contains(day)
}

// noteTillID follows a till's transaction with id, new or repeated, and reports whether it has changed u.
func (u *unmarkedRecords) noteTillID(id string) bool {
	if len(u.Series) == 0 {
		return false
	}
	spelling := getIDSpelling(id)
	series := u.Series[spelling.series]
	if !isLetteredSeries(spelling.series) || series == nil || series.IsContinued {
		return false
	}
	series.IsContinued = true
	return true
}

// selectDays returns the days of the series that may not be of the source of refund, and in which the id that it names
// would not have been found. Only a till's refund shows which lanes its source has. A watcher may have had them all.
func (u *unmarkedRecords) selectDays(refund refundSource) (days daySet) {
	if refund.origin == originWatcher {
		return nil
	}
	isTills, named := refund.origin == originTill, refund.named
	mayBeTills := isTills || refund.origin == originUnmarked && !named.hasDerivedForm()
	for name, series := range u.Series {
		isOwn := refund.own.isDerivable && refund.own.isOfSeries(name, !isTills) ||
			series.IsContinued && refund.origin != originImport
		isNamed := named.isOfSeries(name, !isTills)
		if mayBeTills && !isLetteredSeries(name) || isNamed && !named.isDerivable || !isNamed && !isOwn {
			days.addAll(series.ImportableDays)
		}
		if !isOwn && (!named.isDerivable || !named.isOfSeries(name, true)) {
			days.addAll(series.WatchableDays)
		}
	}
	return days
}

func (u *unmarkedRecords) forgetDay(day cell.Day) {
	for name, series := range u.Series {
		series.ImportableDays.remove(day, day)
		series.WatchableDays.remove(day, day)
		if len(series.ImportableDays)+len(series.WatchableDays) == 0 {
			delete(u.Series, name)
		}
	}
}

// upgradeOrigins notes the records of a log without marks.
func (e *engine) upgradeOrigins() error {
	positions := txlog.Range{Start: e.state.Log.Start, End: math.MaxInt64}
	series, err := e.classifyUnmarkedSeries(positions)
	if err != nil {
		return err
	}
	e.state.Unmarked = unmarkedRecords{LogEnd: e.log.GetEnd(), LastRejection: e.rejected.LastSequence, Series: series}
	return e.scanRecords(positions, func(r *link.Record) error {
		e.noteOrigin(r)
		return nil
	})
}

// classifyUnmarkedSeries returns unmarkedRecords.Series for the records at positions.
func (e *engine) classifyUnmarkedSeries(positions txlog.Range) (map[string]*unmarkedSeries, error) {
	type seriesDay struct {
		day cell.Day
		idSpelling
	}
	counts, lateCounts := map[seriesDay]int{}, map[seriesDay]int{}
	err := e.scanRecords(positions, func(r *link.Record) error {
		if !r.IsDerived() {
			key := seriesDay{e.getDay(r.Time), getIDSpelling(r.ID)}
			counts[key]++
			if hasArrivedLate(r) {
				lateCounts[key]++
			}
		}
		return nil
	})
	classified := map[string]*unmarkedSeries{}
	for key, count := range counts {
		_, hasTotals := e.state.ControlTotals[key.day]
		lateCount, isDated := lateCounts[key], isDatedSeries(key.series)
		// Some random ids are letters and a number too.
		isRandom := isLetteredSeries(key.series) && count <= lateCounts[seriesDay{day: key.day}]
		isImportable := hasTotals && 2*lateCount > count || lateCount > 0 && e.state.UnverifiedDays.contains(key.day)
		isWatchable := isDated && counts[seriesDay{key.day, idSpelling{series: key.series, isNumbered: true}}] == 0
		if !key.isDerivable || isRandom || !isImportable && !isWatchable {
			continue
		}
		series := cmp.Or(classified[key.series], &unmarkedSeries{})
		classified[key.series] = series
		if isImportable {
			series.ImportableDays.add(key.day, key.day)
		}
		if isWatchable {
			series.WatchableDays.add(key.day, key.day)
		}
	}
	for key, count := range counts { // An import is late, and only a dated series is taken for a watcher's.
		if series := classified[key.series]; series != nil && isLetteredSeries(key.series) {
			series.IsContinued = series.IsContinued || 2*lateCounts[key] < count
		}
	}
	return classified, err
}
