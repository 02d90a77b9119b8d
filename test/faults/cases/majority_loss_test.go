package cases

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// A retired store has no gateway that could end a refusal.
func TestRestoreOfOneNodeAtATimeKeepsARetiredStoreAvailable(t *testing.T) {
	for name, isSurvivorKept := range map[string]bool{"beside empty disks": false, "after a refusal": true} {
		t.Run(name, func(t *testing.T) {
			f, retired := startTradingStore(t, getTime(1, 7))
			backups := newBackupDirectory(f)
			retired.Kill()
			f.runClusterCommand("revoke", "--store", retired.ID)
			backups.createBackup()
			if isSurvivorKept {
				f.loseMajority()
				retired.requireUnavailable() // The survivor may have missed the last acks.
			} else {
				f.requireNoError(f.Aggregators[0].Wipe())
				f.startMajorityOnEmptyDisks()
			}
			for _, aggregator := range f.Aggregators {
				backups.restoreAggregators(aggregator)
			}
			retired.requireDaySales(0)
			f.runCommand(backups.buildBackupArguments()...)
			backups.restoreAggregators(f.Aggregators...)
			retired.requireDaySales(0)
		})
	}
}

// Only the survivor can pass the restore's mark on to the next empty disks, and must keep it through a restart.
func TestSurvivorOfARestoreKeepsARetiredStoreAvailable(t *testing.T) {
	f, retired := startTradingStore(t, getTime(1, 7))
	backups := newBackupDirectory(f)
	retired.Kill()
	f.runClusterCommand("revoke", "--store", retired.ID)
	backups.createBackup()
	f.loseMajority()
	retired.requireUnavailable()
	backups.restoreAggregators(f.Aggregators[1:]...)
	f.waitForRestoredStoreCount(f.Aggregators[0].Node, 0)
	f.requireNoError(f.Aggregators[0].Restart(f.ctx))
	f.loseMajority()
	retired.requireDaySales(0)
}

func (f *fixture) waitForRestoredStoreCount(node *localcluster.Node, expected int) {
	f.waitUntil(func() error {
		var status struct {
			RestoredStoreCount int `json:"restored_store_count"`
		}
		err := f.callEndpoint(node, f.OperatorToken, http.MethodGet, "/v1/status", nil, &status)
		if err == nil && status.RestoredStoreCount != expected {
			err = fmt.Errorf("restored_store_count is %d, expected %d", status.RestoredStoreCount, expected)
		}
		return err
	})
}

// startMajorityOnEmptyDisks starts all aggregators but the first on empty disks.
func (f *fixture) startMajorityOnEmptyDisks() {
	for _, aggregator := range f.Aggregators[1:] {
		f.requireNoError(aggregator.Wipe())
	}
	for _, aggregator := range f.Aggregators[1:] {
		f.requireNoError(aggregator.Start())
	}
}

// loseMajority returns once they have recovered from the first.
func (f *fixture) loseMajority() {
	f.startMajorityOnEmptyDisks()
	for _, aggregator := range f.Aggregators[1:] {
		f.requireNoError(aggregator.WaitUntilReady(f.ctx))
	}
}

func TestBackupAfterAMajorityLossKeepsARetiredStoreThatThePreviousOneHad(t *testing.T) {
	for name, example := range map[string]struct{ isRetiredFirst, isFull bool }{
		"retired before it": {true, false}, "retired after it": {false, false},
		"retired before it, full": {true, true}, "retired after it, full": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			isRetiredFirst := example.isRetiredFirst
			f, retired := startTradingStore(t, getTime(1, 7))
			backups := newBackupDirectory(f)
			retired.Kill()
			if !isRetiredFirst {
				backups.createBackup()
			}
			f.runClusterCommand("revoke", "--store", retired.ID)
			if isRetiredFirst {
				backups.createBackup()
			}
			f.loseMajority()
			backups.createBackup("--keep", "1", "--full="+strconv.FormatBool(example.isFull))
			backups.restoreAggregators(f.Aggregators...)
			if isRetiredFirst {
				retired.requireDaySales(0)
			} else {
				retired.requireUnavailable() // Acks can have followed the first backup.
			}
		})
	}
}

func TestPurgedStoreStaysUnexpectedAfterAMajorityLoss(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	trading, mistyped := f.stores[0], f.stores[1]
	mistyped.waitUntilAcked()
	mistyped.Kill()
	trading.tradeUntil(getTime(1, 7))
	trading.closeDay(0)
	trading.waitUntilAcked()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	f.runClusterCommand("purge-store", mistyped.ID, "--confirm-no-sales")
	f.loseMajority()
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "exact")
}

// No gateway resends the cells, and the survivor loses them after the others have copied them.
func TestEmptyMajorityCopiesTheSurvivorsCells(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	s.Kill()
	f.waitForAnswer(f.Aggregators[0], buildQuery()) // The survivor has the acked state.
	f.loseMajority()
	s.requireUnavailable()
	f.runClusterCommand("clear-gaps", s.ID, "--from", formatDate(0), "--to", formatDate(0))
	f.requireNoError(f.Aggregators[0].Wipe())
	f.requireNoError(f.Aggregators[0].Start())
	s.requireDaySales(0)
}

// No catalog records the epochs of the losses, and the gateway that had them is lost too.
func TestVersionRisesAtARestoreAfterMajorityLosses(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 10))
	backups := newBackupDirectory(f)
	backups.createBackup()
	for hour := range 4 { // The fixture signs a restore for each aggregator, which triples its margin.
		f.loseMajority()
		s.tradeUntil(getTime(0, 12+2*hour))
		s.waitUntilAcked()
	}
	s.requireVersionRiseAfterRestore(backups)
}

// The new gateway has epoch 1, so the replaced node's outdated state has the higher head.
func TestReplacedNodeFromBeforeATotalLossIsNoCurrentStateOfANewGateway(t *testing.T) {
	skipIfShort(t)
	f := startFixture(t, fixtureOptions{storeCount: 1, aggregatorCount: 3, spareCount: 1})
	f.installAggregatorBundles()
	s, replaced, replicas := f.stores[0], f.Aggregators[0], f.Aggregators[1:]
	s.restartAtTillTime()
	f.sellAndSync(2)
	replaced.Kill()
	f.waitForReplicas(f.Aggregators[3], 1, 2, 3)
	f.sellAndSync(2)
	f.requireNoError(s.Wipe())
	for _, node := range replicas {
		f.requireNoError(node.Wipe())
	}
	f.resetMinVersions()
	for _, node := range replicas {
		f.requireNoError(node.Start())
	}
	s.restartAtTillTime()
	s.waitForStatus("acked", func(status gatewayStatus) bool { return status.AckedVersion > 0 })
	s.Kill()
	f.requireNoError(replaced.Start())
	f.waitForRestoredStoreCount(replicas[0].Node, 1)
	s.requireUnavailable()
}

// The new gateway has epoch 1, so the old disk has the higher head.
func TestOldDiskFromBeforeATotalLossIsNoCurrentStateOfANewGateway(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s, member := f.stores[0], f.Aggregators[0]
	s.restartAtTillTime()
	f.sellAndSync(2)
	oldDisk := f.backUpDisk(member.Node)
	f.sellAndSync(2)
	f.requireNoError(s.Wipe())
	for _, node := range f.Aggregators {
		f.requireNoError(node.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
	s.restartAtTillTime()
	s.waitForStatus("acked", func(status gatewayStatus) bool { return status.AckedVersion > 0 })
	s.Kill()
	f.replaceDisk(member.Node, oldDisk)
	f.requireNoError(member.Restart(f.ctx))
	s.requireUnavailable()
}
