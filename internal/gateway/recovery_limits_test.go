package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
)

// hasGapOnDay reports whether the status lists a gap of any reason on the day at offset.
func (s *testStore) hasGapOnDay(offset int) bool {
	for _, gap := range s.GetStatus().Gaps {
		if gap.First <= getTestDay(offset) && getTestDay(offset) <= gap.Last {
			return true
		}
	}
	return false
}

func TestDroppedDayDoublesNoRefundAfterACentralLoss(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 5*time.Hour)
	s.send(append(newWideSales(oneDay), newReturn("r", "d0-0", oneDay+4*time.Hour, 100))...)
	s.tradeOnDay(2)
	s.tradeOnDay(3)
	files := s.disk.CopyFiles()
	files["cells-2027-01-05"][20] ^= 1
	s.central = crdt.State{}
	s.replaceDisk(files)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 100 {
		t.Errorf("refunds are %d cents, expected 100", cents)
	}
}

func TestDroppedDayKeepsTheGapOfALostRecord(t *testing.T) {
	s := newTestStore(t)
	s.send(newWideSales(0)...)
	s.tradeOnDay(1)
	s.tradeOnDay(2)
	name, usedBytes := s.findLastSegment()
	s.send(newSale("late", time.Hour, 5000))
	s.send(newSales("next", 20, 2*oneDay+time.Hour)...)
	files := s.disk.CopyFiles()
	files[name][usedBytes+20] ^= 1
	files["cells-2027-01-04"][20] ^= 1
	s.replaceDisk(files)
	if late, err := s.engine.links.FindTransaction("late"); late != nil || err != nil {
		t.Fatalf("the damage has not destroyed the late sale: %v", err)
	}
	s.syncCentral()
	s.settle()
	if !s.hasGapOnDay(0) {
		t.Errorf("day 0 lacks a saved sale and is no gap; gaps are %q", s.formatGaps())
	}
}

func TestControlTotalsDoNotEndTheGapOfAMalformedVoid(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	report, err := s.Ingest(parseLines(t, []byte(`{"id":"v","type":"void","original_id":"d0-0",`+
		`"time":"2027-01-05T01:00:00Z","lines":[{"category":"c","units":1,"amount_cents":10.5}]}`)), false)
	if err != nil || len(report.Rejected) != 1 {
		t.Fatalf("Ingest: %+v, %v; expected one rejection", report, err)
	}
	s.tradeOnDay(2)
	s.closeWithTotals(1, 2000, 0, 20)
	if s.formatGaps() == "" {
		t.Error("the rejected void leaves no gap")
	}
}

func TestCellsOfABackupMayDifferUntilTheNextClaim(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + time.Hour)
	s.send(newSales("a", 20, oneDay+time.Hour)...)
	backup := s.disk.CopyFiles()
	s.send(newSale("one", oneDay+time.Hour, 4321))
	s.advanceTo(2*oneDay + 8*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.advanceTo(3*oneDay + 9*time.Hour)
	totals, err := s.GetTotals()
	s.requireNoError(err)
	cents := s.sumCentral(cell.ViewPartition).SalesCents - totals.Released.SalesCents
	if cents != 0 && !s.MayDifferFromCentral() && s.CheckCellsMayLeave() == nil {
		t.Errorf("a remote caller gets totals that differ from the central ones by %d cents", cents)
	}
}

func TestReportBetweenTwoCloseVoidsStaysVerified(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 5*time.Minute)
	s.send(newVoid("v1", "d0-0", oneDay+2*time.Minute))
	if s.closeWithTotals(0, 1900, 0, 19).HasMismatch {
		t.Fatal("the report after the first void is a mismatch")
	}
	s.advanceTo(oneDay + 8*time.Minute)
	s.send(newVoid("v2", "d0-1", oneDay+8*time.Minute))
	s.settle()
	s.requireGaps("")
}
