package coverage

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

// BenchmarkCoverage times the coverage of one query on 24,000 stores, of which one in 160 is offline, and
// one in 160 has a gap on each of 400 days. Under "unverified", each store also has one such day in every week.
func BenchmarkCoverage(b *testing.B) {
	b.Run("verified", func(b *testing.B) { runCoverageBenchmarks(b, 0) })
	b.Run("unverified", func(b *testing.B) { runCoverageBenchmarks(b, 52) })
}

func runCoverageBenchmarks(b *testing.B, unverifiedDayCount int32) {
	file := &chainfile.File{
		Aggregators: []chainfile.FileAggregator{{ID: "a", SyncAddress: "127.0.0.1:100", HTTPAddress: "127.0.0.1:200"}},
		Regions:     []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories: []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
	}
	for index := range 24_000 {
		file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"})
	}
	catalog, err := chainfile.Compile(file, nil)
	if err != nil {
		b.Fatal(err)
	}
	const today = 20_825 // 2027-01-07.
	l, now := layout.New(catalog), cell.Day(today).Time().Add(14*time.Hour).Unix()
	var statuses []*Status
	for shard := range chain.ShardCode(len(l.Shards)) {
		status := &Status{}
		for index, code := range l.Shards[shard].Stores {
			status.Versions, status.FirstDays = append(status.Versions, 1), append(status.FirstDays, today-5)
			status.ReleasedThrough = append(status.ReleasedThrough, now-int64(code%160/159)*9*cell.SecondsPerHour)
			status.withholding = append(status.withholding, int32(index), today, today)
			for week := range unverifiedDayCount {
				day := today - 7*week - int32(code%7)
				caveat := &wire.Caveat{First: day, Last: day, Kind: wire.Caveat_UNVERIFIED}
				status.caveats = appendCaveats(status.caveats, int32(index), caveat)
			}
			for day := today - 1 - int32(code%160); day >= today-400; day -= 160 {
				status.addGap(int32(index), day, day, wire.Gap_NO_TRANSACTIONS)
			}
		}
		statuses = append(statuses, status)
		indexStatus(l, shard, statuses[shard])
	}
	for name, spec := range map[string]*querypb.Spec{
		"past": {FirstDay: today - 4, LastDay: today - 2}, "today": {FirstDay: today, LastDay: today},
		"before_recording": {FirstDay: today - 6, LastDay: today}, "year": {FirstDay: today - 364, LastDay: today},
		"one_store": {FirstDay: today - 30, LastDay: today, Stores: []uint32{12_000}},
	} {
		t, answers := NewTracker(l), []Answer{{Result: &model.Result{}, Scope: l.NewScope(spec, nil)}}
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				view := t.NewView(statuses, nil)
				view.ComputeCoverage(answers, ChainTime{Clock: now + cell.SecondsPerHour/2, Median: now})
				view.Release()
			}
		})
	}
}
