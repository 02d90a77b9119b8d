package watch

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestContentThatIsTruncatedBetweenTwoListingsIsAGap(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.appendText("journal", "")
			f.startWatcher()
			time.Sleep(2*pollInterval + pollInterval/2)
			synctest.Wait()
			if isStopped {
				f.stop()
			}
			f.appendText("journal", formatLines(1))
			f.writeText("journal", "")
			if isStopped {
				f.startWatcher()
				f.requireGaps(3*rotationDelay, -1, 0) // The file can have been a nightly export.
			} else {
				f.requireGaps(3*rotationDelay, 0)
			}
		})
	}
}

func TestJournalThatReturnsToItsHeaderIsAGapUnlessItsCopyHasNoMore(t *testing.T) {
	for _, prolog := range []string{"", header} {
		runWatcher(t, func(f *fixture) {
			rotateJournal := func(copyName string) {
				f.writeText(copyName, f.readText("journal"))
				f.writeText("journal", prolog)
			}
			f.requireGaps(2 * maxWriteTime)
			f.appendText("journal", formatRows(3))
			f.requireGaps(2 * idleTimeout)
			for _, copyName := range []string{"first", "second"} {
				rotateJournal(copyName)
				f.requireGaps(2 * dayEndMargin)
			}
			f.appendText("journal", formatRows(4))
			rotateJournal(".outside")
			f.requireGaps(3*rotationDelay, 0)
		})
	}
}
