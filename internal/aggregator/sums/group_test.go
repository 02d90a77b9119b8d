package sums

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"testing"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// checkPairCounts compares the counts of view and of the preparation with those of the bitmaps of s.
func (f *fixture) checkPairCounts(s *Snapshot, view *View, offset cell.Day, count int) {
	unprepared := *s
	unprepared.prepared, unprepared.preparedEnd = nil, 0
	for range count {
		days := cell.DayRange{First: firstDay + cell.Day(f.IntN(2)*f.IntN(35)), Last: today - cell.Day(f.IntN(3))}
		cohorts := append([]Bitmap{{f.Uint64()}, f.schema.listAllStores(), f.storeGroup}, f.schema.Classes...)
		stores, axis := cohorts[f.IntN(len(cohorts))], Axis(f.IntN(5))
		countPairs := func(s *Snapshot, view *View) (output Vector) {
			comparison, err := s.Compare(days, offset)
			f.requireSuccess(err)
			output.Reset(1<<pairMeasureCount-1, days.CountDays()*SlotCount)
			source := Source{Kind: CountedPairs, Comparison: comparison, Days: days, Sign: 1}
			f.addSource(&output, s, view, source, stores, s.Schema.Columns.GetCountColumns(), axis)
			return output
		}
		if !reflect.DeepEqual(countPairs(s, view).Sums, countPairs(&unprepared, nil).Sums) {
			f.Fatalf("the counts of the stores %x on %v under axis %d differ from unprepared ones", stores, days, axis)
		}
	}
}

func (f *fixture) checkView(s *Snapshot, view *View) {
	if view == nil {
		f.Fatal("the group is outdated")
	}
	for range 30 {
		f.checkRandomRead(s, view)
	}
	f.checkPairCounts(s, view, 7, 20)
}

func TestPreparedPairCountsEqualThoseOfTheBitmaps(t *testing.T) {
	f := newPreparedFixture(t, 70)
	f.releaseHour(5, 5)
	f.checkPairCounts(f.advance(), nil, 7, 300)
	f.checkPairCounts(f.advance(), f.newView(f.advance()), 7, 300)
}

// One view is created before the group moves past its snapshot, and one afterward.
func TestViewsOfAnOlderSnapshotHaveItsSums(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 70)
			f.releaseHistory()
			f.maintain()
			for _, store := range f.Perm(len(f.cells))[:10] {
				older, oldCells := f.advance(), maps.Clone(f.cells[store])
				oldView := f.newView(older)
				f.release(store, today, today-cell.Day(f.IntN(9)))
				f.newView(f.advance())
				f.releaseHour(store, 4+f.Int64N(3))
				f.checkView(f.advance(), f.newView(f.advance()))
				f.cells[store], oldCells = oldCells, f.cells[store]
				f.checkView(older, oldView)
				f.checkView(older, f.newView(older))
				f.cells[store] = oldCells
			}
		})
	}
}

func TestGroupMovesBetweenCopiesOfASnapshot(t *testing.T) {
	f := newPreparedFixture(t, 70)
	gap := &wire.Gap{First: int32(today - 9), Last: int32(today), Reason: wire.Gap_SECOND_GATEWAY}
	withGap := f.advance().CopyWithGap(3, gap)
	f.checkPairCounts(withGap, f.newView(withGap), 7, 100)
	f.checkView(f.advance(), f.newView(f.advance()))
}

func TestGroupFollowsRetention(t *testing.T) {
	f := newPreparedFixture(t, 70)
	f.buildGroup(Presets{35: {{First: today - 2, Last: today}}})
	f.catalog = new(*f.catalog)
	f.catalog.HourlyRetentionDays = 32
	f.db.SetCatalog(f.catalog)
	f.requireSuccess(errors.Join(f.db.Checkpoint(), f.db.Checkpoint()))
	f.checkPairCounts(f.advance(), f.newView(f.advance()), 35, 100)
	if f.group.IsOutdated() {
		t.Error("retention has outdated the group")
	}
}

// The new stores and products cross the end of a word and of a page.
func TestGroupFollowsNewStoresAndProducts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 62)
			f.releaseHistory()
			f.maintain()
			for round := range 6 {
				if round%3 != 0 {
					f.catalog = new(*f.catalog)
					category := chain.Product{Named: chain.Named{ID: "category"}, Department: round % 2}
					f.catalog.Products = slices.Concat(f.catalog.Products, slices.Repeat([]chain.Product{category}, 16))
				}
				f.addStores(2 * (1 - round%2))
				if s := f.advance(); round == 1 && s.preparedEnd == 0 {
					t.Error("new products have invalidated the preparation")
				}
				for _, store := range append(f.Perm(len(f.cells))[:8], len(f.cells)-1) {
					f.release(store, today, today-7, today-cell.Day(f.IntN(30)))
					f.checkView(f.advance(), f.newView(f.advance()))
				}
				all := maps.All(map[*Snapshot]Bitmap{f.advance(): f.schema.listAllStores()})
				if !f.newView(f.advance()).FindCohorts(all).HasAllSums(
					cell.DayRange{First: today - 6, Last: today}, []cell.Day{7}, f.schema.Columns.listAll(), ByDay,
				) {
					t.Fatalf("the group does not serve all stores and columns in round %d", round)
				}
				f.requireSuccess(f.shard.Prepare(f.advance().prepared.presets))
			}
		})
	}
}

// Each view is read both before and after the group has moved past it, to a schema with other departments.
func TestGroupFollowsMovedProducts(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, seed, 30)
			f.releaseHistory()
			f.maintain()
			for _, store := range f.Perm(len(f.cells))[:6] {
				older, oldCells, oldCatalog, oldSchema := f.advance(), maps.Clone(f.cells[store]), f.catalog, f.schema
				oldView := f.newView(older)
				f.catalog = new(*f.catalog)
				f.catalog.Products = slices.Clone(f.catalog.Products)
				for index := range f.catalog.Products {
					if product := &f.catalog.Products[index]; product.IsCategory() && f.IntN(4) == 0 {
						product.Department = f.IntN(len(f.catalog.Departments))
					}
				}
				f.addStores(0)
				f.release(store, today, today-7, today-cell.Day(f.IntN(30)))
				f.checkView(f.advance(), f.newView(f.advance()))
				swapState := func() {
					f.cells[store], f.catalog, f.schema, oldCells, oldCatalog, oldSchema =
						oldCells, oldCatalog, oldSchema, f.cells[store], f.catalog, f.schema
				}
				swapState()
				f.checkView(older, oldView)
				f.checkView(older, f.newView(older))
				swapState()
			}
		})
	}
}
