package stormbench

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// readMeanUsage returns an aggregator's CPU time and written bytes. An idle one writes only to its peers.
func readMeanUsage(b *testing.B, cluster *localcluster.Cluster) (cpuSeconds, writtenBytes float64) {
	for _, aggregator := range cluster.Aggregators {
		process, err := procfs.NewProc(aggregator.GetPID())
		stat, statError := process.Stat()
		counters, ioError := process.IO()
		if err := errors.Join(err, statError, ioError); err != nil {
			b.Fatal(err)
		}
		cpuSeconds, writtenBytes = cpuSeconds+stat.CPUTime(), writtenBytes+float64(counters.WChar)
	}
	count := float64(len(cluster.Aggregators))
	return cpuSeconds / count, writtenBytes / count
}

// BenchmarkIdleCost measures an aggregator of the reference chain without stores or queries. An iteration is a second.
func BenchmarkIdleCost(b *testing.B) {
	options, _, _ := GetPreset("reference")
	for _, count := range []int{3, 12, 48} {
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			cluster := clustertest.Start(b, localcluster.Options{
				Chain: options.BuildChainFile(), AggregatorCount: count, OmitGateways: true,
			})
			time.Sleep(10 * time.Second) // The register recovers, and the sums are built.
			firstCPUSeconds, firstBytes := readMeanUsage(b, cluster)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			cpuSeconds, writtenBytes := readMeanUsage(b, cluster)
			b.ReportMetric((cpuSeconds-firstCPUSeconds)/b.Elapsed().Seconds(), "cores")
			b.ReportMetric((writtenBytes-firstBytes)/b.Elapsed().Seconds(), "B/s")
		})
	}
}
