package gateway

import (
	"testing"
	"time"
)

func TestVoidThatOvertakesItsSaleInAnotherLaneIsAccepted(t *testing.T) {
	s := newSyncedLaneStore(t)
	if report := s.sendThrough(s.b, newVoid("void", "sale", oneDay+10*time.Hour)); report.Accepted != 1 {
		t.Errorf("the report is %+v, expected an accepted void", report)
	}
	if !s.hasGapOnDay(1) {
		t.Error("day 1 is no gap while its void lacks the sale")
	}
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
