package simulate

import (
	"math"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/cell"
)

// The storm benchmark compares commits on these baskets.
func TestReferenceProfileIsStable(t *testing.T) {
	hash := xxh3.New()
	feed := NewChain(Options{Seed: 1, StoreCount: 3}).NewFeed(1, testStart)
	if err := WriteJSONLines(hash, feed.ReadUntil(testStart.Add(48*time.Hour))); err != nil {
		t.Fatal(err)
	}
	if expected := uint64(0x36d87688361c5495); hash.Sum64() != expected {
		t.Errorf("the transactions have the hash %#x, expected %#x", hash.Sum64(), expected)
	}
}

func TestGroceryProfileFollowsItsSample(t *testing.T) {
	chain := NewChain(Options{Profile: Grocery, StoreCount: 6, HasCouponCategory: true})
	ranks := map[string]int{}
	for rank, category := range chain.Categories {
		ranks[category.ID] = rank
	}
	const basketCount = 3000
	var anonymousCount, lineCount, popularCount, couponCount float64
	for store := range chain.Stores {
		for _, sale := range chain.GenerateExactSales(store, cell.GetDay(testStart), basketCount) {
			anonymousCount += float64(1 - min(len(sale.Shopper), 1))
			for _, line := range sale.Lines {
				lineCount++
				if line.Category == CouponCategory {
					couponCount++
				} else if ranks[line.Category] < 100 {
					popularCount++
				}
			}
		}
	}
	for name, shares := range map[string][2]float64{
		"anonymous baskets": {anonymousCount / basketCount / 6, 0.4}, "coupons": {couponCount / lineCount, 0.0135},
		"lines of the first 100 categories": {popularCount / lineCount, 0.513},
	} {
		if math.Abs(shares[0]/shares[1]-1) > 0.08 {
			t.Errorf("the share of %s is %.4f, expected about %.4f", name, shares[0], shares[1])
		}
	}
}

func TestStockOutEndsTheSalesOfOneStore(t *testing.T) {
	chain, day := NewChain(Options{Profile: Grocery, StoreCount: 2, HasEqualStores: true}), cell.GetDay(testStart)
	noon := chain.Stores[0].GetDayStart(day).Add(12 * time.Hour)
	chain.DemandChanges = []DemandChange{{StoreID: chain.Stores[0].ID, Start: noon, End: noon.Add(12 * time.Hour)}}
	for store, isExpected := range []bool{false, true} {
		var lastSale time.Time
		for _, sale := range chain.GenerateSales(store, day) {
			for _, line := range sale.Lines {
				if line.Category == chain.Categories[0].ID {
					lastSale = sale.Time
				}
			}
		}
		if lastSale.IsZero() || lastSale.After(noon) != isExpected {
			t.Errorf("store %d last sold the category at %s, expected after noon: %t", store, lastSale, isExpected)
		}
	}
}
