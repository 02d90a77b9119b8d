package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const refundedSaleTime = 2*oneDay + 9*time.Hour

// newLaneStoreWithWindow has claimed an epoch, and has no transaction.
func newLaneStoreWithWindow(t *testing.T, windowDays int) *laneStore {
	s := newLaneStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.CorrectionWindowDays = windowDays
	s.restart(nil)
	s.syncAsNewProcess()
	return s
}

// reviseCatalog sends the next chain revision to the gateway.
func (s *laneStore) reviseCatalog(edit func(*chain.Catalog)) {
	s.config.Catalog = s.config.Catalog.Clone()
	edit(s.config.Catalog)
	s.config.Catalog.Revision++
	s.requireNoError(s.SetCatalog(s.config.Catalog))
}

func (s *laneStore) editWindow(windowDays int) {
	s.reviseCatalog(func(catalog *chain.Catalog) { catalog.CorrectionWindowDays = windowDays })
}

// tradeDays trades in both lanes at 09:00 of the days first to last, and syncs after each.
func (s *laneStore) tradeDays(first, last time.Duration) {
	s.t.Helper()
	for day := first; day <= last; day++ {
		s.tradeInBothLanes(day*oneDay + 9*time.Hour)
		s.syncCentral()
	}
}

// sendRefunds returns, or voids, 12 sales of tradeInBothLanes at 10:00 of day.
func (s *laneStore) sendRefunds(saleTime, day time.Duration, isVoid bool) {
	var refunds []simulate.Transaction
	for index := range 12 {
		id, saleID := fmt.Sprint("refund-", index), fmt.Sprint("a", saleTime, "-", index)
		refunds = append(refunds, newReturn(id, saleID, day*oneDay+10*time.Hour, 100))
		refunds[index].Shopper = id
		if isVoid {
			refunds[index] = newVoid(id, saleID, day*oneDay+10*time.Hour)
		}
	}
	s.sendThrough(s.a, refunds...)
}

// listCentralRefunds returns the cents of the days up to last, by sale date and by return date.
func (s *laneStore) listCentralRefunds(last time.Duration) map[cell.Day][2]int64 {
	refunds := map[cell.Day][2]int64{}
	for _, c := range s.central.ListCells() {
		day, index := c.Day-getTestDay(0), slices.Index([]cell.View{cell.ViewPartition, cell.ViewRefundsPaid}, c.View)
		if cents := refunds[day]; index >= 0 && day <= cell.Day(last) && c.Values[cell.RefundCents] != 0 {
			cents[index] += c.Values[cell.RefundCents]
			refunds[day] = cents
		}
	}
	return refunds
}

func (s *laneStore) requireSameRefundsAfterTakeover(lastDay time.Duration) {
	s.t.Helper()
	s.requireSameRefunds(lastDay, s.takeOver)
}

// requireSameRefundsAfterLoss starts on an empty disk after lastDay, and replays under catalog.
func (s *laneStore) requireSameRefundsAfterLoss(catalog *chain.Catalog, lastDay time.Duration) {
	s.t.Helper()
	s.requireSameRefunds(lastDay, func() {
		current := s.config.Catalog
		s.config.Catalog = catalog
		s.replaceDisk(nil)
		s.sendHeartbeats()
		s.config.Catalog = current
		s.requireNoError(s.SetCatalog(current))
	})
}

func (s *laneStore) requireSameRefunds(lastDay time.Duration, replaceGateway func()) {
	s.t.Helper()
	expected := fmt.Sprint(s.listCentralRefunds(lastDay))
	replaceGateway()
	s.syncAsNewProcess()
	s.sendHeartbeats()
	s.tradeDays(lastDay+1, lastDay+2)
	if actual := fmt.Sprint(s.listCentralRefunds(lastDay + 2)); actual != expected {
		s.t.Errorf("the refunds by day are %s, expected %s", actual, expected)
	}
}

func TestTakeoverLinksARefundByTheWindowOfItsTime(t *testing.T) {
	for name, history := range map[string]struct {
		firstWindow, nextWindow int
		editDay                 time.Duration
	}{
		"lowered": {14, 7, 13}, "raised": {7, 14, 13},
		"raised after the deletion": {7, 14, 11}, "lowered early": {14, 7, 5},
	} {
		t.Run(name, func(t *testing.T) {
			s := newLaneStoreWithWindow(t, history.firstWindow)
			for day := range time.Duration(15) {
				s.tradeDays(day, day)
				switch day {
				case 12:
					s.sendRefunds(refundedSaleTime, day, false)
				case history.editDay:
					s.editWindow(history.nextWindow)
				}
			}
			s.requireSameRefundsAfterTakeover(14)
			s.requireGaps("")
			s.requireUnverifiedDays("")
		})
	}
}

func TestReplayWithoutTheSalesOfALongerWindowKeepsTheirRefunds(t *testing.T) {
	for _, isVoid := range []bool{false, true} {
		s := newLaneStoreWithWindow(t, 30)
		s.tradeDays(0, 16)
		s.sendRefunds(refundedSaleTime, 16, isVoid)
		s.tradeDays(17, 17)
		s.editWindow(4)
		s.tradeDays(18, 22)
		s.requireSameRefundsAfterTakeover(22)
		s.requireGaps("")
		s.requireUnverifiedDays("")
	}
}

func TestEditThatOnlyTheSuccessorReceivesMovesNoRefund(t *testing.T) {
	for _, windows := range [][2]int{{14, 7}, {7, 14}, {30, 4}} {
		for _, claimsFirst := range []bool{false, true} {
			s := newLaneStoreWithWindow(t, windows[0])
			s.tradeDays(0, 12)
			s.sendRefunds(refundedSaleTime, 12, windows[0] == 30)
			s.tradeDays(13, 14)
			expected := fmt.Sprint(s.listCentralRefunds(14))
			s.config.Catalog = s.config.Catalog.Clone()
			s.config.Catalog.CorrectionWindowDays = windows[1]
			s.config.Catalog.Revision++
			s.takeOver()
			if !claimsFirst {
				s.sendHeartbeats()
			}
			s.syncAsNewProcess()
			s.tradeDays(15, 16)
			if actual := fmt.Sprint(s.listCentralRefunds(16)); actual != expected {
				t.Errorf("windows=%v claimsFirst=%t: the refunds are %s, expected %s", windows, claimsFirst, actual, expected)
			}
			s.requireGaps("")
			s.requireUnverifiedDays("")
		}
	}
}

// Neither the checkpoint nor the outboxes have an edit that 0.5.0 has applied, so a replay moves the refunds.
func TestTakeoverFlagsTheRefundsOfAWindowThatWasEditedBeforeTheUpgrade(t *testing.T) {
	for _, windows := range [][2]int{{3, 6}, {8, 3}} {
		s := newLaneStoreWithWindow(t, windows[0])
		s.tradeDays(0, 5)
		s.sendRefunds(oneDay+9*time.Hour, 5, false)
		s.tradeDays(6, 6)
		s.editWindow(windows[1])
		s.restartFromVersion8()
		expected := s.sumCentralDay(1)[cell.RefundCents]
		s.markLinesAsEstimates(s.a, s.b)
		s.recoverAt(6*oneDay + 12*time.Hour)
		s.reportUntil(9*oneDay, s.a, s.b)
		s.syncCentral()
		if cents := s.sumCentralDay(1)[cell.RefundCents]; !s.isFlagged(5) || cents != expected && !s.isFlagged(1) {
			t.Errorf("windows=%v: day 1 has refunds of %d cents after %d, and the unverified days are %v",
				windows, cents, expected, s.GetStatus().Unverified)
		}
	}
}
