package cases

import "testing"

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
