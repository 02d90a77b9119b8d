package importer

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/importer/csvfile"
	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/importer/receipt"
)

// rejectImplausibleDates rejects the receipts of a till whose clock was reset or runs ahead. Days after now are
// implausible if isClockTrusted is set.
func (i *Import) rejectImplausibleDates(now time.Time, isClockTrusted bool) {
	counts, lastDay := map[cell.Day]int{}, i.GetBusinessDay(now.Add(receipt.MaxFutureTime))
	for _, e := range slices.Concat(i.entries, i.emptyEntries) {
		counts[e.GetDay()]++
	}
	for _, r := range i.rejections {
		for _, day := range r.Days {
			counts[day]++
		}
	}
	maps.DeleteFunc(counts, func(day cell.Day, _ int) bool {
		return !i.IsValidDay(day) || isClockTrusted && day > lastDay
	})
	i.plausibleDays = findPlausiblePeriod(counts, lastDay)
	isImplausible := func(e *receipt.Entry) bool { return !i.plausibleDays.Contains(e.GetDay()) }
	for _, e := range selectEntries(i.entries, isImplausible) {
		i.rejections = append(i.rejections, e.BuildRecord(receipt.CodeInvalid, fmt.Sprintf(
			"time %s is in the future or over a year from the import's other days; check date_order, the till's clock "+
				"and the gateway's, or import that period by itself", e.Time.Format(time.RFC3339))))
	}
	i.entries = slices.DeleteFunc(i.entries, isImplausible)
	for _, s := range i.sources {
		s.Entries = slices.DeleteFunc(s.Entries, isImplausible)
	}
}

// findPlausiblePeriod divides days, which have counts receipts, at pauses of over a year. It returns the last period
// that has begun by lastDay, since a reset clock is in the past, unless its receipts are rare beside another period's.
func findPlausiblePeriod(counts map[cell.Day]int, lastDay cell.Day) cell.DayRange {
	plausible, period, count, maxCount := cell.DayRange{First: 1}, cell.DayRange{}, 0, 0
	for index, day := range slices.Sorted(maps.Keys(counts)) {
		if index == 0 || day-period.Last > mapping.DaysPerYear && day <= lastDay {
			period.First, count = day, 0
		} else if day-period.Last > mapping.DaysPerYear {
			break
		}
		period.Last, count = day, count+counts[day]
		maxCount = max(maxCount, count)
		if count*csvfile.RareRowRatio > maxCount {
			plausible = period
		}
	}
	return plausible
}

// newNeighborLister returns a function that lists the days of the records around some lines of s. If the file is not in
// the order of days it lists them all, and if it has none, the import's days and today. At an end of the file, a row
// without a date can also be of the next day beyond.
func (i *Import) newNeighborLister(s *receipt.Source, today cell.Day) func(lines []int, hasDate bool) []cell.Day {
	daysByLine := map[int]cell.Day{}
	for _, e := range s.Entries {
		daysByLine[e.FileLines[0]] = e.GetDay()
	}
	for _, r := range s.Rejections {
		if r.Days != nil && i.plausibleDays.Contains(r.Days[0]) {
			daysByLine[r.Lines[0]] = r.Days[0]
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
		if len(s.Entries) > 0 && s.Entries[len(s.Entries)-1].Time.Before(s.Entries[0].Time) {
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
func (i *Import) newDayLister(today cell.Day) func(*receipt.RejectedRecord) []cell.Day {
	neighborListers := map[*receipt.Source]func([]int, bool) []cell.Day{}
	return func(r *receipt.RejectedRecord) []cell.Day {
		days := slices.DeleteFunc(append(slices.Clip(r.Days), r.Date), func(day cell.Day) bool {
			// No totals would ever end the gap of a date that a wrong clock gave, and no such day has live sales.
			return !i.plausibleDays.Contains(day) && (day > today || today-day > mapping.DaysPerYear)
		})
		if r.Days == nil || !i.plausibleDays.Contains(r.Days[0]) || !i.plausibleDays.Contains(r.Days[len(r.Days)-1]) {
			if neighborListers[r.Source] == nil {
				neighborListers[r.Source] = i.newNeighborLister(r.Source, today)
			}
			days = append(days, neighborListers[r.Source](r.Lines, len(days) > 0)...)
		}
		return slices.DeleteFunc(append(days, r.RecordedDay), func(day cell.Day) bool { return !i.IsValidDay(day) })
	}
}
