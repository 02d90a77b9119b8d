package pos

import (
	"regexp"
	"strconv"
	"time"
)

// lenientTimePattern finds a date with the year first, and an optional time of day and offset, in a field "time".
var lenientTimePattern = regexp.MustCompile(
	`"time"\s*:\s*"\s*((\d{4})[-/.]?(\d\d)[-/.]?(\d\d)(?:[Tt ](\d\d?):?(\d\d))?[^"]{0,24})`)

// LenientTime is what a malformed line seems to state as its time. It can add days to a gap, and decides nothing else.
type LenientTime struct {
	// Time is zero if no date is readable. Without HasOffset, it is the stated wall clock in UTC, or noon.
	Time      time.Time
	HasOffset bool
}

// findLenientTime searches the text of line, which need not be JSON.
func findLenientTime(line []byte) LenientTime {
	match := lenientTimePattern.FindSubmatch(line)
	if match == nil {
		return LenientTime{}
	}
	if instant, err := ParseTime(string(match[1])); err == nil {
		return LenientTime{instant, true}
	}
	fields := [...]int{0, 0, 0, 12, 0}
	for index, text := range match[2:] {
		if text != nil {
			fields[index], _ = strconv.Atoi(string(text)) // It has at most four digits.
		}
	}
	instant := time.Date(fields[0], time.Month(fields[1]), fields[2], fields[3], fields[4], 0, 0, time.UTC)
	if int(instant.Month()) != fields[1] || instant.Year() < minYear || instant.Year() > maxYear {
		return LenientTime{}
	}
	return LenientTime{Time: instant}
}

// ListInstants returns the instants that t may mean in a store in location.
func (t LenientTime) ListInstants(location *time.Location) []time.Time {
	switch {
	case t.Time.IsZero():
		return nil
	case t.HasOffset:
		return []time.Time{t.Time}
	}
	year, month, day := t.Time.Date()
	return []time.Time{t.Time, time.Date(year, month, day, t.Time.Hour(), t.Time.Minute(), 0, 0, location)}
}
