package privacy_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
)

// generateWeek returns the last days of a week, in which most categories are near k shoppers a day. It has settles,
// restores, and late sales that a settle forces out, also after the week's close.
func generateWeek(t *testing.T, random *rand.Rand, minShoppers int) *history {
	h := &history{catalog: compileCatalog(t, minShoppers, "UTC"), hasRestores: random.IntN(3) == 0}
	index, lastDay := chain.NewIndex(h.catalog), getJanuaryDay(10)
	shopperCount, dayCount := minShoppers+3+random.IntN(6), cell.Day(2+random.IntN(2))
	addSale := func(now, tillTime time.Time) {
		e := &event{now: now, transaction: basket.Transaction{Sequence: uint64(len(h.events) + 1), ReceivedAt: now}}
		e.transaction.Day, e.transaction.Slot = h.catalog.Stores[0].Calendar.GetSlot(tillTime)
		e.transaction.Shopper = basket.Shopper(random.IntN(shopperCount + 1)) // 0 is basket.Anonymous.
		for range 1 + random.IntN(2) {
			id := fmt.Sprintf("d%dc%d", pickValue(random, 0, 0, 1, 2), random.IntN(3))
			l := &rawLine{index: len(h.lines), owner: e, category: index.ResolveCategory(id), cents: 1 + random.Int64N(1e9)}
			h.lines, e.lines = append(h.lines, l), append(e.lines, l)
		}
		h.events = append(h.events, e)
	}
	addRun := func(now time.Time) {
		h.events = append(h.events, &event{kind: runEvent, now: now})
		if h.hasRestores && random.IntN(8) == 0 {
			h.events = append(h.events, &event{kind: pickValue(random, restoreEvent, rollbackEvent), now: now})
		}
		if random.IntN(12) == 0 {
			addSale(now, now.Add(-time.Duration(random.IntN(72))*time.Hour))
			h.events = append(h.events, &event{kind: settleEvent, now: now})
		}
	}
	for day := lastDay - dayCount + 1; day <= lastDay; day++ {
		for hour := range 4 {
			now := day.Time().Add(time.Duration(9+hour)*time.Hour + 30*time.Minute)
			for range max(random.IntN(minShoppers+3), 1-len(h.events)) {
				addSale(now, now)
			}
			addRun(now.Add(40 * time.Minute))
		}
	}
	for hour := range 6 {
		addRun((lastDay + 1).Time().Add(time.Duration(7+hour) * time.Hour))
	}
	return h
}

// TestNoCombinationWithWeeklySumsExposesFewShoppers is the rank test over hourly, daily and weekly sums together.
func TestNoCombinationWithWeeklySumsExposesFewShoppers(t *testing.T) {
	t.Parallel()
	historyCounts := map[string]int{}
	for seed := range uint64(8 * *historyCount) {
		random := rand.New(rand.NewPCG(seed, 2))
		h := generateWeek(t, random, pickValue(random, 2, 3, 3, 4))
		c := checkHistory(t, seed, h, map[string]int{})
		if c.caseCounts["weekly line"] > 0 {
			c.checkCombinations()
			for name := range c.caseCounts {
				historyCounts[name]++
			}
		}
	}
	for _, name := range []string{"weekly line", "retracted line", "restore", "weekly rest"} {
		t.Logf("%d histories with a weekly breakdown have the case %q", historyCounts[name], name)
		if historyCounts[name] < *historyCount/40 {
			t.Errorf("too few histories with a weekly breakdown have the case %q", name)
		}
	}
}

// checkWeeklyViews requires that the weekly cells hold whole daily rests of department, and that the upper bound which
// they give each category has all of its lines.
func (c *checker) checkWeeklyViews(v *version) {
	keys := c.current
	c.require(len(keys.weeklyIn) == len(keys.weeklyOut), "the weekly views hold different lines")
	// possibleCents holds, by the key of a ViewWeeklyOut cell, the sales that a query adds to the category's bound.
	possibleCents, foldedCents := map[cell.Key]int64{}, map[cell.Key]int64{}
	hasNegativeLine := false
	for l, column := range keys.weeklyIn {
		row, out := keys.in[l], keys.weeklyOut[l]
		c.require(cell.GetWeek(column.Day).Contains(row.Day) && out.Day == column.Day && out.Product == row.Product &&
			(column.Product == l.category || column.Product == row.Product),
			"line %d moves from %+v to %+v", l.index, row, column)
		for _, other := range v.cells[row].sales {
			c.require(keys.weeklyOut[other] == out, "the weekly breakdown has only a part of %+v", row)
		}
		for _, out.Product = range c.catalog.Products[row.Product].Members {
			if v.cells[cell.Key{Day: row.Day, Slot: cell.NoSlot, View: row.View, Product: out.Product}] != nil {
				possibleCents[out] -= l.cents
			}
			if column.Product == row.Product {
				possibleCents[out] += l.cents
			}
			if column.Product == row.Product && out.Product == l.category {
				foldedCents[out] += l.cents
			}
		}
		hasNegativeLine = hasNegativeLine || l.cents < 0
		c.countCase("weekly line", true)
		c.countCase("weekly rest", column.Product == row.Product)
	}
	for key, cents := range possibleCents {
		if traced := v.cells[key]; traced != nil {
			cents -= traced.basketCount
		}
		c.require(hasNegativeLine || cents >= foldedCents[key], "%+v allows %d of %d cents", key, cents, foldedCents[key])
		key.View = cell.ViewWeeklyIn
		c.require(v.cells[key] == nil || cents == 0 || c.hasRestores || c.caseCounts["disclosed remainder"] > 0,
			"%+v leaves %d cents possible, expected 0", key, cents)
	}
}

// The weekly table is safe by itself, as are the daily ones. But the two rows of 10:00 minus a weekly column of d0c0
// would be the d0c1 of two shoppers.
func TestWeeklyTableIsCertifiedWithTheHourlyRows(t *testing.T) {
	s := newTestStore(t)
	for _, day := range []int{7, 8} {
		s.addSales(9, fmt.Sprint(day, " 10:30"), "d0c0")
		s.addSales(1, fmt.Sprint(day, " 10:30"), "d0c1")
		for hour := 11; hour < 15; hour++ {
			s.addSales(2, fmt.Sprint(day, " ", hour, ":30"), "d0c1")
			s.addSales(2, fmt.Sprint(day, " ", hour, ":30"), "d0c2")
			s.addSales(9, fmt.Sprint(day, " ", hour, ":30"), "d1c0")
		}
		s.advanceClock(fmt.Sprint(day+1, " 00:00"))
	}
	s.advanceClock("14 00:00")
	s.expectCells(cell.ViewBreakdownIn, "7 d0 sales=2600", "7 d1c0 sales=3600", "8 d0 sales=2600", "8 d1c0 sales=3600")
	for _, c := range s.released[getJanuaryDay(4)] {
		if s.catalog.Products[c.Product].ID == "d0c0" {
			t.Errorf("the weekly breakdown has the cell %s", s.formatCell(c))
		}
	}
}
