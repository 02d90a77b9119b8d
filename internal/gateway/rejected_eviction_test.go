package gateway

import (
	"fmt"
	"testing"
	"time"
)

func TestOriginalOfAnEvictedVoidBeyondTheLimitIsAGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(1, 1)
	for index := range maxEvictedVoidCount {
		s.engine.rejected.addEvictedVoid(fmt.Sprint("earlier-", index), getTestDay(1))
	}
	s.sendForCodes(false, newVoid("void", "large", oneDay+20*time.Hour))
	s.tradePastTheWindow(2)
	s.sendForCodes(true, append(newSales("history", 20, 9*time.Hour), newSale("large", 20*time.Hour, 500))...)
	s.closeWithRecordedCounts(0, 0)
	if !s.isFlagged(0) {
		t.Error("day 0 is exact with a voided sale")
	}
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.sendForCodes(true, newSales("earlier-history", 20, 9*time.Hour-oneDay)...)
	s.closeWithRecordedCounts(-1, -1)
	if !s.isFlagged(-1) || s.isFlagged(5) {
		t.Errorf("isFlagged is %t for day -1 and %t for day 5, expected true and false", s.isFlagged(-1), s.isFlagged(5))
	}
}
