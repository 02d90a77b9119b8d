package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// adoptOtherHistory gives s 40 adopted days and one of its own. It then adopts the state of a gateway that began after
// a central loss, and has recorded sales.
func adoptOtherHistory(t *testing.T, sales []simulate.Transaction) (s *testStore, journal []simulate.Transaction) {
	s = newTestStore(t)
	journal = s.tradeDays(0, 39)
	s.syncCentral()
	s.adoptOnEmptyDisk()
	journal = append(journal, s.tradeDays(41, 41)...)
	s.syncCentral()

	second := newTestStore(t)
	second.config.ManualTime, second.epoch = s.clock.now, s.epoch+1
	second.restart(nil)
	second.sendForCodes(true, sales...)
	second.settle()
	second.syncCentral()
	s.epoch = second.epoch + 1
	s.central = second.central
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, s.central.ReadDelta(0, s.GetManifest())))
	s.syncCentral()
	return s, slices.Concat(journal, s.tradeDays(43, 43))
}

func TestAdoptionKeepsTheDaysBeforeTheCentralHistory(t *testing.T) {
	s, journal := adoptOtherHistory(t, nil)
	s.requireCentralDay(1, 2210, true)
	s.requireExact(journal)
	if !s.hasHourlyCell(1) {
		t.Error("day 1 has lost its hours")
	}
}

func TestAdoptionListsADayWithFewerSalesAsAGap(t *testing.T) {
	s, _ := adoptOtherHistory(t, newSales("other", 12, 2*oneDay+9*time.Hour))
	if !s.hasGapOnDay(2) {
		t.Errorf("day 2 has %v and no gap; the gaps are %q", s.sumCentralDay(2), s.formatGaps())
	}
}

func TestLossOfBothCheckpointsKeepsTheDayFiles(t *testing.T) {
	for _, isCentralLost := range []bool{true, false} {
		t.Run(fmt.Sprint("isCentralLost=", isCentralLost), func(t *testing.T) {
			s := newTestStore(t)
			s.setCorrectionWindow(3)
			feed := voidlessFeed{s.newFeed(1, 2000)}
			for day := range time.Duration(9) {
				s.runFeed(feed, 6*time.Hour, (day+1)*oneDay)
				s.syncCentral()
			}
			s.settle()
			s.syncCentral()
			expectedTotals, expectedDay := s.sumCentral(cell.ViewPartition), s.sumCentralDay(1)
			if isCentralLost {
				s.central = crdt.State{}
			}
			s.loseBothCheckpoints()
			s.syncCentral()
			s.settle()
			s.syncCentral()
			day := s.sumCentralDay(1)
			if day[cell.Footfall] < expectedDay[cell.Footfall]/2 || s.hasGapOnDay(1) != isCentralLost {
				t.Errorf("day 1 has %v, after %v; the gaps are %q", day, expectedDay, s.formatGaps())
			}
			totals := s.sumCentral(cell.ViewPartition)
			if totals.Footfall > expectedTotals.Footfall || totals.RefundCents > expectedTotals.RefundCents ||
				!isCentralLost && totals != expectedTotals {
				t.Errorf("the totals are %+v, after %+v", totals, expectedTotals)
			}
		})
	}
}
