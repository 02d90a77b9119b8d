package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/vfs/memfs"
)

// swapDirectory replaces the files under the running gateway, whose next write fails.
func (s *testStore) swapDirectory(files map[string][]byte) {
	s.t.Helper()
	s.disk.FailWrites(s.disk.GetWriteCount()+1, 1<<30)
	s.disk = memfs.New(files)
	s.directory = s.disk
	if _, err := s.Ingest(encodeLines(s.t, newSales("refused", 1, s.clock.now.Sub(testStart))), false); err == nil {
		s.t.Fatal("the write to the detached directory succeeded")
	}
}

func TestSwappedDirectoryDeletesNoCentralDay(t *testing.T) {
	for _, hasBackup := range []bool{false, true} {
		s := newTestStore(t)
		protocol := uplink.NewProtocol(0, s.Gateway, 1)
		s.tradeDays(0, 1)
		s.runProtocol(protocol)
		var backup map[string][]byte
		if hasBackup {
			backup = s.disk.CopyFiles()
		}
		s.send(newSales("late", 20, oneDay+15*time.Hour)...)
		s.tradeDays(2, 2)
		s.runProtocol(protocol)
		s.swapDirectory(backup)
		s.tradeDays(3, 9)
		if s.HasVersion(s.central.Summary.Version, s.central.Summary.Digest) {
			t.Fatalf("hasBackup=%t: the gateway takes the central version for an ancestor of its directory", hasBackup)
		}
		s.runProtocol(protocol)
		if footfall := s.sumCentral(cell.ViewPartition).Footfall; footfall != 220 || !s.isFlagged(3) {
			t.Errorf("hasBackup=%t: the central footfall is %d and the gaps are %q, expected 220 and a gap on day 3",
				hasBackup, footfall, s.formatGaps())
		}
	}
}

func TestSwappedDirectoryWithTheSameVersionIsAGap(t *testing.T) {
	s := newTestStore(t)
	protocol := uplink.NewProtocol(0, s.Gateway, 1)
	s.tradeDays(0, 1)
	s.runProtocol(protocol)
	backup := s.disk.CopyFiles()
	s.send(newSales("lost", 5, 2*oneDay+7*time.Hour)...)
	s.swapDirectory(backup)
	s.runProtocol(protocol)
	s.requireGaps("gateway_replaced 2..2")
}
