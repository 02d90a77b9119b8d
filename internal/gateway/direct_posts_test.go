package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const directPostTime = oneDay + 11*time.Hour

// postDirectly posts transactions at directPostTime, and requires a refusal that makes no version.
func (s *laneStore) postDirectly(transactions ...simulate.Transaction) {
	s.t.Helper()
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	version := s.engine.summary.Version
	if _, err := s.Ingest(encodeLines(s.t, transactions), false); refusal.GetCode(err) != refusal.Conflict {
		s.t.Fatalf("Ingest returns %v, expected a conflict", err)
	}
	s.sendThrough(s.a)
	if s.engine.summary.Version != version {
		s.t.Fatalf("the refusal has changed the version from %d to %d", version, s.engine.summary.Version)
	}
}

func TestRefusedDirectPostFlagsItsDay(t *testing.T) {
	for name, followRefusal := range map[string]func(*laneStore){
		"no event":   func(*laneStore) {},
		"power loss": func(s *laneStore) { s.restart(s.disk.CopyAfterPowerLoss(nil)) },
		"takeover":   func(s *laneStore) { s.takeOverAt(directPostTime + 40*time.Minute) },
		"takeover after a restart and a version": func(s *laneStore) {
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.syncAsNewProcess()
			s.setCorrectionWindow(20)
			s.syncAsNewProcess()
			s.sendThrough(s.a)
			s.takeOverAt(directPostTime + 40*time.Minute)
		},
		"clearing before the gap": func(s *laneStore) {
			_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
			s.requireNoError(err)
		},
		"other sales with the same ids": func(s *laneStore) {
			s.sendThrough(s.a, newSales("direct", 20, directPostTime+time.Second)...)
		},
		"eviction": func(s *laneStore) {
			s.setCorrectionWindow(2)
			s.reportUntil(4*oneDay, s.a, s.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.postDirectly(newSales("direct", 20, directPostTime)...)
			followRefusal(s)
			s.reportUntil(5*oneDay, s.a, s.b)
			if !s.isFlagged(1) {
				t.Error("day 1 is exact without the refused sales")
			}
		})
	}
}

func TestRefusedDirectPostsThatOverflowTheListFlagTheirDay(t *testing.T) {
	s := newSyncedLaneStore(t)
	sales := newSales("direct", 20_000, directPostTime)
	for index := range sales {
		sales[index].Time = testStart.Add(directPostTime)
	}
	_, _ = s.Ingest(encodeLines(t, sales), false)
	s.sendThrough(s.a, sales[1:]...)
	s.reportUntil(3*oneDay, s.a, s.b)
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the evicted sale")
	}
}

func TestRefusedDirectRefundFlagsTheDayOfItsSale(t *testing.T) {
	for _, refund := range []simulate.Transaction{
		newVoid("refund", firstLaneSaleID, directPostTime), newReturn("refund", firstLaneSaleID, directPostTime, 100),
	} {
		s := newSyncedLaneStore(t)
		s.postDirectly(refund)
		s.reportUntil(3*oneDay, s.a, s.b)
		s.requireGaps("rejected_transactions 0..1")
	}
}

func TestRefusedDirectPostThatALaneDeliversIsExact(t *testing.T) {
	sales := append(newSales("direct", 20, directPostTime), newVoid("void", "direct-0", directPostTime+25*time.Minute))
	for _, delay := range []time.Duration{40 * time.Minute, 5 * time.Hour, oneDay} {
		s := newSyncedLaneStore(t)
		s.postDirectly(slices.Concat(s.b.lines, sales)...)
		s.postDirectly(sales...)
		s.reportUntil(directPostTime+delay, s.a, s.b)
		s.sendThrough(s.a, sales...)
		s.reportUntil(4*oneDay, s.a, s.b)
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
}
