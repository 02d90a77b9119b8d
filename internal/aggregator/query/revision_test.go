package query

import (
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/simulate"
)

func TestRenamedStoreKeepsTheLayout(t *testing.T) {
	file := simulate.NewChain(simulate.Options{StoreCount: 2}).BuildFile()
	file.Aggregators = []chain.FileAggregator{{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"}}
	catalog, err := chain.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	previous, renamed, closed := newRevisionState(catalog, nil), catalog.Clone(), catalog.Clone()
	renamed.Stores[1].Name, closed.Stores[1].Closed = "Renamed", new(cell.Day(30000))
	if newRevisionState(renamed, previous).Layout != previous.Layout {
		t.Error("a store's new name has replaced the layout")
	}
	if newRevisionState(closed, previous).Layout == previous.Layout {
		t.Error("a store's closing date has kept the layout")
	}
}
