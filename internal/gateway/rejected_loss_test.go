package gateway

import (
	"testing"
	"time"
)

func TestEarlierTotalsEndNoGapOfADamagedRejectedList(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.closeWithRecordedCounts(0, 0)
	s.sendForCodes(true, newReturn("negative", "", 12*time.Hour, -100))
	files := s.disk.CopyFiles()
	files[rejectedName][20] ^= 1
	s.replaceDisk(files)
	s.advanceTo(oneDay + 9*time.Hour)
	s.requireGaps("rejected_transactions 0..0")
	s.closeWithRecordedCounts(0, 0)
	s.requireGaps("")
}
