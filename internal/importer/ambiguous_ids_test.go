package importer

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/knownbug"
	"github.com/storesum/storesum/internal/tools/simulate"
)

// newStoreWithUnmarkedImport has the receipts 10 to 19 as 0.5.0 imported them: under derived ids, with no mark.
func newStoreWithUnmarkedImport(t *testing.T) *testStore {
	s := newTestStore(t, testCatalog)
	derived := strings.Replace(liveSale, "T00%[1]d", "lane3-20270104-00%[1]d", 1)
	s.withTotals(journalTotals).checkImport("14500", "", journalMapping, repeatRow(derived, 10, 10))
	if !s.isExact("2027-01-04") {
		t.Fatal("the imported day has a flag")
	}
	return s
}

func TestResentSaleOfAnUnmarkedImportCountsOnce(t *testing.T) {
	if knownbug.ExpectFailure(t, `the sales are 15500 cents, expected 14500`) {
		return
	}
	s := newStoreWithUnmarkedImport(t)
	s.postLines(repeatRow(liveSale, 10, 1))
	s.closeDay("2027-01-05", map[string]int{})
	if cents := must(s.gateway.GetTotals(t.Context())).Recorded.SalesCents; cents != 14500 {
		t.Errorf("the sales are %d cents, expected 14500", cents)
	}
}

func TestTillsVoidOfAnUnmarkedImportFlagsItsDay(t *testing.T) {
	if knownbug.ExpectFailure(t, `isExact\(2027-01-04\) is true`) {
		return
	}
	s := newStoreWithUnmarkedImport(t)
	s.postLines(liveVoid)
	s.closeDay("2027-01-04", map[string]int{})
	s.checkExactness("2027-01-04", false)
}

// The chain has the stores "10" and "010". The catalog of a store has no other store's id.
func TestExportOfASimilarlyNamedStoreAddsNoSales(t *testing.T) {
	if knownbug.ExpectFailure(t, `store 10 has 500 cents of store 010`) {
		return
	}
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
}
