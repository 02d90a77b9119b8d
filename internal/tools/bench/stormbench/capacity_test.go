package stormbench

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/bench/stormbench/workload"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

var (
	capacityStores      = flag.Int("stores", 2400, "stores of BenchmarkCapacity")
	capacityDays        = flag.Int("days", 35, "its days of history")
	capacityBaskets     = flag.Int("baskets", 3000, "its baskets per store-day")
	capacityAggregators = flag.Int("aggregators", 3, "its aggregators")
	capacityCores       = flag.Int("cores", 2, "the cores to pin each aggregator to")
	capacityFlags       = flag.String("aggregator-flags", "", "flags for each aggregator")
	capacityCache       = flag.String("cache-dir", "", "a directory that keeps the history between runs")
)

const (
	capacityPageCount = 300
	phaseDuration     = 5 * time.Second
)

// pageLoad sends a fixed list of pages in turn.
type pageLoad struct {
	*Local
	b         *testing.B
	pages     [][]client.Query
	sentCount atomic.Int64

	mutex         sync.Mutex
	latencies     []time.Duration
	refusalDelays []time.Duration
}

func (l *pageLoad) sendPage() {
	start := time.Now()
	batch, err := l.sender.analyst.QueryBatch(l.b.Context(), l.pages[l.sentCount.Add(1)%capacityPageCount], nil)
	delay := time.Since(start)
	if err == nil && cmp.Or(batch.Errors...) != nil {
		l.b.Error(cmp.Or(batch.Errors...))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		l.latencies = append(l.latencies, delay)
	} else {
		l.refusalDelays = append(l.refusalDelays, delay)
	}
}

// takeSamples returns the sorted samples since the last call.
func (l *pageLoad) takeSamples() (latencies, refusalDelays []time.Duration) {
	l.mutex.Lock()
	latencies, refusalDelays, l.latencies, l.refusalDelays = l.latencies, l.refusalDelays, nil, nil
	l.mutex.Unlock()
	slices.Sort(latencies)
	slices.Sort(refusalDelays)
	return latencies, refusalDelays
}

// sendUntil sends pages at rate or, if it is 0, from three closed loops per core.
func (l *pageLoad) sendUntil(end time.Time, rate float64) {
	var group sync.WaitGroup
	defer group.Wait()
	for next := time.Now(); rate > 0 && next.Before(end); next = next.Add(time.Duration(float64(time.Second) / rate)) {
		time.Sleep(time.Until(next))
		group.Go(l.sendPage)
	}
	for range 3 * *capacityAggregators * *capacityCores {
		group.Go(func() {
			for rate == 0 && time.Now().Before(end) {
				l.sendPage()
			}
		})
	}
}

// runPhase reports one phase, without its first second. It returns the rate that would use all pinned cores.
func (l *pageLoad) runPhase(b *testing.B, rate float64) (capacity float64) {
	var group sync.WaitGroup
	defer group.Wait()
	end := time.Now().Add(time.Second + phaseDuration)
	group.Go(func() { l.sendUntil(end, rate) })
	time.Sleep(time.Second)
	before := l.readUsage(b.Context())
	start := time.Now()
	l.takeSamples()
	time.Sleep(time.Until(end))
	latencies, refusalDelays := l.takeSamples()
	answerRate := float64(len(latencies)) / time.Since(start).Seconds()
	busyCores := 0.0
	for index, after := range l.readUsage(b.Context()) {
		busyCores += after.getCoresSince(before[index])
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(answerRate, "pages/s")
	b.ReportMetric(1e3*busyCores/answerRate, "cpu-ms/page")
	for unit, samples := range map[string][]time.Duration{"p99-ms": latencies, "refusal-p99-ms": refusalDelays} {
		if len(samples) > 0 {
			b.ReportMetric(1e3*samples[len(samples)*99/100].Seconds(), unit)
		}
	}
	return answerRate / busyCores * float64(*capacityAggregators**capacityCores)
}

// startIdleCluster starts the aggregators that the flags describe, and waits until they have built their sums.
func startIdleCluster(b *testing.B, adjustOptions func(*Options, *LocalOptions)) *Local {
	options, localOptions, _ := GetPreset("reference")
	options.Stores, options.Days, options.BasketsPerStore = *capacityStores, *capacityDays, *capacityBaskets
	options.OfflineStores = options.Stores / 4
	localOptions.Aggregators, localOptions.CoresPerAggregator = *capacityAggregators, *capacityCores
	localOptions.AggregatorFlags, localOptions.CacheDirectory = strings.Fields(*capacityFlags), *capacityCache
	adjustOptions(&options, &localOptions)
	if options.Binary == "" {
		options.Binary = clustertest.GetBinary(b)
	}
	local, err := StartLocal(b.Context(), options, localOptions)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = local.Close() })
	if options.HasUnevenVersions {
		if err := local.releaseFirstHours(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	versions, err := local.readVersions(b.Context())
	if err := errors.Join(err, local.waitForSums(b.Context())); err != nil {
		b.Fatal(err)
	}
	local.selectRound(versions)
	return local
}

// listPages returns the first pageCount pages of the mix.
func (l *Local) listPages(pageCount int) (pages [][]client.Query) {
	for schedule := l.newSchedule(l.options.Rate); len(pages) < pageCount; {
		if query := schedule.GetNext().Query; query.Kind == workload.Page {
			pages = append(pages, query.Batch)
		}
	}
	return pages
}

// BenchmarkCapacity derives the capacity of warm aggregators from their CPU time per page, and offers multiples of it.
// Run it with -benchtime 1x.
func BenchmarkCapacity(b *testing.B) {
	local := startIdleCluster(b, func(*Options, *LocalOptions) {})
	load := &pageLoad{Local: local, b: b, pages: local.listPages(capacityPageCount)}
	load.sendUntil(time.Now().Add(3*phaseDuration), 0)
	var capacity float64
	b.Run("closed_loop", func(b *testing.B) {
		capacity = load.runPhase(b, 0)
		b.ReportMetric(capacity, "capacity")
	})
	for _, factor := range []float64{2, 5} {
		b.Run(fmt.Sprint("times_", factor), func(b *testing.B) { load.runPhase(b, factor*capacity) })
	}
}
