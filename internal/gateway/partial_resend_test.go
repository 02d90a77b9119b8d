package gateway

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestRebuildDuringAPartialResendKeepsTheUnsentDays(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 39)
	s.syncCentral()
	journal = append(journal, s.tradeDays(40, 40)...)
	s.syncCentral()

	partial, err := s.ReadDelta(0, &wire.Manifest{})
	s.requireNoError(err)
	unsentDay := partial.Blocks[0].Day
	partial.Blocks, partial.Summary.Withholding = partial.Blocks[1:], []*wire.DayRange{{First: unsentDay, Last: unsentDay}}
	partial.Summary.UnsentDigest = s.GetManifest().Digests[0]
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
