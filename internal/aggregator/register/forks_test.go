package register

import (
	"errors"
	"testing"

	"github.com/storesum/storesum/internal/chain/signed"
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
