package analyst_test

import (
	"flag"
	"slices"
	"testing"

	"github.com/chromedp/cdproto/network"
	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/internal/tools/bench/stormbench"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

var paintPreset = flag.String("preset", "reference", "storm-hour preset whose stores the page's benchmarks load")

// paintObserver records the time of the first frame that shows all panels, and the cost of its requests.
const paintObserver = `
	window.paintMetrics = null;
	new MutationObserver((_, observer) => {
		const selectors = ['.total-value', '#series canvas', '#location table', '#product table', '#heat table'];
		if (!selectors.every((selector) => document.querySelector(selector))) return;
		observer.disconnect();
		requestAnimationFrame(() => setTimeout(() => {
			const [catalog, batch] = performance.getEntriesByType('resource')
				.filter(({ name, responseStatus }) => name.includes('/v1/') && responseStatus === 200);
			paintMetrics = {
				'paint-ms': performance.now(),
				'render-ms': performance.now() - batch.responseEnd,
				'catalog-ms': catalog.duration,
				'catalog-bytes': catalog.encodedBodySize,
				'batch-ms': batch.duration,
				'batch-bytes': batch.encodedBodySize,
			};
		}));
	}).observe(document, { childList: true, subtree: true });`

// startPresetCluster starts 3 aggregators with 15 days of the preset's stores.
func startPresetCluster(b *testing.B) *localcluster.Cluster {
	options, localOptions, err := stormbench.GetPreset(*paintPreset)
	requireNoError(b, err)
	options.Days, options.Binary = 15, clustertest.GetBinary(b)
	localOptions.Aggregators, localOptions.CoresPerAggregator, localOptions.WorkDirectory = 3, 0, b.TempDir()
	localOptions.UsesTLS = false
	local, err := stormbench.StartLocal(b.Context(), options, localOptions)
	requireNoError(b, err)
	b.Cleanup(func() { _ = local.Close() })
	return local.GetCluster()
}

// BenchmarkFirstPaint loads the default page, without the browser's cache.
func BenchmarkFirstPaint(b *testing.B) {
	cluster, p := startPresetCluster(b), openPage(b)
	_, err := chromedp.Call(p.ctx, network.SetCacheDisabled, network.SetCacheDisabledParams{CacheDisabled: true})
	requireNoError(b, err)
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: paintObserver}
	_, err = chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script)
	requireNoError(b, err)
	url := "http://" + cluster.Aggregators[0].HTTPAddress + "/#token=" + cluster.AnalystToken
	samples := map[string][]float64{}
	for b.Loop() {
		p.runActions(chromedp.Navigate("about:blank"), chromedp.Navigate(url))
		metrics, err := chromedp.Run(p.ctx, chromedp.Poll[map[string]float64]("paintMetrics"))
		requireNoError(b, err)
		for unit, value := range metrics {
			samples[unit] = append(samples[unit], value)
		}
	}
	for unit, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], unit)
	}
	b.ReportMetric(slices.Max(samples["paint-ms"]), "max-paint-ms")
}
