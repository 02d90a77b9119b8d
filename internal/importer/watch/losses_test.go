package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

const oneDay = 24 * time.Hour

// formatLines returns one JSON line of 100 cents for each of the receipt numbers.
func formatLines(numbers ...int) (lines string) {
	for _, number := range numbers {
		lines += historyReceipt{1, number, saleTime, 1, 100}.formatRecords("jsonl")[0]
	}
	return lines
}

// requireGaps checks the days that are gaps within duration, each as its distance from the day of saleTime.
func (f *fixture) requireGaps(duration time.Duration, expected ...cell.Day) {
	f.Helper()
	(&history{fixture: f}).sleep(duration)
	_, isGap := (&history{fixture: f}).recordLines()
	var days []cell.Day
	for day := range isGap {
		if isGap[day] {
			days = append(days, day-f.getDay(saleTime))
		}
	}
	slices.Sort(days)
	if !slices.Equal(days, expected) {
		f.Fatalf("the days %d are gaps, expected %d\n%s", days, expected, &f.log)
	}
	if isRefundGap := f.listRefundGaps(); len(expected) == 0 && len(isRefundGap) > 0 {
		f.Fatalf("%d days are gaps for an unknown refund, expected none\n%s", len(isRefundGap), &f.log)
	}
}

// moveFile moves a file of the directory to path.
func (f *fixture) moveFile(name, path string) {
	f.requireSuccess(os.Rename(f.getPath(name), path))
	f.stampTimes(".")
}

func (f *fixture) archiveFile(name string) { f.moveFile(name, filepath.Join(f.TempDir(), name)) }

func TestUnreadableFileFlagsEachDaySinceItsFirstFailure(t *testing.T) {
	for _, end := range []func(*fixture){
		func(f *fixture) { f.archiveFile("export") },
		func(f *fixture) { f.writeText("export", "") },
	} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			for range 3 {
				f.appendText("export", "Other,Columns\n")
				f.requireSaved(0, "", false)
				f.clockLead.Add(int64(oneDay))
			}
			f.appendText("export", "Other,Columns\n")
			f.stop()
			f.startWatcher()
			end(f)
			f.requireGaps(3*rotationDelay, -1, 0, 1, 2, 3)
		})
	}
}

func TestFileThatLeavesWhileTheRelayIsDownIsAGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.kill()
		f.clockLead.Add(int64(2 * oneDay))
		f.archiveFile("journal")
		f.appendText("other", "")
		f.startWatcher()
		f.requireGaps(3*rotationDelay, -1, 0, 1, 2)
	})
}

func TestFileThatPassesWhileTheRelayIsDownIsAGap(t *testing.T) {
	for _, hasFileLeftBefore := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.startWatcher()
			if hasFileLeftBefore {
				f.appendText("first", formatLines(1))
				f.requireSaved(10*time.Second, "1:100", true)
				f.archiveFile("first")
				f.requireGaps(3 * rotationDelay)
			}
			f.stop()
			time.Sleep(time.Minute)
			f.appendText("second", formatLines(2))
			f.archiveFile("second")
			if hasFileLeftBefore {
				f.appendText("third", formatLines(3))
			}
			f.startWatcher()
			f.requireGaps(3*rotationDelay, -1, 0)
		})
	}
}

func TestRotationInsideTheDirectoryWhileTheRelayIsDownIsNoGap(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.stop()
		time.Sleep(time.Hour)
		f.appendText("journal", formatRows(2, 3))
		f.moveFile("journal", f.getPath("journal.1"))
		f.appendText("journal", header)
		f.startWatcher()
		f.requireSaved(rotationDelay, "2:200 3:100", true)
		f.requireGaps(copyDelay)
	})
}

func TestCutExportRetractsItsDay(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		f.clockLead.Add(int64(oneDay))
		f.requireSaved(0, "", true)
		f.appendText("export", formatLines(1)+formatLines(2)[:40])
		f.requireSaved(0, "1:100", false)
		if len(f.pending) != 1 || f.pending[0].Since > saleTime.UnixMilli() {
			f.Fatalf("the pending days are %v, expected that of %s", f.pending, saleTime)
		}
		f.appendText("export", formatLines(2)[40:])
		f.requireSaved(0, "2:100", true)
		if f.pending != nil {
			f.Fatalf("the pending days of a whole file are %v", f.pending)
		}
	})
}

func TestFilesAreListedWhileNoGatewayReplies(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.setCatalogFault(5*time.Second, errors.New("no gateway has replied"))
		f.startWatcher()
		f.appendText("moved", formatLines(1))
		f.appendText("truncated", formatLines(2))
		time.Sleep(2 * pollInterval)
		f.archiveFile("moved")
		f.writeText("truncated", formatLines(3, 4))
		f.requireSaved(time.Minute, "", false)
		f.setCatalogFault(0, nil)
		f.requireSaved(3*rotationDelay, "1:100 3:100 4:100 gap gap", true)
	})
}

func TestTruncationWithoutACopyIsAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("journal", formatLines(1))
		f.startWatcher()
		f.appendText("journal", formatLines(2))
		f.writeText("journal", formatLines(3))
		f.requireSaved(3*rotationDelay, "1:100 3:100 gap", true)
	})
}

func TestOnlyAFileThatWasWrittenAtOnceMayBeOverwritten(t *testing.T) {
	for _, isAppended := range []bool{false, true} {
		runFixture(t, func(f *fixture) {
			f.appendText("export", formatLines(1))
			f.startWatcher()
			time.Sleep(maxWriteTime)
			if isAppended {
				f.appendText("export", formatLines(2))
			}
			time.Sleep(dayEndMargin + time.Minute)
			f.writeText("export", formatLines(3))
			f.requireGaps(3*rotationDelay, map[bool][]cell.Day{true: {0}}[isAppended]...)
		})
	}
}

func TestNewFileWithTheNameSizeAndTimeOfAFinishedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		for number := range 3 {
			f.writeText(".upload", formatLines(number))
			f.requireSuccess(os.Chtimes(f.getPath(".upload"), saleTime, saleTime))
			f.moveFile(".upload", f.getPath("batch"))
			f.requireSaved(2*idleTimeout, fmt.Sprint(number, ":100"), true)
		}
	})
}

func TestOpenFilesAreBounded(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.openLimit = 4
		var expected []string
		for number := 10; number < 40; number++ {
			f.appendText(fmt.Sprint(number), formatLines(number))
			expected = append(expected, fmt.Sprint(number, ":100"))
		}
		f.startWatcher()
		f.requireSaved(0, strings.Join(expected, " "), true)
		var closedNames []string
		for _, file := range f.watcher.lister.takeListing().files {
			if file.handle == nil {
				closedNames = append(closedNames, file.Name)
			}
		}
		if len(closedNames) != len(expected)-f.openLimit {
			f.Fatalf("%d of %d files are closed, under a limit of %d", len(closedNames), len(expected), f.openLimit)
		}
		f.appendText(closedNames[0], formatLines(40))
		f.archiveFile(closedNames[0])
		f.requireSaved(3*rotationDelay, "gap", true)
	})
}

func TestSmallFileIsReadBetweenThePartsOfALargeOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.stepBytes = int64(len(formatLines(1, 2)))
		f.appendText("large", formatLines(1, 2, 3, 4, 5))
		f.appendText("small", formatLines(9))
		f.startWatcher()
		f.requireSaved(0, "1:100 2:100 9:100 3:100 4:100 5:100", true)
	})
}

func TestFileWithTwoNamesBecomesIdle(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSuccess(os.Symlink("journal", f.getPath("current")), os.Link(f.getPath("journal"), f.getPath("link")),
			os.Symlink("absent", f.getPath("dangling")))
		f.requireSaved(idleTimeout, "2:100", true)
	})
}

func TestCloseWaitsForTheLastReceipts(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", formatRows(3))
		f.clockLead.Store(int64(oneDay))
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)))
		if saved := strings.Join(f.saved, " "); saved != "2:100 3:100" {
			f.Fatalf("the close follows %q, expected every receipt", saved)
		}
	})
	runWatcher(t, func(f *fixture) {
		f.appendText("journal", formatRows(3)[:30])
		f.requireSaved(0, "", false)
		f.clockLead.Store(int64(oneDay))
		if f.watcher.FlushDay(f.Context(), f.getDay(saleTime)) == nil {
			f.Fatal("the close has overtaken a cut row")
		}
		f.requireSuccess(f.watcher.FlushDay(f.Context(), f.getDay(saleTime)-1))
	})
}

func TestTillMayGoOnWritingToAFileThatIsMovedAway(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSuccess(os.Mkdir(f.getPath("archive"), 0o700))
		f.moveFile("journal", f.getPath("archive/journal"))
		f.requireSaved(time.Minute, "2:100", true)
		f.appendText("archive/journal", formatRows(3))
		f.requireSaved(2*idleTimeout, "3:100", true)
		f.kill()
		f.startWatcher()
		f.requireGaps(3 * rotationDelay)
	})
}

func TestExportMayBeOverwrittenSoonAfterAStart(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("export", formatLines(1))
		f.startWatcher()
		f.stop()
		time.Sleep(oneDay)
		f.startWatcher()
		f.writeText("export", formatLines(2))
		f.requireSaved(3*rotationDelay, "1:100 2:100", true)
	})
}

func TestOnlyASupersededFileMayBeRemovedWhileTheRelayIsDown(t *testing.T) {
	for name, expected := range map[string][]cell.Day{"0": nil, "2": {1, 2, 3}} {
		runFixture(t, func(f *fixture) {
			for day := range 3 {
				f.appendText(fmt.Sprint(day), formatLines(day))
				f.stampTimes(".")
				f.startWatcher()
				f.requireGaps(2 * idleTimeout)
				f.stop()
				time.Sleep(oneDay)
			}
			f.archiveFile(name)
			f.startWatcher()
			f.requireGaps(3*rotationDelay, expected...)
		})
	}
}

func TestLostContentFlagsTheDaysThatItsRefundsCanChange(t *testing.T) {
	for _, c := range []struct {
		mapping, text string
		hasLinks      bool
	}{
		{mappingText, formatLines(1), true},
		{linkedMappingText, linkedHeader + formatLinkedRows(formatRows(1)), true},
		{mappingText, header + formatRows(1), false},
	} {
		runFixture(t, func(f *fixture) {
			f.writeText(".mapping", c.mapping)
			f.clockLead.Store(int64(25 * oneDay))
			f.appendText("journal", c.text)
			f.startWatcher()
			f.requireGaps(2 * idleTimeout)
			f.stop()
			f.writeText("journal", "")
			f.startWatcher()
			f.requireGaps(3*rotationDelay, 24, 25)
			first, isGap := f.getDay(saleTime)+24-cell.Day(f.catalog.CorrectionWindowDays), f.listRefundGaps()
			if isGap[first] != c.hasLinks || isGap[first-1] {
				t.Errorf("the loss of %q flags %v, expected the days from %s: %t", c.text, isGap, first, c.hasLinks)
			}
		})
	}
}

func TestMalformedRefundsOfOneReadShareTheirWindow(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		f.appendText("journal", formatLines(1)+`{"id":"2","type":"sale","ti`+"\n"+formatLines(3))
		f.requireGaps(2*pollInterval, 0)
		if len(f.refundGapTimes) > 0 {
			t.Errorf("a malformed sale flags %v, expected no earlier day", f.refundGapTimes)
		}
		f.appendText("journal", strings.Repeat(`{"id":"4","type":"void","ti`+"\n", 5)+formatLines(5))
		f.requireGaps(2*pollInterval, 0)
		expected := int(f.getDay(saleTime)-*f.catalog.Stores[0].Opened) + 1
		if count := len(f.refundGapTimes); count != expected {
			t.Errorf("the malformed voids give %d gap lines, expected %d", count, expected)
		}
	})
}
