package gateway

import (
	"testing"
	"time"
)

func TestReturnOfAPostedSaleRevisesTheDayThatBookedItAfterARebuild(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(12 * time.Hour)
	s.send(newSales("few", 5, 12*time.Hour)...)
	s.advanceTo(oneDay)
	s.tradeDays(1, 2)
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.advanceTo(3*oneDay + 12*time.Hour)
	s.send(append(newSales("last", 20, 3*oneDay+12*time.Hour), newReturn("r", "few-0", 3*oneDay+12*time.Hour, 70))...)
	s.advanceTo(4 * oneDay)
	s.closeWithRecordedCounts(0, 3)
	s.requireRefunds(1, "70")
}

// newStoreWithPendingVoid syncs a version that withholds the void, on day 1, of a sale of day 0. The result is the
// files, with damage to the void's effect.
func newStoreWithPendingVoid(t *testing.T) (*testStore, map[string][]byte) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 8*time.Hour)
	s.send(newVoid("v", "d0-0", oneDay+8*time.Hour))
	name, usedBytes := s.findLastSegment()
	s.advanceTo(oneDay + 10*time.Hour)
	s.syncCentral()
	files := s.disk.CopyFiles()
	files[name][usedBytes-3] ^= 1
	return s, files
}

func TestVoidWhoseEffectIsDamagedTakesEffectAgain(t *testing.T) {
	s, files := newStoreWithPendingVoid(t)
	s.replaceDisk(files)
	s.tradeDays(1, 1)
	s.closeWithTotals(1, 2210, 0, 20)
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireRefunds(0, "100")
}

func TestTotalsWithoutALostVoidDoNotEndTheCaveatOfItsSale(t *testing.T) {
	s, _ := newStoreWithPendingVoid(t)
	s.replaceDisk(nil)
	s.syncCentral()
	s.tradeDays(1, 1)
	s.closeWithTotals(1, 2210, 0, 20)
	s.requireGaps("")
	s.restart(s.disk.CopyFiles())
	s.requireRefunds(0, "0 inexact")
	s.send(append(newSales("d0", 20, time.Hour), newVoid("v", "d0-0", oneDay+8*time.Hour))...)
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireRefunds(0, "100")
}

func TestVoidThatIsLostBeforeAnyReleaseOutlastsTotalsThatOmitIt(t *testing.T) {
	s := newTestStore(t)
	s.send(newReturn("r", "", 0, 5))
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 8*time.Hour)
	s.syncCentral()
	s.send(newVoid("v", "d0-0", oneDay+8*time.Hour))
	s.replaceDisk(nil)
	s.syncCentral()
	s.tradeDays(1, 1)
	s.closeWithTotals(1, 2210, 0, 20)
	s.requireRefunds(0, "5 inexact")
}

// requireCaveatOfLostVoidAfter injects a fault on day 2, after control totals have ended the gap of a lost void.
func requireCaveatOfLostVoidAfter(t *testing.T, injectFault func(*testStore)) {
	s, _ := newStoreWithPendingVoid(t)
	s.replaceDisk(nil)
	s.syncCentral()
	s.tradeDays(1, 1)
	s.closeWithTotals(1, 2210, 0, 20)
	s.syncCentral()
	injectFault(s)
	s.syncCentral()
	s.closeWithTotals(1, 2210, 0, 20)
	s.tradeDays(2, 2)
	s.closeWithTotals(2, 2230, 0, 20)
	s.requireGaps("")
	s.requireRefunds(0, "0 inexact")
}

func TestCaveatOfALostVoidSurvivesTheRestoreOfABackup(t *testing.T) {
	requireCaveatOfLostVoidAfter(t, func(s *testStore) {
		backup := s.disk.CopyFiles()
		s.advanceTo(2*oneDay + 10*time.Hour)
		s.syncCentral()
		s.replaceDisk(backup)
	})
}

func TestCaveatOfALostVoidSurvivesARebuild(t *testing.T) {
	requireCaveatOfLostVoidAfter(t, (*testStore).rebuild)
}

func TestCaveatOfALostVoidSurvivesASecondDiskLoss(t *testing.T) {
	requireCaveatOfLostVoidAfter(t, func(s *testStore) {
		s.replaceDisk(nil)
		s.send(newPricedSales("day-36h0m0s", 20, 36*time.Hour, 101)...)
	})
}
