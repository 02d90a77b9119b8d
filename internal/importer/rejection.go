package importer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	codeInvalid, codeConflict, codeReported = "invalid", "conflict", "reported"
	// maxFutureTime is how far a gateway lets a till's clock run ahead of its own.
	maxFutureTime = 24 * time.Hour
)

// rejectedRecord is a receipt or row that the importer itself rejects. The gateway lists its days as gaps.
type rejectedRecord struct {
	Rejection
	source *source
	// reportID is the id under which the gateway lists it.
	reportID string
	// time is that of its first row, and duration the span of its rows.
	time     time.Time
	duration time.Duration
	// days holds the business day of each readable time. Without one, date is its date in the file, or 0.
	days []cell.Day
	date cell.Day
	// originalIDs holds the receipts that it voids or returns.
	originalIDs []string
	// isOutsideTotals is set if its own day's totals need not show its effect on the days of its originals.
	isOutsideTotals bool
	// recordedDay is the business day of the recorded receipt in a conflict, or 0.
	recordedDay cell.Day
}

// buildRecord returns the rejection of e, a receipt or a row. Whatever is unreadable of e is zero.
func (e *entry) buildRecord(code, message string) rejectedRecord {
	r := rejectedRecord{
		Rejection: e.buildRejection(code, message), source: e.source, reportID: formatReportID(e.hashIdentity()),
		time: e.time, duration: e.duration, originalIDs: e.originalIDs, isOutsideTotals: e.canBeVoid,
	}
	if e.time.IsZero() {
		if date, hasDate := parseID(e.id).getDay(); hasDate {
			r.date = date
		}
		return r
	}
	r.days = []cell.Day{e.getDay()}
	for _, unixTime := range slices.Sorted(slices.Values(e.rowTimes)) {
		r.days = append(r.days, e.source.getBusinessDay(time.Unix(unixTime, 0)))
	}
	r.days = slices.Compact(r.days)
	return r
}

// isValidDay reports whether the gateway can have a sale or a gap on day.
func (s *settings) isValidDay(day cell.Day) bool {
	return day > 0 && day <= cell.MaxDay && (s.store.Opened == nil || day >= *s.store.Opened)
}

// rejectImplausibleDates rejects the receipts of a till whose clock was reset or runs ahead. Days after now are
// implausible if isClockTrusted is set.
func (i *Import) rejectImplausibleDates(now time.Time, isClockTrusted bool) {
	counts, lastDay := map[cell.Day]int{}, i.getBusinessDay(now.Add(maxFutureTime))
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		counts[e.getDay()]++
	}
	for _, r := range i.rejections {
		for _, day := range r.days {
			counts[day]++
		}
	}
	maps.DeleteFunc(counts, func(day cell.Day, _ int) bool {
		return !i.isValidDay(day) || isClockTrusted && day > lastDay
	})
	i.plausibleDays = findPlausiblePeriod(counts, lastDay)
	isImplausible := func(e *entry) bool { return !i.plausibleDays.Contains(e.getDay()) }
	for _, e := range selectEntries(i.entries, isImplausible) {
		i.rejections = append(i.rejections, e.buildRecord(codeInvalid, fmt.Sprintf(
			"time %s is in the future or over a year from the import's other days; check date_order, the till's clock "+
				"and the gateway's, or import that period by itself", e.time.Format(time.RFC3339))))
	}
	i.entries = slices.DeleteFunc(i.entries, isImplausible)
	for _, s := range i.sources {
		s.entries = slices.DeleteFunc(s.entries, isImplausible)
	}
}

// findPlausiblePeriod divides days, which have counts receipts, at pauses of over a year. It returns the last period
// that has begun by lastDay, since a reset clock is in the past, unless its receipts are rare beside another period's.
func findPlausiblePeriod(counts map[cell.Day]int, lastDay cell.Day) cell.DayRange {
	plausible, period, count, maxCount := cell.DayRange{First: 1}, cell.DayRange{}, 0, 0
	for index, day := range slices.Sorted(maps.Keys(counts)) {
		if index == 0 || day-period.Last > daysPerYear && day <= lastDay {
			period.First, count = day, 0
		} else if day-period.Last > daysPerYear {
			break
		}
		period.Last, count = day, count+counts[day]
		maxCount = max(maxCount, count)
		if count*rareRowRatio > maxCount {
			plausible = period
		}
	}
	return plausible
}

// newNeighborLister returns a function that lists the days of the records around some lines of s. If the file is not in
// the order of days it lists them all, and if it has none, the import's days and today. At an end of the file, a row
// without a date can also be of the next day beyond.
func (i *Import) newNeighborLister(s *source, today cell.Day) func(lines []int, hasDate bool) []cell.Day {
	daysByLine := map[int]cell.Day{}
	for _, e := range s.entries {
		daysByLine[e.fileLines[0]] = e.getDay()
	}
	for _, r := range s.rejections {
		if r.days != nil && i.plausibleDays.Contains(r.days[0]) {
			daysByLine[r.Lines[0]] = r.days[0]
		}
	}
	datedLines := slices.Sorted(maps.Keys(daysByLine))
	allDays := slices.Compact(slices.Sorted(maps.Values(daysByLine)))
	isInOrder := slices.IsSortedFunc(datedLines, func(a, b int) int { return int(daysByLine[a] - daysByLine[b]) }) ||
		slices.IsSortedFunc(datedLines, func(a, b int) int { return int(daysByLine[b] - daysByLine[a]) })
	if allDays == nil {
		allDays, isInOrder = append(slices.Collect(maps.Keys(countPartsByDay(i.entries))), today), false
	}
	return func(lines []int, hasDate bool) (days []cell.Day) {
		if !isInOrder {
			return allDays
		}
		start, _ := slices.BinarySearch(datedLines, lines[0])
		end, _ := slices.BinarySearch(datedLines, lines[len(lines)-1]+1)
		previous, next := daysByLine[datedLines[max(start-1, 0)]], daysByLine[datedLines[min(end, len(datedLines)-1)]]
		for day := min(previous, next); day <= max(previous, next); day++ {
			days = append(days, day)
		}
		step := cell.Day(1)
		if len(s.entries) > 0 && s.entries[len(s.entries)-1].time.Before(s.entries[0].time) {
			step = -1
		}
		if start == 0 && !hasDate {
			days = append(days, min(previous-step, today))
		}
		if end == len(datedLines) && !hasDate {
			days = append(days, min(next+step, today))
		}
		return days
	}
}

// newDayLister returns a function that lists the valid days that a rejection states and, if one of its times is
// unusable, those of the records around it.
func (i *Import) newDayLister(today cell.Day) func(*rejectedRecord) []cell.Day {
	neighborListers := map[*source]func([]int, bool) []cell.Day{}
	return func(r *rejectedRecord) []cell.Day {
		days := slices.DeleteFunc(append(slices.Clip(r.days), r.date), func(day cell.Day) bool {
			// No totals would ever end the gap of a date that a wrong clock gave, and no such day has live sales.
			return !i.plausibleDays.Contains(day) && (day > today || today-day > daysPerYear)
		})
		if r.days == nil || !i.plausibleDays.Contains(r.days[0]) || !i.plausibleDays.Contains(r.days[len(r.days)-1]) {
			if neighborListers[r.source] == nil {
				neighborListers[r.source] = i.newNeighborLister(r.source, today)
			}
			days = append(days, neighborListers[r.source](r.Lines, len(days) > 0)...)
		}
		return slices.DeleteFunc(append(days, r.recordedDay), func(day cell.Day) bool { return !i.isValidDay(day) })
	}
}
