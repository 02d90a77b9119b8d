package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// runExtendedLateWindow closes day 0 early, at 12:00 of day 1, while a downtime extends its late window. A late sale
// follows, and then no transaction until day 4.
func runExtendedLateWindow(t *testing.T, hasTakeover bool) *laneStore {
	const closeTime = oneDay + 12*time.Hour
	s := newLaneStore(t)
	s.tradeInBothLanes(18 * time.Hour)
	s.tradeInBothLanes(20 * time.Hour)
	s.config.ManualTime = testStart.Add(closeTime)
	s.restart(s.disk.CopyFiles())
	s.reportUntil(closeTime, s.a, s.b)
	_, err := s.CloseDay(getTestDay(0), ControlTotals{}, CloseOptions{})
	s.requireNoError(err)
	s.syncAsNewProcess()
	s.requireCentralFootfall(80)
	if hasTakeover {
		s.recoverAt(closeTime + 10*time.Minute)
	}
	s.reportUntil(closeTime+20*time.Minute, s.a, s.b)
	s.sendThrough(s.a, newSale("late", 23*time.Hour+50*time.Minute, 777))
	s.reportUntil(4*oneDay, s.a, s.b)
	s.syncAsNewProcess()
	return s
}

func TestIdleReleaseWithholdsASaleOfAnExtendedLateWindow(t *testing.T) {
	runExtendedLateWindow(t, false).requireCentralFootfall(80)
}

func TestIdleReleaseAfterALossWithholdsASaleOfAnExtendedLateWindow(t *testing.T) {
	if knownbug.ExpectFailure(t, `the central footfall is 81, expected 80`) {
		return
	}
	runExtendedLateWindow(t, true).requireCentralFootfall(80)
}
