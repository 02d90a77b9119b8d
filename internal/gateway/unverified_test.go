package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestMarkedDayIsUnverifiedUntilItsTotalsAndCountAgree(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(-1)}})
	s.requireNoError(err)
	s.send(newSales("a", 20, -oneDay)...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	for _, count := range []int64{21, 20} {
		totals := ControlTotals{SalesCents: new(int64(2000)), RefundCents: new(int64(0)), TransactionCount: &count}
		result, err := s.CloseDay(getTestDay(-1), totals, localCaller)
		s.requireNoError(err)
		unverified := s.GetStatus().Unverified
		if result.Differences["transaction_count"] != count-20 || (len(unverified) == 0) != (count == 20) {
			t.Errorf("transaction_count %d gives %+v and the unverified days %v", count, result, unverified)
		}
	}
}

func TestUpgradeCountsTheRetainedTransactions(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	s.send(newSales("a", 20, -oneDay)...)
	_, err := s.updateState(func(e *engine) error {
		totals := e.state.Received[getTestDay(-1)]
		totals.TransactionCount = 0
		e.state.Received[getTestDay(-1)], e.state.Version, e.needsCheckpoint = totals, 6, true
		return nil
	})
	s.requireNoError(err)
	s.send(newSales("b", 3, -oneDay)...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	result, err := s.CloseDay(getTestDay(-1), ControlTotals{TransactionCount: new(int64(0))}, localCaller)
	if err != nil || result.Differences["transaction_count"] != -23 {
		t.Errorf("CloseDay returned %+v and %v, expected a difference of -23", result, err)
	}
}

func TestUnsyncedMarkSurvivesADamagedCheckpoint(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(9 * time.Hour)
	_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(-1)}})
	s.requireNoError(err)
	s.send(newSales("a", 20, -oneDay)...)
	files := s.disk.CopyFiles()
	files[checkpointName][20] ^= 1
	s.replaceDisk(files)
	if unverified := s.GetStatus().Unverified; !daySet(unverified).contains(getTestDay(-1)) {
		t.Errorf("the unverified days are %v after the rebuild, expected the marked one", unverified)
	}
}
