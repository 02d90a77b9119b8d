package register

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/refusal"
)

func TestOneOfTwoConcurrentEditsCommits(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var errs [2]error
		var children [2]*signed.Snapshot
		var base *Value
		for index, name := range []string{"first", "second"} {
			base, children[index] = f.signEdit(renameStore(name))
		}
		var group sync.WaitGroup
		for index, child := range children {
			group.Go(func() { errs[index] = f.commitSnapshot(index, base, child) })
		}
		group.Wait()
		winner := slices.Index(errs[:], nil)
		if winner < 0 {
			f.Fatal(errors.Join(errs[:]...))
		}
		f.requireRefusal(errs[1-winner], refusal.Conflict)
		f.requireEverywhere("the winner", func(s *Status) bool {
			return s.Snapshot.HeadHash() == children[winner].HeadHash() && len(s.Forks) == 0
		})
	})
}

func TestRenameSendsOnlyItsObjects(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nodes[2].stop()
		f.commitEdit(renameStore("renamed"))
		f.restartNode(2)
		f.requireEverywhere("the new name", func(s *Status) bool { return s.Catalog.Stores[0].Name == "renamed" })
		if size := f.maxMessageBytes.Load(); size > 2000 {
			f.Errorf("a message has %d bytes, expected at most 2000", size)
		}
	})
}

func TestEditOfAnotherKeyIsRefused(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.directory = initDirectory(f, f.TempDir())
		defer f.directory.Close()
		base, child := f.signEdit(addStore)
		f.requireRefusal(f.commitSnapshot(0, base, child), refusal.Invalid)
		_, err := f.getRegister(0).Recover(f.Context(), child.BuildUpdate(nil))
		f.requireRefusal(err, refusal.Invalid)
		_, err = f.getRegister(0).OfferUpdate(f.Context(), child.BuildUpdate(nil))
		f.requireRefusal(err, refusal.Invalid)
	})
}

func TestOnlyRecoveryWorksWithoutAQuorum(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nodes[1].stop()
		f.nodes[2].stop()
		state, err := f.getRegister(0).Read(f.Context(), signed.Hash{})
		if err != nil || state.IsCommitted || !slices.Equal(state.WaitsFor, []string{"a1", "a2"}) {
			f.Fatalf("got %+v and error %v, expected an unconfirmed state that waits for a1 and a2", state, err)
		}
		base, child := f.signEdit(addStore)
		f.requireRefusal(f.commitSnapshot(0, base, child), refusal.Unavailable)
		_, err = f.getRegister(0).Recover(f.Context(), child.BuildUpdate(nil))
		requireNoError(f, err)
		f.restartAll()
		f.requireEverywhere("the child", func(s *Status) bool { return s.Snapshot.Includes(child) && s.HasQuorum })
	})
}

func TestEditCommitsAfterARestartBesideADeadMember(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.nodes[2].stop()
		time.Sleep(3 * time.Second)
		f.nodes[1].dataDirectory = f.TempDir()
		f.restartNode(1)
		f.commitEdit(addStore)
		f.commitEdit(renameStore("renamed"))
	})
}

func TestPlacementCommitsWithoutTheRootKey(t *testing.T) {
	runFixture(t, func(f *fixture) {
		base := f.getRegister(1).GetStatus().Value
		placement := base.Catalog.Clone().Placement
		placement.Number++
		placement.Shards[0].Next = []string{"a0", "a1"}
		requireNoError(f, f.getRegister(1).CommitPlacement(f.Context(), base, placement))
		f.restartAll()
		f.requireEverywhere("the placement under the same header", func(s *Status) bool {
			return len(s.Catalog.Placement.Shards[0].Next) == 2 && s.Snapshot.HeadHash() == base.Snapshot.HeadHash()
		})
		placement.Number++
		f.requireRefusal(f.getRegister(2).CommitPlacement(f.Context(), base, placement), refusal.Conflict)
		f.commitEdit(addStore)
	})
}
