package gateway

// While two clocks disagree, neither is known to be wrong. So the gaps that depend on them are judged again when an
// aggregator's clock agrees with the wall clock.

import (
	"github.com/storesum/storesum/internal/cell"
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

// disputedLoss describes an adoption under clocks that disagreed, until an aggregator's agrees with the wall clock.
type disputedLoss struct {
	// LastDay ends the adoption's gap. It is that of the process's start by the latest clock.
	LastDay cell.Day `json:"last_day"`
	// AdoptedThrough is the latest time that the adopted versions have reached, in Unix seconds.
	AdoptedThrough int64 `json:"adopted_through,omitempty"`
}

// noteDisputedStart precedes the adoption of central, whose gap ends on the day of this process's start.
func (e *engine) noteDisputedStart(central *wire.Summary) {
	if disputed := &e.state.DisputedLoss; !e.clock.readTime().isConfirmed() || disputed.LastDay != 0 {
		disputed.LastDay = max(disputed.LastDay, e.getDay(e.clock.getStartTime().Unix()))
		disputed.AdoptedThrough = max(disputed.AdoptedThrough, central.ReleasedThrough, central.RecordedThrough,
			central.AnnouncedThrough)
	}
}

// correctClockGaps follows the agreement of an aggregator's clock with the wall clock. After a failure, the next
// agreement repeats it.
func (g *Gateway) correctClockGaps() {
	_, err := g.updateState(func(e *engine) error {
		e.clock.readTime() // If the trusted time steps back, the early days were wrong.
		if len(e.clock.earlyDays) == 0 && e.state.DisputedLoss.LastDay == 0 {
			return nil
		}
		e.builder.gaps[wire.Gap_WRONG_CLOCK].removeAll(e.clock.earlyDays)
		if err := e.correctDisputedLoss(); err != nil {
			return err
		}
		return e.runRelease(privacy.RunOptions{})
	})
	if err == nil {
		g.mutex.Lock()
		defer g.mutex.Unlock()
		g.clock.earlyDays = nil
	}
}

// correctDisputedLoss makes the gap of a disputed adoption reach this process's start, which is no earlier than the
// loss. It takes back the doubts about the days that have yet to begin, even by the lost gateway's clock.
func (e *engine) correctDisputedLoss() error {
	disputed, current := e.state.DisputedLoss, &e.state.Recovery
	if disputed.LastDay == 0 {
		return nil
	}
	e.state.DisputedLoss, e.needsCheckpoint = disputedLoss{}, true
	if last := e.getDay(e.clock.getStartTime().Unix()); last > disputed.LastDay {
		days := daySet{{First: disputed.LastDay + 1, Last: last}}
		return e.listPossiblyLostDays(days, "the clock was slow when this gateway replaced another")
	}
	through := max(e.clock.now.Add(clockTolerance).Unix(), disputed.AdoptedThrough, current.Horizon)
	if firstDay := e.getDay(through) + 1; firstDay <= disputed.LastDay {
		e.builder.gaps[wire.Gap_GATEWAY_REPLACED].remove(firstDay, disputed.LastDay)
		current.Quarantine.Days.remove(firstDay, disputed.LastDay)
		current.Quarantine.Before = min(current.Quarantine.Before, through+1)
		current.ForgetEmptyDays(firstDay)
		e.state.Lanes.LossTime = min(e.state.Lanes.LossTime, through)
	}
	return nil
}
