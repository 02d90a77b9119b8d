package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/knownbug"
)

// A caveat on day 0 would be correct too.
func TestUnreleasedReturnOfADroppedDayRevisesTheDayOfItsSale(t *testing.T) {
	if knownbug.ExpectFailure(t, "day 0 has 0 of 7 cents of refunds and is no gap") {
		return
	}
	s := newTestStore(t)
	s.advanceTo(5 * time.Hour)
	sales := newWideSales(0)
	s.send(sales...)
	s.advanceTo(2*oneDay + 5*time.Hour)
	s.send(newWideSales(2 * oneDay)...)
	s.advanceTo(2*oneDay + 7*time.Hour)
	s.send(newReturn("r", sales[0].ID, 2*oneDay+time.Hour, 7))
	s.syncCentral()
	s.central = crdt.State{}
	s.damageDayFiles(2)
	s.syncCentral()
	s.advanceTo(3*oneDay + 8*time.Hour)
	s.settle()
	s.syncCentral()
	if cents := s.sumCentralDay(0)[cell.RefundCents]; cents != 7 && !s.hasGapOnDay(0) {
		t.Errorf("day 0 has %d of 7 cents of refunds and is no gap; gaps are %q", cents, s.formatGaps())
	}
}
