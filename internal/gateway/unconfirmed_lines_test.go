package gateway

// Lines whose outbox has no confirmation time, so that a replay cannot repeat their verdict.

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

func TestReplayFlagsARejectedLineWithoutItsConfirmationTime(t *testing.T) {
	for name, test := range map[string]struct {
		arrivalDay, statedDay time.Duration
		isOnline              bool
	}{
		"future": {1, 3, true}, "future while offline": {1, 3, false}, "too old": {40, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(test.arrivalDay*oneDay+11*time.Hour, s.a, s.b)
			s.sendThrough(s.a, newSale("misdated", test.statedDay*oneDay+13*time.Hour, 700))
			s.resolveRejections("misdated")
			s.reportUntil((test.arrivalDay+4)*oneDay, s.a, s.b)
			s.requireGaps("")
			s.requireUnverifiedDays("")
			if test.isOnline {
				s.syncAsNewProcess()
			}
			s.recoverAt((test.arrivalDay + 5) * oneDay)
			s.reportUntil((test.arrivalDay+7)*oneDay, s.a, s.b)
			if !s.isFlagged(int(test.statedDay)) {
				t.Errorf("day %d is exact with the totals %+v", test.statedDay, s.getRecorded())
			}
		})
	}
}

// relayEstimatedSale delivers a sale at saleTime from o, as a line that a relay of 0.5.0 has confirmed.
func (s *laneStore) relayEstimatedSale(o *testOutbox, saleTime time.Duration) {
	s.confirmInRelay(o, o, saleTime, newSale("estimated", saleTime, 700))
	o.confirmations[len(o.confirmations)-1].IsEstimate = true
	s.sendThrough(o)
}

func TestNewLineWithAnEstimatedConfirmationFlagsItsDayUntilTotalsAgree(t *testing.T) {
	s := newStoreBeforeConflicts(t)
	s.relayEstimatedSale(s.b, conflictSaleTime)
	s.tradeAndSync(4, 5)
	s.requireUnverifiedDays("3..3")
	s.closeWithRecordedCounts(3, 3)
	s.tradeAndSync(6, 6)
	s.requireUnverifiedDays("")
}

// A gateway of 0.5.0 has rejected 12 lines of the open day without a mark, and the outbox has since been upgraded.
func TestReplayOfEstimatedLinesFlagsTheirDays(t *testing.T) {
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 12)
	s.a.lines = append(s.a.lines, newSales("resolved", 12, 12*oneDay+9*time.Hour)...)
	s.markLinesAsEstimates(s.a)
	s.recoverAt(12*oneDay + 13*time.Hour)
	s.reportUntil(14*oneDay, s.a, s.b)
	s.syncCentral()
	if !s.isFlagged(12) {
		t.Errorf("the unverified days are %v, expected day 12", s.GetStatus().Unverified)
	}
}

func TestBatchOfLaneProtocol1IsRefused(t *testing.T) {
	s := newLaneStore(t)
	lines := encodeLines(t, newSales("sale", 1, 0))
	_, err := s.IngestLane(lane.Header{Lane: "a", Outbox: "a1", IsRestart: true}, lines)
	if err == nil || !strings.Contains(err.Error(), "upgrade its relay") || len(s.engine.state.Lanes.Cursors) > 0 {
		t.Errorf("IngestLane returns %v, expected a refusal that leaves no cursor", err)
	}
}

// markLinesAsEstimates upgrades outboxes whose lines 0.5.0 has saved.
func (s *laneStore) markLinesAsEstimates(outboxes ...*testOutbox) {
	for _, o := range outboxes {
		for _, line := range o.lines {
			o.confirmations = append(o.confirmations, lane.Confirmation{Time: line.Time.Unix(), IsEstimate: true})
		}
	}
}
