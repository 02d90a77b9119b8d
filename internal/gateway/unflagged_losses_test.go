package gateway

// Open bugs that leave a day wrong and without a flag.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestRestoreOfBothTiersFlagsALostImportIntoAClosure(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) {
		store.Closures = []cell.DayRange{{First: getTestDay(1), Last: getTestDay(1)}}
	})
	s.advanceTo(70 * oneDay)
	history := newSales("history", 20, 10*time.Hour)
	s.sendForCodes(true, history...)
	s.closeWithCounts(history, 0, 0)
	s.closeWithCounts(history, 2, 69)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	if codes := s.sendForCodes(true, newSales("lost", 15, oneDay+11*time.Hour)...); codes != "" {
		t.Fatalf("the import is rejected with the codes %q", codes)
	}
	s.advanceTo(70*oneDay + time.Hour)
	s.replaceDisk(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without its imported sales")
	}
}

// An earlier release marked no import, so the returns are sent through a lane, which then forgets them. The takeover
// precedes the close of their day.
func TestCancellationDoesNotStandForAckedRefundsThatNoOutboxHas(t *testing.T) {
	if knownbug.ExpectFailure(t, `the central refunds are 0 cents and isFlagged\(1\)=false`) {
		return
	}
	s := newSyncedLaneStore(t)
	const saleTime = oneDay + 11*time.Hour
	s.b.lines = append(s.b.lines, newSale("cancelled", saleTime, 5000), newVoid("void", "cancelled", saleTime))
	retained, returns := slices.Clone(s.a.lines), newDeskReturns("a33h0m0s", saleTime)
	s.a.lines = append(s.a.lines, returns...)
	s.tradeInBothLanes(saleTime)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 1200 {
		t.Fatalf("the acked refunds are %d cents, expected 1200", cents)
	}
	s.a.lines = slices.Concat(retained, s.a.lines[len(retained)+len(returns):])

	s.takeOverAt(oneDay + 14*time.Hour)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.settle()
	s.syncAsNewProcess()
	if cents := s.sumCentral(cell.ViewPartition).RefundCents; cents != 1200 && !s.isFlagged(1) {
		t.Errorf("the central refunds are %d cents and isFlagged(1)=false, expected 1200 or a flag", cents)
	}
}
