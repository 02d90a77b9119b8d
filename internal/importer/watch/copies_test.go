package watch

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestCopyWithoutAHeaderHasThatOfItsOriginal(t *testing.T) {
	for _, encodeCopy := range []func(string) string{strings.Clone, compressText} {
		runWatcher(t, func(f *fixture) {
			f.writeText("first", f.readText("journal"))
			f.writeText("journal", formatRows(3, 4))
			f.requireSaved(idleTimeout/2, "3:100", false)
			f.appendText("journal", formatRows(4))
			f.writeText("second", encodeCopy(f.readText("journal")))
			f.writeText("journal", formatRows(5))
			f.requireGaps(2 * idleTimeout)
			if saved := strings.Join(f.saved, " "); !strings.Contains(saved, "4:200") || len(f.saved) != 3 {
				f.Fatalf("saved %q, expected the receipts 2, 4 and 5", saved)
			}
			f.saved = nil
			f.appendText("other", formatRows(6)) // Nothing shows its columns.
			f.requireSaved(2*idleTimeout, "", false)
		})
	}
}

func TestCopyOfAnOldJournalIsLeftToAnImportToo(t *testing.T) {
	for _, encodeCopy := range []func(string) string{strings.Clone, compressText} {
		runFixture(t, func(f *fixture) {
			f.clockLead.Store(int64(100 * oneDay))
			f.appendText("journal", header+formatRows(1, 2))
			f.startWatcher()
			f.requireSaved(idleTimeout, "", true)
			f.stop()
			f.startWatcher()
			f.appendText("journal", formatRows(3))
			f.requireSaved(0, "", false)
			f.writeText("copy", encodeCopy(f.readText("journal")))
			f.writeText("journal", header)
			f.requireSaved(2*idleTimeout, "3:100", true)
		})
	}
}

func TestCorrectedCatalogReadsAnUnreadableFileAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		setCurrency := func(currency string) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			edited := *f.catalog
			edited.Revision, edited.Currency = edited.Revision+1, currency
			f.catalog = &edited
		}
		f.startWatcher()
		setCurrency("")
		f.appendText("export", header+strings.Replace(formatRows(1), "1.00", "$1.00", 1))
		f.requireSaved(0, "", false)
		f.moveFile("export", f.getPath("export.1"))
		f.requireSaved(2*rotationDelay, "gap gap", true)
		setCurrency("")
		f.requireSaved(idleTimeout, "", true)
		setCurrency("USD")
		f.requireSaved(0, "1:100", true)
	})
}

func TestIgnoredFileMakesNoDowntimeAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[-1 0\] are gaps`) {
		return
	}
	runWatcher(t, func(f *fixture) {
		f.stop()
		time.Sleep(time.Minute)
		f.appendText(".lock", "")
		f.stampTimes(".")
		f.startWatcher()
		f.requireGaps(3 * rotationDelay)
	})
}

func TestEarlyCopyOfAnIdleFileMakesNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[0\] are gaps`) {
		return
	}
	runWatcher(t, func(f *fixture) {
		f.writeText("copy", f.readText("journal"))
		time.Sleep(3 * copyDelay)
		f.writeText("journal", header)
		f.requireGaps(3 * rotationDelay)
	})
}

func TestReplacedJournalThatIsTruncatedUnreadKeepsItsHeader(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText(".temporary", f.readText("journal"))
		f.moveFile(".temporary", f.getPath("journal"))
		f.writeText("journal.1", f.readText("journal"))
		f.writeText("journal", "")
		f.requireSaved(2*idleTimeout, "2:100", true)
		f.appendText("journal", formatRows(3))
		f.requireSaved(2*idleTimeout, "3:100", true)
	})
}
