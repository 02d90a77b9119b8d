package gateway

import (
	"testing"
	"time"
)

func TestStopOnAFullDiskKeepsTheDaysOfFailedBatches(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		s := newVerifiedStore(t)
		s.advanceTo(4*oneDay + time.Hour)
		s.disk.SetFreeSpace(0)
		if _, err := s.Ingest(encodeLines(t, newSales("late", 5000, oneDay+15*time.Hour)), false); err == nil {
			t.Fatal("Ingest succeeded on a full disk")
		}
		s.disk.SetFreeSpace(0) // The rollback has freed the log's padding.
		if !isCrash {
			_ = s.Close()
		}
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.advanceTo(6 * oneDay)
		s.requireUnverifiedDays("1..1 4..4")
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		if len(s.failedBatchDays.all) > 0 {
			t.Errorf("the file %s still has the committed days %v", failedDaysName, s.failedBatchDays)
		}
	}
}
