package changes

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

// firstDay is 2025-01-01, on which every store starts to record.
const firstDay cell.Day = 20089

// fixture has the stores S0 and S1, each in its own shard. The pages come from node-0, and only node-1 holds S1.
type fixture struct {
	t        testing.TB
	catalog  *chain.Catalog
	db       *storage.DB
	services [2]*Service
	stores   [2]publishedStore
	today    cell.Day
	// clockError is added to the time of the services.
	clockError time.Duration
	// peerError fails each call to node-1.
	peerError          error
	isPeerUnresponsive bool
}

type publishedStore struct {
	version uint64
	writer  uint64 // It also raises the epoch.
	cells   map[cell.Key]cell.Values
	gaps    []*wire.Gap
	// importedDayCount moves the start of its recording before firstDay.
	importedDayCount cell.Day
}

type testNode struct {
	*fixture
	id string
}

func (n testNode) GetID() string { return n.id }

func (f *fixture) GetCatalog() *chain.Catalog   { return f.catalog }
func (f *fixture) IsPeerResponsive(string) bool { return !f.isPeerUnresponsive }

// ConfirmCuts implements Cuts. Each shard has one cut, which is always the current state of storage.
func (f *fixture) ConfirmCuts(ctx context.Context, _ []chain.ShardCode) (query.ConfirmedCuts, error) {
	cuts, states := query.ConfirmedCuts{Catalog: f.catalog}, []*coverage.ShardState{}
	for shard := range chain.ShardCode(len(f.stores)) {
		owned, _ := f.AwaitOwnedCut(ctx, shard, cut.ID{Incarnation: 1})
		cuts.IDs, states = append(cuts.IDs, owned.Cut.ID), append(states, owned.State)
	}
	cuts.Status = coverage.NewTracker(f.services[0].getRevision().layout).NewChainStatus(states)
	return cuts, nil
}

func (f *fixture) AwaitOwnedCut(_ context.Context, shard chain.ShardCode, id cut.ID) (*reader.OwnedCut, error) {
	c, cells := &cut.Cut{Stamp: cut.Stamp{ID: id}, Stores: []cut.StoreState{{Store: shard}}}, f.db.GetSnapshot(shard)
	return &reader.OwnedCut{Cut: c, Sums: &sums.Snapshot{Cells: cells}, State: coverage.NewShardState(c, cells, nil)}, nil
}

func (f *fixture) CallPeer(ctx context.Context, _ string, request []byte) ([]byte, error) {
	if f.peerError != nil {
		return nil, f.peerError
	}
	return f.services[1].WrapPeerHandler(nil)(ctx, request)
}

// newFixture returns a chain at noon after dayCount days, on each of which each store has sold 100 cents at 9:00.
func newFixture(t testing.TB, dayCount cell.Day) *fixture {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}},
		Categories:           []chainfile.FileCategory{{ID: "milk", Department: "dairy"}},
		CorrectionWindowDays: 5, HourlyRetentionDays: 100,
	}
	f := &fixture{t: t, today: firstDay + dayCount}
	var shards []chain.Shard
	for index := range f.services {
		id := fmt.Sprint("node-", index)
		file.Stores = append(file.Stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "north", TimeZone: "UTC"})
		file.Aggregators = append(file.Aggregators, chainfile.FileAggregator{
			ID: id, SyncAddress: fmt.Sprint("127.0.0.1:", 100+index), HTTPAddress: fmt.Sprint("127.0.0.1:", 200+index),
		})
		shards = append(shards, chain.Shard{Replicas: []string{id}})
		f.services[index] = &Service{
			Node: testNode{f, id}, Budget: budget.New(4, nil), Cuts: f,
			GetTime: func() time.Time { return f.getTime().Add(f.clockError) },
		}
	}
	var err error
	f.catalog, err = chainfile.Compile(file, nil)
	f.requireNoError(err)
	f.catalog.Placement.Shards, f.catalog.Stores[0].Shard, f.catalog.Stores[1].Shard = shards, 0, 1
	f.db, err = storage.Open(t.TempDir(), storage.Options{Catalog: f.catalog, DisableWorkers: true})
	f.requireNoError(err)
	t.Cleanup(func() { f.db.Close() })
	for code := range f.stores {
		sales := map[cell.Key]cell.Values{}
		for day := firstDay; day < f.today; day++ {
			sales[cell.Key{Day: day, Slot: 9}] = buildSale(100)
		}
		f.stores[code].cells = map[cell.Key]cell.Values{}
		f.publishCells(code, sales)
	}
	return f
}

func buildSale(cents int64) cell.Values {
	return cell.Values{cell.SalesCents: cents, cell.Units: 1, cell.Shoppers: 10, cell.Footfall: 1}
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) getTime() time.Time { return f.today.Time().Add(12 * time.Hour) }

func sortCells(cells map[cell.Key]cell.Values) (sorted []cell.Cell) {
	for key, values := range cells {
		sorted = append(sorted, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(sorted, cell.Compare)
	return sorted
}

// publishCells stores the next version of a store, with its gaps, in which changes replace their keys' values.
func (f *fixture) publishCells(code int, changes map[cell.Key]cell.Values) {
	f.t.Helper()
	store := &f.stores[code]
	maps.Copy(store.cells, changes)
	maps.DeleteFunc(store.cells, func(_ cell.Key, values cell.Values) bool { return values.IsEmpty() })
	store.version++
	summary := &wire.Summary{
		Epoch: 1 + store.writer, Writer: store.writer, Version: store.version,
		Digest: cell.SumHashes(sortCells(store.cells)), Gaps: slices.Clone(store.gaps),
		ReleasedThrough: f.getTime().Unix(), RecordingSince: (firstDay - store.importedDayCount).Time().Unix(),
	}
	delta := &wire.Delta{
		Store: chain.StoreCode(code), FromVersion: store.version - 1, Summary: summary,
		Blocks: crdt.EncodeBlocks(sortCells(changes), store.version),
	}
	for _, block := range delta.Blocks { // An expired day takes no patch.
		day := cell.Day(block.Day)
		_, block.Replace = f.db.GetSnapshot(chain.ShardCode(code)).FindExpiredDay(day, day)
		if block.Replace {
			isOtherDay := func(c cell.Cell) bool { return c.Day != day }
			block.Cells = cell.AppendRows(nil, slices.DeleteFunc(sortCells(store.cells), isOtherDay))
		}
	}
	f.requireNoError(errors.Join(f.db.Stage(delta), f.db.Sync()))
	f.db.Publish([]crdt.StoreHead{{Store: chain.StoreCode(code), Head: crdt.GetHead(summary)}})
}

// advanceDays has every store release until noon, dayCount days later.
func (f *fixture) advanceDays(dayCount cell.Day) {
	f.today += dayCount
	for code := range f.stores {
		f.publishCells(code, nil)
	}
}

// consumer applies pages to a map. It is its own Scope.
type consumer struct {
	*fixture
	hiddenStore string
	pageBytes   int
	cursor      string
	days        map[string]model.StoreDay // By formatKey, without versions.
	lastPage    *model.Changes
}

func (c *consumer) HasStore(store *chain.Store) bool { return store.ID != c.hiddenStore }
func (c *consumer) IsWholeChain() bool               { return c.hiddenStore == "" }

// formatKey names the day of a store that is dayIndex days after firstDay.
func formatKey(store string, dayIndex int) string {
	return store + " " + (firstDay + cell.Day(dayIndex)).String()
}

func (f *fixture) newConsumer() *consumer {
	return &consumer{fixture: f, days: map[string]model.StoreDay{}}
}

func (c *consumer) readPage() (keys []string, err error) {
	reservation, err := c.services[0].Budget.AdmitRequest()
	c.requireNoError(err)
	defer reservation.Release()
	encoded, err := c.services[0].ReadPage(c.t.Context(), reservation, c, c.cursor, c.pageBytes)
	if err != nil {
		return nil, err
	}
	page, err := model.DecodeChanges(slices.Concat(encoded.Parts...))
	c.requireNoError(err)
	maps.DeleteFunc(c.days, func(_ string, day model.StoreDay) bool {
		return slices.Contains(page.DeletedStores, day.Store)
	})
	for _, day := range page.StoreDays {
		key := day.Store + " " + day.Day
		day.Version, keys = 0, append(keys, key)
		c.days[key] = day
		if day.IsDeleted {
			delete(c.days, key)
		}
	}
	c.cursor, c.lastPage = page.Cursor, page
	return keys, nil
}

func (c *consumer) readAllPages() (keys []string) {
	c.t.Helper()
	for hasMore := true; hasMore; hasMore = c.lastPage.HasMore {
		pageKeys, err := c.readPage()
		c.requireNoError(err)
		keys = append(keys, pageKeys...)
	}
	slices.Sort(keys)
	return keys
}

// requireConvergence returns the store-days that the consumer needs to have what a new one gets.
func (c *consumer) requireConvergence() (keys []string) {
	c.t.Helper()
	keys, fresh := c.readAllPages(), c.newConsumer()
	fresh.hiddenStore = c.hiddenStore
	fresh.readAllPages()
	for key, expected := range fresh.days {
		requireEqual(c.t, key, c.days[key], expected)
	}
	requireEqual(c.t, "the number of store-days", len(c.days), len(fresh.days))
	return keys
}

func (c *consumer) requireChanges(expected ...string) {
	c.t.Helper()
	requireEqual(c.t, "the list of changed store-days", c.requireConvergence(), expected)
}

func requireEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s is %+v, expected %+v", name, actual, expected)
	}
}
