package gateway

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

func TestDowntimeIsAGapOnlyAfterACentralLoss(t *testing.T) {
	const expectedGaps = "gateway_replaced 5..35"
	for name, c := range map[string]struct {
		downtime                    time.Duration
		hasBackup, isCentralIntact  bool
		isRestartedAgain, isClaimed bool
		gaps                        string
	}{
		"restored aggregators":       {downtime: 2 * time.Hour, hasBackup: true, gaps: expectedGaps},
		"empty aggregators":          {downtime: 2 * time.Hour, gaps: expectedGaps},
		"second restart":             {downtime: 2 * time.Hour, isRestartedAgain: true, gaps: expectedGaps},
		"no release missed":          {downtime: time.Second, hasBackup: true, gaps: expectedGaps},
		"short restart, no loss":     {downtime: time.Second, isCentralIntact: true},
		"intact aggregators":         {downtime: 2 * time.Hour, isCentralIntact: true},
		"claim before the data loss": {downtime: 2 * time.Hour, isClaimed: true, isRestartedAgain: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTestStore(t)
			journal := s.tradeDays(0, 33)
			s.syncCentral()
			backup := s.central
			journal = append(journal, s.tradeDays(34, 34)...)
			s.syncCentral()
			s.requireNoError(s.Close())
			s.config.ManualTime = s.clock.now.Add(c.downtime)
			s.restart(s.disk.CopyFiles())
			if c.isClaimed {
				s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
			}
			if c.isRestartedAgain {
				s.replaceDisk(s.disk.CopyFiles())
			}
			if c.hasBackup {
				s.central, s.epoch = backup, s.epoch+crdt.RestoreMargin
			} else if !c.isCentralIntact {
				s.central = crdt.State{}
			}
			s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
			s.requireGaps(c.gaps)
			s.requireVerified(journal)
		})
	}
}

func TestReservedVersionIsInTheHistoryAfterACrash(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	before := s.GetSummary()
	reserved, err := s.ReserveVersion(77)
	s.requireNoError(err)
	s.restart(s.disk.CopyAfterPowerLoss(nil))
	after := s.GetSummary()
	if reserved <= before.Version || after.Version <= reserved || !s.HasVersion(reserved, 77) ||
		s.HasVersion(reserved, before.Digest) || !s.HasVersion(before.Version, before.Digest) ||
		!s.HasVersion(after.Version, before.Digest) {
		t.Errorf("reserved version %d between %v and %v; digests are %v", reserved, before, after, s.engine.state.Digests)
	}
}

func TestBackupsOfBothTiersListTheLaterSalesAsAGap(t *testing.T) {
	requireGapAfterBackupsOfBothTiers(t, time.Second) // A manual clock that has not moved shows no restart.
}

// Under a system clock, a restart counts even if no time has passed since the backup.
func TestBackupsOfBothTiersListAGapWithoutElapsedTime(t *testing.T) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	clock := &fakeClock{elapsed: s.clock.now.Sub(testStart)}
	s.config.Clock = clock.readTime
	s.restart(s.disk.CopyFiles())
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.settle()
	s.requireCentralDay(0, 3690, false)
	s.restart(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 2))
	s.settle()
	s.requireCentralDay(0, 2190, true)
}

func TestBackupsOfBothTiersFromBeforeAReleaseListAGap(t *testing.T) {
	requireGapAfterBackupsOfBothTiers(t, time.Hour)
}

func requireGapAfterBackupsOfBothTiers(t *testing.T, backupAge time.Duration) {
	s := newTestStore(t)
	s.tradeDays(0, 1)
	s.syncCentral()
	gatewayBackup, centralBackup := s.disk.CopyFiles(), s.central
	s.send(newSales("late", 15, 12*time.Hour)...)
	s.requireSalesOrGap(3690)
	s.advanceTo(s.clock.now.Sub(testStart) + backupAge)
	s.replaceDisk(gatewayBackup)
	s.central, s.epoch = centralBackup, s.epoch+crdt.RestoreMargin
	s.runProtocol(uplink.NewProtocol(0, s.Gateway, 1))
	s.requireSalesOrGap(3690)
}
