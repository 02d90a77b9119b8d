package gateway

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestUpgradeMarksTheDaysOfAGatewayThatReportedNoCaveats(t *testing.T) {
	for version, expected := range map[int][]cell.DayRange{3: {{First: getTestDay(0), Last: getTestDay(1)}}, 6: nil} {
		s := newTestStore(t)
		s.tradeOnDay(0)
		s.tradeOnDay(1)
		_, err := s.updateState(func(e *engine) error {
			e.state.Version, e.needsCheckpoint = version, true
			return nil
		})
		s.requireNoError(err)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.tradeOnDay(2)
		var actual []cell.DayRange
		for _, caveat := range s.engine.summary.Caveats {
			if caveat.Kind == wire.Caveat_NEGATIVE_DAILY_CATEGORY && caveat.IsUnconditional {
				actual = append(actual, crdt.ToDayRange(caveat))
			}
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("state version %d gives caveats on %v, expected %v", version, actual, expected)
		}
	}
}
