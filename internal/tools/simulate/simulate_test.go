package simulate

import (
	"math"
	"reflect"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

var testStart = time.Date(2027, 3, 8, 5, 0, 0, 0, time.UTC)

func TestChainHasUniqueCategoriesAndUnevenStores(t *testing.T) {
	chain := NewChain(Options{StoreCount: 100, BasketsPerDay: 1000})
	ids := map[string]bool{}
	for _, category := range chain.Categories {
		ids[category.ID] = true
	}
	if len(ids) != 500 {
		t.Errorf("got %d distinct category ids, expected 500", len(ids))
	}
	smallest, largest, sum := math.Inf(1), 0.0, 0.0
	for _, store := range chain.Stores {
		smallest, largest = min(smallest, store.BasketsPerDay), max(largest, store.BasketsPerDay)
		sum += store.BasketsPerDay
	}
	if math.Abs(sum-100_000) > 1 || largest < 5*smallest {
		t.Errorf("store sizes sum to %.0f and span %.0f to %.0f", sum, smallest, largest)
	}
}

func TestFeedIsIndependentOfReadSizes(t *testing.T) {
	options := Options{Seed: 3, StoreCount: 4, BasketsPerDay: 500}
	end := testStart.AddDate(0, 0, 10)
	expected := NewChain(options).NewFeed(2, testStart).ReadUntil(end)
	var actual []Transaction
	feed := NewChain(options).NewFeed(2, testStart)
	for instant := testStart; !instant.After(end); instant = instant.Add(time.Hour) {
		actual = append(actual, feed.ReadUntil(instant)...)
	}
	if len(expected) == 0 || !reflect.DeepEqual(actual, expected) {
		t.Errorf("hourly reads gave %d transactions that differ from the %d of one read", len(actual), len(expected))
	}
}

func TestFeedContainsEveryEventKindInCausalOrder(t *testing.T) {
	seen := map[string]Transaction{}
	counts := map[string]int{}
	feed := NewChain(Options{BasketsPerDay: 1000}).NewFeed(0, testStart)
	for _, transaction := range feed.ReadUntil(testStart.AddDate(0, 0, 45)) {
		original, hasOriginal := seen[transaction.OriginalID]
		if transaction.OriginalID != "" && !hasOriginal {
			t.Fatalf("%s precedes its original", transaction.ID)
		}
		_, isDuplicate := seen[transaction.ID]
		seen[transaction.ID] = transaction
		for kind, applies := range map[string]bool{
			"duplicate":       isDuplicate,
			"late upload":     !isDuplicate && transaction.UploadTime.After(transaction.Time),
			"anonymous sale":  transaction.Type == client.TypeSale && transaction.Shopper == "",
			"void":            transaction.Type == client.TypeVoid,
			"unlinked return": transaction.Type == client.TypeReturn && !hasOriginal,
			"linked return":   transaction.Type == client.TypeReturn && hasOriginal,
			"long return":     transaction.Type == client.TypeReturn && len(transaction.Lines) > 5,
			"expired return":  hasOriginal && transaction.Time.Sub(original.Time) > 30*24*time.Hour,
			"coupon":          len(transaction.Lines) > 1 && transaction.Lines[1].Units == 0,
			"voided line":     len(transaction.Lines) > 1 && transaction.Lines[1].Units < 0,
		} {
			counts[kind] += 0 // A kind that never occurs must be reported too.
			if applies {
				counts[kind]++
			}
		}
	}
	for kind, count := range counts {
		if count == 0 {
			t.Errorf("no %s in 45 days", kind)
		}
	}
}

// TestSmallCellSharesMatchReference compares the share of sales in (hour, category) cells of at least
// 10 identified shoppers with the reference figures for the source data.
func TestSmallCellSharesMatchReference(t *testing.T) {
	type key struct {
		hour     int
		category string
	}
	for basketCount, expectedShare := range map[int]float64{16700: 0.838, 3000: 0.382, 1000: 0.100} {
		shoppers, amounts := map[key]map[string]bool{}, map[key]int64{}
		chain := NewChain(Options{BasketsPerDay: basketCount})
		for _, sale := range chain.GenerateExactSales(0, cell.GetDay(testStart), basketCount) {
			for _, line := range sale.Lines {
				cellKey := key{sale.Time.Hour(), line.Category}
				amounts[cellKey] += line.AmountCents
				if shoppers[cellKey] == nil {
					shoppers[cellKey] = map[string]bool{}
				}
				shoppers[cellKey][sale.Shopper] = true
			}
		}
		var totalCents, largeCellCents int64
		for cellKey, amount := range amounts {
			delete(shoppers[cellKey], "")
			totalCents += amount
			if len(shoppers[cellKey]) >= 10 {
				largeCellCents += amount
			}
		}
		share := float64(largeCellCents) / float64(totalCents)
		t.Logf("%d baskets: %.3f of sales in cells of 10 shoppers", basketCount, share)
		if math.Abs(share-expectedShare) > 0.04 {
			t.Errorf("%d baskets: share %.3f, expected about %.3f", basketCount, share, expectedShare)
		}
	}
}

func BenchmarkGenerateSales(b *testing.B) {
	chain := NewChain(Options{BasketsPerDay: 16700})
	for b.Loop() {
		chain.GenerateExactSales(0, cell.GetDay(testStart), 16700)
	}
}
