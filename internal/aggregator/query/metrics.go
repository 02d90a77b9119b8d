package query

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/refusal"
)

type metrics struct {
	duration, confirmationDuration prometheus.Histogram
	scanDuration                   *prometheus.HistogramVec
	refusals                       *prometheus.CounterVec
	cachedSumLimit                 prometheus.Gauge
	pendingSums, sumBytes          prometheus.Gauge
	readerQueries, ownerQueries    prometheus.Counter
	hedges, failovers              prometheus.Counter
}

// newMetrics registers the metrics with registerer, which may be nil.
func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "storesum_query_"
	factory := promauto.With(registerer)
	describeHistogram := func(name, help string) prometheus.HistogramOpts {
		buckets := prometheus.ExponentialBuckets(0.0001, 2, 18)
		return prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets}
	}
	describeCounter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name, Help: help}
	}
	queries := factory.NewCounterVec(describeCounter("sums_total",
		"Queries by the source of their sums (reader or owners)."), []string{"source"})
	return &metrics{
		readerQueries: queries.WithLabelValues("reader"), ownerQueries: queries.WithLabelValues("owners"),
		duration: factory.NewHistogram(describeHistogram("duration_seconds",
			"Time to answer or refuse a query or batch, without encoding.")),
		confirmationDuration: factory.NewHistogram(describeHistogram("barrier_duration_seconds",
			"Time that requests on this node waited for their cuts to be confirmed.")),
		scanDuration: factory.NewHistogramVec(describeHistogram("scan_duration_seconds",
			"Time of scans on this node, by class (short or long)."), []string{"class"}),
		refusals: factory.NewCounterVec(describeCounter("refusals_total",
			"Queries and batches that ended without a result, by error code."), []string{"code"}),
		pendingSums: factory.NewGauge(prometheus.GaugeOpts(describeCounter("rollups_pending",
			"Files of sums that this node has yet to build or replace."))),
		sumBytes: factory.NewGauge(prometheus.GaugeOpts(describeCounter("rollup_bytes",
			"Size of the mapped files of sums."))),
		cachedSumLimit: factory.NewGauge(prometheus.GaugeOpts(describeCounter("rollup_cache_bytes",
			"The page cache that the heap and the cells leave for the files of sums."))),
		hedges: factory.NewCounter(describeCounter("hedges_total",
			"Sub-queries also sent to another replica because the first was slow.")),
		failovers: factory.NewCounter(describeCounter("failovers_total",
			"Sub-queries sent to another replica because the first failed.")),
	}
}

func (m *metrics) observeQuery(duration time.Duration, err error) {
	m.duration.Observe(duration.Seconds())
	if err != nil {
		m.refusals.WithLabelValues(string(cmp.Or(refusal.GetCode(err), "canceled"))).Inc()
	}
}

func (m *metrics) countQueries(readerCount, ownerCount int) {
	m.readerQueries.Add(float64(readerCount))
	m.ownerQueries.Add(float64(ownerCount))
}

func (m *metrics) observeScan(class budget.Class, start time.Time) {
	label := "short"
	if class == budget.Bulk {
		label = "long"
	}
	m.scanDuration.WithLabelValues(label).Observe(time.Since(start).Seconds())
}

func (m *metrics) countBackup(hasPrimaryFailed bool) {
	if hasPrimaryFailed {
		m.failovers.Inc()
	} else {
		m.hedges.Inc()
	}
}
