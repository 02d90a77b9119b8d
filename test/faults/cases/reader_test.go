package cases

import (
	"fmt"
	"net/http"
	"regexp"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
)

var ownerQueryCountPattern = regexp.MustCompile(`\nstoresum_query_sums_total\{source="owners"\} (\S+)\n`)

// waitUntilServedByReader waits until aggregator answers queries without an owner, and returns the last answer.
func (f *fixture) waitUntilServedByReader(aggregator *localcluster.Aggregator, queries ...client.Query) (last *answer) {
	f.t.Helper()
	readCount := func() string {
		var metrics []byte
		f.requireNoError(f.callEndpoint(aggregator.Node, "", http.MethodGet, "/metrics", nil, &metrics))
		return string(ownerQueryCountPattern.FindSubmatch(metrics)[1])
	}
	f.waitUntil(func() error {
		before := readCount()
		for _, query := range queries {
			last = f.waitForAnswer(aggregator, query)
		}
		if after := readCount(); after != before {
			return fmt.Errorf("the queries that %s has sent to owners rose from %s to %s", aggregator.ID, before, after)
		}
		return nil
	})
	return last
}

// Owners give the same answers as a reader, so no other test of real processes notices a part that never loads.
func TestEveryNodeLoadsItsReaderFromBothGroups(t *testing.T) {
	f := newFixture(t, fixtureOptions{storeCount: 6, aggregatorCount: 6, hasManualAggregatorClock: true})
	f.requireNoError(f.Start(f.ctx))
	categories := client.Query{
		From: formatDate(0), To: formatDate(0), CompareDays: 7, GroupBy: []string{client.DimensionCategory},
	}
	stores := client.Query{From: formatDate(0), To: formatDate(0), GroupBy: []string{client.DimensionStore}}
	for round, hourCount := range []int{12, 1} {
		f.sellAndSync(hourCount)
		f.requireNoError(f.SetAggregatorClock(f.ctx, f.stores[0].now.Add(time.Minute)))
		if round > 0 {
			f.Aggregators[0].Kill()
			f.requireNoError(f.Aggregators[0].Restart(f.ctx))
		}
		for _, aggregator := range f.Aggregators {
			f.requireStores(f.waitUntilServedByReader(aggregator, categories, stores), f.stores...)
		}
	}
}
