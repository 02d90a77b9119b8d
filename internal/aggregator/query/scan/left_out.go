package scan

import (
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// AddLeftOutStores adds to leftOut the stores of input of which each comparison leaves out sales. dueBefore is the
// result of FindFirstDayNotDue.
func (p *Plan) AddLeftOutStores(leftOut *[2]model.LeftOutStores, input *ShardInput, dueBefore cell.Day) error {
	days := p.findDays([]ShardInput{*input})
	for index := 0; index < len(p.offsets) && days.First <= days.Last; index++ {
		comparison, err := input.getComparison(days, p.offsets[index])
		if err != nil {
			return err
		}
		p.addLeftOutOfShard(&leftOut[index], comparison, days, input.Stores, input.ReleasedThrough, dueBefore)
	}
	return nil
}

// addLeftOutOfShard adds those of stores of which comparison leaves out sales on days.
func (p *Plan) addLeftOutOfShard(
	leftOut *model.LeftOutStores, comparison *sums.Comparison, days cell.DayRange, stores *layout.ShardSelection,
	releasedThrough []int64, dueBefore cell.Day,
) {
	shard := &p.layout.Shards[stores.Code]
	// A day counts once its first hour is released or overdue.
	isDue := func(store int, day cell.Day) bool {
		lastHour := max(releasedThrough[store], p.Spec.OverdueThrough) - cell.SecondsPerHour
		return day <= p.layout.StoreLayouts[shard.Stores[store]].GetDay(lastHour)
	}
	var words [32]uint64 // That is enough for most shards.
	missing, unpaired := comparison.FindLeftOutStores(words[:], days, stores.All, dueBefore, isDue)
	shard.AddCodes(&leftOut.Uncompared, missing)
	shard.AddCodes(&leftOut.NotLikeForLike, unpaired)
}

// FindFirstDayNotDue returns the first day whose first hour is not yet overdue in every selected store.
func (p *Plan) FindFirstDayNotDue() cell.Day {
	lastDue := cell.MaxDay
	for _, calendar := range p.Selection.Calendars {
		day, _ := calendar.Rules.GetSlot(time.Unix(p.Spec.OverdueThrough-cell.SecondsPerHour, 0))
		lastDue = min(lastDue, day)
	}
	return lastDue + 1
}
