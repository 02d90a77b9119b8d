package gateway

import (
	"testing"
	"time"
)

func TestVerifiedZerosExtendTheRecording(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, 9*time.Hour-3*oneDay)...)
	s.closeWithTotals(-3, 2000, 0, 20)
	s.closeWithTotals(-7, 0, 0, 0)
	s.closeWithTotals(-5, 100, 0, 1)
	s.closeWithTotals(-4, 0, 0, 0)
	if since := time.Unix(s.GetSummary().RecordingSince, 0); since.Sub(testStart) != -4*oneDay {
		t.Errorf("recording_since is %s, expected the start of day -4", since.UTC())
	}
}
