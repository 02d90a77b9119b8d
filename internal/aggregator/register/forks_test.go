package register

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/refusal"
)

func TestForkSpreadsAndOutlivesEditsAndRestarts(t *testing.T) {
	runFixture(t, func(f *fixture) {
		lost := f.commitEdit(addStore)
		f.loseAllDisks()
		f.commitEdit(renameStore("first"))
		if err := f.getRegister(1).Offer(f.Context(), lost.ForStore(0)); !errors.Is(err, signed.ErrFork) {
			f.Fatalf("got error %v, expected ErrFork", err)
		}
		f.commitEdit(renameStore("second"))
		f.restartAll()
		f.requireEverywhere("one fork with a store", func(s *Status) bool {
			return len(s.Forks) == 1 && s.Forks[0].AddsStoresTo(s.Snapshot)
		})
	})
}

func TestMergeEndsAForkAndKeepsTheNodesCodes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		lost := f.commitEdit(addStore)
		f.loseAllDisks()
		installed := f.commitEdit(func(catalog *chain.Catalog) {
			addStore(catalog)
			catalog.Stores[storeCount].ID = "other"
		})
		if err := f.getRegister(0).Offer(f.Context(), lost); !errors.Is(err, signed.ErrFork) {
			f.Fatalf("got error %v, expected ErrFork", err)
		}
		installMerge := func(winner, loser *signed.Snapshot) error {
			merge, err := signed.MergeSnapshots(winner, loser)
			requireNoError(f, err)
			merged, err := merge.Recover(f.directory.GetSigner())
			requireNoError(f, err)
			_, err = f.getRegister(1).Recover(f.Context(), merged.BuildUpdate(nil))
			return err
		}
		f.requireRefusal(installMerge(lost, installed), refusal.Conflict)
		requireNoError(f, installMerge(installed, lost))
		f.requireEverywhere("both stores and no fork", func(s *Status) bool {
			return len(s.Forks) == 0 && len(s.Catalog.Stores) == storeCount+2
		})
	})
}
