package coverage

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

func TestTimelineHasExactlyTheDaysOfItsRanges(t *testing.T) {
	const storeCount, dayCount = 70, 30
	random := rand.New(rand.NewPCG(1, 1))
	drawDay := func() cell.Day { return cell.Day(random.IntN(dayCount)) }
	for range 300 {
		ranges := make([]storeRange, random.IntN(100))
		for index := range ranges { // Some are inverted, and some extend past the calendar.
			ranges[index] = storeRange{storeIndex: random.Int32N(storeCount), first: drawDay() - 2, last: drawDay() - 2}
			if random.IntN(20) == 0 {
				ranges[index].last = 1<<31 - 1
			}
		}
		set, first := newTimeline(ranges), drawDay()
		days, stores := cell.DayRange{First: first, Last: first + drawDay()}, make(sums.Bitmap, 2)
		set.addStores(stores, days)
		for store := range storeCount {
			listed := set.listDays(store, []cell.DayRange{days})
			if stores.Contains(store) != (len(listed) > 0) {
				t.Fatalf("addStores disagrees with listDays %v for store %d in %v", listed, store, days)
			}
			for day := days.First - 1; day <= days.Last+1; day++ {
				isExpected := days.Contains(day) && slices.ContainsFunc(ranges, func(r storeRange) bool {
					return int(r.storeIndex) == store && r.first <= day && day <= r.last
				})
				if slices.ContainsFunc(listed, func(r cell.DayRange) bool { return r.Contains(day) }) != isExpected {
					t.Fatalf("listDays of store %d is %v, which is wrong on day %d; ranges: %v", store, listed, day, ranges)
				}
			}
		}
	}
}
