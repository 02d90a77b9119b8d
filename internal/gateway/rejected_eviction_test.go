package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

func TestOriginalOfAnEvictedVoidBeyondTheLimitIsAGap(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 is exact with a voided sale`) {
		return
	}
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
}
