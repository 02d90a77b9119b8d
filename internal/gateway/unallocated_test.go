package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// requireUnallocatedDays compares the central UNALLOCATED_REPLAY caveats with the days at expectedOffsets.
func (s *testStore) requireUnallocatedDays(expectedOffsets ...int) {
	s.t.Helper()
	s.syncCentral()
	var offsets []int
	for _, caveat := range s.central.Summary.Caveats {
		for day := range (daySet{crdt.ToDayRange(caveat)}).iterateDays {
			if caveat.Kind == wire.Caveat_UNALLOCATED_REPLAY {
				offsets = append(offsets, int(day-getTestDay(0)))
			}
		}
	}
	if !slices.Equal(offsets, expectedOffsets) {
		s.t.Fatalf("the unallocated days are %v, expected %v", offsets, expectedOffsets)
	}
}

func (s *testStore) adoptOnEmptyDisk() {
	s.t.Helper()
	s.replaceDisk(nil)
	s.syncCentral()
}

func TestSalesBetweenTheHorizonAndTheRestartAreUnallocated(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	s.advanceTo(oneDay + 18*time.Hour)
	s.adoptOnEmptyDisk()
	journal = append(journal, newSales("during-outage", 40, oneDay+12*time.Hour)...)
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireUnallocatedDays(1)
	s.adoptOnEmptyDisk()
	s.requireUnallocatedDays(1)
}

func TestReplayThatAddsNoSaleLeavesEveryDayAllocated(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 2)
	s.syncCentral()
	s.adoptOnEmptyDisk()
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireUnallocatedDays()
}

func TestCorrectionOfAGroupMakesEachOfItsDaysUnallocated(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	posted := newSale("posted", 12*time.Hour, 300)
	s.send(posted)
	journal = append(append(journal, posted), s.tradeDays(1, 1)...)
	s.syncCentral()
	s.adoptOnEmptyDisk()
	journal = append(journal, newSales("lost", 15, 13*time.Hour)...)
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.requireUnallocatedDays(0, 1)
}

func TestPostedCorrectionOfManySalesIsNotMinor(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(12 * time.Hour)
	journal := newSales("released", 200, 12*time.Hour)
	s.send(journal...)
	s.advanceTo(oneDay + 12*time.Hour)
	s.syncCentral()
	s.adoptOnEmptyDisk()
	s.send(slices.Concat(journal, newSales("lost", 100, 13*time.Hour), newSales("next", 200, oneDay+13*time.Hour))...)
	for _, sinceStart := range []time.Duration{oneDay + 15*time.Hour, 2*oneDay + 7*time.Hour} {
		s.advanceTo(sinceStart)
		posted := s.GetSummary().PostedLate
		if len(posted.GetDays()) == 0 || slices.Max(posted.MinorDays) != 0 {
			t.Errorf("after %s, posted_late is %v, expected a posting and no minor day", sinceStart, posted)
		}
	}
}
