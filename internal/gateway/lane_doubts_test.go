package gateway

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (s *laneStore) reportRejection(dayOffset int) {
	s.t.Helper()
	_, err := s.ReportRejections([]RejectedReceipt{{ID: "unreadable", Day: getTestDay(dayOffset)}})
	s.requireNoError(err)
}

func (s *testStore) resolveRejections(ids ...string) {
	s.t.Helper()
	_, err := s.ResolveRejections(ids)
	s.requireNoError(err)
}

func (s *testStore) sendControlTotals(dayOffset int, totals ControlTotals) {
	s.t.Helper()
	_, err := s.CloseDay(getTestDay(dayOffset), totals, localCaller)
	s.requireNoError(err)
}

func TestSuccessorKeepsTheGapsThatNoReplayBrings(t *testing.T) {
	for reason, addGap := range map[string]func(*laneStore){
		"rejected_transactions":  func(s *laneStore) { s.reportRejection(0) },
		"control_total_mismatch": func(s *laneStore) { s.sendControlTotals(0, ControlTotals{SalesCents: new(int64(9000))}) },
	} {
		for holder, replaceGateway := range map[string]func(*laneStore){
			"aggregator": func(s *laneStore) { s.syncAsNewProcess(); s.replaceDisk(nil) }, "standby": (*laneStore).takeOver,
		} {
			t.Run(reason+" at the "+holder, func(t *testing.T) {
				s := newSyncedLaneStore(t)
				addGap(s)
				replaceGateway(s)
				s.sendHeartbeats()
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.syncAsNewProcess()
				s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
				s.closeWithRecordedCounts(1, 1)
				s.sendControlTotals(0, ControlTotals{RefundCents: new(int64(0))})
				if gaps := s.formatGaps(); !strings.Contains(gaps, reason+" 0..0") {
					t.Errorf("gaps are %q, expected %s on day 0", gaps, reason)
				}
				s.closeWithTotals(0, 4000, 0, 40)
				s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 0)
				s.requireHealed()
			})
		}
	}
}

func TestOutdatedDoubtsOfAnOutboxMakeNoGap(t *testing.T) {
	for name, replaceProcess := range map[string]func(*laneStore){
		"restart":  func(s *laneStore) { s.restart(s.disk.CopyAfterPowerLoss(nil)) },
		"takeover": func(s *laneStore) { s.replaceDisk(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportRejection(0)
			s.sendHeartbeats()
			s.resolveRejections("unreadable")
			s.syncCentral()
			replaceProcess(s)
			s.sendHeartbeats()
			s.syncAsNewProcess()
			s.requireHealed()
		})
	}
}

func TestTakeoverKeepsAnOfflineClearing(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportRejection(0)
	_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
	s.requireNoError(err)
	s.sendHeartbeats()
	s.takeOverAt(2*oneDay + 7*time.Hour)
	s.requireGaps("cleared 0..0")
}
