package gateway

import (
	"testing"
	"time"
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
