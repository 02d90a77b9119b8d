package cases

import (
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

func TestStateThatABackupKeptIsNotTakenForFinal(t *testing.T) {
	backups, s := startWithLostVersion(t, func(*store) {})
	backups.startOnEmptyDisksWithOldBundles(func() { backups.runClusterCommand("revoke", "--store", s.ID) })
	backups.applyChain()
	backups.requireCommandFailure("newer state of store S0", backups.buildBackupArguments()...)
	backups.restoreAggregators(backups.Aggregators...)
	s.requireUnavailable()
}

// startOnEmptyDisks loses every aggregator's disk. A gateway may then reuse version numbers.
func (f *fixture) startOnEmptyDisks() {
	f.startOnEmptyDisksWithOldBundles(func() {})
	f.history.mutex.Lock()
	defer f.history.mutex.Unlock()
	clear(f.history.totals)
}

// requireDaySales compares one day's sales with the oracle's, whatever its gaps.
func (s *store) requireDaySales(dayOffset int) {
	f, date := s.fixture, formatDate(dayOffset)
	f.t.Helper()
	query := client.Query{From: date, To: date, GroupBy: []string{client.DimensionStore}}
	result := f.waitForAnswer(f.Aggregators[0], query)
	if actual, expected := result.getTotals(s.ID).SalesCents, s.oracle.GetTillTotals(date).SalesCents; actual != expected {
		f.t.Fatalf("the answer has %d of %d cents of day %d", actual, expected, dayOffset)
	}
}

// startWithForkedGateway returns a backup of days 0 and 1, and a stopped gateway that has since continued from a copy
// of day 0, against empty aggregators, beyond the backup's version.
func startWithForkedGateway(t *testing.T) (backupDirectory, *store) {
	return forkGateway(startTradingStore(t, getTime(1, 7)))
}

func forkGateway(f *fixture, s *store) (backupDirectory, *store) {
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	s.tradeUntil(getTime(2, 7))
	s.waitUntilAcked()
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	for _, end := range []time.Time{getTime(3, 7), getTime(4, 7)} {
		s.returnable = nil
		s.restartAtTillTime()
		s.tradeUntil(end)
		s.waitUntilAcked()
		s.Kill()
	}
	return backups, s
}

func TestBackupKeepsDaysThatAnOldGatewayDiskLacks(t *testing.T) {
	backups, _ := startWithForkedGateway(t)
	backups.requireCommandFailure("store S0", backups.buildBackupArguments("--keep", "1")...)
}

func TestOldGatewayDiskAdoptsRestoredDays(t *testing.T) {
	backups, s := startWithForkedGateway(t)
	backups.restoreAggregators(backups.Aggregators...)
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.requireDaySales(1)
}

func TestRunningGatewayWithANewHistoryAdoptsTheRestoredOne(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	backups := newBackupDirectory(f)
	f.requireNoError(s.Restart(f.ctx)) // The backup's epoch is above that of the new history.
	s.tradeUntil(getTime(1, 8))
	s.waitUntilAcked()
	backups.createBackup()
	f.requireNoError(s.Wipe())
	f.startOnEmptyDisks()
	s.returnable = nil
	s.restartAtTillTime()
	s.tradeUntil(getTime(1, 12))
	s.waitUntilAcked()
	backups.restoreAggregators(f.Aggregators...)
	status := s.waitForStatus("fenced or restored", func(status gatewayStatus) bool {
		return status.IsFenced || status.AckedVersion > crdt.VersionsPerEpoch
	})
	if status.IsFenced {
		t.Fatal("the only gateway is fenced")
	}
	s.requireDaySales(0)
}

func TestGatewayEndsAnAcceptedLossAfterThePromiseIsLost(t *testing.T) {
	backups, s := startWithLostVersion(t, func(*store) {})
	backups.restoreAggregators(backups.Aggregators...)
	backups.acceptLoss(-1, s)
	backups.startOnEmptyDisks()
	s.restartAtTillTime()
	s.requireAckedDay(0, "exact")
}

func TestAcceptedLossOfARemovedStoreWithoutAStateIsPartial(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	backups, trading, removed := newBackupDirectory(f), f.stores[0], f.stores[1]
	f.requireNoError(f.StartAggregators(f.ctx))
	f.requireNoError(trading.Restart(f.ctx))
	backups.createBackup()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.applyChain()
	backups.restoreAggregators(f.Aggregators...)
	trading.tradeUntil(getTime(1, 7))
	trading.waitUntilAcked()
	backups.acceptLoss(-1, removed)
	f.requireChainStatus(0, "partial")
}

// A gateway of the third release claims again at each attempt while it cannot save its epoch.
func TestRepeatedClaimsUseOneEpoch(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 1})
	s := startScriptedStore(f)
	for _, claim := range []*wire.Claim{{Claimant: 1}, {Claimant: 1, MinEpoch: s.epoch + 1}, {Claimant: 2}} {
		request := &wire.GatewayMessage{Body: &wire.GatewayMessage_Claim{Claim: claim}}
		epoch := f.waitForReply(s.bundle, f.Aggregators[0], request).GetGrant().GetEpoch()
		if isRepeat := claim.Claimant == 1 && claim.MinEpoch == 0; isRepeat != (epoch == s.epoch) {
			t.Fatalf("the claim %v after epoch %d got epoch %d", claim, s.epoch, epoch)
		}
		s.epoch = epoch
	}
}

// startWithMiddayFork returns a backup of day 0, and a gateway that has since continued from a copy of that day's noon,
// against empty aggregators, beyond the backup's version.
func startWithMiddayFork(t *testing.T) (backupDirectory, *store) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	s.tradeUntil(getTime(1, 7))
	s.waitUntilAcked()
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	s.returnable = nil
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.tradeUntil(getTime(3, 7))
	s.waitUntilAcked()
	return backups, s
}

func TestBackupKeepsAnAfternoonThatAnOldGatewayDiskLacks(t *testing.T) {
	backups, _ := startWithMiddayFork(t)
	backups.requireCommandFailure("newer state of store S0", backups.buildBackupArguments("--keep", "1")...)
	backups.requireCommandFailure("S0: lost: the replicas have fewer sales on "+formatDate(0),
		"verify", "--chain-dir", backups.BundleDirectory, "--backup", backups.path, "--wait", "1s")
}

func TestOldGatewayDiskAdoptsARestoredAfternoon(t *testing.T) {
	backups, s := startWithMiddayFork(t)
	backups.restoreAggregators(backups.Aggregators...)
	s.requireRestoredDay(0)
}

func TestVerifyPassesForADayOfOnlyReturns(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12).Add(-6*time.Hour))
	backups := newBackupDirectory(f)
	s.now = getTime(1, 12)
	s.advanceClock(0)
	s.returnFirstSales()
	s.now = getTime(2, 7)
	s.advanceClock(0)
	s.waitUntilAcked()
	backups.createBackup()
	s.tradeUntil(getTime(2, 12))
	s.waitUntilAcked()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path, "--wait", "2s")
}

func TestEarlierGatewayCannotReplaceARestoredHistory(t *testing.T) {
	backups, s := supersedeHistory(startEarlierGateway(t, getTime(1, 7)))
	f := backups.fixture
	f.requireNoError(s.Wipe())
	f.startOnEmptyDisks()
	s.returnable = nil
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.tradeUntil(s.now.Add(2 * oneDay))
	s.waitUntilAcked()
	backups.restoreAggregators(f.Aggregators...)
	s.restartAtTillTime()
	s.requireRestoredDay(0)
}

// returnFirstSales returns the store's first 30 returnable sales, without telling the oracle.
func (s *store) returnFirstSales() []client.Transaction {
	var returns []client.Transaction
	for _, sale := range s.returnable[:30] {
		returns = append(returns, client.Transaction{
			ID: "return-" + sale.ID, Type: client.TypeReturn, Time: s.now, OriginalID: sale.ID, Shopper: sale.Shopper,
			Lines: sale.Lines,
		})
	}
	_, err := s.Client.SendTransactions(s.fixture.ctx, returns)
	s.fixture.requireNoError(err)
	s.returnable = nil
	return returns
}

func TestBackupKeepsRefundsThatAnOldGatewayDiskLacks(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12))
	backups, oldDisk := newBackupDirectory(f), f.backUpDisk(s.Node)
	s.returnFirstSales()
	s.advanceClock(3 * time.Hour)
	s.waitUntilAcked()
	backups.createBackup()
	f.replaceDisk(s.Node, oldDisk)
	f.startOnEmptyDisks()
	s.restartAtTillTime()
	s.waitUntilAcked()
	s.tradeUntil(getTime(3, 7))
	s.waitUntilAcked()
	for range 2 {
		backups.createBackup("--keep", "1")
	}
	if paths := backups.listFiles("*"); len(paths) != 2 || !strings.Contains(paths[0], "000001-") {
		t.Errorf("the directory holds %v, expected the backup with the refunds and the newest", paths)
	}
}

func TestBackupPassesAfterReturnsOfAGapDayAreVoided(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	backups := newBackupDirectory(f)
	returns := s.returnFirstSales()
	s.tradeUntil(getTime(0, 15))
	s.waitUntilAcked()
	backups.createBackup()
	transactions := []client.Transaction{{ID: "no-lines", Type: client.TypeSale, Time: s.now}} // It makes the gap.
	for _, original := range returns {
		transactions = append(transactions, client.Transaction{
			ID: "void-" + original.ID, Type: client.TypeVoid, OriginalID: original.ID, Time: s.now,
		})
	}
	_, err := s.Client.SendTransactions(f.ctx, transactions)
	f.requireNoError(err)
	s.tradeUntil(getTime(0, 17))
	s.waitUntilAcked()
	backups.createBackup()
}

func TestVerifyFindsDaysThatAnOldGatewayDiskLacks(t *testing.T) {
	backups, _ := startWithForkedGateway(t)
	backups.requireCommandFailure("S0: lost: the replicas have fewer sales on "+formatDate(1),
		"verify", "--chain-dir", backups.BundleDirectory, "--backup", backups.path, "--wait", "1s")
}

func TestVerifyPassesForDescendantOfTheBackup(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 12))
	backups := newBackupDirectory(f)
	backups.createBackup()
	s.tradeUntil(getTime(2, 12))
	s.waitUntilAcked()
	f.runCommand("verify", "--chain-dir", f.BundleDirectory, "--backup", backups.path)
}
