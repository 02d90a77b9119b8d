package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

func TestWaitingVoidWithAReusedIDTakesEffect(t *testing.T) {
	const reuseTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t) // It has no ack, so like a successor it deletes no raw data.
	s.confirmInRelay(s.a, s.a, 0, newSale("wrapped", 0, 500))
	s.reportUntil(reuseTime, s.a, s.b)
	s.confirmInRelay(s.b, s.b, reuseTime, newVoid("wrapped", "sale", reuseTime))
	s.sendThrough(s.b)
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
	s.reportUntil(reuseTime+oneDay, s.a, s.b)
	entries, err := s.ListRejected()
	s.requireNoError(err)
	if totals := s.getRecorded(); totals.SalesCents-totals.RefundCents != 500 || len(entries) > 0 {
		t.Errorf("the net sales are %d cents, expected 500; rejected: %+v", totals.SalesCents-totals.RefundCents, entries)
	}
}

// The void's id is free at its arrival, since the lane of its first owner replays later.
func TestWaitingVoidTakesEffectAfterAnEarlierOwnerOfItsID(t *testing.T) {
	const reuseTime = 40*oneDay + 9*time.Hour
	s := newLaneStore(t)
	s.advanceTo(reuseTime)
	s.confirmInRelay(s.a, s.a, 0, newSale("wrapped", 0, 500))
	s.confirmInRelay(s.a, s.a, reuseTime, newSale("sale", reuseTime, 700))
	s.confirmInRelay(s.b, s.b, reuseTime, newVoid("wrapped", "sale", reuseTime))
	s.sendThrough(s.b)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.reportUntil(reuseTime+oneDay, s.a, s.b)
	entries, err := s.ListRejected()
	s.requireNoError(err)
	if totals := s.getRecorded(); totals.SalesCents-totals.RefundCents != 500 || len(entries) > 0 {
		t.Errorf("the net sales are %d cents, expected 500; rejected: %+v", totals.SalesCents-totals.RefundCents, entries)
	}
}

// The replay precedes the adoption. An earlier void that names its id makes the retry of the void fail.
func TestAdoptionHidesNoVoidWhoseRetryHasFailed(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.a.lines = append(s.a.lines, newSale("sale", voidedSaleTime, 700))
	s.tradeInBothLanes(voidedSaleTime)
	s.b.lines = append(s.b.lines, newVoid("void", "sale", oneDay+15*time.Hour))
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.syncAsNewProcess()
	s.a.lines = slices.Insert(s.a.lines, 0, newVoidWithLines("earlier", "void", 9*time.Hour, 700))
	s.replaceDisk(nil)
	s.sendThrough(s.b)
	s.sendThrough(s.a)
	s.syncAsNewProcess()
	s.reportUntil(2*oneDay+12*time.Hour, s.a, s.b)
	if !s.engine.builder.gaps[wire.Gap_REJECTED_TRANSACTIONS].contains(getTestDay(1)) {
		t.Errorf("the gaps are %q, expected the rejection of the void of day 1", s.formatGaps())
	}
}
