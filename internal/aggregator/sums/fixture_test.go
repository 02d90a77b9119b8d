package sums

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	firstDay cell.Day = 20_010
	today             = firstDay + 40
	// Product 1 is folded from department 0. The others are categories, apart from cell.RestOfStore.
	productCount = 14
)

// utcCalendar has days that start at midnight UTC.
type utcCalendar struct{}

func (utcCalendar) GetStartHour(cell.Day) int { return 0 }

func (utcCalendar) GetDayEnd(day cell.Day) int64 { return int64(day+1) * cell.SecondsPerDay }

func (utcCalendar) ListDaySlots(days cell.DayRange) []block.SlotSet {
	return slices.Repeat([]block.SlotSet{1<<24 - 1}, days.CountDays())
}

func (utcCalendar) ListSlots(day cell.Day, instant int64) block.SlotSet {
	return 1<<min(max((instant-int64(day)*cell.SecondsPerDay)/3600, 0), 24) - 1
}

// fixture is one shard on real storage, with a plain copy of each store's cells.
type fixture struct {
	*testing.T
	*rand.Rand
	db        *storage.DB
	files     *memfs.Directory
	shard     *Shard
	catalog   *chain.Catalog
	schema    *Schema
	cells     []map[cell.Key]cell.Values
	summaries []*wire.Summary
	// checked is nil, or the state from which checkReads next finds the changes.
	checked    *State
	storeGroup Bitmap
}

func newFixture(t *testing.T, seed uint64, storeCount int) *fixture {
	f := &fixture{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), files: memfs.New(nil), catalog: &chain.Catalog{
		ChainID: "test", Products: make([]chain.Product, productCount), Departments: make([]chain.Department, 2),
		CorrectionWindowDays: 30, Privacy: chain.Privacy{MinShoppers: 10},
		Placement: chain.Placement{Shards: make([]chain.Shard, 1)},
	}}
	f.catalog.Products[1].Members = []cell.Product{2, 4}
	for product := 2; product < productCount; product++ {
		f.catalog.Products[product] = chain.Product{Named: chain.Named{ID: "category"}, Department: product % 2}
	}
	db, err := storage.OpenDirectory(memfs.New(nil), storage.Options{Catalog: f.catalog, DisableWorkers: true})
	f.requireSuccess(err)
	t.Cleanup(func() { db.Close() })
	f.db = db
	f.addStores(storeCount)
	f.restart()
	return f
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// restart replaces the shard's sums with those that it finds in the files.
func (f *fixture) restart() {
	f.shard = NewDirectory(f.files, slog.New(slog.DiscardHandler), nil).GetShard(0)
	f.shard.SetDetailDays([]cell.Day{today - 7})
	f.checked = nil
}

func (f *fixture) addStores(count int) {
	f.catalog = new(*f.catalog)
	f.catalog.Revision++
	f.catalog.Stores = slices.Clone(f.catalog.Stores)
	for range count {
		f.catalog.Stores = append(f.catalog.Stores, chain.Store{Code: chain.StoreCode(len(f.catalog.Stores))})
		f.cells, f.summaries = append(f.cells, map[cell.Key]cell.Values{}), append(f.summaries, nil)
	}
	f.db.SetCatalog(f.catalog)
	f.schema = &Schema{Columns: NewColumns(f.catalog), LateWindow: time.Hour, Classes: make([]Bitmap, 2)}
	f.storeGroup = nil
	for store := range f.catalog.Stores {
		f.schema.Stores = append(f.schema.Stores, &f.catalog.Stores[store])
		f.schema.Calendars = append(f.schema.Calendars, utcCalendar{})
		if store%3 == 0 {
			f.storeGroup.Add(store)
		}
		if store%5 < 4 {
			f.schema.Classes[store%2].Add(store)
		}
	}
}

func (f *fixture) advance() *Snapshot {
	return f.shard.Advance(func() (*storage.ShardSnapshot, *Schema) { return f.db.GetSnapshot(0), f.schema }, false)
}

// maintain runs every task that is due on a quiet shard, and prepares the comparison with a week earlier.
func (f *fixture) maintain() {
	f.advance()
	for _, task := range f.shard.ListTasks(time.Now().Add(time.Hour)) {
		f.requireSuccess(task.Run())
	}
	presets := Presets{7: {{First: firstDay, Last: today}, {First: today - 6, Last: today}, {First: today, Last: today}}}
	f.requireSuccess(f.shard.Prepare(presets))
	f.checked = cmp.Or(f.checked, &State{Snapshot: f.advance()})
}

// addSource adds a read to output, and returns the number of its pages.
func (f *fixture) addSource(
	output *Vector, s *Snapshot, source Source, stores Bitmap, columns *ColumnList, axis Axis,
) (pageCount int) {
	r := NewReader(f.Context().Err)
	defer r.Close()
	r.Snapshot = s
	f.requireSuccess(r.Add(output, source, stores, columns, axis))
	return int(r.queued)
}

// release publishes a store's next version: new cells on days, late returns, retractions, and another summary.
func (f *fixture) release(store int, days ...cell.Day) {
	changes := map[cell.Key]cell.Values{}
	for _, old := range sortCells(f.cells[store]) {
		if draw := f.IntN(200); draw < 4 && !old.View.IsWeekly() {
			old.Values[cell.RefundCents] += 9
			changes[old.Key] = old.Values
		} else if draw == 4 && !old.View.IsWeekly() {
			changes[old.Key] = cell.Values{}
		}
	}
	for _, day := range days {
		for range f.IntN(40) % 7 {
			key := cell.Key{Day: day, Slot: cell.Slot(f.IntN(6)), Product: cell.Product(f.IntN(len(f.catalog.Products)))}
			if f.IntN(12) == 0 {
				key = cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewRefundsPaid * cell.View(f.IntN(2))}
			}
			changes[key] = cell.Values{1 + f.Int64N(1<<f.IntN(40)), f.Int64N(9) - 1, 10, 10, f.Int64N(3), 1, f.Int64N(5)}
		}
	}
	releasedHour := [...]int64{3, 3, 3, 4, 5, 30, -20}[f.IntN(7)]
	summary := &wire.Summary{ReleasedThrough: int64(today)*cell.SecondsPerDay + 3600*releasedHour}
	if day := int32(firstDay) + f.Int32N(40); f.IntN(3) == 0 {
		reason := [...]wire.Gap_Reason{wire.Gap_NO_TRANSACTIONS, wire.Gap_DAMAGED_LOG}[f.IntN(2)]
		summary.Gaps = []*wire.Gap{{First: day, Last: day + f.Int32N(2)*f.Int32N(20), Reason: reason}}
	}
	f.publish(store, changes, summary)
}

// publish makes changes a store's next version. It fills in the fields of summary that identify that version.
func (f *fixture) publish(store int, changes map[cell.Key]cell.Values, summary *wire.Summary) {
	maps.Copy(f.cells[store], changes)
	maps.DeleteFunc(f.cells[store], func(_ cell.Key, values cell.Values) bool { return values.IsEmpty() })
	code, from := chain.StoreCode(store), f.summaries[store].GetVersion()
	summary.Epoch, summary.Version, summary.RecordingSince = 1, from+1, 1
	summary.Digest = cell.SumHashes(sortCells(f.cells[store]))
	delta := &wire.Delta{
		Store: code, FromVersion: from, Summary: summary, Blocks: crdt.EncodeBlocks(sortCells(changes), from+1),
	}
	f.requireSuccess(errors.Join(f.db.Stage(delta), f.db.Sync()))
	f.db.Publish([]crdt.StoreHead{{Store: code, Head: crdt.GetHead(summary)}})
	f.summaries[store] = summary
}

func (f *fixture) releaseHistory() {
	var days []cell.Day
	for day := firstDay; day <= today; day++ {
		days = append(days, day)
	}
	for store := range f.cells {
		f.release(store, days...)
	}
}

func sortCells(cells map[cell.Key]cell.Values) (sorted []cell.Cell) {
	for key, values := range cells {
		sorted = append(sorted, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(sorted, cell.Compare)
	return sorted
}
