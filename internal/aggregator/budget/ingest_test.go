package budget

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/share"
)

func TestIngestPermitEndsAtReleaseOrAfterLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := New(3, nil), time.Now()
		expectElapsed := func(step string, expected time.Duration) {
			t.Helper()
			if elapsed := time.Since(start); elapsed != expected {
				t.Errorf("%s: acquired after %s, expected %s", step, elapsed, expected)
			}
		}
		releaseFirst, releaseSecond := b.AcquireIngestPermit(), b.AcquireIngestPermit()
		releaseFirst()
		releaseFirst()
		b.AcquireIngestPermit()
		expectElapsed("a released permit", 0)
		b.AcquireIngestPermit()
		b.AcquireIngestPermit()
		expectElapsed("two permits that were never released", leaseDuration)
		releaseSecond()
		b.AcquireIngestPermit()
		expectElapsed("after a release that followed its lease", 2*leaseDuration)
	})
}

func TestJoinsGoBeforeGatewaysWithoutStarvingThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := New(1, nil), time.Now()
		b.AcquireIngestPermit() // Like the others, it is held for its whole lease.
		readDelays := make(chan time.Duration)
		go func() {
			b.AcquireIngestPermit()
			readDelays <- time.Since(start)
		}()
		synctest.Wait()
		for time.Since(start) < 2*joinLead {
			b.acquireIngestPermit(share.Live, joinLead)
		}
		if delay := <-readDelays; delay < joinLead || delay > joinLead+2*leaseDuration {
			t.Errorf("a read waited %s beside continuous joins, expected just over %s", delay, joinLead)
		}
	})
}

// delayPages makes a request wait for a permit, with a long backlog, until the returned function is called.
func delayPages(t *testing.T, b *Budget) (endDelay func()) {
	ctx, cancel := context.WithCancel(t.Context())
	reservation, err := b.AdmitRequest()
	if err != nil {
		t.Fatal(err)
	}
	b.meanCost, b.permits[Interactive].usedCount = time.Second, b.GetPermitCount(Interactive)
	go func() { _, _ = reservation.AcquirePermit(ctx, Interactive) }()
	synctest.Wait()
	return func() {
		cancel()
		synctest.Wait()
	}
}

func TestIngestKeepsItsMinimumShareWhilePagesAreDelayed(t *testing.T) {
	const stepDuration, runDuration = 20 * time.Millisecond, 10 * time.Second
	compute := func() { time.Sleep(stepDuration) }
	for name, runStep := range map[string]func(*Budget){
		"join":        func(b *Budget) { b.RunJoin(compute) },
		"publication": func(b *Budget) { b.RunIngest(compute) },
	} {
		synctest.Test(t, func(t *testing.T) {
			b := New(2, nil)
			b.SetLiveDemand(true, true)
			measureCores := func() float64 {
				var usedDuration time.Duration
				for start := time.Now(); time.Since(start) < runDuration; {
					if b.CanStartIngest(share.Live) {
						runStep(b)
						usedDuration += stepDuration
					} else {
						time.Sleep(time.Millisecond)
					}
				}
				return usedDuration.Seconds() / runDuration.Seconds()
			}
			endDelay := delayPages(t, b)
			busyCores := measureCores()
			endDelay()
			if idleCores := measureCores(); busyCores < 0.29 || busyCores > 0.31 || idleCores != 1 {
				t.Errorf("%s: ingest used %.2f cores beside pages and %.2f after them, expected 0.3 and 1",
					name, busyCores, idleCores)
			}
		})
	}
}

func TestHandshakeWaitsForItsShareOnlyWhilePagesAreDelayed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, nil)
		b.AcquireHandshakePermit()
		time.Sleep(2 * leaseDuration)
		endDelay := delayPages(t, b)
		ctx, cancel := context.WithTimeout(t.Context(), leaseDuration)
		defer cancel()
		if err := b.AwaitHandshakeShare(ctx); !errors.Is(err, context.DeadlineExceeded) || !b.CanStartIngest(share.Live) {
			t.Errorf("AwaitHandshakeShare returned %v, expected %v, and no delay of Live", err, context.DeadlineExceeded)
		}
		endDelay()
		if err := b.AwaitHandshakeShare(ctx); err != nil {
			t.Errorf("AwaitHandshakeShare returned %v on an idle node", err)
		}
	})
}
