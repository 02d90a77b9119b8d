package watch

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
)

// restartOnNextDay starts the watcher under a clock that a gateway confirms after checkDelay.
func (f *fixture) restartOnNextDay(checkDelay time.Duration) {
	f.clockLead.Add(int64(oneDay))
	f.startUnderWrongClock(0)
	time.Sleep(checkDelay)
	f.correctClock()
}

func TestJournalThatIsReplacedOrCompressedInADowntimeIsNotMissing(t *testing.T) {
	for _, textByName := range []map[string]string{
		{"journal": formatLines(1, 2)},
		{"journal": formatLines(2), "journal.1.gz": compressText(formatLines(1))},
		{"journal": "", "journal.1.gz": compressText(formatLines(1))},
	} {
		for _, checkDelay := range []time.Duration{clockCheckTimeout / 2, 3 * rotationDelay} {
			runFixture(t, func(f *fixture) {
				f.openJournal() // The handle prevents the reuse of the inode.
				f.stop()
				f.archiveFile("journal")
				for name, text := range textByName {
					f.writeText(name, text)
				}
				f.restartOnNextDay(checkDelay)
				f.requireGaps(3 * rotationDelay)
				f.clockLead.Add(int64(oneDay))
				f.requireGaps(3 * rotationDelay)
			})
		}
	}
}

func TestJournalThatGoesMissingUnderAnUncheckedClockFlagsEachDay(t *testing.T) {
	for _, checkDelay := range []time.Duration{clockCheckTimeout / 2, 3 * rotationDelay} {
		runFixture(t, func(f *fixture) {
			f.openJournal()
			f.stop()
			f.archiveFile("journal")
			f.restartOnNextDay(checkDelay)
			f.requireGaps(3*rotationDelay, -1, 0, 1)
			f.clockLead.Add(int64(oneDay))
			f.requireGaps(3*rotationDelay, -1, 0, 1, 2)
		})
	}
}

// loseJournal moves the journal with name to another directory during a restart.
func (f *fixture) loseJournal(name string) {
	f.appendText(name, formatLines(1))
	f.startWatcher()
	f.requireGaps(3 * rotationDelay)
	f.stop()
	f.archiveFile(name)
	f.startWatcher()
	f.requireGaps(3*rotationDelay, -1, 0)
}

// requireSuccessor checks whether the day after a receipt in the file with name is free of a gap.
func (f *fixture) requireSuccessor(name string, isSuccessor bool) {
	f.Helper()
	f.appendText(name, formatLines(2))
	expected := []cell.Day{-1, 0}
	f.requireGaps(3*rotationDelay, expected...)
	if !isSuccessor {
		expected = append(expected, 1)
	}
	f.clockLead.Add(int64(oneDay))
	f.requireGaps(3*rotationDelay, expected...)
}

func TestExportWithAMarkerFileSucceedsAMissingExport(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.loseJournal("sales-20260113.jsonl")
		f.appendText("sales-20260114.done", "")
		f.requireSuccessor("sales-20260114.jsonl", true)
	})
}

func TestOnlyAFileOfItsSeriesSucceedsAMissingJournal(t *testing.T) {
	for names, isSuccessor := range map[[2]string]bool{
		{"till101.jsonl", "kiosk-2026-01-14.jsonl"}:           false,
		{"till101.jsonl", "till102-20260114.jsonl"}:           false,
		{"till101.jsonl", "20260114.jsonl"}:                   false,
		{"sales-31Jan2026.jsonl", "sales-01Feb2026.jsonl"}:    true,
		{"sales-20260113-xK.jsonl", "sales-20260114-q.jsonl"}: true,
		{"af301c2e-77b1.jsonl", "0be4d9aa-c3f0.jsonl"}:        true,
	} {
		runFixture(t, func(f *fixture) {
			f.loseJournal(names[0])
			f.requireSuccessor(names[1], isSuccessor)
		})
	}
}

func TestNewJournalOfAnotherNumberedTillIsNoSuccessor(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[-1 0\] are gaps, expected \[-1 0 1\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.loseJournal("till101.jsonl")
		f.appendText("till102.jsonl", historyReceipt{2, 2, saleTime, 1, 100}.formatRecords("jsonl")[0])
		f.requireGaps(3*rotationDelay, -1, 0)
		f.clockLead.Add(int64(oneDay))
		f.requireGaps(3*rotationDelay, -1, 0, 1)
	})
}

func TestSuccessorUnderAnUncheckedClockFlagsTheDaysBeforeIt(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.loseJournal("journal")
		f.stop()
		f.appendText("journal", formatLines(2))
		f.restartOnNextDay(3 * rotationDelay)
		f.requireGaps(3*rotationDelay, -1, 0, 1)
		f.clockLead.Add(int64(oneDay))
		f.requireGaps(3*rotationDelay, -1, 0, 1)
	})
}
