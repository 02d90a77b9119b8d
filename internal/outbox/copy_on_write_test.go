package outbox

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// A full copy-on-write file system refuses an overwrite and a truncation too.
func refuseWrite() error { return &fs.PathError{Op: "write", Err: syscall.ENOSPC} }

func TestRefusedOverwriteDoesNotFailTheOutbox(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &fakeGateway{}
		f := newFixture(t, 0)
		f.requireSuccess(f.appendLines("first"))
		f.disk.SetWriteHook(refuseWrite)
		for _, line := range []string{"staged", "refused"} {
			if err := f.appendLines(line); !errors.Is(err, ErrFull) || f.GetStatus().Failure != nil {
				t.Fatalf("the error is %v and the failure %v, expected only ErrFull", err, f.GetStatus().Failure)
			}
		}
		if err := flushOnce(f.Outbox, gateway); err == nil || !slices.Equal(gateway.lines, []string{"first"}) ||
			gateway.cursor.Spans != nil {
			t.Errorf("Flush returned %v, and the gateway has %q and %+v; expected the durable line without a claim",
				err, gateway.lines, gateway.cursor)
		}
		f.disk.SetWriteHook(nil)
		f.requireSuccess(f.appendLines("last"))
		f.deliverTo(gateway)
		if !slices.Equal(gateway.lines, []string{"first", "staged", "last"}) {
			t.Errorf("the gateway has %q", gateway.lines)
		}
		f.openFiles(f.disk.CopyAfterPowerLoss(nil))
		f.requireLines("first", "staged", "last")
	})
}

func TestCopyOnWriteDiskThatFillsAtAnyWriteLosesNoConfirmedLine(t *testing.T) {
	for seed := range *seedCount {
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, 0)
		var confirmed []string
		isFull := false
		refuseSometimes := func() error {
			isFull = isFull != (random.IntN(8) == 0)
			if isFull {
				return refuseWrite()
			}
			return nil
		}
		for number := range 60 {
			f.disk.SetWriteHook(refuseSometimes)
			line := strconv.Itoa(number)
			err := f.appendLines(line)
			if err == nil {
				confirmed = append(confirmed, line)
			}
			f.now = f.now.Add(time.Duration(random.IntN(8)) * time.Hour)
			if err != nil && !errors.Is(err, ErrFull) || f.DeleteExpired() != nil || f.GetStatus().Failure != nil {
				t.Fatalf("seed %d: the error is %v and the failure %v", seed, err, f.GetStatus().Failure)
			}
			if random.IntN(10) == 0 || number == 59 {
				f.openFiles(f.disk.CopyAfterPowerLoss(random))
				saved := slices.DeleteFunc(f.readLines(), func(line string) bool { return !slices.Contains(confirmed, line) })
				if !slices.Equal(saved, confirmed) {
					t.Fatalf("seed %d: the outbox has %q of %q", seed, saved, confirmed)
				}
			}
		}
	}
}
