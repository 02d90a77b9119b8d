package outbox

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

// A full copy-on-write file system refuses an overwrite too.
func TestRefusedOverwriteDoesNotFailTheOutbox(t *testing.T) {
	if knownbug.ExpectFailure(t, `the outbox has failed`) {
		return
	}
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("first"))
	f.disk.SetWriteHook(func() error { return &fs.PathError{Op: "write", Err: syscall.ENOSPC} })
	err := f.appendLines("second")
	if failure := f.GetStatus().Failure; failure != nil {
		t.Errorf("the outbox has failed with %v after the error %v, expected only a refusal", failure, err)
	}
}
