package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// See journal/bugs/privacy.md#one-person-counts-as-several-shoppers.

// requireNoHourlyCell requires that sales, which are from under 10 people, get no hourly cell.
func (s *testStore) requireNoHourlyCell(sales ...[]simulate.Transaction) {
	for _, batch := range sales {
		s.send(batch...)
	}
	s.advanceTo(oneDay)
	s.settle()
	if s.hasHourlyCell(0) {
		s.t.Error("under 10 people have an hourly cell")
	}
}

func TestPersonWithTwoIDsCountsOnce(t *testing.T) {
	if knownbug.ExpectFailure(t, `under 10 people have an hourly cell`) {
		return
	}
	newTestStore(t).requireNoHourlyCell(
		newMilkSales("a", 5, 9*time.Hour, "card-of-%d"), newMilkSales("b", 5, 9*time.Hour, "loyalty-id-of-%d"))
}

func TestInventedShoppersDoNotCount(t *testing.T) {
	if knownbug.ExpectFailure(t, `under 10 people have an hourly cell`) {
		return
	}
	newTestStore(t).requireNoHourlyCell(
		newMilkSales("a", 1, 9*time.Hour, "real-%d"), newMilkSales("b", 9, 9*time.Hour, "invented-%d"))
}

func TestDistinctAnonymousBasketsOfOnePersonCountOnce(t *testing.T) {
	if knownbug.ExpectFailure(t, `under 10 people have an hourly cell`) {
		return
	}
	s := newTestStore(t)
	s.config.Catalog = s.config.Catalog.Clone()
	s.config.Catalog.Privacy.DistinctAnonymous = true
	s.restart(nil)
	sales := newMilkSales("a", 10, 9*time.Hour, "%d")
	for index := range sales {
		sales[index].Shopper = ""
	}
	s.requireNoHourlyCell(sales)
}
