package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// runRebuilds calls test with each cause of a rebuild.
func runRebuilds(t *testing.T, test func(t *testing.T, rebuild func(*testStore))) {
	for name, rebuild := range map[string]func(*testStore){
		"no rebuild": func(*testStore) {}, "option": (*testStore).rebuild, "damage": (*testStore).loseBothCheckpoints,
	} {
		t.Run(name, func(t *testing.T) {
			test(t, func(s *testStore) {
				s.syncCentral()
				rebuild(s)
				s.syncCentral()
				s.settle()
			})
		})
	}
}

func TestRebuildKeepsTheFlagOfAMissingRefundsSale(t *testing.T) {
	runRebuilds(t, func(t *testing.T, rebuild func(*testStore)) {
		s := newVerifiedStore(t)
		s.send(newSales("second", 20, 35*time.Hour)...)
		s.advanceTo(3 * oneDay)
		s.closeWithTotals(1, 2000, 100, 20)
		rebuild(s)
		s.closeWithRecordedCounts(0, 0)
		s.advanceTo(5 * oneDay)
		s.closeWithRecordedCounts(2, 4)
		if !s.isFlagged(0) {
			t.Error("day 0 is exact, although the totals of day 1 show a missing refund")
		}
		s.send(newReturn("return", "first-0", 36*time.Hour, 100))
		s.settle()
		s.closeWithRecordedCounts(0, 1)
		s.closeWithTotals(1, 2000, 100, 20)
		s.requireUnverifiedDays("")
	})
}

func TestRebuildKeepsTheFlagOfAnUnlinkedRefundsSale(t *testing.T) {
	runRebuilds(t, func(t *testing.T, rebuild func(*testStore)) {
		s := newStoreWithOrigin(t, originImport)
		s.send(newReturn("return", "T0010", 4*oneDay+time.Hour, 100))
		s.setCorrectionWindow(5)
		for offset := 5; offset < 14; offset++ {
			s.tradeOnDay(offset)
			s.syncCentral()
		}
		s.requireDeleted("return")
		rebuild(s)
		s.sendForCodes(true, newSales("other-2", 20, 2*oneDay+time.Hour)...)
		s.closeWithCount(2, 20)
		if !s.isFlagged(2) {
			t.Error("day 2 is exact, although it can have the sale of an unlinked return")
		}
	})
}

func TestRebuildKeepsTheFlagOfWatchedCopies(t *testing.T) {
	runRebuilds(t, func(t *testing.T, rebuild func(*testStore)) {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.advanceTo(oneDay + 2*time.Hour)
		s.send(newReceipts(tillIDFormat)...)
		s.sendFrom(originWatcher, newReceipts(derivedIDFormat)[:1]...)
		s.setCorrectionWindow(2)
		for offset := 3; offset < 8; offset++ {
			s.tradeOnDay(offset)
			s.syncCentral()
		}
		rebuild(s)
		if !s.isFlagged(1) {
			t.Error("day 1 is exact with its watched copies")
		}
	})
}

func TestRebuildKeepsTheFlagOfAnImportedRefundsSale(t *testing.T) {
	runRebuilds(t, func(t *testing.T, rebuild func(*testStore)) {
		s := newTestStore(t)
		journal := s.tradeDays(0, 4)
		refund := newReturn("return", journal[0].ID, oneDay+13*time.Hour, 100)
		_, err := s.MarkUnverified(ImportMark{Dates: []cell.Day{getTestDay(1)}, RefundTimes: []int64{refund.Time.Unix()}})
		s.requireNoError(err)
		s.sendForCodes(true, refund)
		s.settle()
		rebuild(s)
		s.advanceTo(7 * oneDay)
		s.closeWithCounts(journal, 0, 0)
		s.closeWithCounts(journal, 2, 6)
		if !s.isFlagged(0) {
			t.Error("day 0 is exact, although an unverified import has changed it")
		}
		s.closeWithCounts(append(journal, refund), 1, 1)
		s.requireUnverifiedDays("")
	})
}
