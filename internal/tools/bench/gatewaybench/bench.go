// Package gatewaybench measures one real gateway process over HTTP, with fsync on, against simulated baskets.
package gatewaybench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/measure"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	// The throughput phase sends batchSize transactions a request, on connectionCount connections.
	batchSize, connectionCount = 5000, 4
	// trimWait is long enough for a gateway to return the memory that a release used.
	trimWait     = 3 * time.Second
	idleDuration = 4 * time.Second
)

// Options configures Run.
type Options struct {
	// Binary is the storesum executable, and Directory an empty directory on the disk to measure.
	Binary, Directory string
	BasketsPerDay     int
	// DayCount is the number of days in the throughput phase. Above 30, the correction window is full afterward.
	DayCount int
}

// Report is the result of Run.
type Report struct {
	TransactionCount int `json:"transaction_count"`
	// TransactionsPerSecond includes folding and releasing each day. IngestPerSecond counts only the batches.
	TransactionsPerSecond float64 `json:"transactions_per_second"`
	IngestPerSecond       float64 `json:"ingest_per_second"`
	CPUMicrosecondsEach   float64 `json:"cpu_microseconds_per_transaction"`
	BurstPeakMB           float64 `json:"burst_peak_resident_mb"`
	DiskMB                float64 `json:"disk_mb"`
	RestartMilliseconds   float64 `json:"restart_ms"`
	// The next fields describe one more day, sent one transaction per request with hourly releases.
	SingleP50Milliseconds float64 `json:"single_p50_ms"`
	SingleP99Milliseconds float64 `json:"single_p99_ms"`
	// ResidentMB is read at the end of an evening peak hour. AnonymousMB leaves out the executable's shared pages.
	ResidentMB     float64 `json:"resident_mb"`
	PeakResidentMB float64 `json:"peak_resident_mb"`
	AnonymousMB    float64 `json:"anonymous_resident_mb"`
	// ProportionalMB (PSS) divides shared pages among their processes: here the benchmark, the aggregator and the gateway.
	ProportionalMB float64 `json:"proportional_resident_mb"`
	// QuietResidentMB is the resident size a few seconds after a release, with no traffic.
	QuietResidentMB float64 `json:"quiet_resident_mb"`
	IdleCPUPercent  float64 `json:"idle_cpu_percent"`
}

type benchmark struct {
	Options
	Report
	gateway *localcluster.Gateway
	feed    *simulate.Feed
	model   *oracle.Store
	now     time.Time
}

// Run measures a gateway that syncs with one aggregator. It fails unless the totals match the oracle. It needs /proc.
func Run(ctx context.Context, options Options) (report Report, err error) {
	if min(options.BasketsPerDay, options.DayCount) < 1 {
		return report, errors.New("the basket and day counts must be positive")
	}
	chain := simulate.NewChain(simulate.Options{Seed: 1, BasketsPerDay: options.BasketsPerDay})
	start := time.Date(2027, 1, 4, 0, 0, 0, 0, chain.Stores[0].Location)
	cluster, err := localcluster.New(ctx, localcluster.Options{
		Binary: options.Binary, Directory: options.Directory, Chain: chain.BuildFile(), AggregatorCount: 1,
		ManualClock: start,
	})
	if err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	b := &benchmark{Options: options, gateway: cluster.Gateways[0], feed: chain.NewFeed(0, start),
		model: oracle.NewStore(start.Location()), now: start}
	for _, phase := range []func(context.Context) error{cluster.Start, b.measureThroughput, b.measureRestart,
		b.measureRealLoad, b.measureIdle, b.checkTotals} {
		if err := phase(ctx); err != nil {
			return report, err
		}
	}
	return b.Report, nil
}

// encodeBatches advances b.now by duration and returns the uploads of that time. A void stays in its sale's batch.
func (b *benchmark) encodeBatches(
	duration time.Duration, maxSize int,
) (batches [][]byte, transactionCount int, err error) {
	b.now = b.now.Add(duration)
	var transactions []simulate.Transaction
	for _, next := range b.feed.ReadUntil(b.now) {
		// A repeated upload of a void could overtake the sale on another connection, and be rejected.
		count := len(transactions)
		if next.Type != client.TypeVoid || count > 0 && transactions[count-1].ID == next.OriginalID {
			transactions = append(transactions, next)
		}
	}
	b.model.Record(transactions)
	for remaining := transactions; len(remaining) > 0; {
		size := min(maxSize, len(remaining))
		for size < len(remaining) && remaining[size].Type == client.TypeVoid {
			size++
		}
		var body bytes.Buffer
		if err := simulate.WriteJSONLines(&body, remaining[:size]); err != nil {
			return nil, 0, err
		}
		batches, remaining = append(batches, body.Bytes()), remaining[size:]
	}
	return batches, len(transactions), nil
}

func (b *benchmark) sendBatch(ctx context.Context, body []byte) error {
	report, err := b.gateway.Client.SendJSONLines(ctx, body)
	if err == nil && len(report.Rejected) > 0 {
		return fmt.Errorf("the gateway rejected %+v", report.Rejected[0])
	}
	return err
}

func (b *benchmark) measureThroughput(ctx context.Context) error {
	var ingestDuration, totalDuration time.Duration
	for range b.DayCount {
		batches, count, err := b.encodeBatches(24*time.Hour, batchSize)
		if err != nil {
			return err
		}
		b.TransactionCount += count
		start := time.Now()
		var senders errgroup.Group
		senders.SetLimit(connectionCount)
		for _, body := range batches {
			senders.Go(func() error { return b.sendBatch(ctx, body) })
		}
		if err := senders.Wait(); err != nil {
			return err
		}
		ingestDuration += time.Since(start)
		if _, err := b.gateway.SetClock(ctx, b.now.Add(10*time.Minute)); err != nil {
			return err
		}
		totalDuration += time.Since(start)
	}
	usage, err := b.readUsage()
	count := float64(b.TransactionCount)
	b.TransactionsPerSecond, b.IngestPerSecond = count/totalDuration.Seconds(), count/ingestDuration.Seconds()
	b.CPUMicrosecondsEach, b.BurstPeakMB = float64(usage.cpu.Microseconds())/count, measure.ToMegabytes(usage.VmHWM)
	return err
}

// usage describes the gateway's process.
type usage struct {
	procfs.ProcStatus
	procfs.ProcSMapsRollup
	cpu time.Duration
}

func (b *benchmark) readUsage() (result usage, err error) {
	process, err := procfs.NewProc(b.gateway.GetPID())
	if err != nil {
		return result, err
	}
	status, statusError := process.NewStatus()
	mappings, mappingsError := process.ProcSMapsRollup()
	threads, threadsError := procfs.AllThreads(process.PID)
	// schedstat has nanoseconds; the 10 ms ticks of /proc/PID/stat would round an idle process down to zero.
	for _, thread := range threads {
		times, _ := thread.Schedstat() // A thread that has exited counts as 0.
		result.cpu += time.Duration(times.RunningNanoseconds)
	}
	return usage{status, mappings, result.cpu}, errors.Join(statusError, mappingsError, threadsError)
}

func (b *benchmark) measureRestart(ctx context.Context) error {
	start := time.Now()
	if err := b.gateway.Restart(ctx); err != nil {
		return err
	}
	b.RestartMilliseconds = measure.ToMilliseconds(time.Since(start))
	byteCount, err := measure.SumFileSizes(b.gateway.DataDirectory)
	b.DiskMB = measure.ToMegabytes(uint64(byteCount))
	return err
}

func (b *benchmark) measureRealLoad(ctx context.Context) error {
	var latencies []time.Duration
	// Hours follow each other without a pause, except before the sampled one, which starts as a real hour does.
	const sampledHour = 17
	for hour := range 24 {
		if hour == sampledHour {
			time.Sleep(trimWait)
		}
		batches, _, err := b.encodeBatches(time.Hour, 1)
		if err != nil {
			return err
		}
		for _, body := range batches {
			start := time.Now()
			if err := b.sendBatch(ctx, body); err != nil {
				return err
			}
			latencies = append(latencies, time.Since(start))
		}
		usage, err := b.readUsage()
		if err != nil {
			return err
		}
		if hour == sampledHour {
			b.ResidentMB, b.AnonymousMB = measure.ToMegabytes(usage.VmRSS), measure.ToMegabytes(usage.RssAnon)
			b.ProportionalMB = measure.ToMegabytes(usage.Pss)
		}
		if _, err := b.gateway.SetClock(ctx, b.now.Add(10*time.Minute)); err != nil {
			return err
		}
	}
	summary := measure.Summarize(latencies, measure.ToMilliseconds)
	b.SingleP50Milliseconds, b.SingleP99Milliseconds = summary.P50, summary.P99
	return nil
}

func (b *benchmark) measureIdle(ctx context.Context) error {
	var readings [2]usage
	for index, delay := range []time.Duration{trimWait, idleDuration} {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(delay):
		}
		var err error
		readings[index], err = b.readUsage()
		if err != nil {
			return err
		}
	}
	b.IdleCPUPercent = 100 * float64(readings[1].cpu-readings[0].cpu) / float64(idleDuration)
	b.QuietResidentMB, b.PeakResidentMB = measure.ToMegabytes(readings[1].VmRSS), measure.ToMegabytes(readings[1].VmHWM)
	return nil
}

func (b *benchmark) checkTotals(ctx context.Context) error {
	if _, err := b.gateway.Settle(ctx); err != nil {
		return err
	}
	totals, err := b.gateway.Client.GetTotals(ctx)
	if expected := b.model.SumTotals(); err == nil && oracle.Totals(totals.Released) != expected {
		return fmt.Errorf("the gateway released %+v, expected %+v", totals.Released, expected)
	}
	return err
}
