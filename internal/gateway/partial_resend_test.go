package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestRebuildDuringAPartialResendKeepsTheUnsentDays(t *testing.T) {
	requireFirstDayAfterPartialResend(t, 1)
}

func TestRebuildKeepsOldUnsentDaysBesideOneInTheWindow(t *testing.T) {
	requireFirstDayAfterPartialResend(t, 15)
}

// requireFirstDayAfterPartialResend rebuilds a gateway of 41 days after a version that lacks the first unsentCount.
func requireFirstDayAfterPartialResend(t *testing.T, unsentCount int) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 39)
	s.syncCentral()
	journal = append(journal, s.tradeDays(40, 40)...)
	s.syncCentral()
	s.sendPartialVersion(unsentCount)

	s.rebuild()
	s.adoptPartialVersion()
	if cents := s.sumCentralDay(0)[cell.SalesCents]; cents != 2190 {
		t.Fatalf("day 0 has %d of 2190 cents; gaps are %q", cents, s.formatGaps())
	}
	s.send(journal[len(journal)-40:]...)
	s.requireExact(journal)
}

func TestRebuildAfterAnInterruptedHistoryImportCountsNoSaleTwice(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.settle()
	withheldSales, postedSales := newSales("withheld", 40, -50*oneDay), newSales("posted", 4, -51*oneDay)
	s.sendForCodes(true, withheldSales...)
	s.syncCentral()
	s.sendForCodes(true, postedSales...)
	s.settle()
	s.rebuild()
	s.syncCentral()
	s.requireExact(slices.Concat(journal, withheldSales, postedSales, s.tradeDays(2, 2)))
}

// sendPartialVersion replaces the central state with a version that lacks the first unsentCount days.
func (s *testStore) sendPartialVersion(unsentCount int) {
	partial, err := s.ReadDelta(0, &wire.Manifest{})
	s.requireNoError(err)
	unsentDays := &wire.DayRange{First: partial.Blocks[0].Day, Last: partial.Blocks[unsentCount-1].Day}
	partial.Blocks, partial.Summary.Withholding = partial.Blocks[unsentCount:], []*wire.DayRange{unsentDays}
	for _, digest := range s.GetManifest().Digests[:unsentCount] {
		partial.Summary.Digest -= digest
	}
	partial.Summary.Epoch = s.epoch
	partial.Summary.Version, err = s.ReserveVersion(partial.Summary.Digest)
	s.requireNoError(err)
	s.central, err = crdt.State{}.Join(partial)
	s.requireNoError(err)
}

// adoptPartialVersion restores from the central state, and sends the whole result.
func (s *testStore) adoptPartialVersion() {
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, s.central.ReadDelta(0, s.GetManifest())))
	s.central = crdt.State{}
	s.syncCentral()
}

// newStoreWithDeletedDays returns a store whose days 0 to 5 have no raw data, and the sums of 43 days.
func newStoreWithDeletedDays(t *testing.T) (s *testStore, sums []cell.Values) {
	s = newStoreWithRefundsAcrossDays(t)
	s.tradeDays(6, 40)
	s.syncCentral()
	s.tradeDays(41, 42)
	s.settle()
	s.syncCentral()
	for offset := range 43 {
		sums = append(sums, s.sumCentralDay(offset))
	}
	return s, sums
}

func TestDamagedDayDuringAPartialResendKeepsTheOtherUnsentDays(t *testing.T) {
	t.Parallel()
	s, sums := newStoreWithDeletedDays(t)
	expectedTotals := s.getRecorded()
	s.sendPartialVersion(6)
	s.damageDayFiles(1)
	s.adoptPartialVersion()
	s.settle()
	s.syncCentral()
	for offset, expected := range sums[:42] {
		if actual := s.sumCentralDay(offset); offset != 1 && offset != 2 && actual != expected {
			t.Errorf("day %d has %v, expected %v", offset, actual, expected)
		}
	}
	if totals := s.sumCentral(cell.ViewPartition); totals != expectedTotals {
		t.Errorf("the totals are %+v, expected %+v", totals, expectedTotals)
	}
	var ranges daySet
	ranges.addAll(s.engine.buffer.ListPostedRanges())
	expectedRanges := daySet{{First: getTestDay(1), Last: getTestDay(2)}}
	if !slices.Equal(ranges, expectedRanges) {
		t.Errorf("the sum of the damaged day is posted across %v, expected %v", ranges, expectedRanges)
	}
}

func TestRebuildKeepsAnUnsentDayThatChangedAfterThePartialVersion(t *testing.T) {
	t.Parallel()
	s, _ := newStoreWithDeletedDays(t)
	s.replaceDisk(nil) // An adopted day has no raw data, and still accepts history.
	s.syncCentral()
	s.sendPartialVersion(6)
	s.sendForCodes(true, newSales("late", 20, 4*oneDay+time.Hour)...)
	s.settle()
	s.rebuild()
	s.adoptPartialVersion()
	isNoonCell := func(c cell.Cell) bool { return c.Day == getTestDay(4) && c.Slot == 12 }
	if !slices.ContainsFunc(s.central.ListCells(), isNoonCell) {
		t.Errorf("day 4 has no cell of 12:00; gaps are %q", s.formatGaps())
	}
}

// The last versions before the rebuild are in the log only. The rebuilt gateway must not release under their numbers.
func TestReleaseAfterARebuildIsNoUnsentDay(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 0)
	s.settle()
	s.syncCentral()
	s.advanceTo(oneDay + 9*time.Hour)
	withheldSales, postedSales := newSales("withheld", 40, -50*oneDay), newSales("posted", 4, -51*oneDay)
	s.sendForCodes(true, withheldSales...)
	s.syncCentral()
	s.sendForCodes(true, postedSales...)
	s.rebuild()
	s.settle()
	journal = append(journal, s.tradeDays(2, 5)...)
	s.requireExact(slices.Concat(journal, withheldSales, postedSales))
}
