package gateway

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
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

func TestRejectedLateRefundOfADeletedSaleFlagsItsDay(t *testing.T) {
	for name, test := range map[string]struct{ refundTime, confirmationTime time.Duration }{
		"deleted day": {2*oneDay + 10*time.Hour, lateRefundTime},
		"too old":     {-20 * oneDay, lateRefundTime},
		"future time": {20 * oneDay, lateRefundTime},
	} {
		for _, refund := range listLateRefunds(firstLaneSaleID) {
			s := newStoreWithMissingLane(t)
			refund.Time = testStart.Add(test.refundTime)
			s.confirmInRelay(s.b, s.b, test.confirmationTime, refund)
			s.reportUntil(8*oneDay+8*time.Hour, s.a, s.b)
			if !s.isFlagged(0) {
				t.Errorf("%s: day 0 is exact without the %s; the gaps are %q", name, refund.Type, s.formatGaps())
			}
		}
	}
}

// A sale of day 1 can have a return on day 2 and a void on a later day. Lane b confirms a refund of the sale, or the
// void of the return, and delivers it after any number of those are deleted.
func TestRandomLateRefundsFlagEachDayThatTheyChange(t *testing.T) {
	for seed := range uint64(*bookingSeedCount) {
		random, s := rand.New(rand.NewPCG(seed, 0)), newSyncedLaneStore(t)
		s.setCorrectionWindow(4)
		lateDay, voidDay, deliveryDay := 3+random.IntN(2), 3+random.IntN(3), 7+random.IntN(5)
		getNoon := func(day int) time.Duration { return time.Duration(day)*oneDay + 12*time.Hour }
		linesByDay := map[int][]simulate.Transaction{
			1: {newSale("sale", getNoon(1), 900)}, 2: {newReturn("return", "sale", getNoon(2), 100)},
		}
		expectedDays := []int{1}
		if voidDay < 5 {
			linesByDay[voidDay] = append(linesByDay[voidDay], newVoid("void", "sale", getNoon(voidDay)))
			expectedDays = append(expectedDays, voidDay)
		}
		late := newReturn("late", "sale", getNoon(lateDay)-time.Hour, 200)
		if random.IntN(2) == 0 {
			late, expectedDays = newVoid("late", "return", getNoon(lateDay)-time.Hour), append(expectedDays, 2)
		}
		for day := 1; day <= deliveryDay; day++ {
			if day < lateDay {
				s.reportUntil(getNoon(day), s.b)
			}
			s.a.lines = append(s.a.lines, linesByDay[day]...)
			s.tradeInLaneA(time.Duration(day), time.Duration(day))
			if random.IntN(4) == 0 {
				s.restart(s.disk.CopyAfterPowerLoss(nil))
				s.syncAsNewProcess()
			}
		}
		s.requireDeleted("sale")
		original, err := s.engine.links.FindOriginal(late.OriginalID)
		s.requireNoError(err)
		if original != nil && voidDay == 5 { // The retained return has its sale's day, so the void takes effect.
			expectedDays = nil
		}
		s.confirmInRelay(s.b, s.b, getNoon(lateDay)-time.Hour, late)
		s.reportUntil(getNoon(deliveryDay+1), s.a, s.b)
		gapDays := s.engine.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS]
		for _, day := range expectedDays {
			if !gapDays.contains(getTestDay(day)) {
				t.Errorf("seed %d: day %d is no gap without the %s of day %d, delivered on day %d; the gaps are %q",
					seed, day, late.Type, lateDay, deliveryDay, s.formatGaps())
			}
		}
		if gapDays.contains(getTestDay(0)) {
			t.Errorf("seed %d: day 0 is flagged, although the refund does not change it; the gaps are %q", seed, s.formatGaps())
		}
	}
}

func TestLateVoidOfADeletedReturnFlagsTheDayOfItsSale(t *testing.T) {
	const voidTime = 5*oneDay + 10*time.Hour
	for _, hasIDs := range []bool{true, false} {
		s := newSyncedLaneStore(t)
		s.setCorrectionWindow(4)
		s.a.lines = append(s.a.lines, newReturn("return", firstLaneSaleID, 2*oneDay+9*time.Hour, 100))
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.tradeInBothLanes(voidTime - 2*time.Hour)
		s.tradeInLaneA(5, 8)
		s.requireDeleted("return")
		if !hasIDs {
			s.engine.state.Lanes.Losses.DeletedIDs = deletedIDs{}
		}
		s.confirmInRelay(s.b, s.b, voidTime, newVoid("void", "return", voidTime))
		s.reportUntil(9*oneDay+8*time.Hour, s.a, s.b)
		if !s.isFlagged(0) {
			t.Errorf("hasIDs=%t: day 0 is exact with the voided return; the gaps are %q", hasIDs, s.formatGaps())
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

// The sale's void on day 3 has refunded what the return left, so the void of that return changes day 3.
func TestLateVoidOfADeletedReturnFlagsTheVoidOfItsSaleWithoutIDs(t *testing.T) {
	const voidTime = 4*oneDay + 10*time.Hour
	for _, c := range []struct {
		hasIDs      bool
		returnCents int64
	}{{true, 40}, {false, 40}, {false, 100}} {
		s := newSyncedLaneStore(t)
		s.setCorrectionWindow(4)
		s.sendThrough(s.a, newReturn("return", firstLaneSaleID, oneDay+10*time.Hour, c.returnCents))
		s.tradeDays(2, 3)
		s.sendThrough(s.a, newVoid("sale-void", firstLaneSaleID, 3*oneDay+10*time.Hour))
		s.tradeInBothLanes(voidTime - 2*time.Hour)
		s.tradeInLaneA(4, 6)
		s.requireDeleted("return")
		if !c.hasIDs { // As after an upgrade.
			s.engine.state.Lanes.Losses.DeletedIDs = deletedIDs{}
		}
		s.confirmInRelay(s.b, s.b, voidTime, newVoid("void", "return", voidTime))
		s.reportUntil(6*oneDay+15*time.Hour, s.a, s.b)
		if !s.engine.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS].contains(getTestDay(3)) {
			t.Fatalf("%+v: day 3 is no gap despite too small a refund; the gaps are %q", c, s.formatGaps())
		}
	}
}
