package gateway

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// importHistory sends transactions as history. If that needs an announcement, copyMark takes it off the disk.
func (s *laneStore) importHistory(copyMark func(), transactions ...simulate.Transaction) {
	s.t.Helper()
	if _, err := s.Ingest(encodeLines(s.t, transactions), true); errors.Is(err, ErrMarkNotCopied) {
		copyMark()
	}
	if codes := s.sendForCodes(true, transactions...); codes != "" {
		s.t.Fatalf("the history has the rejections %q", codes)
	}
}

func (s *laneStore) sendHeartbeats() {
	s.sendThrough(s.a)
	s.sendThrough(s.b)
}

func TestTakeoverKeepsImportedReturns(t *testing.T) {
	s := newSyncedLaneStore(t)
	var returns []simulate.Transaction
	for index, sale := range s.a.lines[20:] {
		returns = append(returns, newReturn(fmt.Sprint("desk-", index), sale.ID, oneDay+10*time.Hour, 100))
	}
	s.importHistory(s.syncCentral, returns...)
	s.reportUntil(3*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.recoverAt(4 * oneDay)
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 2000 || !s.isFlagged(1) {
		t.Fatalf("the refunds are %d cents and isFlagged(1) is %t, expected 2000 and true", cents, s.isFlagged(1))
	}
	s.importHistory(s.syncCentral, returns...)
	s.a.lines = append(s.a.lines, returns...)
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 1, 1)
	s.requireHealed()
}

func TestLossFlagsTheDayOfAnAnnouncedImport(t *testing.T) {
	for name, importTime := range map[string]time.Duration{"in the window": 3 * oneDay, "before it": 40 * oneDay} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.reportUntil(importTime, s.a, s.b)
			s.syncAsNewProcess()
			s.importHistory(s.syncCentral, newSales("handheld", 12, oneDay+15*time.Hour)...)
			s.reportUntil(importTime+2*time.Hour, s.a, s.b)
			s.sendHeartbeats()
			s.recoverAt(importTime + oneDay)
			if !s.isFlagged(1) {
				t.Error("day 1 is exact without the import")
			}
		})
	}
}

func TestImportOfTheLanesOwnJournalLeavesTakeoversExact(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.sendForCodes(true, s.a.lines...)
	s.sendHeartbeats()
	s.recoverAt(2 * oneDay)
	s.requireHealed()
}

func TestLanesDoNotVerifyAnImport(t *testing.T) {
	s, imported := newSyncedLaneStore(t), newSales("handheld", 12, 15*time.Hour)
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(0)}})
	s.requireNoError(err)
	s.syncAsNewProcess()
	s.sendForCodes(true, imported...)
	s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
	s.requireUnverifiedDays("0..0")
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines, imported), 0, 0)
	s.requireUnverifiedDays("")
}

func TestResubmissionIsASourceOutsideTheLanes(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.sendThrough(s.a, newSale(s.b.lines[0].ID, oneDay+10*time.Hour, 700))
	s.resubmitAfterCopy(ResubmitOptions{IDSuffix: "-again"})
	if days := s.engine.listOutsideDays(); !slices.Equal(days, daySet{{First: getTestDay(1), Last: getTestDay(1)}}) {
		t.Errorf("the days with an outside source are %v, expected day 1", days)
	}
}

// recoverAfterSecondImport imports into day 1, which has the mark of an earlier import and agreeing totals.
func recoverAfterSecondImport(t *testing.T, importTime time.Duration) *laneStore {
	s := newSyncedLaneStore(t)
	s.reportUntil(importTime, s.a, s.b)
	s.syncCentral()
	s.importHistory(s.syncCentral, newSales("first", 12, oneDay+15*time.Hour)...)
	s.closeWithRecordedCounts(1, 1)
	s.syncCentral()
	s.sendHeartbeats()
	if s.isFlagged(1) {
		t.Fatal("day 1 is flagged before the second import")
	}
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(1)}})
	s.requireNoError(err)
	s.syncCentral()
	if codes := s.sendForCodes(true, newSales("second", 12, oneDay+16*time.Hour)...); codes != "" {
		t.Fatalf("the second import has the rejections %q", codes)
	}
	s.recoverAt(importTime + 12*time.Hour)
	s.reportUntil(importTime+oneDay+9*time.Hour, s.a, s.b)
	return s
}

func TestLossFlagsTheDayOfASecondImport(t *testing.T) {
	for _, importTime := range []time.Duration{3 * oneDay, 40 * oneDay} {
		if !recoverAfterSecondImport(t, importTime).isFlagged(1) {
			t.Errorf("importTime=%s: day 1 is exact without the second import", importTime)
		}
	}
}

// History of day 1 is retried between random releases, syncs, heartbeats, totals and restarts. The takeover directly
// follows a confirmation.
func TestTakeoverAfterRandomHistoryFlagsItsOldDay(t *testing.T) {
	const importTime = 8 * oneDay
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		s.setCorrectionWindow(4)
		s.reportUntil(importTime, s.a, s.b)
		s.syncCentral()
		steps := []func(){
			s.syncCentral, s.sendHeartbeats, s.settle, func() { s.closeWithRecordedCounts(1, 1) },
			func() { s.restart(s.disk.CopyAfterPowerLoss(nil)); s.syncAsNewProcess() },
		}
		for batchCount := 1 + random.IntN(3); batchCount > 0; {
			steps[random.IntN(len(steps))]()
			steps[random.IntN(len(steps))]()
			_, err := s.Ingest(encodeLines(t, newSales(fmt.Sprint("history", batchCount), 12, oneDay+15*time.Hour)), true)
			if !errors.Is(err, ErrMarkNotCopied) {
				s.requireNoError(err)
				batchCount--
			}
		}
		s.recoverAt(importTime + time.Hour)
		s.reportUntil(importTime+oneDay, s.a, s.b)
		if !s.isFlagged(1) {
			t.Errorf("seed %d: day 1 is exact without the last batch of history", seed)
		}
	}
}

func TestReleaseEndsTheAnnouncementOfHistoryThatIsNotSaved(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(40*oneDay, s.a, s.b)
	own := &batch{lines: encodeLines(t, newSales("history", 12, oneDay+15*time.Hour)), isHistory: true}
	_ = s.prepareHistory(own)
	s.syncCentral()
	s.requireNoError(s.checkAnnouncement(own))
	s.requireUnverifiedDays("1..1")
	s.reportUntil(40*oneDay+2*time.Hour, s.a, s.b)
	s.requireUnverifiedDays("")
	if err := s.checkAnnouncement(own); !errors.Is(err, ErrMarkNotCopied) {
		t.Errorf("checkAnnouncement returned %v after the release, expected ErrMarkNotCopied", err)
	}
}

func TestTakeoverAfterACentralLossFlagsTheDayOfAnImport(t *testing.T) {
	s, imported := newSyncedLaneStore(t), newSales("handheld", 12, oneDay+15*time.Hour)
	s.tradeDays(2, 3)
	s.importHistory(s.syncCentral, imported...)
	s.closeWithRecordedCounts(1, 1)
	s.tradeDays(4, 4)
	s.syncCentral()
	s.sendHeartbeats()
	s.central = newTestStore(t).central
	s.replaceDisk(nil)
	s.reportUntil(5*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.tradeDays(5, 6)
	if !s.isFlagged(1) {
		t.Fatal("day 1 is exact without the import")
	}
	s.importHistory(s.syncCentral, imported...)
	s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines, imported), 1, 1)
	s.closeAfterLoss()
	s.requireUnverifiedDays("")
}
