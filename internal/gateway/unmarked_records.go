package gateway

// State version 8 did not mark the origins of its records. Only some series of ids can be an import's or a watcher's,
// or each store would have flags for one correction window after the upgrade. Most tills' ids are letters and a
// number, so a day of such a series is a till's once a till repeats or continues its numbers. Two sources can share any
// other series by chance.

import (
	"cmp"
	"math"
	"strconv"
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
	// maxNumberStep allows for the receipts that take a number and are not sent.
	maxNumberStep = 100
	// maskedDate makes the numbers of all days comparable, and keeps them apart from those without a date.
	maskedDate = "90000000"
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
	// ContinuedDays are a till's, and LateNumbers has the late ids of each other importable day. Only a lettered series
	// has either.
	ContinuedDays daySet                   `json:"continued_days,omitempty"`
	LateNumbers   map[cell.Day]numberRange `json:"late_numbers,omitempty"`
}

// numberRange has the least and the greatest number of some ids of one series.
type numberRange struct {
	First uint64 `json:"first"`
	Last  uint64 `json:"last"`
}

// getLastNumber returns the last digits of id without leading zeros.
func getLastNumber(id string) string {
	prefix := id[:strings.LastIndexAny(id, decimalDigits)+1]
	return strings.TrimLeft(prefix[len(strings.TrimRight(prefix, decimalDigits)):], "0")
}

// parseIDNumber returns the number in the id of a transaction of day, with maskedDate for its date, which is at most
// one day away. It fails for a number of over 63 bits.
func parseIDNumber(id string, day cell.Day) (_ numberRange, isValid bool) {
	id = cmp.Or(mapping.GetBaseID(id), id)
	for date := day - 1; date <= day+1 && len(getLastNumber(id)) > len(maskedDate); date++ {
		for _, layout := range idDateLayouts {
			id = strings.Replace(id, date.Time().Format(layout), maskedDate, 1)
		}
	}
	number, err := strconv.ParseUint("0"+getLastNumber(id), 10, 63)
	return numberRange{number, number}, err == nil
}

// addTillNumbers marks the days that numbers repeat or continue, and so the days that those do. It reports whether
// there was one.
func (s *unmarkedSeries) addTillNumbers(numbers numberRange) (isChanged bool) {
	for day, late := range s.LateNumbers {
		if late.First <= numbers.Last && numbers.First <= late.Last+maxNumberStep {
			delete(s.LateNumbers, day)
			s.ContinuedDays.add(day, day)
			s.addTillNumbers(late)
			isChanged = true
		}
	}
	return isChanged
}

// unmarkedRecords describes the log of state version 8.
type unmarkedRecords struct {
	LogEnd txlog.Position `json:"log_end"`
	// LastRejection is the last sequence of its rejected list.
	LastRejection int64 `json:"last_rejection,omitempty"`
	// Series has, by idSpelling.series, those that have a day.
	Series map[string]*unmarkedSeries `json:"series,omitempty"`
	// OutboxSeries has, by series, the days of the later records of originOldOutbox that no watcher has continued.
	OutboxSeries map[string]daySet `json:"outbox_series,omitempty"`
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

// noteTillID follows a till's transaction of day with id, new or repeated, and reports whether it has changed u.
func (u *unmarkedRecords) noteTillID(id string, day cell.Day) bool {
	if len(u.Series) == 0 {
		return false
	}
	series := u.Series[getIDSpelling(id).series]
	if series == nil || len(series.LateNumbers) == 0 {
		return false
	}
	number, isValid := parseIDNumber(id, day)
	return isValid && series.addTillNumbers(number)
}

// selectDays returns the days of the series that may not be of the source of refund, and in which the id that it names
// would not have been found. Only a till's refund shows which lanes its source has. A watcher may have had them all.
func (u *unmarkedRecords) selectDays(refund refundSource) (days daySet) {
	if refund.origin == originWatcher {
		return nil
	}
	isTills, named := refund.origin&(originTill|originOldOutbox) != 0, refund.named
	mayBeTills := isTills || refund.origin == originUnmarked && !named.hasDerivedForm()
	for name, series := range u.Series {
		isOwn := refund.own.isDerivable && refund.own.isOfSeries(name, !isTills)
		isNamed := named.isOfSeries(name, !isTills)
		switch isForeign := !isNamed && !isOwn; {
		case isNamed && !named.isDerivable, isForeign && refund.origin == originImport:
			days.addAll(series.ImportableDays)
		case mayBeTills, isForeign:
			days.addAll(series.ImportableDays.subtract(series.ContinuedDays))
		}
		if !isOwn && (!named.isDerivable || !named.isOfSeries(name, true)) {
			days.addAll(series.WatchableDays)
		}
	}
	return days
}

func (u *unmarkedRecords) forgetDay(day cell.Day) {
	u.forgetOutboxDay(day)
	for name, series := range u.Series {
		series.ImportableDays.remove(day, day)
		series.WatchableDays.remove(day, day)
		series.ContinuedDays.remove(day, day)
		delete(series.LateNumbers, day)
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
	numbers := map[bool]map[seriesDay]numberRange{false: {}, true: {}} // By hasArrivedLate.
	err := e.scanRecords(positions, func(r *link.Record) error {
		if !r.IsDerived() {
			key := seriesDay{e.getDay(r.Time), getIDSpelling(r.ID)}
			counts[key]++
			if hasArrivedLate(r) {
				lateCounts[key]++
			}
			if number, isValid := parseIDNumber(r.ID, key.day); isValid && isLetteredSeries(key.series) {
				if known, isKnown := numbers[hasArrivedLate(r)][key]; isKnown {
					number = numberRange{min(known.First, number.First), max(known.Last, number.Last)}
				}
				numbers[hasArrivedLate(r)][key] = number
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
		series := cmp.Or(classified[key.series], &unmarkedSeries{LateNumbers: map[cell.Day]numberRange{}})
		classified[key.series] = series
		if isImportable {
			series.ImportableDays.add(key.day, key.day)
		}
		if late, hasNumbers := numbers[true][key]; hasNumbers && isImportable {
			series.LateNumbers[key.day] = late
		}
		if isWatchable {
			series.WatchableDays.add(key.day, key.day)
		}
	}
	for key, timely := range numbers[false] { // An import is late, and only a dated series is taken for a watcher's.
		if series := classified[key.series]; series != nil && 2*lateCounts[key] < counts[key] {
			series.addTillNumbers(timely)
		}
	}
	return classified, err
}
