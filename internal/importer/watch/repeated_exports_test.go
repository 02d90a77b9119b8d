package watch

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// formatExport returns count receipts of lane 1 with distinct amounts, from start on.
func formatExport(prefix string, start time.Time, layout string, count int) string {
	text := header
	for number := 1; number <= count; number++ {
		text += fmt.Sprintf("1,%s%d,%s,milk,1,%[2]d.00\n", prefix, number,
			start.Add(time.Duration(number)*61*time.Second).Format(layout))
	}
	return text
}

func TestExportInAnotherZoneOrRenumberedSavesNoReceiptAgain(t *testing.T) {
	const minuteLayout, count = "2006-01-02 15:04", 24
	start, timeScope := saleTime.Add(-3*time.Hour), mappingText+"receipt_scope: time\n"
	lanelessScope := strings.Replace(timeScope, "lane: Lane, ", "", 1)
	for _, layout := range []string{time.DateTime, minuteLayout} {
		for _, text := range []string{timeScope, lanelessScope} {
			for _, second := range []string{
				formatExport("", start.Add(time.Hour), layout, count), formatExport("R-", start, layout, count),
			} {
				runFixture(t, func(f *fixture) {
					f.writeText(".mapping", text)
					f.appendText("first", formatExport("", start, layout, count))
					f.startWatcher()
					f.requireGaps(0) // Its last receipt is pending.
					f.appendText("second", second)
					f.requireGaps(2*idleTimeout, 0)
					f.kill()
					f.startWatcher()
					f.appendText("third", second)
					f.requireGaps(2*idleTimeout, 0)
					if saved := strings.Count(strings.Join(f.saved, " "), ":"); saved != count {
						t.Errorf("saved %q, expected %d receipts", f.saved, count)
					}
				})
			}
		}
	}
}

func TestExportThatAZoneMovesPastMidnightFlagsBothDays(t *testing.T) {
	runFixture(t, func(f *fixture) {
		start := saleTime.Add(-18 * time.Hour)
		f.appendText("first", formatExport("", start, time.DateTime, 5))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", formatExport("", start.Add(17*time.Hour), time.DateTime, 5))
		f.requireGaps(2*idleTimeout, -1, 0)
	})
}

func TestResemblanceOfFewReceiptsOrOfAnotherLaneIsNoRepeat(t *testing.T) {
	start := saleTime.Add(-3 * time.Hour)
	for _, second := range []string{
		formatExport("", start.Add(time.Hour), time.DateTime, 2),
		formatExport("", start.Add(time.Hour+time.Second), time.DateTime, 24),
		strings.ReplaceAll(formatExport("R-", start, time.DateTime, 24), "\n1,", "\n2,"),
	} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", mappingText+"receipt_scope: time\n")
			f.appendText("first", formatExport("", start, time.DateTime, 24))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.appendText("second", second)
			f.requireGaps(2 * idleTimeout)
		})
	}
}

func TestAppendedCopyOfTheLastReceiptIsAGap(t *testing.T) {
	formatReceipt := func(number int) string {
		return formatRows(number) + strings.Replace(formatRows(number), "milk", "bread", 1)
	}
	for option, expected := range map[string]string{"false": "3:200 gap", "true": "2:400 3:200"} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", strings.Replace(mappingText, "rows: true", "rows: "+option, 1))
			f.appendText("journal", header+formatRows(1)+formatReceipt(1)+formatReceipt(2))
			f.startWatcher()
			f.requireSaved(0, "1:300", false)
			f.appendText("journal", formatReceipt(2)+formatReceipt(3)+formatRows(4, 4))
			f.requireSaved(idleTimeout, expected+" 4:200", true)
		})
	}
}

func TestRenumberedExportOfShortLanesWithoutSecondsIsAGap(t *testing.T) {
	formatLanes := func(prefix string) string {
		text := header
		for number := range 24 {
			text += fmt.Sprintf("%d,%s%d,2026-01-13 12:%02d,milk,1,%d.00\n", number%6+1, prefix, number, number/6*3, number+1)
		}
		return text
	}
	runFixture(t, func(f *fixture) {
		f.appendText("first", formatLanes(""))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", formatLanes("R"))
		f.requireGaps(2*idleTimeout, 0)
	})
}

// requireRepeatGap requires a gap after count receipts are exported again with prefix and shift.
func requireRepeatGap(t *testing.T, prefix string, shift time.Duration, layout string, count int) {
	runFixture(t, func(f *fixture) {
		start := saleTime.Add(-3 * time.Hour)
		f.writeText(".mapping", mappingText+"receipt_scope: time\n")
		f.appendText("first", formatExport("", start, layout, count))
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
		f.appendText("second", formatExport(prefix, start.Add(shift), layout, count))
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestExportWithAnotherZoneAndOtherNumbersIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[0\]`) {
		return
	}
	requireRepeatGap(t, "R-", time.Hour, time.DateTime, 24)
}

func TestShortRepeatedExportWithoutSecondsIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[0\]`) {
		return
	}
	requireRepeatGap(t, "R-", 0, "2006-01-02 15:04", 5)
}
