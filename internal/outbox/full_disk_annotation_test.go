package outbox

import (
	"errors"
	"testing"
)

func TestLargeAnnotationOnAFullDiskDoesNotFailTheOutbox(t *testing.T) {
	f := newFixture(t, 0)
	f.disk.SetFreeSpace(1000)
	f.StageAnnotation("watcher", make([]byte, 40_000))
	err := f.appendLines("line")
	if failure := f.GetStatus().Failure; failure != nil {
		t.Fatalf("the outbox has failed with %v after the error %v, expected only a refusal", failure, err)
	}
	// The annotation is not durable, so the watcher must get an error, and no later line may overtake it.
	if laterError := f.appendLines("refused"); !errors.Is(err, ErrFull) || !errors.Is(laterError, ErrFull) {
		t.Fatalf("the errors are %v and %v, expected ErrFull", err, laterError)
	}
	f.disk.SetFreeSpace(1 << 20)
	f.requireSuccess(f.appendLines("last"))
	f.openFiles(f.disk.CopyAfterPowerLoss(nil))
	f.requireLines("line", "last")
	if byteCount := len(f.GetAnnotations()["watcher"]); byteCount != 40_000 {
		t.Errorf("the annotation has %d bytes, expected 40000", byteCount)
	}
}
