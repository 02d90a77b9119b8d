package storetest

import (
	"flag"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/sourcegraph/conc/iter"
)

var FirstSeed = flag.Uint64("first-seed", 0, "the seed of the first history")

// maxReportedCount is how many failures of one property are printed.
const maxReportedCount = 4

func ListSeeds(count int) []uint64 {
	seeds := make([]uint64, count)
	for index := range seeds {
		seeds[index] = *FirstSeed + uint64(index)
	}
	if testing.Short() {
		return seeds[:(len(seeds)+4)/5]
	}
	return seeds
}

// RunSeeds calls run, which returns the counters of a history, for each seed, and report for the first failures.
func RunSeeds(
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
		if property := GetProperty(err); err != nil {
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

// RemoveChunks removes from items each chunk, of halving sizes, without which isFailing holds.
func RemoveChunks[T any](items []T, isFailing func([]T) bool) []T {
	for size := (len(items) + 1) / 2; size > 0; size /= 2 {
		for end := len(items); end > 0; end -= size {
			if candidate := slices.Concat(items[:max(end-size, 0)], items[end:]); isFailing(candidate) {
				items = candidate
			}
		}
	}
	return items
}
