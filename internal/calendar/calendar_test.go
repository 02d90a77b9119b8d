package calendar

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func getDay(text string) cell.Day {
	day, err := cell.ParseDay(text)
	if err != nil {
		panic(err)
	}
	return day
}

func TestGetSlot(t *testing.T) {
	chicago, lordHowe := Calendar{{TimeZone: "America/Chicago"}}, Calendar{{TimeZone: "Australia/Lord_Howe"}}
	lateStart := Calendar{{TimeZone: "UTC"}, {From: getDay("2027-03-01"), TimeZone: "UTC", StartHour: 4}}
	for _, test := range []struct {
		calendar          Calendar
		instant, expected string // expected: business date, slot, label, UTC start, duration.
	}{
		{chicago, "2027-01-07T14:05:09-06:00", "2027-01-07 14 2027-01-07T14 20:00 1h0m0s"},
		{chicago, "2027-03-14T03:00:00-05:00", "2027-03-14 3 2027-03-14T03 08:00 1h0m0s"},
		{chicago, "2027-11-07T01:59:59-05:00", "2027-11-07 1 2027-11-07T01 06:00 1h0m0s"},
		{chicago, "2027-11-07T01:00:00-06:00", "2027-11-07 25 2027-11-07T01 07:00 1h0m0s"},
		{chicago, "2040-12-31T12:00:00-06:00", "2040-12-31 12 2040-12-31T12 18:00 1h0m0s"},
		{Calendar{{TimeZone: "America/Chicago", StartHour: 2}}, "2027-03-14T01:59:59-06:00",
			"2027-03-13 1 2027-03-14T01 07:00 1h0m0s"},
		{Calendar{{TimeZone: "Asia/Kathmandu", StartHour: 4}}, "2027-01-07T03:59:59+05:45",
			"2027-01-06 3 2027-01-07T03 21:15 1h0m0s"},
		{lordHowe, "2027-04-04T01:45:00+10:30", "2027-04-04 25 2027-04-04T01 15:00 30m0s"},
		{lordHowe, "2027-10-03T02:30:00+11:00", "2027-10-03 2 2027-10-03T02 15:30 30m0s"},
		{Calendar{{TimeZone: "Pacific/Chatham"}}, "2027-04-04T02:50:00+12:45", "2027-04-04 26 2027-04-04T02 14:00 15m0s"},
		{lateStart, "2027-03-01T03:00:00Z", "2027-02-28 27 2027-03-01T03 03:00 1h0m0s"},
		{lateStart, "2027-03-01T04:00:00Z", "2027-03-01 4 2027-03-01T04 04:00 1h0m0s"},
	} {
		instant, _ := time.Parse(time.RFC3339, test.instant)
		day, slot := test.calendar.GetSlot(instant)
		start, end := test.calendar.GetSlotBounds(day, slot)
		actual := fmt.Sprintf("%s %d %s %s %s",
			day, slot, test.calendar.FormatHour(day, slot), start.Format("15:04"), end.Sub(start))
		if actual != test.expected {
			t.Errorf("%v at %s: %s, expected %s", test.calendar, test.instant, actual, test.expected)
		}
	}
	if start, end := chicago.GetSlotBounds(getDay("2027-03-14"), 2); !start.Equal(end) || start.Hour() != 8 {
		t.Errorf("the skipped hour is [%v, %v), expected an empty interval at 08:00 UTC", start, end)
	}
}

// The hours must tile time, agree with GetSlot and GetSlotBounds, and match the time package's local clock.
func TestHoursPartitionTime(t *testing.T) {
	zones := []string{
		"America/Chicago", "Asia/Kolkata", "Australia/Lord_Howe", "Pacific/Chatham", "America/Havana", "America/Santiago",
		"America/St_Johns", "Pacific/Apia", "Antarctica/Troll", "Africa/Casablanca", "America/Nuuk",
	}
	for zoneIndex, zone := range zones {
		for _, startHour := range []int{0, 2, 23} {
			for _, first := range []cell.Day{getDay("2010-10-01"), getDay("2028-01-01"), getDay("2040-01-01")} {
				change := CalendarRule{From: first + 470, TimeZone: zones[(zoneIndex+1)%len(zones)], StartHour: startHour}
				checkPartition(t, Calendar{{TimeZone: zone, StartHour: startHour}, change}, first, first+480)
			}
		}
	}
}

func checkPartition(t *testing.T, calendar Calendar, first, last cell.Day) {
	t.Helper()
	cursor, _ := calendar.GetDayBounds(first)
	for day := first; day <= last; day++ {
		for _, hour := range calendar.ListHours(day) {
			start, end := calendar.GetSlotBounds(day, hour.Slot)
			if !hour.Start.Equal(cursor) || !start.Equal(cursor) || !end.Equal(hour.End) || !end.After(start) {
				t.Fatalf("%v %s: hour %v has bounds [%v, %v), expected start %v", calendar, day, hour, start, end, cursor)
			}
			for _, instant := range []time.Time{start, end.Add(-time.Nanosecond)} {
				actualDay, slot := calendar.GetSlot(instant)
				if actualDay != day || slot != hour.Slot || slot.HourOfDay() != instant.In(calendar.GetLocation(day)).Hour() {
					t.Fatalf("%v: %v is in %s slot %d, expected %s slot %d", calendar, instant, actualDay, slot, day, hour.Slot)
				}
			}
			cursor = end
		}
	}
}

func BenchmarkGetSlot(b *testing.B) {
	calendar := Calendar{{TimeZone: "America/Chicago"}}
	for _, date := range []string{"2027-01-07", "2027-11-07"} {
		instant := getDay(date).Time().Add(15 * time.Hour)
		b.Run(date, func(b *testing.B) {
			for b.Loop() {
				calendar.GetSlot(instant)
			}
		})
	}
}
