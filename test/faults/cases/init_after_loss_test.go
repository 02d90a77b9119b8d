package cases

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// runInitAfterALoss wipes the aggregators, and returns the catalog that init then compiles from f.Chain.
func (f *fixture) runInitAfterALoss() *chain.Catalog {
	for _, aggregator := range f.Aggregators {
		f.requireNoError(aggregator.Wipe())
	}
	f.resetMinVersions()
	f.writeChainFile()
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	return f.readCommittedCatalog()
}

func (f *fixture) readCommittedCatalog() *chain.Catalog {
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	return catalog
}

// See journal/bug-init-after-a-central-loss.md.
func TestInitAfterALossReusesNoRevision(t *testing.T) {
	if knownbug.ExpectFailure(t, `init has reused revision 2`) {
		return
	}
	f := startFixture(t, fixtureOptions{storeCount: 1})
	oldOutput := f.copyDirectory(f.BundleDirectory)
	renameRegion(f.Chain)
	f.applyChain()
	lostRevision := f.readCommittedCatalog().Revision
	f.replaceOutputDirectory(oldOutput)
	renameRegion(f.Chain)
	if revision := f.runInitAfterALoss().Revision; revision <= lostRevision {
		t.Errorf("init has reused revision %d", revision)
	}
}

// See journal/bug-init-after-a-central-loss.md.
func TestStoreThatInitRemovesAfterALossIsExpected(t *testing.T) {
	if knownbug.ExpectFailure(t, `IsExact:true.*expected partial`) {
		return
	}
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
	catalog := f.runInitAfterALoss()
	for _, aggregator := range f.Aggregators {
		f.requireNoError(catalogfile.Save(aggregator.BundleDirectory, catalog))
	}
	f.requireNoError(f.StartAggregators(f.ctx))
	trading.recordHours(1)
	trading.waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

// See journal/bug-older-output-directory-swaps-categories.md.
func TestRepeatedRelistingOfAnEarlierReleaseKeepsTheProductCodes(t *testing.T) {
	if knownbug.ExpectFailure(t, `the repeated edits give other product codes`) {
		return
	}
	binary := filepath.Join(clustertest.BuildRelease(t, clustertest.InterimCommit), "storesum")
	f := newFixture(t, fixtureOptions{storeCount: 1})
	repeated, original := f.readCommittedCatalog(), f.Chain.Categories
	for _, categories := range [][]chain.FileCategory{original[1:], original} {
		f.Chain.Categories = categories
		f.writeChainFile()
		f.requireNoError(exec.CommandContext(f.ctx, binary,
			"init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory).Run())
		file, err := chain.ReadFile(f.ChainPath)
		f.requireNoError(err)
		repeated, err = chain.Compile(file, repeated)
		f.requireNoError(err)
	}
	if !slices.Equal(repeated.ListProductDigests(), f.readCommittedCatalog().ListProductDigests()) {
		t.Error("the repeated edits give other product codes")
	}
}
