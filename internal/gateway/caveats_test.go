package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

func TestConfirmedCatalogLeavesNoCaveat(t *testing.T) {
	// Each element says whether a hello response is the first of its connection.
	for helloResponses, expectedCount := range map[[2]bool]int{{true, false}: 0, {true, true}: 1} {
		s := newTestStore(t)
		sales := newSales("new", 12, 0)
		for index := range sales {
			sales[index].Lines[0].Category = "kefir-new"
		}
		s.send(sales...)
		s.advanceTo(32 * time.Hour)
		s.closeWithTotals(0, 1200, 0, 12)
		for _, isFirst := range helloResponses {
			s.ObserveHelloResponse(isFirst)
		}
		catalog := getTestCatalog().Clone()
		catalog.Revision++
		catalog.Products = append(catalog.Products, chain.Product{Named: chain.Named{ID: "kefir-new"}})
		s.requireNoError(s.SetCatalog(catalog))
		if caveats := s.GetSummary().Caveats; len(caveats) != expectedCount {
			t.Errorf("hello responses %v give caveats %v, expected %d", helloResponses, caveats, expectedCount)
		}
	}
}

func TestCaveatsSurviveALostDisk(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("sale", 12, 10*time.Hour)
	for index := range sales {
		sales[index].Lines[0].Category = getCategory(index)
	}
	sales[0].Lines[0].AmountCents = -500
	s.advanceTo(10 * time.Hour)
	s.send(sales...)
	s.unmarkFirstDay()
	s.advanceTo(32 * time.Hour)
	s.syncCentral()
	expected := fmt.Sprint(s.central.Summary.Caveats)
	s.replaceDisk(nil)
	s.syncCentral()
	isFlag := func(caveat *wire.Caveat) bool { return caveat.Kind == wire.Caveat_UNVERIFIED }
	caveats := slices.DeleteFunc(slices.Clone(s.central.Summary.Caveats), isFlag)
	if len(caveats) == 0 || fmt.Sprint(caveats) != expected {
		t.Errorf("the caveats are %v, expected %s", caveats, expected)
	}
}

func TestCaveatsStayWithinTheLimitAndKeepEveryDay(t *testing.T) {
	var added []caveatDays
	for index := range 40_000 {
		caveat := privacy.Caveat{Kind: wire.Caveat_NEGATIVE_DAILY_CATEGORY, Product: cell.Product(index % 200)}
		day := cell.Day(index / 200 * 3)
		added = append(added, caveatDays{caveat, daySet{{First: day, Last: day}}})
	}
	joined := caveatList{}.join(added...)
	if len(joined) != 1 || joined[0].Product != cell.RestOfStore || len(joined[0].Days) > crdt.MaxSummaryRanges {
		t.Fatalf("the caveats are %v, expected one for the rest of store", joined)
	}
	for _, entry := range added {
		if day := entry.Days[0].First; !joined[0].Days.contains(day) {
			t.Fatalf("%s has lost its caveat", day)
		}
	}
}
