package gateway

// An outbox of 0.5.0 does not mark a watcher's lines. So its ids that a mapping spells the same, with a date, are a
// till's or a watcher's. They are a watcher's once a marked line has continued their series.

import (
	"github.com/storesum/storesum/internal/cell"
)

// maxOutboxSeriesCount bounds the series, whose lanes can be random. The days of further ones stay in doubt.
const maxOutboxSeriesCount = 1024

// isDatedDerivable reports whether the id is spelled as a mapping spells a dated id.
func (s idSpelling) isDatedDerivable() bool { return s.isDerivable && isDatedSeries(s.series) }

// noteOutboxID follows a transaction of day with id and origin.
func (u *unmarkedRecords) noteOutboxID(origin originSet, id string, day cell.Day) {
	switch {
	case origin == originWatcher && len(u.OutboxSeries) > 0:
		if spelling := getIDSpelling(id); spelling.isDatedDerivable() {
			delete(u.OutboxSeries, spelling.series)
		}
	case origin == originOldOutbox:
		series := getIDSpelling(id).series
		if u.OutboxSeries == nil {
			u.OutboxSeries = map[string]daySet{}
		} else if u.OutboxSeries[series] == nil && len(u.OutboxSeries) >= maxOutboxSeriesCount {
			series = ""
		}
		days := u.OutboxSeries[series]
		days.add(day, day)
		u.OutboxSeries[series] = days
	}
}

// mayHaveOutboxOriginal reports whether the records of originOldOutbox on day can be of another source than refund.
func (u *unmarkedRecords) mayHaveOutboxOriginal(day cell.Day, refund refundSource) bool {
	isWatched := true
	for _, days := range u.OutboxSeries {
		isWatched = isWatched && !days.contains(day)
	}
	switch refund.origin {
	case originWatcher:
		return !isWatched
	case originTill: // A till whose ids have dates can have such ids too, from the number at which its zeros end.
		hasDatedIDs := isDatedSeries(refund.own.series) || isDatedSeries(refund.named.series)
		return !refund.own.isDatedDerivable() && (isWatched || !hasDatedIDs)
	}
	return refund.origin == originImport
}

func (u *unmarkedRecords) forgetOutboxDay(day cell.Day) {
	for series, days := range u.OutboxSeries {
		days.remove(day, day)
		u.OutboxSeries[series] = days
		if len(days) == 0 {
			delete(u.OutboxSeries, series)
		}
	}
}
