package gateway

// These tests pin a limit in docs/limits.md: each input equals that of ten people, so it gets an hourly cell. Their
// names are from the README of 0.4.0. See journal/bugs/privacy.md#one-person-counts-as-several-shoppers.

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

var defaultPrivacy = chain.Privacy{MinShoppers: 10}

// requireHourlyCell requires whether sales get an hourly cell under settings.
func requireHourlyCell(t *testing.T, settings chain.Privacy, sales []simulate.Transaction, expectsCell bool) {
	t.Helper()
	s := newTestStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Privacy = settings
	s.restart(nil)
	s.send(sales...)
	s.advanceTo(oneDay)
	s.settle()
	if hasCell := s.hasHourlyCell(0); hasCell != expectsCell {
		t.Errorf("under %+v, hasHourlyCell is %t, expected %t", settings, hasCell, expectsCell)
	}
}

func TestPersonWithTwoIDsCountsOnce(t *testing.T) {
	sales := slices.Concat(
		newMilkSales("a", 5, 9*time.Hour, "card-of-%d"), newMilkSales("b", 5, 9*time.Hour, "loyalty-id-of-%d"))
	requireHourlyCell(t, defaultPrivacy, sales, true)
	requireHourlyCell(t, chain.Privacy{MinShoppers: 20}, sales, false)
}

// No setting helps, since a holder of the tills' token can post any number of ids. Without those, there is no cell.
func TestInventedShoppersDoNotCount(t *testing.T) {
	genuine, invented := newMilkSales("a", 1, 9*time.Hour, "real-%d"), newMilkSales("b", 9, 9*time.Hour, "invented-%d")
	requireHourlyCell(t, defaultPrivacy, slices.Concat(genuine, invented), true)
	requireHourlyCell(t, defaultPrivacy, genuine, false)
}

func TestDistinctAnonymousBasketsOfOnePersonCountOnce(t *testing.T) {
	sales := newMilkSales("a", 10, 9*time.Hour, "%d")
	for index := range sales {
		sales[index].Shopper = ""
	}
	requireHourlyCell(t, chain.Privacy{MinShoppers: 10, DistinctAnonymous: true}, sales, true)
	requireHourlyCell(t, defaultPrivacy, sales, false)
}
