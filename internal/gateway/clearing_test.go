package gateway

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func TestCentralClearingDoesNotShowLateSale(t *testing.T) {
	clearAfter := func(lateSaleCount int) *wire.Summary {
		s := newTestStore(t)
		for _, offset := range []time.Duration{0, 1, 2, 3, 5} {
			s.advanceTo(offset*oneDay + time.Hour)
			s.send(newSales(fmt.Sprint(offset), 30, offset*oneDay+time.Hour)...)
		}
		s.advanceTo(6*oneDay + time.Hour)
		s.requireGaps("no_transactions 4..4")
		for index := range lateSaleCount {
			s.send(newSales(fmt.Sprint("late", index), 1, time.Duration(4-index)*oneDay+time.Hour)...)
		}
		for range 2 {
			s.requireNoError(s.ClearListedGaps(&wire.DayRange{Last: int32(cell.MaxDay)}))
		}
		s.requireGaps("cleared_silence 4..4")
		if !newSummaryBuilder(s.published).withholding.contains(getTestDay(4)) {
			t.Error("the cleared day looks complete before the next run")
		}
		return s.published
	}
	if quiet, late := clearAfter(0), clearAfter(2); !proto.Equal(quiet, late) {
		t.Errorf("late sales changed the summary from %v to %v", quiet, late)
	}
}
