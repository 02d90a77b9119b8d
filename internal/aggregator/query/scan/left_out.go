package scan

import (
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
)

// AddLeftOutStores adds to leftOut the stores of input of which each comparison leaves out sales. released holds, by
// store index, the Unix time up to which each has released.
func (p *Plan) AddLeftOutStores(leftOut *[2]model.LeftOutStores, input *ShardInput, released []int64) error {
	codes := p.layout.Shards[input.Stores.Code].Stores
	// A day counts once its first hour is released or overdue.
	isDue := func(store int, day cell.Day) bool {
		lastHour := max(released[store], p.Spec.OverdueThrough) - cell.SecondsPerHour
		return day <= p.layout.StoreLayouts[codes[store]].GetDay(lastHour)
	}
	const maxZoneDays = 3 // A day that is this far before the UTC date has begun under any calendar.
	dueBefore := cell.Day((p.Spec.OverdueThrough-cell.SecondsPerHour)/cell.SecondsPerDay) - maxZoneDays + 1
	days := p.findDays([]ShardInput{*input})
	for index := 0; index < len(p.offsets) && days.First <= days.Last; index++ {
		comparison, err := input.getComparison(days, p.offsets[index])
		if err != nil {
			return err
		}
		missing, unpaired := comparison.FindLeftOutStores(days, input.Stores.All, dueBefore, isDue)
		for store := range missing.IterateStores {
			leftOut[index].Uncompared.Add(codes[store])
		}
		for store := range unpaired.IterateStores {
			leftOut[index].NotLikeForLike.Add(codes[store])
		}
	}
	return nil
}
