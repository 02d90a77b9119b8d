package outbox

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/vfs"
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

func TestMirrorThatOverwritesInPlaceAndDeletesLaterFilesCoversNoEarlierTime(t *testing.T) {
	for _, earlierLines := range [][]string{nil, {"first"}} {
		for _, isRestored := range []bool{false, true} {
			f, path, backup := &fixture{t: t, now: startTime}, t.TempDir(), t.TempDir()
			runOutbox := func(lines ...string) (since time.Time) {
				directory, err := vfs.Lock(path)
				f.requireSuccess(err)
				f.Outbox, err = Open(Config{Directory: directory, Key: testKey, GetTime: func() time.Time { return f.now }})
				f.requireSuccess(err)
				if f.state.CreationTime == 0 {
					t.Skip("the file system has no creation times")
				}
				since, f.now = f.GetStatus().Since, f.now.Add(time.Hour)
				f.requireSuccess(errors.Join(f.appendLines(lines...), f.Close(), directory.Close()))
				time.Sleep(20 * time.Millisecond) // Creation times have the resolution of the kernel's tick.
				return since
			}
			runOutbox(earlierLines...)
			f.requireSuccess(os.CopyFS(backup, os.DirFS(path)))
			runOutbox("lost")
			expected := startTime
			if isRestored {
				f.mirrorInPlace(backup, path)
				expected = f.now
			}
			for range 2 { // The marker flags only the first start.
				if since := runOutbox(); !since.Equal(expected) {
					t.Errorf("%q, isRestored=%t: the coverage starts at %s, expected %s", earlierLines, isRestored, since, expected)
				}
			}
		}
	}
}

// mirrorInPlace acts like rsync --inplace --delete, or robocopy /MIR.
func (f *fixture) mirrorInPlace(sourceDirectory, targetDirectory string) {
	sources, sourceError := os.ReadDir(sourceDirectory)
	targets, targetError := os.ReadDir(targetDirectory)
	f.requireSuccess(errors.Join(sourceError, targetError))
	for _, entry := range targets {
		if _, err := os.Stat(filepath.Join(sourceDirectory, entry.Name())); err != nil {
			f.requireSuccess(os.Remove(filepath.Join(targetDirectory, entry.Name())))
		}
	}
	for _, entry := range sources {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, entry.Name()))
		f.requireSuccess(errors.Join(err, os.WriteFile(filepath.Join(targetDirectory, entry.Name()), content, 0o600)))
	}
}
