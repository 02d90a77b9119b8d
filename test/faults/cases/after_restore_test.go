package cases

import (
	"net/http"
	"testing"

	"github.com/storesum/storesum/internal/crdt"
)

// waitForRestoreOutcome reports whether the gateway is fenced, once it is that or has written after a restore.
func (s *store) waitForRestoreOutcome() (isFenced bool) {
	s.fixture.t.Helper()
	return s.waitForStatus("fenced or restored", func(status gatewayStatus) bool {
		return status.IsFenced || status.AckedVersion > crdt.RestoreMargin*crdt.VersionsPerEpoch
	}).IsFenced
}

func TestStoreRemovedAfterItsLossWasAcceptedIsExpected(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, trading, lost := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(trading.Restart(f.ctx))
	backups.createBackup()
	f.requireNoError(lost.Restart(f.ctx))
	lost.tradeUntil(getTime(1, 7))
	lost.waitUntilAcked()
	f.requireNoError(lost.Wipe())
	backups.restoreAggregators(f.Aggregators...)
	trading.tradeUntil(getTime(1, 7))
	trading.waitUntilAcked()
	backups.acceptLoss(-1, lost)
	f.requireChainStatus(0, "partial")
	f.Chain.Stores = f.Chain.Stores[:1]
	f.applyChain()
	f.requireChainStatus(0, "partial")
}

func TestFailedBackupDoesNotAffectTheRestoreOfAStoreThatRetiresLater(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, s, other := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(s.Restart(f.ctx))
	s.tradeUntil(getTime(1, 7))
	s.waitUntilAcked()
	s.Kill()
	backups.createBackup()
	f.runClusterCommand("replace-gateway", other.ID) // Any revocation has the same effect.
	f.startOnEmptyDisks()
	f.applyChain()
	backups.requireCommandFailure("have lost data", backups.buildBackupArguments()...)
	s.restartAtTillTime()
	s.tradeUntil(getTime(1, 9))
	s.closeDay(0)
	s.waitUntilAcked()
	s.Kill()
	f.runClusterCommand("revoke", "--store", s.ID)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	for _, aggregator := range f.Aggregators {
		var list struct {
			Stores []struct {
				Store         string
				RestoredEpoch uint64 `json:"restored_epoch"`
			}
		}
		f.requireNoError(f.callEndpoint(aggregator.Node, f.AnalystToken, http.MethodGet, "/v1/stores", nil, &list))
		for _, health := range list.Stores {
			if health.Store == s.ID && health.RestoredEpoch > 0 {
				t.Fatalf("retired store %s is unavailable after the restore", s.ID)
			}
		}
	}
	s.requireDay(0, "exact")
}

func TestRunningGatewayOnAnOldDiskAdoptsTheRestoredHistory(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	for _, hour := range []int{7, 9, 11} { // The backup's epoch is then above the one that oldDisk will claim.
		s.restartAtTillTime()
		s.tradeUntil(getTime(2, hour))
		s.waitUntilAcked()
		s.Kill()
	}
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	s.returnable = nil
	s.restartAtTillTime()
	s.tradeUntil(getTime(2, 13))
	s.waitUntilAcked()
	backups.restoreAggregators(f.Aggregators...)
	if s.waitForRestoreOutcome() {
		t.Fatal("the only gateway is fenced")
	}
	s.requireDaySales(1)
}

func TestSupersededGatewayIsFencedAfterARestoreOfImportedHistory(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.requireNoError(f.StartAggregators(f.ctx))
	history := s.sellUntil(getTime(1, 7))
	s.returnable = nil
	s.restartAtTillTime()
	s.tradeUntil(getTime(1, 12))
	s.waitUntilAcked()
	superseded := s.Gateway
	superseded.Link.Cut()
	s.Gateway = s.startSecondGateway()
	s.waitUntilAcked()
	for _, entry := range history[:salesPerHour] {
		f.requireNoError(s.Client.Call(f.ctx, http.MethodPost, "/v1/transactions?history=true", entry.Transaction, nil))
	}
	s.tradeUntil(getTime(1, 14))
	s.waitUntilAcked()
	backups.createBackup()
	s.Link.Cut()
	backups.restoreAggregators(f.Aggregators...)
	s.Gateway = superseded
	s.Link.Restore()
	if !s.waitForRestoreOutcome() {
		t.Fatal("the superseded gateway has taken over the store")
	}
}
