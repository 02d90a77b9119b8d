package watch

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/importer/mapping"
)

// writeLegacyProgress records that release 0.5.0 has read all of the file with name.
func (f *fixture) writeLegacyProgress(name string) {
	parsed, err := mapping.ReadFile(f.getPath(".mapping"))
	info, statError := os.Stat(f.getPath(name))
	f.requireSuccess(err, statError)
	f.durableAnnotations[fmt.Sprint("file:progress:", getSystemStatus(info).Ino)] = binary.AppendUvarint(
		binary.AppendUvarint(nil, uint64(info.Size())), xxh3.HashStringSeed(f.readText(name), hashEarlierMapping(parsed)))
}

// writeLegacyFinish records that release 0.5.0 has saved all of the file with name.
func (f *fixture) writeLegacyFinish(name string) {
	info, err := os.Stat(f.getPath(name))
	f.requireSuccess(err)
	version := xxh3.HashString(fmt.Sprintln(name, info.Size(), info.ModTime().UnixNano()))
	f.durableAnnotations[fmt.Sprintf("file:%016x", version)] = []byte{1}
	f.writeLegacyProgress(name)
}

// formatLongJournal returns the receipts 1 to 40 of lane 1, which exceed headBytes.
func formatLongJournal() string {
	text := header
	for number := 1; number <= 40; number++ {
		text += formatRows(number)
	}
	return text
}

func TestProgressOfRelease050IsKept(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", header+formatRows(1, 2))
		f.writeLegacyProgress("journal")
		f.appendText("journal", formatRows(2, 3))
		f.appendText("finished", header+formatRows(8, 9))
		f.writeLegacyFinish("finished")
		f.startWatcher()
		f.appendText("copy", header+formatRows(1, 8, 9))
		f.requireSaved(idleTimeout, "2:200 3:100", true)
		for name := range f.durableAnnotations {
			if strings.HasPrefix(name, markPrefix) {
				f.Errorf("the annotation %s remains", name)
			}
		}
	})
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
			f.sleep(2 * idleTimeout)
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
				f.stopTime = time.Now()
				change(f)
				time.Sleep(48 * time.Hour)
				f.startWatcher()
				f.requireGaps(2*idleTimeout, -1, 0)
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
		f.requireSaved(idleTimeout, "", true)
		f.stop()
		f.startWatcher()
		f.requireSuccess(os.Rename(filepath.Join(f.stateDirectory, "unmounted"), f.getPath("journal")))
		f.requireSaved(2*idleTimeout, "3:100", true)
	})
}

func TestMappingKeepsTheHashOfRelease050(t *testing.T) {
	parsed, err := mapping.Parse(strings.NewReader(mappingText + "stores: {A&B: S0001}\n"))
	if hash := hashEarlierMapping(parsed); err != nil || hash != 0xd2d076a2a5522d1f {
		t.Errorf("the hash is %#x with the error %v, expected that of release 0.5.0", hash, err)
	}
}

// writeStateOfVersion1 removes the version of the directory's annotation, and adds fields to it and to each file's.
func (f *fixture) writeStateOfVersion1(directoryFields, fileFields string) {
	for name, value := range f.durableAnnotations {
		fields := fileFields
		if name == directoryAnnotation {
			value, fields = bytes.Replace(value, []byte(`"version":2,`), nil, 1), directoryFields
		}
		f.durableAnnotations[name] = slices.Concat([]byte("{"+fields), value[1:])
	}
}

func TestPendingLossesOfRelease060BecomeGapsOnce(t *testing.T) {
	const periodFormat = `"%s":{"first":"2026-01-%[2]dT15:00:00Z","last":"2026-01-%[2]dT16:00:00Z"},`
	for _, fields := range [][2]string{
		{fmt.Sprintf(periodFormat, "doubt", 11), ""}, {"", fmt.Sprintf(periodFormat, "unreadable", 11)},
	} {
		runWatcher(t, func(f *fixture) {
			f.stop()
			f.writeStateOfVersion1(fields[0], fields[1])
			f.appendText("journal", formatRows(2))
			f.appendText("copy", header+formatRows(1, 1))
			f.setCatalogFault(0, errors.New("no gateway has replied"))
			f.startWatcher()
			f.stop()
			f.setCatalogFault(0, nil)
			f.startWatcher()
			f.requireSaved(idleTimeout, "gap 2:200", true)
			f.requireGaps(0, -2)
			f.kill()
			f.startWatcher()
			f.requireSaved(idleTimeout, "", true)
		})
	}
}

func TestListedBytesThatRelease060HasNotReadAreSaved(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSaved(idleTimeout, "2:100", true)
		f.setCatalogFault(0, errors.New("no gateway has replied"))
		f.appendText("journal", formatRows(3))
		f.sleep(2 * pollInterval)
		f.stop()
		f.writeStateOfVersion1("", `"unread":{"first":"2026-01-13T16:01:00Z","last":"2026-01-13T16:02:00Z"},`)
		f.setCatalogFault(0, nil)
		f.startWatcher()
		f.requireSaved(idleTimeout, "3:100", true)
	})
}
