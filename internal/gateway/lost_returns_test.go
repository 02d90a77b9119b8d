package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/basket"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// listInexactRefundDays returns the days whose refunds by sale date a central caveat makes inexact.
func (s *testStore) listInexactRefundDays() (days daySet) {
	for _, caveat := range s.central.Summary.Caveats {
		if caveat.Kind == wire.Caveat_UNLINKED_RETURNS || caveat.Kind == wire.Caveat_LOST_RETURNS {
			days.addAll(daySet{crdt.ToDayRange(caveat)})
		}
	}
	return days
}

// requireRefunds settles, and compares the central refunds of a sale date. expected ends in " inexact" with a caveat.
func (s *testStore) requireRefunds(offset int, expected string) {
	s.t.Helper()
	s.settle()
	s.syncCentral()
	actual := fmt.Sprint(s.sumCentralDay(offset)[cell.RefundCents])
	if s.listInexactRefundDays().contains(getTestDay(offset)) {
		actual += " inexact"
	}
	if actual != expected {
		s.t.Fatalf("the refunds of day %d are %q, expected %q; gaps are %q", offset, actual, expected, s.formatGaps())
	}
}

// returnHistory is a store that withholds a return of 65 cents, paid on day 2, of a sale of day 0.
type returnHistory struct {
	*testStore
	// earlierJournal has days 0 and 1, which backup has too, and lastJournal has day 2.
	earlierJournal, lastJournal []simulate.Transaction
	backup                      map[string][]byte
}

// newReturnHistory also releases a return of 5 cents of the same days if hasReleasedReturn is set.
func newReturnHistory(t *testing.T, hasReleasedReturn bool) *returnHistory {
	h := &returnHistory{testStore: newTestStore(t)}
	h.earlierJournal = h.tradeDays(0, 1)
	h.syncCentral()
	h.backup = h.disk.CopyFiles()
	noon := 2*oneDay + 12*time.Hour
	h.advanceTo(noon + time.Hour)
	h.lastJournal = newSales("last", 20, noon)
	if hasReleasedReturn {
		h.lastJournal = append(h.lastJournal, newReturn("released", h.earlierJournal[0].ID, noon, 5))
	}
	h.send(h.lastJournal...)
	h.settle()
	h.lastJournal = append(h.lastJournal, newReturn("withheld", h.earlierJournal[1].ID, noon, 65))
	h.send(h.lastJournal...)
	h.advanceTo(noon + 3*time.Hour)
	h.syncCentral()
	return h
}

func (h *returnHistory) restoreDisk(files map[string][]byte) {
	h.replaceDisk(files)
	h.syncCentral()
}

func (h *returnHistory) verifyDays() {
	h.closeDaysWithTotals(slices.Concat(h.earlierJournal, h.lastJournal))
	h.requireGaps("")
}

func TestLostReturnMakesTheDayOfItsSaleInexactUntilItIsReplayed(t *testing.T) {
	h := newReturnHistory(t, false)
	h.restoreDisk(h.backup)
	h.requireRefunds(0, "0 inexact")
	h.restart(h.disk.CopyFiles())
	h.restoreDisk(h.backup)
	h.requireRefunds(0, "0 inexact")
	h.send(h.lastJournal...)
	h.verifyDays()
	h.requireRefunds(0, "65")
}

func TestReturnThatADamagedLogLosesMakesTheDayOfItsSaleInexact(t *testing.T) {
	h := newReturnHistory(t, true)
	name, usedBytes := h.findLastSegment()
	h.send(newReturn("lost", h.earlierJournal[2].ID, 2*oneDay+12*time.Hour, 7))
	files := h.disk.CopyFiles()
	files[name][usedBytes+20] ^= 1
	h.restoreDisk(files)
	h.requireRefunds(0, "70 inexact")
}

func TestClearedLossKeepsTheDayOfALostReturnsSaleInexact(t *testing.T) {
	h := newReturnHistory(t, false)
	h.restoreDisk(nil)
	h.tradeDays(3, 3)
	_, err := h.ClearGaps(getTestDay(0), getTestDay(3))
	h.requireNoError(err)
	h.requireRefunds(0, "0 inexact")
	h.restoreDisk(nil)
	h.closeWithTotals(3, 2250, 0, 20)
	h.advanceTo(5 * oneDay)
	h.closeWithTotals(4, 0, 0, 0)
	h.requireRefunds(0, "0 inexact")
}

func TestQuarantinedReturnMovesToTheDayOfItsSale(t *testing.T) {
	h := newReturnHistory(t, true)
	h.restoreDisk(h.backup)
	h.send(h.lastJournal...)
	h.verifyDays()
	h.requireRefunds(0, "70")
	h.requireRefunds(2, "0")
	h.requireExact(slices.Concat(h.earlierJournal, h.lastJournal))
}

func TestQuarantinedReturnOfAnUnreplayedSaleIsInexactUntilThatReplay(t *testing.T) {
	h := newReturnHistory(t, true)
	h.restoreDisk(nil)
	h.send(h.lastJournal...)
	h.verifyDays()
	h.requireRefunds(0, "5 inexact")
	h.requireRefunds(2, "65 inexact")
	h.restart(h.disk.CopyFiles())
	h.send(h.earlierJournal...)
	h.verifyDays()
	h.requireRefunds(0, "70")
	h.requireRefunds(2, "0")
}

func TestRebuildKeepsAWithheldReturnOnTheDayOfItsSale(t *testing.T) {
	h := newReturnHistory(t, true)
	h.config.Rebuild = true
	h.restoreDisk(h.disk.CopyFiles())
	h.verifyDays()
	h.requireRefunds(0, "70")
}

func TestRestoreOfAStoreWithoutRefundsLeavesEarlierDaysExact(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(0, "0")
}

func TestFirstRefundOfAStoreThatIsLostBeforeAnyReleaseIsReported(t *testing.T) {
	if knownbug.ExpectFailure(t, `the refunds of day 0 are "0", expected "0 inexact"`) {
		return
	}
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.send(newReturn("first", journal[0].ID, 2*oneDay+7*time.Hour, 65))
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(0, "0 inexact")
}

// requireSaleDaysRightOrInexact settles, and compares each exact day's net amount by sale date with the journal.
func (s *randomStore) requireSaleDaysRightOrInexact() {
	s.t.Helper()
	s.syncCentral()
	s.settle()
	s.syncCentral()
	model := oracle.NewStore(time.UTC)
	model.Record(s.listUnreversed())
	draft, inexactDays := newDraft(s.central.Summary), s.listInexactRefundDays()
	inexactDays.addAll(draft.listUnreleasedDays())
	inexactDays.addAll(s.engine.buffer.ListPostedRanges())
	for _, days := range draft.gaps {
		inexactDays.addAll(days)
	}
	for offset := range int(s.getElapsed()/oneDay) + 1 {
		if inexactDays.contains(getTestDay(offset)) {
			continue
		}
		sum, totals := s.sumCentralDay(offset), model.SumDays()[getTestDay(offset).String()]
		expected := basket.Amount{Cents: totals.SalesCents - totals.RefundCents, Units: totals.Units - totals.RefundUnits}
		if actual := basket.GetSales(sum).Subtract(basket.GetRefunds(sum)); actual != expected {
			s.t.Fatalf("day %d is exact with the net amount %+v, expected %+v; gaps are %q",
				offset, actual, expected, s.formatGaps())
		}
	}
}

func TestEachSaleDateIsRightOrInexactAfterRandomRestores(t *testing.T) {
	for seed := range uint64(*restoreSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := newRandomStore(t, seed)
			trade := func() {
				for range 5 + s.random.IntN(15) {
					s.tradeHours(40, s.addTransaction)
					if s.random.IntN(8) == 0 {
						s.settle()
					}
				}
			}
			trade()
			s.syncCentral()
			s.backup = s.disk.CopyFiles()
			trade()
			s.advanceTo(s.getElapsed() + 70*time.Minute)
			s.syncCentral()
			s.failDisk(0)
			s.requireSaleDaysRightOrInexact()
			trade()
			s.sendForCodes(false, s.journal[s.random.IntN(len(s.journal)):]...)
			s.requireSaleDaysRightOrInexact()
			s.send(s.journal...)
			s.closeDaysWithTotals(s.listUnreversed())
			s.requireSaleDaysRightOrInexact()
			if days := s.listInexactRefundDays(); len(days) > 0 {
				t.Errorf("the refunds of %v are inexact after a whole replay with control totals", days)
			}
		})
	}
}
