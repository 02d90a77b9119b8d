package gateway

// These tests pin the limits in docs/limits.md on sales that the aggregators lack, each with its remedy. A name that
// the README of 0.4.0 lists is kept, although it states the property that no rule can provide.

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/gateway/privacy"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

// requireCentralDay requires the central sales of a day, and whether it is a gap or unverified.
func (s *testStore) requireCentralDay(offset int, expectedCents int64, expectsFlag bool) {
	s.t.Helper()
	s.syncCentral()
	isFlagged := s.hasGapOnDay(offset) || s.listUnverifiedDays().contains(getTestDay(offset))
	if cents := s.sumCentralDay(offset)[cell.SalesCents]; cents != expectedCents || isFlagged != expectsFlag {
		s.t.Fatalf("day %d has %d cents and isFlagged=%t, expected %d and %t",
			offset, cents, isFlagged, expectedCents, expectsFlag)
	}
}

// Limit: the return to a snapshot has the flags of a restart, and no more. A snapshot keeps the files' creation times;
// for a copy of the files, see running_mark_test.go.
func TestRestartFromASnapshotListsTheLaterSalesAsAGap(t *testing.T) {
	for name, test := range map[string]struct {
		saleOffset              int
		tillsRetry, expectsFlag bool
	}{
		"sales of the current day":   {saleOffset: 1, expectsFlag: true},
		"late sales of an ended day": {saleOffset: 0},
		"tills_retry":                {saleOffset: 1, tillsRetry: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			s.editStore(func(store *chain.Store) { store.TillsRetry = test.tillsRetry })
			s.tradeOnDay(0)
			s.tradeOnDay(1)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			snapshot := s.disk.CopyFiles()
			lost := newSales("lost", 25, time.Duration(test.saleOffset)*oneDay+time.Hour)
			s.send(lost...)
			s.config.ManualTime = s.clock.now.Add(time.Second)
			s.restart(snapshot)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
			s.settle()
			s.requireCentralDay(test.saleOffset, 2000, test.expectsFlag)

			journal := slices.Concat(newSales("d0", 20, time.Hour), newSales("d1", 20, oneDay+time.Hour), lost)
			s.closeDaysWithTotals(journal)
			s.requireGaps(fmt.Sprintf("control_total_mismatch %d..%[1]d", test.saleOffset))
			s.send(journal...)
			s.requireVerified(journal)
		})
	}
}

// Limit: tills that cannot reach the gateway for 50 minutes look idle.
func TestOutageOfUnderAnHourIsAGap(t *testing.T) {
	const outageStart, recordedCount, missedCount = 16*time.Hour + 5*time.Minute, 1000, 200
	s := newStoreWithOutage(t, outageStart, outageStart+50*time.Minute)
	s.requireGaps("")
	s.requireUnverifiedDays("0..0") // The first day.

	s.closeWithTotals(3, 100*(recordedCount+missedCount), 0, recordedCount+missedCount)
	s.requireGaps("control_total_mismatch 3..3")
	s.send(newSales("missed", missedCount, 3*oneDay+outageStart)...)
	s.settle()
	s.requireGaps("")
}

// Limit: without the ids of the adopted sales, new late sales look like the start of a replay.
func TestNewLateSalesCountWithoutAReplayOfTheirDay(t *testing.T) {
	journal, late := newPricedSales("a", 20, time.Hour, 100), newSales("late", 15, time.Hour)
	s := newRestoredStore(t, journal)
	s.send(late...)
	s.settle()
	s.requireCentralDay(0, sumTransactions(journal).SalesCents, true)

	s.send(journal...)
	s.requireVerified(slices.Concat(journal, late))
}

// Limit: the 40 sales of the fenced disk may be among the 60 that the other gateway has released.
func TestSalesOfAFencedGatewayCountWithoutAReplay(t *testing.T) {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.advanceTo(oneDay + time.Hour)
	s.syncCentral()
	fenced, active := newSales("fenced", 40, oneDay), newSales("active", 60, oneDay)
	s.send(fenced...)
	fencedDisk := s.disk.CopyFiles()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(active...)
	s.settle()
	s.syncCentral()
	s.replaceDisk(fencedDisk)
	s.syncCentral()
	s.settle()
	s.requireCentralDay(1, 6000, true)

	journal := slices.Concat(newSales("d0", 20, time.Hour), fenced, active)
	s.send(journal...)
	s.requireVerified(journal)
}

func TestLateSaleIsReportedBeforeTheNextRelease(t *testing.T) {
	if !newStoreWithLateSales(t, 30).isListedCentrally(0) {
		t.Error("day 0 looks complete without its 30 late sales")
	}
}

// Limit: a version for one late sale would disclose the time of its upload.
func TestSingleLateSaleIsReportedBeforeTheNextRelease(t *testing.T) {
	s := newStoreWithLateSales(t, 1)
	s.requireCentralDay(0, 2000, false)
	if s.isListedCentrally(0) {
		t.Error("day 0 is listed before the next release, which times its late sale")
	}
	s.advanceTo(oneDay + 2*time.Hour + privacy.GracePeriod)
	s.syncCentral()
	if !s.isListedCentrally(0) {
		t.Error("day 0 looks complete after the next release, without its late sale")
	}
}

// newStoreWithLateSales returns a store that has synced after it saved count sales of the ended day 0.
func newStoreWithLateSales(t *testing.T, count int) *testStore {
	s := newTestStore(t)
	s.tradeOnDay(0)
	s.tradeOnDay(1)
	s.send(newSales("late", count, time.Hour)...)
	s.syncCentral()
	return s
}

// isListedCentrally reports whether the central summary has a day as a gap or as unreleased.
func (s *testStore) isListedCentrally(offset int) bool {
	reported := newSummaryBuilder(s.central.Summary)
	return slices.ContainsFunc(append(reported.gaps[:], reported.listUnreleasedDays()),
		func(days daySet) bool { return days.contains(getTestDay(offset)) })
}
