package cases

import (
	"errors"
	"net/http"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/pki"
)

// startWithEarlierRevocation closes a store, and revokes it as 0.5.0 did, without a retirement.
func startWithEarlierRevocation(t *testing.T) (*fixture, *store) {
	f, revoked := startTradingStore(t, getTime(1, 7))
	f.Chain.Stores[0].Closed = formatDate(1)
	f.applyChain()
	revoked.Kill()
	directory, err := bundle.OpenDirectory(f.BundleDirectory)
	f.requireNoError(err)
	next := directory.Catalog.Clone()
	next.Revision++
	next.RevokedSerials = append(next.RevokedSerials, directory.ListSerials(pki.Node{ID: revoked.ID})...)
	snapshot, err := signed.Sign(directory.Snapshot, next, directory.GetSigner())
	f.requireNoError(errors.Join(err, directory.Close()))
	f.offerUpdate(snapshot.BuildUpdate(nil))
	return f, revoked
}

func TestApplyRetiresAStoreThatAnEarlierReleaseRevoked(t *testing.T) {
	f, revoked := startWithEarlierRevocation(t)
	f.applyChain()
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	revoked.requireDaySales(0)
}

func TestApplyRetiresNoStoreThatARestoreHasLeftUnavailable(t *testing.T) {
	f, revoked := startWithEarlierRevocation(t)
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	revoked.requireUnavailable()
	f.applyChain()
	if f.loadBundle(f.Aggregators[0].BundleDirectory).Catalog.Stores[0].IsRetired() {
		t.Error("the store is retired, although the restore may have lost its readmission")
	}
}

func TestStoreThatAnEarlierReleaseRevokedSurvivesABackupFromBeforeApply(t *testing.T) {
	if knownbug.ExpectFailure(t, "503") {
		return
	}
	f, _ := startWithEarlierRevocation(t)
	backups := newBackupDirectory(f)
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	node := f.Aggregators[0].Node
	f.requireNoError(f.callEndpoint(node, f.AnalystToken, http.MethodPost, "/v1/query", buildQuery(), nil))
}

// The restore has the backup and the output directory of the previous test, but the store has traded since.
func TestRestoreAnswersNoOldVersionOfAStoreReadmittedAfterAnEarlierRevocation(t *testing.T) {
	f, revoked := startWithEarlierRevocation(t)
	backups := newBackupDirectory(f)
	backups.createBackup()
	oldOutput := f.copyDirectory(f.BundleDirectory)
	f.runClusterCommand("renew", "--store", revoked.ID)
	f.requireNoError(revoked.Restart(f.ctx))
	f.sellAndSync(1)
	revoked.Kill()
	backups.restoreWithOutputDirectory(oldOutput)
	revoked.requireUnavailable()
}
