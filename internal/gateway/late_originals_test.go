package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLateOriginalOfALostRefundIsAGap(t *testing.T) {
	takeOver := func(s *laneStore) { s.replaceDisk(nil) }
	for name, scenario := range map[string]struct {
		loseEntry                 func(*laneStore)
		isLaneCutOff, isAfterLoss bool
	}{
		"takeover beside a missing lane": {loseEntry: takeOver, isLaneCutOff: true},
		"sale within the replay":         {loseEntry: takeOver},
		"sale after the replay":          {loseEntry: takeOver, isAfterLoss: true},
		"damage":                         {loseEntry: (*laneStore).damageRejectedList, isAfterLoss: true},
	} {
		for _, hasOriginal := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", hasOriginal=", hasOriginal), func(t *testing.T) {
				s := newLaneStore(t)
				s.tradeInBothLanes(9 * time.Hour)
				s.syncAsNewProcess()
				outboxes := []*testOutbox{s.a, s.b}
				if scenario.isLaneCutOff {
					outboxes = outboxes[:1]
				}
				s.a.lines = append(s.a.lines, newSales("next", 20, oneDay+9*time.Hour)...)
				s.reportUntil(directPostTime+30*time.Minute, outboxes...)
				refund := newReturn("refund", "late-0", directPostTime, 100)
				if _, err := s.Ingest(encodeLines(t, []simulate.Transaction{refund}), false); err == nil {
					t.Fatal("Ingest accepts a direct post")
				}
				s.reportUntil(2*oneDay, outboxes...)
				s.syncAsNewProcess()
				scenario.loseEntry(s)
				s.syncAsNewProcess()
				if scenario.isAfterLoss {
					s.reportUntil(2*oneDay+2*time.Hour, s.a, s.b)
				}
				if !hasOriginal {
					s.reportUntil(3*oneDay, s.a, s.b)
					if !s.hasGapOnDay(1) {
						t.Error("the day of the refused return is no gap")
					}
					return
				}
				s.sendThrough(s.b, newSales("late", 20, 12*time.Hour)...)
				if s.hasGapOnDay(0) && scenario.isAfterLoss {
					t.Error("the gap of day 0 precedes the release, and times the late sales")
				}
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.reportUntil(3*oneDay, s.a, s.b)
				s.closeWithCount(0, 60)
				if !s.isFlagged(0) {
					t.Error("day 0 is exact without its return")
				}
				s.sendThrough(s.a, refund)
				s.closeWithCount(1, 21)
				s.closeAfterLoss()
				s.requireGaps("")
			})
		}
	}
}

func TestLateOriginalOfALostVoidIsAGapAfterTotalsWithoutACount(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.postDirectly(newVoid("void", "late-0", directPostTime))
	s.reportUntil(2*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.sendHeartbeats()
	s.recoverAt(2*oneDay + time.Hour)
	s.closeWithTotals(1, 4000, 0, 40)
	s.sendThrough(s.b, newSales("late", 20, 12*time.Hour)...)
	s.reportUntil(4*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without its void")
	}
}

func TestImportedHistoryIsAGapOnlyBeforeAPossibleEvictedRefund(t *testing.T) {
	const rejectionTime = 2*oneDay + time.Hour
	sale, refund := newSale("sale", rejectionTime, 1<<50), newReturn("refund", "history-0", rejectionTime, -100)
	for name, scenario := range map[string]struct {
		rejected              []simulate.Transaction
		isDamaged, expectsGap bool
	}{
		"sale":            {rejected: []simulate.Transaction{sale}},
		"sale and return": {rejected: []simulate.Transaction{sale, refund}, expectsGap: true},
		"sale and damage": {rejected: []simulate.Transaction{sale}, isDamaged: true, expectsGap: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.tradeDays(1, 1)
			s.sendForCodes(false, scenario.rejected...)
			s.tradeDays(2, 2)
			s.tradePastTheWindow(2)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if scenario.isDamaged {
				s.damageRejectedList()
			}
			s.sendForCodes(true, newSales("history", 20, 9*time.Hour)...)
			s.closeWithRecordedCounts(0, 0)
			s.advanceTo(s.clock.now.Sub(testStart) + oneDay)
			if s.hasGapOnDay(0) != scenario.expectsGap || !s.hasGapOnDay(2) {
				t.Errorf("the gaps are %q, expected day 2, and day 0: %t", s.formatGaps(), scenario.expectsGap)
			}
		})
	}
}

// newLaneStoreWithRefusedReturn returns a store that has refused, on day 1, a return of the unknown "late-0".
func newLaneStoreWithRefusedReturn(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.postDirectly(newReturn("refund", "late-0", directPostTime, 100))
	s.reportUntil(2*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	s.sendHeartbeats()
	return s
}

func TestAmountsEndTheGapOfALateSaleBeforeALostRejection(t *testing.T) {
	s := newLaneStoreWithRefusedReturn(t)
	s.takeOverAt(2*oneDay + time.Hour)
	s.sendThrough(s.b, newSales("other", 20, 12*time.Hour)...)
	s.reportUntil(3*oneDay, s.a, s.b)
	s.sendThrough(s.a, newReturn("refund", "late-0", directPostTime, 100))
	s.closeWithTotals(0, 6000, 0, 60)
	s.closeWithTotals(1, 4000, 100, 40)
	s.reportUntil(4*oneDay, s.a, s.b)
	s.requireGaps("")
}

func TestVoidsHideNoLateOriginalOfALostRefund(t *testing.T) {
	s := newLaneStoreWithRefusedReturn(t)
	s.b.lines = append(s.b.lines, newSales("late", 20, 9*time.Hour)...)
	for index := range 20 {
		s.b.lines = append(s.b.lines, newVoid(fmt.Sprint("void-", index), fmt.Sprint("b9h0m0s-", index), 9*time.Hour))
	}
	s.recoverAt(2*oneDay + time.Hour)
	s.reportUntil(4*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without its return")
	}
}

func TestDamageBeforeAReleaseKeepsTheGapOfALateOriginal(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without its return`) {
		return
	}
	s := newLaneStoreWithRefusedReturn(t)
	s.sendThrough(s.b, newSales("late", 20, 12*time.Hour)...)
	s.damageRejectedList()
	s.reportUntil(4*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without its return")
	}
}
