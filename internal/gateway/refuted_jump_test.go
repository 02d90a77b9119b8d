package gateway

import (
	"testing"
	"time"
)

func TestJumpThatAnAggregatorRefutesMarksNoLaterDay(t *testing.T) {
	s, clock := newConnectedStore(t)
	trueTime, _ := clock.readTime()
	clock.offset = 365 * oneDay
	s.runHours(clock, 1)
	s.ObserveCentralTime(trueTime.Add(time.Hour))
	s.runHours(clock, 72)
	clock.offset = 0
	s.runHours(clock, 1)
	s.requireUnverifiedDays("1..1")
}

func TestWronglyRefutedSuspensionMarksItsDaysOnceConfirmed(t *testing.T) {
	s, clock := newConnectedStore(t)
	slowTime, _ := clock.readTime()
	clock.offset = 2 * oneDay
	s.ObserveCentralTime(slowTime)
	s.runHours(clock, 1)
	s.observeTrueTime(clock)
	s.runHours(clock, 1)
	s.requireUnverifiedDays("1..3")
}
