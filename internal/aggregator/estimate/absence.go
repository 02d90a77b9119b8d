package estimate

// This file decides whether the missing cells of a category are more than chance explains.

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strconv"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// journal/decisions/stock-outs.md has the measurements behind the first two.
const (
	// demandMargin scales the expected shoppers, since demand varies between days by more than chance.
	demandMargin = 0.9
	// maxChance is the probability of the missing cells, given normal demand, below which a category is listed.
	maxChance = 1e-4
	// maxFoldedFactor bounds one category's part of a folded sum, which may hide negative parts of half of itself.
	maxFoldedFactor = 1.5
)

// usualSales sums the cells of one store, category and hour of day over the earlier days.
type usualSales struct {
	category                     string
	cents, basketCount, dayCount int64
}

func (u usualSales) getMeanBaskets() float64 { return float64(u.basketCount) / float64(u.dayCount) }

// hourCells describes one local hour of the checked day.
type hourCells struct {
	// basketCounts has the checked categories that have a cell.
	basketCounts map[string]int64
	// otherCents is the hour's sales outside those cells.
	otherCents int64
}

// storeCells holds one store's hourly cells of the checked categories.
type storeCells struct {
	// usual holds the categories by hour of day.
	usual [cell.HoursPerDay][]usualSales
	// current holds, by label, the local hours in which a checked category has a cell.
	current map[string]*hourCells
}

// absence is the hours of one category since its last cell. It holds two upper bounds on their chance under normal
// demand: that the category was folded in each of them, and that its sales fit in their other sales.
type absence struct {
	model.StockOut
	// The first bound is the sum of the chances that the category was folded and is, or is not yet, qualified for a cell.
	qualifiedChance, unqualifiedChance float64
	// foldedShoppers is the expected count since restartQualification, which left initialChance.
	foldedShoppers, initialChance float64
	fitChance                     float64
}

func (a *absence) getChance() float64 { return min(a.qualifiedChance+a.unqualifiedChance, a.fitChance) }

// restartQualification assumes that the store has forgotten the category's first shoppers.
func (a *absence) restartQualification() {
	a.initialChance = a.qualifiedChance + a.unqualifiedChance
	a.qualifiedChance, a.unqualifiedChance, a.foldedShoppers = 0, a.initialChance, 0
}

// addFoldedHour adds an hour with meanShoppers. A category that is not qualified is folded whatever it sells, and is
// qualified once its folded hours have minShoppers.
func (a *absence) addFoldedHour(minShoppers int, meanShoppers float64) {
	a.foldedShoppers += meanShoppers
	stillUnqualified := a.initialChance * computeChanceBelow(minShoppers, a.foldedShoppers)
	a.qualifiedChance *= computeChanceBelow(minShoppers, meanShoppers)
	a.qualifiedChance += max(0, a.unqualifiedChance-stillUnqualified)
	a.unqualifiedChance = stillUnqualified
}

func parseHourOfDay(label string) int {
	hour, _ := strconv.Atoi(label[len(label)-2:]) // The engine has formatted it.
	return hour
}

// findStockOuts leaves StockOut.Store empty.
//
// If n categories have a cell in an hour, the one that is usually n-th had at least about minShoppers shoppers, and the
// others in proportion to their usual baskets. That holds whatever the hour's footfall and share of identified shoppers
// are. An hour without any cell, as after a gateway's restore, is no evidence, and may have reset the qualification.
func (c *storeCells) findStockOuts(minShoppers int) (stockOuts []model.StockOut) {
	absences, labels := map[string]*absence{}, slices.Sorted(maps.Keys(c.current))
	for index, label := range labels {
		hour := parseHourOfDay(label)
		isContinued := index+1 < len(labels) && parseHourOfDay(labels[index+1]) == (hour+1)%cell.HoursPerDay
		usual, current := c.usual[hour], c.current[label]
		slices.SortStableFunc(usual, func(a, b usualSales) int { return cmp.Compare(b.basketCount, a.basketCount) })
		thresholdBaskets, demand := findThresholdBaskets(usual, current), current.measureDemand(usual)
		reserveBaskets := int64(0)
		if !isContinued { // The store may hold back the smallest part of its latest hour.
			reserveBaskets = slices.Min(slices.Collect(maps.Values(current.basketCounts)))
		}
		for _, u := range usual {
			if _, hasCell := current.basketCounts[u.category]; hasCell || 2*u.dayCount <= usual[0].dayCount {
				continue // In the second case, it is usually folded in this hour.
			}
			a := cmp.Or(absences[u.category], &absence{unqualifiedChance: 1, initialChance: 1, fitChance: 1})
			a.Category, a.Since, absences[u.category] = u.category, cmp.Or(a.Since, label), a
			a.UsualSalesCents += u.cents / u.dayCount
			a.addFoldedHour(minShoppers, demandMargin*u.getMeanBaskets()/thresholdBaskets*float64(minShoppers))
			a.fitChance *= computeFitChance(u, demand, current.otherCents, reserveBaskets)
		}
		for category := range current.basketCounts {
			absences[category] = &absence{qualifiedChance: 1, fitChance: 1}
		}
		if !isContinued {
			for _, a := range absences {
				a.restartQualification()
			}
		}
	}
	for _, a := range absences {
		if a.getChance() < maxChance {
			stockOuts = append(stockOuts, a.StockOut)
		}
	}
	return stockOuts
}

// findThresholdBaskets returns the usual baskets of a category that just reached the privacy threshold in an hour whose
// cells are those of current. A category that is missing although it outranks most of those does not raise it. usual is
// in descending order of baskets.
func findThresholdBaskets(usual []usualSales, current *hourCells) float64 {
	var ranks []int
	for rank, u := range usual {
		if _, hasCell := current.basketCounts[u.category]; hasCell {
			ranks = append(ranks, rank)
		}
	}
	if len(ranks) == 0 {
		return math.MaxFloat64
	}
	missingCount := ranks[(len(ranks)-1)/2] - (len(ranks)-1)/2
	return usual[len(ranks)-1+missingCount].getMeanBaskets()
}

// measureDemand returns the baskets of the hour's cells as a fraction of their usual ones, and at most 1.
func (h *hourCells) measureDemand(usual []usualSales) float64 {
	var currentBaskets, usualBaskets float64
	for _, u := range usual {
		if count, hasCell := h.basketCounts[u.category]; hasCell {
			currentBaskets, usualBaskets = currentBaskets+float64(count), usualBaskets+u.getMeanBaskets()
		}
	}
	return min(1, currentBaskets/max(usualBaskets, 1))
}

// computeFitChance returns the probability that a category has so few baskets that otherCents and the reserve can hold
// them. It needs no shoppers, so it also decides where every other category is far above the privacy threshold.
func computeFitChance(u usualSales, demand float64, otherCents, reserveBaskets int64) float64 {
	maxBaskets := maxFoldedFactor*float64(otherCents)*float64(u.basketCount)/float64(u.cents) + float64(reserveBaskets)
	meanBaskets := demandMargin * demand * u.getMeanBaskets()
	if otherCents < 0 || u.cents <= 0 || maxBaskets >= meanBaskets {
		return 1
	}
	return computeChanceBelow(int(maxBaskets)+1, meanBaskets)
}

// computeChanceBelow returns the probability that a Poisson variate with mean is below limit.
func computeChanceBelow(limit int, mean float64) (chance float64) {
	for count, logTerm := 1, -mean; count <= limit; count++ {
		chance, logTerm = chance+math.Exp(logTerm), logTerm+math.Log(mean/float64(count))
	}
	return chance
}
