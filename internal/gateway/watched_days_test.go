package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// newWatchingStore has the exact day 0 of two lanes without files. From day 1 on, lane a watches files.
func newWatchingStore(t *testing.T) *laneStore {
	s := newLaneStore(t)
	s.tradeInBothLanes(9 * time.Hour)
	s.reportUntil(oneDay+8*time.Hour, s.a, s.b)
	s.syncAsNewProcess()
	s.requireUnverifiedDays("")
	s.a.hasFileSource = true
	return s
}

// closeAsRelay sends the totals of saleCount sales of 100 cents, as a relay does.
func (s *testStore) closeAsRelay(offset int, saleCount int64) DayClose {
	s.t.Helper()
	totals := ControlTotals{SalesCents: new(100 * saleCount), RefundCents: new(int64(0)), Units: &saleCount}
	result, err := s.CloseDay(getTestDay(offset), totals, CloseOptions{})
	s.requireNoError(err)
	return result
}

func (s *laneStore) requireAwaitedTotals(offsets ...int) {
	s.t.Helper()
	var actual []int
	for day := range daySet(s.sendThrough(s.a).AwaitedTotals).iterateDays {
		actual = append(actual, int(day-getTestDay(0)))
	}
	if !slices.Equal(actual, offsets) {
		s.t.Fatalf("the reply awaits the totals of the days %v, expected %v", actual, offsets)
	}
}

func TestDayOfALaneWithFilesIsUnverifiedUntilItsTotalsAgree(t *testing.T) {
	for name, interrupt := range map[string]func(*laneStore){
		"no fault": func(*laneStore) {},
		"restart":  func(s *laneStore) { s.replaceDisk(s.disk.CopyAfterPowerLoss(nil)) },
		"takeover": func(s *laneStore) { s.recoverAt(2*oneDay + 9*time.Hour) },
		"takeover after the watch has ended": func(s *laneStore) {
			s.a.hasFileSource = false
			s.recoverAt(2*oneDay + 9*time.Hour)
		},
		"replay before the claim": func(s *laneStore) {
			s.replaceDisk(nil)
			s.reportUntil(2*oneDay+9*time.Hour, s.a, s.b)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newWatchingStore(t)
			s.tradeInBothLanes(oneDay + 9*time.Hour)
			s.requireUnverifiedDays("1..1")
			s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
			s.syncAsNewProcess()
			interrupt(s)
			s.syncAsNewProcess()
			s.tradeInBothLanes(2*oneDay + 10*time.Hour)
			s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
			closeDay := func(offset int) {
				s.closeAsRelay(offset, 40)
				if !s.a.hasFileSource { // After a loss, only a watched day needs no count.
					s.closeWithCount(offset, 40)
				}
			}
			closeDay(0)
			closeDay(2)
			s.requireFlaggedDays(1, 1)
			if s.a.hasFileSource {
				s.requireAwaitedTotals(1)
				if missing := s.GetStatus().MissingTotals; !daySet(missing).contains(getTestDay(1)) {
					t.Errorf("missing_totals is %v, expected day 1 in it", missing)
				}
			}
			s.closeAsRelay(1, 41)
			if !s.hasGapOnDay(1) {
				t.Error("day 1 is no gap, although its totals differ")
			}
			closeDay(1)
			for offset := range 3 {
				s.requireExactSales(offset, 40)
			}
			s.requireAwaitedTotals()
		})
	}
}

func TestClearedMismatchAwaitsNoTotals(t *testing.T) {
	s := newWatchingStore(t)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	s.closeAsRelay(1, 41)
	_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
	s.requireNoError(err)
	s.requireAwaitedTotals()
}

func TestDayWhoseFilesHaveAllVanishedIsUnverified(t *testing.T) {
	s := newWatchingStore(t)
	s.sendThrough(s.a)
	s.sendThrough(s.b, newSales("till", 40, oneDay+7*time.Hour)...)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.reportUntil(2*oneDay+8*time.Hour, s.b)
	s.requireUnverifiedDays("1..2")
	s.a.hasFileSource = false // The relay returns without its directory, and claims the time since.
	s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
	s.reportUntil(4*oneDay+8*time.Hour, s.a, s.b)
	s.requireUnverifiedDays("1..3")
}

func TestLossAwaitsTheTotalsOfAVerifiedWatchedDayAgain(t *testing.T) {
	s := newWatchingStore(t)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	s.closeAsRelay(1, 40)
	s.syncAsNewProcess()
	s.recoverAt(2*oneDay + 9*time.Hour)
	s.reportUntil(3*oneDay+8*time.Hour, s.a, s.b)
	s.requireAwaitedTotals(0, 1, 2)
	s.closeAsRelay(0, 40)
	s.closeAsRelay(1, 40)
	s.closeAsRelay(2, 0)
	s.requireUnverifiedDays("3..3")
}

func TestLateWatchedSaleDuringATakeoverFlagsADayFromBeforeTheWatch(t *testing.T) {
	s := newWatchingStore(t)
	s.a.lines = append(s.a.lines, newSales("late", 20, 10*time.Hour)...)
	s.recoverAt(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	s.closeAsRelay(1, 0)
	s.requireAwaitedTotals(0)
}

func TestClosureOfAWatchedStoreNeedsTotalsOnlyWithATransaction(t *testing.T) {
	s := newWatchingStore(t)
	s.reviseCatalog(func(catalog *chain.Catalog) {
		catalog.Stores[0].Closures = []cell.DayRange{{First: getTestDay(1), Last: getTestDay(2)}}
	})
	s.sendThrough(s.a)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.settle()
	s.requireUnverifiedDays("2..2")
}

func TestWatchedRecordWithoutASourceFlagsItsDayOnceThatHasCells(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	sales := newSales("watched", 40, oneDay+9*time.Hour)
	s.advanceTo(oneDay + 9*time.Hour)
	s.sendFrom(originWatcher, sales[0])
	s.advanceTo(oneDay + 11*time.Hour)
	s.requireUnverifiedDays("") // The flag would give the hour of that basket.
	s.sendFrom(originWatcher, sales[1:]...)
	s.settle()
	s.requireUnverifiedDays("1..1")
	s.advanceTo(2 * oneDay)
	count := ControlTotals{TransactionCount: new(int64(40))}
	_, err := s.CloseDay(getTestDay(1), count, CloseOptions{IsCallerLocal: true, AssertedDays: []cell.Day{getTestDay(1)}})
	s.requireNoError(err)
	s.requireUnverifiedDays("1..1")
	s.closeWithCount(1, 40)
	s.requireUnverifiedDays("")
}

// newVerifiedWatchedStore has 40 sales on the verified day 1, and has rejected 20 more of it on day 2.
func newVerifiedWatchedStore(t *testing.T) *laneStore {
	s := newWatchingStore(t)
	s.a.hasDerivedIDs = true
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+time.Hour, s.a, s.b)
	s.closeAsRelay(1, 40)
	report := s.sendThrough(s.a, newSales("further", 20, oneDay+10*time.Hour)...)
	if len(report.Rejected) != 20 || report.Rejected[0].Code != CodeVerifiedDay {
		t.Fatalf("the report is %+v, expected 20 rejections with code %s", report.IngestReport, CodeVerifiedDay)
	}
	s.closeAsRelay(1, 40)
	s.replaceDisk(s.disk.CopyAfterPowerLoss(nil))
	s.reportUntil(2*oneDay+3*time.Hour, s.a, s.b)
	s.requireGaps("rejected_transactions 1..1")
	return s
}

func (s *laneStore) requireExactSales(offset int, saleCount int64) {
	s.t.Helper()
	var footfall int64
	for _, c := range s.readPartition(offset, offset) {
		footfall += c.Footfall
	}
	if s.isFlagged(offset) || footfall != saleCount {
		s.t.Fatalf("day %d has the footfall %d, the gaps %q and the unverified days %v, expected an exact %d",
			offset, footfall, s.formatGaps(), s.GetStatus().Unverified, saleCount)
	}
}

func TestVerifiedDayRejectsARepeatedExportUntilItIsResolved(t *testing.T) {
	s := newVerifiedWatchedStore(t)
	var ids []string
	for index := range 20 {
		ids = append(ids, fmt.Sprint("further-", index))
	}
	_, err := s.ResolveRejections(ids)
	s.requireNoError(err)
	s.requireExactSales(1, 40)
}

func TestNewTotalsRecordTheReceiptsThatAVerifiedDayHasRejected(t *testing.T) {
	s := newVerifiedWatchedStore(t)
	if s.closeAsRelay(1, 60).HasMismatch {
		t.Error("the new totals differ")
	}
	s.requireExactSales(1, 60)
}

func TestNewTotalsThatAgreeWithoutTheRejectedReceiptsRecordNone(t *testing.T) {
	s := newVerifiedWatchedStore(t)
	_, err := s.CloseDay(getTestDay(1), ControlTotals{TransactionCount: new(int64(40))}, CloseOptions{})
	s.requireNoError(err)
	s.requireExactSales(1, 40)
}

func TestRefundsOfAWatchedDayFlagTheirSalesUntilItsTotalsAgree(t *testing.T) {
	s := newWatchingStore(t)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.tradeInBothLanes(2*oneDay + 9*time.Hour)
	s.reportUntil(3*oneDay+9*time.Hour, s.a, s.b)
	s.closeAsRelay(1, 40)
	s.closeAsRelay(2, 40)
	s.sendThrough(s.a, newReturn("return", s.a.lines[20].ID, 3*oneDay+9*time.Hour, 100))
	s.tradeInBothLanes(3*oneDay + 10*time.Hour)
	s.requireUnverifiedDays("3..3") // The flag would show the day of a withheld refund's sale.
	s.settle()
	s.requireUnverifiedDays("1..1 3..3")
	s.reportUntil(4*oneDay+8*time.Hour, s.a, s.b)
	s.requireUnverifiedDays("1..4") // The closed day can lack a refund of any of them.
	s.closeWithCount(3, 41)
	s.requireUnverifiedDays("4..4")
}

func TestMigrationRequiresTotalsOnlyForWatchedDaysThatAreNotExact(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	for offset := 1; offset <= 3; offset++ {
		sinceStart := time.Duration(offset)*oneDay + time.Hour
		s.advanceTo(sinceStart)
		s.sendFrom(originWatcher, newSales(fmt.Sprint("d", offset), 20, sinceStart)...)
		s.advanceTo(sinceStart + 9*time.Hour)
	}
	s.settle()
	_, err := s.updateState(func(e *engine) error {
		e.state.Version, e.state.Watched, e.needsCheckpoint = 9, watchedState{}, true
		e.state.DoubledDays = daySet{{First: getTestDay(1), Last: getTestDay(1)}}
		return e.refreshCaveats()
	})
	s.requireNoError(err)
	s.restart(s.disk.CopyFiles())
	s.settle()
	s.requireUnverifiedDays("1..1 3..3")
}

func TestFirstBatchWithFilesKeepsTheDaysOfACursorWithoutABatchTimeExact(t *testing.T) {
	for _, version := range []int{8, 9} {
		s := newLaneStoreWithWindow(t, 7)
		s.tradeDays(0, 3)
		for id, cursor := range s.engine.state.Lanes.Cursors {
			cursor.BatchTime = 0
			s.engine.state.Lanes.Cursors[id] = cursor
		}
		s.upgradeFromVersion(version)
		s.a.hasFileSource = true
		s.tradeDays(4, 4)
		s.requireUnverifiedDays("3..4")
	}
}

func TestUnitsOfControlTotalsAllowForEachWayToCountVoids(t *testing.T) {
	for _, version := range []int{9, stateVersion} {
		s := newTestStore(t)
		sales := newSales("a", 20, time.Hour)
		sales[0].Lines[0].Units, sales[1].Lines[0].Units = 4, 8
		s.send(append(sales, newVoid("prompt", "a-0", time.Hour), newVoid("later", "a-1", 5*time.Hour))...)
		s.advanceTo(oneDay)
		_, err := s.updateState(func(e *engine) error {
			totals := e.state.Received[getTestDay(0)]
			if version == 9 {
				totals.Cancellations.Units, totals.RefundedVoids.Units = 0, 0
			}
			e.state.Version, e.state.Received[getTestDay(0)], e.needsCheckpoint = version, totals, true
			return nil
		})
		s.requireNoError(err)
		s.restart(s.disk.CopyFiles())
		for _, sent := range []struct {
			salesCents, refundCents, units, difference int64
		}{{1800, 0, 18, 0}, {2000, 200, 30, 0}, {2000, 200, 29, -1}} {
			totals := ControlTotals{SalesCents: &sent.salesCents, RefundCents: &sent.refundCents, Units: &sent.units}
			result, err := s.CloseDay(getTestDay(0), totals, localCaller)
			s.requireNoError(err)
			if result.HasMismatch != (sent.difference != 0) || result.Differences["units"] != sent.difference {
				t.Errorf("state version %d: the totals %+v give %+v", version, sent, result)
			}
		}
	}
}

func TestNewTotalsRecordMoreLateReceiptsThanTheRejectedListHolds(t *testing.T) {
	const lateCount = 12000
	s := newVerifiedWatchedStore(t)
	s.sendThrough(s.a, newSales("late", lateCount, oneDay+11*time.Hour)...)
	if s.closeAsRelay(1, 60+lateCount).HasMismatch {
		t.Error("the new totals differ")
	}
	s.requireExactSales(1, 60+lateCount)
}

// The claim of a relay that has an unfinished receipt in an old file starts on the day of that file.
func TestClaimWithFilesFlagsNoDayOnWhichItsLaneIsNotExpected(t *testing.T) {
	s := newLaneStore(t)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"}, chain.Lane{ID: "c", From: new(getTestDay(4))})
	s.tradeDays(0, 2)
	s.sendThrough(&testOutbox{laneID: "c", id: "c1", hasFileSource: true})
	s.tradeDays(3, 3)
	s.requireUnverifiedDays("")
}

func TestNewLineOfALaneWithFilesFlagsADayOnWhichItIsNotExpected(t *testing.T) {
	s := newLaneStore(t)
	s.setLanes(chain.Lane{ID: "a"}, chain.Lane{ID: "b"}, chain.Lane{ID: "c", From: new(getTestDay(4))})
	s.tradeDays(0, 2)
	lines := append(newSales("file", 20, 2*oneDay+10*time.Hour), s.a.lines[0]) // The last one is a duplicate of day 0.
	s.sendThrough(&testOutbox{laneID: "c", id: "c1", hasFileSource: true}, lines...)
	s.tradeDays(3, 3)
	s.requireUnverifiedDays("2..2")
}

func TestWholeTotalsWithoutUnitsEndAMismatchOfUnits(t *testing.T) {
	s := newWatchingStore(t)
	s.tradeInBothLanes(oneDay + 9*time.Hour)
	s.reportUntil(2*oneDay+8*time.Hour, s.a, s.b)
	sales, refunds := new(int64(4000)), new(int64(0))
	for index, totals := range []ControlTotals{
		{SalesCents: sales, RefundCents: refunds, Units: new(int64(7))}, {SalesCents: sales},
		{SalesCents: sales, RefundCents: refunds},
	} {
		result, err := s.CloseDay(getTestDay(1), totals, CloseOptions{})
		if err != nil || result.HasMismatch != (index < 2) {
			t.Errorf("close %d returns %+v and %v, expected a mismatch only in the first two", index, result, err)
		}
	}
}
