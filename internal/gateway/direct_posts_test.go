package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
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
		"takeover":   func(s *laneStore) { s.recoverAt(directPostTime + 40*time.Minute) },
		"takeover after a restart and a version": func(s *laneStore) {
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			s.syncAsNewProcess()
			s.setCorrectionWindow(20)
			s.syncAsNewProcess()
			s.sendThrough(s.a)
			s.recoverAt(directPostTime + 40*time.Minute)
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

func TestTakeoverBeforeTheReleaseKeepsTheDayOfARefusedRefundsSale(t *testing.T) {
	for name, refund := range map[string]simulate.Transaction{
		"void":             newVoid("refund", firstLaneSaleID, directPostTime),
		"return":           newReturn("refund", firstLaneSaleID, directPostTime, 100),
		"undelivered sale": newReturn("refund", "late", directPostTime, 100),
	} {
		s := newSyncedLaneStore(t)
		s.postDirectly(refund)
		s.sendThrough(s.b, newSale("late", 12*time.Hour, 100))
		s.recoverAt(directPostTime + 40*time.Minute)
		s.reportUntil(3*oneDay, s.a, s.b)
		if !s.isFlagged(0) {
			t.Errorf("%s: day 0 is exact without the refund; the gaps are %q", name, s.formatGaps())
		}
	}
}

// failDirectPost posts transaction while one write fails.
func (s *laneStore) failDirectPost(transaction simulate.Transaction) {
	s.t.Helper()
	s.disk.FailWrites(s.disk.GetWriteCount()+1, s.disk.GetWriteCount()+1)
	_, err := s.Ingest(encodeLines(s.t, []simulate.Transaction{transaction}), false)
	if refusal.GetCode(err) != refusal.Unavailable {
		s.t.Fatalf("Ingest returns %v, expected a failed write", err)
	}
}

func TestFailedDirectPostFlagsItsDayUntilItsTotalsAgree(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	sale := newSale("direct", directPostTime, 100)
	s.failDirectPost(sale)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.reportUntil(3*oneDay, s.a, s.b)
	s.requireUnverifiedDays("1..1")
	s.sendThrough(s.a, sale)
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 1, 1)
	s.requireHealed()
}

func TestFailedBatchOfALaneFlagsNothing(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.disk.FailWrites(s.disk.GetWriteCount()+1, s.disk.GetWriteCount()+1)
	lines := encodeLines(t, []simulate.Transaction{newReturn("return", firstLaneSaleID, oneDay, 100)})
	header := lane.Header{Version: lane.Version, Lane: "a", Outbox: "a2", IsRestart: true}
	if _, err := s.IngestLane(header, lines); err == nil {
		t.Fatal("IngestLane has succeeded, expected a failed write")
	}
	s.requireHealed()
}

// The post on day 3 has a late sale of day 1, a refund of a sale of that day, or the void of that sale's return.
func TestRandomDirectPostsFlagEachDayThatTheyChange(t *testing.T) {
	const saleTime, postTime = oneDay + 12*time.Hour, 3*oneDay + 11*time.Hour
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		s.a.lines = append(s.a.lines, newSale("sale", saleTime, 900), newReturn("return", "sale", saleTime+oneDay, 100))
		s.tradeInBothLanes(saleTime + oneDay)
		s.tradeInBothLanes(postTime - 90*time.Minute)
		s.syncAsNewProcess()
		posted := []simulate.Transaction{
			newSale("posted", saleTime, 100), newReturn("posted", "sale", postTime, 100),
			newVoid("posted", "sale", postTime), newVoid("posted", "return", postTime),
			newReturn("sale", "sale", postTime, 100), // A conflict.
		}[random.IntN(5)]
		if seed%2 == 1 {
			s.failDirectPost(posted)
		} else if _, err := s.Ingest(encodeLines(t, []simulate.Transaction{posted}), false); err == nil {
			t.Fatalf("seed %d: Ingest has accepted a direct post", seed)
		}
		if seed%4 == 1 { // No commit has marked the days.
			s.takeOverAt(postTime)
		}
		s.sendThrough(s.a) // Its commit saves the marks of a failed post.
		for step := range time.Duration(3) {
			s.sendThrough(s.a)
			switch random.IntN(4) {
			case 0:
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.syncAsNewProcess()
			case 1:
				s.recoverAt(postTime + step*time.Hour + time.Minute)
			}
			s.reportUntil(postTime+step*time.Hour+50*time.Minute, s.a, s.b)
			s.syncAsNewProcess()
		}
		s.reportUntil(5*oneDay, s.a, s.b)
		if !s.isFlagged(1) {
			t.Errorf("seed %d: day 1 is exact without %+v; the gaps are %q", seed, posted, s.formatGaps())
		}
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

func TestTakeoverFromAFailingDiskFlagsAFailedDirectPost(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	failed := newReturn("return", firstLaneSaleID, directPostTime, 100)
	s.failDirectPost(failed)
	s.takeOverAt(directPostTime + 40*time.Minute)
	s.reportUntil(3*oneDay, s.a, s.b)
	s.requireUnverifiedDays("0..1")
	s.sendThrough(s.a, failed)
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 1)
	s.requireHealed()
}
