package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

func TestPendingBasketWithAnUnreadableShopperIDDoesNotCountUnderIgnore(t *testing.T) {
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

func TestPendingBasketsWithUnreadableShopperIDsCountOnceUnderDistinct(t *testing.T) {
	s := newTestStore(t)
	sales := newMilkSales("a", 10, 9*time.Hour, "1.2345%dE+15")
	s.send(sales...)
	s.setPrivacy(chain.Privacy{MinShoppers: 10, DistinctAnonymous: true})
	s.advanceTo(oneDay)
	s.settle()
	if s.hasHourlyCell(0) {
		t.Error("10 baskets that may be one person's have an hourly cell")
	}
}
