package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

// startOnFileCopy restarts on files as if cp had written them, at the current time.
func (s *testStore) startOnFileCopy(files map[string][]byte) {
	s.t.Helper()
	s.config.ManualTime = s.clock.now
	s.useDisk(files)
	s.disk.SetCreationTime(1)
	s.requireNoError(s.tryOpen())
}

// syncAfterClaims syncs as a new process, after otherClaimCount claims by other processes, which wrote nothing.
func (s *testStore) syncAfterClaims(otherClaimCount uint64) {
	s.t.Helper()
	savedEpoch, err := s.GetEpoch()
	s.requireNoError(err)
	s.epoch = savedEpoch + otherClaimCount
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, s.epoch+1))
}

func TestCopyOfARunningGatewayIsAGap(t *testing.T) {
	for name, injectFault := range map[string]func(*testStore){
		"no other fault": func(*testStore) {},
		"power loss":     func(s *testStore) { s.startOnFileCopy(s.disk.CopyAfterPowerLoss(nil)) },
		"clean stop": func(s *testStore) {
			s.requireNoError(s.Close())
			s.startOnFileCopy(s.disk.CopyFiles())
		},
		"rebuild": func(s *testStore) {
			s.config.Rebuild = true
			s.startOnFileCopy(s.disk.CopyFiles())
			s.config.Rebuild = false
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestStore(t)
			journal := s.tradeDays(0, 1)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			files := s.disk.CopyFiles()
			journal = append(journal, s.tradeDays(2, 3)...)
			s.startOnFileCopy(files)
			injectFault(s)
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
			s.requireGaps("gateway_replaced 2..4, no_transactions 2..3")
			s.send(journal...)
			s.requireVerified(journal)
			s.startOnFileCopy(s.disk.CopyAfterPowerLoss(nil)) // The mark now has this creation time.
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 3))
			s.requireGaps("")
		})
	}
}

func TestCopyOfARunningGatewayIsAGapAfterAnyFailedWrite(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	files, central := s.disk.CopyFiles(), s.central
	s.startOnFileCopy(files)
	for writeIndex := range s.disk.GetWriteCount() {
		s.useDisk(files)
		s.disk.SetCreationTime(1)
		s.disk.FailWrites(writeIndex+1, writeIndex+100)
		if s.tryOpen() == nil {
			_ = s.Close() // It may report the injected failure.
		}
		s.central = central
		s.disk.SetWriteHook(nil)
		s.requireNoError(s.tryOpen())
		s.syncCentral()
		s.requireGaps("gateway_replaced 2..2")
	}
}

func TestLaterCentralVersionBoundsTheGapOfACopy(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 0)
	s.syncCentral()
	files := s.disk.CopyFiles()
	s.tradeDays(1, 3)
	s.syncCentral()
	s.startOnFileCopy(files)
	s.syncCentral()
	s.requireGaps("gateway_replaced 4..4")
}

func TestCopyOfAStoppedGatewayIsNoGap(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	s.requireNoError(s.Close())
	s.startOnFileCopy(s.disk.CopyAfterPowerLoss(nil))
	s.syncAfterClaims(0)
	s.requireGaps("")
}

func TestFileBackupsOfBothTiersListTheLaterSalesAsAGap(t *testing.T) {
	s := newTestStore(t)
	journal, late := s.tradeDays(0, 1), newSales("late", 15, 12*time.Hour)
	s.syncCentral()
	files, central := s.disk.CopyFiles(), s.central
	s.send(late...)
	s.requireSalesOrGap(3690)
	s.startOnFileCopy(files)
	s.central, s.epoch = central, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.requireGaps("gateway_replaced 0..2")
	s.send(late...)
	s.requireVerified(slices.Concat(journal, late))
}
