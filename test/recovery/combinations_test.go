package recovery

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/gateway/pos"
	"github.com/storesum/storesum/internal/gateway/privacy/privacytest"
	"github.com/storesum/storesum/internal/wire"
	. "github.com/storesum/storesum/test/store/storetest"
)

var weekSeedCount = flag.Int("week-seed-count", 40, "-seed-count for the rank test of replayed weeks")

// A line's units are its cents times unitsPerCent, plus a power of 5 in one run of the history. The balanced base-5
// digits of a cell's units are then the coefficients of linesPerRun lines, which corrections take from -2 to 2. Units
// have the sign of cents, so every run makes the same decisions.
const (
	linesPerRun  = 13
	unitsPerCent = 1220703125 // 5^linesPerRun.
)

// replayedWeek is the last days of a week, in which most categories are near minShoppers a day. It has disk faults,
// lost versions, partial and whole replays, and late sales that a settle forces out.
type replayedWeek struct {
	random                *rand.Rand
	catalog               *chain.Catalog
	shopperCount          int
	steps                 []step
	sales                 []*Transaction
	hasFault, losesPushes bool
	// hasPartialReplays lets a replay omit sales.
	hasPartialReplays bool
	// lines, shoppers and baskets have one element for each line of sales.
	lines    []*pos.Item
	shoppers []basket.Shopper
	baskets  []int
}

func generateReplayedWeek(seed uint64) *replayedWeek {
	random := rand.New(rand.NewPCG(seed, 3))
	minShoppers := PickOne(random, 2, 3, 3)
	w := &replayedWeek{random: random, catalog: compileWeeklyCatalog(minShoppers, seed%2 == 1),
		shopperCount: minShoppers + 3 + random.IntN(6), hasPartialReplays: seed%4 == 0}
	firstDay := 3 + random.IntN(2)
	for day := firstDay; day <= 7; day++ {
		for hour := range 4 {
			now := time.Duration(day)*OneDay + time.Duration(9+hour)*time.Hour + 30*time.Minute
			saleCount := random.IntN(minShoppers + 4)
			if hour == 0 { // No release is forced by 24 idle hours, and the first day has a version.
				saleCount = max(saleCount, 1) + max(0, 2*minShoppers-len(w.sales))
			}
			w.addSales(now, now, saleCount)
			if day > firstDay || hour > 1 {
				w.addFaults(now + 40*time.Minute)
			}
		}
	}
	now := 7*OneDay + 14*time.Hour
	w.steps = append(w.steps, step{time: now, action: actionReplay, transactions: w.sales},
		step{time: now, action: actionCloseDays, days: NewDaySet(0, 6)})
	return w
}

func (w *replayedWeek) addSales(now, tillTime time.Duration, saleCount int) {
	firstIndex := len(w.sales)
	for range saleCount {
		sale := &Transaction{Key: fmt.Sprint("t", len(w.sales)), Type: pos.Sale, Time: tillTime}
		shopper := basket.Shopper(w.random.IntN(w.shopperCount + 1))
		if shopper != basket.Anonymous {
			sale.Shopper = fmt.Sprint("s", shopper)
		}
		sale.Lines = make([]pos.Item, 1+w.random.IntN(2))
		for index := range sale.Lines {
			category := fmt.Sprintf("d%dc%d", PickOne(w.random, 0, 0, 0, 1, 2), w.random.IntN(3))
			sale.Lines[index] = pos.Item{Category: category, AmountCents: 1 + w.random.Int64N(1500)}
			w.lines, w.shoppers = append(w.lines, &sale.Lines[index]), append(w.shoppers, shopper)
			w.baskets = append(w.baskets, len(w.sales))
		}
		w.sales = append(w.sales, sale)
	}
	w.steps = append(w.steps, step{time: now, action: actionUpload, transactions: w.sales[firstIndex:]})
}

func (w *replayedWeek) addFaults(now time.Duration) {
	addStep := func(added step) {
		added.time = now
		w.steps = append(w.steps, added)
	}
	switch w.random.IntN(16) {
	case 0, 1:
		addStep(step{action: PickOne(w.random, faultEmptyDisk, faultOldDisk)})
		w.hasFault, w.losesPushes = true, false
	case 2:
		addStep(step{action: actionLosePushes})
		w.losesPushes = true
	case 3, 4, 6:
		w.addSales(now, max(w.steps[0].time, now-time.Duration(w.random.IntN(72))*time.Hour), 1)
		if !w.losesPushes && w.random.IntN(4) > 0 { // findForcedRemainders needs the version before the settle.
			addStep(step{action: actionSettle})
		}
	case 5:
		addStep(step{action: actionTakeSnapshot})
	}
	if w.hasFault && w.random.IntN(3) == 0 {
		share := PickOne(w.random, 0.7, 0.95, 1)
		addStep(step{action: actionReplay, transactions: slices.DeleteFunc(slices.Clone(w.sales), func(*Transaction) bool {
			return w.hasPartialReplays && w.random.Float64() > share
		})})
		addStep(step{action: actionCloseDays, days: PickOne(w.random, 0, NewDaySet(0, GetDay(now)-1))})
	}
}

// tracedPush has the coefficient of each line in the sales of each cell.
type tracedPush struct {
	observedPush
	coefficients map[cell.Key][]int64
}

func (w *replayedWeek) tracePushes() (traced []tracedPush) {
	for firstIndex := 0; firstIndex < len(w.lines); firstIndex += linesPerRun {
		tagged, tag := w.lines[firstIndex:min(firstIndex+linesPerRun, len(w.lines))], int64(1)
		for _, line := range w.lines {
			line.Units = line.AmountCents * unitsPerCent
		}
		for _, line := range tagged {
			line.Units, tag = line.Units+tag, 5*tag
		}
		for pushIndex, push := range observeSteps(w.catalog, w.steps, 8*OneDay+7*time.Hour) {
			if firstIndex == 0 {
				traced = append(traced, tracedPush{push, map[cell.Key][]int64{}})
			}
			for _, c := range push.cells {
				coefficients, tags := traced[pushIndex].coefficients, c.Values[cell.Units]-c.Values[cell.SalesCents]*unitsPerCent
				for range tagged {
					digit := (tags%5+7)%5 - 2
					coefficients[c.Key], tags = append(coefficients[c.Key], digit), (tags-digit)/5
				}
			}
		}
	}
	for _, push := range traced { // The coefficients must explain every cent.
		for _, c := range push.cells {
			cents := c.Values[cell.SalesCents]
			for index, coefficient := range push.coefficients[c.Key] {
				cents -= coefficient * w.lines[index].AmountCents
			}
			if cents != 0 || len(push.coefficients[c.Key]) != len(w.lines) {
				RequireNoError(NewViolation("untraced_cell", "%s: %+v", FormatTime(push.time), c))
			}
		}
	}
	return traced
}

// findForcedRemainders returns what a forced release has added to each day cell, if that has under k shoppers.
func (w *replayedWeek) findForcedRemainders(previous, current tracedPush) map[cell.Key][]int64 {
	remainders := map[cell.Key][]int64{}
	for dayKey, coefficients := range current.coefficients {
		if dayKey != (cell.Key{Day: dayKey.Day, Slot: cell.NoSlot}) {
			continue
		}
		added, shoppers := slices.Clone(coefficients), map[basket.Shopper]bool{}
		for key, earlier := range previous.coefficients {
			_, isKept := current.coefficients[key]
			if key == dayKey || !isKept && key.Day == dayKey.Day && key.View == cell.ViewPartition {
				subtractVector(added, earlier)
			}
		}
		for index, coefficient := range added {
			if coefficient != 0 {
				shoppers[w.shoppers[index]] = true
			}
		}
		delete(shoppers, basket.Anonymous)
		if len(shoppers) < w.catalog.Privacy.MinShoppers {
			remainders[dayKey] = added
		}
	}
	return remainders
}

func subtractVector(target, subtrahend []int64) {
	for index, value := range subtrahend {
		target[index] -= value
	}
}

// checkCombinations requires k shoppers in each combination of the saved versions, apart from forced remainders.
//
// A lost version and its replay can differ by the total of one basket, whose shopper then protects no other. So with
// the lost versions, and whole replays, it only requires that no combination is a part of one shopper's baskets.
func (w *replayedWeek) checkCombinations(counters map[string]int) {
	var remainders []map[cell.Key][]int64
	var saved tracedPush
	savedSums, allSums := map[string][]int64{}, map[string][]int64{}
	for _, push := range w.tracePushes() {
		if push.isForced {
			remainders = append(remainders, w.findForcedRemainders(saved, push))
		}
		for key, coefficients := range push.coefficients {
			coefficients = slices.Clone(coefficients)
			for _, forced := range remainders {
				subtractVector(coefficients, forced[key])
			}
			allSums[fmt.Sprint(coefficients)] = coefficients
			if !push.isLost {
				savedSums[fmt.Sprint(coefficients)] = coefficients
			}
		}
		countCases(counters, saved, push)
		if !push.isLost {
			saved = push
		}
	}
	listSums := func(sums map[string][]int64) [][]int64 { return slices.Collect(maps.Values(sums)) }
	minShoppers := w.catalog.Privacy.MinShoppers
	if exposed, found := privacytest.FindExposedShoppers(listSums(savedSums), w.shoppers, minShoppers); found {
		RequireNoError(NewViolation("exposed_shoppers", "a combination of saved versions covers only %v", exposed))
	}
	if w.hasPartialReplays || minShoppers == 2 {
		return
	}
	if exposed, found := privacytest.FindSplitBaskets(listSums(allSums), w.shoppers, w.baskets, 2); found {
		RequireNoError(NewViolation("split_basket", "a combination with lost versions splits a basket of %v", exposed))
	}
}

// countCases sets the counter of each case that push has to 1.
func countCases(counters map[string]int, saved, push tracedPush) {
	for name, isPresent := range map[string]bool{
		"lost_version": push.isLost,
		"retraction":   slices.ContainsFunc(saved.cells, func(c cell.Cell) bool { return push.coefficients[c.Key] == nil }),
		"weekly_sums":  slices.ContainsFunc(push.cells, func(c cell.Cell) bool { return c.View.IsWeekly() }),
		"replayed_lost_line": slices.ContainsFunc(push.delta.Summary.Caveats, func(caveat *wire.Caveat) bool {
			return caveat.Kind == wire.Caveat_UNALLOCATED_REPLAY
		}),
	} {
		if isPresent {
			counters[name] = 1
		}
	}
	counters["all_cases"] = counters["retraction"] * counters["weekly_sums"] * counters["replayed_lost_line"]
}

// TestNoCombinationWithReplayedLinesExposesFewShoppers is the rank test over hourly, daily and weekly sums of a real
// gateway. Odd seeds have a lane.
func TestNoCombinationWithReplayedLinesExposesFewShoppers(t *testing.T) {
	var completeCount atomic.Int64
	RunSeeds(t, ListSeeds(*weekSeedCount), func(seed uint64) (map[string]int, error) {
		counters := map[string]int{}
		err := CatchFailure(func() { generateReplayedWeek(seed).checkCombinations(counters) })
		completeCount.Add(int64(counters["all_cases"]))
		return counters, err
	}, func(t *testing.T, seed uint64, err error) {
		if *traces {
			t.Log(generateReplayedWeek(seed).steps)
		}
		t.Errorf("seed %d: %v", seed, err)
	})
	if completeCount.Load() == 0 && *weekSeedCount >= 40 && !testing.Short() {
		t.Error("no history has weekly sums, a retraction and a replayed line together")
	}
}
