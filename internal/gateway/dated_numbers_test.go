package gateway

import (
	"testing"
	"time"
)

// The late ids of day 1 are R, the date and 0000 to 0019.
func TestTillOwnsALateDayWhoseNumbersRestartAfterEachDate(t *testing.T) {
	const idFormat = "R%s%04d"
	for id, isFlagged := range map[string]bool{
		formatReceiptID(idFormat, 2, 0): false, formatReceiptID(idFormat, 2, 5000): true, "R7": true,
		formatReceiptID(idFormat, 9, 0): true,
	} {
		s := newUpgradedStore(t, 2*oneDay, newReceipts(idFormat))
		s.send(newSale(id, 2*oneDay+8*time.Hour, 100))
		s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
		s.sendForCodes(false, newVoid("V1", "R77", 2*oneDay+8*time.Hour))
		s.settle()
		if s.isFlagged(1) != isFlagged {
			t.Errorf("id=%s: isFlagged(1) is %t", id, !isFlagged)
		}
	}
}
