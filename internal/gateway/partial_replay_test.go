package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// requireExactReplayInParts loses the disk after a day with a cancellation is released. It replays that day without
// the transactions of laterIDs, and then whole.
func requireExactReplayInParts(t *testing.T, hasControlTotals bool, laterIDs ...string) {
	s := newTestStore(t)
	journal := append(newSales("a", 20, time.Hour), newSale("cancelled", time.Hour, 500),
		newVoid("void", "cancelled", time.Hour), newReturn("return", "", time.Hour, 100))
	s.advanceTo(time.Hour)
	s.send(journal...)
	s.requireExact(journal)
	expected := s.getRecorded()
	s.advanceTo(4 * time.Hour)
	s.replaceDisk(nil)
	s.syncCentral()
	isLater := func(transaction simulate.Transaction) bool { return slices.Contains(laterIDs, transaction.ID) }
	s.send(slices.DeleteFunc(slices.Clone(journal), isLater)...)
	s.settle()
	s.restart(s.disk.CopyFiles())
	s.send(journal...)
	if hasControlTotals {
		s.closeDaysWithTotals(journal)
		s.requireGaps("")
	}
	s.requireCentralNet(journal)
	if recorded := s.getRecorded(); recorded != expected {
		t.Fatalf("the whole replay has recorded %+v, expected %+v", recorded, expected)
	}
	s.requireExact(journal)
}

func TestRestOfAReplayCountsOnceBesideACancellation(t *testing.T) {
	for _, hasControlTotals := range []bool{false, true} {
		for _, laterIDs := range [][]string{{"return"}, {"a-5"}, {"a-5", "return"}} {
			t.Run(fmt.Sprintf("later=%v,control_totals=%t", laterIDs, hasControlTotals), func(t *testing.T) {
				requireExactReplayInParts(t, hasControlTotals, laterIDs...)
			})
		}
	}
}
