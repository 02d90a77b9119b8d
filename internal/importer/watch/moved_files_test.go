package watch

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/cell"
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

func TestRemovalOfAnArchivedFileIsAGapOnlyIfItsTillMayHaveItOpen(t *testing.T) {
	for successor, expected := range map[string]string{"": "gap gap", formatLines(2): ""} {
		runFixture(t, func(f *fixture) {
			f.openJournal()
			f.moveFile("journal", f.getPath(".journal"))
			f.appendText("journal", successor)
			f.requireGaps(3 * rotationDelay)
			f.stop()
			f.saved = nil
			f.writeText(".journal", "another file under a reused inode\n")
			f.startWatcher()
			f.requireSaved(3*rotationDelay, expected, true)
		})
	}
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

func TestWriteToAFileThatLeftTheDirectoryMeanwhileIsSavedOrAGap(t *testing.T) {
	runFixture(t, func(f *fixture) {
		handle := f.openJournal()
		f.stop()
		f.archiveFile("journal")
		f.startWatcher()
		f.requireSaved(3*rotationDelay, "gap gap", true)
		f.clockLead.Store(int64(oneDay))
		f.writeLines(handle, 2)
		(&history{fixture: f}).sleep(3 * rotationDelay)
		f.stop()
		if f.saved == nil {
			t.Error("the watcher saved nothing after the write, expected its receipt or a gap")
		}
	})
}

func TestEachDayIsAGapUntilAMissingJournalHasASuccessor(t *testing.T) {
	for names, isSuccessor := range map[[2]string]bool{
		{"journal", "journal"}: true, {"20260113.jsonl", "20260115.jsonl"}: true,
		{"journal", "other"}: false, {"20260113.jsonl", "other.1"}: false, {"journal", "20260115.jsonl"}: false,
	} {
		expected := []cell.Day{-1, 0, 1, 2}
		if !isSuccessor {
			expected = append(expected, 3)
		}
		runFixture(t, func(f *fixture) {
			f.appendText("other", formatLines(2))
			f.appendText(names[0], formatLines(1))
			f.startWatcher()
			f.requireGaps(3 * rotationDelay)
			f.stop()
			f.archiveFile(names[0])
			f.startWatcher()
			f.requireGaps(3*rotationDelay, -1, 0)
			f.kill()
			f.clockLead.Store(int64(2 * oneDay))
			f.startWatcher()
			f.appendText(names[1], formatLines(3))
			f.requireGaps(3*rotationDelay, -1, 0, 1, 2)
			f.clockLead.Store(int64(3 * oneDay))
			f.requireGaps(3*rotationDelay, expected...)
		})
	}
}

func TestNewFileOfAnotherTillIsNoSuccessorOfADatedJournal(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.appendText("front-20260113.jsonl", formatLines(1))
		handle, err := os.OpenFile(f.getPath("front-20260113.jsonl"), os.O_WRONLY|os.O_APPEND, 0)
		f.requireSuccess(err)
		defer handle.Close()
		f.startWatcher()
		f.requireSaved(0, "1:100", true)
		f.stop()
		f.archiveFile("front-20260113.jsonl")
		f.startWatcher()
		f.requireGaps(3*rotationDelay, -1, 0)
		f.appendText("bakery-20260113.jsonl", formatLines(2))
		f.requireGaps(3*rotationDelay, -1, 0)
		f.clockLead.Store(int64(oneDay))
		f.writeLines(handle, 3)
		f.requireGaps(3*rotationDelay, -1, 0, 1)
	})
}
