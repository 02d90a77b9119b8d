package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestTransactionThatAnUnreplayedDayVoidedKeepsItsDayAGap(t *testing.T) {
	const evening = 23*time.Hour + 58*time.Minute
	for _, mistake := range []simulate.Transaction{newSale("m", evening, 900), newReturn("m", "", evening, 900)} {
		for _, hasBackup := range []bool{true, false} {
			s := newTestStore(t)
			firstJournal := newSales("a", 20, 12*time.Hour)
			s.advanceTo(12 * time.Hour)
			s.send(firstJournal...)
			s.send(newReturn("other", "", 12*time.Hour, 5))
			firstJournal = append(firstJournal, newReturn("other", "", 12*time.Hour, 5), mistake)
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
			secondJournal := append(s.tradeDays(1, 1), void)
			s.syncCentral()
			s.replaceDisk(backup)
			s.syncCentral()
			s.send(firstJournal...)
			totals := s.getTillTotals(firstJournal, 0)
			s.closeWithTotals(0, totals.SalesCents, totals.RefundCents, totals.Footfall)
			s.closeWithTotals(1, 2210, 0, 20)
			s.restart(s.disk.CopyFiles())
			s.requireGaps("gateway_replaced 0..2")
			s.send(secondJournal...)
			s.requireCentralNet(slices.Concat(firstJournal[:21], secondJournal[:20]))
			s.requireGaps("gateway_replaced 2..2")
		}
	}
}

func TestNewVoidOfAnAdoptedSaleListsTheUnreplayedDaysBetweenThem(t *testing.T) {
	const noon = oneDay + 12*time.Hour
	for _, refund := range []simulate.Transaction{newReturn("r", "tv", noon, 400), newVoid("r", "tv", noon)} {
		s := newTestStore(t)
		s.advanceTo(12 * time.Hour)
		s.send(newSale("tv", 12*time.Hour, 900))
		s.tradeDays(0, 0)
		s.syncCentral()
		backup := s.disk.CopyFiles()
		s.advanceTo(noon)
		s.send(refund)
		journal := append(s.tradeDays(1, 1), refund)
		s.syncCentral()
		expected := s.getRecorded()
		s.replaceDisk(backup)
		s.syncCentral()
		s.tradeDays(2, 2)
		s.closeWithTotals(2, 2230, 0, 20)
		s.send(newVoid("v", "tv", 3*oneDay+7*time.Hour))
		s.settle()
		s.requireGaps("gateway_replaced 0..1, gateway_replaced 3..3")
		s.send(journal...)
		s.settle()
		if recorded := s.getRecorded(); recorded.RefundCents != 900 || recorded.SalesCents != expected.SalesCents+2230 {
			t.Errorf("after a %s, the totals are %+v, expected refunds of 900 cents", refund.Type, recorded)
		}
	}
}

func TestVoidOfAVoidIsRejectedInEitherOrder(t *testing.T) {
	first := newVoidWithLines("first", "d0-0", oneDay+time.Hour, 100)
	for _, second := range []simulate.Transaction{
		newVoidWithLines("second", "first", oneDay+2*time.Hour, 100), newVoid("second", "first", oneDay+2*time.Hour),
	} {
		for _, order := range [][]simulate.Transaction{{first, second}, {second, first}} {
			s := newTestStore(t)
			s.tradeOnDay(0)
			s.tradeOnDay(1)
			s.sendForCodes(false, order[0])
			s.sendForCodes(false, order[1])
			s.settle()
			s.requireGaps("rejected_transactions 0..1")
			if cents := s.getRecorded().RefundCents; cents != 100 {
				t.Errorf("with %s first, refunds are %d cents, expected 100", order[0].ID, cents)
			}
		}
	}
}

func TestVoidThatIsTheOnlyLostTransactionOfItsDayIsNoticed(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is no gap, and has a voided refund of 900 cents`) {
		return
	}
	s := newTestStore(t)
	s.advanceTo(12 * time.Hour)
	s.send(newReturn("other", "", 12*time.Hour, 5), newReturn("mistake", "", 12*time.Hour, 900))
	s.tradeDays(0, 1)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.send(newVoid("v", "mistake", oneDay+22*time.Hour))
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.closeWithTotals(0, 2190, 905, 20)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 5 && !s.hasGapOnDay(0) {
		t.Errorf("day 0 is no gap, and has a voided refund of %d cents", cents-5)
	}
}
