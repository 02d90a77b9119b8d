package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/knownbug"
)

// The late ids T50 to T59 and T510 to T519 are an import's. The till counts between them.
func TestVoidWithinTheNumbersOfAnUnmarkedImportFlagsItsDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 1 is exact without the void`) {
		return
	}
	s := newUpgradedStore(t, 2*oneDay, newReceipts("T5%.0s%d"))
	s.send(newSale("T100", 2*oneDay+8*time.Hour, 100))
	s.sendForCodes(false, newVoid("T101", "T8", 2*oneDay+8*time.Hour))
	s.settle()
	if !s.isFlagged(1) {
		t.Error("day 1 is exact without the void")
	}
}
