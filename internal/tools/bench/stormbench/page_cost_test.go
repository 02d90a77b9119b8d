//go:build unix

package stormbench

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
)

var (
	pageCostBinary          = flag.String("binary", "", "the storesum executable of BenchmarkPageCost, if not this tree's")
	pageCostMixes           = flag.String("mixes", "pages,explore", "its mixes; the last one gives the chain file")
	pageCostProfileDuration = flag.Duration("profile-duration", 5*time.Second, "the length of its CPU profiles")
	pageCostProfile         = flag.String("profile-dir", "", "a directory for its aggregators' CPU profiles, by mix")
)

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPageCost sends the pages of each mix one at a time to idle aggregators. It reports their CPU
// time and the client's, and the compressed size of the replies. It then does the same for extracts. Run it with
// -benchtime 10s.
func BenchmarkPageCost(b *testing.B) {
	mixes := strings.Split(*pageCostMixes, ",")
	local := startIdleCluster(b, func(options *Options, localOptions *LocalOptions) {
		options.Mix, localOptions.NodeBinary = mixes[len(mixes)-1], *pageCostBinary
		options.ProfileDirectory, options.ProfileDuration = *pageCostProfile, *pageCostProfileDuration
	})
	for _, mix := range mixes {
		local.options.Mix, local.options.ProfileDirectory = mix, filepath.Join(*pageCostProfile, mix)
		b.Run(mix, local.measurePageCost)
	}
	for _, format := range []string{"csv", "parquet"} {
		local.options.ProfileDirectory = filepath.Join(*pageCostProfile, format)
		b.Run("extract_"+format, func(b *testing.B) { local.measureExtractCost(b, format) })
	}
}

// measureExtractCost exports every store by day, over the last days that give at most maxRowCount rows.
func (l *Local) measureExtractCost(b *testing.B, format string) {
	const maxRowCount = 2_000_000
	dayCount := min(maxRowCount/l.Model.Stores, l.Model.Days)
	query := &client.Query{
		From: (workload.StormDay - cell.Day(dayCount)).String(), To: (workload.StormDay - 1).String(),
		GroupBy: []string{client.DimensionStore, client.DimensionDay},
	}
	byteCount := 0
	reportCPU := l.startCPUMeasurement(b)
	for b.Loop() {
		file, err := l.sender.analyst.Export(b.Context(), query, format)
		if err != nil {
			b.Fatal(err)
		}
		byteCount = len(file.Content)
	}
	reportCPU("extract")
	b.ReportMetric(float64(byteCount), "B/extract")
}

// BenchmarkQueryCost is BenchmarkPageCost for Q1 to Q6, over their reference ranges.
func BenchmarkQueryCost(b *testing.B) {
	local := startIdleCluster(b, func(options *Options, localOptions *LocalOptions) {
		options.Mix, localOptions.NodeBinary, localOptions.CoresPerAggregator = workload.QueryMix, *pageCostBinary, 0
		options.ProfileDirectory, options.ProfileDuration = *pageCostProfile, 2*time.Second
	})
	for _, kind := range []workload.Kind{workload.Q1, workload.Q2, workload.Q3, workload.Q4, workload.Q5, workload.Q6} {
		local.options.ProfileDirectory = filepath.Join(*pageCostProfile, string(kind))
		b.Run(string(kind), func(b *testing.B) {
			reportCPU := local.startCPUMeasurement(b)
			for variant := 0; b.Loop(); variant++ {
				query := local.Model.BuildReferenceQuery(kind, variant)
				if _, err := local.sender.analyst.Query(b.Context(), &query.Query); err != nil {
					b.Fatal(err)
				}
			}
			reportCPU("query")
		})
	}
}

// startCPUMeasurement starts the profiles, and returns a function that reports the CPU time of one iteration of b.
func (l *Local) startCPUMeasurement(b *testing.B) (reportCPU func(unit string)) {
	var profiling sync.WaitGroup
	b.Cleanup(profiling.Wait)
	profiling.Go(func() { l.collectProfiles(context.Background()) })
	before, clientBefore := l.readUsage(b.Context()), readOwnCPUTime()
	return func(unit string) {
		b.ReportMetric(1e3*(readOwnCPUTime()-clientBefore).Seconds()/float64(b.N), "client-cpu-ms/"+unit)
		cpuSeconds := 0.0
		for index, after := range l.readUsage(b.Context()) {
			cpuSeconds += after.getCPUSecondsSince(before[index])
		}
		b.ReportMetric(1e3*cpuSeconds/float64(b.N), "cpu-ms/"+unit)
	}
}

func (l *Local) measurePageCost(b *testing.B) {
	const pageCount = 5000
	pages := l.listPages(pageCount)
	var bodySizes []int
	reportCPU := l.startCPUMeasurement(b)
	for b.Loop() {
		batch, err := l.sender.analyst.QueryBatch(b.Context(), pages[len(bodySizes)%pageCount], nil)
		if err != nil {
			b.Fatal(err)
		}
		if err := cmp.Or(batch.Errors...); err != nil {
			b.Fatal(err)
		}
		bodySizes = append(bodySizes, batch.BodyBytes)
	}
	reportCPU("page")
	slices.Sort(bodySizes)
	for unit, rank := range map[string]float64{"p50-B": 0.5, "p99-B": 0.99} {
		b.ReportMetric(float64(bodySizes[int(math.Ceil(rank*float64(b.N)))-1]), unit)
	}
}

// BenchmarkPollCost is BenchmarkPageCost for managers' polls that get a 304, from 8 closed loops.
func BenchmarkPollCost(b *testing.B) {
	const pageCount, loopCount = 200, 8
	local := startIdleCluster(b, func(options *Options, localOptions *LocalOptions) {
		options.Mix, localOptions.NodeBinary, localOptions.CoresPerAggregator = workload.ManagerMix, *pageCostBinary, 0
		options.ProfileDirectory, options.ProfileDuration = *pageCostProfile, 4*time.Second
	})
	pages, batches := local.listPages(pageCount), make([]*client.Batch, pageCount)
	for index, page := range pages {
		batch, err := local.sender.analyst.QueryBatch(b.Context(), page, nil)
		if err != nil {
			b.Fatal(err)
		}
		batches[index] = batch
	}
	var loops errgroup.Group
	loops.SetLimit(loopCount)
	reportCPU := local.startCPUMeasurement(b)
	for index := 0; b.Loop(); index = (index + 1) % pageCount {
		loops.Go(func() error {
			batch, err := local.sender.analyst.QueryBatch(b.Context(), pages[index], batches[index])
			if err == nil && !batch.IsUnchanged {
				return fmt.Errorf("page %d has changed", index)
			}
			return err
		})
	}
	if err := loops.Wait(); err != nil {
		b.Fatal(err)
	}
	reportCPU("poll")
}
