package uplink

// A claim can make the gateway adopt the central state, which dates a loss by the clock. If the aggregator's clock
// disagrees with the gateway's, either can be wrong, so a third one decides.

import (
	"errors"
	"time"
)

// maxOffsetDifference is the largest difference between two aggregators' clocks that counts as agreement.
const maxOffsetDifference = 10 * time.Minute

var errClockDisputed = errors.New("the aggregator's clock disagrees with this store's; comparing another aggregator's")

// clockOffsets has, by aggregator id, how far each disputed clock was ahead of the local one.
type clockOffsets map[string]time.Duration

// addOffset reports whether the clock of aggregatorID may be used: an earlier one agrees with it, or it is that earlier
// one, so the others have been tried.
func (o clockOffsets) addOffset(aggregatorID string, offset time.Duration) (isUsable bool) {
	_, isUsable = o[aggregatorID]
	for _, other := range o {
		isUsable = isUsable || (offset-other).Abs() <= maxOffsetDifference
	}
	o[aggregatorID] = offset
	return isUsable
}

// checkCentralTime returns errClockDisputed if the gateway must try another aggregator before it claims an epoch.
func (c *connection) checkCentralTime(central time.Time) error {
	if c.protocol.epoch != 0 {
		clear(c.disputedClocks)
		return nil
	}
	if c.hasHelloResponse || c.config.IsClockDisputed == nil || !c.config.IsClockDisputed(central) ||
		c.disputedClocks.addOffset(c.aggregatorID, time.Until(central)) {
		return nil
	}
	return errClockDisputed
}
