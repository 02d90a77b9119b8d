package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// returnSaleOnDay3 trades on day 3, and returns 7 cents of sale on it.
func (s *testStore) returnSaleOnDay3(sale simulate.Transaction) {
	s.tradeDays(3, 3)
	s.send(newReturn("r", sale.ID, 3*oneDay+12*time.Hour, 7))
}

// newStoreWithLostDay returns a restored store whose disk lacks the sales of day 1, and the journal of days 0 to 2.
func newStoreWithLostDay(t *testing.T, isAcked bool) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.advanceTo(oneDay + 9*time.Hour)
	s.syncCentral()
	journal = append(journal, s.tradeDays(1, 1)...)
	if isAcked {
		s.syncCentral()
	}
	s.replaceDisk(backup)
	s.syncCentral()
	return s, append(journal, s.tradeDays(2, 2)...)
}

func TestReturnOfAnUnackedLostSaleIsInexactUntilTheReplay(t *testing.T) {
	s, journal := newStoreWithLostDay(t, false)
	s.returnSaleOnDay3(journal[20])
	s.requireRefunds(3, "7 inexact")
	s.send(journal...)
	s.requireRefunds(3, "0")
}

func TestReturnOfALostSaleStaysInexactAfterAClearing(t *testing.T) {
	for _, isAcked := range []bool{false, true} {
		s, journal := newStoreWithLostDay(t, isAcked)
		s.send(journal[21]) // An acked day becomes a gap with its first replayed sale.
		s.settle()
		_, err := s.ClearGaps(getTestDay(0), getTestDay(2))
		s.requireNoError(err)
		s.returnSaleOnDay3(journal[20])
		s.requireRefunds(1, "0 inexact")
		s.requireRefunds(3, "7 inexact")
	}
}

func TestReturnOfAFencedGatewaysSaleIsInexact(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 2)
	saleDay := int32(getTestDay(1))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: saleDay, Last: saleDay}))
	s.returnSaleOnDay3(newSale("fenced", oneDay, 100))
	s.requireRefunds(3, "7 inexact")
	_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
	s.requireNoError(err)
	s.requireRefunds(3, "7 inexact")
}

// requireCaveatOfClearedLoss loses and clears day 1, rebuilds, and then returns a sale of that day.
func (s *testStore) requireCaveatOfClearedLoss() {
	s.tradeDays(1, 2)
	saleDay := int32(getTestDay(1))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: saleDay, Last: saleDay}))
	_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
	s.requireNoError(err)
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.returnSaleOnDay3(newSale("fenced", oneDay, 100))
	s.requireRefunds(3, "7 inexact")
	if days := s.listUnverifiedDays(); !days.contains(getTestDay(1)) {
		s.t.Errorf("the caveat has the days %v, expected the cleared day %v too", days, getTestDay(1))
	}
}

func TestRebuildKeepsAClearedLoss(t *testing.T) {
	s := newTestStore(t)
	s.send(newReturn("first", s.tradeDays(0, 0)[0].ID, 13*time.Hour, 1))
	s.requireCaveatOfClearedLoss()
}

func TestControlTotalsEndTheCaveatOfAGapDayBeforeTheWindow(t *testing.T) {
	s := newTestStore(t)
	journal := append(s.tradeDays(0, 20), newReturn("r", "unknown", 20*oneDay+13*time.Hour, 7))
	s.send(journal[len(journal)-1])
	gapDay := int32(getTestDay(0))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: gapDay, Last: gapDay}))
	s.requireRefunds(20, "7 inexact")
	journal = append(journal, s.tradeDays(21, 40)...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(20, "7")
}

// See journal/bugs/gateway-recovery.md#return-of-lost-sale-is-exact.
func TestRebuildKeepsAClearedLossOfAStoreWithoutRefunds(t *testing.T) {
	s := newTestStore(t)
	s.requireCaveatOfClearedLoss()
}

func TestSecondRebuildTakesNoClearedRejectionForALoss(t *testing.T) {
	for _, rebuildCount := range []int{1, 2} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 0)
		_, err := s.Ingest(parseLines(t, []byte("{\"malformed\n")), false)
		s.requireNoError(err)
		journal = append(journal, s.tradeDays(1, 2)...)
		_, err = s.ClearGaps(getTestDay(0), getTestDay(1))
		s.requireNoError(err)
		journal = append(append(journal, s.tradeDays(3, 3)...), newReturn("r", "unknown", 3*oneDay+12*time.Hour, 7))
		s.send(journal...)
		s.requireRefunds(3, "7")
		for range rebuildCount {
			s.rebuild()
			s.syncCentral()
		}
		s.closeDaysWithTotals(append(journal, s.tradeDays(4, 4)...))
		s.tradeDays(6, 6)
		s.send(newReturn("later", "unknown", 6*oneDay+7*time.Hour, 9))
		s.requireRefunds(3, "7")
		s.requireRefunds(6, "9")
	}
}
