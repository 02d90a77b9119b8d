package cases

import (
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/storesum/storesum/client"
)

func TestImportOfYearsNeedsFewCloses(t *testing.T) {
	requireFewCloses(t, 1460, false)
}

func TestExactImportNeedsFewCloses(t *testing.T) {
	requireFewCloses(t, 120, true)
}

// requireFewCloses imports dayCount days. Each close costs time in proportion to the history.
func requireFewCloses(t *testing.T, dayCount int, trustsFiles bool) {
	const shoppersPerDay, maxCloseCount = 12, 2
	f := newFixture(t, fixtureOptions{storeCount: 1})
	f.Chain.Stores[0].Opened = formatDate(-dayCount)
	f.requireNoError(f.RecreateChain(f.ctx))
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
	var closeCount atomic.Int64
	counter := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(&url.URL{Scheme: "http", Host: s.HTTPAddress})
		closeCount.Add(int64(strings.Count(request.In.URL.Path, "/close")))
	}})
	defer counter.Close()
	f.runCommand("import", "--bundle", s.BundleDirectory, "--gateway", counter.URL,
		fmt.Sprint("--trust-files=", trustsFiles), file.Name())
	s.waitUntilAcked()

	result := f.waitForAnswer(f.Aggregators[0], client.Query{From: formatDate(-dayCount), To: formatDate(-1)})
	if result.Status != client.StatusComplete || result.IsExact != trustsFiles ||
		s.acked.Released.SalesCents != int64(100*dayCount*shoppersPerDay) {
		t.Fatalf("after the import, the gateway has %+v, and the answer is %+v", s.acked, result)
	}
	if closeCount.Load() > maxCloseCount {
		t.Errorf("the import sent %d closes, expected at most %d", closeCount.Load(), maxCloseCount)
	}
}
