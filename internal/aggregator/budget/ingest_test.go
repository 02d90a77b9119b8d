package budget

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestIngestPermitEndsAtReleaseOrAfterLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, start := New(4, nil), time.Now()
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

func TestIngestKeepsAQuarterOfTheCoresWhileRequestsArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(8, nil)
		countPermits := func() (count int) {
			for start := time.Now(); time.Since(start) == 0; count++ {
				b.AcquireIngestPermit()
			}
			return count - 1
		}
		reservation, err := b.AdmitRequest()
		if err != nil {
			t.Fatal(err)
		}
		reservation.Release()
		busyCount := countPermits()
		time.Sleep(ingestIdleDelay)
		if idleCount := countPermits(); busyCount != 2 || idleCount != 4 {
			t.Errorf("ingest has %d permits after a request and %d later, expected 2 and 4", busyCount, idleCount)
		}
	})
}

func TestLongWaitGivesIngestHalfOfTheCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(4, nil)
		_, _ = b.AdmitRequest()
		var group sync.WaitGroup
		for range maxIngestWait/leaseDuration + 2 {
			group.Go(func() { b.AcquireIngestPermit() })
		}
		group.Wait()
		start := time.Now()
		b.AcquireIngestPermit()
		if time.Since(start) != 0 {
			t.Errorf("the second permit came after %s, expected at once", time.Since(start))
		}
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
			b.AcquireJoinPermit()
		}
		if delay := <-readDelays; delay < joinLead || delay > joinLead+2*leaseDuration {
			t.Errorf("a read waited %s beside continuous joins, expected just over %s", delay, joinLead)
		}
	})
}

func TestIngestPausesForARequestAfterAnIdleTime(t *testing.T) {
	const ms = time.Millisecond
	for _, test := range []struct{ idleDuration, requestDuration, expectedPause time.Duration }{
		{time.Second, 7 * ms, 7 * ms}, {time.Second, time.Second, maxIngestPause}, {3 * ms, time.Second, 6 * ms},
		{0, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			b := New(4, nil)
			earlier, _ := b.AdmitRequest()
			earlier.Release()
			time.Sleep(test.idleDuration)
			start := time.Now()
			request, _ := b.AdmitRequest()
			time.AfterFunc(test.requestDuration, request.Release)
			second, _ := b.AdmitRequest()
			second.Release()
			b.AcquireJoinPermit()()
			if pause := time.Since(start); pause != test.expectedPause {
				t.Errorf("%+v: ingest paused for %s", test, pause)
			}
		})
	}
}

func TestLongWaitOnAnIdleNodeGivesIngestNoMoreCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(4, nil)
		request, _ := b.AdmitRequest()
		request.Release()
		var group sync.WaitGroup
		for range maxIngestWait/leaseDuration + 2 {
			group.Go(func() { b.AcquireIngestPermit() })
		}
		group.Wait()
		start := time.Now()
		b.AcquireIngestPermit()
		if time.Since(start) != leaseDuration {
			t.Errorf("the second permit came after %s, expected after the first one's lease", time.Since(start))
		}
	})
}

func TestHandshakesArePacedOnlyWhileRequestsCompeteWithALiveBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(4, nil)
		for requestCount := range 3 {
			for _, hasLiveBurst := range []bool{false, true} {
				start, expected := time.Now(), time.Duration(0)
				if hasLiveBurst && requestCount == 2 {
					expected = busyHandshakeInterval
				}
				b.SetLiveBurst(hasLiveBurst)
				b.PaceHandshake()
				if delay := time.Since(start); delay != expected {
					t.Errorf("%d requests, hasLiveBurst %t: delay %s, expected %s", requestCount, hasLiveBurst, delay, expected)
				}
			}
			if _, err := b.AdmitRequest(); err != nil {
				t.Fatal(err)
			}
		}
	})
}
