package uplink

import (
	"testing"
	"time"
)

func TestDisputedClockNeedsASecondOneOrASecondRound(t *testing.T) {
	offsets := clockOffsets{}
	for _, step := range []struct {
		aggregatorID string
		offset       time.Duration
		isUsable     bool
	}{
		{"agg-0", 12 * time.Hour, false}, {"agg-1", -time.Hour, false}, {"agg-2", -time.Hour + time.Second, true},
		{"agg-0", 12 * time.Hour, true},
	} {
		if actual := offsets.addOffset(step.aggregatorID, step.offset); actual != step.isUsable {
			t.Errorf("step %+v gives %t", step, actual)
		}
	}
}
