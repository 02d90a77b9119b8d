package gateway

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// editStore installs a catalog revision with a changed store.
func (s *testStore) editStore(edit func(*chain.Store)) {
	next := *s.catalog
	next.Revision, next.Stores = next.Revision+1, slices.Clone(next.Stores)
	edit(&next.Stores[0])
	s.config.Catalog = &next
	s.requireNoError(s.SetCatalog(&next))
}

func TestFailedReplayIsNoEvidence(t *testing.T) {
	s := newTestStore(t)
	s.advanceTo(8*time.Hour + 30*time.Minute)
	s.syncCentral()
	lost := newSales("lost", 20, 8*time.Hour)
	s.send(lost...)
	s.config.ManualTime = testStart.Add(11 * time.Hour)
	s.restart(nil)
	s.syncCentral()
	s.disk.FailWrites(s.disk.GetWriteCount()+1, math.MaxInt)
	if _, err := s.Ingest(encodeLines(t, lost), false); err == nil {
		t.Fatal("the replay was saved on a failing disk")
	}
	s.disk.FailWrites(0, 0)
	s.settle()
	s.requireGaps("gateway_replaced 0..0")
	s.send(lost...)
	s.requireVerified(lost)
}

func TestSalesOfTheOriginalAreNotMistakenForThoseOfItsClone(t *testing.T) {
	for name, line := range map[string]struct{ cents, units int64 }{"larger": {130, 1}, "twice as large": {200, 2}} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			shared := newPricedSales("shared", 30, 8*time.Hour, 500)
			s.advanceTo(9*time.Hour + 30*time.Minute)
			s.send(shared...)
			s.requireExact(shared)
			cloneFiles := s.disk.CopyFiles()
			own, cloned := newSales("own", 60, 9*time.Hour+40*time.Minute), newSales("cloned", 60, 9*time.Hour+40*time.Minute)
			for index := range own {
				own[index].Lines[0].AmountCents, own[index].Lines[0].Units = line.cents, line.units
			}
			s.send(own...)
			originalFiles := s.disk.CopyFiles()

			s.restart(cloneFiles)
			s.send(cloned...)
			s.advanceTo(11 * time.Hour)
			s.requireExact(slices.Concat(shared, cloned))

			s.replaceDisk(originalFiles)
			s.syncCentral()
			s.send(own...)
			s.settle()
			s.requireGaps("gateway_replaced 0..0")
			s.send(slices.Concat(shared, cloned)...)
			s.requireVerified(slices.Concat(shared, own, cloned))
		})
	}
}

func TestReportOfASecondGatewayIsAGapUntilControlTotalsAgree(t *testing.T) {
	s := newTestStore(t)
	conflict := &wire.Conflict{Number: 1, First: int32(getTestDay(0)), Last: int32(getTestDay(1))}
	s.send(newSales("a", 20, time.Hour)...)
	s.requireNoError(s.ReportSecondGateway(conflict))
	s.advanceTo(oneDay + time.Hour)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.settle()
	s.requireGaps("second_gateway 0..1")
	s.closeWithTotals(0, 2000, 0, 20)
	s.requireNoError(s.ReportSecondGateway(conflict))
	s.requireGaps("second_gateway 1..1")
}

func TestControlTotalsFromBeforeALossDoNotEndItsGap(t *testing.T) {
	s := newTestStore(t)
	s.send(newSales("a", 20, time.Hour)...)
	s.advanceTo(2 * oneDay)
	s.closeWithTotals(0, 2000, 0, 20)
	s.syncCentral()
	oldDisk := s.disk.CopyAfterPowerLoss(nil)
	day := int32(getTestDay(0))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: day, Last: day}))
	requireGap := func() {
		s.settle()
		if gaps := s.formatGaps(); !strings.Contains(gaps, "second_gateway 0..0") {
			t.Fatalf("gaps are %q, expected second_gateway 0..0 among them", gaps)
		}
	}
	requireGap()
	s.syncCentral()
	s.replaceDisk(oldDisk)
	s.syncCentral()
	requireGap()
}

func TestPanicOfAGroupLeaderConfirmsNoBatch(t *testing.T) {
	s := newTestStore(t)
	s.mutex.Lock()
	s.engine.shoppers = nil // The leader panics at its first line.
	var tills sync.WaitGroup
	for till := range 2 {
		tills.Go(func() {
			defer func() { _ = recover() }()
			if report, err := s.Ingest(encodeLines(t, newSales(fmt.Sprint(till), 1, 0)), false); err == nil {
				t.Errorf("till %d got %+v and no error", till, report)
			}
		})
	}
	for queuedCount := 0; queuedCount < 2; runtime.Gosched() {
		s.queueMutex.Lock()
		queuedCount = len(s.queue)
		s.queueMutex.Unlock()
	}
	s.mutex.Unlock()
	tills.Wait()
}

func TestDateOutsideTheStoresLifeAffectsOnlyItsOwnDay(t *testing.T) {
	s := newTestStore(t)
	s.editStore(func(store *chain.Store) { store.Opened, store.Closed = new(getTestDay(0)), new(getTestDay(1)) })
	s.advanceTo(3 * oneDay)
	sales := newSales("a", 20, time.Hour)
	codes := s.sendForCodes(true, slices.Concat(newSales("reset", 1, -9865*oneDay), sales, newSales("z", 1, 2*oneDay))...)
	if codes != "store_closed store_closed" || s.GetSummary().RecordingSince != testStart.Unix() {
		t.Errorf("codes %q, summary %v", codes, s.GetSummary())
	}
	s.requireExact(sales)
	s.requireGaps("rejected_transactions -9865..-9865, rejected_transactions 2..2, no_transactions 1..1")
}

func TestTillOutageStaysAGapAcrossClosuresClearingAndANewDisk(t *testing.T) {
	s := newTestStore(t)
	closures := []cell.DayRange{{First: getTestDay(6), Last: getTestDay(7)}}
	s.editStore(func(store *chain.Store) { store.Closures = closures })
	for offset := range time.Duration(5) {
		s.advanceTo(offset*oneDay + 9*time.Hour)
		s.send(newSales(fmt.Sprint(offset), 30, offset*oneDay+9*time.Hour)...)
	}
	s.advanceTo(10*oneDay + 9*time.Hour)
	s.requireGaps("no_transactions 5..5, no_transactions 8..9")
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	_, err := s.ClearGaps(getTestDay(9), getTestDay(99))
	s.requireNoError(err)
	s.advanceTo(12*oneDay + 9*time.Hour)
	s.requireGaps("no_transactions 5..5, no_transactions 8..8, no_transactions 11..11, " +
		"cleared 10..10, cleared_silence 9..9")
	s.closeWithTotals(8, 0, 0, 0)
	s.requireGaps("no_transactions 5..5, no_transactions 11..11, cleared 10..10, cleared_silence 9..9")
}

func TestRecordingSince(t *testing.T) {
	for name, test := range map[string]struct {
		start, sale, expected time.Duration
		isHistory             bool
	}{
		"started the day before": {start: -5 * time.Hour, sale: 9 * time.Hour, expected: 0},
		"started during the day": {start: 13*time.Hour + 20*time.Minute, sale: 15 * time.Hour, expected: 13 * time.Hour},
		"backlog of the tills":   {start: 13 * time.Hour, sale: 9*time.Hour + time.Minute, expected: 9 * time.Hour},
		"imported history":       {start: 0, sale: 9*time.Hour - 3*oneDay, expected: -3 * oneDay, isHistory: true},
	} {
		s := newTestStore(t)
		s.config.ManualTime = testStart.Add(test.start)
		s.restart(nil)
		s.sendForCodes(test.isHistory, newSales("a", 20, test.sale)...)
		s.advanceTo(2 * oneDay)
		s.syncCentral()
		s.replaceDisk(nil)
		s.syncCentral()
		if since := time.Unix(s.GetSummary().RecordingSince, 0); since.Sub(testStart) != test.expected {
			t.Errorf("%s: recording_since is %s", name, since.UTC())
		}
	}
}

func TestOldReceiptDoesNotTurnTheDaysBeforeTheFirstStartIntoZeros(t *testing.T) {
	s := newTestStore(t)
	s.send(slices.Concat(newSales("old", 1, -4*oneDay), newSales("a", 20, 0))...)
	s.settle()
	s.requireGaps("no_transactions -3..-1")
}
