package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/tools/simulate"
)

// TestRestoreProcedureEndsExact follows docs/operators/recover-store.md. The history is longer than the
// replay.
func TestRestoreProcedureEndsExact(t *testing.T) {
	const lossOffset = 70
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newTestStore(t)
			feed := s.newFeed(seed, []int{60, 300}[seed%2])
			var journal []simulate.Transaction
			for offset := range time.Duration(lossOffset + 1) {
				journal = append(journal, s.runFeed(feed, 4*time.Hour, offset*oneDay+14*time.Hour)...)
				s.syncCentral()
			}
			s.adoptOnEmptyDisk()
			// The store's first day is unverified too, for another reason.
			unverified := s.GetStatus().Unverified
			firstOffset := lossOffset - 2*s.catalog.CorrectionWindowDays - 1
			s.sendForCodes(true, slices.DeleteFunc(slices.Clone(journal), func(x simulate.Transaction) bool {
				return x.Time.Before(testStart.AddDate(0, 0, firstOffset))
			})...)
			journal = append(journal, s.runFeed(feed, 4*time.Hour, (lossOffset+4)*oneDay)...)
			for offset := firstOffset; offset <= lossOffset; offset++ {
				totals := ControlTotals{TransactionCount: new(countTransactions(journal, offset))}
				if result, err := s.CloseDay(getTestDay(offset), totals, localCaller); err != nil || result.HasMismatch {
					t.Errorf("day %d: differences=%v error=%v", offset, result.Differences, err)
				}
			}
			s.requireExact(journal)
			if actual := s.GetStatus().Unverified; !slices.Equal(actual, unverified[:1]) {
				t.Errorf("the unverified days are %v after a replay from %s, expected %v",
					actual, getTestDay(firstOffset), unverified[:1])
			}
			s.requireGaps("")
		})
	}
}

func TestFastClockAtAnAdoptionPostponesDeletionByOneWindowOnly(t *testing.T) {
	s, clock := newRealClockStore(t)
	clock.elapsed = 2 * time.Hour
	sales := newSales("replayed", 20, time.Hour)
	s.send(sales...)
	s.requireExact(sales)
	s.restart(nil)
	clock.offset = 365 * oneDay
	s.syncCentral()
	clock.offset = 0
	s.send(sales...)
	for range s.catalog.CorrectionWindowDays + 2 {
		clock.elapsed += oneDay
		s.requireNoError(s.RunDueReleases())
		s.syncCentral()
	}
	s.requireDeleted(sales[0].ID)
}

func TestProvenDayIsAGapWhileItsRefundAwaitsAnOriginal(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	void := newVoid("void", journal[0].ID, oneDay+6*time.Hour)
	void.Lines = journal[0].Lines
	s.send(void)
	s.adoptOnEmptyDisk()
	s.send(void)
	sales := s.tradeDays(1, 1)
	if result := s.closeWithTotals(1, sumTransactions(sales).SalesCents, 100, 20); result.HasMismatch {
		t.Fatalf("the totals differ by %v", result.Differences)
	}
	s.requireGaps("gateway_replaced 1..1")
	s.send(journal...)
	s.requireRefunds(1, "100 inexact")
	s.requireGaps("")
	s.closeWithTotals(0, sumTransactions(journal).SalesCents, 0, 20)
	s.requireRefunds(0, "100")
}
