package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/lane"
)

// newSignedOffStore has lane b signed off for a week, at 11:30 of day 0.
func newSignedOffStore(t *testing.T) *laneStore {
	s := newLaneStore(t)
	s.tradeInBothLanes(10 * time.Hour)
	s.deliverThrough(s.b, testStart.Add(7*oneDay))
	s.reportUntil(oneDay+7*time.Hour, s.a)
	s.requireGaps("")
	return s
}

// The copy has each batch that the lost machine has confirmed, so it knows whether a sign-off has ended.
func TestTakeoverKeepsExactlyTheSignOffsThatHaveNotEnded(t *testing.T) {
	for hasEnded, expected := range map[bool]string{false: "", true: "no_transactions 1..1, missing_lane 1..2"} {
		s := newSignedOffStore(t)
		if hasEnded {
			s.sendThrough(s.b)
		}
		s.config.ManualTime = testStart.Add(2*oneDay + 7*time.Hour)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.reportUntil(2*oneDay+9*time.Hour, s.a)
		s.requireGaps(expected)
		s.reportUntil(2*oneDay+11*time.Hour, s.a, s.b)
		s.requireGaps("")
	}
}

func TestNewOutboxUncoversTheDaysOfItsLanesSignOff(t *testing.T) {
	for since, expected := range map[time.Duration]string{0: "", oneDay + 7*time.Hour: "missing_lane 0..1"} {
		s := newSignedOffStore(t)
		_, err := s.IngestLane(lane.Header{
			Version: lane.Version, Lane: "b", Outbox: "b2", IsRestart: true,
			Since: testStart.Add(since), Through: testStart.Add(oneDay + 9*time.Hour),
		}, nil)
		s.requireNoError(err)
		s.reportUntil(oneDay+9*time.Hour, s.a)
		s.requireGaps(expected)
	}
}
