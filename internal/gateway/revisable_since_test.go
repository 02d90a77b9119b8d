package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// loseVoidOfAnOldSalesReturn returns a store that has lost the void, on day 10, of a return of a sale of day 1. The
// correction window has 7 days. The second result is the tills' journal.
func loseVoidOfAnOldSalesReturn(t *testing.T) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	s.setCorrectionWindow(7)
	journal := s.tradeDays(0, 6)
	refund := newReturn("return", journal[20].ID, 7*oneDay+7*time.Hour, 40)
	s.send(refund)
	journal = append(journal, s.tradeDays(7, 9)...)
	s.syncCentral()
	void := newVoid("void", refund.ID, 10*oneDay+7*time.Hour)
	s.send(void)
	s.adoptOnEmptyDisk()
	return s, append(journal, refund, void)
}

func TestLostRefundFlagsItsSaleDayBeforeTheWindow(t *testing.T) {
	s, _ := loseVoidOfAnOldSalesReturn(t)
	s.requireRefunds(1, "40 inexact")
	s.requireRefunds(0, "0")
}

func TestReplayCorrectsASaleDayBeforeTheWindow(t *testing.T) {
	s, journal := loseVoidOfAnOldSalesReturn(t)
	s.sendForCodes(true, journal...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(1, "0")
}

func TestReplayWithoutTheSaleKeepsItsDayUnverified(t *testing.T) {
	s, journal := loseVoidOfAnOldSalesReturn(t)
	s.sendForCodes(true, journal[40:]...)
	s.closeDaysWithTotals(journal[40:])
	s.requireRefunds(1, "40 inexact")
}
