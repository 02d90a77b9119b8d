package scan

import (
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
)

// AddLeftOutStores adds to leftOut the stores of input of which each comparison leaves out sales. dueBefore is the
// result of FindFirstDayNotDue.
func (p *Plan) AddLeftOutStores(leftOut *[2]model.LeftOutStores, input *ShardInput, dueBefore cell.Day) error {
	shard := &p.layout.Shards[input.Stores.Code]
	isDue := p.newDueTest(shard, input.ReleasedThrough)
	days := p.findDays([]ShardInput{*input})
	for index := 0; index < len(p.offsets) && days.First <= days.Last; index++ {
		comparison, err := input.getComparison(days, p.offsets[index])
		if err != nil {
			return err
		}
		var words [32]uint64 // That is enough for most shards.
		missing, unpaired := comparison.FindLeftOutStores(words[:], days, input.Stores.All, dueBefore, isDue)
		shard.AddCodes(&leftOut[index].Uncompared, missing)
		shard.AddCodes(&leftOut[index].NotLikeForLike, unpaired)
	}
	return nil
}

// newDueTest returns a function that reports whether the first hour of a store's day is released or overdue.
func (p *Plan) newDueTest(shard *layout.Shard, releasedThrough []int64) func(store int, day cell.Day) bool {
	return func(store int, day cell.Day) bool {
		lastHour := max(releasedThrough[store], p.Spec.OverdueThrough) - cell.SecondsPerHour
		return day <= p.layout.StoreLayouts[shard.Stores[store]].GetDay(lastHour)
	}
}

// FindFirstDayNotDue returns the first day whose first hour is not yet overdue in every selected store.
func (p *Plan) FindFirstDayNotDue() cell.Day { return p.findFirstDayNotDue(p.Selection) }

func (p *Plan) findFirstDayNotDue(stores *layout.Selection) cell.Day {
	lastDue := cell.MaxDay
	for _, calendar := range stores.Calendars {
		day, _ := calendar.Rules.GetSlot(time.Unix(p.Spec.OverdueThrough-cell.SecondsPerHour, 0))
		lastDue = min(lastDue, day)
	}
	return lastDue + 1
}
