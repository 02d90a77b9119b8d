package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestReplayOfAReturnWhoseSaleIsDeletedKeepsTheAdoptedCaveat(t *testing.T) {
	const returnTime = 2*oneDay + 8*time.Hour
	s := newTestStore(t)
	sale := s.tradeDays(0, 0)[0]
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.replaceDisk(nil)
	s.syncCentral()
	journal := s.tradeDays(1, 1)
	refund := newReturn("r", sale.ID, returnTime, 65)
	s.advanceTo(returnTime)
	s.send(refund)
	journal = append(append(journal, refund), s.tradeDays(2, 3)...)
	s.requireRefunds(0, "0 inexact")
	s.replaceDisk(backup)
	s.syncCentral()
	for offset := 5; offset <= 35; offset++ {
		s.tradeOnDay(offset)
	}
	s.requireDeleted(sale.ID)
	if codes := s.sendForCodes(true, journal...); codes != "" {
		t.Fatalf("codes = %q, expected no rejection", codes)
	}
	s.closeWithTotals(0, 2190, 0, 20)
	s.closeWithTotals(1, 2210, 0, 20)
	s.closeWithTotals(2, 2230, 65, 20)
	s.closeWithTotals(3, 2250, 0, 20)
	s.closeWithTotals(4, 0, 0, 0)
	s.requireRefunds(2, "65 inexact")
	s.requireRefunds(0, "0 inexact")
	s.requireRefunds(3, "0")
}

// replayAfterDeletion loses a withheld refund of day 2 with the disk, restores a backup that has its sale of day 0, and
// replays day 2 after that sale is deleted. Day 2 also has a released return of 5 cents.
func replayAfterDeletion(t *testing.T, buildRefund func(string, time.Duration) simulate.Transaction) *testStore {
	const noon = 2*oneDay + 12*time.Hour
	s := newTestStore(t)
	sale := s.tradeDays(0, 1)[0]
	s.syncCentral()
	backup := s.disk.CopyFiles()
	journal := append(newSales("last", 20, noon), newReturn("released", "last-0", noon, 5))
	s.advanceTo(noon)
	s.send(journal...)
	s.settle()
	refund := buildRefund(sale.ID, noon)
	s.send(refund)
	s.advanceTo(noon + 2*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	for offset := 3; offset <= 33; offset++ {
		s.tradeOnDay(offset)
	}
	s.requireDeleted(sale.ID)
	if !s.listUnverifiedDays().contains(getTestDay(0)) {
		t.Fatal("day 0 has no caveat before the replay")
	}
	s.sendForCodes(true, append(journal, refund)...)
	s.closeWithTotals(0, 2190, 0, 20)
	s.closeWithTotals(1, 2210, 0, 20)
	return s
}

func TestLostReturnThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat(t *testing.T) {
	s := replayAfterDeletion(t, func(saleID string, sinceStart time.Duration) simulate.Transaction {
		return newReturn("r", saleID, sinceStart, 65)
	})
	s.closeWithTotals(2, 2000, 70, 20)
	s.requireRefunds(0, "0 inexact")
}

func TestLostVoidThatIsReplayedAfterItsSaleIsDeletedKeepsACaveat(t *testing.T) {
	s := replayAfterDeletion(t, func(saleID string, sinceStart time.Duration) simulate.Transaction {
		return newVoid("v", saleID, sinceStart)
	})
	s.closeWithTotals(2, 2000, 5, 20)
	s.requireRefunds(0, "0 inexact")
}
