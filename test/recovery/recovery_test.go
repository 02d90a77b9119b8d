package recovery

import (
	"flag"
	"testing"

	. "github.com/storesum/storesum/test/store/storetest"
)

var (
	seedCount         = flag.Int("seed-count", 100, "the number of histories; -short runs a fifth of them")
	failoverSeedCount = flag.Int("failover-seed-count", 20, "-seed-count for the histories with two gateways")
	shrinks           = flag.Bool("shrink", false, "shrink each failing history, and print its steps and versions")
	traces            = flag.Bool("print-history", false, "print the steps and versions of each failing history")
)

func TestRandomHistoriesKeepEveryProperty(t *testing.T) {
	RunSeeds(t, ListSeeds(*seedCount), func(seed uint64) (map[string]int, error) {
		r := newRunner(generateHistory(seed), nil)
		return r.counters, r.runHistory()
	}, reportFailure)
}

func reportFailure(t *testing.T, seed uint64, err error) {
	h := generateHistory(seed)
	if *shrinks {
		h = shrinkHistory(h, GetProperty(err))
	}
	if *shrinks || *traces {
		t.Logf("seed %d: whole replays: %t, daily closes: %t, counts only: %t",
			seed, h.hasWholeReplays, h.hasDailyCloses, h.hasCountsOnly)
		err = newRunner(h, t.Output()).runHistory()
	}
	t.Errorf("seed %d: %v", seed, err)
}
