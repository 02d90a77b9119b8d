package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// The sale arrives within the late window, so without the settle it would leave with the day's reserve.
func TestRemoteSettleLeavesNoLateBasketToTheIdleRelease(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(21 * time.Hour)
	s.send(append(newSales("a", 30, 19*time.Hour), newSales("b", 30, 20*time.Hour)...)...)
	s.advanceTo(22*time.Hour + 10*time.Minute)
	_, err := s.SettleRemotely()
	s.requireNoError(err)
	s.advanceTo(25*time.Hour + 10*time.Minute)
	s.send(newSales("late", 1, 20*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.syncCentral()
	before := s.sumCentral(cell.ViewPartition).Footfall
	s.advanceTo(3 * oneDay)
	s.requireCentralFootfall(61)
	if before == 60 {
		t.Error("the idle release has published the late basket alone")
	}
}

func TestIdleReleaseWithholdsASaleThatFollowsAnEarlyClose(t *testing.T) {
	for name, closeDay := range map[string]func(*testStore) error{
		"remote settle": func(s *testStore) error {
			_, err := s.SettleRemotely()
			return err
		},
		"remote close": func(s *testStore) error {
			_, err := s.CloseDay(getTestDay(0), ControlTotals{}, CloseOptions{})
			return err
		},
	} {
		newIdleStore := func(t *testing.T) *testStore {
			s := newTestStore(t)
			s.advanceTo(21 * time.Hour)
			s.send(append(newSales("a", 30, 19*time.Hour), newSales("b", 30, 20*time.Hour)...)...)
			s.advanceTo(oneDay + 10*time.Minute)
			s.requireNoError(closeDay(s))
			s.requireCentralFootfall(60)
			s.send(newSales("late", 1, 20*time.Hour)...)
			s.advanceTo(oneDay + 7*time.Hour)
			_, err := s.SettleRemotely() // It writes a checkpoint, from which the restart reads the sale.
			s.requireNoError(err)
			s.replaceDisk(s.disk.CopyFiles())
			s.advanceTo(4 * oneDay)
			s.requireCentralFootfall(60)
			if !newSummaryBuilder(s.central.Summary).withholding.contains(getTestDay(0)) {
				t.Errorf("withholding is %v, expected day 0", s.central.Summary.Withholding)
			}
			return s
		}
		t.Run(name+", then trade", func(t *testing.T) {
			s := newIdleStore(t)
			s.advanceTo(4*oneDay + 11*time.Hour)
			s.send(newSales("c", 30, 4*oneDay+10*time.Hour)...)
			s.advanceTo(5*oneDay + 7*time.Hour)
			s.requireCentralFootfall(91)
		})
		t.Run(name+", then a sale after the window and a settle", func(t *testing.T) {
			s := newIdleStore(t)
			s.send(newSales("later", 1, 20*time.Hour)...)
			s.advanceTo(6 * oneDay)
			s.requireCentralFootfall(61)
			s.settle()
			s.requireCentralFootfall(62)
		})
	}
}

// runNightWithTakeovers has 80 sales on day 0, a late one at 00:20, a takeover at each of takeoverTimes, and then no
// transaction until day 4.
func runNightWithTakeovers(t *testing.T, closesEarly bool, takeoverTimes []time.Duration) *laneStore {
	const uploadTime = oneDay + 20*time.Minute
	s := newLaneStore(t)
	s.tradeInBothLanes(18 * time.Hour)
	s.tradeInBothLanes(20 * time.Hour)
	s.reportUntil(oneDay+10*time.Minute, s.a, s.b)
	if closesEarly {
		_, err := s.CloseDay(getTestDay(0), ControlTotals{}, CloseOptions{})
		s.requireNoError(err)
	}
	s.syncAsNewProcess()
	for _, eventTime := range slices.Sorted(slices.Values(append([]time.Duration{uploadTime}, takeoverTimes...))) {
		s.reportUntil(eventTime, s.a, s.b)
		if eventTime == uploadTime {
			s.sendThrough(s.a, newSale("late", 23*time.Hour+50*time.Minute, 777))
			continue
		}
		s.syncAsNewProcess()
		s.replaceDisk(nil)
		s.syncAsNewProcess()
	}
	s.reportUntil(2*oneDay+23*time.Hour, s.a, s.b)
	s.replaceDisk(s.disk.CopyFiles())
	s.reportUntil(4*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	return s
}

func TestIdleReleaseAfterALossWithholdsASaleThatFollowsAnEarlyClose(t *testing.T) {
	for name, takeoverTimes := range map[string][]time.Duration{
		"before the upload":       {oneDay + 15*time.Minute},
		"after the upload":        {oneDay + 30*time.Minute},
		"after an hourly run":     {oneDay + 2*time.Hour},
		"twice in the window":     {oneDay + 15*time.Minute, oneDay + 30*time.Minute},
		"after the window":        {oneDay + 12*time.Hour},
		"in and after the window": {oneDay + 30*time.Minute, oneDay + 12*time.Hour},
		"twice after the window":  {oneDay + 12*time.Hour, oneDay + 12*time.Hour + time.Minute},
		"after the idle release":  {2*oneDay + 12*time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			s := runNightWithTakeovers(t, true, takeoverTimes)
			s.requireCentralFootfall(80)
			if !newSummaryBuilder(s.central.Summary).withholding.contains(getTestDay(0)) {
				t.Errorf("withholding is %v, expected day 0", s.central.Summary.Withholding)
			}
			s.settle()
			s.requireCentralFootfall(81)
		})
		t.Run(name+", without a close", func(t *testing.T) {
			runNightWithTakeovers(t, false, takeoverTimes).requireCentralFootfall(81)
		})
	}
}

func TestTradeAfterATakeoverReleasesASaleThatFollowsAnEarlyClose(t *testing.T) {
	s := runNightWithTakeovers(t, true, []time.Duration{oneDay + 30*time.Minute})
	s.tradeInBothLanes(4*oneDay + 10*time.Hour)
	s.reportUntil(5*oneDay+7*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.requireCentralFootfall(121)
}
