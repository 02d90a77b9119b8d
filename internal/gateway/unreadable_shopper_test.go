package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestPendingBasketWithAnUnreadableShopperIDDoesNotCountUnderIgnore(t *testing.T) {
	if knownbug.ExpectFailure(t, `9 identified shoppers have an hourly cell`) {
		return
	}
	sales := newMilkSales("a", 10, 9*time.Hour, "loyalty-%d")
	sales[0].Shopper = "1.23457E+15" // A spreadsheet has rounded it.
	requireHourlyCell(t, defaultPrivacy, sales, false)

	s := newTestStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Privacy = chain.Privacy{MinShoppers: 10, DistinctAnonymous: true}
	s.restart(nil)
	s.send(sales...)
	stricter := s.GetCatalog().Clone()
	stricter.Revision, stricter.Privacy = stricter.Revision+1, defaultPrivacy
	s.requireNoError(s.SetCatalog(stricter))
	s.advanceTo(oneDay)
	s.settle()
	if s.hasHourlyCell(0) {
		t.Error("9 identified shoppers have an hourly cell under min_shoppers=10")
	}
}
