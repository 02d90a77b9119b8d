package cohort

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// newTestCatalog returns a chain of one shard, whose stores alternate between two regions.
func newTestCatalog(t testing.TB, storeCount int) *catalog {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "east"}, {ID: "west"}}, Departments: []chain.Named{{ID: "food"}},
		Categories:  []chainfile.FileCategory{{ID: "milk", Department: "food"}},
		Aggregators: []chainfile.FileAggregator{{ID: "node", SyncAddress: "node.invalid:1", HTTPAddress: "node.invalid:2"}},
	}
	for index := range storeCount {
		file.Stores = append(file.Stores, chainfile.FileStore{
			ID: fmt.Sprint("S", index), Region: file.Regions[index%2].ID, TimeZone: "UTC",
		})
	}
	compiled, err := chainfile.Compile(file, nil)
	if err != nil {
		t.Fatal(err)
	}
	compiled.Placement.Shards = compiled.Placement.Shards[:1]
	for index := range compiled.Stores {
		compiled.Stores[index].Shard = 0
	}
	return getCatalog(layout.New(compiled))
}

func testCut(sequence uint64) cut.ID { return cut.ID{Incarnation: 1, Sequence: sequence} }

// testOwners stands for the replicas of a chain without cells.
type testOwners struct {
	*Part
	catalog *catalog
	// dayCount is the number of days since testDay.
	dayCount atomic.Int32
	// isDown fails every load, and isStarting every probe.
	isDown, isStarting atomic.Bool
	// onLoad, unless it is nil, runs once each load has fixed its cuts.
	onLoad     func()
	buildCount atomic.Int32
	sequence   atomic.Uint64
}

func startTestPart(t *testing.T, configure func(*testOwners)) *testOwners {
	o := &testOwners{catalog: newTestCatalog(t, 4)}
	o.Part = New(Options{
		GetLayout: o.GetLayout, GetTime: func() time.Time { return o.getToday().Time() }, GetToday: cell.GetDay,
		Logger: slog.New(slog.DiscardHandler),
	})
	configure(o)
	o.applyFrame(false)
	go o.Maintain(t.Context(), o)
	synctest.Wait()
	return o
}

func (o *testOwners) getToday() cell.Day { return testDay + cell.Day(o.dayCount.Load()) }

func (o *testOwners) GetLayout() *layout.Layout { return o.catalog.Layout }

func (o *testOwners) ListCuts() []cut.ID { return o.listCuts() }

func (o *testOwners) encodeEmptySection() []byte {
	columns := columnDigest{productCount: len(o.catalog.Columns.Products)}
	columns.hashes = o.catalog.getColumnHashes(columns.productCount)
	s := section{
		stamp: stamp{stores: o.catalog.getStoreDigest(0)}, baseStores: o.catalog.getStoreDigest(0),
		scope: *o.catalog.getFrameScope(o.readTime(), 0), columns: [...]columnDigest{columns, columns},
	}
	return appendRows(s.appendHeader(nil), nil, 0, 1)
}

func (o *testOwners) applyFrame(hasSection bool) {
	var staged any
	if hasSection {
		staged, _, _ = o.StageChanges(0, o.encodeEmptySection())
	}
	sequence := o.sequence.Add(1)
	o.ApplyChanges(0, testCut(sequence-1), testCut(sequence), staged)
}

func (o *testOwners) Load(_ context.Context, _ []chain.ShardCode, _ []cut.ID, request []byte) ([]byte, error) {
	switch {
	case o.isDown.Load() || request[0] > changesRequest:
		return nil, errors.New("no replica has served the load")
	case request[0] == probeRequest:
		return appendUints(nil, convertToInt(!o.isStarting.Load())), nil
	case request[0] == changesRequest:
		if o.onLoad != nil {
			o.onLoad()
		}
		return appendBytes(nil, o.encodeEmptySection()), nil
	}
	o.buildCount.Add(1)
	s := newShape(o.catalog, o.getToday())
	packed := make([][]byte, len(s.sources)*len(s.membership.cohorts))
	return appendAllSums([]byte{1}, packed), nil
}

// requireState waits for duration, and then checks the Part. isServing means that its view has the last cut.
func (o *testOwners) requireState(t *testing.T, duration time.Duration, isLoaded, isServing bool, buildCount int) {
	t.Helper()
	time.Sleep(duration)
	synctest.Wait()
	v, _ := o.Pin().(*View)
	actual := fmt.Sprint(o.IsLoaded(), v != nil && v.GetCuts()[0] == testCut(o.sequence.Load()), o.buildCount.Load())
	if expected := fmt.Sprint(isLoaded, isServing, buildCount); actual != expected {
		t.Fatalf("isLoaded, isServing and buildCount are %s, expected %s", actual, expected)
	}
}

func TestNodeWaitsForAStartingReplicaButNotForAnUnreachableOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startTestPart(t, func(o *testOwners) { o.isStarting.Store(true) })
		o.requireState(t, time.Minute, false, false, 0)
		o.isDown.Store(true)
		o.requireState(t, unreachableTimeout+time.Second, true, false, 0)
		o.isDown.Store(false)
		o.isStarting.Store(false)
		o.requireState(t, time.Second, true, true, 1)
	})
}

func TestLoadFollowsTheFramesDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startTestPart(t, func(o *testOwners) { o.onLoad = func() { o.applyFrame(true); o.applyFrame(true) } })
		o.requireState(t, time.Hour, true, true, 1)
		o.applyFrame(false)
		o.requireState(t, 0, true, false, 1)
		o.requireState(t, time.Second, true, true, 2)
	})
}

// An import can make every load useless. The node must then neither build without pause, nor stay unready.
func TestUselessLoadsBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startTestPart(t, func(o *testOwners) { o.onLoad = func() { o.applyFrame(false) } })
		o.requireState(t, 10*time.Minute, true, false, 17)
	})
}

func TestNewDayLoadsAfterTheStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := startTestPart(t, func(*testOwners) {})
		o.requireState(t, time.Hour, true, true, 1)
		o.dayCount.Add(1)
		for range 10 {
			o.applyFrame(true)
			o.requireState(t, time.Second, true, true, 1)
		}
		o.requireState(t, stormGap, true, true, 2)
	})
}
