package sums

import "github.com/storesum/storesum/internal/cell"

// Retention expires store-days, and a shard's day can have both kinds: after a store has sent old days, or after
// hourly_retention_days was raised. No answer may depend on a store that the query does not select, because the
// caller's token may not permit it.

// FindExpiredDay returns the last of days on which the hourly detail of one of stores has expired.
func (s *Snapshot) FindExpiredDay(days cell.DayRange, stores Bitmap) (day cell.Day, found bool, err error) {
	for last := days.Last; last >= days.First; last = day - 1 {
		day, found = s.Cells.FindExpiredDay(days.First, last)
		if !found {
			break
		}
		expired, err := s.findExpiredStores(day, stores)
		if !expired.isEmpty() || err != nil {
			return day, err == nil, err
		}
	}
	return 0, false, nil
}

// hasExpiredStores reports whether the shard's sums by slot are incomplete for day.
func (s *Snapshot) hasExpiredStores(day cell.Day) bool {
	_, found := s.Cells.FindExpiredDay(day, day)
	return found
}

// findExpiredStores returns those of stores whose hourly detail of day has expired.
func (s *Snapshot) findExpiredStores(day cell.Day, stores Bitmap) (expired Bitmap, err error) {
	if !s.hasExpiredStores(day) {
		return nil, nil
	}
	for store := range stores.IterateStores {
		isExpired, err := s.Cells.IsExpired(store, day)
		if err != nil {
			return nil, err
		}
		if isExpired {
			expired.Add(store)
		}
	}
	return expired, nil
}

// RetentionClockMargin is added to the time up to which stores have released, for CopyWithRetention. That time trails
// a node's clock by up to 75 minutes. The rest allows for the other replicas' clocks.
const RetentionClockMargin = 2 * cell.SecondsPerHour

// FindFirstHourlyDay returns the first day whose hours no replica has expired at the Unix time now, as in the merge
// policy of storage. retentionDays is Schema.HourlyRetentionDays.
func FindFirstHourlyDay(retentionDays cell.Day, now int64) cell.Day {
	if retentionDays == 0 {
		return 0
	}
	return max(0, convertToDay(now)-1-retentionDays)
}

// CopyAtTimes applies the times of a querypb.Spec, which may be 0.
func (s *Snapshot) CopyAtTimes(chainTime, overdueThrough int64) *Snapshot {
	if chainTime != 0 {
		s = s.CopyAtTime(chainTime)
	}
	return s.CopyWithRetention(overdueThrough + RetentionClockMargin)
}

// CopyWithRetention returns the snapshot in which no comparison uses hours that some replica may have expired at the
// Unix time now. Each replica expires them at its own checkpoint, so what this one still has must not decide.
func (s *Snapshot) CopyWithRetention(now int64) *Snapshot {
	firstHourlyDay := FindFirstHourlyDay(s.Schema.HourlyRetentionDays, now)
	if firstHourlyDay == 0 {
		return s
	}
	if last := s.derived.withRetention.Load(); last != nil && last.firstHourlyDay == firstHourlyDay {
		return last
	}
	result := *s
	result.firstHourlyDay = firstHourlyDay
	for index := 0; s.prepared != nil && index < len(s.prepared.hourlyPairs); index++ {
		if pair := s.prepared.hourlyPairs[index]; pair[0] < firstHourlyDay {
			result.preparedEnd = min(result.preparedEnd, pair[1])
		}
	}
	result.finishChanges(result.preparedEnd)
	s.derived.withRetention.Store(&result)
	return &result
}
