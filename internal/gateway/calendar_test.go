package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// changeStartHour returns the next revision, in which business days start at 04:00 from the day at offset on.
func (s *testStore) changeStartHour(offset int) *chain.Catalog {
	next := *s.catalog
	next.Revision, next.Stores = next.Revision+1, slices.Clone(next.Stores)
	rule := next.Stores[0].Calendar[0]
	rule.From, rule.StartHour = getTestDay(offset), 4
	next.Stores[0].Calendar = append(slices.Clone(next.Stores[0].Calendar), rule)
	s.config.Catalog = &next
	return &next
}

// newStoreWithNightSales has sales at noon of days 0 to 2, and at 02:00 of day 2.
func newStoreWithNightSales(t *testing.T) (s *testStore, journal []simulate.Transaction) {
	s = newTestStore(t)
	journal = s.tradeDays(0, 1)
	night := newSales("night", 25, 2*oneDay+2*time.Hour)
	s.send(night...)
	return s, slices.Concat(journal, night, s.tradeDays(2, 2))
}

func TestDaysOfAnOutdatedCalendarAreAGapUntilAClearing(t *testing.T) {
	for _, isNewBundle := range []bool{false, true} {
		s, journal := newStoreWithNightSales(t)
		if next := s.changeStartHour(2); isNewBundle {
			s.replaceDisk(s.disk.CopyFiles())
		} else {
			s.requireNoError(s.SetCatalog(next))
		}
		s.requireGaps("outdated_calendar 1..2")
		for offset := 1; offset <= 2; offset++ {
			totals := s.getTillTotals(journal, offset)
			s.closeWithTotals(offset, totals.SalesCents, 0, totals.Footfall)
		}
		s.requireGaps("outdated_calendar 1..2")
		_, err := s.ClearGaps(getTestDay(1), getTestDay(2))
		s.requireNoError(err)
		s.rebuild()
		if len(s.engine.builder.gaps[wire.Gap_OUTDATED_CALENDAR]) > 0 {
			t.Errorf("gaps after a rebuild are %q, expected no outdated_calendar", s.formatGaps())
		}
	}
}

func TestReplayOfDaysOfAnOutdatedCalendarCountsNoSaleTwice(t *testing.T) {
	s, journal := newStoreWithNightSales(t)
	s.requireNoError(s.SetCatalog(s.changeStartHour(2)))
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.settle()
	s.syncCentral()
	if footfall := s.sumCentral(cell.ViewPartition).Footfall; footfall != int64(len(journal)) {
		t.Errorf("footfall is %d, expected %d", footfall, len(journal))
	}
}

func TestCalendarChangeThatMovesNoTransactionIsNoGap(t *testing.T) {
	s := newRandomStore(t, 1)
	for range 40 {
		s.tradeHours(40, s.addTransaction)
	}
	expected := s.formatGaps()
	s.requireNoError(s.SetCatalog(s.changeStartHour(30)))
	s.requireGaps(expected)
}
