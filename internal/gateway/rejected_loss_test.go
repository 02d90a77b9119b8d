package gateway

import (
	"testing"
	"time"
)

func TestEarlierTotalsEndNoGapOfADamagedRejectedList(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.closeWithRecordedCounts(1, 1)
	s.sendForCodes(true, newReturn("negative", "", oneDay+12*time.Hour, -100))
	files := s.disk.CopyFiles()
	files[rejectedName][20] ^= 1
	s.replaceDisk(files)
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.requireGaps("rejected_transactions 1..1")
	s.closeWithRecordedCounts(1, 1)
	s.requireGaps("")
}
