package checker

import (
	"testing"
	"time"
)

func TestRemainderEndsAtTheFirstDayWithEnoughBuyersAtTheSettle(t *testing.T) {
	newRequest := func(sentSeconds, footfall int64) *lineGroup {
		return &lineGroup{
			batch: &batch{SentAt: time.Unix(sentSeconds, 0)}, totals: measures{Footfall: footfall}, shoppers: 1<<footfall - 1,
		}
	}
	// Day 1 gets enough buyers from its second request, before or after day 2 has begun.
	for sentSeconds, expectedFootfall := range map[int64]int64{2: 5, 4: 5 + 3, 9: 5 + 3} {
		model := storeModel{groupsByDay: map[int]lineSet{
			1: {newRequest(1, 5), newRequest(sentSeconds, 14)},
			2: {newRequest(3, 3), newRequest(5, 24)},
			3: {newRequest(6, 2)},
		}}
		if footfall := model.findMaxRemainder(0).Footfall; footfall != expectedFootfall {
			t.Errorf("with that request at %d s, the remainder has footfall %d, expected %d",
				sentSeconds, footfall, expectedFootfall)
		}
	}
}
