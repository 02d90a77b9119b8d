// Package calendar maps instants to the business days and hour slots of a store.
package calendar

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const (
	// maxOffsetSeconds exceeds the UTC offset of every time zone.
	maxOffsetSeconds = 16 * cell.SecondsPerHour
	// regularMarginSeconds is the distance from an offset change beyond which every business day has 24 whole hours.
	regularMarginSeconds = 3 * cell.SecondsPerDay
)

// Calendar is a store's time zone and business-day rules, ascending by From. The first rule has From 0.
//
// A business day starts at the first instant when the local clock shows its date and start hour, or later, and ends
// where the next one starts. Days and their hours therefore partition time, also across a change of rule.
// The methods are safe for concurrent use. They panic on a time zone that compiling or decoding a catalog refuses.
type Calendar []CalendarRule

// CalendarRule applies from one business date until the next rule's.
type CalendarRule struct {
	From      cell.Day `json:"from"`
	TimeZone  string   `json:"time_zone"`
	StartHour int      `json:"start_hour,omitempty"`

	Location *time.Location `json:"-"` // Set by chain.Catalog.BindTimeZones.
}

// Equal reports whether both calendars have the same encoding.
func (c Calendar) Equal(other Calendar) bool {
	return slices.EqualFunc(c, other, func(a, b CalendarRule) bool {
		a.Location = b.Location
		return a == b
	})
}

// Hour is the interval [Start, End) of one slot. It is shorter than an hour where an offset change cuts it.
type Hour struct {
	Slot       cell.Slot
	Start, End time.Time
}

// GetSlot returns the business date and the slot that contain instant. It does not allocate, except within
// three days of an offset change or a change of rule.
func (c Calendar) GetSlot(instant time.Time) (cell.Day, cell.Slot) {
	seconds := instant.Unix()
	day := cell.Day(divideFloor(seconds, cell.SecondsPerDay))
	if offset, startHour, isRegular := c.getRegularOffset(day); isRegular {
		localHours := divideFloor(seconds+offset, cell.SecondsPerHour)
		day = cell.Day(divideFloor(localHours-startHour, cell.HoursPerDay))
		return day, cell.Slot((localHours - int64(day)*cell.HoursPerDay) % cell.HoursPerDay)
	}
	for day++; c.getDayStart(day) > seconds; {
		day--
	}
	hours := c.ListHours(day)
	index := len(hours) - 1
	for hours[index].Start.Unix() > seconds {
		index--
	}
	return day, hours[index].Slot
}

// GetDayBounds returns the interval [start, end) of a business date, in UTC.
func (c Calendar) GetDayBounds(day cell.Day) (start, end time.Time) {
	return toUTC(c.getDayStart(day)), toUTC(c.getDayStart(day + 1))
}

// GetSlotBounds returns the interval [start, end) of a slot, in UTC, or of the whole day for cell.NoSlot.
// A slot that the day does not have gives an empty interval at the instant when the clock reaches or skips that hour.
func (c Calendar) GetSlotBounds(day cell.Day, slot cell.Slot) (start, end time.Time) {
	if slot == cell.NoSlot {
		return c.GetDayBounds(day)
	}
	rule := c.GetRule(day)
	localStart := rule.getLocalHourStart(day, slot)
	if offset, _, isRegular := c.getRegularOffset(day); isRegular && slot < cell.HoursPerDay {
		return toUTC(localStart - offset), toUTC(localStart - offset + cell.SecondsPerHour)
	}
	for _, hour := range c.ListHours(day) {
		if hour.Slot == slot {
			return hour.Start, hour.End
		}
	}
	start = toUTC(FindFirstInstant(rule.GetLocation(), localStart))
	return start, start
}

// FormatHour returns a slot's local clock label, such as 2027-01-07T14. An hour between midnight and the business
// day's start hour has the next calendar date. Both occurrences of a repeated hour have the same label.
func (c Calendar) FormatHour(day cell.Day, slot cell.Slot) string {
	const layout = "2006-01-02T15"
	start, end := c.GetSlotBounds(day, slot)
	if start.Equal(end) {
		return toUTC(c.GetRule(day).getLocalHourStart(day, slot)).Format(layout)
	}
	return start.In(c.GetLocation(day)).Format(layout)
}

// HasFallBackAcrossDayStart reports whether the clock is ever set back from after a day's start hour to before it.
// The business day then starts with a part of an hour that normally ends it.
func (c Calendar) HasFallBackAcrossDayStart() bool {
	for _, rule := range c {
		location := rule.GetLocation()
		offset, change := getOffset(location, int64(rule.From)*cell.SecondsPerDay)
		for change < int64(cell.MaxDay)*cell.SecondsPerDay {
			nextOffset, nextChange := getOffset(location, change)
			// sinceDayStart is how long before the change the clock showed the start hour.
			sinceDayStart := (change + offset - int64(rule.StartHour)*cell.SecondsPerHour + cell.SecondsPerDay) %
				cell.SecondsPerDay
			if 0 < sinceDayStart && sinceDayStart < offset-nextOffset {
				return true
			}
			offset, change = nextOffset, nextChange
		}
	}
	return false
}

// GetLocation returns the time zone in effect on a business date.
func (c Calendar) GetLocation(day cell.Day) *time.Location { return c.GetRule(day).GetLocation() }

// UsesTimeZone reports whether any rule has the time zone with name.
func (c Calendar) UsesTimeZone(name string) bool {
	return slices.ContainsFunc(c, func(rule CalendarRule) bool { return rule.TimeZone == name })
}

// ListHours returns the hours of a business date in time order, which is not slot order.
func (c Calendar) ListHours(day cell.Day) []Hour {
	location := c.GetLocation(day)
	hours := make([]Hour, 0, cell.HoursPerDay+1)
	var occurrences [cell.HoursPerDay]cell.Slot
	previousLocalEnd := int64(math.MinInt64)
	for start, dayEnd := c.getDayStart(day), c.getDayStart(day+1); start < dayEnd; {
		offset, periodEnd := getOffset(location, start)
		localHours := divideFloor(start+offset, cell.SecondsPerHour)
		end := min((localHours+1)*cell.SecondsPerHour-offset, periodEnd, dayEnd)
		hourOfDay := localHours - divideFloor(localHours, cell.HoursPerDay)*cell.HoursPerDay
		isSameHour := start+offset >= previousLocalEnd && divideFloor(previousLocalEnd-1, cell.SecondsPerHour) == localHours
		// A third occurrence has no slot. It needs a change of rule on the day of an offset change.
		if len(hours) > 0 && (isSameHour || occurrences[hourOfDay] == 2) {
			hours[len(hours)-1].End = toUTC(end)
		} else {
			slot := cell.Slot(hourOfDay) + cell.HoursPerDay*occurrences[hourOfDay]
			hours = append(hours, Hour{Slot: slot, Start: toUTC(start), End: toUTC(end)})
			occurrences[hourOfDay]++
		}
		start, previousLocalEnd = end, end+offset
	}
	return hours
}

func (c Calendar) GetRule(day cell.Day) *CalendarRule {
	index := len(c) - 1
	for index > 0 && c[index].From > day {
		index--
	}
	return &c[index]
}

func (c Calendar) getDayStart(day cell.Day) int64 {
	rule := c.GetRule(day)
	return FindFirstInstant(rule.GetLocation(), int64(day)*cell.SecondsPerDay+int64(rule.StartHour)*cell.SecondsPerHour)
}

// getRegularOffset returns the UTC offset in seconds and the start hour, if both are constant around day.
func (c Calendar) getRegularOffset(day cell.Day) (offset, startHour int64, isRegular bool) {
	const marginDays = regularMarginSeconds / cell.SecondsPerDay
	rule := c.GetRule(day - marginDays)
	if rule != c.GetRule(day+marginDays) {
		return 0, 0, false
	}
	midnight := int64(day) * cell.SecondsPerDay
	offset, periodEnd := getOffset(rule.GetLocation(), midnight-regularMarginSeconds)
	return offset, int64(rule.StartHour), periodEnd > midnight+regularMarginSeconds
}

// getLocalHourStart returns the clock reading at the start of slot, as seconds since local 1970-01-01T00.
func (r *CalendarRule) getLocalHourStart(day cell.Day, slot cell.Slot) int64 {
	hour := slot.HourOfDay()
	if hour < r.StartHour {
		hour += cell.HoursPerDay
	}
	return int64(day)*cell.SecondsPerDay + int64(hour)*cell.SecondsPerHour
}

func (r *CalendarRule) GetLocation() *time.Location {
	if r.Location != nil {
		return r.Location
	}
	location, err := LoadLocation(r.TimeZone)
	if err != nil {
		panic(err)
	}
	return location
}

// getOffset returns the UTC offset at a Unix time, and a later Unix time before which the offset does not change.
func getOffset(location *time.Location, seconds int64) (offset, periodEnd int64) {
	instant := time.Unix(seconds, 0).In(location)
	_, offsetSeconds := instant.Zone()
	_, end := instant.ZoneBounds()
	switch {
	case end.IsZero():
		return int64(offsetSeconds), math.MaxInt64
	case end.Unix() <= seconds:
		// Under a recurring rule, ZoneBounds ends each year after 365 days, which is in the past on a leap year's last day.
		return int64(offsetSeconds), end.Unix() + cell.SecondsPerDay
	}
	return int64(offsetSeconds), end.Unix()
}

// FindFirstInstant returns the first Unix time at which the clock reads localSeconds or later.
// time.Date does not define its result for a skipped or repeated reading.
func FindFirstInstant(location *time.Location, localSeconds int64) int64 {
	for seconds := localSeconds - maxOffsetSeconds; ; {
		offset, periodEnd := getOffset(location, seconds)
		if localSeconds-offset < periodEnd {
			return max(seconds, localSeconds-offset)
		}
		seconds = periodEnd
	}
}

func toUTC(seconds int64) time.Time { return time.Unix(seconds, 0).UTC() }

func divideFloor(dividend, divisor int64) int64 {
	quotient := dividend / divisor
	if dividend%divisor < 0 {
		quotient--
	}
	return quotient
}

// FindChangedDay returns a day from firstDay on that has begun by now, and to which next gives another time zone or
// start hour.
func (c Calendar) FindChangedDay(next Calendar, firstDay cell.Day, now time.Time) (day cell.Day, found bool) {
	for _, rule := range slices.Concat(c, next) {
		day := max(rule.From, firstDay)
		before, after := c.GetRule(day), next.GetRule(day)
		isChanged := before.TimeZone != after.TimeZone || before.StartHour != after.StartHour
		if isChanged && min(c.getDayStart(day), next.getDayStart(day)) <= now.Unix() {
			return day, true
		}
	}
	return 0, false
}

func (c Calendar) Validate() error {
	if len(c) == 0 || c[0].From != 0 {
		return errors.New("the calendar has no rule from 1970-01-01")
	}
	for index, rule := range c {
		if rule.Location == nil { // Otherwise the built-in database need not be opened.
			if _, err := LoadLocation(rule.TimeZone); err != nil {
				return err
			}
		}
		if rule.StartHour < 0 || rule.StartHour >= cell.HoursPerDay || index > 0 && rule.From <= c[index-1].From {
			return fmt.Errorf("the calendar rule from %s is out of order or has invalid start hour %d",
				rule.From, rule.StartHour)
		}
	}
	return c.CheckDayLengths()
}

// CheckDayLengths refuses a change of rule that makes the preceding day empty, or longer than its slots can describe.
func (c Calendar) CheckDayLengths() error {
	for _, rule := range c[1:] {
		start, end := c.GetDayBounds(rule.From - 1)
		if length := end.Sub(start); length < time.Hour || length >= 2*cell.HoursPerDay*time.Hour {
			return fmt.Errorf("the change on %s makes the previous business day last %v; expected 1 to 47 hours",
				rule.From, length)
		}
	}
	return nil
}
