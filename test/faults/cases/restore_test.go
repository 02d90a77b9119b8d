package cases

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func TestRestoreOfShardedChainKeepsRetiredStore(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 6, aggregatorCount: 5})
	backups := newBackupDirectory(f)
	retired, restarted := f.stores[0], f.stores[1]
	for _, s := range f.stores {
		s.sellDays(2)
	}
	f.requireOracleTotals()
	f.requireNoError(retired.Wipe())
	f.runClusterCommand("revoke", "--store", retired.ID)
	backups.createBackup()
	backedUp := f.waitForAnswer(f.Aggregators[0], buildQuery())

	// After the backup, shards move and a gateway claims a new epoch.
	departing := f.Aggregators[4]
	f.Aggregators, f.Chain.Aggregators = f.Aggregators[:4], f.Chain.Aggregators[:4]
	f.runOnEditedChain("remove-aggregator", departing.ID)
	departing.Kill()
	f.requireNoError(restarted.Restart(f.ctx))
	for _, s := range f.stores[1:] {
		s.sellDays(1)
		s.waitUntilAcked()
		s.Link.Cut()
	}
	backups.restoreAggregators(f.Aggregators...)
	backups.acceptLoss(-1, f.stores[1:]...)
	lostDay := buildQuery()
	lostDay.From, lostDay.To, lostDay.Filter.Store = formatDate(2), formatDate(2), []string{restarted.ID}
	for _, aggregator := range f.Aggregators {
		if result := f.waitForAnswer(aggregator, buildQuery()); !slices.Equal(result.Rows, backedUp.Rows) {
			t.Fatalf("%s answers %+v, expected the backup's %+v", aggregator.ID, result, backedUp)
		}
		if result := f.waitForAnswer(aggregator, lostDay); result.Status != client.StatusPartial {
			t.Fatalf("%s answers %+v for a day after the backup, expected partial", aggregator.ID, result)
		}
	}

	f.requireNoError(f.stores[2].Restart(f.ctx))
	for _, s := range f.stores[1:] {
		s.Link.Restore()
		s.sendTransactions(s.journal) // A replay must add nothing.
		s.recordHours(1)
	}
	for _, s := range f.stores[1:] {
		s.settle()
	}
	f.requireAckedState()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path, "--wait", testTimeout.String())
	backups.createBackup()
}

func TestStoreSendsOnlyNewerDaysAfterRestore(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	backups, s := newBackupDirectory(f), f.stores[0]
	s.sellDays(2)
	s.settle()
	backups.createBackup()
	s.returnable = nil // A return would change an earlier day.
	s.recordHours(2)
	s.settle()

	f.proxy.SetFilter(func(_, _ string, message proto.Message) bool {
		sent, _ := message.(*wire.GatewayMessage)
		for _, block := range sent.GetPush().GetBlocks() {
			if date := cell.Day(block.Day).String(); date != formatDate(2) {
				t.Errorf("the store sent %s, which has not changed since the backup", date)
			}
		}
		return true
	})
	backups.restoreAggregators(f.Aggregators...)
	s.recordHours(1)
	f.requireOracleTotals()
}

func TestGatewayLostWithCentralDisksReusesNoVersion(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.sellAndSync(3)
	backups.createBackup()
	for range 3 { // Each pair of restarts makes the version jump.
		f.requireNoError(f.Aggregators[0].Restart(f.ctx))
		f.requireNoError(s.Restart(f.ctx))
		f.sellAndSync(1)
	}
	lostVersion := s.acked.Version
	f.requireNoError(s.Wipe())
	backups.restoreAggregators(f.Aggregators...)
	f.requireNoError(s.Restart(f.ctx))
	s.waitUntilAcked()
	result := f.waitForAnswer(f.Aggregators[0], buildQuery())
	if result.Versions[s.ID] <= lostVersion || len(result.Coverage.Gaps) == 0 {
		t.Fatalf("the answer is %+v, expected a gap and a version above %d", result, lostVersion)
	}
	s.sendTransactions(s.journal)
	f.requireOracleTotals()
}

// The aggregators first start on empty disks, and only later does one of them get the backup.
func TestLateRestoreReturnsRemovedStore(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups, trading, removed := newBackupDirectory(f), f.stores[0], f.stores[1]
	for range 3 { // The epoch rises, and the version does not jump.
		f.requireNoError(trading.Restart(f.ctx))
		f.sellAndSync(9)
	}
	f.requireOracleTotals()
	f.requireNoError(removed.Wipe())
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	f.runClusterCommand("revoke", "--store", removed.ID)
	backups.createBackup()

	trading.Kill()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(trading.Restart(f.ctx))
	trading.recordHours(2)
	trading.settle()
	firstDay := buildQuery()
	firstDay.To = formatDate(0)
	if result := f.waitForAnswer(f.Aggregators[0], firstDay); result.Status != client.StatusPartial {
		t.Fatalf("the answer without the removed store is %+v, expected partial", result)
	}
	verifyArguments := []string{"verify", "--chain-dir", f.BundleDirectory, "--wait", "0"}
	f.requireCommandFailure("S1: unchecked", verifyArguments...)
	f.requireCommandFailure("S1: lost", append(verifyArguments, "--backup", backups.path)...)
	// A scheduled backup reports the loss, and does not copy it.
	f.requireCommandFailure("newer state of store S1", backups.buildBackupArguments("--keep", "1")...)
	paths := backups.listFiles("*")
	if len(paths) != 2 {
		t.Fatalf("the directory holds %v, expected both backups", paths)
	}

	for index, path := range slices.Backward(paths) {
		backupDirectory{f, path}.restoreAggregators(f.Aggregators[index])
		trading.recordHours(1)
		trading.settle()
		f.requireAckedState()
	}
	if result := f.waitForAnswer(f.Aggregators[0], firstDay); result.Status != client.StatusComplete {
		t.Fatalf("the answer after the restore is %+v, expected complete", result)
	}
}

func TestRestoreKeepsGapOfFencedGateway(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	f.sellAndSync(3)
	fenced := s.Gateway
	fenced.Link.Cut()
	s.Gateway = s.startSecondGateway()
	f.sellAndSync(1)
	s.Kill()
	s.Gateway = fenced
	s.advanceClock(0)
	s.recordHours(2)
	fenced.Link.Restore()
	checkGap := func() error {
		gaps := f.waitForAnswer(f.Aggregators[0], buildQuery()).Coverage.Gaps
		if !slices.ContainsFunc(gaps, func(gap client.Gap) bool { return gap.Reason == "second_gateway" }) {
			return fmt.Errorf("the gaps are %+v, expected second_gateway", gaps)
		}
		return nil
	}
	f.waitUntil(checkGap)
	fenced.Kill()
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	backups.acceptLoss(-1, s)
	f.requireNoError(checkGap())
}
