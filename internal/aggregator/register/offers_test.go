package register

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/refusal"
)

func TestGatewaysRestoreALostEdit(t *testing.T) {
	runFixture(t, func(f *fixture) {
		lost := f.commitEdit(addStore)
		f.loseAllDisks()
		requireNoError(f, f.getRegister(1).Offer(f.Context(), lost.ForStore(0)))
		f.restartAll()
		f.requireEverywhere("a missing store", func(s *Status) bool {
			return len(s.Catalog.Stores) > storeCount && s.Catalog.Stores[storeCount].IsMissing && !s.IsAdopting
		})
		requireNoError(f, f.getRegister(2).Offer(f.Context(), lost.ForStore(storeCount)))
		f.requireEverywhere("the store's id", func(s *Status) bool { return s.Catalog.Stores[storeCount].ID == "added" })
	})
}

func TestAdoptionKeepsTheReplicas(t *testing.T) {
	runFixture(t, func(f *fixture) {
		lost := f.commitEdit(func(catalog *chain.Catalog) {
			catalog.Placement.Number++
			catalog.Placement.Shards[0].Replicas = []string{"a2"}
		})
		f.loseAllDisks()
		requireNoError(f, f.getRegister(0).Offer(f.Context(), lost.ForStore(0)))
		f.requireEverywhere("three replicas", func(s *Status) bool {
			return s.Snapshot.Includes(lost) && len(s.Catalog.Placement.Shards[0].Replicas) == 3
		})
		f.requireEverywhere("a merge with the signed replica", func(s *Status) bool {
			shard := s.Catalog.Placement.Shards[0]
			return shard.IsMerge && len(shard.Next) == 1 && s.Catalog.Placement.Number > lost.GetPlacement().Number
		})
		base, cancelled := f.signEdit(func(catalog *chain.Catalog) {
			catalog.Placement.Number++
			catalog.Placement.Shards[0] = chain.Shard{Replicas: catalog.Placement.Shards[0].Replicas}
		})
		f.requireRefusal(f.commitSnapshot(0, base, cancelled), refusal.Invalid)
	})
}
