package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestReplayProvesADayWhoseHoursHaveExpired(t *testing.T) {
	s := newTestStore(t)
	journal := s.tradeDays(0, 1)
	journal = append(journal, newReturn("return", journal[0].ID, oneDay+13*time.Hour, 40))
	s.send(journal...)
	s.requireExact(journal)
	sum, state := s.sumCentralDay(0), s.central.ReadDelta(0, &wire.Manifest{})
	summed := []cell.Cell{{Key: cell.Key{Day: getTestDay(0), Slot: cell.NoSlot, Product: 5}, Values: sum}}
	state.Blocks[0] = &wire.Block{Day: int32(getTestDay(0)), Replace: true, Expired: true,
		ExpiredDigest: s.GetManifest().Digests[0], Cells: cell.AppendRows(nil, summed)}
	s.replaceDisk(nil)
	s.requireNoError(s.Rebase(s.epoch*crdt.VersionsPerEpoch, state))
	s.requireNoError(s.SaveEpoch(s.epoch, 0))

	if codes := s.sendForCodes(true, journal...); codes != "" {
		t.Fatalf("the replay has the rejections %q", codes)
	}
	s.advanceTo(3 * oneDay)
	s.closeWithCounts(journal, 0, 2)
	s.settle()
	s.requireGaps("")
	s.requireUnverifiedDays("")
	if digest := s.GetSummary().Digest; digest != state.Summary.Digest {
		t.Errorf("the replay has changed the digest from %d to %d", state.Summary.Digest, digest)
	}
}
