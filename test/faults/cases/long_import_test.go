package cases

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/storesum/storesum/client"
)

// Each close writes a version, and costs time in proportion to the history.
func TestImportOfYearsWritesFewVersions(t *testing.T) {
	const dayCount, shoppersPerDay, maxVersionCount = 1460, 12, 20
	f := newFixture(t, fixtureOptions{storeCount: 1})
	f.Chain.Stores[0].Opened = formatDate(-dayCount)
	f.requireNoError(f.RunInit(f.ctx))
	f.requireNoError(f.Start(f.ctx))
	s := f.stores[0]
	s.waitUntilAcked()
	file, err := os.Create(filepath.Join(t.TempDir(), "history.jsonl"))
	f.requireNoError(err)
	for index := range dayCount * shoppersPerDay {
		f.requireNoError(json.NewEncoder(file).Encode(client.Transaction{
			ID: fmt.Sprint(index), Type: client.TypeSale, Time: getTime(index/shoppersPerDay-dayCount, 12),
			Shopper: fmt.Sprint(index % shoppersPerDay), Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 100}},
		}))
	}
	f.requireNoError(file.Close())
	before := s.getTotals()
	f.runCommand("import", "--bundle", s.BundleDirectory, "--gateway", s.HTTPAddress, file.Name())
	s.waitUntilAcked()

	result := f.waitForAnswer(f.Aggregators[0], client.Query{From: formatDate(-dayCount), To: formatDate(-1)})
	if !result.IsExact || s.acked.Released.SalesCents != 100*dayCount*shoppersPerDay {
		t.Errorf("after the import, the gateway has %+v, and the answer is %+v", s.acked, result)
	}
	if versionCount := s.acked.Version - before.Version; versionCount > maxVersionCount {
		t.Errorf("the import wrote %d versions, expected at most %d", versionCount, maxVersionCount)
	}
}
