package catalogfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func loadUnsigned(directory string, bundleCatalog *chain.Catalog) (*chain.Catalog, error) {
	content, err := LoadForGateway(directory, Content{Catalog: bundleCatalog})
	return content.Catalog, err
}

func TestLoadForGatewayReturnsTheSavedCatalogIfTheNewerOneCannotBeSaved(t *testing.T) {
	file := simulate.NewChain(simulate.Options{}).BuildFile()
	file.Aggregators = []chain.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}}
	saved, err := chain.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	saved.ChainID = "test"
	newer, directory := *saved, t.TempDir()
	newer.Revision++
	if _, err := loadUnsigned(directory, saved); err != nil {
		t.Fatal(err)
	}
	// A directory in place of the temporary file fails each write, as a full disk does.
	if err := os.MkdirAll(filepath.Join(directory, "staging-"+FileName+".tmp", "entry"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := Save(directory, &newer); err == nil {
		t.Fatal("the newer catalog was saved")
	}
	if loaded, err := loadUnsigned(directory, &newer); err != nil || loaded.Revision != saved.Revision {
		t.Errorf("LoadForGateway failed with %v, or did not return revision %d", err, saved.Revision)
	}
}

func TestLoadForGatewayIgnoresABundleOfTheSameStoreWithOtherCodes(t *testing.T) {
	file := simulate.NewChain(simulate.Options{StoreCount: 2}).BuildFile()
	file.Aggregators = []chain.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}}
	saved, err := chain.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	directory, forked := t.TempDir(), saved.Clone()
	if err := Save(directory, saved.ForStore(0)); err != nil {
		t.Fatal(err)
	}
	forked.Revision, forked.Departments[1].ID = saved.Revision+1, "other"
	if loaded, err := loadUnsigned(directory, forked.ForStore(0)); err != nil || loaded.Revision != saved.Revision {
		t.Errorf("LoadForGateway failed with %v, or did not return revision %d", err, saved.Revision)
	}
	if _, err := loadUnsigned(directory, forked.ForStore(1)); err == nil {
		t.Error("LoadForGateway accepted the bundle of another store")
	}
	forked.Departments, forked.Regions[0].ID = saved.Departments, "other"
	if loaded, err := loadUnsigned(directory, forked.ForStore(0)); err != nil || loaded.Revision != forked.Revision {
		t.Errorf("LoadForGateway failed with %v, or ignored a bundle that differs only in its regions", err)
	}
	forked.ChainID = "other"
	if _, err := loadUnsigned(directory, forked.ForStore(0)); err == nil {
		t.Error("LoadForGateway accepted the bundle of another chain")
	}
}
