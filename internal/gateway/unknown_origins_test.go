package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func (s *testStore) upgradeFromUnmarkedLog() {
	s.engine.state.Origins = nil
	s.upgradeFromVersion(8)
}

func (s *testStore) upgradeFromVersion(version int) {
	e := s.engine
	e.state.Version, e.ingestMutex = version, nil
	s.requireNoError(e.saveCheckpoint())
	s.replaceDisk(s.disk.CopyFiles())
	s.settle()
}

// newUpgradedStore has sales of day 1, which arrived at arrival, in a directory of state version 8.
func newUpgradedStore(t *testing.T, arrival time.Duration, sales []simulate.Transaction, hasTotals bool) *testStore {
	s := newTestStore(t)
	s.tradeOnDay(0)
	for _, sale := range sales {
		s.advanceTo(max(arrival, sale.Time.Sub(testStart)))
		s.send(sale)
	}
	s.advanceTo(2*oneDay + 8*time.Hour)
	if hasTotals {
		s.closeWithCount(1, int64(len(sales)))
	}
	s.upgradeFromUnmarkedLog()
	if s.isFlagged(1) {
		t.Fatal("the upgrade has flagged day 1")
	}
	return s
}

func TestResentSaleOfAnUnmarkedImportCountsOnce(t *testing.T) {
	for importedFormat, resentFormat := range map[string]string{derivedIDFormat: tillIDFormat, "5%.0s%d": "6%.0s%d"} {
		s := newUpgradedStore(t, 2*oneDay, newReceipts(importedFormat), true)
		expected := s.getRecorded()
		s.send(newReceipts(resentFormat)...)
		s.settle()
		if recorded := s.getRecorded(); recorded != expected || s.isFlagged(1) {
			t.Errorf("the totals are %+v and isFlagged(1)=%t, expected %+v and false", recorded, s.isFlagged(1), expected)
		}
	}
}

func TestUnmarkedReturnOfAnUnmarkedImportFlagsBothDays(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(2)
	s.send(newReceipts(derivedIDFormat)...)
	s.closeWithCount(1, 20)
	s.send(newReturn("return", formatReceiptID(tillIDFormat, 1, 99), 2*oneDay+time.Hour, 100))
	s.upgradeFromUnmarkedLog()
	s.advanceTo(3*oneDay + 8*time.Hour)
	s.settle()
	s.requireFlaggedDays(2, 1, 2)
}

func TestVoidOfAnUnknownIDFlagsTheUnmarkedDaysOfLanes(t *testing.T) {
	for _, originalID := range []string{"T0010", "5010", formatReceiptID("3-%s-%04d", 1, 10)} {
		s := newLaneStoreWithWindow(t, 4)
		s.tradeDays(0, 2)
		s.upgradeFromUnmarkedLog()
		s.requireUnverifiedDays("")
		s.sendThrough(s.b, newVoid("void", originalID, 2*oneDay+10*time.Hour))
		s.tradeDays(3, 3)
		if !s.isFlagged(1) {
			t.Errorf("originalID=%s: day 1 is exact without the void", originalID)
		}
	}
}

func TestReturnOfAnotherStoresSaleFlagsNoUnmarkedDayOfTheSameTills(t *testing.T) {
	if knownbug.ExpectFailure(t, `0\.\.2`) {
		return
	}
	s := newLaneStoreWithWindow(t, 4)
	s.tradeDays(0, 2)
	s.sendThrough(s.b, newReturn("return", "other-store-7", 2*oneDay+10*time.Hour, 100))
	s.upgradeFromUnmarkedLog()
	s.tradeDays(3, 3)
	s.requireUnverifiedDays("")
}

func TestTakeoverKeepsTheWholeDaysOfEstimatedLinesExact(t *testing.T) {
	s := newLaneStoreWithWindow(t, 7)
	s.tradeDays(0, 3)
	s.markLinesAsEstimates(s.a, s.b)
	s.takeOverAt(3*oneDay + 12*time.Hour)
	s.reportUntil(5*oneDay, s.a, s.b)
	s.syncCentral()
	if s.isFlagged(1) {
		t.Error("day 1 is flagged, although the replay adds nothing to it")
	}
}

func TestVoidOfAnUnknownIDFlagsOnlyTheUnmarkedDaysThatAnImportCanHaveSent(t *testing.T) {
	for _, c := range []struct {
		arrival              time.Duration
		hasTotals, isFlagged bool
	}{{2 * oneDay, true, true}, {2 * oneDay, false, false}, {0, true, false}} {
		for _, idFormat := range []string{derivedIDFormat, tillIDFormat, "5%.0s%d", "T5%.0s%d"} {
			s := newUpgradedStore(t, c.arrival, newReceipts(idFormat), c.hasTotals)
			s.send(newSale("T100", 2*oneDay+8*time.Hour, 100))
			s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
			s.sendForCodes(false, newVoid("T101", "T8", 2*oneDay+8*time.Hour))
			s.settle()
			if s.isFlagged(1) != c.isFlagged {
				t.Errorf("idFormat=%s: isFlagged(1) is %t, expected that of %+v", idFormat, !c.isFlagged, c)
			}
		}
	}
}

func TestReturnOfAnUnknownIDFlagsTheUnmarkedDaysOfLanes(t *testing.T) {
	for _, version := range []int{8, 9} {
		for _, isReturnUnmarked := range []bool{false, true} {
			t.Run(fmt.Sprint("version ", version, ", isReturnUnmarked ", isReturnUnmarked), func(t *testing.T) {
				s := newLaneStoreWithWindow(t, 4)
				s.tradeDays(0, 2)
				refund := newReturn("return", formatReceiptID(derivedIDFormat, 1, 10), 2*oneDay+10*time.Hour, 100)
				if isReturnUnmarked {
					s.sendThrough(s.b, refund)
				}
				state := &s.engine.state
				state.Unmarked.LogEnd, state.AllOrigins = s.engine.log.GetEnd(), originUnknown
				for day, noted := range state.Origins {
					noted.Origins = originUnknown // Version 9 had this value for each unmarked record of a till.
					state.Origins[day] = noted
				}
				s.upgradeFromVersion(version)
				s.requireUnverifiedDays("")
				if !isReturnUnmarked {
					s.sendThrough(s.b, refund)
				}
				s.tradeDays(3, 3)
				s.requireUnverifiedDays("1..2")
			})
		}
	}
}

func TestUpgradeFlagsOnlyTheReplayedDaysThatAnOldGatewayHasJudged(t *testing.T) {
	for _, c := range []struct {
		version, lastOldDay int
		hasTakeover         bool
		expectedDays        string
	}{{8, 0, false, ""}, {8, 0, true, "0..1 3..3"}, {9, 1, true, "0..1"}, {9, 1, false, ""}, {9, -9, true, ""}} {
		s := newLaneStoreWithWindow(t, 7)
		s.tradeDays(0, 3)
		if c.hasTakeover {
			s.recoverAt(3*oneDay + 12*time.Hour)
		}
		s.tradeDays(4, 5)
		if c.hasTakeover { // Until 0.6.0, the lanes proved these days without totals.
			s.closeWithRecordedCounts(0, 3)
			clear(s.engine.state.ControlTotals)
			s.engine.state.VerifiedDays = nil
		}
		s.closeWithRecordedCounts(2, 2)
		s.requireUnverifiedDays("")
		s.engine.state.Lanes.UnmarkedThrough = getTestDay(c.lastOldDay)
		s.upgradeFromVersion(c.version)
		s.tradeDays(6, 6)
		s.requireUnverifiedDays(c.expectedDays)
	}
}
