package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// fakeClock is a wall clock that can jump.
type fakeClock struct{ elapsed, offset time.Duration }

func (c *fakeClock) readTime() (time.Time, time.Duration) {
	return testStart.Add(c.elapsed + c.offset), c.elapsed
}

func newRealClockStore(t *testing.T) (*testStore, *fakeClock) {
	s, clock := newTestStore(t), &fakeClock{}
	s.config.Clock = clock.readTime
	s.restart(nil)
	return s, clock
}

func (s *testStore) requireReleasedThrough(sinceStart time.Duration) {
	s.t.Helper()
	s.requireNoError(s.RunDueReleases())
	if through := s.GetStatus().ReleasedThrough; !through.Equal(testStart.Add(sinceStart)) {
		s.t.Fatalf("released through %s, expected %s", through, testStart.Add(sinceStart))
	}
}

func TestUnconfirmedJumpFollowsElapsedTime(t *testing.T) {
	for _, jump := range []time.Duration{45 * oneDay, -45 * oneDay, 3 * oneDay, -3 * oneDay} {
		for _, hasRestart := range []bool{false, true} {
			s, clock := newRealClockStore(t)
			before, during, tillJumped := newSales("before", 30, time.Hour), newSales("during", 30, 26*time.Hour),
				newSales("jumped", 30, 26*time.Hour+jump)
			s.send(before...)
			clock.elapsed = 25*time.Hour + 30*time.Minute
			s.requireReleasedThrough(25 * time.Hour)
			clock.offset = jump
			if hasRestart {
				s.restart(s.disk.CopyFiles())
			}
			clock.elapsed += time.Hour
			s.requireReleasedThrough(26 * time.Hour)
			if _, err := s.ConfirmClock(testStart.Add(clock.elapsed)); err == nil || s.GetStatus().IsClockConfirmed {
				t.Fatalf("jump %s: a clock that disagrees confirmed it", jump)
			}
			if report := s.send(slices.Concat(before, during, tillJumped)...); report.Duplicates != len(before) {
				t.Fatalf("jump %s: report %+v", jump, report)
			}
			clock.offset = 0
			s.requireExact(slices.Concat(before, during, tillJumped))
			if !s.GetStatus().IsClockConfirmed {
				t.Errorf("jump %s: the corrected clock is not trusted", jump)
			}
		}
	}
}

func TestConfirmedJumpMovesTheWindow(t *testing.T) {
	s, clock := newRealClockStore(t)
	sales := newSales("a", 30, time.Hour)
	s.send(sales...)
	clock.offset = 45*oneDay + 30*time.Minute
	_, err := s.ConfirmClock(testStart.Add(clock.offset))
	s.requireNoError(err)
	s.requireReleasedThrough(45 * oneDay)
	s.requireExact(sales)
	s.settle() // Raw data is deleted at the first run after its ack.
	if codes := s.sendForCodes(false, sales[0]); codes != CodeTooOld {
		t.Errorf("after the jump forward, codes = %q", codes)
	}
	// The sale is inside the window again, but its raw data is gone: accepting it would count it twice.
	clock.offset = 2*oneDay + 30*time.Minute
	_, err = s.ConfirmClock(testStart.Add(clock.offset))
	s.requireNoError(err)
	s.requireReleasedThrough(2 * oneDay)
	if codes := s.sendForCodes(false, sales[0]); codes != CodeTooOld {
		t.Errorf("after the jump back, codes = %q", codes)
	}
	s.requireExact(sales)
}

func TestShortRestartAndSmallStepsNeedNoConfirmation(t *testing.T) {
	s, clock := newRealClockStore(t)
	for _, offset := range []time.Duration{50 * time.Minute, 48 * time.Minute} {
		clock.offset = offset
		s.restart(s.disk.CopyFiles())
		if !s.GetStatus().IsClockConfirmed {
			t.Errorf("a restart at %s needs confirmation", offset)
		}
	}
}

func TestSlowFirstClockLeavesAGapAndKeepsTheRejectedSales(t *testing.T) {
	s, clock := newRealClockStore(t)
	clock.elapsed, clock.offset = 9*time.Hour, -60*oneDay
	s.restart(nil)
	offline, connected := newSales("offline", 20, 9*time.Hour), newSales("connected", 20, 9*time.Hour)
	if codes := s.sendForCodes(false, offline...); !strings.HasPrefix(codes, CodeFutureTime) {
		t.Fatalf("codes = %q", codes)
	}
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	if s.GetStatus().IsClockConfirmed {
		t.Error("the clock is confirmed although the aggregator disagrees")
	}
	s.send(connected...)
	clock.elapsed, clock.offset = oneDay+9*time.Hour+30*time.Minute, 0
	s.requireReleasedThrough(oneDay + 9*time.Hour)
	s.requireGaps("rejected_transactions -60..-60, rejected_transactions 0..0")
	_, err := s.Resubmit(ResubmitOptions{})
	s.requireNoError(err)
	s.requireExact(slices.Concat(offline, connected))
	s.requireGaps("")
}

func TestFastFirstClockReportsNoFutureHour(t *testing.T) {
	s, clock := newRealClockStore(t)
	clock.elapsed, clock.offset = 9*time.Hour+30*time.Minute, 7*oneDay
	s.restart(nil)
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	s.syncCentral()
	if through := s.central.Summary.ReleasedThrough; through != testStart.Add(9*time.Hour).Unix() {
		t.Errorf("the first push is released through %s", time.Unix(through, 0).UTC())
	}
	s.restart(s.disk.CopyFiles())
	clock.elapsed += time.Hour
	s.requireReleasedThrough(10 * time.Hour)
}

func TestWrongAggregatorClockMovesNoEstablishedClock(t *testing.T) {
	for _, offset := range []time.Duration{-60 * oneDay, 60 * oneDay} {
		s, clock := newRealClockStore(t)
		s.syncCentral()
		clock.elapsed = 90 * time.Minute
		s.ObserveCentralTime(testStart.Add(offset))
		s.requireReleasedThrough(time.Hour)
		s.requireGaps("")
		s.ObserveCentralTime(testStart.Add(clock.elapsed))
		if !s.GetStatus().IsClockConfirmed {
			t.Errorf("offset %s: an aggregator that agrees did not confirm the clock", offset)
		}
	}
}

// The lost gateway may have recorded offline until the day of the restart, which the backup's saved clock precedes.
func TestBackupRestoredDaysLaterListsTheDaysSinceTheCentralVersion(t *testing.T) {
	s, clock := newRealClockStore(t)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	clock.elapsed = 9*time.Hour + 30*time.Minute
	s.requireReleasedThrough(9 * time.Hour)
	s.syncCentral()
	clock.elapsed += 3 * oneDay
	s.restart(backup)
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..3")
}

func TestConfirmedWrongJumpIsAGapUntilControlTotalsAgree(t *testing.T) {
	s, clock := newRealClockStore(t)
	clock.elapsed = 11 * time.Hour
	s.send(newSales("a", 20, 10*time.Hour)...)
	s.syncCentral()
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	clock.offset = oneDay
	_, err := s.ConfirmClock(testStart.Add(clock.elapsed + clock.offset))
	s.requireNoError(err)
	s.requireGaps("wrong_clock 0..1")
	clock.elapsed, clock.offset = 2*oneDay+time.Hour, 0
	s.ObserveCentralTime(testStart.Add(clock.elapsed))
	s.closeWithTotals(1, 0, 0, 0)
	s.requireGaps("wrong_clock 0..0")
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireGaps("")
}

func TestCorrectedJumpDelaysNoLaterClose(t *testing.T) {
	s, clock := newRealClockStore(t)
	s.send(newSales("a", 20, 0)...)
	for _, clock.offset = range []time.Duration{9 * oneDay, 0} {
		clock.elapsed += time.Hour
		_, err := s.ConfirmClock(testStart.Add(clock.elapsed + clock.offset))
		s.requireNoError(err)
	}
	clock.elapsed = oneDay + 6*time.Hour + 5*time.Minute
	s.requireReleasedThrough(oneDay + 6*time.Hour)
	if withholding := s.GetStatus().Withholding; slices.ContainsFunc(withholding, func(days cell.DayRange) bool {
		return days != cell.DayRange{First: getTestDay(1), Last: getTestDay(1)} // Today is always withheld.
	}) {
		t.Errorf("days %v are open after their late window", withholding)
	}
}

func TestLateWindowCountsOnlyRunningTime(t *testing.T) {
	s, clock := newRealClockStore(t)
	clock.elapsed = 12*time.Hour + 6*time.Minute
	s.send(newSales("a", 20, 10*time.Hour)...)
	s.requireReleasedThrough(12 * time.Hour)
	clock.elapsed = oneDay + 8*time.Hour
	for hour := range 8 {
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.ObserveCentralTime(testStart.Add(clock.elapsed))
		clock.elapsed += 5 * time.Minute
		s.requireReleasedThrough(oneDay + time.Duration(8+hour)*time.Hour)
		summary := s.GetSummary()
		isWithheld := newSummaryBuilder(summary).withholding.contains(getTestDay(0))
		if isOpen := hour < 6; isWithheld != isOpen || (summary.OverdueDays != nil) != isOpen {
			t.Fatalf("%d hours after the start, the summary is %v", hour, summary)
		}
		clock.elapsed += 55 * time.Minute
		s.requireNoError(s.RunDueReleases())
		s.requireNoError(s.Rebase(0, nil)) // A version saves the clock, so that the restart adds no downtime.
	}
}
