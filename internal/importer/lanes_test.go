package importer

import (
	"testing"

	"github.com/storesum/storesum/internal/chain"
)

func TestImportIntoAStoreWithLanesIsHistory(t *testing.T) {
	catalog := testCatalog.Clone()
	catalog.Stores[0].Lanes = []chain.Lane{{ID: "a"}}
	s := newTestStore(t, catalog)
	s.checkImport("900", "", readSample("cases/till.yaml"), tillHeader+"1,2,2027-01-04 10:00,,milk,1,9.00,sale\n")
	s.checkExactness("2027-01-04", false)
}
