package cases

import (
	"testing"
	"time"
)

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
