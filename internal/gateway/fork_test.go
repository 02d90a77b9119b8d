package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestLateUploadIsNotAReplayOfABackup(t *testing.T) {
	for _, uploadTime := range []time.Duration{9 * time.Hour, 13 * time.Hour} {
		s := newTestStore(t)
		early := slices.Concat(newSales("a", 14, 10*time.Hour), newSales("b", 21, 12*time.Hour))
		lost, late := newSales("lost", 40, 13*time.Hour), newSales("late", 14, uploadTime)
		s.advanceTo(12*time.Hour + 30*time.Minute)
		s.send(early...)
		s.syncCentral()
		backup := s.disk.CopyFiles()
		s.advanceTo(13*time.Hour + time.Minute)
		s.send(lost...)
		s.advanceTo(13*time.Hour + 30*time.Minute)
		s.syncCentral()

		s.replaceDisk(backup)
		s.syncCentral()
		s.send(late...)
		s.advanceTo(16 * time.Hour)
		s.settle()
		s.requireGaps("gateway_replaced 0..0")
		s.send(slices.Concat(early, lost)...)
		s.requireVerified(slices.Concat(early, lost, late))
	}
}

func TestSalesOfACloneInTheDayCellAreUnverified(t *testing.T) {
	s := newTestStore(t)
	shared := slices.Concat(newSales("a", 25, 10*time.Hour), newSales("b", 12, 13*time.Hour))
	own, cloned := newSales("own", 13, 14*time.Hour), newPricedSales("cloned", 2, 14*time.Hour, 77)
	s.advanceTo(13*time.Hour + 59*time.Minute)
	s.send(shared...)
	s.syncCentral()
	cloneFiles := s.disk.CopyFiles()
	s.send(own...)
	originalFiles := s.disk.CopyFiles()

	s.restart(cloneFiles)
	s.send(cloned...)
	s.advanceTo(2*oneDay + 10*time.Hour)
	s.syncCentral()

	s.replaceDisk(originalFiles)
	s.syncCentral()
	s.settle()
	s.requireUnverifiedDays("0..2")
	s.send(slices.Concat(shared, own, cloned)...)
	s.requireExact(slices.Concat(shared, own, cloned))
}

func TestAdoptedRefundOfAnUnknownDayIsPostedLate(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(11 * time.Hour)
	s.send(newSales("a", 30, 10*time.Hour)...)
	s.advanceTo(oneDay + 11*time.Hour)
	s.send(append(newSales("b", 3, oneDay+10*time.Hour), newReturn("r", "a-0", oneDay+10*time.Hour, 100))...)
	s.advanceTo(2*oneDay + 10*time.Hour)
	s.send(slices.Concat(newSales("c", 20, 2*oneDay+8*time.Hour), newSales("d", 20, 2*oneDay+9*time.Hour))...)
	s.advanceTo(2*oneDay + 12*time.Hour)
	s.syncCentral()

	s.replaceDisk(nil)
	s.syncCentral()
	s.settle()
	expected := []cell.DayRange{{First: getTestDay(1), Last: getTestDay(2)}}
	if ranges := s.engine.buffer.ListPostedRanges(); !slices.Equal(ranges, expected) {
		t.Errorf("posted ranges are %v, expected %v", ranges, expected)
	}
}

func TestReplayedRefundIsNotBookedBeforeItsDay(t *testing.T) {
	s := newTestStore(t)
	var journal []simulate.Transaction
	sendAt := func(sinceStart time.Duration, transactions ...simulate.Transaction) {
		s.advanceTo(sinceStart)
		s.send(transactions...)
		journal = append(journal, transactions...)
	}
	sendAt(11*time.Hour, append(newSales("a", 30, 10*time.Hour), newReturn("r0", "a-0", 10*time.Hour, 100))...)
	sendAt(oneDay+11*time.Hour, slices.Concat(newSales("late", 1, 9*time.Hour), newSales("b", 30, oneDay+9*time.Hour))...)
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.syncCentral()
	sendAt(2*oneDay+8*time.Hour, newReturn("r1", "a-1", oneDay+9*time.Hour, 40))

	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.settle()
	for offset, expected := range []int64{100, 40} {
		cells, err := s.engine.cells.ReadDay(getTestDay(offset))
		s.requireNoError(err)
		if last := cells[len(cells)-1]; last.View != cell.ViewRefundsPaid || last.Values[cell.RefundCents] != expected {
			t.Errorf("day %d ends with cell %+v, expected %d cents of refunds paid", offset, last, expected)
		}
	}
}

func TestDifferenceBetweenUnrelatedSalesIsNoExcess(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(11 * time.Hour)
	s.syncCentral()
	cloneFiles := s.disk.CopyFiles()
	own, cloned := newSales("own", 22, 10*time.Hour), newSales("cloned", 20, 10*time.Hour)
	for index := range cloned {
		cloned[index].Lines[0].Units = 2
	}
	s.send(own...)
	originalFiles := s.disk.CopyFiles()
	s.restart(cloneFiles)
	s.send(cloned...)
	s.advanceTo(oneDay + 10*time.Hour)
	s.syncCentral()

	s.replaceDisk(originalFiles)
	s.syncCentral()
	s.requireExact(cloned)
	s.send(cloned...)
	s.requireExact(slices.Concat(own, cloned))
}
