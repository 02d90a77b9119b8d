package gateway

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/wire"
)

// upgradeFinishedQuarantine trades on the days 0 to 2, and opens a checkpoint of version in which a quarantine up
// to day 1 has left the log. replayed is its replay of day 1. Version 8 has dropped the quarantine.
func upgradeFinishedQuarantine(t *testing.T, version int, replayed dayTotals) *testStore {
	s := newTestStore(t)
	for day := range 3 {
		s.tradeOnDay(day)
	}
	_, err := s.updateState(func(e *engine) error {
		_, dayEnd := e.store.Calendar.GetDayBounds(getTestDay(1))
		e.state.Version, e.state.DeletedThrough, e.needsCheckpoint = version, dayEnd.Unix()-1, true
		e.state.UnverifiedDays, e.state.Deleted = nil, dailyTotals{}
		e.state.AdoptedVersion = 1
		if version < 8 {
			e.state.Quarantine = &quarantine{Horizon: e.state.DeletedThrough, Held: dailyTotals{getTestDay(1): replayed}}
		} else {
			e.state.Received.add(getTestDay(1), dayTotals{Paid: replayed.Paid})
		}
		return nil
	})
	s.requireNoError(err)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.settle()
	return s
}

func (s *testStore) hasCaveatOnDay(kind wire.Caveat_Kind, day int) bool {
	return slices.ContainsFunc(s.engine.summary.Caveats, func(caveat *wire.Caveat) bool {
		return caveat.Kind == kind && crdt.ToDayRange(caveat).Contains(getTestDay(day))
	})
}

var replayedSale = dayTotals{Sales: cell.Values{cell.SalesCents: 100, cell.Footfall: 1}}

func TestUpgradeMarksTheDaysThatAnEarlierReleaseReplayed(t *testing.T) {
	s := upgradeFinishedQuarantine(t, 6, replayedSale)
	for day := range 3 {
		if actual := s.hasCaveatOnDay(wire.Caveat_UNALLOCATED_REPLAY, day); actual != (day == 1) {
			t.Errorf("day %d has the caveat of a replay: %t", day, actual)
		}
	}
	if s.hasCaveatOnDay(wire.Caveat_UNVERIFIED, 1) {
		t.Error("a replay without a refund has made its day unverified")
	}
}

func TestUpgradeFlagsTheSaleDaysOfAnEarlierReplayedRefund(t *testing.T) {
	s := upgradeFinishedQuarantine(t, 6, dayTotals{Paid: basket.Amount{Cents: 300, Units: 1}})
	for day := range 3 {
		if actual := s.hasCaveatOnDay(wire.Caveat_UNVERIFIED, day); actual != (day <= 1) {
			t.Errorf("day %d is unverified: %t", day, actual)
		}
	}
}

func TestUpgradeMarksAReplayWhoseQuarantineWasDropped(t *testing.T) {
	if s := upgradeFinishedQuarantine(t, 8, replayedSale); !s.hasCaveatOnDay(wire.Caveat_UNALLOCATED_REPLAY, 1) {
		t.Error("the replayed day has no caveat")
	}
}

func TestUpgradeFlagsOnlyTheDaysThatADroppedQuarantineCanHaveChanged(t *testing.T) {
	for _, refundCents := range []int64{0, 300} {
		s := upgradeFinishedQuarantine(t, 8, dayTotals{Paid: basket.Amount{Cents: refundCents}})
		for day := range 3 {
			if actual := s.hasCaveatOnDay(wire.Caveat_UNVERIFIED, day); actual != (day <= 1 && refundCents != 0) {
				t.Errorf("refundCents=%d: day %d is unverified: %t", refundCents, day, actual)
			}
		}
		if s.hasCaveatOnDay(wire.Caveat_UNALLOCATED_REPLAY, 2) {
			t.Errorf("refundCents=%d: day 2, whose raw data is retained, has the caveat of a replay", refundCents)
		}
	}
}
