package outbox

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/lane"
)

func TestNoClaimCoversARefusalUnlessTillsRetry(t *testing.T) {
	const maxBytes = 64 << 10
	for name, followRefusals := range map[string]func(*fixture, Gateway){
		"no event": func(*fixture, Gateway) {},
		"accepted line": func(f *fixture, gateway Gateway) {
			f.deliverTo(gateway)
			f.requireSuccess(f.appendLines("accepted"))
		},
		"close": func(f *fixture, _ Gateway) {
			f.requireSuccess(f.Close())
			f.openFiles(f.disk.CopyFiles())
		},
		"power loss": func(f *fixture, _ Gateway) { f.openFiles(f.disk.CopyAfterPowerLoss(nil)) },
	} {
		for _, tillsRetry := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				gateway := &editedGateway{edit: func(reply *lane.Reply) {
					reply.Time, reply.Clock, reply.TillsRetry = time.Now(), lane.SystemClock, tillsRetry
				}}
				f := &fixture{t: t, now: time.Now(), maxBytes: maxBytes}
				advanceClock := func() time.Time {
					time.Sleep(time.Hour)
					f.now = time.Now()
					return f.now
				}
				f.openFiles(nil)
				f.deliverTo(gateway)
				before, refusalTimes := advanceClock(), []time.Time{}
				for len(refusalTimes) < 200 {
					now := advanceClock()
					if err := f.appendLines(strings.Repeat("x", 10_000)); errors.Is(err, ErrFull) {
						f.RecordRefusal(RefusedLines{})
						refusalTimes = append(refusalTimes, now)
					}
				}
				advanceClock()
				followRefusals(f, gateway)
				after := advanceClock()
				advanceClock()
				f.deliverTo(gateway)
				for _, refusalTime := range refusalTimes {
					if gateway.cursor.Covers(refusalTime, refusalTime.Add(time.Second)) != tillsRetry {
						t.Fatalf("%s, tillsRetry=%t: cursor %+v, refusal at %s", name, tillsRetry, gateway.cursor, refusalTime)
					}
				}
				if !gateway.cursor.Covers(before, before.Add(time.Minute)) ||
					!gateway.cursor.Covers(after, after.Add(time.Minute)) {
					t.Errorf("%s: the cursor %+v lacks time without a refusal", name, gateway.cursor)
				}
			})
		}
	}
}

// newDeliveringFixture has delivered to the gateway, whose clock follows that of the synctest bubble.
func newDeliveringFixture(t *testing.T, tillsRetry bool) (*fixture, *editedGateway) {
	gateway := &editedGateway{edit: func(reply *lane.Reply) {
		reply.Time, reply.Clock, reply.TillsRetry = time.Now(), lane.SystemClock, tillsRetry
		reply.CorrectionWindowDays = 30
	}}
	f := &fixture{t: t, now: time.Now()}
	f.openFiles(nil)
	f.deliverTo(gateway)
	return f, gateway
}

func (f *fixture) sleepFor(duration time.Duration) time.Time {
	time.Sleep(duration)
	f.now = time.Now()
	return f.now
}

func containsInstant(spans []lane.Span, instant time.Time) bool {
	return slices.ContainsFunc(spans, func(span lane.Span) bool {
		return span.Since <= instant.UnixMilli() && instant.UnixMilli() < span.Through
	})
}

// Each round refuses lines on a full disk, or after a failed write, and ends with or without a restart.
func TestRandomRefusalsOutlastRestartsAndRetractTheirDates(t *testing.T) {
	for seed := range *seedCount {
		synctest.Test(t, func(t *testing.T) {
			random, tillsRetry := rand.New(rand.NewPCG(seed, 0)), seed%5 == 4
			f, gateway := newDeliveringFixture(t, tillsRetry)
			var refusedTimes, dates, refundTimes, idleTimes []time.Time
			for range 4 {
				f.requireSuccess(f.appendLines("accepted"))
				idleTimes = append(idleTimes, f.sleepFor(time.Hour))
				f.sleepFor(30 * time.Hour)
				f.deliverTo(gateway)
				if random.IntN(2) == 0 {
					f.disk.FailWrites(f.disk.GetWriteCount()+1, f.disk.GetWriteCount()+1)
				} else {
					f.disk.SetFreeSpace(0)
					f.requireSuccess(f.DeleteExpired()) // The daily segment has no allocated space.
					f.disk.SetFreeSpace(0)
				}
				for range 1 + random.IntN(4) {
					now := f.sleepFor(time.Hour)
					if f.appendLines(strings.Repeat("x", 1<<20)) == nil {
						t.Fatalf("seed %d: the outbox has accepted a line, expected a refusal", seed)
					}
					date, hasRefund := now.Add(-time.Duration(random.IntN(20))*time.Hour), random.IntN(4) == 0
					f.RecordRefusal(RefusedLines{date, date, hasRefund})
					refusedTimes, dates = append(refusedTimes, now), append(dates, date)
					if hasRefund {
						refundTimes = append(refundTimes, now)
					}
				}
				f.disk.SetWriteHook(nil)
				f.sleepFor(time.Hour)
				switch {
				case random.IntN(2) == 0:
					f.openFiles(f.disk.CopyAfterPowerLoss(nil))
				case random.IntN(2) == 0 || f.GetStatus().Failure != nil:
					_ = f.Close()
					f.openFiles(f.disk.CopyFiles())
				default:
					f.disk.SetFreeSpace(1 << 30)
				}
			}
			f.requireSuccess(f.appendLines("accepted"))
			f.openFiles(f.disk.CopyFiles())
			f.deliverTo(gateway)
			cursor := gateway.cursor
			for _, instant := range slices.Concat(refusedTimes, dates, idleTimes) {
				expected := tillsRetry || slices.Contains(idleTimes, instant)
				if cursor.Covers(instant, instant.Add(time.Millisecond)) != expected {
					t.Errorf("seed %d: Covers(%s)=%t for the cursor %+v", seed, instant, !expected, cursor)
				}
			}
			for _, instant := range refundTimes {
				if containsInstant(cursor.Losses, instant) == tillsRetry {
					t.Errorf("seed %d: the losses are %v after the refused refund at %s", seed, cursor.Losses, instant)
				}
			}
			if len(refundTimes) == 0 && len(cursor.Losses) > 0 {
				t.Errorf("seed %d: the losses are %v, expected none without a refused refund", seed, cursor.Losses)
			}
			for name := range f.disk.CopyFiles() {
				if strings.HasPrefix(name, refusalPrefix) {
					t.Errorf("seed %d: the file %s has outlasted an accepted line", seed, name)
				}
			}
		})
	}
}

func TestRefusalOutlastsADiskThatAcceptsNoWrite(t *testing.T) {
	if knownbug.ExpectFailure(t, `covers the refusal`) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		f, gateway := newDeliveringFixture(t, false)
		f.disk.SetWriteHook(func() error { return syscall.EROFS })
		refusedAt := f.sleepFor(time.Hour)
		if f.appendLines("refused") == nil {
			t.Fatal("the outbox has accepted a line, expected a refusal")
		}
		f.RecordRefusal(RefusedLines{})
		_ = f.Close()
		f.sleepFor(time.Hour)
		f.openFiles(f.disk.CopyFiles())
		f.deliverTo(gateway)
		if gateway.cursor.Covers(refusedAt, refusedAt.Add(time.Millisecond)) {
			t.Errorf("the cursor %+v covers the refusal at %s", gateway.cursor, refusedAt)
		}
	})
}

func FuzzParseRefusalName(f *testing.F) {
	f.Add(refusalRun{lane.Span{Since: 1, Through: 2}, lane.Span{Since: 0, Through: 4}, true, false}.formatName())
	f.Fuzz(func(t *testing.T, name string) {
		if run, isValid := parseRefusalName(name); isValid && run.join(run) != run {
			t.Errorf("%q parses as %+v, whose union with itself is %+v", name, run, run.join(run))
		}
	})
}
