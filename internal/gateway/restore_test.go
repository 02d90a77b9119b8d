package gateway

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

var restoreSeeds = flag.Int("restore-seeds", 12, "seeds of the tests of random restores")

func selectFrom(transactions []simulate.Transaction, sinceStart time.Duration) []simulate.Transaction {
	return slices.DeleteFunc(slices.Clone(transactions), func(t simulate.Transaction) bool {
		return t.Time.Before(testStart.Add(sinceStart))
	})
}

// requireBetween settles, syncs, and checks that the central totals have neither fallen nor passed those of all.
func (s *testStore) requireBetween(all []simulate.Transaction) {
	s.t.Helper()
	before := s.sumCentral(cell.ViewPartition)
	s.syncCentral()
	s.settle()
	s.syncCentral()
	s.getRecorded()
	after, limit := s.sumCentral(cell.ViewPartition), sumTransactions(all)
	if after.Footfall < before.Footfall || after.Footfall > limit.Footfall || after.SalesCents > limit.SalesCents ||
		after.RefundCents > limit.RefundCents {
		s.t.Fatalf("central totals went from %+v to %+v; all transactions sum to %+v", before, after, limit)
	}
}

func TestEmptyDiskReleasesNewSalesAndReplayMakesTheDayExact(t *testing.T) {
	t.Parallel()
	for _, isReplayedOffline := range []bool{false, true} {
		s := newTestStore(t)
		feed := s.newFeed(4, 2000)
		journal := s.runFeed(feed, time.Hour, 2*oneDay+14*time.Hour+30*time.Minute)
		s.syncCentral()
		s.replaceDisk(nil)
		if !isReplayedOffline {
			s.syncCentral()
			s.requireGaps("gateway_replaced 2..2, no_transactions 2..2") // The reserve of the lost disk had an hour.
			before := s.sumCentral(cell.ViewPartition)
			fresh := newSales("fresh", 20, 2*oneDay+15*time.Hour)
			s.send(fresh...)
			journal = append(journal, fresh...)
			s.requireBetween(journal)
			if s.sumCentral(cell.ViewPartition).Footfall != before.Footfall+20 {
				t.Fatal("new sales were held back")
			}
			s.requireGaps("gateway_replaced 2..2, no_transactions 2..2")
		}
		// A sale that the till uploaded late is in the journal of the day on which it was uploaded.
		s.send(journal...)
		s.requireVerified(journal)
		s.restart(s.disk.CopyAfterPowerLoss(nil))
		s.send(journal...)
		s.requireExact(journal)
	}
}

func TestReplayOfOneDayHasTheRightTotalsDespiteReturnsOfEarlierDays(t *testing.T) {
	s := newTestStore(t)
	journal := append(newSales("a", 30, time.Hour), newReturn("r0", "a-0", 2*time.Hour, 11))
	s.send(journal...)
	s.advanceTo(oneDay + 3*time.Hour)
	released := append(append(newSales("b", 30, oneDay+time.Hour), newSales("c", 12, oneDay)...),
		newReturn("r1", "a-1", oneDay+time.Hour, 20))
	s.send(released...)
	s.requireExact(append(journal, released...))
	s.advanceTo(oneDay + 4*time.Hour)
	lost := append(newSales("late", 3, oneDay+time.Hour), newReturn("r2", "a-2", oneDay+2*time.Hour, 35))
	s.send(lost...)
	s.syncCentral()
	s.replaceDisk(nil)
	s.syncCentral()
	journal = slices.Concat(journal, released, lost)

	s.send(released[:10]...)
	s.requireBetween(journal)
	s.requireGaps("gateway_replaced 1..1")
	s.send(selectFrom(journal, oneDay)...)
	s.requireExact(journal)
	s.requireUnverifiedDays("0..1")
	s.send(journal...)
	s.requireVerified(journal)

	for index := range 10 {
		journal = append(journal, newReturn(fmt.Sprint("after-", index), fmt.Sprint("b-", index), oneDay+5*time.Hour, 9))
	}
	s.send(journal[len(journal)-10:]...)
	s.requireExact(journal)
	hourly := s.readPartition(1, 1)
	if !slices.ContainsFunc(hourly, func(c Cell) bool { return c.Hour != nil && c.RefundCents == 90 }) {
		t.Errorf("the return of a replayed sale did not revise its hourly cell: %+v", hourly)
	}
}

func TestSettleBeforeTheRestoreMustBeRepeated(t *testing.T) {
	s := newTestStore(t)
	before, after := newSales("before", 20, 0), newSales("after", 25, 5*time.Hour)
	s.send(before...)
	s.requireExact(before)
	s.advanceTo(5 * time.Hour)
	s.replaceDisk(nil)
	s.send(after...)
	s.settle()
	s.requireCentralFootfall(20)
	s.settle()
	s.requireCentralFootfall(45)
}

func TestSmallExcessOfAReplayIsWithheldLikeAnyOtherRemainder(t *testing.T) {
	s := newTestStore(t)
	journal := newSales("a", 23, 0)
	s.send(journal[:20]...)
	s.requireExact(journal[:20])
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(journal...)
	s.advanceTo(3 * time.Hour)
	if totals, err := s.GetTotals(); err != nil || totals.Withheld.Footfall != 3 {
		t.Errorf("totals %+v, error %v; expected 3 withheld sales", totals, err)
	}
	s.requireExact(journal)
}

func TestReplayedVoidsKeepTheirOutcome(t *testing.T) {
	s := newTestStore(t)
	early, late := append(newSales("a", 20, time.Hour), newVoid("early", "a-0", time.Hour+time.Minute)),
		newVoid("late", "a-1", 3*time.Hour)
	s.send(early...)
	s.advanceTo(3 * time.Hour)
	s.settle()
	s.send(late)
	s.settle()
	s.syncCentral()
	expected := s.getRecorded()
	s.replaceDisk(nil)
	s.syncCentral()
	s.send(append(early, late)...)
	s.settle()
	s.closeDaysWithTotals(append(early, late))
	s.requireGaps("")
	if s.getRecorded() != expected || expected.Footfall != 19 || expected.RefundCents != 100 {
		t.Errorf("recorded %+v, expected %+v", s.getRecorded(), expected)
	}
}

func TestOldDiskNeedsNoReplayOfTheDaysThatItHas(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	feed := s.newFeed(5, 300)
	journal := s.runFeed(feed, 6*time.Hour, 35*oneDay+6*time.Hour)
	s.syncCentral()
	backup := s.disk.CopyFiles()
	missed := s.runFeed(feed, time.Hour, 36*oneDay+12*time.Hour)
	s.syncCentral()
	s.replaceDisk(backup)
	s.syncCentral()
	if gaps := s.GetStatus().Gaps; len(gaps) == 0 || gaps[0].First < getTestDay(34) {
		t.Fatalf("gaps are %s, expected only days around the copy and the failure", s.formatGaps())
	}
	s.send(missed...)
	s.requireVerified(append(journal, missed...))
}

func TestRestoredDiskThatStaysOfflinePastTheWindowLosesNothing(t *testing.T) {
	t.Parallel()
	s := newTestStore(t)
	feed := s.newFeed(6, 200)
	journal := s.runFeed(feed, 6*time.Hour, 2*oneDay+6*time.Hour)
	s.requireExact(journal)
	s.replaceDisk(nil)
	offline := selectFrom(feed.ReadUntil(testStart.Add(40*oneDay)), 2*oneDay+6*time.Hour+time.Second)
	for batch := range slices.Chunk(offline, 100) {
		s.advanceTo(batch[len(batch)-1].UploadTime.Sub(testStart))
		s.send(batch...)
	}
	// Earlier releases deleted raw data without an ack, and such a directory must still restore.
	s.ackedVersion = math.MaxUint64
	s.advanceTo(s.clock.now.Sub(testStart))
	s.ackedVersion = 0
	if len(s.engine.state.Deleted) == 0 {
		t.Fatal("no raw data was deleted")
	}
	s.requireExact(append(journal, offline...))
}

func TestOldDiskDetectsAQuietVersionThatItNeverSent(t *testing.T) {
	s := newStoreOnOldDisk(t)
	s.syncCentral()
	s.requireGaps("gateway_replaced 0..0") // The previous day was still open.
}

func TestRebaseWithoutCentralOnlyJumpsTheVersion(t *testing.T) {
	s := newTestStore(t)
	sales := newSales("a", 20, 0)
	s.send(sales...)
	s.requireExact(sales)
	before := s.GetSummary()
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, nil))
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	after := s.GetSummary()
	if after.Version < crdt.VersionsPerEpoch || after.Digest != before.Digest ||
		!s.HasVersion(before.Version, before.Digest) ||
		!s.HasVersion(after.Version, after.Digest) || s.HasVersion(before.Version+1, before.Digest) ||
		s.HasVersion(after.Version, 1) {
		t.Errorf("summary went from %v to %v", before, after)
	}
	stale := s.central.ReadDelta(0, s.GetManifest())
	s.send(newSales("b", 20, 0)...)
	s.settle()
	if err := s.Rebase(0, stale); !errors.Is(err, crdt.ErrDiverged) || s.getRecorded().Footfall != 40 {
		t.Errorf("Rebase for an outdated manifest = %v", err)
	}
}

func TestExpiredDayIsAdoptedWithItsOriginalDigest(t *testing.T) {
	s := newTestStore(t)
	summed := []cell.Cell{{Key: cell.Key{Day: getTestDay(-500), Slot: cell.NoSlot, Product: 5},
		Values: cell.Values{900, 9, 9, 10, 0, 0, 9}}}
	block := &wire.Block{Day: int32(summed[0].Day), Replace: true, Expired: true, ExpiredDigest: 77,
		Cells: cell.AppendRows(nil, summed)}
	s.requireNoError(s.Rebase(crdt.VersionsPerEpoch,
		&wire.Delta{Summary: &wire.Summary{Version: 9, Digest: 77}, Blocks: []*wire.Block{block}}))
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	delta, err := s.ReadDelta(9, nil)
	s.requireNoError(err)
	if delta.Summary.Digest != 77 || !delta.Blocks[0].Expired || delta.Blocks[0].ExpiredDigest != 77 ||
		s.getRecorded().SalesCents != 900 {
		t.Errorf("delta = %v", delta)
	}
	codes := s.sendForCodes(true, newSales("replayed", 1, -500*oneDay)...)
	s.settle()
	if cents := s.getRecorded().SalesCents; codes != "" || cents != 900 {
		t.Errorf("a replayed sale gives codes %q and %d cents, expected no rejection and 900", codes, cents)
	}
	// The sale may be a new one, so its day must stay flagged.
	s.requireGaps("gateway_replaced -500..-500, gateway_replaced 0..0, no_transactions -499..-1")
}
