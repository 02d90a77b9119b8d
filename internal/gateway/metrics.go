package gateway

import (
	"strings"

	"github.com/prometheus/client_golang/prometheus"
)

// Describe implements prometheus.Collector.
func (g *Gateway) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(g, descriptions)
}

// Collect implements prometheus.Collector. /metrics needs no token, so no metric counts amounts or transactions: that
// would reveal withheld sales and footfall.
func (g *Gateway) Collect(metrics chan<- prometheus.Metric) {
	send := func(name, help string, valueType prometheus.ValueType, value float64) {
		description := prometheus.NewDesc("storesum_gateway_"+name, help, nil, nil)
		metrics <- prometheus.MustNewConstMetric(description, valueType, value)
	}
	status := g.GetStatus()
	gapDayCount := 0
	for _, gap := range status.Gaps {
		if !strings.HasPrefix(gap.Reason, "cleared") {
			gapDayCount += gap.CountDays()
		}
	}
	send("version", "The newest durable version.",
		prometheus.GaugeValue, float64(status.Version))
	send("acked_version", "The newest version that a majority of replicas has fsynced.",
		prometheus.GaugeValue, float64(status.AckedVersion))
	send("released_through_timestamp_seconds", "The end of the last folded hour.",
		prometheus.GaugeValue, float64(status.ReleasedThrough.Unix()))
	send("gap_days", "Days listed as gaps that are not cleared, once per reason.",
		prometheus.GaugeValue, float64(gapDayCount))
	send("warnings", "Warnings in GET /v1/status: a clock jump, a failing disk or too few shopper ids.",
		prometheus.GaugeValue, float64(len(status.Warnings)))
	send("copies", "The number of the store's machines, up to 2, that a transaction now reaches.",
		prometheus.GaugeValue, float64(status.CopyCount))
	send("rebuilds_total", "Rebuilds after damage to the checkpoint or a cell file, since the start.",
		prometheus.CounterValue, float64(g.GetRebuildCount()))
	send("write_failures_total", "Commits that failed and were rolled back.",
		prometheus.CounterValue, float64(g.writeFailureCount.Load()))
}
