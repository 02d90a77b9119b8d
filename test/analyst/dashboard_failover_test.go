package analyst_test

import (
	"crypto/tls"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// refreshTimer counts the page's requests by method. Its timeRefresh opens a view, and returns the milliseconds until
// the frame that shows its answer. It uses only what the pages of all releases have.
const refreshTimer = `
	window.requestCounts = { POST: 0, OPTIONS: 0 };
	const originalFetch = window.fetch;
	window.fetch = (url, options) => {
		requestCounts[options.method]++;
		if (options.method === 'POST') window.batchTimes?.push(performance.now());
		return originalFetch(url, options);
	};
	window.timeRefresh = (search) => new Promise((resolve) => {
		const [main, startTime] = [document.querySelector('main'), performance.now()];
		window.batchTimes = [];
		new MutationObserver((_, observer) => {
			if (main.ariaBusy === 'true') return;
			observer.disconnect();
			const hasAnswer = Boolean(document.querySelector('#location table'));
			requestAnimationFrame(() => setTimeout(() => resolve(hasAnswer ? performance.now() - startTime : -1)));
		}).observe(main, { attributeFilter: ['aria-busy'] });
		history.pushState(null, '', '?' + search);
		dispatchEvent(new PopStateEvent('popstate'));
	});`

func (p *page) installRefreshTimer() {
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: refreshTimer}
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script)
	requireNoError(p.t, err)
}

func (p *page) evaluateNumber(expression string) float64 {
	p.t.Helper()
	value, err := chromedp.Run(p.ctx, chromedp.Evaluate[float64](expression, chromedp.EvalAwaitPromise))
	requireNoError(p.t, err)
	return value
}

func (p *page) timeRefresh(search string) (milliseconds float64) {
	p.t.Helper()
	milliseconds = p.evaluateNumber(fmt.Sprintf("timeRefresh(%q)", search))
	if milliseconds < 0 {
		p.t.Fatalf("the view %s has no answer", search)
	}
	return milliseconds
}

// setLinkLatency delays every request of the tab.
func (p *page) setLinkLatency(latency time.Duration) {
	conditions := network.EmulateNetworkConditionsByRuleParams{MatchedNetworkConditions: []*network.Conditions{
		{Latency: latency.Seconds() * 1e3, DownloadThroughput: -1, UploadThroughput: -1},
	}}
	_, err := chromedp.Call(p.ctx, network.EmulateNetworkConditionsByRule, conditions)
	requireNoError(p.t, err)
}

// startTLSAggregators gives the aggregators names under .localhost, which the browser resolves to the loopback address,
// and starts them with TLS. It returns a tab that trusts the analysts' root, and whose url is the first one's.
func startTLSAggregators(t *testing.T, cluster *localcluster.Cluster) *page {
	for index, aggregator := range cluster.Aggregators {
		_, port, _ := net.SplitHostPort(aggregator.HTTPAddress)
		cluster.Chain.Aggregators[index].HTTPAddress = aggregator.ID + ".localhost:" + port
		aggregator.ExtraArguments = []string{"--http-listen", "0.0.0.0:" + port} // A loopback listener has no TLS.
	}
	requireNoError(t, cluster.RecreateChain(t.Context()))
	p := openTrustingPage(t, filepath.Join(cluster.BundleDirectory, bundle.AnalystAuthorityFile))
	for _, aggregator := range cluster.Aggregators {
		requireNoError(t, aggregator.Start())
	}
	p.waitUntilReadyOverTLS(cluster)
	p.url = "https://" + cluster.Chain.Aggregators[0].HTTPAddress + "/"
	return p
}

func (p *page) waitUntilReadyOverTLS(cluster *localcluster.Cluster) {
	roots, err := bundle.ReadRoots(filepath.Join(cluster.BundleDirectory, bundle.AnalystAuthorityFile))
	requireNoError(p.t, err)
	for _, aggregator := range cluster.Aggregators {
		endpoint := client.NewAggregator("https://"+aggregator.HTTPAddress, "", client.WithTLS(&tls.Config{RootCAs: roots}))
		defer endpoint.Close()
		requireNoError(p.t, p.waitUntil(func() error { return endpoint.Call(p.ctx, "GET", "/readyz", nil, nil) }))
	}
}

func TestDashboardFailsOverWithTLS(t *testing.T) {
	t.Parallel()
	now := getInstant(5, 7, 0)
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "S1", Region: "south", TimeZone: "UTC"})
	options := localcluster.Options{Chain: file, ManualClock: getInstant(4, 0, 0), AggregatorClock: now}
	cluster := clustertest.New(t, options)
	p := startTLSAggregators(t, cluster)
	requireNoError(t, cluster.StartGateways(t.Context()))
	for _, gateway := range cluster.Gateways {
		recordHour(t, gateway, buildHourSales(getInstant(4, 9, 0), 100))
		releaseThrough(t, gateway, now)
		verifyFirstDay(t, gateway, "2027-01-04", buildHourSales(getInstant(4, 9, 0), 100))
	}
	p.installRefreshTimer()
	const view = "from=2027-01-04&live=off"
	p.openPage(view + "#token=" + cluster.AnalystToken)
	p.waitForText("#total-sales", "Sales 224.00")
	p.waitForValue(`new Set(performance.getEntriesByType('resource').filter(({ responseStatus }) => responseStatus === 204)
		.map(({ name }) => name)).size`, "3")

	// A slow link delays every aggregator's replies, so it is no reason to repeat a batch.
	p.setLinkLatency(time.Second)
	batchCount := p.evaluateNumber("requestCounts.POST")
	p.timeRefresh(view + "&measure=footfall")
	if addedCount := p.evaluateNumber("requestCounts.POST") - batchCount; addedCount != 1 {
		t.Errorf("a slow link caused %v batches, expected 1", addedCount)
	}
	p.setLinkLatency(0)

	cluster.Aggregators[0].Pause()
	p.timeRefresh(view + "&region=north")
	const maxSilenceMs = 10_000 // After it, the page repeats a request whatever the probes show.
	if delay := p.evaluateNumber("batchTimes[1] - batchTimes[0]"); delay >= maxSilenceMs {
		t.Errorf("the second batch followed after %.0f ms, so no probe detected the pause", delay)
	}
	p.waitForText("#total-sales", "Sales 112.00")

	// The page now uses one of the other two. Each is killed in turn, so one kill hits the aggregator in use.
	cluster.Aggregators[0].Resume()
	for index, region := range []string{"South", "North"} {
		p.waitUntilReadyOverTLS(cluster)
		killed := cluster.Aggregators[1+index]
		killed.Kill()
		p.timeRefresh(view + "&region=" + strings.ToLower(region))
		p.waitForText("#location-path", region)
		p.waitForText("#total-sales", "Sales 112.00")
		requireNoError(t, killed.Start())
	}
	p.waitUntilReadyOverTLS(cluster)

	cluster.Aggregators[0].Kill()
	p.click("#stores-link")
	p.waitForText("[data-store=N1]", "N1")
	p.click("#sales-link")
	p.waitForText("#location-path", "North")
	p.waitForText("#total-sales", "Sales 112.00")
	requireSubstrings(t, p.downloadCSV("location"), "North,north,112.00")
}

// A browser checks no revocation, so an open page must stop sending its token to an aggregator that has left the chain.
func TestDashboardDropsARemovedAggregator(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	cluster := clustertest.Start(t, localcluster.Options{Chain: file, AggregatorCount: 1, OmitGateways: true})
	p.url = "http://" + cluster.Aggregators[0].HTTPAddress + "/"
	p.openPage("") // Without a token, the page sends no request of its own.
	removedCount := p.evaluateNumber(`import('./static/failover.js').then(async ({ setAggregators, raceAggregators }) => {
		const [kept, removed] = ['kept', 'removed'].map((path) => ({ url: location.origin + '/' + path + '/' }));
		const [signal, calledURLs] = [new AbortController().signal, []];
		setAggregators([kept, removed]);
		const pending = raceAggregators(async () => ({ response: new Response() }), 1e4, signal);
		setAggregators([kept]);
		await pending;
		await raceAggregators(async (url) => calledURLs.push(url) && null, 1e4, signal);
		return calledURLs.includes(kept.url) ? calledURLs.filter((url) => url === removed.url).length : -1;
	})`)
	if removedCount != 0 {
		t.Errorf("got %v requests to the removed aggregator, expected 0 and one to the other", removedCount)
	}
}

// BenchmarkRefresh times a change of view, from the event to the frame with its answer. The failover time is the part
// from the first batch to the last. Each iteration loads the page from the first aggregator. The page is that of the
// binary, which clustertest.BinaryVariable can select.
func BenchmarkRefresh(b *testing.B) {
	cluster, tab := startPresetCluster(b), openPage(b)
	tab.installRefreshTimer()
	tab.signIn(cluster)
	first := cluster.Aggregators[0]
	for _, condition := range []struct {
		name           string
		latency        time.Duration
		inject, repair func()
	}{
		{"healthy", 0, func() {}, func() {}},
		{"paused", 0, first.Pause, first.Resume},
		{"killed", 0, first.Kill, func() { requireNoError(b, first.Restart(b.Context())) }},
		{"paused-20ms-link", 20 * time.Millisecond, first.Pause, first.Resume},
		{"healthy-300ms-link", 300 * time.Millisecond, func() {}, func() {}},
	} {
		b.Run(condition.name, func(b *testing.B) {
			p := *tab
			p.t = b
			var durations, failoverDelays []float64
			var batchCount, probeCount float64
			for b.Loop() {
				p.setLinkLatency(condition.latency)
				p.openPage("live=off&measure=footfall")
				p.waitForElement("#location table")
				// These make the browser compile the page, and the aggregators build what the view reads.
				p.timeRefresh("live=off")
				p.timeRefresh("live=off&measure=footfall")
				p.evaluateNumber("requestCounts.POST = requestCounts.OPTIONS = 0")
				condition.inject()
				durations = append(durations, p.timeRefresh("live=off"))
				failoverDelays = append(failoverDelays, p.evaluateNumber("batchTimes.at(-1) - batchTimes[0]"))
				batchCount += p.evaluateNumber("requestCounts.POST")
				probeCount += p.evaluateNumber("requestCounts.OPTIONS")
				condition.repair()
				requireNoError(b, first.WaitUntilReady(b.Context()))
			}
			slices.Sort(durations)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(durations[len(durations)/2], "median-ms")
			b.ReportMetric(slices.Max(durations), "max-ms")
			slices.Sort(failoverDelays)
			b.ReportMetric(failoverDelays[len(durations)/2], "failover-median-ms")
			b.ReportMetric(slices.Max(failoverDelays), "failover-max-ms")
			b.ReportMetric(batchCount/float64(b.N), "batches/op")
			b.ReportMetric(probeCount/float64(b.N), "probes/op")
		})
	}
}
