package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/wire"
)

func (s *testStore) requireOtherDisk(central *wire.Summary, expected bool) {
	s.t.Helper()
	if isOther, err := s.IsFromOtherDisk(central); err != nil || isOther != expected {
		s.t.Fatalf("IsFromOtherDisk(%v) is %t, expected %t; error %v", central, isOther, expected, err)
	}
}

func TestNoSentVersionIsFromAnotherDisk(t *testing.T) {
	s := newTestStore(t)
	var sent []*wire.Summary
	for startIndex := range uint64(maxWriterCount + 10) {
		protocol := uplink.NewProtocol(0, s.Gateway, startIndex+1)
		for range 2 {
			s.advanceTo(s.clock.now.Sub(testStart) + time.Hour)
			s.runProtocol(protocol)
			sent = append(sent, s.central.Summary)
		}
		if startIndex == 3 {
			s.rebuild()
		} else {
			s.restart(s.disk.CopyAfterPowerLoss(nil))
		}
		for _, summary := range sent {
			s.requireOtherDisk(summary, false)
		}
	}
}

func TestVersionsThatFollowASnapshotAreFromAnotherDisk(t *testing.T) {
	s := newTestStore(t)
	original := uplink.NewProtocol(0, s.Gateway, 1)
	s.tradeDays(0, 0)
	s.runProtocol(original)
	snapshot, ancestor := s.disk.CopyFiles(), s.central.Summary
	s.tradeDays(1, 1)
	s.runProtocol(original)
	lost := s.central.Summary
	s.replaceDisk(snapshot)
	s.central = crdt.State{}
	s.tradeDays(2, 3)
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	s.requireOtherDisk(ancestor, false)
	s.requireOtherDisk(lost, true)
	s.requireOtherDisk(s.central.Summary, false)
}
