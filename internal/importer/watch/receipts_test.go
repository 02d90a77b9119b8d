package watch

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/importer/mapping"
)

func (f *fixture) restartWithMapping(text string) {
	f.stop()
	f.writeText(".mapping", text)
	f.startWatcher()
}

func TestMappingEditSavesNoReceiptAgain(t *testing.T) {
	for edited, expected := range map[string][2]string{
		mappingText + "categories: {milk: bread}\n":                          {"2:100", ""},
		mappingText + "receipt_scope: day\n":                                 {"20260113-2:100", ""},
		strings.Replace(mappingText, "UTC", "Europe/Paris", 1):               {"2:100", "1:200"},
		strings.Replace(mappingText, "lane: Lane", "lane: Units", 1):         {"2:100", ""},
		strings.Replace(mappingText, "receipt: Receipt", "receipt: Time", 1): {"2026-01-13 15:02:07:100", "gap"},
	} {
		runWatcher(t, func(f *fixture) {
			f.restartWithMapping(edited)
			f.requireSaved(idleTimeout, expected[0], true)
			f.appendText("copy", f.readText("journal"))
			f.requireSaved(idleTimeout, expected[1], true)
		})
	}
}

func TestCorrectedMappingReadsAnUnreadableFileAgain(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("export", strings.Replace(header, "Amount", "Net", 1)+formatRows(1))
		f.startWatcher()
		f.moveFile("export", f.getPath("export.1"))
		f.requireSaved(2*rotationDelay, "gap gap", true)
		f.restartWithMapping(strings.Replace(mappingText, "amount: Amount", "amount: Net", 1))
		f.requireSaved(0, "1:100", true)
	})
}

func TestVoidOfAReceiptUnderAnEarlierSchemeIsAGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSaved(idleTimeout, "2:100", true)
		f.restartWithMapping("receipt_scope: store\n" +
			strings.Replace(mappingText, "lane: Lane", "lane: Lane, type: Type, original_receipt: Original", 1))
		f.appendText("voids", "Type,Original,"+header+"void,1,"+formatRows(3))
		f.requireGaps(2*idleTimeout, 0)
	})
}

func TestExportWithoutItsSecondsCountsOnce(t *testing.T) {
	for _, scope := range []string{"time", "lane_day"} {
		runFixture(t, func(f *fixture) {
			f.appendText(".mapping", "receipt_scope: "+scope)
			f.appendText("export", header+formatRows(1, 2))
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.saved = nil
			f.restartWithMapping(f.readText(".mapping"))
			f.writeText("export", header+strings.ReplaceAll(formatRows(1, 2), ":07", ""))
			f.requireSaved(2*idleTimeout, "", true)
			f.appendText("other", header+strings.ReplaceAll(formatRows(1, 1), ":07", ""))
			f.requireGaps(2*idleTimeout, 0)
		})
	}
}

func TestDamagedFingerprintsLoseNoReceipt(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		path := filepath.Join(f.stateDirectory, "2026-01-13"+fingerprintSuffix)
		content, err := os.ReadFile(path)
		content[len(content)/2]++
		f.requireSuccess(err, os.WriteFile(path, append(content, 1), 0o600))
		f.appendText("repeat", header+formatRows(1, 1, 2))
		f.startWatcher()
		f.requireSaved(0, "1:200", false)
		f.stop()
		clear(f.durableAnnotations) // The outbox is damaged, and may lack the lines.
		f.startWatcher()
		f.requireSaved(0, "1:200", false)
	})
}

func TestProgressOfRelease050IsKept(t *testing.T) {
	runFixture(t, func(f *fixture) {
		saved := header + formatRows(1, 2)
		f.appendText("journal", saved+formatRows(2, 3))
		f.appendText("finished", header+formatRows(8, 9))
		parsed, err := mapping.ReadFile(f.getPath(".mapping"))
		encoded, encodeError := json.Marshal(parsed)
		journal, journalError := os.Stat(f.getPath("journal"))
		finished, finishedError := os.Stat(f.getPath("finished"))
		f.requireSuccess(err, encodeError, journalError, finishedError)
		version := xxh3.HashString(fmt.Sprintln("finished", finished.Size(), finished.ModTime().UnixNano()))
		f.durableAnnotations[fmt.Sprintf("file:%016x", version)] = []byte{1}
		f.durableAnnotations[fmt.Sprint("file:progress:", getSystemStatus(journal).Ino)] = binary.AppendUvarint(
			binary.AppendUvarint(nil, uint64(len(saved))), xxh3.HashStringSeed(saved, xxh3.Hash(encoded)))
		f.startWatcher()
		f.appendText("copy", header+formatRows(1, 8, 9))
		f.requireSaved(idleTimeout, "2:200 3:100", true)
		for name := range f.durableAnnotations {
			if strings.HasPrefix(name, legacyPrefix) {
				f.Errorf("the annotation %s remains", name)
			}
		}
	})
}

func TestLogHasNoReceiptID(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", "1,778899,2026-01-13 15:03:07,milk,1,free\n")
		f.requireSaved(idleTimeout, "2:100 gap", true)
		if log := f.log.String(); strings.Contains(log, "778899") || !strings.Contains(log, "file=journal line=5") {
			f.Fatalf("the log has the receipt's number, or lacks its file and line:\n%s", log)
		}
	})
}

func TestJournalsFromBeforeTheWindowAreLeftToAnImport(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.clockLead.Store(int64(100 * oneDay))
		f.appendText("journal", header+formatRows(1, 2))
		f.startWatcher()
		f.requireSaved(idleTimeout, "", true)
		f.appendText("journal", formatRows(3)) // The till's clock can be wrong, so the gateway must reject it.
		f.requireSaved(idleTimeout, "3:100", true)
	})
}

func TestOnlyDerivedIDsAreMarked(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("lines", formatLines(7))
		f.requireSaved(0, "7:100", false)
		for index, expected := range []bool{true, false} {
			if transaction, err := pos.Parse(f.lines[index]); err != nil || transaction.HasDerivedID != expected {
				f.Errorf("%s gives %v, expected HasDerivedID=%t", f.lines[index], err, expected)
			}
		}
	})
}
