package estimate

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
)

const minShoppers, basketCents, firstHour = 10, 200, 8

// foldDay releases a day as a store does. baskets is indexed by hour from firstHour, and by category. Each basket has
// one category and its own shopper. The last hour lacks its smallest cell if hasReserve is set.
func foldDay(baskets [][]int64, hasReserve bool) map[string]*hourCells {
	hours, foldedCounts := map[string]*hourCells{}, make([]int64, len(baskets[0]))
	for index, counts := range baskets {
		hour, smallest := &hourCells{basketCounts: map[string]int64{}}, ""
		for category, count := range counts {
			if id := fmt.Sprint("c", category); count >= minShoppers && foldedCounts[category] >= minShoppers {
				hour.basketCounts[id] = count
				if smallest == "" || count < hour.basketCounts[smallest] {
					smallest = id
				}
			} else {
				foldedCounts[category] += count
				hour.otherCents += count * basketCents
			}
		}
		if hasReserve && index == len(baskets)-1 {
			delete(hour.basketCounts, smallest)
		}
		if len(hour.basketCounts) > 0 {
			hours[fmt.Sprintf("2027-01-07T%02d", firstHour+index)] = hour
		}
	}
	return hours
}

// listMissing returns the stock-outs of today, after 7 days from drawUsualDay.
func listMissing(drawUsualDay func() [][]int64, today [][]int64, hasReserve bool) (categories []string) {
	cells := &storeCells{current: foldDay(today, hasReserve)}
	for range 7 {
		for label, hour := range foldDay(drawUsualDay(), false) {
			usual := &cells.usual[parseHourOfDay(label)]
			for id, count := range hour.basketCounts {
				index := slices.IndexFunc(*usual, func(u usualSales) bool { return u.category == id })
				if index < 0 {
					index, *usual = len(*usual), append(*usual, usualSales{category: id})
				}
				u := &(*usual)[index]
				u.cents, u.basketCount, u.dayCount = u.cents+count*basketCents, u.basketCount+count, u.dayCount+1
			}
		}
	}
	for _, found := range cells.findStockOuts(minShoppers) {
		categories = append(categories, found.Category)
	}
	return categories
}

func TestUnqualifiedCategoryIsNoStockOut(t *testing.T) {
	usual := [][]int64{{4, 20, 11}, {4, 20, 11}, {4, 20, 11}, {60, 20, 11}, {60, 20, 11}}
	for expected, today := range map[string][][]int64{
		"[]":   {{4, 20, 11}, {4, 20, 11}, {1, 20, 11}, {60, 20, 11}},
		"[c0]": {{4, 20, 11}, {4, 20, 11}, {4, 20, 11}, {0, 20, 11}, {0, 20, 11}},
	} {
		if actual := listMissing(func() [][]int64 { return usual }, today, false); fmt.Sprint(actual) != expected {
			t.Errorf("the baskets %v give %v, expected %s", today, actual, expected)
		}
	}
}

func TestStockOutIsListedWhereNothingIsFolded(t *testing.T) {
	stocked, outOfStock := []int64{70, 65, 60, 55, 50}, []int64{70, 65, 0, 55, 50}
	usual := slices.Repeat([][]int64{stocked}, 5)
	for expected, today := range map[string][][]int64{
		"[]": usual, "[c2]": {stocked, stocked, stocked, outOfStock, outOfStock},
	} {
		if actual := listMissing(func() [][]int64 { return usual }, today, true); fmt.Sprint(actual) != expected {
			t.Errorf("the baskets %v give %v, expected %s", today, actual, expected)
		}
	}
}

// Each store has categories of any size, and some of them sell little before their own opening hour.
func TestSellingCategoriesAreNotListed(t *testing.T) {
	const storeCount, maxListedCount = 1000, 2
	random, listedCount := rand.New(rand.NewPCG(1, 2)), 0
	for range storeCount {
		means, openingIndexes := make([]float64, 3+random.IntN(8)), map[int]int{}
		minMean := 50 * random.Float64()
		for category := range means {
			means[category], openingIndexes[category] = minMean+40*random.Float64(), random.IntN(8)-4
		}
		drawDay := func() (baskets [][]int64) {
			for index := range 6 {
				counts := make([]int64, len(means))
				for category, mean := range means {
					if index < openingIndexes[category] {
						mean = 12 / float64(openingIndexes[category])
					}
					for elapsed := random.ExpFloat64(); elapsed < mean; elapsed += random.ExpFloat64() {
						counts[category]++
					}
				}
				baskets = append(baskets, counts)
			}
			return baskets
		}
		listedCount += len(listMissing(drawDay, drawDay()[:2+random.IntN(5)], random.IntN(2) == 0))
	}
	if listedCount > maxListedCount {
		t.Errorf("%d categories of %d stores are listed, expected at most %d", listedCount, storeCount, maxListedCount)
	}
}
