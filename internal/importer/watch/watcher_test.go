package watch

import (
	"errors"
	"os"
	"testing"
	"time"
)

func TestRotationKeepsTheRowsAfterTheLastPoll(t *testing.T) {
	for _, rotate := range []func(f *fixture, path string) error{
		func(_ *fixture, path string) error { return os.Rename(path, path+".1") },
		func(_ *fixture, path string) error { return os.Remove(path) },
		func(f *fixture, path string) error {
			content, err := os.ReadFile(path)
			f.appendText("copy", string(content))
			return errors.Join(err, os.Truncate(path, 0))
		},
	} {
		runWatcher(t, func(f *fixture) {
			f.appendText("journal", formatRows(2))
			f.requireSuccess(rotate(f, f.getPath("journal")))
			f.appendText("journal", header+formatRows(3))
			f.requireSaved(3*idleTimeout, "2:200 3:100", true)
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
		f.requireGaps(idleTimeout)
	})
}

func TestReplacedJournalThatIsTruncatedUnreadKeepsItsHeader(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText(".temporary", f.readText("journal"))
		f.moveFile(".temporary", f.getPath("journal"))
		f.writeText("journal.1", f.readText("journal"))
		f.writeText("journal", "")
		f.requireSaved(2*idleTimeout, "2:100", true)
		f.appendText("journal", formatRows(3))
		f.requireSaved(2*idleTimeout, "3:100", true)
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

func TestFileThatIsReplacedInsideAReceiptRecordsNoHalf(t *testing.T) {
	runWatcher(t, func(f *fixture) {
		f.writeText(".temporary", f.readText("journal")+formatRows(2))
		f.moveFile(".temporary", f.getPath("journal"))
		f.requireSaved(3*rotationDelay, "", false)
		f.appendText("journal", formatRows(2))
		f.requireSaved(idleTimeout, "2:300", true)
	})
}

func TestBackupThatEndsInsideAReceiptRecordsNoHalf(t *testing.T) {
	for _, length := range []int{0, 10, len(formatRows(2)) - 2} {
		runWatcher(t, func(f *fixture) {
			f.writeText("journal.bak", f.readText("journal")+formatRows(2)[:length])
			f.sleep(pollInterval)
			f.appendText("journal", formatRows(2, 2))
			f.requireSaved(idleTimeout, "2:300", true)
			f.kill()
			f.startWatcher()
			f.archiveFile("journal.bak")
			f.requireSaved(idleTimeout, "", true)
		})
	}
}
