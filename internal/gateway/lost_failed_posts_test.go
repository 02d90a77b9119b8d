package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestLossFlagsAFailedDirectPost(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	s.failDirectPost(newReturn("return", firstLaneSaleID, directPostTime, 100))
	s.recoverAt(directPostTime + 40*time.Minute)
	s.reportUntil(3*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without the failed return")
	}
}

// The mirror sends only the writes that the active machine's disk has accepted.
func TestTakeoverFromADiskThatAcceptsNoWriteFlagsAFailedDirectPost(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact without the failed return`) {
		return
	}
	s := newSyncedLaneStore(t)
	s.reportUntil(directPostTime+30*time.Minute, s.a, s.b)
	mirrored := s.disk.CopyAfterPowerLoss(nil)
	s.failDirectPost(newReturn("return", firstLaneSaleID, directPostTime, 100))
	s.replaceDisk(mirrored)
	s.resumeAt(directPostTime + 40*time.Minute)
	s.reportUntil(3*oneDay, s.a, s.b)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact without the failed return")
	}
}
