package cases

import (
	"testing"
)

// applyStoreAddition adds a store S9 to the running chain.
func (f *fixture) applyStoreAddition(openedDate string) {
	added := f.Chain.Stores[0]
	added.ID, added.Opened = "S9", openedDate
	f.Chain.Stores = append(f.Chain.Stores, added)
	f.applyChain()
}

func TestStoreThatAnOlderOutputDirectoryOmitsIsExpected(t *testing.T) {
	f, s := startTradingStore(t, getTime(1, 7))
	backups, oldOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	backups.createBackup()
	f.applyStoreAddition(formatDate(0))
	gateway, err := f.AddGateway("S9")
	f.requireNoError(err)
	f.requireNoError(gateway.Restart(f.ctx))
	f.addStore(gateway)
	f.stores[1].tradeUntil(getTime(1, 7))
	f.stores[1].waitUntilAcked()
	gateway.Kill()
	f.Chain.Stores, f.stores = f.Chain.Stores[:1], f.stores[:1]
	backups.restoreWithOutputDirectory(oldOutput)
	s.recoverFork()
	f.Chain.Stores[0].Name = "Renamed"
	f.applyChain()
	s.recordHours(1)
	s.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

func TestUnopenedStoreBlocksNoEditAfterARestore(t *testing.T) {
	f, s := startTradingStore(t, getTime(0, 12))
	f.applyStoreAddition(formatDate(60))
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	s.recordHours(1)
	s.waitUntilAcked()
	f.Aggregators[2].Kill()
	f.Chain.Stores[0].Name = "Renamed"
	f.applyChain()
}
