package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/balance"
)

// sumCentralDay returns the sum of the central cells of one day, by sale date.
func (s *testStore) sumCentralDay(offset int) (sum cell.Values) {
	for _, c := range s.central.ListCells() {
		if c.View == cell.ViewPartition && c.Day == getTestDay(offset) {
			sum.Add(&c.Values)
		}
	}
	return sum
}

// requireSalesOrGap settles, and requires that day 0 has expectedCents of sales or is a gap or unverified.
func (s *testStore) requireSalesOrGap(expectedCents int64) {
	s.t.Helper()
	s.settle()
	s.syncCentral()
	isGap := s.hasGapOnDay(0) || s.listUnverifiedDays().contains(getTestDay(0))
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != expectedCents && !isGap {
		s.t.Fatalf("day 0 is no gap, and has %d of %d cents", cents, expectedCents)
	}
}

func TestLateSalesThatAreLostWithTheDiskMakeAGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 3)
	s.syncCentral()
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireSalesOrGap(3690)
}

func TestReplayBooksTheLostReserveOnItsOwnDay(t *testing.T) {
	s := newTestStore(t)
	journal := slices.Concat(newSales("a", 16, 9*time.Hour), newSales("b", 20, 9*time.Hour))
	for index := range journal[:12] {
		line := journal[index].Lines[0]
		line.Category, line.AmountCents = getCategory(1), 50
		journal[index].Lines = append(journal[index].Lines, line)
	}
	s.advanceTo(9 * time.Hour)
	s.send(journal...)
	s.advanceTo(23 * time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.tradeDays(1, 1)
	s.requireSalesOrGap(4200)
}

func TestReplayedReturnRevisesTheDayOfItsSale(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.advanceTo(oneDay + 9*time.Hour)
	journal = slices.Concat(journal, newSales("b", 20, oneDay+8*time.Hour), newSales("c", 20, oneDay+9*time.Hour))
	journal = append(journal, newReturn("counted", journal[0].ID, oneDay+8*time.Hour, 5))
	s.send(journal...)
	s.requireExact(journal)
	journal = append(journal, newReturn("unreleased", journal[1].ID, oneDay+8*time.Hour, 65))
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.requireVerified(journal)
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 70 {
		t.Errorf("day 0 has %d cents of refunds, expected 70", cents)
	}
}

func TestDayFilesSurviveADamagedCheckpointAndACentralLoss(t *testing.T) {
	s := newTestStore(t)
	s.send(newWideSales(0)...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.syncCentral()
	s.advanceTo(40 * oneDay)
	s.send(newSales("next", 12, 40*oneDay)...)
	s.settle()
	s.syncCentral()
	expectedCents, files := s.sumCentralDay(0)[cell.SalesCents], s.disk.CopyFiles()
	files[checkpointName][20] ^= 1
	s.central = crdt.State{}
	s.replaceDisk(files)
	s.syncCentral()
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != expectedCents {
		t.Errorf("day 0 has %d of %d cents", cents, expectedCents)
	}
}

func TestStartOfAReplayThatEqualsTheLostSalesCountsOnce(t *testing.T) {
	requireSingleCountOfSplitReplay(t, func(*testStore) {})
}

func TestStartOfAReplayThatAnEarlierReleaseTookAsNewCountsOnce(t *testing.T) {
	requireSingleCountOfSplitReplay(t, func(s *testStore) { // Commit 2bed0dd left this state.
		day, e := getTestDay(0), s.engine
		e.applyCorrections(balance.Corrections{day: e.state.Received[day].toAmounts()})
		s.settle()
		counted := dailyTotals{day: {Sales: cell.Values{cell.Footfall: 20}}}
		e.state.Quarantine = &quarantine{Horizon: e.state.Recovery.Horizon, Counted: counted}
		e.state.Version, e.state.Recovery = 6, recovery{}
		e.ingestMutex = nil
		s.requireNoError(e.saveCheckpoint())
		s.restart(s.disk.CopyFiles())
		s.requireCentralFootfall(32)
	})
}

// requireSingleCountOfSplitReplay replays a day in two batches, of which the first has the sums of the lost sales. It
// calls changeState between them.
func requireSingleCountOfSplitReplay(t *testing.T, changeState func(*testStore)) {
	adopted, lost := newSales("a", 20, time.Hour), newSales("lost", 12, 5*time.Hour)
	for index := range adopted { // An old record that arrived late can be an import's copy of an equal sale.
		adopted[index].Time = adopted[index].Time.Add(time.Duration(index+1) * time.Second)
	}
	s, journal := newRestoredStore(t, adopted), slices.Concat(adopted, lost)
	s.closeDaysWithTotals(journal)
	s.send(journal[:len(lost)]...)
	changeState(s)
	s.settle()
	s.send(journal...)
	s.requireVerified(journal)
}
