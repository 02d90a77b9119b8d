package outbox

import (
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestLargeAnnotationOnAFullDiskDoesNotFailTheOutbox(t *testing.T) {
	if knownbug.ExpectFailure(t, `the outbox has failed`) {
		return
	}
	f := newFixture(t, 0)
	f.disk.SetFreeSpace(1000)
	f.StageAnnotation("watcher", make([]byte, 40_000))
	err := f.appendLines("line")
	if failure := f.GetStatus().Failure; failure != nil {
		t.Errorf("the outbox has failed with %v after the error %v, expected only a refusal", failure, err)
	}
}
