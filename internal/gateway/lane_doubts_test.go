package gateway

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/refusal"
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

func TestTakeoverKeepsTheGapsThatNoReplayBrings(t *testing.T) {
	for reason, addGap := range map[string]func(*laneStore){
		"rejected_transactions":  func(s *laneStore) { s.reportRejection(0) },
		"control_total_mismatch": func(s *laneStore) { s.sendControlTotals(0, ControlTotals{SalesCents: new(int64(9000))}) },
	} {
		for holder, copyGap := range map[string]func(*laneStore){
			"aggregator": (*laneStore).syncAsNewProcess, "outbox": (*laneStore).sendHeartbeats,
		} {
			t.Run(reason+" at an "+holder, func(t *testing.T) {
				s := newSyncedLaneStore(t)
				addGap(s)
				copyGap(s)
				s.replaceDisk(nil)
				s.sendHeartbeats()
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.syncAsNewProcess()
				s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
				s.sendControlTotals(0, ControlTotals{RefundCents: new(int64(0))})
				s.requireGaps(reason + " 0..0")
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

func TestUnreadableDoubtsAreRefused(t *testing.T) {
	header := lane.Header{Version: lane.Version, Lane: "a", Outbox: "a1", IsRestart: true, Doubts: "AQ"}
	_, err := newLaneStore(t).IngestLane(header, nil)
	if refusal.GetCode(err) != refusal.Invalid {
		t.Errorf("IngestLane returned %v, expected an invalid request", err)
	}
}

func TestManyDoubtsFitAnOutboxAndLoseNoDay(t *testing.T) {
	var days daySet
	for day := cell.Day(200); day < cell.MaxDay-200; day += 400 {
		days.add(day, day+150)
	}
	encoded := encodeDoubts(doubts{1 << 63, 1 << 63, days, days, days, days, days})
	decoded, err := decodeDoubts(encoded)
	if err != nil || len(encoded) > 2048 || len(days.subtract(decoded.Rejected)) > 0 {
		t.Errorf("%d bytes decode to %v, %v; expected at most 2048 with every day", len(encoded), decoded, err)
	}
}

func FuzzDecodeDoubts(f *testing.F) {
	f.Add(encodeDoubts(doubts{Epoch: 3, Version: 9, Rejected: daySet{{First: 5, Last: 7}, {First: 90, Last: 90}}}))
	f.Fuzz(func(t *testing.T, text string) {
		decoded, err := decodeDoubts(text)
		if encoded := encodeDoubts(decoded); err == nil && encoded != "" {
			if again, err := decodeDoubts(encoded); err != nil || !reflect.DeepEqual(again, decoded) {
				t.Errorf("%+v encodes as %+v, %v", decoded, again, err)
			}
		}
	})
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
