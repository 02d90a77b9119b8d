package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

func TestVoidThatOvertakesItsSaleInAnotherLaneIsAccepted(t *testing.T) {
	s := newSyncedLaneStore(t)
	if report := s.sendThrough(s.b, newVoid("void", "sale", oneDay+10*time.Hour)); report.Accepted != 1 {
		t.Errorf("the report is %+v, expected an accepted void", report)
	}
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.sendThrough(s.a, newSale("sale", oneDay+10*time.Hour, 700))
	s.reportUntil(2*oneDay+12*time.Hour, s.a, s.b)
	s.requireGaps("")
	if cents := s.getRecorded().SalesCents; cents != 8000 {
		t.Errorf("the sales are %d cents, expected 8000", cents)
	}
}

// The first version lists the previous day as open. No outbox existed then, and no gateway recorded any of it.
func TestTakeoverBeforeTheFirstSaleLeavesNoFlag(t *testing.T) {
	s := newLaneStore(t)
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	s.tradeInBothLanes(9 * time.Hour)
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	s.requireHealed()
}

// takeOver continues on what a standby has: the synced files, as package mirror and test/store check.
func (s *testStore) takeOver() {
	s.t.Helper()
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
}

func (s *laneStore) takeOverAt(sinceStart time.Duration) {
	s.takeOver()
	s.resumeAt(sinceStart)
}

// recoverAt is takeOverAt without a current copy.
func (s *laneStore) recoverAt(sinceStart time.Duration) {
	s.replaceDisk(nil)
	s.resumeAt(sinceStart)
}

func (s *laneStore) replaceAt(sinceStart time.Duration, hasCopy bool) {
	if hasCopy {
		s.takeOverAt(sinceStart)
	} else {
		s.recoverAt(sinceStart)
	}
}

func (s *laneStore) resumeAt(sinceStart time.Duration) {
	s.syncAsNewProcess()
	s.reportUntil(sinceStart, s.a, s.b)
	s.syncAsNewProcess()
}

func TestTakeoversAfterTheLastSalePostNothingLate(t *testing.T) {
	for hourCount := range time.Duration(4) {
		s := newSyncedLaneStore(t)
		for hour := range hourCount {
			s.tradeInBothLanes(oneDay + (11+2*hour)*time.Hour)
			s.syncAsNewProcess()
		}
		for hour := range time.Duration(3) {
			s.recoverAt(oneDay + (20+hour)*time.Hour)
		}
		s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != 4000*int64(hourCount+1) {
			t.Errorf("day 1 has %d cents of %d hours; the postings are %v", cents, hourCount+1, s.central.Summary.PostedLate)
		}
	}
}

// An outbox's batch can end between a sale and its void, and a standby releases locally before its first sync.
func TestReleaseBeforeTheAdoptionKeepsACancelledSaleCancelled(t *testing.T) {
	s := newSyncedLaneStore(t)
	saleTime := oneDay + 11*time.Hour
	s.a.lines = append(s.a.lines, newSales("regular", 20, saleTime)...)
	s.a.lines = append(s.a.lines, newSale("cancelled", saleTime, 700), newVoid("void", "cancelled", saleTime))
	s.reportUntil(3*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	expected := s.sumCentral(cell.ViewPartition)

	s.replaceDisk(nil)
	firstBatch := *s.a
	firstBatch.lines = s.a.lines[:len(s.a.lines)-1]
	s.deliverThrough(&firstBatch, time.Time{})
	s.advanceTo(3*oneDay + 2*time.Hour)
	s.sendThrough(s.a)
	s.syncAsNewProcess()
	s.reportUntil(5*oneDay, s.a, s.b)
	s.closeAfterLoss()
	s.settle()
	s.syncAsNewProcess()
	if actual := s.sumCentral(cell.ViewPartition); actual != expected {
		t.Errorf("the central totals are %+v after the takeover, expected %+v", actual, expected)
	}
	s.requireGaps("")
	s.requireUnverifiedDays("")
}
