package recovery

import (
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/sourcegraph/conc/iter"
)

var (
	firstSeed         = flag.Uint64("first-seed", 0, "the seed of the first history")
	seedCount         = flag.Int("seed-count", 100, "the number of histories; -short runs a fifth of them")
	failoverSeedCount = flag.Int("failover-seed-count", 20, "-seed-count for the histories with two gateways")
	shrinks           = flag.Bool("shrink", false, "shrink each failing history, and print its steps and versions")
	traces            = flag.Bool("print-history", false, "print the steps and versions of each failing history")
)

// maxReportedCount is how many failures of one property are printed.
const maxReportedCount = 4

func listSeeds(count int) []uint64 {
	seeds := make([]uint64, count)
	for index := range seeds {
		seeds[index] = *firstSeed + uint64(index)
	}
	if testing.Short() {
		return seeds[:(len(seeds)+4)/5]
	}
	return seeds
}

func TestRandomHistoriesKeepEveryProperty(t *testing.T) {
	runSeeds(t, listSeeds(*seedCount), func(seed uint64) (map[string]int, error) {
		r := newRunner(generateHistory(seed), nil)
		return r.counters, r.runHistory()
	}, reportFailure)
}

// runSeeds calls run, which returns the counters of a history, for each seed, and report for the first failures.
func runSeeds(
	t *testing.T, seeds []uint64, run func(uint64) (map[string]int, error), report func(*testing.T, uint64, error),
) {
	var mutex sync.Mutex
	counters := map[string]int{}
	results := iter.Map(seeds, func(seed *uint64) error {
		historyCounters, err := run(*seed)
		mutex.Lock()
		defer mutex.Unlock()
		for name, count := range historyCounters {
			counters[name] += count
		}
		return err
	})
	failedSeeds := map[string][]uint64{}
	for index, err := range results {
		if property := getProperty(err); err != nil {
			failedSeeds[property] = append(failedSeeds[property], seeds[index])
			if len(failedSeeds[property]) <= maxReportedCount {
				report(t, seeds[index], err)
			}
		}
	}
	for _, property := range slices.Sorted(maps.Keys(failedSeeds)) {
		failed := failedSeeds[property]
		t.Errorf("%d of %d seeds violate %s, first %v", len(failed), len(seeds), property, failed[:min(len(failed), 20)])
	}
	t.Logf("%d histories: %v", len(seeds), counters)
}

func reportFailure(t *testing.T, seed uint64, err error) {
	h := generateHistory(seed)
	if *shrinks {
		h = shrinkHistory(h, getProperty(err))
	}
	if *shrinks || *traces {
		t.Logf("seed %d: whole replays: %t, daily closes: %t, counts only: %t",
			seed, h.hasWholeReplays, h.hasDailyCloses, h.hasCountsOnly)
		err = newRunner(h, t.Output()).runHistory()
	}
	t.Errorf("seed %d: %v", seed, err)
}
