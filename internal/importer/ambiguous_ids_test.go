package importer

import (
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// The chain has the stores "10" and "010". The catalog of a store has no other store's id.
func TestExportOfASimilarlyNamedStoreAddsNoSales(t *testing.T) {
	file := simulate.NewChain(simulate.Options{}).BuildFile()
	file.Aggregators = []chainfile.FileAggregator{
		{ID: "agg-0", SyncAddress: "127.0.0.1:7400", HTTPAddress: "127.0.0.1:7500"},
	}
	file.Stores = append(file.Stores[:1], file.Stores[0])
	file.StoreGroups, file.Closures = nil, nil
	file.Stores[0].ID, file.Stores[1].ID = "10", "010"
	s := newTestStore(t, must(chainfile.Compile(file, nil)).ForStore(0))
	_, err := s.importFiles(readSample("cases/till.yaml")+"  store: Extra\n",
		flagHeader+expandRows("B:milk,1,5.00,sale,010|"))
	if cents := must(s.gateway.GetTotals(t.Context())).Recorded.SalesCents; cents != 0 {
		t.Errorf("store 10 has %d cents of store 010, expected 0; the import returned %v", cents, err)
	}
	mapping := readSample("cases/till.yaml") + "  store: Extra\n"
	s.checkImport("500", "", mapping, flagHeader+expandRows("B:milk,1,5.00,sale,10|"))
	s.checkImport("800", "", mapping+`stores: {"0010": "10"}`, flagHeader+expandRows("A:milk,1,3.00,sale,0010|"))
}
