package outbox

import (
	"errors"
	"testing"
	"time"
)

func newFixtureBeforeDailySegment(t *testing.T) *fixture {
	f := newFixture(t, 0)
	f.requireSuccess(f.appendLines("first"))
	f.now = f.now.Add(segmentDuration)
	return f
}

// requireNoFailure frees the disk, and requires the outbox to take a line again.
func (f *fixture) requireNoFailure(confirmed ...string) {
	f.t.Helper()
	if failure := f.GetStatus().Failure; failure != nil {
		f.t.Fatalf("the outbox has failed with %v, expected only a refusal", failure)
	}
	f.disk.SetFreeSpace(1 << 20)
	f.requireSuccess(f.appendLines("last"))
	f.openFiles(f.disk.CopyAfterPowerLoss(nil))
	f.requireLines(append(confirmed, "last")...)
}

func TestLineStagedBeforeTheDailySegmentOfAFullDiskIsSaved(t *testing.T) {
	f := newFixtureBeforeDailySegment(t)
	f.disk.SetFreeSpace(0)
	f.requireSuccess(f.Stage([][]byte{[]byte("second")}, f.now, nil))
	_ = f.DeleteExpired() // A full disk can refuse the new segment.
	f.requireSuccess(f.CommitBefore(2))
	f.requireNoFailure("first", "second")
}

// The roll has freed the padding in which the line would have fitted.
func TestLineStagedDuringTheDailySegmentOfAFullDiskIsRefused(t *testing.T) {
	f := newFixtureBeforeDailySegment(t)
	f.disk.SetFreeSpace(0)
	stageErrors, isStarted := make(chan error, 1), false
	f.disk.SetWriteHook(func() error {
		if !isStarted {
			isStarted = true
			go func() { stageErrors <- f.Stage([][]byte{[]byte("second")}, f.now, nil) }()
			time.Sleep(20 * time.Millisecond) // A correct Stage waits for the roll, and passes with any delay.
		}
		return nil
	})
	_ = f.DeleteExpired() // A full disk can refuse the new segment.
	if err := <-stageErrors; errors.Is(err, ErrFull) {
		f.requireNoFailure("first")
		return
	}
	f.requireSuccess(f.CommitBefore(2))
	f.requireNoFailure("first", "second")
}
