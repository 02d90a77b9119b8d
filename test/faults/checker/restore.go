package checker

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

// runCentralRestore takes a backup under load, loses every aggregator's disk after later acks and answers, and follows
// docs/operators/restore.md. One store reconnects late, so that readers would see the backup's version of
// it.
func (r *localRun) runCentralRestore(ctx context.Context) error {
	backupDirectory := filepath.Join(r.options.Directory, "backups")
	err := waitUntil(ctx, func() error {
		return r.runCommand(ctx, "backup", "--chain-dir", r.cluster.BundleDirectory, "--to", backupDirectory)
	})
	if err != nil {
		return err
	}
	if err := r.editFromCopies(ctx); err != nil {
		return err
	}
	r.scenarioMutex.Lock()
	defer r.scenarioMutex.Unlock()
	if !r.requireProgress(ctx, "") {
		return nil
	}
	lateID := r.pickReliableTill().store.ID
	r.recordFault("central_restore", lateID+" reconnects late")
	reconnect := r.disconnectStore(lateID)
	defer reconnect()
	for _, member := range r.members {
		member.Kill()
	}
	arguments := []string{"cluster", "recover", "--backup", backupDirectory, "--chain-dir", r.cluster.BundleDirectory}
	for _, source := range r.copies { // The backup and the output directory lack their last edits.
		arguments = append(arguments, "--catalog", filepath.Join(source.outputDirectory, catalogfile.FileName))
	}
	if err := r.runCommand(ctx, arguments...); err != nil {
		return err
	}
	var group errgroup.Group
	for _, member := range r.members {
		group.Go(func() error { return r.restoreAggregator(ctx, member, backupDirectory) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, member := range r.members {
		err = errors.Join(err, member.Start())
	}
	if err := errors.Join(err, waitUntilReady(ctx, r.members...)); err != nil {
		return err
	}
	sleepFor(ctx, maxFaultDuration)
	reconnect()
	r.requireProgress(ctx, "")
	return nil
}

func (r *localRun) restoreAggregator(ctx context.Context, member *localcluster.Aggregator, backups string) error {
	if err := member.Wipe(); err != nil {
		return err
	}
	catalogPath := member.DataDirectory + "." + catalogfile.FileName
	content, err := os.ReadFile(filepath.Join(r.cluster.BundleDirectory, catalogfile.FileName))
	if err := errors.Join(err, os.WriteFile(catalogPath, content, 0o600)); err != nil {
		return err
	}
	return r.runCommand(ctx, "restore", "--from", backups, "--bundle", member.BundleDirectory, "--catalog", catalogPath,
		"--data-dir", member.DataDirectory)
}

// runCommand runs storesum once, and logs its output.
func (r *localRun) runCommand(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, r.options.Binary, arguments...).CombinedOutput()
	r.faultLog.Printf("%v ended with error %v:\n%s", arguments[:2], err, output)
	if err != nil {
		return fmt.Errorf("storesum %v: %w: %s", arguments, err, output)
	}
	return nil
}
