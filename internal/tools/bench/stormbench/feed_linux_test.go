package stormbench

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/storehost"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster/postgrestest"
	"github.com/storesum/storesum/internal/tools/measure"
)

// feedRun is a cluster with a PostgreSQL server. The feed, the server and the load share the unpinned cores.
type feedRun struct {
	*Local
	b      *testing.B
	server *postgrestest.Server
}

func (r *feedRun) requireNoError(err error) {
	if err != nil {
		r.b.Fatal(err)
	}
}

func (r *feedRun) queryInteger(statement string) int64 {
	texts, err := r.server.QueryTexts("SELECT (" + statement + ")::text")
	r.requireNoError(err)
	value, err := strconv.ParseInt(texts[0], 10, 64)
	r.requireNoError(err)
	return value
}

func (r *feedRun) startFeed(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.b.Context(), r.options.Binary,
		append([]string{"feed", "--chain-dir", r.cluster.BundleDirectory}, arguments...)...)
	command.Stderr = os.Stderr
	r.requireNoError(command.Start())
	return command
}

// loadOnce returns the duration and the peak resident set of a feed with --once. It samples that peak, since the one
// that wait4 reports includes this process's from before the exec.
func (r *feedRun) loadOnce(arguments ...string) (seconds, peakMegabytes float64) {
	start, command, exited := time.Now(), r.startFeed(append(arguments, "--once")...), make(chan error)
	process, err := procfs.NewProc(command.Process.Pid)
	r.requireNoError(err)
	go func() { exited <- command.Wait() }()
	for {
		select {
		case err := <-exited:
			r.requireNoError(err)
			return time.Since(start).Seconds(), peakMegabytes
		case <-time.After(20 * time.Millisecond):
			status, _ := process.NewStatus() // It is zero once the process has exited.
			peakMegabytes = max(peakMegabytes, float64(status.VmHWM)/1e6)
		}
	}
}

// measurePages sends the storm's mix of queries while work runs, and reports the p99 of its pages.
func (r *feedRun) measurePages(phase string, work func()) {
	var sender errgroup.Group
	var isFinished atomic.Bool
	start := time.Now()
	sender.Go(func() error {
		return r.sender.sendSchedule(r.b.Context(), r.newSchedule(r.options.Rate), start, start, isFinished.Load)
	})
	time.Sleep(r.options.WarmUp)
	work()
	isFinished.Store(true)
	r.requireNoError(sender.Wait())
	var latencies []time.Duration
	for _, timing := range r.sender.collectSamples(start.Add(r.options.WarmUp)) {
		if timing.Kind == workload.Page {
			r.requireNoError(timing.refusal)
			latencies = append(latencies, timing.latency)
		}
	}
	r.b.ReportMetric(SummarizeLatencies(latencies).P99Ms, phase+"-page-p99-ms")
}

// measureRelease returns the time from the start of every store's release until PostgreSQL has them all.
func (r *feedRun) measureRelease(fleet *storehost.Fleet) time.Duration {
	var stores errgroup.Group
	start := time.Now().Add(time.Second)
	stores.Go(func() error {
		request := storehost.StormRequest{Start: start, HasBurst: true, SingleInterval: SingleInterval}
		_, err := fleet.RunStorm(r.b.Context(), request)
		return err
	})
	connected := slices.DeleteFunc(slices.Clone(r.Model.Profiles),
		func(p workload.Profile) bool { return p.IsDisconnected })
	statement := fmt.Sprintf("SELECT count(*) FROM store_days WHERE day = '%s' AND version >= %d",
		r.Model.GetReleaseDay(r.round.Storm), r.round.Storm)
	for ; r.queryInteger(statement) < int64(len(connected)); time.Sleep(200 * time.Millisecond) {
		if time.Since(start) > readyTimeout {
			r.b.Fatalf("PostgreSQL lacks the release after %s", readyTimeout)
		}
	}
	duration := time.Since(start)
	r.requireNoError(stores.Wait())
	return duration
}

func (r *feedRun) requireEqualTotals() {
	result, err := r.sender.analyst.Query(r.b.Context(), &client.Query{
		From: r.Model.GetFirstDay().String(), To: r.Model.GetReleaseDay(r.round.Single).String(),
		Measures: []string{"net_cents"},
	})
	r.requireNoError(err)
	for _, table := range []string{"store_days", "store_hours", "category_days", "category_hours"} {
		if total := r.queryInteger("SELECT sum(net_cents) FROM " + table); total != result.Measures[0].Values[0] {
			r.b.Fatalf("%s sums to %d, expected %d", table, total, result.Measures[0].Values[0])
		}
	}
}

// BenchmarkFeed measures the first load of storesum feed, one hour's release, and the pages meanwhile.
func BenchmarkFeed(b *testing.B) {
	r := &feedRun{b: b, Local: startIdleCluster(b, func(options *Options, local *LocalOptions) {
		options.OfflineStores, options.CheckEvery = 0, 1<<30
		// Under the real clock, every store would have a row for each day since the history's end.
		local.AggregatorFlags = append(local.AggregatorFlags, "--manual-clock", workload.StormDay.Time().Format(time.RFC3339))
	})}
	r.server = postgrestest.Start(b, "shared_buffers=2GB", "max_wal_size=4GB")
	versions, err := r.readVersions(b.Context())
	r.requireNoError(err)
	fleet, err := r.startStores(b.Context(), versions, &Report{})
	r.requireNoError(errors.Join(err, r.waitForSums(b.Context())))
	defer fleet.Close()

	var seconds, peakMegabytes float64
	r.measurePages("before", func() { time.Sleep(r.options.Window / 2) })
	r.measurePages("load", func() { seconds, peakMegabytes = r.loadOnce("--postgres", r.server.URL) })
	r.measurePages("after", func() { time.Sleep(r.options.Window / 2) })
	rowCount := float64(r.queryInteger("SELECT sum(row_count) FROM storesum_days"))
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(rowCount, "rows")
	b.ReportMetric(rowCount/seconds, "postgres-rows/s")
	b.ReportMetric(peakMegabytes, "postgres-feed-MB")
	b.ReportMetric(float64(r.queryInteger("pg_database_size('postgres')"))/rowCount, "postgres-B/row")

	directory := b.TempDir()
	r.measurePages("parquet-load", func() { seconds, peakMegabytes = r.loadOnce("--parquet", directory) })
	byteCount, err := measure.SumFileSizes(directory)
	r.requireNoError(err)
	b.ReportMetric(rowCount/seconds, "parquet-rows/s")
	b.ReportMetric(peakMegabytes, "parquet-feed-MB")
	b.ReportMetric(float64(byteCount)/rowCount, "parquet-B/row")

	feed := r.startFeed("--postgres", r.server.URL)
	b.ReportMetric(r.measureRelease(fleet).Seconds(), "postgres-release-s")
	_, _ = feed.Process.Kill(), feed.Wait()
	seconds, _ = r.loadOnce("--parquet", directory)
	b.ReportMetric(seconds, "parquet-release-s")
	r.loadOnce("--postgres", r.server.URL)
	r.requireEqualTotals()
}
