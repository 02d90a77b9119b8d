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
