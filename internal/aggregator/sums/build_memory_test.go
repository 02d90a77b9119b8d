package sums

import (
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// pausingCalendar counts the calls of a builder, and holds them until resume is closed.
type pausingCalendar struct {
	utcCalendar
	callCount *atomic.Int64
	resume    chan struct{}
}

func (c pausingCalendar) GetStartHour(cell.Day) int {
	c.callCount.Add(1)
	<-c.resume
	return 0
}

// newWideFixture returns a shard with a few cells of one store, and 5,000 more categories.
func newWideFixture(t *testing.T, storeCount int) *fixture {
	f := newFixture(t, 1, 1)
	f.catalog.Products = append(f.catalog.Products, slices.Repeat([]chain.Product{f.catalog.Products[2]}, 5000)...)
	f.addStores(storeCount - 1)
	f.release(0, slices.Repeat([]cell.Day{firstDay}, 5)...)
	return f
}

func TestBuildsThatFillTheirMemoryRunOneAtATime(t *testing.T) {
	f := newWideFixture(t, 1)
	cells := f.db.GetSnapshot(0)
	synctest.Test(t, func(t *testing.T) {
		previousLimit := debug.SetMemoryLimit(4 * estimateBuildBytes(f.schema))
		f.restart()
		debug.SetMemoryLimit(previousLimit)
		calendar := pausingCalendar{callCount: new(atomic.Int64), resume: make(chan struct{})}
		f.schema.Calendars[0] = calendar
		var builds sync.WaitGroup
		for code := range chain.ShardCode(2) {
			builds.Go(func() {
				if _, err := f.shard.directory.GetShard(code).buildBase(cells, f.schema, getPeriodStart(firstDay)); err != nil {
					t.Error(err)
				}
			})
		}
		synctest.Wait()
		if count := calendar.callCount.Load(); count != 1 {
			t.Errorf("%d builds are in progress, expected 1", count)
		}
		close(calendar.resume)
		builds.Wait()
	})
}

// See journal/bugs/storage.md#sum-builds-exceed-memory-limit.
func TestBuildOfAFewCellsTakesLittleMemory(t *testing.T) {
	f := newWideFixture(t, 50)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := f.shard.buildBase(f.db.GetSnapshot(0), f.schema, getPeriodStart(firstDay))
	f.requireSuccess(err)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > 16<<20 {
		t.Errorf("a build allocated %d MiB for %d cells", allocatedBytes>>20, len(f.cells[0]))
	}
}
