package gateway

import (
	"context"
	"time"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
)

// retryInterval is the longest that RunSchedule sleeps: a failed release or a clock change waits no longer.
const retryInterval = time.Minute

// Settle releases everything recorded so far and returns the version. That can disclose the total of one basket.
func (g *Gateway) Settle() (uint64, error) {
	return g.updateState(func(e *engine) error { return e.runRelease(privacy.RunOptions{IsSettle: true}) })
}

// SettleRemotely is Settle for a caller outside the store. It only closes the ended days, so it forces no release.
func (g *Gateway) SettleRemotely() (uint64, error) {
	return g.updateState(func(e *engine) error {
		return e.runRemoteRelease(privacy.RunOptions{ClosesEndedDays: true}, nil)
	})
}

// RunDueReleases runs the releases and deletions that have fallen due.
func (g *Gateway) RunDueReleases() error {
	_, err := g.updateState((*engine).releaseIfDue)
	return err
}

// RunSchedule calls RunDueReleases as hours close, until ctx is done.
func (g *Gateway) RunSchedule(ctx context.Context) {
	for {
		delay := retryInterval
		_ = g.readState(func(e *engine) error { // A failed recovery is retried below.
			if untilDue := e.buffer.GetNextRunTime().Sub(e.clock.readTime().now); untilDue > 0 {
				delay = min(delay, untilDue)
			}
			return nil
		})
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
			_ = g.RunDueReleases() // It logs a failure, and the next pass retries.
		}
	}
}

// SetManualClock advances the manual clock, runs the releases that fall due and returns the version.
func (g *Gateway) SetManualClock(now time.Time) (uint64, error) {
	return g.updateState(func(e *engine) error {
		switch {
		case g.clock.reader != nil:
			return refusal.New(refusal.Conflict, "the gateway was started without --manual-clock")
		case now.Before(g.clock.now):
			return refusal.New(refusal.Invalid, "time %s is before the clock, %s; a manual clock only advances",
				now.Format(time.RFC3339), g.clock.now.Format(time.RFC3339))
		}
		if now.After(g.clock.now) {
			e.limitLaneClaims(now)
		}
		g.clock.readTime() // A wait that has ended must not include this step.
		g.clock.now = now
		return e.runRelease(privacy.RunOptions{})
	})
}
