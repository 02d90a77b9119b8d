package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/txlog"
)

// newStoreWithLostVoid loses the disk after a void has refunded a released sale, and before that refund's release. The
// journal ends with a lost sale that has more cents and fewer units than the voided one.
func newStoreWithLostVoid(t *testing.T) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	journal := newSales("a", 20, time.Hour)
	journal[0].Lines[0].Units = 3
	s.advanceTo(3 * time.Hour)
	s.send(journal...)
	s.requireExact(journal)
	s.advanceTo(4 * time.Hour)
	s.replaceDisk(nil)
	s.syncCentral()
	return s, append(journal, newSale("lost", time.Hour, 900), newVoid("void", "a-0", time.Hour))
}

func TestControlTotalsTakeBackTheOffsetOfAVoid(t *testing.T) {
	s, journal := newStoreWithLostVoid(t)
	s.send(journal...)
	s.settle()
	s.restart(s.disk.CopyFiles())
	s.closeDaysWithTotals(journal)
	s.requireCentralNet(journal)
	s.requireGaps("")
	sum := s.sumCentralDay(0)
	sum[cell.Baskets], sum[cell.Shoppers] = 0, 0
	if expected := (cell.Values{cell.SalesCents: 2800, cell.Units: 20, cell.Footfall: 20}); sum != expected {
		t.Errorf("day 0 has %v, expected %v", sum, expected)
	}
}

func TestReplayInPartsKeepsNetSalesBesideACancellation(t *testing.T) {
	for _, lastID := range []string{"return", "a-5"} {
		s := newTestStore(t)
		journal := append(newSales("a", 20, time.Hour), newVoid("void", "a-0", time.Hour),
			newReturn("return", "", time.Hour, 60))
		s.advanceTo(time.Hour)
		s.send(journal...)
		s.requireExact(journal)
		adopted := s.getRecorded()
		s.advanceTo(4 * time.Hour)
		s.replaceDisk(nil)
		s.syncCentral()
		s.send(slices.DeleteFunc(slices.Clone(journal), func(t simulate.Transaction) bool { return t.ID == lastID })...)
		s.settle()
		recorded := s.getRecorded()
		if recorded.SalesCents < adopted.SalesCents || recorded.RefundCents < adopted.RefundCents {
			t.Errorf("a replay without %s lowers %+v to %+v", lastID, adopted, recorded)
		}
		s.send(journal...)
		s.requireCentralNet(journal)
		s.closeDaysWithTotals(journal)
		s.requireCentralNet(journal)
		s.requireGaps("")
	}
}

func TestVerifiedDayWhoseVoidTheReplayDecidedOtherwiseSurvivesItsDeletionAndARebuild(t *testing.T) {
	s, journal := newStoreWithRefundedVoid(t)
	journal = journal[:21]
	s.send(journal...)
	s.closeDaysWithTotals(journal)
	s.syncCentral()
	for _, offset := range []int{1, 40, 41} {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("void")
	s.rebuild()
	s.requireCentralNet(slices.Concat(journal, newSales("later", 60, 0)))
	if s.hasGapOnDay(0) {
		t.Errorf("day 0 is a gap again: %q", s.formatGaps())
	}
}

func TestLostRefundOfADeletedSaleIsNotTakenForAGuessedCancellation(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(2)
	s.advanceTo(2*oneDay + 5*time.Hour)
	s.send(newSale("late", 2*oneDay+time.Hour, 500), newVoid("cancellation", "late", 2*oneDay+time.Hour))
	s.send(newVoid("refund", "d0-0", 2*oneDay+5*time.Hour))
	effects, err := s.engine.links.FindVoidRecords("d0-0")
	s.requireNoError(err)
	for _, offset := range []int{3, 32} {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("d0-0")
	expected, files, position := s.getRecorded(), s.disk.CopyFiles(), int64(effects[1].Sequence)-1
	for name, content := range files {
		if start, isSegment := txlog.ParseSegmentName(name); isSegment && start == s.engine.state.Log.Start {
			content[position-start+20] ^= 1
		}
	}
	s.replaceDisk(files)
	s.settle()
	if recorded := s.getRecorded(); len(s.engine.state.LostRanges) == 0 || recorded != expected {
		t.Errorf("with the lost ranges %v, the totals are %+v, expected %+v", s.engine.state.LostRanges, recorded, expected)
	}
}

// newStoreWithDamageAfterAnOffset deletes the raw data of day 0. On day 32 a replay takes a refunded void for a
// cancellation, the log then loses a sale, and the whole journal of that day is replayed again.
func newStoreWithDamageAfterAnOffset(t *testing.T) (*testStore, []simulate.Transaction) {
	const saleTime = 32*oneDay + time.Hour
	s := newTestStore(t)
	for _, offset := range []int{0, 1, 32} {
		s.tradeOnDay(offset)
	}
	s.requireDeleted("d0-0")
	backup := s.disk.CopyFiles()
	journal := append(newSales("a", 20, saleTime+time.Hour), newVoid("void", "a-0", saleTime+time.Hour))
	s.advanceTo(saleTime + 3*time.Hour)
	s.send(journal[:20]...)
	s.settle()
	s.send(journal[20])
	s.settle()
	s.syncCentral()
	s.advanceTo(saleTime + 4*time.Hour)
	s.replaceDisk(backup)
	s.syncCentral()
	s.send(journal...)
	s.settle()
	s.syncCentral()
	journal = append(journal, newSales("unreleased", 20, saleTime+time.Hour)...)
	s.send(journal[21:]...)
	s.damageRecords("a-7")
	s.send(journal...)
	return s, append(journal, newSales("earlier", 60, 0)...)
}

// See journal/bugs/gateway-recovery.md#replay-after-restore-and-damage-falls-short.
func TestReplayAfterARestoreAndLogDamageKeepsNetSales(t *testing.T) {
	s, journal := newStoreWithDamageAfterAnOffset(t)
	s.advanceTo(33 * oneDay)
	s.closeWithCounts(append(newSales("d32", 20, 32*oneDay), journal...), 32, 32)
	s.requireCentralNet(journal)
}

func TestControlTotalsCorrectAReplayAfterARestoreAndLogDamage(t *testing.T) {
	s, journal := newStoreWithDamageAfterAnOffset(t)
	s.settle()
	if !s.hasGapOnDay(32) {
		t.Fatalf("gaps are %q, expected one on day 32", s.formatGaps())
	}
	s.advanceTo(33 * oneDay)
	s.closeWithTotals(32, 5900, 0, 59)
	s.requireCentralNet(journal)
	if s.hasGapOnDay(32) {
		t.Errorf("gaps are %q, expected none on day 32", s.formatGaps())
	}
}

func TestControlTotalsMayKeepLaterVoidedSalesAndDropLaterVoidedReturns(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(oneDay - time.Minute)
	s.send(append(newSales("a", 20, oneDay-time.Minute), newReturn("r", "", oneDay-time.Minute, 30))...)
	s.send(newVoid("of-sale", "a-0", oneDay+time.Minute), newVoid("of-return", "r", oneDay+2*time.Minute))
	s.advanceTo(oneDay + time.Hour)
	if result := s.closeWithTotals(0, 2000, 0, 20); result.HasMismatch {
		t.Errorf("the totals differ by %v", result.Differences)
	}
}

// The lost gateway paid the refund on the day after the sale, where the adopted cells have it.
func TestReplayedVoidOfTheNextDayKeepsNetSalesThroughARebuild(t *testing.T) {
	s := newTestStore(t)
	_, dayEnd := s.store.Calendar.GetDayBounds(getTestDay(0))
	untilDayEnd := dayEnd.Sub(testStart)
	journal := newSales("a", 20, untilDayEnd-30*time.Minute)
	s.advanceTo(untilDayEnd + time.Hour)
	s.send(journal...)
	s.requireExact(journal)
	journal = append(append(journal, newVoid("void", "a-0", untilDayEnd+2*time.Minute)),
		newSales("b", 20, untilDayEnd+time.Hour)...)
	s.send(journal[20:]...)
	s.advanceTo(untilDayEnd + 2*oneDay)
	s.requireCentralNet(journal)
	s.replaceDisk(nil)
	s.syncCentral()
	journal[1], journal[20] = journal[20], journal[1] // The replay then takes the void for a cancellation.
	s.send(journal[:2]...)
	s.send(journal[2:]...)
	s.requireCentralNet(journal)
	later := newSales("c", 20, untilDayEnd+2*oneDay+time.Hour)
	s.advanceTo(untilDayEnd + 2*oneDay + 3*time.Hour)
	s.send(later...)
	journal = append(journal, later...)
	s.requireCentralNet(journal)
	s.rebuild()
	s.requireCentralNet(journal)
}
