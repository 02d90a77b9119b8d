package outbox

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestFullDiskRefusesALineWithoutFailingTheOutbox(t *testing.T) {
	f := newFixture(t, 0)
	f.disk.SetFreeSpace(1000)
	err := f.appendLines(strings.Repeat("x", 40_000))
	if failure := f.GetStatus().Failure; !errors.Is(err, ErrFull) || failure != nil {
		t.Errorf("the error is %v and the failure %v, expected ErrFull and no failure", err, failure)
	}
}

func TestOutboxThatFillsItsDiskKeepsExactlyTheConfirmedLines(t *testing.T) {
	for seed := range *seedCount {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, []int64{0, 1 << 20}[seed%2])
		var confirmed []string
		for refusedCount := 0; refusedCount < 20; {
			if refusedCount%5 == 0 {
				f.openFiles(f.disk.CopyAfterPowerLoss(nil))
				f.disk.SetFreeSpace(random.IntN(100_000))
				refusedCount++
			}
			line := strings.Repeat("x", 1+random.IntN(8000))
			err := f.Stage([][]byte{[]byte(line)}, time.Time{}, nil)
			if random.IntN(4) == 0 {
				f.StageAnnotation("watcher", make([]byte, random.IntN(40_000)))
			}
			if err == nil {
				err = f.CommitBefore(f.GetStatus().NextSequence)
			}
			switch {
			case err == nil:
				confirmed = append(confirmed, line)
			case errors.Is(err, ErrFull) && f.GetStatus().Failure == nil:
				refusedCount++
			default:
				t.Fatalf("seed %d: the error is %v, expected ErrFull and no failure", seed, err)
			}
		}
		f.disk.SetFreeSpace(1 << 20)
		f.requireSuccess(f.appendLines("last"))
		f.openFiles(f.disk.CopyAfterPowerLoss(nil))
		f.requireLines(append(confirmed, "last")...)
	}
}
