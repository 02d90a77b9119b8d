package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// requireNetOrFlag requires each day to have its expectedCents of net sales by sale date, or a flag.
func (s *testStore) requireNetOrFlag(expectedCents map[int]int64) {
	s.t.Helper()
	s.syncCentral()
	actualCents := s.sumNetByDay()
	for offset := range int(s.clock.now.Sub(testStart)/oneDay) + 1 {
		if actualCents[offset] != expectedCents[offset] && !s.isFlagged(offset) {
			s.t.Fatalf("day %d is exact with %d net cents, expected %d", offset, actualCents[offset], expectedCents[offset])
		}
	}
}

// requireRecovery requires that no day is exact and wrong, also after the counts of journal, and that its replay then
// gives expectedCents without a flag.
func (s *testStore) requireRecovery(journal []simulate.Transaction, expectedCents map[int]int64) {
	s.t.Helper()
	s.syncCentral()
	s.unmarkFirstDay()
	s.requireNetOrFlag(expectedCents)
	today := int(s.clock.now.Sub(testStart) / oneDay)
	s.advanceTo(time.Duration(today+1) * oneDay)
	s.closeWithCounts(journal, 0, today)
	s.restart(s.disk.CopyFiles())
	s.requireNetOrFlag(expectedCents)
	s.replayWithCounts(journal)
	for offset := range today + 2 {
		if _, hasSales := expectedCents[offset]; !hasSales { // Only amounts end the gap of a silence.
			_, err := s.CloseDay(getTestDay(offset), ControlTotals{
				SalesCents: new(int64), TransactionCount: new(countTransactions(journal, offset)),
			}, localCaller)
			s.requireNoError(err)
		}
	}
	s.requireNetOrFlag(expectedCents)
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

func TestTransactionThatAnUnreplayedDayVoidedFlagsItsDay(t *testing.T) {
	const evening = 23*time.Hour + 58*time.Minute
	for _, mistake := range []simulate.Transaction{newSale("m", evening, 900), newReturn("m", "", evening, 900)} {
		for _, hasBackup := range []bool{true, false} {
			t.Run(fmt.Sprint(mistake.Type, ", hasBackup=", hasBackup), func(t *testing.T) {
				s := newTestStore(t)
				firstDay := append(newSales("a", 20, 12*time.Hour), newReturn("other", "", 12*time.Hour, 5), mistake)
				s.advanceTo(12 * time.Hour)
				s.send(firstDay[:21]...)
				s.advanceTo(evening)
				s.send(mistake)
				s.syncCentral()
				var backup map[string][]byte
				if hasBackup {
					backup = s.disk.CopyFiles()
				}
				s.advanceTo(oneDay + time.Minute)
				void := newVoid("v", "m", oneDay+time.Minute)
				s.send(void)
				secondDay := append(s.tradeDays(1, 1), void)
				s.syncCentral()
				s.replaceDisk(backup)
				s.syncCentral()
				s.send(firstDay...)
				s.closeWithTotals(1, 2210, 0, 20)
				s.requireRecovery(slices.Concat(firstDay, secondDay), map[int]int64{0: 1995, 1: 2210})
			})
		}
	}
}

func TestNewVoidOfASaleWithALostRefundRefundsItOnce(t *testing.T) {
	const noon = oneDay + 12*time.Hour
	for _, refund := range []simulate.Transaction{newReturn("r", "tv", noon, 400), newVoid("r", "tv", noon)} {
		t.Run(refund.Type, func(t *testing.T) {
			s, sale, void := newTestStore(t), newSale("tv", 12*time.Hour, 900), newVoid("v", "tv", 3*oneDay+7*time.Hour)
			s.advanceTo(12 * time.Hour)
			s.send(sale)
			journal := append(s.tradeDays(0, 0), sale, refund)
			s.syncCentral()
			backup := s.disk.CopyFiles()
			s.advanceTo(noon)
			s.send(refund)
			journal = append(journal, s.tradeDays(1, 1)...)
			s.syncCentral()
			s.replaceDisk(backup)
			s.syncCentral()
			journal = append(journal, s.tradeDays(2, 2)...)
			s.closeWithTotals(2, 2230, 0, 20)
			s.send(void)
			s.requireRecovery(append(journal, void), map[int]int64{0: 2190, 1: 2210, 2: 2230})
		})
	}
}

func TestVoidOfAnAdoptedTransactionIsFlaggedUntilItsDayIsReplayed(t *testing.T) {
	for name, test := range map[string]struct {
		void          simulate.Transaction
		expectedCents int64
	}{
		"sale":               {newVoid("v", "d0-1", 3*oneDay), 1860},
		"sale, with lines":   {newVoidWithLines("v", "d0-1", 3*oneDay, 100), 1860},
		"return, with lines": {newVoidWithLines("v", "r", 3*oneDay, 40), 2000},
		"on a replayed day":  {newVoidWithLines("v", "d0-1", oneDay+2*time.Hour, 100), 1860},
	} {
		for _, isConnected := range []bool{true, false} {
			t.Run(fmt.Sprint(name, ", isConnected=", isConnected), func(t *testing.T) {
				s := newTestStore(t)
				journal := append(newSales("d0", 20, time.Hour), newReturn("r", "d0-0", time.Hour, 40))
				s.send(journal...)
				s.tradeOnDay(1)
				s.replaceDisk(nil)
				if isConnected {
					s.syncCentral()
				}
				for offset := 1; offset <= 3; offset++ {
					sinceStart := time.Duration(offset)*oneDay + time.Hour
					s.advanceTo(max(sinceStart, s.clock.now.Sub(testStart)))
					sales := newSales(fmt.Sprint("d", offset), 20, sinceStart)
					s.send(sales...)
					journal = append(journal, sales...)
				}
				s.sendForCodes(false, test.void)
				s.requireRecovery(append(journal, test.void), map[int]int64{0: test.expectedCents, 1: 2000, 2: 2000, 3: 2000})
			})
		}
	}
}

func TestReplayedVoidOfASaleOfAnUnreplayedDayIsFlagged(t *testing.T) {
	for _, isConnected := range []bool{true, false} {
		s := newTestStore(t)
		firstDay := append(newSales("a", 20, 12*time.Hour), newSale("voided", oneDay-2*time.Minute, 5000))
		secondDay := append(newSales("b", 20, oneDay+9*time.Hour),
			newVoidWithLines("v", "voided", oneDay+2*time.Minute, 5000))
		journal := slices.Concat(firstDay, secondDay)
		s.advanceTo(oneDay + 2*time.Minute)
		s.send(journal...)
		s.advanceTo(oneDay + 12*time.Hour)
		s.requireCentralNet(journal)
		s.replaceDisk(nil)
		if isConnected {
			s.syncCentral()
		}
		s.send(secondDay...)
		s.requireRecovery(journal, map[int]int64{0: 2000, 1: 2000})
	}
}

// The void is in the correction window, and its sale is not.
func TestReplayOfTheWindowSubtractsNoVoidTwiceFromAnExactDay(t *testing.T) {
	s := newTestStore(t)
	earlier := append(s.tradeDays(0, 0), newSale("s", 2*oneDay-2*time.Minute, 5000))
	s.advanceTo(2*oneDay + time.Minute)
	void := newVoidWithLines("v", "s", 2*oneDay+time.Minute, 5000)
	s.send(earlier[20], void)
	earlier = append(earlier, newSales("a", 20, 2*oneDay-2*time.Minute)...)
	s.send(earlier[21:]...)
	window := append(s.tradeDays(2, 30), void)
	expectedCents := s.sumNetByDay()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(window...)
	s.requireRecovery(slices.Concat(earlier, window), expectedCents)
}

func TestRefundsOfAnotherDayDoNotHideAMissingRefund(t *testing.T) {
	firstDay := newSales("a", 20, time.Hour)
	secondDay := append(newSales("b", 20, oneDay), newReturn("counted", "b-0", oneDay+time.Hour, 50))
	for _, cents := range []int64{35, 80} {
		s := newRestoredStore(t, slices.Concat(firstDay, secondDay))
		sent := append(slices.Clone(firstDay), newReturn("missing", "a-0", 2*time.Hour, cents))
		s.send(sent...)
		s.requireRecovery(slices.Concat(sent, secondDay), map[int]int64{0: 2000 - cents, 1: 1950})
	}
}

// The old disk has a return without its void. Its balance is then the same as that of a refund which the cells lack.
func TestOldDiskDoesNotRefundAVoidedReturnAgain(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 20, 9*time.Hour)
	s.advanceTo(10 * time.Hour)
	s.send(append(sales, newReturn("return", sales[0].ID, 10*time.Hour, 100))...)
	snapshot := s.disk.CopyFiles()
	s.send(newVoid("void", "return", 10*time.Hour))
	s.advanceTo(40 * oneDay)
	s.syncCentral()
	s.replaceDisk(snapshot)
	s.syncCentral()
	s.advanceTo(41 * oneDay)
	s.syncCentral()
	if values := s.sumCentralDay(0); values[cell.RefundCents] != 0 || values[cell.SalesCents] != 2000 {
		t.Errorf("day 0 has %v, expected sales of 2000 cents and no refund", values)
	}
}
