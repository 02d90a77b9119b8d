package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// newConnectedStore returns a store on a system clock at noon of day 1, whose first day is verified.
func newConnectedStore(t *testing.T) (*testStore, *fakeClock) {
	s, clock := newRealClockStore(t)
	clock.elapsed = 10 * time.Hour
	s.send(newSales("first", 20, 9*time.Hour)...)
	clock.elapsed = 36 * time.Hour
	s.observeTrueTime(clock)
	s.closeWithTotals(0, 2000, 0, 20)
	s.syncCentral()
	s.requireUnverifiedDays("")
	return s, clock
}

// observeTrueTime reports an aggregator's clock that equals the wall clock.
func (s *testStore) observeTrueTime(clock *fakeClock) {
	wall, _ := clock.readTime()
	s.ObserveCentralTime(wall)
}

func (s *testStore) runHours(clock *fakeClock, hourCount int) {
	s.t.Helper()
	for range hourCount {
		clock.elapsed += time.Hour
		s.requireNoError(s.RunDueReleases())
	}
}

func TestOfflineSuspensionMarksOnlyItsOwnDays(t *testing.T) {
	for suspension, expected := range map[time.Duration]string{
		5 * time.Minute: "1..1", 45 * time.Minute: "1..1", 14 * time.Hour: "1..2",
	} {
		s, clock := newConnectedStore(t)
		clock.offset = suspension
		s.runHours(clock, 72)
		s.observeTrueTime(clock)
		s.runHours(clock, 1)
		s.requireUnverifiedDays(expected)
	}
}

func TestUndoneJumpMarksNoLaterDay(t *testing.T) {
	for jump, expected := range map[time.Duration]string{9 * oneDay: "1..1", -9 * oneDay: ""} {
		s, clock := newConnectedStore(t)
		clock.offset = jump
		s.runHours(clock, 2)
		clock.offset = 0
		s.runHours(clock, 72)
		s.requireUnverifiedDays(expected)
	}
}

// A machine without a battery-backed clock boots with its last saved time, and gets the true one with the network.
func TestCorrectionOfTheBootTimeExtendsTheRestart(t *testing.T) {
	s, clock := newConnectedStore(t)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.runHours(clock, 4*24)
	clock.offset = 14 * time.Hour
	s.observeTrueTime(clock)
	s.requireUnverifiedDays("1..2 5..6")
}

func TestAggregatorEndsTheGapOfARightlyConfirmedJump(t *testing.T) {
	s, clock := newConnectedStore(t)
	clock.offset = 3 * time.Hour
	wall, _ := clock.readTime()
	_, err := s.ConfirmClock(wall)
	s.requireNoError(err)
	s.runHours(clock, 72)
	s.observeTrueTime(clock)
	s.requireGaps("no_transactions 1..3")
	s.requireUnverifiedDays("1..1")
}

func TestLossGapReachesTheConfirmedStart(t *testing.T) {
	s, clock := newConnectedStore(t)
	clock.elapsed = 2*oneDay + 10*time.Hour
	s.restart(nil)
	s.ObserveCentralTime(testStart.Add(clock.elapsed - 12*time.Hour))
	s.syncCentral()
	s.observeTrueTime(clock)
	s.requireGaps("gateway_replaced 1..2, no_transactions 1..1")
}

func TestCorrectionOfTheBootTimeExtendsEachOfflineRestart(t *testing.T) {
	s, clock := newConnectedStore(t)
	for range 2 {
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.runHours(clock, 4*24)
	}
	clock.offset = 14 * time.Hour // The first restart took that long.
	s.observeTrueTime(clock)
	s.requireUnverifiedDays("1..2 5..6 9..10")
}

func TestWrongClockOfTheOnlyAggregatorMisdatesNoLoss(t *testing.T) {
	for name, offset := range map[string]time.Duration{"slow until a restart": -12 * time.Hour, "fast": 30 * oneDay} {
		t.Run(name, func(t *testing.T) {
			s, clock := newConnectedStore(t)
			s.editStore(func(store *chain.Store) { store.TillsRetry = true })
			clock.elapsed = 2*oneDay + 10*time.Hour
			s.restart(nil)
			s.ObserveCentralTime(testStart.Add(clock.elapsed + offset))
			s.syncCentral()
			s.restart(s.disk.CopyFiles())
			s.observeTrueTime(clock)
			s.requireGaps("gateway_replaced 1..2, no_transactions 1..1")
			s.runHours(clock, 24)
			s.send(newSales("later", 20, 3*oneDay+9*time.Hour)...)
			s.runHours(clock, 48)
			if s.isFlagged(3) || s.engine.state.Recovery.UnallocatedDays.contains(getTestDay(3)) {
				t.Errorf("day 3 is flagged or unallocated; the gaps are %q", s.formatGaps())
			}
		})
	}
}
