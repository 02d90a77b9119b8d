package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// damageRecords restarts the gateway with the log records overwritten whose ids start with prefix.
func (s *testStore) damageRecords(prefix string) {
	s.t.Helper()
	name, _ := s.findLastSegment()
	files := s.disk.CopyFiles()
	files[name] = bytes.ReplaceAll(files[name], []byte(prefix), make([]byte, len(prefix)))
	s.replaceDisk(files)
}

func TestOldDiskEndsNoMismatchWithSupersededTotals(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.closeWithTotals(0, 2190, 0, 20)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.closeWithTotals(0, 3000, 0, 25)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..1, control_total_mismatch 0..0")
	_, err := s.CloseDay(getTestDay(0), ControlTotals{RefundCents: new(int64(0))}, localCaller)
	s.requireNoError(err)
	s.requireGaps("gateway_replaced 0..1, control_total_mismatch 0..0")
}

func TestLogDamageListsTheDaysOfLostLateSales(t *testing.T) {
	for _, hasCheckpoint := range []bool{false, true} {
		s := newTestStore(t)
		s.tradeDays(0, 3)
		s.send(newSales("before", 2, 4*oneDay+7*time.Hour)...)
		s.send(newSales("late", 15, 12*time.Hour)...)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.send(newSales("after", 2, 4*oneDay+7*time.Hour)...)
		s.send(newSales("other", 1, 2*oneDay+12*time.Hour)...)
		if hasCheckpoint {
			s.requireNoError(s.SaveEpoch(5, 0))
		}
		s.damageRecords("late-")
		s.requireUnverifiedDays("0..4")
		if !s.hasGapOnDay(0) || !s.hasGapOnDay(4) {
			t.Errorf("gaps are %q, expected them on days 0 and 4", s.formatGaps())
		}
	}
}

func TestControlTotalsFromBeforeLogDamageDoNotEndItsGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.closeWithTotals(0, 2190, 0, 20)
	s.send(newSales("late", 5, 12*time.Hour)...)
	s.advanceTo(oneDay + 9*time.Hour)
	s.damageRecords("late-")
	s.requireGaps("damaged_log 0..1, control_total_mismatch 0..0")
}

func TestControlTotalsFromBeforeARestoreVerifyNoDay(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(time.Hour)
	s.syncCentral()
	cloneFiles := s.disk.CopyFiles()
	s.send(newSales("own", 30, 12*time.Hour)...)
	s.advanceTo(2*oneDay + 7*time.Hour)
	s.closeWithTotals(0, 3000, 0, 30)
	originalFiles := s.disk.CopyFiles()
	s.restart(cloneFiles)
	s.send(newSales("cloned", 20, 12*time.Hour)...)
	s.advanceTo(2*oneDay + 7*time.Hour)
	s.closeWithTotals(1, 0, 0, 0)
	s.syncCentral()
	s.replaceDisk(originalFiles)
	s.syncCentral()
	s.advanceTo(3 * oneDay)
	s.closeWithCounts(nil, 1, 2)
	s.requireUnverifiedDays("0..0")
}

func TestPartialUploadEndsNoAdoptedSilence(t *testing.T) {
	s := newTestStore(t)
	sendHours := func(offset, hourCount time.Duration) {
		for hour := range hourCount {
			start := offset*oneDay + (8+hour)*time.Hour
			sales := newSales(start.String(), 8, start)
			for index := range sales {
				sales[index].Shopper = sales[index].ID
			}
			s.send(sales...)
		}
	}
	for _, offset := range []time.Duration{0, 1, 2, 4} {
		s.advanceTo(offset*oneDay + 20*time.Hour)
		sendHours(offset, 12)
	}
	s.advanceTo(5*oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	sendHours(3, 2)
	s.settle()
	s.requireGaps("gateway_replaced 5..5, no_transactions 3..3")
	sendHours(3, 12)
	s.requireGaps("gateway_replaced 5..5, no_transactions 3..3")
	_, err := s.CloseDay(getTestDay(3), ControlTotals{TransactionCount: new(int64(96))}, localCaller)
	s.requireNoError(err)
	s.requireGaps("gateway_replaced 5..5")
	s.closeWithTotals(3, 9600, 0, 96)
	s.requireGaps("gateway_replaced 5..5")
}

func TestCloseWithoutControlTotalsExplainsNoSilence(t *testing.T) {
	s := newTestStore(t)
	s.tradePattern("TTTm")
	for _, totals := range []ControlTotals{{}, {RefundCents: new(int64(0))}} {
		_, err := s.CloseDay(getTestDay(3), totals, localCaller)
		s.requireNoError(err)
		s.requireGaps("no_transactions 3..3")
	}
	s.closeWithTotals(3, 3000, 0, 30)
	s.requireGaps("")
}

func TestEarlierHistoryListsTheSilenceAfterItAtOnce(t *testing.T) {
	s := newTestStore(t)
	s.tradePattern("T")
	s.sendDay("history", -9, 'T')
	s.requireGaps("no_transactions -8..-1")
}

func TestRestartAfterTheFirstSaleKeepsTheRecordingStart(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9*time.Hour + 30*time.Minute)
	s.send(newSales("a", 20, 9*time.Hour+30*time.Minute)...)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.advanceTo(11 * time.Hour)
	if since := time.Unix(s.GetSummary().RecordingSince, 0).UTC(); !since.Equal(testStart) {
		t.Errorf("recording_since is %s, expected %s", since, testStart)
	}
}

func TestReplayCorrectsASaleWhoseCancellationIsDamaged(t *testing.T) {
	for _, saleTime := range []time.Duration{12 * time.Hour, 14 * time.Hour} { // The second hour has no cell.
		s := newTestStore(t)
		s.advanceTo(oneDay + 7*time.Hour)
		journal := slices.Concat(newSales("a", 20, 12*time.Hour), newPricedSales("mistake", 1, saleTime, 5000))
		s.send(journal...)
		name, offset := s.findLastSegment()
		journal = append(journal, newVoid("void", "mistake-0", saleTime))
		s.send(journal[21])
		s.settle()
		s.syncCentral()
		files := s.disk.CopyFiles()
		clear(files[name][offset+4 : offset+100])
		s.replaceDisk(files)
		s.requireGaps("damaged_log 0..1")
		s.settle()
		s.send(journal...)
		s.closeDaysWithTotals(journal)
		s.requireCentralNet(journal)
		s.requireGaps("")
	}
}

func TestRebuildKeepsTheUnreleasedVoidOfAReturn(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	journal := newSales("a", 30, 9*time.Hour)
	s.send(append(journal, newReturn("refund", "a-0", 9*time.Hour, 70))...)
	s.settle()
	s.send(newVoid("void", "refund", 9*time.Hour))
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.requireUnverifiedDays("0..0")
	s.advanceTo(oneDay)
	s.closeWithRecordedCounts(0, 0)
	s.requireExact(journal)
}

func TestSecondRebuildSubtractsNoVoidTwice(t *testing.T) {
	s := newTestStore(t)
	journal := slices.Concat(newSales("a", 6, 18*time.Hour), newSales("b", 6, 19*time.Hour),
		newSales("c", 20, 20*time.Hour))
	for index := range journal[:6] {
		journal[index].Shopper += "-other"
	}
	s.advanceTo(20 * time.Hour)
	s.send(journal...)
	s.advanceTo(20*time.Hour + 5*time.Minute)
	journal = append(journal, newVoid("void", "c-0", 20*time.Hour+10*time.Minute))
	s.send(journal[32])
	for _, rebuildTime := range []time.Duration{20*time.Hour + 20*time.Minute, oneDay + 7*time.Hour} {
		s.advanceTo(rebuildTime)
		s.syncCentral()
		s.rebuild()
		s.syncCentral()
	}
	s.requireCentralNet(journal)
}

// newStoreWithOutage returns a store with 4 sales a minute from 14:00 to 19:00, except in the outage of day 3.
func newStoreWithOutage(t *testing.T, outageStart, outageEnd time.Duration) *testStore {
	s := newTestStore(t)
	for offset := range time.Duration(4) {
		var sales []simulate.Transaction
		for minute := 14 * time.Hour; minute < 19*time.Hour; minute += time.Minute {
			if offset < 3 || minute < outageStart || minute >= outageEnd {
				sales = append(sales, newSales(fmt.Sprint(offset, minute), 4, offset*oneDay+minute)...)
			}
		}
		s.advanceTo(offset*oneDay + 19*time.Hour)
		s.send(sales...)
	}
	s.advanceTo(4*oneDay + 7*time.Hour)
	return s
}

func TestOutageOfAnHourIsAGapWhereverItStarts(t *testing.T) {
	newStoreWithOutage(t, 16*time.Hour+5*time.Minute, 17*time.Hour+55*time.Minute).requireGaps("no_transactions 3..3")
	newStoreWithOutage(t, 16*time.Hour+40*time.Minute, 17*time.Hour+40*time.Minute).requireGaps("no_transactions 3..3")
	newStoreWithOutage(t, 0, 0).requireGaps("")
}

func TestSaleOfADestroyedSegmentCanBeReplayedDespiteItsVoid(t *testing.T) {
	s := newTestStore(t)
	journal := newSales("a", 20, 0)
	s.send(journal...)
	name, _ := s.findLastSegment()
	s.advanceTo(oneDay + 7*time.Hour)
	journal = append(journal, newVoid("void", "a-0", oneDay+7*time.Hour))
	s.send(journal[20])
	s.settle()
	s.syncCentral()
	files := s.disk.CopyFiles()
	clear(files[name])
	s.replaceDisk(files)
	s.send(journal...)
	s.requireCentralNet(journal)
}
