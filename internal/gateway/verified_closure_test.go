package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// See journal/bugs/coverage.md#removed-closure-hides-outage.
func TestNewDiskKeepsTheControlTotalsOfARemovedClosure(t *testing.T) {
	s := newTestStore(t)
	closure := cell.DayRange{First: getTestDay(2), Last: getTestDay(2)}
	s.editStore(func(store *chain.Store) { store.Closures = []cell.DayRange{closure} })
	s.tradePattern("TTmT")
	_, err := s.CloseDay(closure.First, ControlTotals{Footfall: new(int64(salesByKind['m'][0]))}, CloseOptions{})
	s.requireNoError(err)
	s.advanceTo(4*oneDay + 7*time.Hour)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.editStore(func(store *chain.Store) { store.Closures = nil })
	s.advanceTo(4*oneDay + 9*time.Hour)
	s.requireGaps("gateway_replaced 4..4")
}
