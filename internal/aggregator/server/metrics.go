package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/procfs"

	"github.com/storesum/storesum/internal/cell"
)

// behindThreshold exceeds a healthy store's lag, which peaks at one hour plus the grace period.
const behindThreshold = 2 * time.Hour

type queryMetrics struct {
	count    *prometheus.CounterVec
	duration prometheus.Histogram
}

func registerMetrics(config Config) *queryMetrics {
	registry := config.Registry
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collectors.NewGoCollector())
	factory := promauto.With(registry)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "storesum_anonymous_memory_bytes",
		Help: "Resident memory that no file backs (RssAnon), or 0 on a system without /proc.",
	}, readAnonymousBytes)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "storesum_stores_behind",
		Help: "Open stores in this node's shards that have not released up to 2 hours ago.",
	}, func() float64 {
		_, behindCount := countOpenStores(listProgress(listHeldSnapshots(config.Node)), config.Clock.GetTime())
		return float64(behindCount)
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "storesum_stores_open",
		Help: "Open stores in this node's shards, of which storesum_stores_behind counts a part.",
	}, func() float64 {
		openCount, _ := countOpenStores(listProgress(listHeldSnapshots(config.Node)), config.Clock.GetTime())
		return float64(openCount)
	})
	return &queryMetrics{
		count: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "storesum_http_queries_total",
			Help: "Query requests by outcome: complete, partial, batch, unchanged, cancelled or an error code.",
		}, []string{"outcome"}),
		duration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "storesum_http_query_duration_seconds",
			Help:    "Time from a query request's arrival until its response is written.",
			Buckets: []float64{.001, .0025, .005, .01, .025, .05, .1, .25, 1, 5},
		}),
	}
}

func readAnonymousBytes() float64 {
	process, err := procfs.Self()
	if err != nil {
		return 0
	}
	status, _ := process.NewStatus() // The zero value reports 0.
	return float64(status.RssAnon)
}

func (m *queryMetrics) recordOutcome(outcome string, duration time.Duration) {
	m.count.WithLabelValues(outcome).Inc()
	m.duration.Observe(duration.Seconds())
}

func countOpenStores(progress []storeProgress, now time.Time) (openCount, behindCount int) {
	deadline := now.Add(-behindThreshold)
	day := cell.GetDay(deadline.UTC())
	for _, p := range progress {
		// The store's own date is within a day of the UTC date.
		isOpen := p.store.IsTradingDay(day-1) && p.store.IsTradingDay(day) && (!p.store.Removed || p.releasedThrough > 0)
		if !isOpen {
			continue
		}
		openCount++
		if p.releasedThrough < deadline.Unix() {
			behindCount++
		}
	}
	return openCount, behindCount
}
