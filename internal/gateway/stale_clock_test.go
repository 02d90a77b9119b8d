package gateway

import (
	"testing"
	"time"
)

const staleDiskAge = 40 * oneDay

// checkStaleDiskVerdicts delivers misdated and correct sales to a gateway whose saved time is staleDiskAge old.
func checkStaleDiskVerdicts(t *testing.T, clockError time.Duration, isOnline bool) {
	t.Helper()
	s, _ := newSystemClockLaneStore(t, 0)
	s.claimThrough(0)
	s.config.Clock = (&fakeClock{offset: staleDiskAge + clockError}).readTime
	s.restart(s.disk.CopyFiles())
	if isOnline {
		s.ObserveCentralTime(testStart.Add(staleDiskAge))
	}
	s.confirmInRelay(s.b, s.b, staleDiskAge, newSales("misdated", 3, oneDay)...)
	s.confirmInRelay(s.b, s.b, staleDiskAge, newSales("corrected", 5, staleDiskAge-time.Hour)...)
	report := s.deliverThrough(s.b, testStart.Add(staleDiskAge))
	if report.Accepted != 5 || len(report.Rejected) != 3 || report.Rejected[0].Code != CodeTooOld {
		t.Errorf("clockError=%s isOnline=%t: the report is %+v, expected 5 accepted and 3 too_old",
			clockError, isOnline, report.IngestReport)
	}
	if !s.hasGapOnDay(int(staleDiskAge / oneDay)) {
		t.Errorf("clockError=%s isOnline=%t: the day of the confirmation is no gap", clockError, isOnline)
	}
}

func TestStaleSavedTimeWidensNoCorrectionWindow(t *testing.T) {
	for _, clockError := range []time.Duration{0, staleDiskAge} {
		checkStaleDiskVerdicts(t, clockError, false)
		checkStaleDiskVerdicts(t, clockError, true)
	}
	checkStaleDiskVerdicts(t, -staleDiskAge, true)
}

func TestSlowOfflineClockWidensNoCorrectionWindow(t *testing.T) {
	checkStaleDiskVerdicts(t, -staleDiskAge, false)
}
