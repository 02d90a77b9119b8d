package watch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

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
		f.requireSaved(3*rotationDelay, "1:100 3:100 4:100", true)
	})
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
		for _, file := range f.watcher.lister.getListing().files {
			if file.handle == nil {
				closedNames = append(closedNames, file.Name)
			}
		}
		if len(closedNames) != len(expected)-f.openLimit {
			f.Fatalf("%d of %d files are closed, under a limit of %d", len(closedNames), len(expected), f.openLimit)
		}
		f.appendText(closedNames[0], formatLines(40))
		f.requireSaved(0, "40:100", true)
	})
}

func TestFileWithTwoNamesBecomesIdle(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.requireSuccess(os.Symlink("journal", f.getPath("current")), os.Link(f.getPath("journal"), f.getPath("link")),
			os.Symlink("absent", f.getPath("dangling")))
		f.requireSaved(idleTimeout, "2:100", true)
	})
}

func TestPatternsIgnoreLetterCase(t *testing.T) {
	l := &lister{patterns: []string{"*.csv*", "Z-[A-C].TXT"}}
	for name, expected := range map[string]bool{
		"lane1.csv": true, "LANE2.CSV": true, "Lane3.Csv.1": true, "S\xdcD.CSV": true, "z-b.txt": true,
		"z-d.txt": false, ".lane1.csv": false,
	} {
		if l.isWatched(name) != expected {
			t.Errorf("isWatched(%q) is %t, expected %t", name, !expected, expected)
		}
	}
}

func TestRestartCutsNoReceiptOfAFileWhoseNameIsNotUTF8(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const name, movedName = "kasse_s\xfcd.csv", "ge\xfcbt/kasse_s\xfcd.csv"
		if err := os.Mkdir(f.getPath(filepath.Dir(movedName)), 0o700); err != nil {
			t.Skipf("the file system needs UTF-8: %v", err)
		}
		f.appendText(name, header+formatRows(1, 2))
		f.startWatcher()
		f.requireSaved(0, "1:100", false)
		f.stop()
		f.startWatcher()
		f.requireSaved(3*rotationDelay, "", false)
		f.appendText(name, formatRows(2))
		f.moveFile(name, f.getPath(movedName))
		f.requireSaved(3*rotationDelay, "2:200", true)
		f.stop()
		f.appendText(movedName, formatRows(3))
		f.startWatcher()
		f.requireSaved(idleTimeout, "3:100", true)
	})
}
