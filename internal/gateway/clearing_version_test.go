package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestClearedUnprovenDayIsWithheldUntilTheNextRun(t *testing.T) {
	journal := newPricedSales("a", 20, time.Hour, 100)
	s := newRestoredStore(t, journal)
	isWithheld := func() bool {
		return slices.ContainsFunc(s.GetSummary().Withholding, func(days *wire.DayRange) bool {
			return crdt.ToDayRange(days).Contains(getTestDay(0))
		})
	}
	s.send(append(journal, newPricedSales("negative", 1, time.Hour, -500)...)...)
	s.settle()
	_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
	s.requireNoError(err)
	if !isWithheld() {
		t.Error("the version of the clearing lacks the negative sale, and does not list day 0 as withheld")
	}
	s.settle()
	if isWithheld() {
		t.Error("day 0 is still withheld after a settle")
	}
}
