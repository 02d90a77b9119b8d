package mapping

import (
	"cmp"
	"path"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/storesum/storesum/internal/calendar"
)

// regionZones translates the names that Square and other Rails programs give the zones of North America. They name
// most other zones by their cities.
var regionZones = map[string]string{
	"Eastern Time (US & Canada)": "America/New_York", "Central Time (US & Canada)": "America/Chicago",
	"Mountain Time (US & Canada)": "America/Denver", "Pacific Time (US & Canada)": "America/Los_Angeles",
	"Atlantic Time (Canada)": "America/Halifax", "Arizona": "America/Phoenix", "Alaska": "America/Juneau",
	"Hawaii": "Pacific/Honolulu",
}

// zoneOffsetPattern captures the sign, hours and minutes of -05:00, +0530 and UTC+1.
var zoneOffsetPattern = regexp.MustCompile(`^(?:UTC|GMT)? ?([+-])(\d\d?):?(\d\d)?$`)

// ZoneNames caches the time zones that a file names. A name that is unknown has nil.
type ZoneNames map[string]*time.Location

// HasOffsetOf reports whether name is the zone of instant, or one with the same UTC offset at that instant.
func (z ZoneNames) HasOffsetOf(name string, instant time.Time) bool {
	abbreviation, offset := instant.Zone()
	location, isCached := z[name]
	if !isCached {
		location = parseZoneName(name)
		z[strings.Clone(name)] = location
	}
	if location != nil {
		if _, namedOffset := instant.In(location).Zone(); namedOffset == offset {
			return true
		}
	}
	return strings.EqualFold(name, abbreviation) ||
		NormalizeName(path.Base(name)) == NormalizeName(path.Base(instant.Location().String()))
}

func parseZoneName(name string) *time.Location {
	if match := zoneOffsetPattern.FindStringSubmatch(name); match != nil {
		hours, _ := strconv.Atoi(match[1] + match[2])
		minutes, _ := strconv.Atoi(match[1] + cmp.Or(match[3], "0"))
		return time.FixedZone(name, int((time.Duration(hours)*time.Hour + time.Duration(minutes)*time.Minute).Seconds()))
	}
	location, _ := calendar.LoadLocation(cmp.Or(regionZones[name], name)) // An unknown name matches no offset.
	return location
}
