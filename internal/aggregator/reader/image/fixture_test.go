package image

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// firstDay is 2024-10-14, so that the history has a change of clocks in New York.
	firstDay cell.Day = 20_010
	// Product 1 is folded from department 0. The others are categories, apart from cell.RestOfStore.
	productCount = 6
)

var errLoadFailed = errors.New("the fixture's replica has failed")

// fixture is one shard on real storage, whose replica seals cuts for an Image. It implements reader.Owners.
type fixture struct {
	testing.TB
	*rand.Rand
	db        *storage.DB
	shard     *sums.Shard
	cells     []map[cell.Key]cell.Values
	summaries []*wire.Summary
	// states has the conflicts and the unavailable stores of the next cut.
	states []cut.StoreState
	today  cell.Day
	image  *Image
	task   *shardTask
	// duringLoad is nil, or runs between the reply to a load and its arrival.
	duringLoad func() error

	// mutex guards the other fields against Maintain.
	mutex     sync.Mutex
	layout    *layout.Layout
	cuts      []*reader.OwnedCut
	loadCount int
}

func newFixture(t testing.TB, seed uint64, storeCount int) *fixture {
	f := &fixture{TB: t, Rand: rand.New(rand.NewPCG(seed, 0)), today: firstDay + 40}
	catalog := &chain.Catalog{
		ChainID: "test", Products: make([]chain.Product, productCount), Departments: make([]chain.Department, 1),
		Regions: make([]chain.Named, 1), CorrectionWindowDays: 30, Privacy: chain.Privacy{MinShoppers: 10},
		Placement: chain.Placement{Shards: make([]chain.Shard, 1)},
	}
	catalog.Products[1].Members = []cell.Product{2, 4}
	for product := 2; product < productCount; product++ {
		catalog.Products[product].ID = string(rune('a' + product))
	}
	db, err := storage.OpenDirectory(memfs.New(nil), storage.Options{Catalog: catalog, DisableWorkers: true})
	f.requireSuccess(err)
	t.Cleanup(func() { db.Close() })
	f.db, f.layout = db, &layout.Layout{Catalog: catalog}
	f.shard = sums.NewDirectory(memfs.New(nil), slog.New(slog.DiscardHandler), nil).GetShard(0)
	f.editCatalog(func(catalog *chain.Catalog) { f.addStores(catalog, storeCount) })
	f.image = New(Options{
		GetTime: firstDay.Time, GetChainTime: func() time.Time { return f.today.Time().Add(6 * time.Hour) },
		OnFailure: func(error) {},
		ListPresets: func(_ *chain.Catalog, today cell.Day) sums.Presets {
			return listPresets(today)
		},
	})
	f.task = &shardTask{Image: f.image, owners: f}
	return f
}

func listPresets(today cell.Day) sums.Presets {
	var ranges []cell.DayRange
	for _, dayCount := range [...]cell.Day{1, 3, 28} {
		ranges = append(ranges, cell.DayRange{First: today + 1 - dayCount, Last: today})
	}
	return sums.Presets{7: ranges, 28: ranges, 21: {{First: today - 30, Last: today - 14}}}
}

func (f *fixture) requireSuccess(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) GetLayout() *layout.Layout {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.layout
}

func (f *fixture) ListCuts() []cut.ID { return []cut.ID{f.getLastCut().Cut.ID} }

func (f *fixture) getLastCut() *reader.OwnedCut {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.cuts[len(f.cuts)-1]
}

func (f *fixture) Load(ctx context.Context, _ []chain.ShardCode, ids []cut.ID, request []byte) ([]byte, error) {
	f.mutex.Lock()
	owned := f.cuts[ids[0].Sequence]
	f.loadCount++
	f.mutex.Unlock()
	reply, err := f.image.ServeLoad(ctx, []*reader.OwnedCut{owned}, request)
	if err != nil && ctx.Err() == nil {
		f.Error(err)
	}
	if f.duringLoad != nil {
		err = errors.Join(err, f.duringLoad())
	}
	return reply, err
}

func (f *fixture) editCatalog(edit func(*chain.Catalog)) {
	catalog := new(*f.GetLayout().Catalog)
	catalog.Revision++
	catalog.Stores, catalog.Products = slices.Clone(catalog.Stores), slices.Clone(catalog.Products)
	edit(catalog)
	f.db.SetCatalog(catalog)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.layout = layout.New(catalog)
}

func (f *fixture) addStores(catalog *chain.Catalog, count int) {
	for range count {
		code, zone := chain.StoreCode(len(catalog.Stores)), [...]string{"UTC", "America/New_York"}[f.IntN(2)]
		location, err := time.LoadLocation(zone)
		f.requireSuccess(err)
		rules := calendar.Calendar{{TimeZone: zone, Location: location}}
		catalog.Stores = append(catalog.Stores, chain.Store{Code: code, Calendar: rules})
		f.cells, f.summaries = append(f.cells, map[cell.Key]cell.Values{}), append(f.summaries, nil)
		f.states = append(f.states, cut.StoreState{Store: code})
	}
}

// editStore changes the days on which a store trades.
func (f *fixture) editStore(catalog *chain.Catalog) {
	store, day := &catalog.Stores[f.IntN(len(catalog.Stores))], f.drawDay()
	switch days := (cell.DayRange{First: day, Last: day + cell.Day(f.IntN(20))}); f.IntN(4) {
	case 0:
		store.Closed = &day
	case 1:
		store.Opened = new(firstDay + cell.Day(f.IntN(9)))
	case 2:
		store.Closures = []cell.DayRange{days}
	default:
		store.WeeklyClosures = []chain.WeeklyClosure{{DayRange: days, Weekday: time.Weekday(f.IntN(7))}}
	}
}

func (f *fixture) drawDay() cell.Day { return f.today - cell.Day(f.IntN(int(f.today-firstDay)+1)) }

func (f *fixture) drawValues() cell.Values {
	return cell.Values{f.Int64N(1<<f.IntN(40)) - 1, f.Int64N(300) - 1, 0, 10, f.Int64N(3), f.Int64N(2), f.Int64N(5)}
}

// drawChanges returns late returns, retractions, and new cells on days.
func (f *fixture) drawChanges(store int, days []cell.Day) map[cell.Key]cell.Values {
	changes := map[cell.Key]cell.Values{}
	for _, old := range sortCells(f.cells[store]) {
		if draw := f.IntN(200); old.View == cell.ViewBreakdownIn || old.View == cell.ViewBreakdownOut {
			continue
		} else if draw < 4 {
			old.Values[cell.RefundCents] += 1 << f.IntN(20)
			changes[old.Key] = old.Values
		} else if draw == 4 {
			changes[old.Key] = cell.Values{}
		}
	}
	for _, day := range days {
		for range f.IntN(40) % 6 {
			key := cell.Key{Day: day, Slot: cell.Slot(f.IntN(6) + 24*(f.IntN(20)/19))}
			key.Product = cell.Product(f.IntN(len(f.GetLayout().Catalog.Products)))
			if f.IntN(8) == 0 {
				key = cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewRefundsPaid * cell.View(f.IntN(2))}
			}
			changes[key] = f.drawValues()
		}
		if cents := 1 + f.Int64N(500); f.IntN(4) == 0 { // It changes the folded sales of the day, and of no slot.
			key := cell.Key{Day: day, Slot: cell.NoSlot, View: cell.ViewBreakdownIn, Product: 2}
			changes[key] = cell.Values{cents, 1, 10, 10}
			key.View, key.Product = cell.ViewBreakdownOut, 1
			changes[key] = cell.Values{-cents, -1, 0, 10}
		}
	}
	return changes
}

// drawSummary returns that of a store that has released some hours of today, or has stopped on an earlier day.
func (f *fixture) drawSummary(mayHaveStopped bool) *wire.Summary {
	hour := int64(5 + f.IntN(4))
	if mayHaveStopped && f.IntN(8) == 0 {
		hour -= 24 * f.Int64N(12)
	}
	summary := &wire.Summary{ReleasedThrough: int64(f.today)*cell.SecondsPerDay + 3600*hour, RecordingSince: f.Int64N(2)}
	day := int32(f.drawDay())
	switch f.IntN(8) {
	case 0:
		summary.Gaps = []*wire.Gap{{First: day, Last: day + f.Int32N(9), Reason: wire.Gap_NO_TRANSACTIONS}}
	case 1:
		summary.Gaps = []*wire.Gap{{First: day, Last: day, Reason: wire.Gap_DAMAGED_LOG}}
	case 2, 3:
		summary.Withholding = []*wire.DayRange{{First: int32(f.today) - 1, Last: int32(f.today)}}
	}
	return summary
}

// publish makes changes a store's next version. It fills in the fields of summary that identify that version.
func (f *fixture) publish(store int, changes map[cell.Key]cell.Values, summary *wire.Summary) {
	maps.Copy(f.cells[store], changes)
	maps.DeleteFunc(f.cells[store], func(_ cell.Key, values cell.Values) bool { return values.IsEmpty() })
	code, from := chain.StoreCode(store), f.summaries[store].GetVersion()
	summary.Epoch, summary.Version, summary.Digest = 1, from+1, cell.SumHashes(sortCells(f.cells[store]))
	delta := &wire.Delta{
		Store: code, FromVersion: from, Summary: summary, Blocks: crdt.EncodeBlocks(sortCells(changes), from+1),
	}
	f.requireSuccess(errors.Join(f.db.Stage(delta), f.db.Sync()))
	f.db.Publish([]crdt.StoreHead{{Store: code, Head: crdt.GetHead(summary)}})
	f.summaries[store] = summary
}

func (f *fixture) release(store int, days ...cell.Day) {
	f.publish(store, f.drawChanges(store, days), f.drawSummary(true))
}

// loadHistory gives each store cells on every day, and loads the image.
func (f *fixture) loadHistory() {
	var days []cell.Day
	for day := firstDay; day <= f.today; day++ {
		days = append(days, day)
	}
	for store := range f.cells {
		f.release(store, days...)
	}
	f.seal(true)
	f.maintain()
}

func sortCells(cells map[cell.Key]cell.Values) (sorted []cell.Cell) {
	for key, values := range cells {
		sorted = append(sorted, cell.Cell{Key: key, Values: values})
	}
	slices.SortFunc(sorted, cell.Compare)
	return sorted
}

// takeSnapshot returns the replica's sums under the current layout, with the gaps of the conflicts of c.
func (f *fixture) takeSnapshot(c *cut.Cut) *sums.Snapshot {
	schema := f.GetLayout().Shards[0].Schema
	s := f.shard.Advance(func() (*storage.ShardSnapshot, *sums.Schema) { return f.db.GetSnapshot(0), schema }, false)
	for store, state := range c.Stores {
		if days := state.Conflict; days != nil {
			gap := &wire.Gap{First: int32(days.First), Last: int32(days.Last), Reason: wire.Gap_SECOND_GATEWAY}
			s = s.CopyWithGap(store, gap)
		}
	}
	return s
}

// seal publishes a cut, and applies its frame. It returns the frame's section.
func (f *fixture) seal(hasSection bool) (encoded []byte) {
	c := &cut.Cut{Stores: slices.Clone(f.states), IsComplete: true}
	c.ID = cut.ID{Incarnation: 1, Sequence: uint64(len(f.cuts))}
	next := &reader.OwnedCut{Cut: c, Layout: f.GetLayout(), Sums: f.takeSnapshot(c)}
	var base cut.ID
	var staged any
	if len(f.cuts) > 0 && hasSection {
		var err error
		base = f.getLastCut().Cut.ID
		encoded, err = f.image.AppendChanges(nil, f.getLastCut(), next)
		if err == nil {
			staged, _, err = f.image.StageChanges(0, encoded)
			f.requireSuccess(err)
		}
	}
	f.mutex.Lock()
	f.cuts = append(f.cuts, next)
	f.mutex.Unlock()
	f.image.ApplyChanges(0, base, c.ID, staged)
	return encoded
}

// maintain does one round of Maintain.
func (f *fixture) maintain() {
	env := environment{layout: f.GetLayout()}
	f.image.readTimes(&env)
	f.task.run(f.Context(), env, make(chan struct{}, 1))
}

// pinnedCut is a view, and the replica's sums at its cut.
type pinnedCut struct {
	view     *View
	cut      *cut.Cut
	snapshot *sums.Snapshot
}

// pin must precede the next release. The catalog may have changed since the last cut.
func (f *fixture) pin() pinnedCut {
	c := f.getLastCut().Cut
	return pinnedCut{f.image.Pin().(*View), c, f.takeSnapshot(c)}
}

type testRead struct {
	sums.Source
	offset    cell.Day
	chainTime int64
	stores    sums.Bitmap
	axis      sums.Axis
	columns   []block.MeasureSet
	measures  block.MeasureSet
}

// drawRead returns a read of a preset, or of any range and offset.
func (f *fixture) drawRead(p pinnedCut, isPreset bool) testRead {
	r := testRead{axis: sums.Axis(f.IntN(5)), measures: block.MeasureSet(f.Uint32())&Measures | 1<<cell.SalesCents}
	r.Kind, r.IsEarlier, r.Sign = sums.Kind(f.IntN(int(sums.CountedPairs)+1)), f.IntN(2) == 0, int64(1-2*f.IntN(2))
	r.offset, r.Days = [...]cell.Day{7, 28}[f.IntN(2)], listPresets(f.today)[7][f.IntN(3)]
	if !isPreset {
		first := firstDay - 3 + cell.Day(f.IntN(int(f.today-firstDay)+6))
		r.offset, r.Days = cell.Day(1+f.IntN(30)), cell.DayRange{First: first, Last: first + cell.Day(f.IntN(1<<f.IntN(7)))}
	} else if r.Days.CountDays() > cell.DaysPerWeek && (r.axis == sums.BySlot || r.axis == sums.ByDayAndSlot) {
		r.axis = sums.ByStore
	}
	r.chainTime = f.Int64N(2) * (int64(f.today)*cell.SecondsPerDay + 6*3600)
	r.columns = [][]block.MeasureSet{{Measures}, {Measures, Measures}, {0, Measures}}[f.IntN(3)]
	if r.Kind == sums.CountedPairs {
		r.IsEarlier, r.measures, r.columns = false, 1<<(sums.EarlierDays+1)-1, []block.MeasureSet{block.AllMeasures}
	}
	percent := [...]int{5, 50, 95, 100}[f.IntN(4)]
	for store := range p.snapshot.Schema.Stores {
		if f.IntN(100) < percent && !p.cut.GetStore(chain.StoreCode(store)).IsUnavailable {
			r.stores.Add(store)
		}
	}
	return r
}

// checkRead compares a read of the image with that of the replica, and reports whether the image has served it.
func (f *fixture) checkRead(p pinnedCut, r testRead) (isServed bool) {
	schema := p.snapshot.Schema
	shard, isOpen := p.view.OpenShard(0, p.cut.ID, schema)
	if !isOpen {
		return false
	}
	columns, dayCount := schema.Columns.NewList(r.columns), r.Days.CountDays()
	laneCount := [...]int{1, dayCount, sums.SlotCount, len(schema.Stores), dayCount * sums.SlotCount}[r.axis]
	var actual, expected sums.Vector
	actual.Reset(r.measures, laneCount*columns.Width)
	expected.Reset(r.measures, laneCount*columns.Width)
	cells := sums.NewReader(f.Context().Err)
	defer cells.Close()

	var err error
	r.Comparison = shard.Compare(r.Days, r.offset, r.chainTime, 0)
	if r.Kind == sums.CountedPairs {
		err = shard.AddPairCounts(cells, &actual, r.Source, r.stores, r.axis)
	} else {
		err = shard.AddSums(&actual, r.Source, r.stores, columns, r.axis)
	}
	if errors.Is(err, ErrNoHours) {
		return false
	}
	f.requireSuccess(err)

	cells.Snapshot = p.snapshot.CopyAtTimes(r.chainTime, 0)
	r.Comparison, err = cells.Compare(r.Days, r.offset)
	f.requireSuccess(err)
	f.requireSuccess(cells.Add(&expected, r.Source, r.stores, columns, r.axis))
	for measure, values := range expected.Sums {
		for index, value := range values {
			isDefined := r.axis != sums.ByStore || r.stores.Contains(index/columns.Width)
			if isDefined && actual.Sums[measure][index] != value {
				r.Comparison = nil
				f.Fatalf("cut %d, read %+v: measure %d has %d at index %d, expected %d",
					p.cut.ID.Sequence, r, measure, actual.Sums[measure][index], index, value)
			}
		}
	}
	return true
}

// requirePresets fails unless the image serves count reads of the presets at the last cut.
func (f *fixture) requirePresets(count int) {
	f.Helper()
	p := f.pin()
	for range count {
		if r := f.drawRead(p, true); !f.checkRead(p, r) {
			f.Fatalf("at cut %d, the image declines the preset read %+v", p.cut.ID.Sequence, r)
		}
	}
}
