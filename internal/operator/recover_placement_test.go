package operator

import (
	"errors"
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogapi"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/signed"
)

func TestRecoveryMergesTheRunningReplicasWithTheSignedOnes(t *testing.T) {
	buildCatalog := func(number uint64, replicaID string) *chain.Catalog {
		return &chain.Catalog{
			Aggregators: []chain.Aggregator{{ID: "a"}, {ID: "b"}},
			Placement:   chain.Placement{Number: number, Shards: []chain.Shard{{Replicas: []string{replicaID}}}},
		}
	}
	running := &record{
		Content: catalogfile.Content{Catalog: buildCatalog(1, "a")}, state: catalogapi.State{IsCommitted: true},
		source: aggregatorStatus{CatalogFormat: chain.CatalogFormat},
	}
	next := buildCatalog(5, "b")
	err := (&Operator{}).recoverPlacement(&signed.Merge{Catalog: next}, []*record{running}, nil)
	if actual := fmt.Sprint(next.Placement); err != nil || actual != "{6 [{[a] [b] true}] []}" {
		t.Errorf("got placement %s and error %v, expected a merge of a and b under number 6", actual, err)
	}
	running.source.CatalogFormat = 7
	err = (&Operator{}).recoverPlacement(&signed.Merge{Catalog: buildCatalog(5, "b")}, []*record{running}, nil)
	if !errors.Is(err, errNotUpgraded) {
		t.Errorf("got error %v beside an aggregator of format 7, expected %v", err, errNotUpgraded)
	}
}
