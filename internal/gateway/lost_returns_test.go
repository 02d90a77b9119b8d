package gateway

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

// listUnverifiedDays returns the days that the central state lists as unverified.
func (s *testStore) listUnverifiedDays() (days daySet) {
	for _, caveat := range s.central.Summary.Caveats {
		if caveat.Kind == wire.Caveat_UNVERIFIED {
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
	if s.listUnverifiedDays().contains(getTestDay(offset)) {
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
	h.requireRefunds(0, "5 inexact")
	h.requireRefunds(2, "65 inexact")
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

func TestRebuildKeepsAWithheldReturnOnTheDayOfItsSale(t *testing.T) {
	h := newReturnHistory(t, true)
	h.config.Rebuild = true
	h.restoreDisk(h.disk.CopyFiles())
	h.verifyDays()
	h.requireRefunds(0, "70")
}

func TestFirstRefundOfAStoreThatIsLostBeforeAnyReleaseIsReported(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	s.syncCentral()
	s.send(newReturn("first", journal[0].ID, 2*oneDay+7*time.Hour, 65))
	s.replaceDisk(nil)
	s.syncCentral()
	s.requireRefunds(0, "0 inexact")
}

// returnSaleOnDay3 trades on day 3, and returns 7 cents of sale on it.
func (s *testStore) returnSaleOnDay3(sale simulate.Transaction) {
	s.tradeDays(3, 3)
	s.send(newReturn("r", sale.ID, 3*oneDay+12*time.Hour, 7))
}

// newStoreWithLostDay returns a restored store whose disk lacks the sales of day 1, and the journal of days 0 to 2.
func newStoreWithLostDay(t *testing.T, isAcked bool) (*testStore, []simulate.Transaction) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	s.advanceTo(oneDay + 9*time.Hour)
	s.syncCentral()
	journal = append(journal, s.tradeDays(1, 1)...)
	if isAcked {
		s.syncCentral()
	}
	s.replaceDisk(backup)
	s.syncCentral()
	return s, append(journal, s.tradeDays(2, 2)...)
}

func TestReturnOfAnUnackedLostSaleIsInexactUntilTheReplay(t *testing.T) {
	s, journal := newStoreWithLostDay(t, false)
	s.returnSaleOnDay3(journal[20])
	s.requireRefunds(3, "7 inexact")
	s.send(journal...)
	s.requireRefunds(3, "0")
}

func TestReturnOfALostSaleStaysInexactAfterAClearing(t *testing.T) {
	for _, isAcked := range []bool{false, true} {
		s, journal := newStoreWithLostDay(t, isAcked)
		s.send(journal[21]) // An acked day becomes a gap with its first replayed sale.
		s.settle()
		_, err := s.ClearGaps(getTestDay(0), getTestDay(2))
		s.requireNoError(err)
		s.returnSaleOnDay3(journal[20])
		s.requireRefunds(1, "0 inexact")
		s.requireRefunds(3, "7 inexact")
	}
}

func TestReturnOfAFencedGatewaysSaleIsInexact(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 2)
	saleDay := int32(getTestDay(1))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: saleDay, Last: saleDay}))
	s.returnSaleOnDay3(newSale("fenced", oneDay, 100))
	s.requireRefunds(3, "7 inexact")
	_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
	s.requireNoError(err)
	s.requireRefunds(3, "7 inexact")
}

// requireCaveatOfClearedLoss loses and clears day 1, rebuilds, and then returns a sale of that day.
func (s *testStore) requireCaveatOfClearedLoss() {
	s.tradeDays(1, 2)
	saleDay := int32(getTestDay(1))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: saleDay, Last: saleDay}))
	_, err := s.ClearGaps(getTestDay(1), getTestDay(1))
	s.requireNoError(err)
	s.syncCentral()
	s.rebuild()
	s.syncCentral()
	s.returnSaleOnDay3(newSale("fenced", oneDay, 100))
	s.requireRefunds(3, "7 inexact")
	if days := s.listUnverifiedDays(); !days.contains(getTestDay(1)) {
		s.t.Errorf("the caveat has the days %v, expected the cleared day %v too", days, getTestDay(1))
	}
}

func TestRebuildKeepsAClearedLoss(t *testing.T) {
	s := newTestStore(t)
	s.send(newReturn("first", s.tradeDays(0, 0)[0].ID, 13*time.Hour, 1))
	s.requireCaveatOfClearedLoss()
}

func TestControlTotalsEndTheCaveatOfAGapDayBeforeTheWindow(t *testing.T) {
	s := newTestStore(t)
	journal := append(s.tradeDays(0, 20), newReturn("r", "unknown", 20*oneDay+13*time.Hour, 7))
	s.send(journal[len(journal)-1])
	gapDay := int32(getTestDay(0))
	s.requireNoError(s.ReportSecondGateway(&wire.Conflict{Number: 1, First: gapDay, Last: gapDay}))
	s.requireRefunds(20, "7 inexact")
	journal = append(journal, s.tradeDays(21, 40)...)
	s.closeDaysWithTotals(journal)
	s.requireRefunds(20, "7")
}

// See journal/bugs/gateway-recovery.md#return-of-lost-sale-is-exact.
func TestRebuildKeepsAClearedLossOfAStoreWithoutRefunds(t *testing.T) {
	s := newTestStore(t)
	s.requireCaveatOfClearedLoss()
}

func TestSecondRebuildTakesNoClearedRejectionForALoss(t *testing.T) {
	for _, rebuildCount := range []int{1, 2} {
		s := newTestStore(t)
		journal := s.tradeDays(0, 0)
		_, err := s.Ingest(parseLines(t, []byte("{\"malformed\n")), false)
		s.requireNoError(err)
		journal = append(journal, s.tradeDays(1, 2)...)
		_, err = s.ClearGaps(getTestDay(0), getTestDay(1))
		s.requireNoError(err)
		journal = append(append(journal, s.tradeDays(3, 3)...), newReturn("r", "unknown", 3*oneDay+12*time.Hour, 7))
		s.send(journal...)
		s.requireRefunds(3, "7")
		for range rebuildCount {
			s.rebuild()
			s.syncCentral()
		}
		s.closeDaysWithTotals(append(journal, s.tradeDays(4, 4)...))
		s.tradeDays(6, 6)
		s.send(newReturn("later", "unknown", 6*oneDay+7*time.Hour, 9))
		s.requireRefunds(3, "7")
		s.requireRefunds(6, "9")
	}
}
