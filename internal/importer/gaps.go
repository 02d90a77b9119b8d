package importer

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/pos"
)

const (
	codeInvalid, codeConflict, codeReported = "invalid", "conflict", "reported"
	// maxReportCount bounds the reports of single rejections, since the gateway keeps a limited number. Past it, each
	// file gets one report a day.
	maxReportCount = 2000
	// maxFutureTime is how far a gateway lets a till's clock run ahead of its own.
	maxFutureTime = 24 * time.Hour
)

// rejectedRecord is a receipt or row that the importer itself rejects. The gateway lists its days as gaps.
type rejectedRecord struct {
	Rejection
	source *source
	// key and times hold what is readable. Each of times can be another receipt, and needs its own correction.
	key   receiptKey
	times []time.Time
	// dates holds the dates of its originals, which it would revise, and its own if its time is unreadable.
	dates   []cell.Day
	ownDate cell.Day
	// originalIDs holds the receipts that it voids or returns, and originalDays their days, as addOriginalDays finds them.
	originalIDs  []string
	originalDays []cell.Day
	// isReused is set if other receipts can have key at a close time.
	isReused bool
	// duration is the span of its rows' times. A correction that deletes the first rows starts up to that much later.
	duration time.Duration
	// recordedTime is that of the recorded receipt in a conflict.
	recordedTime time.Time
	// recordedHash is that receipt's hashIdentity, if this one only repeats it under another lane, zone or date.
	recordedHash uint32
}

// buildRecord returns the rejection of e, a receipt or a row. Whatever is unreadable of e is zero.
func (e *entry) buildRecord(code, message string) rejectedRecord {
	r := rejectedRecord{Rejection: e.buildRejection(code, message), source: e.source, key: parseID(e.id)}
	r.isReused, r.originalIDs, r.duration = r.key.timeOfDay != "", e.originalIDs, e.duration
	if !e.time.IsZero() {
		r.times = []time.Time{e.time}
	} else if date, hasDate := r.key.getDay(); hasDate {
		r.dates, r.ownDate = append(r.dates, date), date
	}
	for _, id := range e.originalIDs {
		if date, hasDate := parseID(id).getDay(); hasDate && int(e.getDay()-date) <= e.source.catalog.CorrectionWindowDays {
			r.dates = append(r.dates, date)
		}
	}
	return r
}

// getMargin returns how far each of the record's times can be from the times of its corrected receipt. Beyond that, a
// receipt with its lane and number can be another one, of a till that has restarted its numbers.
func (r *rejectedRecord) getMargin() time.Duration {
	if r.isReused {
		return secondsMargin
	}
	return secondsMargin + min(r.duration, maxInterruptedDuration)
}

// rejectRecord rejects e, and keeps each time of its rows that can be another receipt or another day.
func (s *source) rejectRecord(e *entry, err error) {
	r := e.buildRecord(codeInvalid, err.Error())
	r.isReused = r.isReused || errors.Is(err, errReusedNumber)
	for _, unixTime := range slices.Sorted(slices.Values(e.rowTimes)) {
		instant, last := time.Unix(unixTime, 0), r.times[len(r.times)-1]
		if instant.Sub(last) > r.getMargin() || s.getBusinessDay(instant) != s.getBusinessDay(last) {
			r.times = append(r.times, instant)
		}
	}
	s.rejections = append(s.rejections, r)
}

// isValidDay reports whether the gateway can have a sale or a gap on day.
func (s *settings) isValidDay(day cell.Day) bool {
	return day > 0 && day <= cell.MaxDay && (s.store.Opened == nil || day >= *s.store.Opened)
}

// rejectImplausibleDates rejects the receipts of a till whose clock was reset or runs ahead. Pauses of over a year
// divide the import's days into periods, and the last period that has begun by now is the plausible one. Its days
// after now are implausible too, if isClockTrusted is set.
func (i *Import) rejectImplausibleDates(now time.Time, isClockTrusted bool) {
	days, lastDay := map[cell.Day]bool{}, i.getBusinessDay(now.Add(maxFutureTime))
	for _, e := range i.entries {
		days[i.getBusinessDay(e.time)] = true
	}
	for _, r := range i.rejections {
		for _, instant := range r.times {
			days[i.getBusinessDay(instant)] = true
		}
	}
	if len(days) == 0 { // A receipt without items can still conflict with a recorded one.
		for _, e := range i.emptyEntries {
			days[i.getBusinessDay(e.time)] = true
		}
	}
	maps.DeleteFunc(days, func(day cell.Day, _ bool) bool {
		return !i.isValidDay(day) || isClockTrusted && day > lastDay
	})
	period := cell.DayRange{First: 1}
	for index, day := range slices.Sorted(maps.Keys(days)) {
		if index == 0 || day-period.Last > daysPerYear && day <= lastDay {
			period.First = day
		} else if day-period.Last > daysPerYear {
			break
		}
		period.Last = day
	}
	i.plausibleDays = period
	isImplausible := func(e *entry) bool { return !period.Contains(i.getBusinessDay(e.time)) }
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

// gapReporter collects what the gateway needs to list the days of rejections. No report quotes a file's content.
type gapReporter struct {
	*Import
	today cell.Day
	// usesReceiptIDs lets the gateway resolve a receipt's report by its id, for an import that cannot list reports.
	usesReceiptIDs bool
	layouts        map[*source]*fileLayout
	reports        map[[2]string]client.RejectedReceipt
}

// buildGapReports returns the reports of rejections.
func (g *gapReporter) buildGapReports(rejections []rejectedRecord) []client.RejectedReceipt {
	g.layouts, g.reports = map[*source]*fileLayout{}, map[[2]string]client.RejectedReceipt{}
	for index := 0; index < len(rejections) && len(g.reports) <= maxReportCount; index++ {
		r := &rejections[index]
		for instant := range r.iterateTimes {
			pattern, days := g.describeRecord(r, instant)
			id := pattern.formatID()
			hasStableID := r.source.hasOwnIDs && (instant.IsZero() || pattern.unixTime != 0) ||
				g.usesReceiptIDs && pattern.unixTime != 0 && len(r.times) == 1
			if hasStableID && r.ID != "" && len(r.ID) <= pos.MaxIDBytes {
				id = r.ID
			}
			g.addReports(r, id, days)
		}
	}
	if len(g.reports) > maxReportCount {
		clear(g.reports)
		g.addDailyReports(rejections)
	}
	keys := slices.SortedFunc(maps.Keys(g.reports), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) })
	reports := make([]client.RejectedReceipt, len(keys))
	for index, key := range keys {
		reports[index] = g.reports[key]
	}
	return reports
}

// listStatedDays returns the valid business days that the record names for its rows at instant.
func (r *rejectedRecord) listStatedDays(instant time.Time) (days []cell.Day) {
	s := r.source
	for _, stated := range []time.Time{instant, r.recordedTime} {
		if !stated.IsZero() {
			days = append(days, s.getBusinessDay(stated))
		}
	}
	days = append(days, r.originalDays...)
	for _, date := range r.dates {
		days = append(days, date)
		if s.hasCalendarDates { // The date begins in the previous business day, unless that ends at midnight.
			midnight := timestamp{written: date.Time()}.toInstant(s.store.Calendar.GetLocation(date))
			days = append(days, s.getBusinessDay(midnight))
		}
	}
	return slices.DeleteFunc(days, func(day cell.Day) bool { return !s.isValidDay(day) })
}

// iterateTimes yields the record's times, or the zero time if it has none.
func (r *rejectedRecord) iterateTimes(yield func(time.Time) bool) {
	if r.times == nil {
		yield(time.Time{})
	}
	slices.Values(r.times)(yield)
}

func (r *rejectedRecord) buildReport(id string, day cell.Day) client.RejectedReceipt {
	message := fmt.Sprintf("storesum import rejected line %d of %.100s", r.Lines[0], filepath.Base(r.File))
	return client.RejectedReceipt{ID: id, Date: day.String(), Message: message}
}

func (g *gapReporter) addReports(r *rejectedRecord, id string, days []cell.Day) {
	for _, day := range days {
		g.reports[[2]string{day.String(), id}] = r.buildReport(id, day)
	}
}

// getLayout returns the layout of a file's valid receipts, or else of its invalid ones that have an id and a time.
func (g *gapReporter) getLayout(s *source) *fileLayout {
	if g.layouts[s] != nil {
		return g.layouts[s]
	}
	entries := s.entries
	for _, r := range s.rejections {
		if len(s.entries) == 0 && r.ID != "" && r.times != nil && g.plausibleDays.Contains(g.getBusinessDay(r.times[0])) {
			entries = append(entries, &entry{id: r.ID, time: r.times[0], source: s, fileLines: r.Lines})
		}
	}
	g.layouts[s] = newFileLayout(entries)
	return g.layouts[s]
}

// describeRecord returns what corrects the rows of r at instant, and the days that they can belong to.
func (g *gapReporter) describeRecord(r *rejectedRecord, instant time.Time) (pattern gapPattern, days []cell.Day) {
	s, day := r.source, g.getBusinessDay(instant)
	hasTime, hasNumber := !instant.IsZero() && g.plausibleDays.Contains(day), r.key.number != ""
	hasWholeKey := hasNumber && (r.ID != "" || s.mapping.ReceiptScope != scopeLaneDay || r.key.lane != "")
	pattern.fingerprint = s.fingerprint.selectHash(hasTime, hasNumber && (!hasTime || !r.isReused))
	days = r.listStatedDays(instant)
	if hasTime && hasNumber {
		pattern.laneHash, pattern.numberHash = hashField(r.key.lane), hashField(r.key.number)
		pattern.unixTime, pattern.margin = instant.Unix(), r.getMargin()
		pattern.receiptHash = r.recordedHash
		return pattern, days
	}
	// A till that resets its clock can restart its numbers, and an export by dates has the neighbors without the receipt.
	layout, hasWrongClock := g.getLayout(s), !hasTime && !instant.IsZero() && r.ID != ""
	// Under a wrong clock, receipts of several days can share an id. The record's amount is then that of none of them.
	lastLine, isMerged := r.Lines[0], hasWrongClock && len(r.times) > 1
	if isMerged {
		lastLine = r.Lines[len(r.Lines)-1]
	}
	pattern.stretch = layout.findStretch(r.Lines[0], lastLine, !instant.IsZero())
	switch {
	case hasTime:
		pattern.unixTime, pattern.margin = instant.Unix(), secondsMargin
	case len(layout.entries) == 0:
		days = slices.AppendSeq(append(days, g.today), maps.Keys(g.getImportLayout().marks))
	case !layout.isInOrder:
		days = slices.AppendSeq(days, maps.Keys(layout.marks))
	default:
		for between := pattern.firstDay; between <= pattern.lastDay; between++ {
			days = append(days, between)
		}
		outerDay, isOuter := layout.findOuterDay(r.Lines[0], lastLine)
		if isOuter && g.isValidDay(outerDay) && outerDay <= g.today &&
			!slices.ContainsFunc(r.listStatedDays(instant), g.plausibleDays.Contains) {
			days = append(days, outerDay)
		}
		// An export of the neighbors' days need not have a row of another date.
		hasOtherDate := isOuter && g.isValidDay(r.ownDate) && (r.ownDate < pattern.firstDay || r.ownDate > pattern.lastDay)
		if instant.IsZero() && hasWholeKey && hasOtherDate {
			pattern.stretch = stretch{firstDay: r.ownDate}
		}
		if instant.IsZero() && hasWholeKey && (hasOtherDate || !r.isReused && pattern.firstDay == pattern.lastDay) {
			pattern.laneHash, pattern.numberHash = hashField(r.key.lane), hashField(r.key.number)
		}
		if isOuter && hasWrongClock {
			pattern.firstDay, pattern.lastDay = min(pattern.firstDay, outerDay), max(pattern.lastDay, outerDay)
		}
	}
	if hasWrongClock && !isMerged && len(layout.entries) > 0 {
		pattern.receiptHash = hashAmount(r.key.number, r.AmountCents)
	}
	return pattern, days
}

func (g *gapReporter) getImportLayout() *fileLayout {
	if g.layouts[nil] == nil {
		g.layouts[nil] = newFileLayout(g.entries)
	}
	return g.layouts[nil]
}

// addDailyReports reports each day of each file once, for itself and for the days that its receipts would revise. Only
// a file with all of that day's receipts corrects it.
func (g *gapReporter) addDailyReports(rejections []rejectedRecord) {
	type fileDay struct {
		source *source
		day    cell.Day
	}
	type dailyRejections struct {
		first              *rejectedRecord
		marks              map[uint32]bool
		days               map[cell.Day]bool
		hasTime, hasNumber bool
	}
	groups := map[fileDay]*dailyRejections{}
	for index := range rejections {
		r := &rejections[index]
		for instant := range r.iterateTimes {
			_, days := g.describeRecord(r, instant)
			hasTime := !instant.IsZero() && g.plausibleDays.Contains(g.getBusinessDay(instant))
			for _, day := range days {
				key := fileDay{r.source, day}
				if hasTime {
					key.day = g.getBusinessDay(instant)
				}
				if groups[key] == nil {
					groups[key] = &dailyRejections{r, map[uint32]bool{}, map[cell.Day]bool{}, true, true}
					maps.Copy(groups[key].marks, g.getLayout(r.source).marks[key.day])
				}
				group := groups[key]
				group.hasTime, group.hasNumber = group.hasTime && hasTime, group.hasNumber && r.key.number != ""
				group.marks[markReceipt(r.key.number, instant)], group.days[day] = true, true
			}
		}
	}
	for key, group := range groups {
		pattern := gapPattern{fingerprint: key.source.fingerprint.selectHash(group.hasTime, group.hasNumber)}
		if group.hasTime && group.hasNumber {
			pattern.stretch = newDayStretch(key.day, group.marks)
			if g.usesReceiptIDs || key.source.hasOwnIDs { // The corrected file must yield the same id, in listDailyIDs.
				pattern.fingerprint = 0
			}
		}
		g.addReports(group.first, pattern.formatID(), slices.Collect(maps.Keys(group.days)))
	}
}
