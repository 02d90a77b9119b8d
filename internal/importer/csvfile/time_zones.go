package csvfile

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	zoneHeaders = []string{"time zone", "timezone", "tz", "utc offset", "time zone offset", "timezone offset"}
	// utcHeaderPattern matches a normalized header such as "created at (utc)".
	utcHeaderPattern = regexp.MustCompile(`\b(?:utc|gmt)\b`)
)

// zoneSource says where the rows below a header state their time zone.
type zoneSource struct {
	// columnIndex is -1 without such a column.
	columnIndex int
	isUTCHeader bool
}

func findZoneSource(header []string, timeIndex int) zoneSource {
	return zoneSource{
		slices.IndexFunc(header, func(name string) bool { return slices.Contains(zoneHeaders, name) }),
		timeIndex >= 0 && utcHeaderPattern.MatchString(header[timeIndex]),
	}
}

// getStatedZone returns the time zone that the file gives the current row, or "".
func (t *table) getStatedZone() string {
	if t.zoneSource.isUTCHeader {
		return "UTC"
	}
	if index := t.zoneSource.columnIndex; index >= 0 && index < len(t.row) {
		return strings.TrimSpace(t.row[index])
	}
	return ""
}

// statedZone is a row's time zone, and whether it has the offset of the store and that of the mapping's time_zone.
type statedZone struct {
	name                         string
	matchesStore, matchesMapping bool
}

// checkTimeZone stops a file whose times can be in another zone than the one in which they are read. The stated zone is
// not applied, since an export can also name the store's zone beside times in UTC.
func (r *csvReader) checkTimeZone(identity *rowIdentity) error {
	name := r.getStatedZone()
	if name == "" || identity.hasOffset {
		return nil
	}
	zone := statedZone{name: name, matchesStore: r.zoneNames.HasOffsetOf(name, identity.time)}
	if r.Mapping.Location == nil {
		if zone.matchesStore {
			return nil
		}
		return fmt.Errorf("the file gives the time zone %.40q, and the store's is %s; set time_zone in the mapping to "+
			"the zone of the file's times", name, identity.time.Location())
	}
	zone.matchesMapping = r.zoneNames.HasOffsetOf(name, identity.time.In(r.Mapping.Location))
	first := cmp.Or(r.firstZone, zone)
	if first.name != name && (!first.matchesStore || !zone.matchesStore) &&
		(!first.matchesMapping || !zone.matchesMapping) {
		return fmt.Errorf("the file gives the time zones %.40q and %.40q; import each part with its own time_zone",
			first.name, name)
	}
	r.firstZone = first
	return nil
}
