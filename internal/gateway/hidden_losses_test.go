package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLostVoidAndLostReturnOfEqualAmountsKeepTheirSaleDaysUnverified(t *testing.T) {
	const returnTime = 6*oneDay + 6*time.Hour
	s := newTestStore(t)
	s.setCorrectionWindow(6)
	journal := s.tradeDays(0, 5)
	returns := []simulate.Transaction{
		newReturn("voided", journal[20].ID, returnTime, 70), newReturn("kept", journal[40].ID, returnTime, 10),
	}
	s.send(returns...)
	journal = append(append(journal, returns...), s.tradeDays(6, 6)...)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	journal = append(journal, s.tradeDays(7, 10)...)
	s.syncCentral()
	lost := []simulate.Transaction{
		newVoid("void", "voided", 11*oneDay+6*time.Hour), newReturn("late", journal[41].ID, returnTime, 70),
	}
	s.send(lost...)
	journal = append(journal, lost...)
	s.replaceDisk(backup)
	s.syncCentral()
	s.sendForCodes(true, selectFrom(journal, 4*oneDay)...)
	s.advanceTo(12*oneDay + 7*time.Hour)
	s.closeWithCounts(journal, 4, 11)
	s.settle()
	s.requireUnverifiedDays("1..2")
	s.sendForCodes(true, journal...)
	s.closeWithCounts(journal, 0, 3)
	s.settle()
	s.syncCentral()
	s.requireUnverifiedDays("")
	if first, second := s.sumCentralDay(1)[cell.RefundCents], s.sumCentralDay(2)[cell.RefundCents]; first != 0 ||
		second != 80 {
		t.Errorf("days 1 and 2 have refunds of %d and %d cents, expected 0 and 80", first, second)
	}
}

func TestRestoreOfBothTiersUnverifiesTheDaysThatAnImportCanHaveChanged(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(70 * oneDay)
	history := newSales("history", 20, 10*time.Hour)
	s.sendForCodes(true, history...)
	s.closeWithCounts(history, 0, 69)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.requireUnverifiedDays("")
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	s.sendForCodes(true, newSales("lost", 15, 11*time.Hour)...)
	s.advanceTo(70*oneDay + time.Hour)
	s.replaceDisk(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.settle()
	s.requireCentralDay(0, 2000, true)
	s.requireVerified(history)
}
