package cases

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/chain/catalogfile"
)

func TestStoreThatInitRemovedIsExpectedAfterALoss(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	for _, s := range f.stores {
		s.tradeUntil(getTime(1, 7))
		s.waitUntilAcked()
	}
	f.stores[1].Kill()
	f.Chain.Stores = f.Chain.Stores[:1]
	f.writeChainFile()
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	f.startOnEmptyDisks()
	f.stores[0].recordHours(1)
	f.stores[0].waitUntilAcked()
	f.requireChainStatus(0, "partial")
}

func TestInitWithANewOperatorTokenMarksARemovedStore(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	f.sellAndSync(3)
	f.Chain.Stores = f.Chain.Stores[:1]
	f.writeChainFile()
	f.requireNoError(os.Remove(filepath.Join(f.BundleDirectory, "operator.token")))
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	catalog, err := catalogfile.Read(filepath.Join(f.BundleDirectory, catalogfile.FileName))
	f.requireNoError(err)
	if !catalog.Stores[1].HasHistory {
		t.Errorf("the removed store %+v has no has_history", catalog.Stores[1])
	}
}
