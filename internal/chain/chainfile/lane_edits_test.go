package chainfile

import (
	"fmt"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestLaneEditsGiveTheLanesOfEachEarlierRevision(t *testing.T) {
	file := &File{
		Regions:     []chain.Named{{ID: "north"}},
		Stores:      []FileStore{{ID: "S1", Region: "north", TimeZone: "UTC"}},
		Aggregators: []FileAggregator{{ID: "a1", SyncAddress: "a1.example.com:7400", HTTPAddress: "a1.example.com:7500"}},
	}
	var catalog *chain.Catalog
	lanesByRevision := map[uint64][]chain.Lane{}
	for index := range 20 {
		file.Stores[0].Lanes = []FileLane{
			{ID: "kept"}, {ID: fmt.Sprint("till-", index)}, {ID: "dated", To: fmt.Sprintf("2027-03-%02d", 1+index/2)},
		}
		for range 2 { // The second changes nothing.
			var err error
			catalog, err = Compile(file, catalog)
			if err != nil || catalog.Revision != uint64(index+1) {
				t.Fatalf("edit %d gives the catalog %+v and the error %v", index, catalog, err)
			}
		}
		lanesByRevision[catalog.Revision] = catalog.Stores[0].Lanes
	}
	for revision, expected := range lanesByRevision {
		actual := catalog.Stores[0].Lanes
		for before := range catalog.Stores[0].IterateLaneEdits(revision) {
			actual = before
		}
		isDropped, hasUnknownLane := revision < 5, slices.ContainsFunc(actual, chain.Lane{}.Equal)
		if hasUnknownLane != isDropped || !isDropped && !chain.AreLanesEqual(actual, expected) {
			t.Errorf("revision %d has the lanes %+v, expected %+v", revision, actual, expected)
		}
	}
}
