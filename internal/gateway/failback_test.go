package gateway

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/lane"
)

func TestFailbackReopensNoClosedDay(t *testing.T) {
	s := newSyncedLaneStore(t)
	standby := s.disk.CopyFiles()
	s.recoverAt(oneDay + 12*time.Hour)
	for offset := time.Duration(2); offset < 8; offset++ {
		s.tradeInBothLanes(offset*oneDay + 9*time.Hour)
	}
	s.syncAsNewProcess()
	s.replaceDisk(standby)
	s.syncAsNewProcess()
	if withheld := newSummaryBuilder(s.central.Summary).withholding; withheld.contains(getTestDay(5)) {
		t.Errorf("the days %v are withheld, expected none before day 7", withheld)
	}
	s.requireHealed()
}

func TestTakeoverBeforeTheFirstSaleWestOfUTCKeepsTheCheckpointReadable(t *testing.T) {
	s := newLaneStore(t)
	calendar := slices.Clone(s.store.Calendar)
	calendar[0].StartHour = 4 // Time 0 then precedes the first date, as it does west of UTC.
	s.config.Catalog = s.catalog.Clone()
	s.config.Catalog.Stores[0].Calendar = calendar
	s.restart(nil)
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	s.restart(s.disk.CopyFiles())
	if s.lastDamage != nil {
		t.Error(s.lastDamage)
	}
}

func TestCheckpointWithTheDayOfTimeZeroIsReadable(t *testing.T) {
	state := []byte(`{"version":8,"recovery":{"exposure":{"days":[{"from":"1969-12-31","to":"1969-12-31"}],"before":2}}}`)
	saved, err := decodeCheckpoint(append(encoding.AppendBytes(nil, state), bytes.Repeat([]byte{0}, 3)...))
	if err != nil || saved.state.Recovery.Quarantine.Before != 2 {
		t.Errorf("decodeCheckpoint returns %+v, %v", saved, err)
	}
}

func TestTotalsOfADowntimeOutlastATakeover(t *testing.T) {
	for _, isLoss := range []bool{false, true} {
		s := newSyncedLaneStore(t)
		start := testStart.Add(oneDay + 15*time.Hour).UnixMilli()
		spans := []lane.Span{{Since: start, Through: start + 600_000}}
		if isLoss {
			s.a.losses = spans
		} else {
			s.a.downtimes = spans
		}
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.syncAsNewProcess()
		s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 1)
		s.syncAsNewProcess()
		s.takeOverAt(2*oneDay + 12*time.Hour)
		s.tradeInBothLanes(3*oneDay + 9*time.Hour)
		if s.isFlagged(0) || s.isFlagged(1) {
			t.Errorf("isLoss=%t: the unverified days are %v, and the gaps %q", isLoss, s.listUnverifiedDays(), s.formatGaps())
		}
	}
}
