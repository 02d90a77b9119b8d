package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestTakeoverAfterTradingPostsNoBusyHourLate(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 has released 7200 cents, expected 12100`) {
		return
	}
	s := newSyncedLaneStore(t)
	// Two hours under the threshold give the day cell sales, so that no later hour can be routed around the balance.
	s.a.lines = slices.Concat(s.a.lines, newSales("thin", 6, oneDay+11*time.Hour),
		newSales("thinner", 12, oneDay+12*time.Hour)[6:], newSales("open", 20, oneDay+13*time.Hour))
	s.reportUntil(oneDay+13*time.Hour+30*time.Minute, s.a, s.b)
	s.a.lines = append(s.a.lines, newSales("last", 20, oneDay+15*time.Hour)...)
	s.reportUntil(oneDay+17*time.Hour, s.a)
	s.syncAsNewProcess()
	// The lost gateway never had this hour of 30 buyers, nor the void of a sale in its reserve.
	s.b.lines = slices.Concat(s.b.lines, newSales("busy", 30, oneDay+14*time.Hour))
	s.b.lines = append(s.b.lines, newVoid("void", "last-0", oneDay+15*time.Hour))
	s.takeOverAt(oneDay + 20*time.Hour)
	s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	if cents := s.sumCentralDay(1)[cell.SalesCents]; cents != 12100 {
		t.Errorf("day 1 has released %d cents, expected 12100; the postings are %v", cents, s.central.Summary.PostedLate)
	}
}
