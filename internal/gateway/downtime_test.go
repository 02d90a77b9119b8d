package gateway

import (
	"math"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/lane"
)

// newVerifiedStore returns a store at noon of day 1, whose first day is verified.
func newVerifiedStore(t *testing.T) *testStore {
	s := newTestStore(t)
	s.send(newSales("first", 30, 9*time.Hour)...)
	s.advanceTo(36 * time.Hour)
	s.closeWithTotals(0, 3000, 0, 30)
	s.requireUnverifiedDays("")
	return s
}

func TestDowntimeIsUnverifiedUntilControlTotalsAgree(t *testing.T) {
	closure := []cell.DayRange{{First: getTestDay(2), Last: getTestDay(2)}}
	for name, test := range map[string]struct {
		downtime time.Duration
		store    chain.Store
		expected string
	}{
		"one second":  {time.Second, chain.Store{}, "1..1"},
		"two days":    {2 * oneDay, chain.Store{}, "1..3"},
		"closure":     {2 * oneDay, chain.Store{Closures: closure}, "1..1 3..3"},
		"tills_retry": {2 * oneDay, chain.Store{TillsRetry: true}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			s := newVerifiedStore(t)
			s.editStore(func(store *chain.Store) {
				store.Closures, store.TillsRetry = test.store.Closures, test.store.TillsRetry
			})
			s.config.ManualTime = s.clock.now.Add(test.downtime)
			for range 2 { // The second process knows the downtime only from the disk.
				s.restart(s.disk.CopyAfterPowerLoss(nil))
			}
			s.editStore(func(store *chain.Store) { store.TillsRetry = true }) // It covers only later downtimes.
			s.advanceTo(5 * oneDay)
			s.requireUnverifiedDays(test.expected)
			for offset := 1; offset <= 3; offset++ {
				s.closeWithTotals(offset, 0, 0, 0)
			}
			s.requireUnverifiedDays("")
		})
	}
}

func TestDowntimeFollowsTheSystemClock(t *testing.T) {
	for downtime, expected := range map[time.Duration]string{0: "1..1", time.Hour: "1..1", oneDay: "1..2"} {
		s := newVerifiedStore(t)
		start, elapsed := s.clock.now.Add(downtime), time.Duration(0)
		s.config.Clock = func() (time.Time, time.Duration) { return start.Add(elapsed), elapsed }
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		elapsed = 4 * oneDay // No aggregator confirms the clock.
		s.requireNoError(s.RunDueReleases())
		s.requireUnverifiedDays(expected)
	}
}

func TestFailedBatchIsADowntime(t *testing.T) {
	s := newVerifiedStore(t)
	s.disk.FailWrites(s.disk.GetWriteCount()+1, math.MaxInt)
	if _, err := s.Ingest(encodeLines(t, newSales("lost", 1, 36*time.Hour)), false); err == nil {
		t.Fatal("Ingest succeeded on a failing disk")
	}
	s.disk.FailWrites(0, 0)
	s.advanceTo(3 * oneDay)
	s.requireUnverifiedDays("1..1")
}

func TestFailedBatchMarksTheDaysOfItsLines(t *testing.T) {
	s := newVerifiedStore(t)
	s.advanceTo(2*oneDay + time.Hour)
	s.disk.FailWrites(s.disk.GetWriteCount()+1, math.MaxInt)
	if _, err := s.Ingest(encodeLines(t, newSales("late", 1, oneDay+15*time.Hour)), false); err == nil {
		t.Fatal("Ingest succeeded on a failing disk")
	}
	s.disk.FailWrites(0, 0)
	s.editStore(func(store *chain.Store) { store.TillsRetry = true })
	s.advanceTo(3 * oneDay)
	s.requireUnverifiedDays("1..2")
}

func TestTillsRetryInANewBundleCoversNoEarlierDowntime(t *testing.T) {
	s := newVerifiedStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Stores[0].TillsRetry = true
	for _, start := range []time.Duration{2 * oneDay, 5 * oneDay} {
		s.config.ManualTime = testStart.Add(start)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.advanceTo(start + 2*oneDay)
		s.requireUnverifiedDays("1..2")
	}
}

func TestTillsRetryInANewBundleCoversNoDowntimeThatIsMeasuredLater(t *testing.T) {
	s, clock := newConnectedStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Stores[0].TillsRetry = true
	for range 2 { // The second downtime follows the edit.
		clock.elapsed += oneDay
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.observeTrueTime(clock)
		s.runHours(clock, 48)
		s.requireUnverifiedDays("1..2")
	}
}

func TestDowntimeOfAClosureOutlastsRestartsUntilItsFirstSale(t *testing.T) {
	s := newVerifiedStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(2), Last: getTestDay(2)}}
	})
	s.config.ManualTime = testStart.Add(3*oneDay + 7*time.Hour)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.tradeDays(3, 4)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.requireUnverifiedDays("1..1 3..3")
	s.send(newSales("late", 20, 2*oneDay+10*time.Hour)...)
	s.advanceTo(6 * oneDay)
	s.requireUnverifiedDays("1..3")
}

func TestCleanStopKeepsTheDaysOfFailedBatches(t *testing.T) {
	s, clock := newConnectedStore(t)
	s.disk.FailWrites(s.disk.GetWriteCount()+1, math.MaxInt)
	if _, err := s.Ingest(encodeLines(t, newSales("lost", 1, 36*time.Hour)), false); err == nil {
		t.Fatal("Ingest succeeded on a failing disk")
	}
	clock.elapsed += oneDay
	s.disk.FailWrites(0, 0)
	s.requireNoError(s.CheckReady())
	s.clock.readTime()
	s.requireNoError(s.Close())
	s.restart(s.disk.CopyFiles())
	s.requireUnverifiedDays("1..2")
}

func TestTotalsThatShowARefundOfALanesDowntimeFlagTheDayOfItsSale(t *testing.T) {
	const downtimeStart = 3*oneDay + 12*time.Hour
	for _, hasDowntime := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		s.tradeInBothLanes(3*oneDay + 9*time.Hour)
		start := testStart.Add(downtimeStart)
		if hasDowntime {
			s.b.downtimes = []lane.Span{{Since: start.UnixMilli(), Through: start.Add(time.Hour).UnixMilli()}}
			s.reportUntil(4*oneDay, s.b)
		}
		s.reportUntil(4*oneDay+8*time.Hour, s.a) // Without a downtime, lane b is only late.
		s.closeWithTotals(3, 4000, 100, 40)
		s.reportUntil(4*oneDay+10*time.Hour, s.a)
		if s.isFlagged(1) != hasDowntime {
			t.Errorf("hasDowntime=%t: isFlagged(1)=%t; the gaps are %q", hasDowntime, !hasDowntime, s.formatGaps())
		}
	}
}
