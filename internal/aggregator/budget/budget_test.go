package budget

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/refusal"
)

const (
	coreCount   = 4
	requestCost = 4 * time.Millisecond
	// capacity is in requests a second.
	capacity = coreCount * int(time.Second/requestCost)
)

type loadReport struct {
	answeredCount, refusedCount int
	// lastLatency is that of the last answered request.
	lastLatency time.Duration
}

// sendLoad sends requests at rate for duration. Each waits for barrierDelay, then holds a permit for requestCost.
func sendLoad(t *testing.T, b *Budget, rate int, duration, barrierDelay time.Duration) (report loadReport) {
	var group sync.WaitGroup
	var mutex sync.Mutex
	for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second / time.Duration(rate)) {
		start := time.Now()
		reservation, err := b.AdmitRequest()
		if err != nil {
			report.refusedCount++
			continue
		}
		group.Go(func() {
			defer reservation.Release()
			time.Sleep(barrierDelay)
			permit, _ := reservation.AcquirePermit(t.Context(), Interactive)
			time.Sleep(requestCost)
			permit.Release()
			mutex.Lock()
			defer mutex.Unlock()
			if time.Now().Before(end) {
				report.answeredCount, report.lastLatency = report.answeredCount+1, time.Since(start)
			}
		})
	}
	group.Wait()
	return report
}

func TestOverloadKeepsThroughputAndAShortQueue(t *testing.T) {
	for _, factor := range []int{2, 5} {
		synctest.Test(t, func(t *testing.T) {
			b := New(coreCount, nil)
			report := sendLoad(t, b, factor*capacity, 4*time.Second, 3*time.Millisecond)
			if report.answeredCount < 4*capacity*98/100 || report.lastLatency > 2*targetBacklog {
				t.Errorf("at %d times capacity: %+v", factor, report)
			}
			sendLoad(t, b, capacity/2, time.Second, 0)
			if burst := sendLoad(t, b, 10*capacity, 30*time.Millisecond, 0); burst.refusedCount > 0 {
				t.Errorf("a burst after the overload had %d refusals", burst.refusedCount)
			}
		})
	}
}

func TestRequestsThatWaitForTheBarrierCauseNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if report := sendLoad(t, New(coreCount, nil), capacity/2, 5*time.Second, 2*time.Second); report.refusedCount > 0 {
			t.Errorf("%d refusals at half capacity", report.refusedCount)
		}
	})
}

func TestLargeRequestsLeaveMemoryForSmallOnes(t *testing.T) {
	b := New(coreCount, nil)
	large, _ := b.AdmitRequest()
	small, _ := b.AdmitRequest()
	if err := large.ReserveBytes(MaxBytes/5*4 - requestOverheadBytes); refusal.GetCode(err) != refusal.Overloaded {
		t.Errorf("a large request over the limit got %v", err)
	}
	if err := small.ReserveBytes(SmallRequestBytes / 2); err != nil {
		t.Errorf("a small request got %v", err)
	}
	if err := large.ReserveBytes(MaxBytes / 5); refusal.GetCode(err) != refusal.TooManyRows {
		t.Errorf("a request that is over the limit by itself got %v", err)
	}
	if _, err := b.AdmitSubquery(true); refusal.GetCode(err) != refusal.Overloaded {
		t.Errorf("admission to a full node got %v", err)
	}
	large.Release()
	small.Release()
	large.AddBytes(1)
	if usedBytes := b.usedBytes.Load(); usedBytes != 0 {
		t.Errorf("%d bytes are reserved after every release", usedBytes)
	}
}

// A page takes a permit for each of several steps, and only one of them is long.
func TestLaterStepsDoNotWaitForNewerRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const requestCount, stepCost = 100, requestCost / 40
		b, latencies := New(coreCount, nil), make([]time.Duration, requestCount)
		var group sync.WaitGroup
		for index := range requestCount {
			time.Sleep(time.Microsecond)
			start := time.Now()
			reservation, _ := b.AdmitRequest()
			group.Go(func() {
				defer reservation.Release()
				for _, cost := range []time.Duration{stepCost, requestCost - 3*stepCost, stepCost, stepCost} {
					permit, _ := reservation.AcquirePermit(t.Context(), Interactive)
					time.Sleep(cost)
					permit.Release()
				}
				latencies[index] = time.Since(start)
			})
		}
		group.Wait()
		for index, latency := range latencies {
			if limit := time.Duration(index/coreCount+5) * requestCost; latency > limit {
				t.Fatalf("request %d of the burst took %s, expected at most %s", index, latency, limit)
			}
		}
	})
}

func TestShortScanOvertakesALongOneThatRenews(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, runningCount := New(1, nil), atomic.Int32{}
		runScan := func(stepCount int) time.Duration {
			start := time.Now()
			reservation, _ := b.AdmitRequest()
			defer reservation.Release()
			permit, _ := reservation.AcquirePermit(t.Context(), Interactive)
			for range stepCount {
				if err := permit.Renew(t.Context()); err != nil || runningCount.Add(1) > 1 {
					t.Errorf("Renew returned %v with %d scans running on one core", err, runningCount.Load())
				}
				time.Sleep(time.Millisecond)
				runningCount.Add(-1)
			}
			permit.Release()
			return time.Since(start)
		}
		var group sync.WaitGroup
		group.Go(func() { runScan(100) })
		time.Sleep(time.Millisecond / 2)
		if latency := runScan(10); latency > 22*time.Millisecond {
			t.Errorf("a scan of 10 ms took %s beside one of 100 ms", latency)
		}
		group.Wait()
	})
}

func TestSustainedOverloadShedsClientsThenSubqueriesButNoLaterRound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, nil)
		holder, _ := b.AdmitRequest()
		b.meanCost, b.burstStart = 10*time.Millisecond, time.Time{}
		permit, _ := holder.TryAcquirePermit(Interactive)
		defer permit.Release()
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = holder.AcquirePermit(ctx, Interactive) }() // It stays queued until cancel.
		synctest.Wait()
		b.lastShedTime = time.Now()
		for _, step := range []struct {
			admit func() (*Reservation, error)
			limit time.Duration
		}{
			{b.AdmitRequest, targetBacklog},
			{func() (*Reservation, error) { return b.AdmitSubquery(false) }, subqueryBacklog},
		} {
			for _, err := step.admit(); err == nil; {
				_, err = step.admit()
			}
			if backlog := b.GetBacklog(); backlog <= step.limit || backlog > step.limit+b.meanCost {
				t.Errorf("refusals began at a backlog of %s, expected just over %s", backlog, step.limit)
			}
		}
		for b.GetBacklog() < 2*maxBurstBacklog {
			if _, err := b.AdmitSubquery(true); err != nil {
				t.Fatalf("a later round got %v", err)
			}
		}
		cancel()
		synctest.Wait()
	})
}

func TestLargestBulkRequestsLeaveRoomForSmallOnes(t *testing.T) {
	b, admittedCount := New(coreCount, nil), 0
	reserveBulk := func(cost time.Duration) error {
		reservation, _ := b.AdmitRequest()
		return reservation.ReserveBulk(cost)
	}
	for reserveBulk(time.Hour) == nil {
		admittedCount++
	}
	if err := reserveBulk(200 * time.Millisecond); err != nil || admittedCount != 4 {
		t.Errorf("after %d of the largest requests, a small one got %v; expected 4 and no refusal", admittedCount, err)
	}
}

func TestPermitIsFreeWhileItsHolderIsBlocked(t *testing.T) {
	b := New(1, nil)
	blocked, _ := b.AdmitRequest()
	other, _ := b.AdmitRequest()
	permit, _ := blocked.AcquirePermit(t.Context(), Bulk)
	permit.RunBlocking(func() {
		borrowed, isAcquired := other.TryAcquirePermit(Bulk)
		if !isAcquired {
			t.Error("the only permit is in use while its holder is blocked")
		}
		borrowed.Release()
	})
	if _, isAcquired := other.TryAcquirePermit(Bulk); isAcquired {
		t.Error("the only permit is free after RunBlocking")
	}
}

func TestCancelledWaiterKeepsNoPermit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reservation, _ := New(1, nil).AdmitRequest()
		for range 100 {
			permit, isAcquired := reservation.TryAcquirePermit(Bulk)
			if !isAcquired {
				t.Fatal("the only permit is in use after every holder has released it")
			}
			// The timeout and the release are simultaneous, so either may reach the waiter first.
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			time.AfterFunc(time.Millisecond, permit.Release)
			permit, _ = reservation.AcquirePermit(ctx, Bulk)
			permit.Release()
			cancel()
			time.Sleep(time.Millisecond)
		}
	})
}

func TestSmallBacklogCountsAsBurstForLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := New(1, nil)
		holder, _ := b.AdmitRequest()
		b.meanCost = 50 * time.Millisecond
		permit, _ := holder.TryAcquirePermit(Interactive)
		defer permit.Release()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for range 2 { // The first gets the permit when the holder's lease ends, and the second stays queued.
			go func() {
				queued, _ := holder.AcquirePermit(ctx, Interactive)
				<-ctx.Done()
				queued.Release()
			}()
		}
		time.Sleep(3 * time.Second)
		if _, err := b.AdmitRequest(); err != nil {
			t.Errorf("AdmitRequest with a backlog of 50 ms for 3 s: %v", err)
		}
		if _, err := b.AdmitRequest(); err == nil {
			t.Error("AdmitRequest succeeded with a backlog of 100 ms after 3 s")
		}
	})
}
