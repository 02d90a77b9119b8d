package analyst_test

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestDashboardLeavesASlowAggregatorAndReturns(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	cluster := clustertest.Start(t, localcluster.Options{Chain: file, OmitGateways: true})
	p.url = "http://" + cluster.Aggregators[0].HTTPAddress + "/"
	p.openPage("") // Without a token, the page sends no request of its own.
	// The script returns 1 if a request goes to the page's own aggregator first. Each starts with that preference.
	script := fmt.Sprintf(`import('./static/failover.js').then(async (failover) => {
		const calledURLs = [];
		failover.setAggregators([{ url: 'http://%s/' }, { url: 'http://%s/' }]);
		failover.preferAggregators([failover.PAGE_URL]);
		await failover.raceAggregators(async (url) => {
			calledURLs.push(url);
			return { response: await fetch(url + 'v1/batch', { method: 'OPTIONS' }) };
		}, 1e4, new AbortController().signal);
		return Number(calledURLs[0] === failover.PAGE_URL);
	})`, cluster.Aggregators[1].HTTPAddress, cluster.Aggregators[2].HTTPAddress)
	waitForResult := func(expected float64) error {
		return p.waitUntil(func() error {
			if result := p.evaluateNumber(script); result != expected {
				return fmt.Errorf("the script returned %v, expected %v", result, expected)
			}
			return nil
		})
	}
	stopThrottle := cluster.Aggregators[0].Throttle()
	err := waitForResult(0)
	stopThrottle()
	requireNoError(t, err)
	requireNoError(t, waitForResult(1))
}
