package cases

import (
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/knownbug"
)

// The second release compares a day with late postings, and later releases leave it out.
func TestComparisonIsTheSameBesideTheSecondRelease(t *testing.T) {
	if knownbug.ExpectFailure(t, `agg-1 compares [1-9]\d* cents, and the upgraded agg-0 compares 0`) {
		return
	}
	f := startFixture(t, fixtureOptions{storeCount: 1, binary: buildPreviousBinary(t)})
	s := f.stores[0]
	s.tradeUntil(getTime(2, 7))
	s.now = getTime(0, 12)
	s.sendTransactions(s.generateHour()[:1])
	s.now = getTime(2, 7)
	s.tradeUntil(getTime(4, 7))
	s.waitUntilAcked()
	f.upgradeNode(f.Aggregators[0].Node)
	query := client.Query{From: formatDate(2), To: formatDate(2), CompareDays: 1, Columns: []string{"sales_cents_current"}}
	getCents := func(index int) int64 {
		var result struct{ Total map[string]int64 }
		f.waitUntil(func() error {
			return f.callEndpoint(f.Aggregators[index].Node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
		})
		return result.Total["sales_cents_current"]
	}
	// The upgraded node's first answers can come from a peer.
	for start := time.Now(); time.Since(start) < testTimeout/2; time.Sleep(50 * time.Millisecond) {
		if upgraded, earlier := getCents(0), getCents(1); upgraded != earlier {
			t.Fatalf("agg-1 compares %d cents, and the upgraded agg-0 compares %d", earlier, upgraded)
		}
	}
}
