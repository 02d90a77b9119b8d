package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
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
