package stormbench

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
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

func (r *feedRun) startFeed(log io.Writer, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(r.b.Context(), r.options.Binary,
		append([]string{"feed", "--chain-dir", r.cluster.BundleDirectory}, arguments...)...)
	command.Stderr = log
	r.requireNoError(command.Start())
	return command
}

var loggedRowCountPattern = regexp.MustCompile(` rows=(\d+)`)

// loadOnce returns the duration, the peak resident set and the rows of a feed with --once. It samples that peak, since
// the one that wait4 reports includes this process's from before the exec.
func (r *feedRun) loadOnce(arguments ...string) (seconds, peakMegabytes, rowCount float64) {
	var log strings.Builder
	start, exited := time.Now(), make(chan error)
	command := r.startFeed(io.MultiWriter(os.Stderr, &log), append(arguments, "--once")...)
	process, err := procfs.NewProc(command.Process.Pid)
	r.requireNoError(err)
	go func() { exited <- command.Wait() }()
	for {
		select {
		case err := <-exited:
			r.requireNoError(err)
			for _, match := range loggedRowCountPattern.FindAllStringSubmatch(log.String(), -1) {
				count, _ := strconv.ParseFloat(match[1], 64) // It has only digits.
				rowCount += count
			}
			return time.Since(start).Seconds(), peakMegabytes, rowCount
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

func (r *feedRun) releaseHour(fleet *storehost.Fleet, start time.Time) error {
	request := storehost.StormRequest{Start: start, HasBurst: true, SingleInterval: SingleInterval}
	_, err := fleet.RunStorm(r.b.Context(), request)
	return err
}

// measureRelease returns the time from the start of every store's release until PostgreSQL has them all.
func (r *feedRun) measureRelease(fleet *storehost.Fleet) time.Duration {
	var stores errgroup.Group
	start := time.Now().Add(time.Second)
	stores.Go(func() error { return r.releaseHour(fleet, start) })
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

// startFeedRun returns a cluster whose stores are connected.
func startFeedRun(b *testing.B) (*feedRun, *storehost.Fleet) {
	r := &feedRun{b: b, Local: startIdleCluster(b, func(options *Options, local *LocalOptions) {
		options.OfflineStores, options.CheckEvery, local.UsesTLS = 0, 1<<30, false
		options.HasUnevenVersions = false // measureRelease compares all stores with one version.
		// Under the real clock, every store would have a row for each day since the history's end.
		local.AggregatorFlags = append(local.AggregatorFlags, "--manual-clock", workload.StormDay.Time().Format(time.RFC3339))
	})}
	versions, err := r.readVersions(b.Context())
	r.requireNoError(err)
	fleet, err := r.startStores(b.Context(), versions, &Report{})
	r.requireNoError(errors.Join(err, r.waitForSums(b.Context())))
	b.Cleanup(func() { fleet.Close() })
	b.ReportMetric(0, "ns/op")
	return r, fleet
}

// measureFirstLoad reports the speed and memory of a first load, and the pages before and during it.
func (r *feedRun) measureFirstLoad(arguments ...string) (rowCount float64) {
	var seconds, peakMegabytes float64
	r.measurePages("before", func() { time.Sleep(r.options.Window / 2) })
	r.measurePages("load", func() { seconds, peakMegabytes, rowCount = r.loadOnce(arguments...) })
	r.b.ReportMetric(rowCount, "rows")
	r.b.ReportMetric(rowCount/seconds, "rows/s")
	r.b.ReportMetric(peakMegabytes, "feed-MB")
	return rowCount
}

// BenchmarkPostgresFeed measures the first load of storesum feed, one hour's release, and the pages meanwhile.
func BenchmarkPostgresFeed(b *testing.B) {
	r, fleet := startFeedRun(b)
	r.server = postgrestest.Start(b, "shared_buffers=2GB", "max_wal_size=4GB")
	rowCount := r.measureFirstLoad("--postgres", r.server.URL)
	b.ReportMetric(float64(r.queryInteger("pg_database_size('postgres')"))/rowCount, "B/row")

	feed := r.startFeed(os.Stderr, "--postgres", r.server.URL)
	r.measurePages("release", func() { b.ReportMetric(r.measureRelease(fleet).Seconds(), "release-s") })
	_, _ = feed.Process.Kill(), feed.Wait()
	r.loadOnce("--postgres", r.server.URL)
	r.requireEqualTotals()
}

// BenchmarkReleaseWithoutFeed is the baseline of the pages during a release, which delays them by itself.
func BenchmarkReleaseWithoutFeed(b *testing.B) {
	r, fleet := startFeedRun(b)
	r.measurePages("release", func() {
		start := time.Now().Add(time.Second)
		r.requireNoError(r.releaseHour(fleet, start))
		time.Sleep(time.Until(start.Add(r.options.Window)))
	})
}

// BenchmarkParquetFeed measures the same for Parquet. Its release starts when the aggregators have it.
func BenchmarkParquetFeed(b *testing.B) {
	r, fleet := startFeedRun(b)
	directory := b.TempDir()
	rowCount := r.measureFirstLoad("--parquet", directory)
	byteCount, err := measure.SumFileSizes(directory)
	r.requireNoError(err)
	b.ReportMetric(float64(byteCount)/rowCount, "B/row")

	r.requireNoError(r.releaseHour(fleet, time.Now()))
	seconds, _, _ := r.loadOnce("--parquet", directory)
	b.ReportMetric(seconds, "release-s")
}
