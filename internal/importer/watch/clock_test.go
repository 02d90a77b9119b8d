package watch

import (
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
			f.requireSaved(0, "", false)
			f.correctClock()
			f.requireSaved(0, "1:100", true)
			f.stop()
			f.appendText("journal", formatLines(2))
			f.appendText("repeat", formatLines(1))
			f.startUnderWrongClock(clockError)
			f.requireSaved(0, "", false)
			f.correctClock()
			f.requireSaved(3*rotationDelay, "2:100", true)
		})
	}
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
