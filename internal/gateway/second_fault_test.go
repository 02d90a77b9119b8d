package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

func TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterARebuild(t *testing.T) {
	s, journal := requireAwaitedReplayAfterFault(t, (*testStore).rebuild)
	s.sendForCodes(true, journal...) // Totals that precede a replay are evidence only if it is sent as history.
	s.requireRefunds(0, "900")
	if s.hasGapOnDay(0) || s.hasGapOnDay(1) {
		t.Errorf("gaps after the replay are %q, expected none on days 0 and 1", s.formatGaps())
	}
}

func TestLiveReplayAfterARebuildIsExactOnceItsTotalsAreResent(t *testing.T) {
	s, journal := requireAwaitedReplayAfterFault(t, (*testStore).rebuild)
	s.send(journal...)
	s.settle()
	if !s.hasGapOnDay(1) && !s.listUnverifiedDays().contains(getTestDay(1)) {
		t.Error("totals that precede a live replay have verified day 1")
	}
	s.closeWithTotals(1, s.getTillTotals(journal, 1).SalesCents, 400, 20)
	s.requireRefunds(0, "900")
	if s.hasGapOnDay(0) || s.hasGapOnDay(1) {
		t.Errorf("gaps after the totals are %q, expected none on days 0 and 1", s.formatGaps())
	}
}

func TestVoidThatAwaitsAReplayKeepsItsSalesDayAGapAfterADiskLoss(t *testing.T) {
	requireAwaitedReplayAfterFault(t, (*testStore).loseDiskAndReplayFirstDay)
}

func TestTotalsWithTheWholeVoidDoNotEndItsAwaitedReplayAfterADiskLoss(t *testing.T) {
	s, _ := requireAwaitedReplayAfterFault(t, (*testStore).loseDiskAndReplayFirstDay)
	sum := s.sumCentralDay(3)
	s.closeWithTotals(3, sum[cell.SalesCents], 900, sum[cell.Footfall])
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 900 && s.formatGaps() == "" {
		t.Errorf("days 0 to 3 have no gap, and refunds of %d cents, expected 900", cents)
	}
}

func (s *testStore) loseDiskAndReplayFirstDay() {
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(append(newPricedSales("day-12h0m0s", 20, 12*time.Hour, 100), newSale("tv", 12*time.Hour, 900))...)
}

// requireAwaitedReplayAfterFault voids a sale of day 0 whose return is in the unreplayed day 1, calls injectFault, and
// requires that control totals do not make day 0 exact with both refunds. journal has the transactions of day 1.
func requireAwaitedReplayAfterFault(
	t *testing.T, injectFault func(*testStore),
) (s *testStore, journal []simulate.Transaction) {
	s = newTestStore(t)
	s.advanceTo(12 * time.Hour)
	s.send(newSale("tv", 12*time.Hour, 900))
	s.tradeDays(0, 0)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.advanceTo(oneDay + 12*time.Hour)
	refund := newReturn("r", "tv", oneDay+12*time.Hour, 400)
	s.send(refund)
	journal = append(s.tradeDays(1, 1), refund)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.tradeDays(2, 2)
	s.send(newVoid("v", "tv", 3*oneDay+7*time.Hour))
	s.tradeDays(3, 4)
	s.syncCentral()
	injectFault(s)
	s.syncCentral()
	s.tradeDays(5, 5)
	for offset, refundCents := range []int64{0, 400, 0, 500, 0, 0} {
		sum := s.sumCentralDay(min(offset, 4))
		if offset == 5 {
			sum[cell.SalesCents] += 20
		}
		s.closeWithTotals(offset, sum[cell.SalesCents], refundCents, sum[cell.Footfall])
	}
	s.settle()
	s.syncCentral()
	isExact := !s.hasGapOnDay(0) && !s.listUnverifiedDays().contains(getTestDay(0))
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 900 && isExact {
		t.Errorf("day 0 is exact with refunds of %d cents, expected 900", cents)
	}
	return s, journal
}

func TestReplayAfterARebuildEndsTheCaveatOfAnUnlinkedRefund(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.advanceTo(oneDay + 9*time.Hour)
	journal = append(journal, newSales("a", 20, oneDay+8*time.Hour)...)
	journal = append(journal, newSales("b", 20, oneDay+9*time.Hour)...)
	journal = append(journal, newReturn("r", journal[0].ID, oneDay+8*time.Hour, 40))
	s.send(journal[20:]...)
	s.advanceTo(oneDay + 11*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal[20:]...)
	journal = append(journal, s.tradeDays(1, 2)...)
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.requireRefunds(0, "0 inexact")
	s.send(journal...)
	journal = append(journal, s.tradeDays(3, 3)...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(0, "40")
}

func TestReplayAfterASecondDiskLossEndsTheCaveatOfAnUnlinkedReturn(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.advanceTo(oneDay + 12*time.Hour)
	journal = append(journal, newReturn("r", journal[0].ID, oneDay+12*time.Hour, 40))
	s.send(journal[20])
	journal = append(journal, s.tradeDays(1, 2)...)
	s.requireRefunds(1, "40 inexact")
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal[20:]...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(0, "0 inexact")
	s.requireRefunds(1, "40 inexact")
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(0, "40")
	s.requireRefunds(1, "0")
	if !s.engine.listCaveatDays(wire.Caveat_NEGATIVE_REFUND).contains(getTestDay(1)) {
		t.Error("day 1 has no NEGATIVE_REFUND caveat, although a refund has moved out of its day cell")
	}
}

func TestReplayOfAClearedDayOfAnOutdatedCalendarCountsNoSaleTwice(t *testing.T) {
	s, journal := newStoreWithNightSales(t)
	s.requireSingleCountAfterClearing(s.changeStartHour(2), journal)
}

// New time zone rules move hours without adding a rule to the calendar, as does another start hour in its only rule.
func TestReplayOfAClearedDayOfOutdatedTimeZoneRulesCountsNoSaleTwice(t *testing.T) {
	s, journal := newStoreWithNightSales(t)
	next := s.changeStartHour(2)
	next.Stores[0].Calendar = next.Stores[0].Calendar[:1]
	next.Stores[0].Calendar[0].StartHour = 4
	s.requireSingleCountAfterClearing(next, journal)
}

// requireSingleCountAfterClearing applies next, clears its gap, loses the disk and replays journal.
func (s *testStore) requireSingleCountAfterClearing(next *chain.Catalog, journal []simulate.Transaction) {
	s.t.Helper()
	s.requireNoError(s.SetCatalog(next))
	_, err := s.ClearGaps(getTestDay(1), getTestDay(2))
	s.requireNoError(err)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.settle()
	s.syncCentral()
	if footfall := s.sumCentral(cell.ViewPartition).Footfall; footfall != int64(len(journal)) {
		s.t.Errorf("footfall is %d, expected %d", footfall, len(journal))
	}
}
