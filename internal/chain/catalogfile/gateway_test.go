package catalogfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func compileCatalog(t *testing.T) *chain.Catalog {
	t.Helper()
	file := simulate.NewChain(simulate.Options{StoreCount: 2}).BuildFile()
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	return catalog
}

func loadUnsigned(directory string, bundleCatalog *chain.Catalog) (*chain.Catalog, error) {
	content, err := LoadForGateway(directory, Content{Catalog: bundleCatalog})
	return content.Catalog, err
}

func TestLoadForGatewayReturnsTheSavedCatalogIfTheNewerOneCannotBeSaved(t *testing.T) {
	saved := compileCatalog(t)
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
	saved := compileCatalog(t)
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

func TestGatewayKeepsItsRevocationsAndItsBranch(t *testing.T) {
	key, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	base, directory := compileCatalog(t), t.TempDir()
	buildCatalog := func(revision uint64, serial string) *chain.Catalog {
		catalog := base.Clone()
		catalog.Revision, catalog.RevokedSerials = revision, []string{serial}
		return catalog
	}
	signContent := func(parent *signed.Snapshot, revision uint64, serial string) Content {
		snapshot, err := signed.Sign(parent, buildCatalog(revision, serial), key)
		if err != nil {
			t.Fatal(err)
		}
		content, err := NewContent(snapshot)
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	first := signContent(nil, 2, "b")
	second := signContent(first.Snapshot, 3, "c")
	for _, step := range []struct {
		name     string
		bundle   Content
		expected []string
	}{
		{"unsigned", Content{Catalog: buildCatalog(3, "a")}, []string{"a"}},
		{"signed with a lower revision", first, []string{"a"}},
		{"signed with the same revision", second, []string{"a", "b", "c"}},
		{"ancestor", first, []string{"a", "b", "c"}},
		{"unsigned with a higher revision", Content{Catalog: buildCatalog(9, "x")}, []string{"a", "b", "c"}},
		{"fork", signContent(first.Snapshot, 9, "x"), []string{"a", "b", "c"}},
		{"descendant", signContent(second.Snapshot, 4, "d"), []string{"a", "b", "c", "d"}},
	} {
		loaded, err := LoadForGateway(directory, step.bundle.ForStore(0))
		if err != nil {
			t.Fatalf("%s: %v", step.name, err)
		}
		if serials := slices.Sorted(slices.Values(loaded.Catalog.RevokedSerials)); !slices.Equal(serials, step.expected) {
			t.Fatalf("%s: the revoked serials are %v, expected %v", step.name, serials, step.expected)
		}
	}
}
