package gateway

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/knownbug"
)

func TestRebuildKeepsTheStateOfImports(t *testing.T) {
	s, day := newTestStore(t), getTestDay(1)
	s.tradeDays(0, 1)
	_, err := s.MarkUnverified([]cell.Day{day})
	s.requireNoError(err)
	_, err = s.CloseDay(day, ControlTotals{Footfall: new(int64(20))},
		CloseOptions{IsCallerLocal: true, AssertedDays: []cell.Day{day}})
	s.requireNoError(err)
	s.config.Rebuild = true
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	if _, isWatched := s.engine.state.RevisedDays[day]; !isWatched || s.engine.getStatedTotals(day).Footfall != nil {
		t.Errorf("the import state is %+v, expected day 1 with asserted totals", s.engine.state.importState)
	}
}

func TestTrustedImportReplacesTheSumsThatAnEarlierReleaseAsserted(t *testing.T) {
	if knownbug.ExpectFailure(t, `the asserted sums still differ`) {
		return
	}
	s, day := newTestStore(t), getTestDay(1)
	s.tradeDays(0, 1)
	closeDay := func(footfall int64, assertedDays ...cell.Day) DayClose {
		result, err := s.CloseDay(day, ControlTotals{Footfall: &footfall},
			CloseOptions{IsCallerLocal: true, AssertedDays: assertedDays})
		s.requireNoError(err)
		return result
	}
	closeDay(10, day)
	s.engine.state.AssertedTotals = nil // As in state version 8.
	if !closeDay(20, day).HasMismatch {
		return
	}
	if closeDay(20).HasMismatch {
		t.Fatal("stated totals do not end the mismatch")
	}
	t.Error("the asserted sums still differ")
}
