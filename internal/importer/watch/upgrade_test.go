package watch

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer/mapping"
	"github.com/storesum/storesum/internal/knownbug"
)

// formatLaneRow returns a row of 100 cents.
func formatLaneRow(lane, number int) string { return fmt.Sprint(lane, formatRows(number)[1:]) }

// writeLegacyProgress records that release 0.5.0 has read all of the file with name.
func (f *fixture) writeLegacyProgress(name string) {
	parsed, err := mapping.ReadFile(f.getPath(".mapping"))
	encoded, encodeError := json.Marshal(parsed)
	info, statError := os.Stat(f.getPath(name))
	f.requireSuccess(err, encodeError, statError)
	f.durableAnnotations[fmt.Sprint("file:progress:", getSystemStatus(info).Ino)] = binary.AppendUvarint(
		binary.AppendUvarint(nil, uint64(info.Size())), xxh3.HashStringSeed(f.readText(name), xxh3.Hash(encoded)))
}

func TestReceiptsThatRelease050HeldAreSaved(t *testing.T) {
	for _, stepBytes := range []int64{0, 170} {
		runFixture(t, func(f *fixture) {
			f.stepBytes = stepBytes
			f.appendText(".mapping", "receipt_scope: store\n")
			// The ids have no lane, so that release took receipts 5 and 6 for interleaved, and held every receipt.
			f.appendText("journal", header+formatRows(1, 2, 3, 4, 5)+formatLaneRow(2, 6)+formatRows(5, 7))
			f.writeLegacyProgress("journal")
			f.startWatcher()
			f.requireSaved(idleTimeout, "1:100 2:100 3:100 4:100 5:200 6:100 7:100", true)
		})
	}
}

// writeLegacyFinish records that release 0.5.0 has saved all of the file with name.
func (f *fixture) writeLegacyFinish(name string) {
	info, err := os.Stat(f.getPath(name))
	f.requireSuccess(err)
	version := xxh3.HashString(fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano()))
	f.durableAnnotations[fmt.Sprintf("file:%016x", version)] = []byte{1}
	f.writeLegacyProgress(name)
}

func (f *fixture) setStopTime(instant time.Time) {
	f.durableAnnotations["running_at"] = instant.AppendFormat(nil, time.RFC3339Nano)
}

func (f *fixture) GetStopTime() time.Time {
	instant, _ := time.Parse(time.RFC3339Nano, string(f.annotations["running_at"])) // It is zero without setStopTime.
	return instant
}

// formatLongJournal returns the receipts 1 to 40 of lane 1, which exceed headBytes.
func formatLongJournal() string {
	text := header
	for number := 1; number <= 40; number++ {
		text += formatRows(number)
	}
	return text
}

func TestRewriteBeforeTheFirstReadAfterAnUpgradeIsSaved(t *testing.T) {
	writers := []func(*fixture, string){(*fixture).writeLegacyProgress, (*fixture).writeLegacyFinish}
	for _, writeAnnotations := range writers {
		runFixture(t, func(f *fixture) {
			otherLane := formatLaneRow(2, 50) + formatLaneRow(2, 51) + formatLaneRow(2, 52)
			f.appendText("export", formatLongJournal()+otherLane)
			writeAnnotations(f, "export")
			f.setCatalogFault(0, errors.New("no gateway has replied"))
			f.startWatcher()
			f.writeText("export", formatLongJournal()+formatRows(41, 42)+otherLane)
			f.requireSaved(idleTimeout, "", false)
			f.setCatalogFault(0, nil)
			(&history{fixture: f}).sleep(2 * idleTimeout)
			if !slices.Contains(f.saved, "41:100") || !slices.Contains(f.saved, "42:100") {
				f.Fatalf("saved %q, expected the receipts 41 and 42 among them", f.saved)
			}
		})
	}
}

func TestContentThatVanishesDuringAnUpgradeIsAGap(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"rotation":   func(f *fixture) { f.archiveFile("journal"); f.appendText("journal", header) },
		"truncation": func(f *fixture) { f.writeText("journal", header) },
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.appendText("journal", formatLongJournal())
				f.writeLegacyProgress("journal")
				f.setStopTime(time.Now())
				change(f)
				time.Sleep(48 * time.Hour)
				f.startWatcher()
				f.requireGaps(2*idleTimeout, -1, 0, 1, 2)
			})
		})
	}
}

func TestContentThatIsCopiedDuringAnUpgradeIsNoGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatLongJournal())
		f.appendText("finished", header+formatLaneRow(2, 50))
		f.appendText("marker", "")
		f.writeLegacyProgress("journal")
		f.writeLegacyFinish("finished")
		f.writeLegacyProgress("marker")
		f.appendText("journal.1", formatLongJournal()+formatRows(41))
		f.writeText("journal", header)
		f.appendText(".copy", f.readText("finished")) // It has another inode, and the same time.
		f.moveFile(".copy", f.getPath("finished"))
		f.moveFile("marker", f.getPath(".marker"))
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "40:100 41:100", true)
	})
}

func TestUpgradeWithAnUnmountedDirectoryKeepsItsProgress(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", header+formatRows(1, 2, 3))
		f.writeLegacyProgress("journal")
		f.moveFile("journal", filepath.Join(f.stateDirectory, "unmounted"))
		f.startWatcher()
		f.requireGaps(idleTimeout, -1, 0)
		f.clockLead.Store(int64(24 * time.Hour))
		f.requireGaps(idleTimeout, -1, 0, 1)
		f.stop()
		f.startWatcher()
		f.requireGaps(idleTimeout, -1, 0, 1)
		f.mutex.Lock()
		f.saved, f.checkedRefundGapCount = nil, len(f.refundGapTimes)
		f.mutex.Unlock()
		f.requireSuccess(os.Rename(filepath.Join(f.stateDirectory, "unmounted"), f.getPath("journal")))
		f.requireSaved(2*idleTimeout, "3:100", true)
	})
}

func TestUpgradeOmitsOnlyTheOldCopiesThatThePatternExcluded(t *testing.T) {
	for _, example := range []struct {
		name string
		// stopDelay is from the file's arrival to the stop of release 0.5.0.
		stopDelay time.Duration
		isOmitted bool
	}{
		{"journal.1", time.Second, true},
		{"journal.1", -time.Second, false},
		{"backlog", time.Second, false},
	} {
		runFixture(t, func(f *fixture) {
			f.appendText(example.name, header+"1,7,2025-10-01 15:00:07,milk,1,1.00\n")
			f.appendText("journal", header+formatRows(3))
			f.writeLegacyFinish("journal")
			info, err := os.Stat(f.getPath(example.name))
			f.requireSuccess(err)
			f.setStopTime(time.Unix(0, getChangeTime(info)).Add(example.stopDelay))
			f.startWatcher()
			(&history{fixture: f}).sleep(2 * idleTimeout)
			if isOmitted := len(f.saved) == 0; isOmitted != example.isOmitted {
				f.Fatalf("saved %q of the example %+v", f.saved, example)
			}
		})
	}
}

func TestJournalThatAMirrorReplacedBeforeAnUpgradeIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `saved ".*gap.*expected "41:100"`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatLongJournal())
		f.writeLegacyProgress("journal")
		f.appendText(".copy", formatLongJournal()+formatRows(41))
		f.moveFile(".copy", f.getPath("journal"))
		f.writeLegacyProgress("journal")
		f.startWatcher()
		f.requireSaved(2*idleTimeout, "41:100", true)
	})
}

func TestJournalThatIsCompressedDuringAnUpgradeIsNoGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `are gaps, expected \[\]`) {
		return
	}
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatLongJournal())
		f.writeLegacyProgress("journal")
		f.setStopTime(time.Now())
		f.appendText("journal.1.gz", compressText(formatLongJournal()))
		f.writeText("journal", header)
		f.startWatcher()
		f.requireGaps(2 * idleTimeout)
	})
}

func TestBackupHidesNoJournalThatLeavesDuringAnUpgrade(t *testing.T) {
	runFixture(t, func(f *fixture) {
		for _, name := range []string{"journal", "journal.bak"} {
			f.appendText(name, formatLongJournal())
			f.writeLegacyProgress(name)
		}
		f.setStopTime(time.Now())
		f.appendText("journal", formatRows(41))
		f.archiveFile("journal")
		f.startWatcher()
		f.requireGaps(2*idleTimeout, -1, 0)
	})
}
