package register

import (
	"fmt"
	"os"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/refusal"
)

func TestReadIsConfirmedBesideAMemberThatCannotSave(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path := f.nodes[2].dataDirectory
		requireNoError(f, os.RemoveAll(path))
		requireNoError(f, os.WriteFile(path, nil, 0o600))
		for index := range 3 {
			f.commitEdit(renameStore(fmt.Sprint("name ", index)))
			state, err := f.getRegister(0).Read(f.Context(), signed.Hash{})
			if err != nil || !state.IsCommitted {
				f.Fatalf("the read after edit %d is unconfirmed, with error %v", index, err)
			}
		}
	})
}

// setGroupEntries makes the store groups list about entryCount stores.
func setGroupEntries(entryCount int) func(*chain.Catalog) {
	return func(catalog *chain.Catalog) {
		var codes []chain.StoreCode
		for _, store := range catalog.Stores {
			codes = append(codes, store.Code)
		}
		for index := range entryCount / len(codes) {
			catalog.StoreGroups = append(catalog.StoreGroups,
				chain.StoreGroup{Named: chain.Named{ID: fmt.Sprintf("%06d", index)}, Stores: codes})
		}
	}
}

func TestCatalogThatCannotBeSavedGetsNoVote(t *testing.T) {
	runFixture(t, func(f *fixture) {
		base, child := f.signEdit(setGroupEntries(1 << 20))
		f.requireRefusal(f.commitSnapshot(0, base, child), refusal.Invalid)
		if _, err := base.buildAdoption(child, 0); err == nil {
			f.Error("buildAdoption accepts the oversized catalog")
		}
		f.commitEdit(renameStore("renamed"))
	})
}
