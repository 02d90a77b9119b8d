package cases

import "testing"

// A retired store has no gateway that could end a refusal.
func TestRestoreOfOneNodeAtATimeKeepsARetiredStoreAvailable(t *testing.T) {
	for name, isSurvivorKept := range map[string]bool{"beside empty disks": false, "after a refusal": true} {
		t.Run(name, func(t *testing.T) {
			f, retired := startTradingStore(t, getTime(1, 7))
			backups := newBackupDirectory(f)
			retired.Kill()
			f.runClusterCommand("revoke", "--store", retired.ID)
			backups.createBackup()
			if !isSurvivorKept {
				f.requireNoError(f.Aggregators[0].Wipe())
			}
			for _, aggregator := range f.Aggregators[1:] {
				f.requireNoError(aggregator.Wipe())
			}
			for _, aggregator := range f.Aggregators[1:] {
				f.requireNoError(aggregator.Start())
			}
			if isSurvivorKept {
				retired.requireUnavailable() // The survivor may have missed the last acks.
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
