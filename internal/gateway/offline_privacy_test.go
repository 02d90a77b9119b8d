package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// A fold is final once it is saved, whether or not its version has left the store.
func TestOfflineStoreSendsNoCellUnderARaisedThreshold(t *testing.T) {
	if knownbug.ExpectFailure(t, `has fewer than min_shoppers=50 shoppers`) {
		return
	}
	s := newTestStore(t)
	s.syncCentral()
	stricter := s.GetCatalog().Clone()
	stricter.Revision, stricter.Privacy.MinShoppers = stricter.Revision+1, 50
	s.send(newSales("a", 20, time.Hour)...)
	s.send(newSales("b", 20, 2*time.Hour)...)
	s.advanceTo(4 * time.Hour)
	s.requireNoError(s.SetCatalog(stricter))
	s.syncCentral() // It checks each cell against the rules of the catalog.
}
