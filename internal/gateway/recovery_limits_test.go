package gateway

import (
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/balance"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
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

// Day 2 has too few shoppers for a cell, so its recovered refund is posted to a later day. Evidence then moves that
// refund to its sale's day, and both sides of the move must leave in one version.
func TestRefundThatMovesFromADayWithoutCellsCountsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	refund := newReturn("return", journal[20].ID, 2*oneDay+7*time.Hour, 40)
	journal = append(journal, s.tradeDays(3, 3)...)
	s.syncCentral()
	s.send(refund)
	s.adoptOnEmptyDisk()
	journal = append(journal, refund)
	s.sendForCodes(true, journal...)
	journal = append(journal, s.tradeDays(4, 4)...)
	requireRefundCents := func() {
		t.Helper()
		if cents := s.engine.cells.GetTotals()[cell.RefundCents]; cents != 40 {
			t.Fatalf("the cells have refund_cents %d, expected 40", cents)
		}
	}
	requireRefundCents()
	s.closeDaysWithTotals(journal)
	requireRefundCents()
	s.requireRefunds(1, "40")
}

// A settle has posted the recovered refund of day 3 to day 4, which is still open when evidence moves the refund.
func TestRefundThatMovesFromAnOpenDayCountsOnce(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 2)
	refund := newReturn("return", journal[20].ID, 3*oneDay+7*time.Hour, 40)
	sales := newSales("morning", 20, 4*oneDay+9*time.Hour)
	s.advanceTo(4*oneDay + 9*time.Hour)
	s.send(sales...)
	s.settle()
	s.syncCentral()
	s.send(refund)
	s.adoptOnEmptyDisk()
	journal = append(append(journal, refund), sales...)
	s.sendForCodes(true, journal...)
	s.advanceTo(4*oneDay + 11*time.Hour)
	s.send(newSales("noon", 20, 4*oneDay+11*time.Hour)...)
	s.settle()
	moved := basket.Amount{Cents: 40, Units: 1}
	_, err := s.updateState(func(e *engine) error {
		e.applyCorrections(balance.Corrections{
			getTestDay(1): {Refunds: moved}, getTestDay(3): {Refunds: basket.Amount{}.Subtract(moved)},
		})
		return e.runRelease(privacy.RunOptions{})
	})
	s.requireNoError(err)
	if cents := s.engine.cells.GetTotals()[cell.RefundCents]; cents != 40 {
		t.Errorf("the cells have refund_cents %d, expected 40", cents)
	}
}

// exhaustedDirectory has no file descriptors left.
type exhaustedDirectory struct{ vfs.Directory }

func (exhaustedDirectory) Open(string) (vfs.File, error)   { return nil, syscall.EMFILE }
func (exhaustedDirectory) Create(string) (vfs.File, error) { return nil, syscall.EMFILE }

func TestFailedRecoveryAtAGrantStartsNoRestore(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	protocol := uplink.NewProtocol(0, s.Gateway, 1)
	claim, err := protocol.PollRequest()
	s.requireNoError(err)
	s.directory = exhaustedDirectory{s.disk}
	if _, err := s.Settle(); err == nil {
		t.Fatal("Settle succeeded without file descriptors")
	}
	grant := &wire.AggregatorMessage_Grant{Grant: &wire.Grant{Epoch: s.epoch + 1, Newest: s.central.Summary}}
	_ = protocol.HandleMessage(&wire.AggregatorMessage{RequestId: claim.RequestId, Body: grant}) // It may fail too.
	s.directory = s.disk
	s.runProtocol(protocol)
	s.requireGaps("")
}

func TestLaterVoidOfAReleasedSaleMayBeLeftOutOfItsTotals(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + 30*time.Minute)
	s.send(newVoid("v", "d0-0", oneDay+2*time.Minute))
	s.closeWithTotals(0, 1900, 0, 19)
	s.requireGaps("")
}

func TestOnlyLaterControlTotalsEndTheGapOfARejection(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.closeWithTotals(0, 2000, 0, 20)
	conflict := newSale("d0-0", 2*time.Hour, 7)
	for _, expected := range []string{"rejected_transactions 0..0", ""} {
		s.sendForCodes(true, conflict)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.settle()
		s.requireGaps(expected)
		s.closeWithTotals(0, 2000, 0, 20)
		s.requireGaps("")
	}
}

func TestControlTotalsMayHaveOnlyTheLastOfTheLaterVoids(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.send(newReturn("q", "", time.Hour, 7), newReturn("r", "", time.Hour, 40), newSale("pending", time.Hour, 900))
	s.send(newVoid("a", "d0-0", oneDay), newVoid("b", "q", oneDay), newVoid("c", "pending", oneDay))
	s.tradeOnDay(1)
	s.closeWithTotals(0, 1900, 40, 19)
	s.requireGaps("")
	s.send(newVoid("d", "d0-1", oneDay+time.Hour), newVoid("e", "r", oneDay+time.Hour))
	s.settle()
	s.requireGaps("")
}

func TestGapOfARejectionNeedsBothControlTotalsAgain(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.closeWithTotals(0, 2000, 0, 20)
	s.sendForCodes(true, newReturn("d0-0", "", time.Hour, 7))
	for _, totals := range []ControlTotals{{SalesCents: new(int64(2000))}, {RefundCents: new(int64(0))}} {
		s.requireGaps("rejected_transactions 0..0")
		_, err := s.CloseDay(getTestDay(0), totals, CloseOptions{IsCallerLocal: true})
		s.requireNoError(err)
	}
	s.requireGaps("")
}
