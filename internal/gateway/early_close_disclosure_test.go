package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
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

func TestIdleReleaseAfterATakeoverWithholdsASaleThatFollowsAnEarlyClose(t *testing.T) {
	if knownbug.ExpectFailure(t, "has published the late basket alone") {
		return
	}
	s := newLaneStore(t)
	s.tradeInBothLanes(18 * time.Hour)
	s.tradeInBothLanes(20 * time.Hour)
	s.reportUntil(oneDay+10*time.Minute, s.a, s.b)
	_, err := s.CloseDay(getTestDay(0), ControlTotals{}, CloseOptions{})
	s.requireNoError(err)
	s.syncAsNewProcess()
	s.requireCentralFootfall(80)
	before := s.sumCentral(cell.ViewPartition)
	s.reportUntil(oneDay+20*time.Minute, s.a, s.b)
	s.sendThrough(s.a, newSale("late", 23*time.Hour+50*time.Minute, 777))
	s.takeOverAt(oneDay + 30*time.Minute)
	s.reportUntil(oneDay+time.Hour, s.a, s.b)
	s.reportUntil(3*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	if after := s.sumCentral(cell.ViewPartition); after != before {
		t.Errorf("the idle release has published the late basket alone: the totals are %+v, expected %+v", after, before)
	}
}
