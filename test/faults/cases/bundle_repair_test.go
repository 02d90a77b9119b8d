package cases

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
)

// The apply ends between its commit and its bundles, because a file is in the way of the store's bundle.
func TestRerunOfAnInterruptedRelistingIssuesACertificate(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	relisted, allStores := f.stores[1], f.Chain.Stores
	relisted.waitUntilAcked()
	relisted.Kill()
	f.Chain.Stores = allStores[:1]
	f.runOnEditedChain("apply", "--confirm-removal")
	f.runClusterCommand("purge-store", relisted.ID, "--confirm-no-sales")

	f.Chain.Stores = allStores
	f.writeChainFile()
	obstaclePath := filepath.Join(relisted.BundleDirectory, bundle.AuthorityFile)
	f.requireNoError(os.Remove(obstaclePath))
	f.requireNoError(os.MkdirAll(filepath.Join(obstaclePath, "child"), 0o700))
	revokedCertificate, err := os.ReadFile(filepath.Join(relisted.BundleDirectory, bundle.CertificateFile))
	f.requireNoError(err)
	f.requireCommandFailure(bundle.AuthorityFile,
		"cluster", "apply", "--chain", f.ChainPath, "--chain-dir", f.BundleDirectory)
	f.requireNoError(os.RemoveAll(obstaclePath))
	// The order of a bundle's writes is random.
	f.requireNoError(os.WriteFile(
		filepath.Join(relisted.BundleDirectory, bundle.CertificateFile), revokedCertificate, 0o600))

	f.applyChain()
	loaded := f.loadBundle(relisted.BundleDirectory)
	if loaded.GetIdentity().IsRevoked(f.readCommittedCatalog().RevokedSerials) {
		t.Fatal("the bundle of the relisted store has a revoked certificate")
	}
	f.requireNoError(relisted.Restart(f.ctx))
	relisted.recordHours(1)
	relisted.waitUntilAcked()
}

func TestInitInAnotherCopyReadmitsNoRevokedStore(t *testing.T) {
	f, retired := startTradingStore(t, getTime(1, 7))
	backups, secondOutput := newBackupDirectory(f), f.copyDirectory(f.BundleDirectory)
	secondBundle := filepath.Join(secondOutput, "stores", retired.ID)
	f.requireNoError(os.RemoveAll(secondBundle))
	f.writeChainFile()
	output := f.runCommand("init", "--chain", f.ChainPath, "--output-dir", secondOutput)
	if !strings.Contains(output, "only this copy") {
		t.Errorf("init does not report its unpublished certificate:\n%s", output)
	}
	retired.Kill()
	f.runClusterCommand("revoke", "--store", retired.ID)

	f.runCommand("cluster", "add-token", "ann", "--chain-dir", secondOutput)
	catalog := f.loadBundle(filepath.Join(secondOutput, "aggregators", f.Aggregators[0].ID)).Catalog
	if !f.loadBundle(secondBundle).GetIdentity().IsRevoked(catalog.RevokedSerials) || !catalog.Stores[0].IsRetired() {
		t.Fatal("the other copy's edit has readmitted the store")
	}
	backups.createBackup()
	backups.restoreAggregators(f.Aggregators...)
	retired.requireDaySales(0)
}
