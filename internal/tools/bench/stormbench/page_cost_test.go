package stormbench

import (
	"cmp"
	"errors"
	"flag"
	"math"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

var (
	pageCostBinary  = flag.String("binary", "", "the storesum executable of BenchmarkPageCost (default: built from this tree)")
	pageCostProfile = flag.String("profile-dir", "", "a directory for its aggregators' CPU profiles, by mix")
)

func readOwnCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // The arguments are valid.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkPageCost sends the pages of each mix one at a time to idle aggregators. It reports their CPU
// time and the client's, and the compressed size of the replies. Run it with -benchtime 1000x.
func BenchmarkPageCost(b *testing.B) {
	options, localOptions, _ := GetPreset("reference")
	options.Stores, options.Days, options.BasketsPerStore = *capacityStores, *capacityDays, *capacityBaskets
	options.OfflineStores, options.Mix, options.Binary = options.Stores/4, workload.ExploreMix, *pageCostBinary
	options.ProfileDirectory, options.ProfileDuration = *pageCostProfile, 5*time.Second
	if options.Binary == "" {
		options.Binary = clustertest.GetBinary(b)
	}
	localOptions.Aggregators, localOptions.CoresPerAggregator = *capacityAggregators, 0
	localOptions.CacheDirectory = *capacityCache
	local, err := StartLocal(b.Context(), options, localOptions)
	if err != nil {
		b.Fatal(err)
	}
	defer local.Close()
	versions, err := local.readVersions(b.Context())
	if err := errors.Join(err, local.waitForRollups(b.Context())); err != nil {
		b.Fatal(err)
	}
	local.round = local.Model.GetNextRound(slices.Max(versions))
	for _, mix := range []string{workload.PageMix, workload.ExploreMix} {
		local.options.Mix, local.options.ProfileDirectory = mix, filepath.Join(*pageCostProfile, mix)
		b.Run(mix, local.measurePageCost)
	}
}

func (l *Local) measurePageCost(b *testing.B) {
	const pageCount = 1000
	var pages [][]client.Query
	for schedule := l.newSchedule(l.options.Rate); len(pages) < pageCount; {
		if query := schedule.GetNext().Query; query.Kind == workload.Page {
			pages = append(pages, query.Batch)
		}
	}
	var profiling sync.WaitGroup
	defer profiling.Wait()
	profiling.Go(func() { l.collectProfiles(b.Context()) })
	var bodySizes []int
	before, clientBefore := l.readUsage(b.Context()), readOwnCPUTime()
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
	b.ReportMetric(1e3*(readOwnCPUTime()-clientBefore).Seconds()/float64(b.N), "client-cpu-ms/page")
	cpuSeconds := 0.0
	for index, after := range l.readUsage(b.Context()) {
		cpuSeconds += after.getCPUSecondsSince(before[index])
	}
	b.ReportMetric(1e3*cpuSeconds/float64(b.N), "cpu-ms/page")
	slices.Sort(bodySizes)
	for unit, rank := range map[string]float64{"p50-B": 0.5, "p99-B": 0.99} {
		b.ReportMetric(float64(bodySizes[int(math.Ceil(rank*float64(b.N)))-1]), unit)
	}
}
