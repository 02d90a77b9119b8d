package cases

import (
	"os"
	"path/filepath"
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
	if loaded.IsRevoked(f.readCommittedCatalog().RevokedSerials) {
		t.Fatal("the bundle of the relisted store has a revoked certificate")
	}
	f.requireNoError(relisted.Restart(f.ctx))
	relisted.recordHours(1)
	relisted.waitUntilAcked()
}
