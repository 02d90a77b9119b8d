package clearing

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

func TestClearingChangesOnlyItsOwnUnfinishedDays(t *testing.T) {
	const secondsPerDay = 86400
	summary := &wire.Summary{
		Version: 7, ReleasedThrough: 20*secondsPerDay + 12*3600, Withholding: []*wire.DayRange{{First: 19, Last: 19}},
		Gaps: []*wire.Gap{
			{First: 5, Last: 12, Reason: wire.Gap_NO_TRANSACTIONS}, {First: 12, Last: 14, Reason: wire.Gap_DAMAGED_LOG},
		},
	}
	original := proto.CloneOf(summary)
	const unchanged = "NO_TRANSACTIONS 5-12, DAMAGED_LOG 12-14, withheld 19-19, released 20"
	for _, test := range []struct {
		first, last cell.Day
		version     uint64
		expected    string
	}{
		{0, 30, 6, unchanged},
		{15, 18, 7, unchanged},
		{21, 30, 7, unchanged},
		{11, 13, 7, "NO_TRANSACTIONS 5-10, DAMAGED_LOG 14-14, CLEARED_SILENCE 11-11, CLEARED 12-13, " +
			"withheld 19-19, released 20"},
		{16, 24, 7, "NO_TRANSACTIONS 5-12, DAMAGED_LOG 12-14, CLEARED 19-24, released 25"},
	} {
		store := &chain.Store{
			Calendar: calendar.Calendar{{TimeZone: "UTC"}}, Closures: []cell.DayRange{{First: 22, Last: 22}},
			Clearings: []chain.Clearing{{DayRange: cell.DayRange{First: test.first, Last: test.last}, Version: test.version}},
		}
		adjusted, actual := AdjustSummary(summary, store), ""
		for _, gap := range adjusted.Gaps {
			actual += fmt.Sprintf("%s %d-%d, ", gap.Reason, gap.First, gap.Last)
		}
		for _, days := range adjusted.Withholding {
			actual += fmt.Sprintf("withheld %d-%d, ", days.First, days.Last)
		}
		actual += fmt.Sprint("released ", adjusted.ReleasedThrough/secondsPerDay)
		if actual != test.expected || !proto.Equal(summary, original) {
			t.Errorf("clearing %+v gives %q, and leaves the input as %v", test, actual, summary)
		}
	}
}

func TestClearedUnreleasedDaysLeaveTheRevisableDaysUnverified(t *testing.T) {
	const secondsPerDay = 86400
	for name, test := range map[string]struct {
		last              cell.Day
		recordingDay      int64
		hasPendingReturns bool
		expected          string
	}{
		"unreleased days": {last: 102, recordingDay: 1, expected: "UNVERIFIED 80-102"},
		"short history":   {last: 102, recordingDay: 95, expected: "UNVERIFIED 95-102"},
		"pending returns": {last: 99, recordingDay: 1, hasPendingReturns: true, expected: "UNVERIFIED 80-99"},
		"withheld sales":  {last: 99, recordingDay: 1},
	} {
		summary := &wire.Summary{
			Version: 7, ReleasedThrough: 100 * secondsPerDay, RecordingSince: test.recordingDay * secondsPerDay,
			RevisableSince: 90, Withholding: []*wire.DayRange{{First: 99, Last: 99}},
			HasPendingReturns: test.hasPendingReturns,
		}
		store := &chain.Store{
			Calendar:  calendar.Calendar{{TimeZone: "UTC"}},
			Clearings: []chain.Clearing{{DayRange: cell.DayRange{First: 99, Last: test.last}, Version: 7}},
		}
		var actual string
		for _, caveat := range AdjustSummary(summary, store).Caveats {
			actual += fmt.Sprintf("%s %d-%d", caveat.Kind, caveat.First, caveat.Last)
		}
		if actual != test.expected {
			t.Errorf("%s: caveats are %q, expected %q", name, actual, test.expected)
		}
	}
}
