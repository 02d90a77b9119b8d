package cases

import (
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
)

// Nothing tells a chain that began with the fourth release from one that also ran the third.
func TestApplyWithdrawsTheBoundsOfAnOlderChainUntilBoundsFromIsSet(t *testing.T) {
	f, s := startEarlierGateway(t, getTime(1, 7))
	s.closeDay(0)
	s.waitUntilAcked()
	hasBounds := func() bool {
		query := client.Query{
			From: formatDate(0), To: formatDate(0), Columns: []string{"sales_cents_high"},
			Filter: client.Filter{Category: []string{f.Chain.Categories[0].ID}},
		}
		var result struct{ Total map[string]*int64 }
		f.waitUntil(func() error {
			return f.callEndpoint(f.Aggregators[0].Node, f.AnalystToken, http.MethodPost, "/v1/query", query, &result)
		})
		return result.Total["sales_cents_high"] != nil
	}

	today := cell.GetDay(time.Now().UTC())
	f.applyChain()
	first := f.readCommittedCatalog()
	if first.BoundsFrom < today+2 || first.BoundsFrom > today+3 {
		t.Fatalf("bounds_from is %s on %s, expected the first date that has begun nowhere", first.BoundsFrom, today)
	}
	if isEarlier := formatDate(0) < first.BoundsFrom.String(); isEarlier && hasBounds() {
		t.Error("a day before the default bounds_from has bounds")
	}
	f.runCommand("init", "--chain", f.ChainPath, "--output-dir", f.BundleDirectory)
	f.applyChain()
	if second := f.readCommittedCatalog(); second.BoundsFrom != first.BoundsFrom {
		t.Errorf("a second apply has moved bounds_from from %s to %s", first.BoundsFrom, second.BoundsFrom)
	}

	f.Chain.BoundsFrom = formatDate(0)
	f.applyChain()
	if !hasBounds() {
		t.Error("the day of bounds_from has no bounds")
	}
}

func TestApplyKeepsTheBoundsOfAChainThatBeganSigned(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	f.applyChain()
	if day := f.readCommittedCatalog().BoundsFrom; day != 0 {
		t.Errorf("bounds_from is %s, expected none", day)
	}
}
