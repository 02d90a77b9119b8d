package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func (f *fixture) openJournal() *os.File {
	f.appendText("journal", formatLines(1))
	handle, err := os.OpenFile(f.getPath("journal"), os.O_WRONLY|os.O_APPEND, 0)
	f.requireSuccess(err)
	f.Cleanup(func() { handle.Close() })
	f.startWatcher()
	f.requireSaved(0, "1:100", true)
	return handle
}

func (f *fixture) writeLines(handle *os.File, numbers ...int) {
	_, err := handle.WriteString(formatLines(numbers...))
	f.requireSuccess(err)
}

func TestRestartFollowsAMovedFileThatItsTillStillWrites(t *testing.T) {
	for _, directory := range []string{"", "archive"} {
		runFixture(t, func(f *fixture) {
			f.requireSuccess(os.Mkdir(f.getPath("archive"), 0o700))
			handle, path := f.openJournal(), f.getPath(filepath.Join(directory, ".journal"))
			f.moveFile("journal", path)
			for number := 2; number < 8; number += 2 {
				f.requireSaved(2*rotationDelay, "", true)
				f.kill()
				f.requireSuccess(os.Rename(path, path+".1"))
				path += ".1"
				f.writeLines(handle, number)
				f.startWatcher()
				f.requireSaved(2*rotationDelay, fmt.Sprint(number, ":100"), true)
				f.writeLines(handle, number+1)
				f.requireSaved(0, fmt.Sprint(number+1, ":100"), true)
			}
		})
	}
}

func TestRestartFindsAFileThatLeftThePatternMeanwhile(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handle := f.openJournal()
		f.stop()
		f.moveFile("journal", f.getPath(".journal"))
		f.startWatcher()
		f.writeLines(handle, 2)
		f.requireSaved(3*rotationDelay, "2:100", true)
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

func TestArchivedFilesHaveABoundedNumberOfAnnotations(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startWatcher()
		for number := range maxArchivedCount + 10 {
			f.appendText(fmt.Sprint(number), formatLines(number))
		}
		f.requireGaps(2 * pollInterval)
		for number := range maxArchivedCount + 10 {
			f.moveFile(fmt.Sprint(number), f.getPath(fmt.Sprint(".", number)))
		}
		f.requireGaps(2 * rotationDelay)
		f.stop()
		if count := len(f.durableAnnotations); count != maxArchivedCount+1 {
			t.Errorf("there are %d annotations, expected %d and that of the directory", count, maxArchivedCount)
		}
	})
}

func TestRestartReadsNoOtherFileUnderTheInodeOfAMovedOne(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.openJournal()
		f.moveFile("journal", f.getPath(".journal"))
		f.requireSaved(3*rotationDelay, "", true)
		f.stop()
		f.writeText(".journal", formatLines(2))
		f.startWatcher()
		f.requireSaved(3*rotationDelay, "", true)
	})
}
