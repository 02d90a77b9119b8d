package cases

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// runInitAfterALoss wipes the aggregators, and returns the catalog that is left once init has refused f.Chain.
func (f *fixture) runInitAfterALoss() *chain.Catalog {
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.writeChainFile()
	f.requireCommandFailure("init edits no chain", "init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	return f.readCommittedCatalog()
}

func (f *fixture) readCommittedCatalog() *chain.Catalog {
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	return catalog
}

func TestInitAfterALossReusesNoRevision(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	oldOutput := f.copyDirectory(f.BundleDirectory)
	renameRegion(f.Chain)
	f.applyChain()
	f.replaceOutputDirectory(oldOutput)
	renameRegion(f.Chain)
	if revision := f.runInitAfterALoss().Revision; revision != 1 {
		t.Errorf("init has reused revision %d", revision)
	}
}

func TestStoreThatInitRemovesAfterALossIsExpected(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.installAggregatorBundles()
	for _, s := range f.stores {
		s.tradeUntil(getTime(1, 7))
		s.closeDay(0)
		s.waitUntilAcked()
	}
	trading, removed := f.stores[0], f.stores[1]
	removed.Kill()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.runInitAfterALoss()
	f.requireNoError(f.StartAggregators(f.ctx))
	f.applyChain()
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

// That release gives a category that is listed again no product code, so repeating its edits would give other codes.
func TestRepeatedRelistingOfAnEarlierReleaseKeepsTheProductCodes(t *testing.T) {
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.InterimCommit), "storesum")
	f := newFixture(t, fixtureOptions{storeCount: 1})
	runInit := func(categories []chainfile.FileCategory) {
		f.Chain.Categories = categories
		f.writeChainFile()
		f.requireNoError(exec.CommandContext(f.ctx, binary,
			"init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory).Run())
	}
	// The chain is that release's from its start, and keeps the fixture's tokens.
	for _, name := range []string{catalogfile.FileName, "catalog.backup.json", "authority", bundle.AuthorityFile} {
		f.requireNoError(os.RemoveAll(filepath.Join(f.BundleDirectory, name)))
	}
	original := f.Chain.Categories
	runInit(original)
	oldOutput := f.copyDirectory(f.BundleDirectory)
	runInit(original[1:])
	runInit(append(original, chainfile.FileCategory{ID: "kefir", Department: "dairy"}))
	expected := f.readCommittedCatalog().ListProductDigests()
	f.requireNoError(f.StartAggregators(f.ctx))
	f.applyChain()
	s := f.stores[0]
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("connected", func(status gatewayStatus) bool { return status.Connected })

	s.Kill()
	f.replaceOutputDirectory(oldOutput)
	f.startOnEmptyDisks()
	f.requireNoError(s.Restart(f.ctx))
	s.waitForStatus("connected", func(status gatewayStatus) bool { return status.Connected })
	f.runClusterCommand("recover")
	f.applyChain()
	if !slices.Equal(expected, f.readCommittedCatalog().ListProductDigests()) {
		t.Error("the repeated edits give other product codes")
	}
}
