package catalogfile

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain/signed"
)

func TestReadSharedReturnsTheAggregatorsAndRevocations(t *testing.T) {
	catalog, directory := compileCatalog(t), t.TempDir()
	catalog.ChainID, catalog.RevokedSerials = "test", []string{"0a"}
	key, keyError := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	snapshot, signError := signed.Sign(nil, catalog, key)
	if err := errors.Join(keyError, signError); err != nil {
		t.Fatal(err)
	}
	for _, content := range []Content{{Catalog: catalog}, {Snapshot: snapshot}} {
		saveError := content.Save(directory)
		shared, readError := ReadShared(filepath.Join(directory, FileName))
		if err := errors.Join(saveError, readError); err != nil {
			t.Fatal(err)
		}
		if !reflect.DeepEqual(shared.Aggregators, catalog.Aggregators) ||
			!slices.Equal(shared.RevokedSerials, catalog.RevokedSerials) {
			t.Errorf("got %+v and %q, expected %+v and %q",
				shared.Aggregators, shared.RevokedSerials, catalog.Aggregators, catalog.RevokedSerials)
		}
	}
}
