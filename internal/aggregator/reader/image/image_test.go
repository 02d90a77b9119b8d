package image

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

var seedCount = flag.Int("seed-count", 6, "number of seeds of TestReadsEqualThoseOfTheReplica")

// changeChain makes one random change, and seals it unless it is an edit of the catalog.
func (f *fixture) changeChain() {
	store := f.IntN(len(f.cells))
	switch f.IntN(40) {
	case 0, 1:
		f.editCatalog(f.editStore)
		return
	case 2:
		f.editCatalog(func(catalog *chain.Catalog) { f.addStores(catalog, 1+f.IntN(3)) })
		return
	case 3:
		f.editCatalog(func(catalog *chain.Catalog) {
			id := fmt.Sprint("category-", len(catalog.Products))
			catalog.Products = append(catalog.Products, chain.Product{Named: chain.Named{ID: id}})
		})
		return
	case 4, 5:
		day := f.drawDay()
		f.states[store].Conflict = [...]*cell.DayRange{nil, {First: day, Last: day + 3}}[f.IntN(2)]
	case 6:
		f.states[store].IsUnavailable = true
	case 7:
		for index := range f.states {
			f.states[index].IsUnavailable = false
		}
	case 8:
		f.today++
	case 9:
		for _, task := range f.shard.ListTasks(time.Now().Add(time.Hour)) {
			f.requireSuccess(task.Run())
		}
	case 10:
		f.release(store, firstDay-cell.Day(f.IntN(60)))
	}
	for range f.IntN(6) {
		f.release(f.IntN(len(f.cells)), f.today, f.today-cell.Day(f.IntN(2)*f.IntN(9)))
	}
	f.seal(f.IntN(30) > 0)
}

func TestReadsEqualThoseOfTheReplica(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, [...]int{9, 62, 70}[seed%3])
			f.loadHistory()
			var pins []pinnedCut
			servedCount, readCount := 0, 0
			for range 120 {
				f.changeChain()
				f.duringLoad = func() error {
					if f.IntN(5) == 0 {
						return errLoadFailed
					}
					for range f.IntN(3) {
						f.changeChain()
					}
					return nil
				}
				if f.IntN(2) == 0 {
					f.maintain()
				}
				f.duringLoad = nil
				if f.IntN(10) == 0 {
					f.maintain()
					f.requirePresets(10)
				}
				pins = append(pins[max(0, len(pins)-6):], f.pin())
				for range 20 {
					p := pins[len(pins)-1-f.IntN(2)*f.IntN(len(pins))]
					readCount++
					if f.checkRead(p, f.drawRead(p, f.IntN(2) == 0)) {
						servedCount++
					}
				}
			}
			if servedCount < readCount/2 {
				t.Errorf("the image has served only %d of %d reads", servedCount, readCount)
			}
		})
	}
}

// releaseHours seals the next hours of all stores, with their late returns, in a few cuts.
func (f *fixture) releaseHours(afterCut func()) {
	for store := range f.cells {
		f.publish(store, f.drawChanges(store, []cell.Day{f.today}), f.drawSummary(false))
		if store%8 == 7 || store == len(f.cells)-1 {
			f.seal(true)
			afterCut()
		}
	}
}

func TestStormNeedsNoLoad(t *testing.T) {
	f := newFixture(t, 1, 70)
	f.loadHistory()
	loadCount := f.loadCount
	f.releaseHours(func() { f.requirePresets(30) })
	f.maintain()
	if f.loadCount != loadCount {
		t.Errorf("the storm has taken %d loads", f.loadCount-loadCount)
	}
}

func TestNextDayIsLoadedBeforeItStarts(t *testing.T) {
	f := newFixture(t, 2, 30)
	f.loadHistory()
	for range 3 {
		f.maintain()
		f.today++
		f.releaseHours(func() { f.requirePresets(30) })
	}
}

func TestCatalogEditNeedsNoLoad(t *testing.T) {
	f := newFixture(t, 3, 62)
	f.loadHistory()
	f.releaseHours(func() {})
	for range 6 {
		f.editCatalog(func(catalog *chain.Catalog) {
			f.editStore(catalog)
			f.addStores(catalog, 1)
		})
		f.requirePresets(20)
		f.releaseHours(func() { f.requirePresets(5) })
	}
}

func TestCellsOfALaterProductAreLoadedAgainWithItsCatalog(t *testing.T) {
	f := newFixture(t, 4, 9)
	f.loadHistory()
	key := cell.Key{Day: f.today, Slot: 2, Product: productCount}
	f.publish(0, map[cell.Key]cell.Values{key: {700, 1, 10, 10}}, f.drawSummary(false))
	f.seal(true)
	f.requirePresets(30)
	f.editCatalog(func(catalog *chain.Catalog) {
		catalog.Products = append(catalog.Products, chain.Product{Named: chain.Named{ID: "later"}})
	})
	p := f.pin()
	if _, isOpen := p.view.OpenShard(0, p.cut.ID, p.snapshot.Schema); isOpen {
		t.Fatal("the image still counts the product's sales as folded")
	}
	f.cuts[len(f.cuts)-1].Sums = p.snapshot
	f.maintain()
	f.requirePresets(30)
}

func TestExpiredHoursAreDropped(t *testing.T) {
	f := newFixture(t, 5, 9)
	f.loadHistory()
	f.editCatalog(func(catalog *chain.Catalog) { catalog.HourlyRetentionDays = 20 })
	f.image.options.GetTime = f.today.Time
	f.maintain()
	if hours := f.task.getEntry().sums.hours; hours[f.today-28] != nil || hours[f.today-7] == nil {
		t.Errorf("the image has the hours of 28 days ago: %t, and of 7 days ago: %t",
			hours[f.today-28] != nil, hours[f.today-7] != nil)
	}
}

func TestViewsStayExactBesideMaintain(t *testing.T) {
	f := newFixture(t, 6, 30)
	f.loadHistory()
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() { f.image.Maintain(ctx, f) })
	for round := range 60 {
		p := f.pin()
		reads := []testRead{f.drawRead(p, true), f.drawRead(p, true), f.drawRead(p, false)}
		group.Go(func() {
			for _, r := range reads {
				f.checkRead(p, r)
			}
		})
		f.release(f.IntN(len(f.cells)), f.today)
		f.seal(round%20 != 10)
	}
	p := f.pin()
	heatMap := f.drawRead(p, true)
	heatMap.Kind, heatMap.axis, heatMap.Days = sums.Everything, sums.BySlot, listPresets(f.today)[7][0]
	heatMap.measures &= Measures
	for !f.checkRead(f.pin(), heatMap) {
		time.Sleep(time.Millisecond)
	}
}

func TestFirstLoadDecidesReadiness(t *testing.T) {
	f := newFixture(t, 7, 3)
	f.release(0, f.today)
	f.seal(false)
	f.duringLoad = func() error { return errLoadFailed }
	f.maintain()
	if f.image.IsLoaded() {
		t.Fatal("the image is loaded after a failed load")
	}
	f.duringLoad = nil
	f.maintain()
	f.seal(false)
	if !f.image.IsLoaded() {
		t.Error("the image is not loaded after a load, and a frame without a section")
	}
}

func TestFailingLoadsAreReportedOnceAndEndTheWait(t *testing.T) {
	f := newFixture(t, 8, 3)
	f.seal(false)
	var failures []error
	f.image.options.OnFailure = func(err error) { failures = append(failures, err) }
	f.duringLoad = func() error { return errLoadFailed }
	for range 3 * maxBlockingFailures {
		f.maintain()
	}
	if len(failures) != 1 || !errors.Is(failures[0], errLoadFailed) || !f.image.IsLoaded() {
		t.Errorf("the failures are %v and IsLoaded is %t, expected one and true", failures, f.image.IsLoaded())
	}
}

func TestLoadedHoursGainTheChangesThatWereAppliedMeanwhile(t *testing.T) {
	f := newFixture(t, 9, 20)
	f.loadHistory()
	f.seal(false)
	f.duringLoad = func() error {
		f.releaseHours(func() {})
		if e := f.task.getEntry(); e.sums != nil {
			e.sums.applyThrough(e.version)
		}
		return nil
	}
	f.maintain()
	f.requirePresets(100)
}

func TestCachedComparisonFollowsTheSalesOfAPastDay(t *testing.T) {
	f := newFixture(t, 10, 9)
	f.loadHistory()
	f.requirePresets(50)
	for store := range f.cells {
		retractions := map[cell.Key]cell.Values{}
		for key := range f.cells[store] {
			if key.Day == f.today-9 {
				retractions[key] = cell.Values{}
			}
		}
		f.publish(store, retractions, proto.CloneOf(f.summaries[store])) // No day has another state.
	}
	f.seal(true)
	f.requirePresets(200)
}

func TestEarlierViewFindsNoRowsOfAStoreThatBecameUnavailable(t *testing.T) {
	f := newFixture(t, 11, 9)
	f.loadHistory()
	earlier := f.pin()
	f.states[3].IsUnavailable = true
	f.seal(true)
	f.today -= 12 // Other days now need hours.
	f.maintain()
	for range 200 {
		f.checkRead(earlier, f.drawRead(earlier, true))
	}
	f.requirePresets(50)
}
