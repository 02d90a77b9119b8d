package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
)

// The sale arrives within the late window, so without the settle it would leave with the day's reserve.
func TestRemoteSettleLeavesNoLateBasketToTheIdleRelease(t *testing.T) {
	if knownbug.ExpectFailure(t, "has published the late basket alone") {
		return
	}
	s := newTestStore(t)
	s.advanceTo(21 * time.Hour)
	s.send(append(newSales("a", 30, 19*time.Hour), newSales("b", 30, 20*time.Hour)...)...)
	s.advanceTo(22*time.Hour + 10*time.Minute)
	_, err := s.SettleRemotely()
	s.requireNoError(err)
	s.advanceTo(25*time.Hour + 10*time.Minute)
	s.send(newSales("late", 1, 20*time.Hour)...)
	s.advanceTo(oneDay + 7*time.Hour)
	s.syncCentral()
	before := s.sumCentral(cell.ViewPartition).Footfall
	s.advanceTo(3 * oneDay)
	s.requireCentralFootfall(61)
	if before == 60 {
		t.Error("the idle release has published the late basket alone")
	}
}
