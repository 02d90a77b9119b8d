package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
)

// newStoreWithHeldUpload returns a store at 01:30 on day 2. Lane b has claimed all of day 1, and has since confirmed
// one more sale of that day, which it has not delivered. Each day has 4,000 cents of other sales.
func newStoreWithHeldUpload(t *testing.T, isRelay bool) *laneStore {
	s := newLaneStore(t)
	s.b.isRelay = isRelay
	s.tradeInBothLanes(9 * time.Hour)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+90*time.Minute, s.a, s.b)
	s.b.lines = append(s.b.lines, newSale("late", oneDay+22*time.Hour, 100))
	return s
}

func (s *laneStore) isExact(offset int) bool {
	summary := newSummaryBuilder(s.GetSummary())
	return !s.isFlagged(offset) && !summary.withholding.contains(getTestDay(offset))
}

// runWithoutLaneB runs the hourly releases of day 2 from firstHour to lastHour. Day 1 must be exact after none.
func (s *laneStore) runWithoutLaneB(firstHour, lastHour time.Duration) {
	s.t.Helper()
	for hour := firstHour; hour <= lastHour; hour++ {
		s.reportUntil(2*oneDay+hour*time.Hour+5*time.Minute, s.a)
		if s.isExact(1) {
			s.t.Fatalf("day 1 is exact in hour %d of day 2, while lane b holds one of its sales", hour)
		}
	}
}

func (s *laneStore) requireExactWithHeldUpload() {
	s.t.Helper()
	s.syncAsNewProcess()
	if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != 4100 || !s.isExact(1) {
		s.t.Fatalf("day 1 has %d cents and the gaps are %q; expected an exact day of 4100", cents, s.formatGaps())
	}
}

func TestDayStaysOpenWhileALaneMayHoldALateUpload(t *testing.T) {
	for name, prepareStore := range map[string]func(*testing.T) *laneStore{
		"silent relay": func(t *testing.T) *laneStore { return newStoreWithHeldUpload(t, true) },
		"replaying till": func(t *testing.T) *laneStore {
			s := newStoreWithHeldUpload(t, false)
			header := lane.Header{Version: lane.Version, Lane: "b", Outbox: s.b.id, IsRestart: true}
			_, err := s.IngestLane(header, encodeLines(t, s.b.lines[:5]))
			s.requireNoError(err)
			return s
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := prepareStore(t)
			s.runWithoutLaneB(2, 7)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.runWithoutLaneB(8, 9)
			s.reportUntil(2*oneDay+10*time.Hour+5*time.Minute, s.a, s.b)
			s.requireExactWithHeldUpload()
		})
	}
}

func TestRelayThatHasClaimedTheLateWindowDefersNoClose(t *testing.T) {
	s := newStoreWithHeldUpload(t, true)
	s.reportUntil(2*oneDay+6*time.Hour, s.a, s.b)
	s.reportUntil(2*oneDay+6*time.Hour+5*time.Minute, s.a)
	s.requireExactWithHeldUpload()
}

func TestDayThatClosesWithoutARelaysLateWindowIsAGap(t *testing.T) {
	s := newStoreWithHeldUpload(t, true)
	s.runWithoutLaneB(2, 15)
	if !s.engine.buffer.HasClosed(getTestDay(1)) {
		t.Error("day 1 is open after maxLaneLag")
	}
	s.requireGaps("no_transactions 2..2, missing_lane 1..2")
	s.b.lines = s.b.lines[:len(s.b.lines)-1]
	s.reportUntil(2*oneDay+16*time.Hour+5*time.Minute, s.a, s.b)
	if !s.isExact(1) {
		t.Errorf("the gaps are %q after the relay's claim, expected an exact day 1", s.formatGaps())
	}
}

func TestEarlyCloseWithoutTotalsIsAGapWhileARelayMayHoldALateUpload(t *testing.T) {
	s := newStoreWithHeldUpload(t, true)
	s.runWithoutLaneB(2, 3)
	_, err := s.CloseDay(getTestDay(1), ControlTotals{}, localCaller)
	s.requireNoError(err)
	s.requireGaps("missing_lane 1..2")
}
