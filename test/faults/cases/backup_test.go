package cases

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// backupDirectory is the target of storesum backup for one fixture.
type backupDirectory struct {
	*fixture
	path string
}

func newBackupDirectory(f *fixture) backupDirectory {
	return backupDirectory{f, filepath.Join(f.t.TempDir(), "backups")}
}

func (d backupDirectory) buildBackupArguments(flags ...string) []string {
	return append([]string{"backup", "--chain-dir", d.BundleDirectory, "--to", d.path}, flags...)
}

func (d backupDirectory) buildRestoreArguments(aggregator *localcluster.Aggregator, dataDirectory string) []string {
	return []string{
		"restore", "--from", d.path, "--bundle", aggregator.BundleDirectory, "--data-dir", dataDirectory,
		"--catalog", filepath.Join(d.BundleDirectory, catalogfile.FileName),
	}
}

func (d backupDirectory) createBackup(flags ...string) (fetchedBytes int) {
	d.t.Helper()
	_, size, _ := strings.Cut(d.runCommand(d.buildBackupArguments(flags...)...), "; fetched ")
	_, err := fmt.Sscan(size, &fetchedBytes)
	d.requireNoError(err)
	return fetchedBytes
}

// restoreAggregators replaces the disks of aggregators with the newest backup, and starts them.
func (d backupDirectory) restoreAggregators(aggregators ...*localcluster.Aggregator) {
	d.t.Helper()
	for _, aggregator := range aggregators {
		d.requireNoError(aggregator.Wipe())
		d.runCommand(d.buildRestoreArguments(aggregator, aggregator.DataDirectory)...)
	}
	for _, aggregator := range aggregators {
		d.requireNoError(aggregator.Start())
	}
	for _, aggregator := range aggregators {
		d.requireNoError(aggregator.WaitUntilReady(d.ctx))
	}
}

func (d backupDirectory) listFiles(pattern string) []string {
	paths, err := filepath.Glob(filepath.Join(d.path, pattern))
	d.requireNoError(err)
	return paths
}

func (f *fixture) requireCommandFailure(message string, arguments ...string) {
	f.t.Helper()
	output, err := exec.CommandContext(f.ctx, clustertest.GetBinary(f.t), arguments...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), message) {
		f.t.Fatalf("storesum %v: error %v, expected a failure with %q\n%s", arguments, err, message, output)
	}
}

// invertFileByte damages the middle of a file in place, and returns its previous content.
func (f *fixture) invertFileByte(path string) []byte {
	content, err := os.ReadFile(path)
	f.requireNoError(err)
	damaged := slices.Clone(content)
	damaged[len(damaged)/2] ^= 0xff
	f.requireNoError(os.WriteFile(path, damaged, 0o600))
	return content
}

func TestBackupIsIncrementalAndNeedsOnlyAQuorum(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups := newBackupDirectory(f)
	f.sellAndSync(72)
	fullBytes := backups.createBackup()
	f.Aggregators[0].Kill()
	f.sellAndSync(1)
	if incrementBytes := backups.createBackup("--keep", "1"); incrementBytes > fullBytes/4 {
		t.Fatalf("the second backup fetched %d bytes, and the first %d", incrementBytes, fullBytes)
	}

	f.Aggregators[1].Kill()
	f.requireCommandFailure("no backup was written", backups.buildBackupArguments("--wait", "0", "--keep", "1")...)
	if paths := backups.listFiles("*"); len(paths) != 1 || !strings.Contains(paths[0], "000002-") {
		t.Fatalf("the directory holds %v, expected only the second backup", paths)
	}
	for _, s := range f.stores {
		s.Kill()
	}
	backups.restoreAggregators(f.Aggregators...)
	backups.acceptLoss(-1, f.stores...)
	f.requireAckedState()
}

func TestBackupsDuringWritesHoldAckedVersions(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	backups, s := newBackupDirectory(f), f.stores[0]
	var minVersion uint64
	for range 4 {
		minVersion = s.acked.Version
		command := exec.CommandContext(f.ctx, clustertest.GetBinary(t), backups.buildBackupArguments()...)
		result := make(chan error, 1)
		go func() { result <- command.Run() }()
		for len(result) == 0 {
			f.sellAndSync(1)
		}
		f.requireNoError(<-result)
	}
	s.Kill()
	backups.restoreAggregators(f.Aggregators...)
	backups.acceptLoss(-1, s)
	// The history compares the restored totals with those that the gateway had at that version.
	checkAnswer := f.history.startQuery(f.Aggregators[0].ID)
	result := f.waitForAnswer(f.Aggregators[0], buildQuery())
	checkAnswer(result)
	if result.Versions[s.ID] < minVersion {
		t.Fatalf("restored version %d, but %d was acked before the backup", result.Versions[s.ID], minVersion)
	}
}

func TestDamagedBackupIsRefusedAndThenRepaired(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	backups, first := newBackupDirectory(f), f.Aggregators[0]
	f.sellAndSync(30)
	backups.createBackup()
	f.requireCommandFailure("overwrites nothing", backups.buildRestoreArguments(first, first.DataDirectory)...)

	target, segments := t.TempDir(), backups.listFiles("*/storage/segments/*")
	for _, path := range slices.Concat(segments, backups.listFiles("*/manifest"), backups.listFiles("*/catalog.json")) {
		content := f.invertFileByte(path)
		f.requireCommandFailure("damaged", backups.buildRestoreArguments(first, target)...)
		f.requireNoError(os.Remove(path))
		f.requireCommandFailure(path, backups.buildRestoreArguments(first, target)...)
		f.requireNoError(os.WriteFile(path, content, 0o600))
	}
	if entries, err := os.ReadDir(target); err != nil || len(entries) > 0 {
		t.Fatalf("the failed restores left %v, error %v", entries, err)
	}

	f.invertFileByte(segments[0])
	backups.createBackup()
	for _, s := range f.stores {
		s.Kill()
	}
	backups.restoreAggregators(f.Aggregators...)
	backups.acceptLoss(-1, f.stores...)
	f.requireAckedState()
}
