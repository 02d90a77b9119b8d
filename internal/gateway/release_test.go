package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestRestoreDoesNotFoldAnHourTwice(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(10 * time.Hour)
	s.syncCentral()
	journal := slices.Concat(newSales("a", 21, 10*time.Hour), newSales("b", 10, 11*time.Hour))
	s.send(journal[1:]...)
	s.advanceTo(11*time.Hour + 30*time.Minute)
	if observed := s.readPartition(0, 0); len(observed) != 1 || observed[0].Footfall != 20 {
		t.Fatalf("the version that no aggregator saves has %+v, expected 20 baskets in one cell", observed)
	}
	s.replaceDisk(nil)
	s.syncCentral()
	journal = append(journal, newSales("new", 10, 12*time.Hour)...)
	s.send(journal...)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireExact(journal)
	cells := s.readPartition(0, 0)
	if len(cells) != 2 || cells[0].Slot != 12 || cells[1].Slot != cell.NoSlot || cells[1].Footfall != 31 {
		t.Errorf("cells are %+v, expected the new hour and one total of the 31 replayed baskets", cells)
	}
}

func TestReplayAfterRestoreCountsPostedSaleOnce(t *testing.T) {
	s := newTestStore(t)
	journal := newSales("a", 20, 10*time.Hour)
	s.send(journal...)
	s.advanceTo(2*oneDay + 10*time.Hour)
	later := slices.Concat(newSales("late", 1, 15*time.Hour), newSales("b", 20, 2*oneDay+10*time.Hour))
	s.send(later...)
	s.advanceTo(3*oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	journal = append(journal, later...)
	s.send(journal...)
	s.requireExact(journal)
	posted := s.central.Summary.PostedLate
	if posted.GetFirstDay() != int32(getTestDay(0)) || posted.Days[0] != 0b101 || posted.CrossedDayEnds[0] != 0b011 {
		t.Errorf("posted_late is %v, expected a sale of day 0 on day 2", posted)
	}
}

func TestLostSaleThatAwaitedPostingIsAGap(t *testing.T) {
	s := newTestStore(t)
	journal := slices.Concat(newSales("a", 20, 10*time.Hour), newSales("late", 1, 15*time.Hour))
	s.send(journal[:20]...)
	s.advanceTo(2*oneDay + 10*time.Hour)
	s.send(journal[20])
	s.advanceTo(2*oneDay + 12*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..0, gateway_replaced 2..2, no_transactions 1..1")
	s.send(journal...)
	s.requireVerified(journal)
}

func TestHistoryInReverseOrderIsFoldedAsItArrives(t *testing.T) {
	t.Parallel()
	const dayCount, salesPerDay = 6, maxBacklogCount / 5
	s := newTestStore(t)
	for day := range time.Duration(dayCount) {
		s.sendForCodes(true, newSales(fmt.Sprint(day), salesPerDay, -(40+day)*oneDay)...)
	}
	if count := s.engine.buffer.GetPendingCount(); count != salesPerDay {
		t.Errorf("%d sales are pending, expected the %d of the arriving day", count, salesPerDay)
	}
}
