package outbox

import (
	"maps"
	"testing"
	"time"
)

func TestBackupThatOverwritesTheFilesInPlaceCoversNoEarlierTime(t *testing.T) {
	for name, stopOutbox := range map[string]func(*fixture) error{
		"close":           (*fixture).Close,
		"kill after idle": (*fixture).DeleteExpired,
	} {
		for _, isRestored := range []bool{false, true} {
			f := newFixture(t, 0)
			f.requireSuccess(f.appendLines("first"))
			f.requireSuccess(f.DeleteExpired())
			backup := f.disk.CopyFiles()
			f.requireSuccess(f.appendLines("lost"))
			f.requireSuccess(stopOutbox(f))
			files, expected := f.disk.CopyFiles(), startTime
			f.now = startTime.Add(time.Hour)
			if isRestored {
				maps.Copy(files, backup)
				expected = f.now
			}
			for range 2 { // The marker flags only the first start.
				f.openFiles(files)
				if since := f.GetStatus().Since; !since.Equal(expected) {
					t.Errorf("%s, isRestored=%t: the coverage starts at %s, expected %s", name, isRestored, since, expected)
				}
				files, f.now = f.disk.CopyFiles(), f.now.Add(time.Hour)
			}
		}
	}
}
