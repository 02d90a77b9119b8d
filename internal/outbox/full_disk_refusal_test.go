package outbox

import (
	"errors"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestFullDiskRefusesALineWithoutFailingTheOutbox(t *testing.T) {
	if knownbug.ExpectFailure(t, `expected ErrFull and no failure`) {
		return
	}
	f := newFixture(t, 0)
	f.disk.SetFreeSpace(1000)
	err := f.appendLines(strings.Repeat("x", 4000))
	if failure := f.GetStatus().Failure; !errors.Is(err, ErrFull) || failure != nil {
		t.Errorf("the error is %v and the failure %v, expected ErrFull and no failure", err, failure)
	}
}
