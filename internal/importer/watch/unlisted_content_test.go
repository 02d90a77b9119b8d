package watch

import (
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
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
			}
			time.Sleep(2 * pollInterval)
			f.kill()
			f.startWatcher()
			f.appendText("journal", formatLines(2)) // This shows that the file is a journal.
			if isStopped {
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
			for _, copyName := range []string{"first", "journal.2"} {
				rotateJournal(copyName)
				f.requireGaps(2 * dayEndMargin)
			}
			f.appendText("journal", formatRows(4))
			rotateJournal(".outside")
			f.requireGaps(3*rotationDelay, 0)
		})
	}
}

func TestTouchedMarkerFileMakesNoGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		for range 3 {
			f.appendText("export.done", "")
			time.Sleep(2 * pollInterval)
			f.stop()
			f.startWatcher()
			f.requireGaps(dayEndMargin)
		}
	})
}

func TestTruncationOfAFileThatNeverHasAReceiptIsAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", "")
		f.startWatcher()
		f.requireGaps(2*pollInterval + pollInterval/2)
		f.appendText("journal", formatLines(1))
		f.writeText("journal", "")
		f.requireGaps(3*rotationDelay, 0)
	})
}

// truncateUnusedFile writes a receipt to the empty file name and truncates it, beside the journal otherName.
func (f *fixture) truncateUnusedFile(name, otherName string) {
	f.appendText(otherName, header+formatRows(1))
	f.appendText(name, "")
	f.startWatcher()
	f.requireGaps(2*pollInterval + pollInterval/2)
	f.appendText(name, header+formatRows(2))
	f.writeText(name, "")
}

func TestTruncationOfAnUnusedLanesFileIsAGap(t *testing.T) {
	for _, names := range [][2]string{{"2.LOG", "1.log"}, {"lane.002", "lane.001"}, {"2", "1"}, {"2.csv", "1.csv.1"}} {
		runFixture(t, func(f *fixture) {
			f.truncateUnusedFile(names[0], names[1])
			f.requireGaps(3*rotationDelay, 0)
		})
	}
}

func TestTruncationOfAFileThatIsNamedLikeAMarkerIsAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.truncateUnusedFile("lane.b", "lane.a")
		f.requireGaps(3*rotationDelay, 0)
	})
}

func TestFirstReceiptOfAPresumedMarkerMakesItsTruncationAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.truncateUnusedFile("lane.ok", "lane.a")
		time.Sleep(2 * pollInterval)
		f.kill()
		f.startWatcher()
		f.appendText("lane.ok", header+formatRows(3))
		f.requireGaps(3*rotationDelay, 0)
	})
}

func TestRotationOfAnUnusedLanesFileMakesNoGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("unused.csv", "")
		for _, copyName := range []string{
			"unused.csv.1", "2026-01-13.bak", "unused.old", "unused.old", "20260113-unused.csv",
		} {
			f.requireGaps(2 * copyDelay)
			f.writeText(copyName, "")
			f.writeText("unused.csv", "")
		}
		f.requireGaps(2 * copyDelay)
	})
}

func TestMarkerOfExportsThatAreMovedAwayMakesNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		for number := range 3 {
			f.requireGaps(2 * maxListingInterval)
			f.appendText("export.csv", header+formatRows(1+number))
			f.appendText("READY", "")
			f.requireGaps(2 * maxListingInterval)
			f.requireSuccess(os.Remove(f.getPath("export.csv")))
			f.requireGaps(3 * rotationDelay)
			f.writeText("READY", "")
		}
		f.requireGaps(3 * rotationDelay)
	})
}

func TestEmptyJournalOfAnotherLaneIsNoCopy(t *testing.T) {
	for _, isRenamed := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.truncateUnusedFile("lane1.csv", "lane10.csv")
			if isRenamed {
				f.moveFile("lane10.csv", f.getPath("lane10.csv.1"))
			} else {
				f.writeText("lane10.csv.1", f.readText("lane10.csv"))
			}
			f.writeText("lane10.csv", "")
			f.requireGaps(3*rotationDelay, 0)
		})
	}
}

func TestNewEmptyJournalOfAnotherLaneIsNoCopy(t *testing.T) {
	for _, name := range []string{"lane3.csv", "3.csv", "20260113-3.csv", "export.done"} {
		runFixture(t, func(f *fixture) {
			f.truncateUnusedFile("lane1.csv", "lane2.csv")
			f.appendText(name, "")
			f.requireGaps(3*rotationDelay, 0)
		})
	}
}

// The listings are those of a journal with that name that is written and truncated.
func TestTouchedMarkerWithAnUnknownNameMakesNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[0\] are gaps`) {
		return
	}
	runWatcher(t, func(f *fixture) {
		for range 2 {
			f.appendText("export.fertig", "")
			f.requireGaps(3 * rotationDelay)
		}
	})
}

// The listings are those of a loss beside a new, empty file.
func TestEmptyCopyWithAnUnrelatedNameMakesNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[0\] are gaps`) {
		return
	}
	runWatcher(t, func(f *fixture) {
		f.appendText("unused.csv", "")
		f.requireGaps(2 * copyDelay)
		f.writeText("second", "")
		f.writeText("unused.csv", "")
		f.requireGaps(3 * rotationDelay)
	})
}
