package gateway

// While two clocks disagree, neither is known to be wrong. So the gaps that depend on them are judged again when an
// aggregator's clock agrees with the wall clock.

import (
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/wire"
)

// listEarlyDays makes gaps of the days that were released ahead of the last agreed time plus the elapsed time. Only an
// operator's confirmation allows that, which is right after a suspension and wrong after a jump.
func (e *engine) listEarlyDays() {
	agreed, gaps := e.clock.agreed, &e.builder.gaps[wire.Gap_WRONG_CLOCK]
	if agreed.IsZero() || e.builder.releasedThrough <= agreed.Add(maxClockLead).Unix() {
		return
	}
	days := daySet{{First: e.getDay(agreed.Unix()), Last: e.getDay(e.builder.releasedThrough - 1)}}
	e.clock.earlyDays.addAll(days.subtract(*gaps))
	gaps.addAll(days)
}

// noteDisputedStart follows an adoption, whose gap ends on the day of this process's start.
func (e *engine) noteDisputedStart() {
	if !e.clock.readTime().isConfirmed() {
		e.disputedStartDay = e.getDay(e.clock.getStartTime().Unix())
	}
}

// correctClockGaps follows the agreement of an aggregator's clock with the wall clock. After a failure, the next
// agreement repeats it.
func (g *Gateway) correctClockGaps() {
	_, err := g.updateState(func(e *engine) error {
		e.clock.readTime() // If the trusted time steps back, the early days were wrong.
		if len(e.clock.earlyDays) == 0 && e.disputedStartDay == 0 {
			return nil
		}
		e.builder.gaps[wire.Gap_WRONG_CLOCK].removeAll(e.clock.earlyDays)
		if last := e.getDay(e.clock.getStartTime().Unix()); e.disputedStartDay != 0 && last > e.disputedStartDay {
			days := daySet{{First: e.disputedStartDay + 1, Last: last}}
			if err := e.listPossiblyLostDays(days, "the clock was slow when this gateway replaced another"); err != nil {
				return err
			}
		}
		return e.runRelease(privacy.RunOptions{})
	})
	if err == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.clock.earlyDays, g.disputedStartDay = nil, 0
	}
}
