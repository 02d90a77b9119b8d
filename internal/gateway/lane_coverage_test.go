package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/lane"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// newSyncedLaneStore has traded on days 0 and 1. Its clock is at 10:30 of day 1.
func newSyncedLaneStore(t *testing.T) *laneStore {
	s := newLaneStore(t)
	s.tradeInBothLanes(9 * time.Hour)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.syncAsNewProcess()
	return s
}

func TestCoveredDaysNeedNoControlTotals(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.config.ManualTime = testStart.Add(3*oneDay + time.Hour) // A downtime, and a day without a sale.
	s.restart(s.disk.CopyFiles())
	s.reportUntil(3*oneDay+2*time.Hour, s.a, s.b)
	s.requireGaps("")
	s.requireUnverifiedDays("")
}

func TestRefundOfASaleThatALaneLacksIsUnverified(t *testing.T) {
	const saleTime, refundTime = oneDay + 12*time.Hour, 2*oneDay + 9*time.Hour
	for name, refund := range map[string]simulate.Transaction{
		"void": newVoid("refund", "lost", refundTime), "return": newReturn("refund", "lost", refundTime, 100),
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			downSince := testStart.Add(saleTime)
			s.b.downtimes = []lane.Span{{Since: downSince.UnixMilli(), Through: downSince.Add(time.Hour).UnixMilli()}}
			s.tradeInBothLanes(refundTime)
			s.sendThrough(s.a, refund)
			s.reportUntil(3*oneDay+7*time.Hour, s.a, s.b)
			s.requireGaps("missing_lane 1..1")
			s.requireUnverifiedDays("2..2")
			s.sendThrough(s.a, newSale("lost", saleTime, 100))
			s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
			s.requireUnverifiedDays("")
		})
	}
}

func TestReleaseWithinAReplayCountsNoCancelledSale(t *testing.T) {
	const saleTime = oneDay + 11*time.Hour
	s := newSyncedLaneStore(t)
	s.sendThrough(s.a, s.b.lines...) // Like a relay, it has every sale.
	s.sendThrough(s.a, newSales("kept", 20, saleTime)...)
	s.sendThrough(s.a, newSale("cancelled", saleTime, 500), newVoid("void", "cancelled", saleTime))
	s.reportUntil(2*oneDay+7*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	lines := s.a.lines
	s.a.lines = lines[:len(lines)-1]
	s.deliverThrough(s.a, time.Time{})
	s.advanceTo(2*oneDay + 9*time.Hour)
	s.requireRecordedNet(10000)
	s.a.lines = lines
	s.reportUntil(2*oneDay+11*time.Hour, s.a, s.b)
	s.closeAfterLoss()
	s.requireGaps("")
	s.requireRecordedNet(10000)
}

func TestSilentLaneIsMissingOnAClosure(t *testing.T) {
	s := newSyncedLaneStore(t)
	closure := cell.DayRange{First: getTestDay(2), Last: getTestDay(2)}
	s.editStore(func(store *chain.Store) { store.Closures = []cell.DayRange{closure} })
	s.reportUntil(2*oneDay, s.a, s.b)
	s.reportUntil(2*oneDay+12*time.Hour, s.a)
	s.requireGaps("missing_lane 2..2")
	s.reportUntil(3*oneDay+2*time.Hour, s.a, s.b)
	s.requireGaps("")
}

// Without lanes, each of these histories needs a replay or control totals.
func TestOutboxesHealLossesThatNothingElseShows(t *testing.T) {
	const now = oneDay + 10*time.Hour
	for name, injectFault := range map[string]func(s *laneStore){
		"restart from a snapshot": func(s *laneStore) {
			snapshot := s.disk.CopyFiles()
			s.sendThrough(s.a, newSales("later", 25, now)...)
			s.replaceDisk(snapshot)
		},
		"backups of both tiers": func(s *laneStore) {
			snapshot, backup := s.disk.CopyFiles(), s.central
			s.sendThrough(s.a, newReturn("refund", s.b.lines[0].ID, now, 100))
			s.tradeInBothLanes(now + time.Hour)
			s.syncAsNewProcess()
			s.central, s.epoch = backup, s.epoch+crdt.RestoreMargin
			s.replaceDisk(snapshot)
		},
		"sales of a fenced gateway": func(s *laneStore) {
			s.sendThrough(s.a, newSales("fenced", 40, now)...)
			fencedDisk := s.disk.CopyFiles()
			s.replaceDisk(nil)
			s.syncAsNewProcess()
			s.sendThrough(s.b, newSales("active", 60, now)...)
			s.settle()
			s.syncAsNewProcess()
			s.replaceDisk(fencedDisk)
		},
		"one late sale at a fenced gateway": func(s *laneStore) {
			s.sendThrough(s.a, newSales("late", 1, 9*time.Hour)...)
			s.replaceDisk(nil)
		},
		"new late sales after a restore": func(s *laneStore) {
			s.replaceDisk(nil)
			s.syncAsNewProcess()
			s.sendThrough(s.a, newSales("late", 15, 9*time.Hour)...)
		},
		"disk loss before the first connection": func(s *laneStore) {
			s.central = crdt.State{}
			s.replaceDisk(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSyncedLaneStore(t)
			injectFault(s)
			s.syncAsNewProcess()
			s.requireHealed()
		})
	}
}

func TestDayOfADisconnectedLaneIsAGapUntilTheReleaseOfItsLateSale(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.reportUntil(2*oneDay+8*time.Hour, s.a)
	s.requireGaps("missing_lane 1..2")
	version := s.GetSummary().Version
	s.sendThrough(s.b, newSales("late", 1, oneDay+12*time.Hour)...)
	if s.GetSummary().Version != version {
		t.Error("the lane's return created a version, which would time its sale")
	}
	s.requireHealed()
}

func TestLostOnlyCopyLeavesItsDayAGap(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.b = &testOutbox{laneID: "b", id: "b2", since: s.clock.now.Sub(testStart) + time.Minute}
	s.reportUntil(3*oneDay, s.a, s.b)
	s.requireGaps("missing_lane 1..1")
	s.syncAsNewProcess()
	s.replaceDisk(nil)
	s.syncAsNewProcess()
	s.reportUntil(4*oneDay, s.a, s.b)
	if !s.engine.builder.gaps[wire.Gap_MISSING_LANE].contains(getTestDay(1)) || !s.isFlagged(0) {
		t.Errorf("after a takeover, gaps are %q and unverified days %v", s.formatGaps(), s.GetStatus().Unverified)
	}
}

func TestFirstDayOfALateLaneIsAGapUntilTotalsOrAClearing(t *testing.T) {
	for expectedGaps, endGap := range map[string]func(s *laneStore){
		"": func(s *laneStore) { s.closeWithCounts(slices.Concat(s.a.lines, s.b.lines), 0, 0) },
		"cleared 0..0": func(s *laneStore) {
			_, err := s.ClearGaps(getTestDay(0), getTestDay(0))
			s.requireNoError(err)
		},
	} {
		s := newLaneStore(t)
		s.b.since = 8 * time.Hour
		s.tradeInBothLanes(9 * time.Hour)
		s.tradeInBothLanes(oneDay + 9*time.Hour)
		s.requireGaps("missing_lane 0..0")
		endGap(s)
		s.tradeInBothLanes(2*oneDay + 9*time.Hour)
		s.requireGaps(expectedGaps)
	}
}

func TestSignOffCoversALaneUntilItsTime(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.deliverThrough(s.b, testStart.Add(2*oneDay+8*time.Hour))
	s.restart(s.disk.CopyFiles())
	s.reportUntil(2*oneDay+8*time.Hour+30*time.Minute, s.a)
	s.requireGaps("")
	s.reportUntil(2*oneDay+9*time.Hour+30*time.Minute, s.a)
	s.requireGaps("missing_lane 2..2")
	s.sendThrough(s.b, newSales("late", 1, oneDay+22*time.Hour)...)
	s.requireHealed()
}

func TestLaneIsExpectedOnlyWithinItsDates(t *testing.T) {
	s := newLaneStore(t)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b", From: new(getTestDay(1)), To: new(getTestDay(2))})
	s.sendThrough(s.a, newSales("first", 20, time.Hour)...)
	s.reportUntil(5*oneDay, s.a)
	s.requireGaps("no_transactions 1..2, missing_lane 1..2")
}

func TestTakeoverWhileOfflineKeepsTheCellsOfUnsentDays(t *testing.T) {
	listCells := func(hasTakeover bool) []cell.Cell {
		s := newSyncedLaneStore(t)
		for hour := range time.Duration(3) {
			s.tradeInBothLanes(2*oneDay + (9+hour)*time.Hour)
		}
		if hasTakeover {
			s.replaceDisk(nil)
		}
		s.reportUntil(2*oneDay+14*time.Hour, s.a, s.b)
		s.syncAsNewProcess()
		s.requireHealed()
		return slices.DeleteFunc(s.central.ListCells(), func(c cell.Cell) bool { return c.Day != getTestDay(2) })
	}
	if actual, expected := listCells(true), listCells(false); len(expected) < 3 || !slices.Equal(actual, expected) {
		t.Errorf("the cells of day 2 are %v, expected those without a takeover, %v", actual, expected)
	}
}

func TestSignOffOnAnOldDiskIsNoEvidence(t *testing.T) {
	s := newSyncedLaneStore(t)
	s.deliverThrough(s.b, testStart.Add(9*oneDay))
	snapshot := s.disk.CopyFiles()
	s.sendThrough(s.b, newReturn("refund", s.b.lines[0].ID, oneDay+10*time.Hour, 100))
	s.reportUntil(oneDay+12*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.replaceDisk(snapshot)
	s.syncAsNewProcess()
	s.reportUntil(3*oneDay, s.a)
	s.requireUnverifiedDays("0..1")
	s.requireHealed()
}

func TestPendingInputUncoversItsDay(t *testing.T) {
	s := newSyncedLaneStore(t)
	pending := lane.Span{Since: testStart.UnixMilli(), Through: testStart.Add(oneDay).UnixMilli()}
	_, err := s.IngestLane(lane.Header{
		Lane: "a", Outbox: s.a.id, First: uint64(len(s.a.lines)), Version: lane.Version, Pending: []lane.Span{pending},
		Since: testStart, Through: testStart.Add(oneDay + 12*time.Hour), IsSignOff: true,
	}, nil)
	s.requireNoError(err)
	s.reportUntil(oneDay+11*time.Hour+30*time.Minute, s.b)
	s.requireGaps("missing_lane 0..0")
	s.requireHealed()
}

func TestLossFlagsOnlyTheWindowOnceEveryLaneHasReplayed(t *testing.T) {
	s := newLaneStore(t)
	for day := range time.Duration(41) {
		s.tradeInBothLanes(day*oneDay + 9*time.Hour)
	}
	s.syncAsNewProcess()
	s.recoverAt(40*oneDay + 13*time.Hour)
	s.requireUnverifiedDays("9..40")
	s.requireHealed()
}
