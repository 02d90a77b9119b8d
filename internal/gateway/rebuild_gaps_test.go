package gateway

import (
	"testing"
	"time"
)

func TestRebuildKeepsUnackedGaps(t *testing.T) {
	for _, isCheckpointDamaged := range []bool{false, true} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 3)
		s.syncCentral()
		s.sendForCodes(true, newPricedSales(journal[0].ID[:len(journal[0].ID)-2], 20, 12*time.Hour, 900)...)
		s.closeWithTotals(2, 9000, 0, 30)
		_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
		s.requireNoError(err)
		s.requireGaps("control_total_mismatch 2..2, cleared 0..0")
		if files := s.disk.CopyFiles(); isCheckpointDamaged {
			files[checkpointName][20] ^= 1
			delete(files, releasedCopyName)
			s.replaceDisk(files)
		} else {
			s.rebuild()
		}
		s.syncCentral()
		s.requireGaps("gateway_replaced 4..4, damaged_log 2..2, control_total_mismatch 2..2, cleared 0..0")
	}
}
