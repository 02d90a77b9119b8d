package watch

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"
)

var clockErrors = []time.Duration{-5 * oneDay, -2 * oneDay, -23 * 365 * oneDay, 200 * oneDay}

func TestStartUnderAWrongClockLosesNoReceipt(t *testing.T) {
	for _, clockError := range clockErrors {
		runFixture(t, func(f *fixture) {
			f.appendText("journal", formatLines(1))
			f.startUnderWrongClock(clockError)
			time.Sleep(3 * rotationDelay)
			f.correctClock()
			f.requireSaved(pollInterval, "1:100", true)
			f.stop()
			f.appendText("journal", formatLines(2))
			f.appendText("repeat", formatLines(1))
			f.startUnderWrongClock(clockError)
			f.requireSaved(clockCheckTimeout, "2:100", clockError > 0)
			f.correctClock()
			f.requireSaved(3*rotationDelay, "", true)
		})
	}
}

// No gateway confirms the clock while it is offline after a long downtime, or of release 0.5.0.
func TestNightlyExportsAreSavedUnderAnUncheckedClock(t *testing.T) {
	for _, clockError := range append(clockErrors, 0) {
		runFixture(t, func(f *fixture) {
			f.idleTimeout = 2 * rotationDelay
			f.startWatcher()
			f.stop()
			f.startUnderWrongClock(clockError)
			for number := 1; number <= 3; number++ {
				f.writeText("export", header+formatRows(number))
				f.requireSaved(dayEndMargin+time.Minute, fmt.Sprint(number, ":100"), clockError >= 0)
			}
			f.correctClock()
			f.requireSaved(3*rotationDelay, "", true)
		})
	}
}

func TestUndatedRecordUnderAnUncheckedClockFlagsItsTrueDay(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		f.clockLead.Store(int64(2 * oneDay))
		f.startUnderWrongClock(-5 * oneDay)
		f.appendText("journal", "1,3,never,milk,1,1.00\n"+formatRows(4))
		time.Sleep(2 * idleTimeout)
		f.kill()
		f.correctClock()
		f.startWatcher()
		time.Sleep(3 * rotationDelay)
		if _, isGap := (&history{fixture: f}).recordLines(); !isGap[f.getDay(f.getTrueTime())] {
			t.Errorf("the gaps are %v, expected the day of the record", isGap)
		}
	})
}

func TestLossUnderAWrongClockFlagsTheTrueDays(t *testing.T) {
	for _, clockError := range clockErrors {
		for _, restartCount := range []int{1, 2} {
			runWatcher(t, func(f *fixture) {
				f.stop()
				f.clockLead.Store(int64(2 * oneDay))
				f.writeText("journal", "")
				for range restartCount {
					f.stop()
					f.startUnderWrongClock(clockError)
					f.requireGaps(3 * rotationDelay)
				}
				f.correctClock()
				f.requireGaps(3*rotationDelay, -1, 0, 1, 2)
			})
		}
	}
}

func TestClockThatResumesAtItsShutdownHidesNoDowntime(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		f.clockLead.Store(int64(2 * oneDay))
		f.appendText("export", header+formatRows(9))
		f.requireSuccess(os.Remove(f.getPath("export")))
		f.stampTimes(".")
		f.startUnderWrongClock(-2 * oneDay)
		f.correctClock()
		f.requireGaps(3*rotationDelay, -1, 0, 1, 2)
	})
}

func TestNewJournalUnderAResumedClockMakesNoGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		f.clockLead.Store(int64(2 * oneDay))
		f.appendText("next", header+formatRows(9))
		f.stampTimes(".")
		f.startUnderWrongClock(-2 * oneDay)
		f.correctClock()
		f.requireGaps(3 * rotationDelay)
	})
}

// The gateway can share the wrong clock. It keeps such a receipt, and flags its stated day.
func TestFutureReceiptIsLeftToTheGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockError.Store(int64(-5 * oneDay))
		f.appendText("journal", formatLines(1))
		f.startWatcher()
		f.requireSaved(0, "gap gap 1:100", false)
	})
}

func TestMisdatedExportFlagsTheDayBeforeItsArrival(t *testing.T) {
	for _, date := range []string{"2025-10-13", "2026-02-13", "2001-01-13"} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			f.clockLead.Store(int64(oneDay))
			f.requireGaps(2 * pollInterval)
			f.appendText("export", header+strings.ReplaceAll(formatRows(1, 2), "2026-01-13", date))
			f.requireGaps(2*idleTimeout, 0, 1)
		})
	}
}
