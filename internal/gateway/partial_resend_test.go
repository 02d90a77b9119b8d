package gateway

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/wire"
)

func TestRebuildDuringAPartialResendKeepsTheUnsentDays(t *testing.T) {
	requireFirstDayAfterPartialResend(t, 1)
}

func TestRebuildKeepsOldUnsentDaysBesideOneInTheWindow(t *testing.T) {
	if knownbug.ExpectFailure(t, `day 0 has 0 of 2190 cents; gaps are "gateway_replaced 0\.\.`) {
		return
	}
	requireFirstDayAfterPartialResend(t, 15)
}

// requireFirstDayAfterPartialResend rebuilds a gateway of 41 days after a version that lacks the first unsentCount.
func requireFirstDayAfterPartialResend(t *testing.T, unsentCount int) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 39)
	s.syncCentral()
	journal = append(journal, s.tradeDays(40, 40)...)
	s.syncCentral()

	partial, err := s.ReadDelta(0, &wire.Manifest{})
	s.requireNoError(err)
	unsentDays := &wire.DayRange{First: partial.Blocks[0].Day, Last: partial.Blocks[unsentCount-1].Day}
	partial.Blocks, partial.Summary.Withholding = partial.Blocks[unsentCount:], []*wire.DayRange{unsentDays}
	for _, digest := range s.GetManifest().Digests[:unsentCount] {
		partial.Summary.UnsentDigest += digest
	}
	partial.Summary.Digest -= partial.Summary.UnsentDigest
	partial.Summary.Epoch = s.epoch
	partial.Summary.Version, err = s.ReserveVersion(partial.Summary.Digest)
	s.requireNoError(err)
	s.central, err = crdt.State{}.Join(partial)
	s.requireNoError(err)

	files := s.disk.CopyFiles()
	files[checkpointName][20] ^= 1
	s.replaceDisk(files)
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, s.central.ReadDelta(0, s.GetManifest())))
	s.central = crdt.State{}
	s.syncCentral()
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
