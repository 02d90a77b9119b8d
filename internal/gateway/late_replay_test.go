package gateway

import (
	"testing"
	"time"
)

func TestHistoryReplayEndsOnlyTheCaveatOfARetainedReturn(t *testing.T) {
	for name, test := range map[string]struct {
		returnOffset                        int
		expectedSaleDay, expectedPaymentDay string
	}{
		"deleted return":  {2, "0 inexact", "65 inexact"},
		"retained return": {20, "65", "0"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			journal := s.tradeDays(0, 0)
			s.syncCentral()
			s.replaceDisk(nil)
			s.syncCentral()
			for offset := 2; offset <= 35; offset++ {
				s.tradeOnDay(offset)
				if offset == test.returnOffset {
					s.send(newReturn("r", journal[0].ID, time.Duration(offset)*oneDay+time.Hour, 65))
				}
			}
			s.requireDeleted("d2-0")
			s.restart(s.disk.CopyAfterPowerLoss(nil))
			if codes := s.sendForCodes(true, journal...); codes != "" {
				t.Fatalf("codes = %q, expected no rejection", codes)
			}
			s.closeWithTotals(0, 2190, 0, 20)
			s.closeWithTotals(1, 0, 0, 0)
			s.requireRefunds(0, test.expectedSaleDay)
			s.requireRefunds(test.returnOffset, test.expectedPaymentDay)
			s.requireRefunds(test.returnOffset+1, "0")
		})
	}
}

func TestHistoryReplayOfAReturnKeepsTheFlagsOfADeletedVoid(t *testing.T) {
	const noon = oneDay + 12*time.Hour
	s := newTestStore(t)
	sale := s.tradeDays(0, 0)[0]
	s.syncCentral()
	backup := s.disk.CopyFiles()
	refund := newReturn("r", sale.ID, noon, 40)
	s.advanceTo(noon)
	s.send(refund)
	journal := append(s.tradeDays(1, 1), refund)
	s.settle()
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.send(newVoid("v", sale.ID, 2*oneDay+8*time.Hour))
	s.advanceTo(3 * oneDay)
	s.closeWithTotals(0, 2190, 0, 20)
	s.closeWithTotals(2, 0, 100, 0)
	for offset := 3; offset <= 35; offset++ {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("v")
	if codes := s.sendForCodes(true, journal...); codes != "" {
		t.Fatalf("codes = %q, expected no rejection", codes)
	}
	s.closeWithTotals(1, 2210, 40, 20)
	s.requireRefunds(0, "140 inexact")
	s.requireUnverifiedDays("0..2")
}
