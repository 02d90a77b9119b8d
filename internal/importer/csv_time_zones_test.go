package importer

import (
	"strings"
	"testing"
)

func TestStatedTimeZoneIsTheStoresOrNeedsTheMapping(t *testing.T) {
	mapping, header := readSample("cases/till.yaml"), strings.Replace(flagHeader, "Extra", "Time Zone", 1)
	formatFile := func(firstZone, secondZone string) string {
		return header + expandRows("A:milk,1,3.00,,"+firstZone+"|B:milk,1,3.00,,"+secondZone+"|")
	}
	for _, zone := range []string{"", "America/Toronto", "New York", "EST", "Eastern Time (US & Canada)", "UTC-05:00"} {
		checkDescription(t, zone, mapping, formatFile(zone, "-0500"), "time:2027-01-04T10:00:00-05:00")
	}
	for _, zone := range []string{"Moscow", "UTC", "Pacific Time (US & Canada)", "+05:00", "../x"} {
		checkFiles(t, "refused", "set time_zone", mapping, formatFile("EST", zone))
	}
	const moscow = "time_zone: Europe/Moscow"
	checkDescription(t, "time_zone", mapping+moscow, formatFile("Moscow", "+03:00"), "time:2027-01-04T02:00:00-05:00")
	checkFiles(t, "refused", "its own time_zone", mapping+moscow, formatFile("Moscow", "London"))
	checkDescription(t, "offset", mapping, header+"1,1,2027-01-04 10:00Z,,milk,1,3.00,,Moscow\n", "T05:00:00-05:00")

	mapping = strings.Replace(mapping, "time: Time", "time: Time (UTC)", 1)
	content := strings.Replace(expandRows("H|A:milk,1,3.00,|"), "Time", "Time (UTC)", 1)
	checkFiles(t, "refused", "set time_zone", mapping, content)
	checkDescription(t, "header", mapping+"time_zone: UTC", content, "T05:00:00-05:00")
}
