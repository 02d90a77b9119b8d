package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestWaitingVoidSurvivesTheReuseOfItsID(t *testing.T) {
	t.Parallel()
	type list = []simulate.Transaction
	for name, test := range map[string]struct {
		others        list
		expectedCents int64
	}{
		"void":   {list{newVoid("v", "other", time.Minute), newSale("other", 0, 30)}, 2000},
		"sale":   {list{newSale("v", 0, 30)}, 2030},
		"return": {list{newReturn("v", "", 0, 30)}, 1970},
	} {
		for index, order := range listPermutations(append(test.others, newVoid("v", "s", 0), newSale("s", 0, 700))) {
			for firstBatchIndex := range order {
				t.Run(fmt.Sprint(name, "/", index, "/", firstBatchIndex), func(t *testing.T) {
					s := newTestStore(t)
					s.tradeOnDay(0)
					for _, transaction := range order[:firstBatchIndex] {
						s.sendForCodes(false, transaction)
						s.restart(s.disk.CopyFiles())
					}
					s.sendForCodes(false, order[firstBatchIndex:]...)
					s.requireGaps("rejected_transactions 0..0")
					s.resubmitConflicts()
					s.requireGaps("")
					s.requireRecordedNet(test.expectedCents)
				})
			}
		}
	}
}

func TestWaitingVoidSurvivesAnotherWithItsIDAndTime(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.sendForCodes(false, newVoid("v", "s", time.Hour))
	s.send(newVoid("v", "d0-0", time.Hour))
	s.send(newSale("s", time.Hour, 700))
	s.settle()
	s.requireGaps("rejected_transactions 0..0")
}

func TestVoidWithACorrectedOriginalIDMakesNoGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.sendForCodes(false, newVoid("v", "mistyped", time.Hour))
	s.send(newVoid("v", "d0-0", time.Hour))
	s.settle()
	s.requireGaps("")
	s.requireRecordedNet(1900)
	_, err := s.ResolveRejections([]string{"v"})
	s.requireNoError(err)
	s.send(newSale("mistyped", time.Hour, 700))
	s.settle()
	s.requireGaps("")
	s.requireRecordedNet(2600)
}
