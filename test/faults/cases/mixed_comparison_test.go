package cases

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// The second release compares a day with late postings, and later releases leave it out. So a current node answers
// nothing with such peers.
func TestComparisonIsTheSameBesideTheSecondRelease(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildBinary(t, clustertest.SecondCommit)})
	s := f.stores[0]
	s.tradeUntil(getTime(2, 7))
	s.now = getTime(0, 12)
	s.sendTransactions(s.generateHour()[:1])
	s.now = getTime(2, 7)
	s.tradeUntil(getTime(4, 7))
	s.waitUntilAcked()
	query := client.Query{From: formatDate(2), To: formatDate(2), CompareDays: 1, Columns: []string{"sales_cents_current"}}
	var result struct{ Total map[string]int64 }
	runQuery := func(node *localcluster.Node) error {
		return f.callEndpoint(node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
	}

	upgraded := f.Aggregators[0]
	upgraded.Kill()
	upgraded.Binary = clustertest.GetBinary(t)
	f.requireNoError(upgraded.Start())
	f.waitUntil(func() error {
		log, err := os.ReadFile(upgraded.LogPath)
		for _, peer := range f.Aggregators[1:] {
			if !strings.Contains(string(log), "upgrade aggregator "+peer.ID) {
				return errors.Join(err, errors.New("the log has no refusal of "+peer.ID))
			}
		}
		return nil
	})
	f.requireRefusal(runQuery(upgraded.Node), http.StatusServiceUnavailable, client.CodeUnavailable)

	f.upgradeAggregatorsTogether()
	for _, aggregator := range f.Aggregators {
		f.waitUntil(func() error { return runQuery(aggregator.Node) })
		if cents := result.Total["sales_cents_current"]; cents != 0 {
			t.Errorf("%s compares %d cents, expected 0", aggregator.ID, cents)
		}
	}
}
