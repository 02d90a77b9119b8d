package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const firstLaneSaleID = "a9h0m0s-0"

// newStoreWithMissingLane has a correction window of 4 days. Lane b reports until day 3, and lane a until day 7.
func newStoreWithMissingLane(t *testing.T) *laneStore {
	s := newSyncedLaneStore(t)
	s.setCorrectionWindow(4)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.tradeInBothLanes(3*oneDay + 8*time.Hour)
	s.tradeInLaneA(3, 7)
	return s
}

func (s *laneStore) tradeInLaneA(firstDay, lastDay time.Duration) {
	s.t.Helper()
	for day := firstDay; day <= lastDay; day++ {
		s.a.lines = append(s.a.lines, newSales(fmt.Sprint("only-a-", int(day)), 20, day*oneDay+12*time.Hour)...)
		s.reportUntil(day*oneDay+14*time.Hour, s.a)
		s.syncAsNewProcess()
	}
}

const lateRefundTime = 3*oneDay + 10*time.Hour

func listLateRefunds(originalID string) map[string]simulate.Transaction {
	return map[string]simulate.Transaction{
		"void":            newVoid("refund", originalID, lateRefundTime),
		"void with lines": newVoidWithLines("refund", originalID, lateRefundTime, 100),
		"return":          newReturn("refund", originalID, lateRefundTime, 100),
	}
}

func TestMissingLaneDelaysNoDeletion(t *testing.T) {
	newStoreWithMissingLane(t).requireDeleted(firstLaneSaleID)
}

func TestLateRefundOfADeletedSaleFlagsItsDay(t *testing.T) {
	for name, refund := range listLateRefunds(firstLaneSaleID) {
		for _, hasConfirmation := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", hasConfirmation), func(t *testing.T) {
				s := newStoreWithMissingLane(t)
				if hasConfirmation {
					s.confirmInRelay(s.b, s.b, lateRefundTime, refund)
				} else {
					s.b.lines = append(s.b.lines, refund)
				}
				s.sendThrough(s.b)
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.syncAsNewProcess()
				s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
				s.sendThrough(s.a, newSale(firstLaneSaleID, 8*oneDay+8*time.Hour, 100))
				s.closeWithRecordedCounts(0, 7)
				s.reportUntil(20*oneDay, s.a, s.b) // The entry is evicted.
				if !s.isFlagged(0) {
					t.Errorf("day 0 is exact without the refund; the gaps are %q", s.formatGaps())
				}
				_, err := s.ClearGaps(getTestDay(0), getTestDay(8))
				s.requireNoError(err)
				if gaps := s.formatGaps(); strings.Contains(gaps, "rejected_transactions") {
					t.Errorf("the gaps are %q after the clearing", gaps)
				}
			})
		}
	}
}

func TestLateRefundOfARetainedSaleFlagsNothing(t *testing.T) {
	sale := newSale("late", lateRefundTime-time.Minute, 100)
	for name, refund := range listLateRefunds(sale.ID) {
		for _, isSaleFirst := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", isSaleFirst), func(t *testing.T) {
				s := newStoreWithMissingLane(t)
				if isSaleFirst {
					s.b.lines = append(s.b.lines, sale)
				}
				s.sendThrough(s.b, refund)
				s.confirmInRelay(s.a, s.a, lateRefundTime, sale)
				s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
				if s.isFlagged(0) || s.isFlagged(3) {
					t.Errorf("day 0 or 3 is flagged; the gaps are %q", s.formatGaps())
				}
			})
		}
	}
}

func TestPromptRefundOfAnUnknownIDFlagsNothingInAReplay(t *testing.T) {
	for name, refund := range listLateRefunds("unknown") {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			s.setCorrectionWindow(4)
			s.tradeInBothLanes(2*oneDay + 9*time.Hour)
			s.reportUntil(lateRefundTime, s.a, s.b)
			s.sendThrough(s.b, refund)
			for day := 3 * oneDay; day <= 6*oneDay; day += oneDay {
				s.tradeInBothLanes(day + 12*time.Hour)
				s.syncAsNewProcess()
			}
			s.requireDeleted(firstLaneSaleID)
			s.b.id = "b2"
			s.reportUntil(7*oneDay+8*time.Hour, s.a, s.b)
			s.requireGaps("")
		})
	}
}

func TestLateRefundOfAnUnknownIDIsFlaggedOnlyWithoutTheDeletedIDs(t *testing.T) {
	for name, refund := range listLateRefunds("unknown") {
		for _, hasIDs := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", hasIDs), func(t *testing.T) {
				s := newStoreWithMissingLane(t)
				if !hasIDs { // As after an upgrade or a rebuild.
					s.engine.state.Lanes.Losses.DeletedIDs = deletedIDs{}
				}
				s.sendThrough(s.b, refund)
				s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
				if s.isFlagged(0) == hasIDs {
					t.Errorf("isFlagged(0)=%t; the gaps are %q", hasIDs, s.formatGaps())
				}
				if hashes := s.engine.state.Lanes.Losses.DeletedIDs.Hashes; len(hashes) > 0 {
					t.Errorf("the ids of %d hours are kept, although no lane is late", len(hashes))
				}
			})
		}
	}
}

func TestDeletedIDsBeyondTheLimitFlagTheirDays(t *testing.T) {
	s := newStoreWithMissingLane(t)
	hashes := s.engine.state.Lanes.Losses.DeletedIDs.Hashes
	hashes[testStart.Add(oneDay).Unix()/cell.SecondsPerHour] = make([]byte, maxDeletedIDBytes)
	s.reportUntil(7*oneDay+16*time.Hour, s.a)
	s.sendThrough(s.b, newVoid("refund", firstLaneSaleID, lateRefundTime))
	s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
	if !s.isFlagged(0) {
		t.Errorf("day 0 is exact without the refund; the gaps are %q", s.formatGaps())
	}
}
