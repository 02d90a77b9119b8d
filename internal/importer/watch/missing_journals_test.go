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
		{"journal": "", "journal.1": formatLines(1)},
		{"journal.gz": compressText(formatLines(1))},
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
func (f *fixture) loseJournal(name string) { f.loseJournalWithText(name, formatLines(1)) }

func (f *fixture) loseJournalWithText(name, text string) {
	f.appendText(name, text)
	f.startWatcher()
	f.requireGaps(3 * rotationDelay)
	f.stop()
	f.archiveFile(name)
	f.startWatcher()
	f.requireGaps(3*rotationDelay, -1, 0)
}

// requireSuccessor checks whether the day after the receipts of text in the file with name is free of a gap.
func (f *fixture) requireSuccessor(name, text string, isSuccessor bool) {
	f.Helper()
	f.appendText(name, text)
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
		f.requireSuccessor("sales-20260114.jsonl", formatLines(2), true)
	})
}

func TestOnlyAFileOfItsSeriesSucceedsAMissingJournal(t *testing.T) {
	for names, isSuccessor := range map[[2]string]bool{
		{"till101.jsonl", "kiosk-2026-01-14.jsonl"}:                                      false,
		{"till101.jsonl", "till102-20260114.jsonl"}:                                      false,
		{"till101.jsonl", "20260114.jsonl"}:                                              false,
		{"sales-31Jan2026.jsonl", "sales-01Feb2026.jsonl"}:                               true,
		{"till1-20260113.jsonl", "till2-20260114.jsonl"}:                                 false,
		{"20260113-0101.jsonl", "20260114-0102.jsonl"}:                                   false,
		{"till-front-20260113", "till-bakery-20260114"}:                                  false,
		{"shift9", "shift10"}:                                                            false,
		{"till1-2026-01-13_09-30", "till1-2026-01-14_08-00"}:                             true,
		{"till1-13.01.2026", "till1-14.01.2026"}:                                         true,
		{"20260113T093000.jsonl", "20260114T080000.jsonl"}:                               true,
		{"export000199.jsonl", "export000200.jsonl"}:                                     true,
		{"af301c2e-77b1-4c2d-9e0f-1a2b3c4d5e6f", "0be4d9aa-c3f0-4b1a-8d2e-6f5e4d3c2b1a"}: true,
	} {
		runFixture(t, func(f *fixture) {
			f.loseJournal(names[0])
			f.requireSuccessor(names[1], formatLines(2), isSuccessor)
		})
	}
}

func TestNewJournalOfAnotherNumberedTillIsNoSuccessor(t *testing.T) {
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

func TestOnlyAFileWithItsLaneSucceedsAMissingJournal(t *testing.T) {
	for _, names := range [][2]string{
		{"shift9", "shift10"}, {"sales-20260113-xK.csv", "sales-20260114-q.csv"},
		{"af301c2e-77b1.csv", "0be4d9aa-c3f0.csv"}, {"400101.csv", "400102.csv"},
	} {
		for lane, isSuccessor := range map[string]bool{"1": true, "2": false} {
			runFixture(t, func(f *fixture) {
				f.loseJournalWithText(names[0], header+formatRows(1, 2))
				f.kill()
				f.startWatcher()
				f.requireSuccessor(names[1], header+formatLaneRows(lane, 3, 4), isSuccessor)
			})
		}
	}
}

// copyAndMoveJournal writes the files of textByName during a downtime, in which the journal leaves the directory.
func (f *fixture) copyAndMoveJournal(textByName map[string]string) {
	f.openJournal()
	f.stop()
	f.archiveFile("journal")
	for name, text := range textByName {
		f.writeText(name, text)
	}
	f.startWatcher()
	f.requireGaps(3*rotationDelay, -1, 0)
	f.clockLead.Add(int64(oneDay))
	f.requireGaps(3*rotationDelay, -1, 0, 1)
}

func TestJournalThatIsCopiedAndMovedInADowntimeIsMissing(t *testing.T) {
	runFixture(t, func(f *fixture) { f.copyAndMoveJournal(map[string]string{"journal.bak": formatLines(1)}) })
}

// The listings are those of an idle lane's journal that is compressed.
func TestJournalThatIsMovedBesideACompressedCopyIsMissing(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[\] are gaps, expected \[-1 0\]`) {
		return
	}
	runFixture(t, func(f *fixture) { f.copyAndMoveJournal(map[string]string{"journal.gz": compressText(formatLines(1))}) })
}

// The files equal those of one till that numbers its journals.
func TestJournalOfATillWithAnotherLongNumberIsNoSuccessor(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[-1 0\] are gaps, expected \[-1 0 1\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.loseJournal("400101.jsonl")
		f.requireSuccessor("400102.jsonl", formatLines(2), false)
	})
}

func TestNameWithTheDateOfItsReceiptsSucceedsAMissingJournal(t *testing.T) {
	if knownbug.ExpectFailure(t, `the days \[-1 0 1\] are gaps, expected \[-1 0\]`) {
		return
	}
	for _, names := range [][2]string{
		{"journal_20260112_0905.jsonl", "journal_20260113_0850.jsonl"},
		{"journal_20260112_0003.jsonl", "journal_20260113_0002.jsonl"},
		{"journal_26-01-12.jsonl", "journal_26-01-13.jsonl"},
		{"journal_12-31-2025.jsonl", "journal_1-13-2026.jsonl"},
	} {
		runFixture(t, func(f *fixture) {
			f.loseJournal(names[0])
			f.requireSuccessor(names[1], formatLines(2), true)
		})
	}
}

// Till 0851 has a number that spells a time just before its receipts.
func TestDatedJournalOfAnotherTillIsNoSuccessor(t *testing.T) {
	for _, names := range [][2]string{
		{"journal_20260112_0850.jsonl", "journal_20260113_0851.jsonl"},
		{"journal_20260112_0101.jsonl", "journal_20260113_0102.jsonl"},
		{"till_1_26-01-13.jsonl", "till_2_26-01-13.jsonl"},
		{"till_1-1-10.jsonl", "till_1-1-11.jsonl"},
	} {
		runFixture(t, func(f *fixture) {
			f.loseJournal(names[0])
			f.requireSuccessor(names[1], formatLines(2), false)
		})
	}
}
