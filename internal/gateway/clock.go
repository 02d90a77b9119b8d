package gateway

import (
	"cmp"
	"slices"
	"time"

	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/refusal"
)

const (
	// clockTolerance is the largest difference between two clocks that still counts as agreement.
	clockTolerance = 10 * time.Minute
	// maxClockLead is how far past trustedClock.agreed a store can release before its clock counts as wrong.
	maxClockLead = 2 * time.Hour
	// minDowntime is the shortest step of the clock that counts as a time in which the gateway was not running.
	minDowntime = time.Minute
	// jumpRetention is how long past the saved time a jump is kept, by which commits have long marked its days.
	jumpRetention = 24 * time.Hour
)

// ClockReader returns the wall clock, which may jump, and the time elapsed since any fixed instant, which may not.
type ClockReader func() (wall time.Time, elapsed time.Duration)

// NewSystemClock returns the ClockReader of the operating system.
func NewSystemClock() ClockReader {
	start := time.Now()
	return func() (time.Time, time.Duration) {
		now := time.Now()
		return now.Round(0), now.Sub(start)
	}
}

// trustedClock follows the wall clock while it agrees with elapsed time, and elapsed time after a jump, until the jump
// is confirmed or undone. Without a reader it is a manual clock.
type trustedClock struct {
	reader ClockReader
	now    time.Time
	// central follows the last aggregator's clock that was observed, while the wall clock disagrees with it.
	central time.Time
	// agreed follows elapsed time from the last observation at which an aggregator's clock agreed with the wall clock.
	// One wrong aggregator cannot set it. It is zero before that, and with a manual clock.
	agreed time.Time
	// downtimes has, ascending, the intervals that now has skipped. They extend late windows.
	downtimes []privacy.Downtime
	// jumps has the intervals that the wall clock has skipped ahead of now, as in a suspension. They mark days.
	jumps []privacy.Downtime
	// refutedJumps are those after which an aggregator's clock has agreed with now. They mark no further day, unless
	// the wall clock is confirmed after all.
	refutedJumps []privacy.Downtime
	// wall is the last reading of the wall clock.
	wall time.Time
	// restart runs from the previous process's last saved time to this one's start, however short that is. Its end is an
	// estimate until isRestartMeasured, which needs a second clock: a machine can boot with the time of its last stop.
	// It is zero after a first start, or if a manual clock has not moved.
	restart               privacy.Downtime
	isRestartMeasured     bool
	elapsed, startElapsed time.Duration
	manualStart           time.Time
	isStarted             bool
	// startLead is how far the wall clock was ahead of now at the start: a long downtime, or an error.
	startLead time.Duration
	// earlyDays are the wrong_clock gaps that this process has listed since now last stepped back.
	earlyDays daySet
	// standby may be nil. waitCount is its count at the last reading, and waitStart is zero unless that was odd.
	standby   Standby
	waitCount uint64
	waitStart time.Time
}

// clockReading has the trusted time, the wall clock, and the aggregators' time as far as it is known.
type clockReading struct{ now, wall, central time.Time }

func (r clockReading) isConfirmed() bool { return r.now.Equal(r.wall) && r.now.Equal(r.central) }

func (r clockReading) getEarliest() time.Time {
	return minTime(r.now, minTime(r.wall, r.central))
}

func (r clockReading) getLatest() time.Time {
	return maxTime(r.now, maxTime(r.wall, r.central))
}

func doClocksAgree(a, b time.Time) bool { return a.Sub(b).Abs() <= clockTolerance }

// startFromSaved sets the clock of a new process. saved is the last trusted time on disk, or zero. It is saved every
// hour, so a wall clock up to an hour after it is what a short restart looks like.
func (c *trustedClock) startFromSaved(saved time.Time, downtimes []privacy.Downtime) {
	if c.isStarted { // The engine is recovering from a failed commit.
		return
	}
	start := c.now
	c.isStarted, c.now, c.downtimes = true, saved, slices.Clone(downtimes)
	if c.reader == nil {
		if start.After(saved) {
			c.stepTo(start)
			c.beginRestart(saved)
		}
		c.manualStart = c.now
		return
	}
	wall, elapsed := c.reader()
	c.wall, c.elapsed, c.startElapsed = wall, elapsed, elapsed
	if downtime := wall.Sub(saved); saved.IsZero() || downtime >= 0 && downtime <= time.Hour+clockTolerance {
		c.stepTo(wall)
	}
	c.startLead = max(wall.Sub(c.now), 0)
	c.beginRestart(saved)
}

func (c *trustedClock) beginRestart(saved time.Time) {
	if !saved.IsZero() {
		c.restart = privacy.Downtime{Start: saved.Unix(), End: c.now.Unix()}
	}
}

// measureRestart moves the end of restart toward the start time that wall implies. It stops at the trusted time, so
// that it covers each day before its release, and a wrong wall clock marks no future day.
func (c *trustedClock) measureRestart(wall time.Time) {
	if c.restart.Start != 0 && !c.isRestartMeasured {
		c.restart.End = max(c.restart.End, minTime(c.now, wall.Add(c.startElapsed-c.elapsed)).Unix())
	}
}

// recordJump notes a forward step of the wall clock when it is first seen, since its confirmation can come days later.
// runningTime has elapsed since the last reading, at any point of which the step may have been.
func (c *trustedClock) recordJump(wall time.Time, runningTime time.Duration) {
	previous := maxTime(c.now, c.wall)
	if wall.Sub(previous)-runningTime >= minDowntime {
		c.jumps = append(c.jumps, privacy.Downtime{Start: previous.Unix(), End: wall.Unix()})
	}
	end := maxTime(c.now.Add(runningTime), wall).Unix() // A jump that is undone has skipped no later time.
	for index := range c.jumps {
		c.jumps[index].End = min(c.jumps[index].End, end)
	}
	c.jumps = slices.DeleteFunc(c.jumps, func(jump privacy.Downtime) bool { return jump.End < jump.Start })
	c.wall = wall
}

// refuteJumps ends the jumps at the trusted time, since no time was skipped if an aggregator's clock agrees with that.
func (c *trustedClock) refuteJumps() {
	for index, jump := range c.jumps {
		if jump.End > c.now.Unix() {
			c.refutedJumps = append(c.refutedJumps, jump)
			c.jumps[index].End = c.now.Unix()
		}
	}
}

// listDowntimes returns the restart and the jumps, which may overlap, up to the trusted time. saved is the last trusted
// time on disk.
func (c *trustedClock) listDowntimes(saved time.Time) (downtimes []privacy.Downtime) {
	c.jumps = slices.DeleteFunc(c.jumps, func(jump privacy.Downtime) bool {
		return jump.End < saved.Add(-jumpRetention).Unix()
	})
	for _, jump := range c.jumps {
		jump.End = min(jump.End, c.now.Unix())
		if jump.Start <= jump.End {
			downtimes = append(downtimes, jump)
		}
	}
	if c.restart.Start != 0 {
		downtimes = append(downtimes, c.restart)
	}
	return downtimes
}

// discardDowntimesBefore follows the adoption of a version that another gateway released through unixTime. The tills
// could reach that gateway, so this one's earlier downtime must keep no day open.
func (c *trustedClock) discardDowntimesBefore(unixTime int64) {
	c.downtimes = slices.DeleteFunc(c.downtimes, func(d privacy.Downtime) bool { return d.End <= unixTime })
	if len(c.downtimes) > 0 {
		c.downtimes[0].Start = max(c.downtimes[0].Start, unixTime)
	}
}

// stepTo sets the trusted time without any running time having passed.
func (c *trustedClock) stepTo(instant time.Time) {
	c.downtimes = slices.DeleteFunc(c.downtimes, func(d privacy.Downtime) bool { return d.Start >= instant.Unix() })
	if last := len(c.downtimes) - 1; last >= 0 {
		c.downtimes[last].End = min(c.downtimes[last].End, instant.Unix())
	}
	if !c.now.IsZero() && instant.Sub(c.now) >= minDowntime {
		c.downtimes = append(c.downtimes, privacy.Downtime{Start: c.now.Unix(), End: instant.Unix()})
	}
	if c.now.Sub(instant) > clockTolerance {
		c.earlyDays = nil
	}
	c.now = instant
}

func (c *trustedClock) readTime() clockReading {
	defer c.recordWait(c.now)
	if c.reader == nil {
		return clockReading{c.now, c.now, c.now}
	}
	wall, elapsed := c.reader()
	c.recordJump(wall, elapsed-c.elapsed)
	c.now = c.now.Add(elapsed - c.elapsed)
	if !c.central.IsZero() {
		c.central = c.central.Add(elapsed - c.elapsed)
	}
	if !c.agreed.IsZero() {
		c.agreed = c.agreed.Add(elapsed - c.elapsed)
	}
	c.elapsed = elapsed
	if doClocksAgree(c.now, wall) {
		c.refutedJumps = nil
	}
	isConfirmed := doClocksAgree(c.central, wall)
	if isConfirmed {
		c.jumps, c.refutedJumps = append(c.jumps, c.refutedJumps...), nil
		c.central = time.Time{}
		c.stepTo(wall)
	} else if doClocksAgree(c.now, wall) {
		c.stepTo(wall)
	}
	c.measureRestart(wall)
	c.isRestartMeasured = c.isRestartMeasured || isConfirmed
	return clockReading{c.now, wall, cmp.Or(c.central, c.now)}
}

// getStartTime returns when this process started, by the later of the trusted time and the aggregators'.
func (c *trustedClock) getStartTime() time.Time {
	if c.reader == nil {
		return c.manualStart
	}
	return maxTime(c.now, c.central).Add(c.startElapsed - c.elapsed)
}

// resetStartTime makes getStartTime return the current time, as after a restart.
func (c *trustedClock) resetStartTime() { c.startElapsed, c.manualStart = c.elapsed, c.now }

// ConfirmClock adopts the wall clock if reference, the operator's time, agrees with it, and returns the version.
func (g *Gateway) ConfirmClock(reference time.Time) (uint64, error) {
	err := g.readState(func(*engine) error {
		if wall := g.clock.readTime().wall; !doClocksAgree(wall, reference) {
			return refusal.New(refusal.Conflict, "the gateway's clock shows %s, not %s; set the system clock first",
				wall.UTC().Format(time.RFC3339), reference.UTC().Format(time.RFC3339))
		}
		g.clock.central = reference
		return nil
	})
	if err == nil {
		err = g.RunDueReleases()
	}
	return g.GetSummary().Version, err
}

// ObserveCentralTime compares the wall clock with an aggregator's. Agreement confirms a jump.
//
// The clock of the very first start has nothing to be checked against. If it is ahead, the gateway follows the
// aggregator's before it sends anything, because it would otherwise report future hours as released. In every other
// case a disagreement moves no clock, so one wrong aggregator can neither close days early nor stop a store's releases.
func (g *Gateway) ObserveCentralTime(central time.Time) {
	g.mutex.Lock()
	isAgreed := false
	switch reading := g.clock.readTime(); {
	case g.clock.reader == nil:
	case doClocksAgree(reading.wall, central):
		g.clock.agreed, isAgreed = central, true
	case g.ackedVersion == 0 && reading.now.Sub(central) > clockTolerance:
		g.clock.stepTo(central)
	case doClocksAgree(reading.now, central):
		g.clock.refuteJumps()
	}
	g.clock.central = central
	g.mutex.Unlock()
	if isAgreed {
		g.correctClockGaps()
	}
	_ = g.RunDueReleases() // It logs a failure, and the schedule retries.
}

// IsClockDisputed reports whether central, an aggregator's clock, disagrees with the wall clock.
func (g *Gateway) IsClockDisputed(central time.Time) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.clock.reader != nil && !doClocksAgree(g.clock.readTime().wall, central)
}

func maxTime(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func minTime(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
