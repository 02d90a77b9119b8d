package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// newStoreWithRefundsAcrossDays returns a synced store whose days 0 to 3 have day files. Days 1 to 3 each pay a refund
// of a sale of the day before, of 1, 20 and 4 cents.
func newStoreWithRefundsAcrossDays(t *testing.T) *testStore {
	s := newTestStore(t)
	originalID := ""
	for offset, cents := range []int64{0, 1, 20, 4} {
		dayStart := time.Duration(offset) * oneDay
		s.advanceTo(dayStart + 5*time.Hour)
		sales := newWideSales(dayStart)
		s.send(sales...)
		if cents != 0 {
			s.send(newReturn(fmt.Sprint("r", offset), originalID, dayStart+4*time.Hour, cents))
		}
		originalID = sales[0].ID
	}
	s.tradeDays(4, 5)
	s.syncCentral()
	return s
}

// damageDayFiles restarts the gateway with a flipped bit in the day file at each of offsets.
func (s *testStore) damageDayFiles(offsets ...int) {
	files := s.disk.CopyFiles()
	for _, offset := range offsets {
		files["cells-"+getTestDay(offset).String()][20] ^= 1
	}
	s.replaceDisk(files)
}

func TestDroppedDaysKeepEachRefundOnce(t *testing.T) {
	t.Parallel()
	for _, offsets := range [][]int{{0}, {1}, {2}, {3}, {1, 3}} {
		for _, isCentralLost := range []bool{true, false} {
			t.Run(fmt.Sprint(offsets, isCentralLost), func(t *testing.T) {
				s := newStoreWithRefundsAcrossDays(t)
				if isCentralLost {
					s.central = crdt.State{}
				}
				s.damageDayFiles(offsets...)
				s.syncCentral()
				s.settle()
				s.syncCentral()
				bySale, byReturn := s.sumCentral(cell.ViewPartition).RefundCents, s.sumCentral(cell.ViewRefundsPaid).RefundCents
				if bySale != 25 || byReturn != 25 {
					t.Errorf("refunds are %d cents by sale date and %d by return date, expected 25", bySale, byReturn)
				}
				for offset, expected := range []int64{1, 20, 4, 0} {
					isGap := isCentralLost && slices.Contains(offsets, offset)
					cents := s.sumCentralDay(offset)[cell.RefundCents]
					if s.hasGapOnDay(offset) != isGap || cents != expected && (!isGap || len(offsets) == 1) {
						t.Errorf("day %d has refunds of %d cents, expected %d; gaps are %q", offset, cents, expected, s.formatGaps())
					}
				}
			})
		}
	}
}

func TestDroppedDayWithoutRawDataChangesNoLaterRefund(t *testing.T) {
	t.Parallel()
	for _, offset := range []int{1, 2} {
		s := newStoreWithRefundsAcrossDays(t)
		s.advanceTo(40 * oneDay)
		s.syncCentral()
		s.tradeDays(40, 41)
		s.central = crdt.State{}
		s.damageDayFiles(offset)
		s.settle()
		s.syncCentral()
		total, recent := s.sumCentral(cell.ViewPartition).RefundCents, s.sumCentralDay(41)[cell.RefundCents]
		if total > 25 || recent != 0 || !s.hasGapOnDay(offset) {
			t.Errorf("without day %d, refunds are %d of 25 cents, and %d on day 41; gaps are %q",
				offset, total, recent, s.formatGaps())
		}
	}
}

func TestDroppedDayKeepsTheGapOfEarlierAndLaterLogDamage(t *testing.T) {
	for _, isLogFirst := range []bool{true, false} {
		s := newTestStore(t)
		s.send(newWideSales(0)...)
		s.tradeDays(1, 2)
		s.syncCentral()
		if !isLogFirst {
			s.damageDayFiles(0)
		}
		name, usedBytes := s.findLastSegment()
		s.send(newSale("late", time.Hour, 5000))
		s.send(newSales("next", 20, 2*oneDay+time.Hour)...)
		files := s.disk.CopyFiles()
		files[name][usedBytes+20] ^= 1
		s.replaceDisk(files)
		if isLogFirst {
			s.damageDayFiles(0)
		}
		s.syncCentral()
		s.settle()
		if !s.isFlagged(0) {
			t.Errorf("isLogFirst=%t: day 0 lacks a saved sale and is exact; gaps are %q", isLogFirst, s.formatGaps())
		}
	}
}

func TestControlTotalsDoNotEndTheGapOfADroppedDayWithoutRawData(t *testing.T) {
	t.Parallel()
	s := newStoreWithRefundsAcrossDays(t)
	s.advanceTo(40 * oneDay)
	s.syncCentral()
	s.tradeDays(40, 41)
	totals := s.sumCentralDay(0)
	s.central = crdt.State{}
	s.damageDayFiles(0)
	s.closeWithTotals(0, totals[cell.SalesCents], 0, totals[cell.Footfall])
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != totals[cell.SalesCents] && !s.hasGapOnDay(0) {
		t.Errorf("day 0 has %d of %d cents and is no gap; gaps are %q", cents, totals[cell.SalesCents], s.formatGaps())
	}
}

// requireRefundsBySaleDay settles, and compares the central refunds of days 0, 1, ... with expectedCents.
func (s *testStore) requireRefundsBySaleDay(expectedCents ...int64) {
	s.t.Helper()
	s.syncCentral()
	s.settle()
	s.syncCentral()
	var expectedTotal int64
	for offset, expected := range expectedCents {
		expectedTotal += expected
		if cents := s.sumCentralDay(offset)[cell.RefundCents]; cents != expected {
			s.t.Errorf("day %d has %d of %d cents of refunds; gaps are %q", offset, cents, expected, s.formatGaps())
		}
	}
	if paid := s.sumCentral(cell.ViewRefundsPaid).RefundCents; paid != expectedTotal {
		s.t.Errorf("refunds by return date are %d cents, expected %d", paid, expectedTotal)
	}
}

func TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale(t *testing.T) {
	t.Parallel()
	for _, releasedCents := range []int64{0, 30} {
		for _, isCheckpointed := range []bool{true, false} {
			for _, damagedDays := range [][]int{{2}, {0}, {2, 2}} {
				t.Run(fmt.Sprint(releasedCents, isCheckpointed, damagedDays), func(t *testing.T) {
					s := newTestStore(t)
					s.advanceTo(5 * time.Hour)
					sales := newWideSales(0)
					s.send(sales...)
					s.advanceTo(2*oneDay + 5*time.Hour)
					s.send(newWideSales(2 * oneDay)...)
					s.send(newWideSales(2*oneDay + time.Hour)[40:]...) // A sixth hour, since the first is one cell.
					if releasedCents != 0 {
						s.send(newReturn("released", sales[1].ID, 2*oneDay+time.Hour, releasedCents))
						s.settle()
					}
					s.advanceTo(2*oneDay + 7*time.Hour)
					s.send(newReturn("pending", sales[0].ID, 2*oneDay+time.Hour, 7))
					if isCheckpointed {
						s.send(newSales("later", 20, 2*oneDay+7*time.Hour)...)
						s.advanceTo(2*oneDay + 9*time.Hour)
					}
					for _, offset := range damagedDays {
						s.syncCentral()
						s.central = crdt.State{}
						s.damageDayFiles(offset)
					}
					s.syncCentral()
					s.advanceTo(3*oneDay + 8*time.Hour)
					s.closeWithRecordedCounts(0, 2)
					s.requireRefundsBySaleDay(releasedCents+7, 0, 0, 0)
				})
			}
		}
	}
}
