package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestVoidCoversThePartsAfterAMissingOne(t *testing.T) {
	for _, order := range listPermutations([]simulate.Transaction{
		newSale("x", 0, 700), newSale("x/3", 0, 30), newReturn("x/12", "", 0, 5), newVoid("v", "x", time.Minute),
	}) {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.send(newSale("x/345", time.Second, 1), newSale("x/04", 0, 1), newSale("x/y", 0, 1)) // These are no parts.
		for _, transaction := range order {
			s.sendForCodes(false, transaction)
			s.restart(s.disk.CopyAfterPowerLoss(nil))
		}
		s.requireRecordedNet(2003)
	}
}
