package sums

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/wire"
)

func readLiveHeapBytes() int {
	runtime.GC()
	runtime.GC() // Pools release their contents at the second collection.
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// loadHistory gives each of the first storeCount stores a cell of every category on every day.
func (f *fixture) loadHistory(storeCount int, afterStore func()) {
	for store := range storeCount {
		changes := map[cell.Key]cell.Values{}
		for day := firstDay; day <= today; day++ {
			for product := 2; product < productCount; product++ {
				changes[cell.Key{Day: day, Slot: 3, Product: cell.Product(product)}] = cell.Values{1 + f.Int64N(999), 1, 10, 10}
			}
		}
		f.publish(store, changes, &wire.Summary{ReleasedThrough: int64(today+1) * cell.SecondsPerDay})
		f.advance()
		afterStore()
	}
}

func TestOverlayBytesAreThoseOfTheHeapAndFollowTheChanges(t *testing.T) {
	const loadingStoreCount, maxBytesPerCell = 10, 400
	f := newFixture(t, 1, 500)
	f.advance()
	f.loadHistory(loadingStoreCount, func() {})
	countedBytes, heapBytes := f.shard.directory.CountOverlayBytes(), readLiveHeapBytes()
	for _, p := range f.shard.GetSnapshot().periods {
		f.shard.editPeriod(p, func(next *Snapshot) { next.resetPeriod(p.first) })
	}
	heapBytes -= readLiveHeapBytes()
	if countedBytes < heapBytes*9/10 || countedBytes > heapBytes*3/2 || f.shard.directory.CountOverlayBytes() != 0 {
		t.Errorf("counted %d bytes of overlays, whose removal freed %d", countedBytes, heapBytes)
	}
	if cellCount := loadingStoreCount * len(f.cells[0]); heapBytes > maxBytesPerCell*cellCount {
		t.Errorf("%d cells took %d bytes, expected at most %d each", cellCount, heapBytes, maxBytesPerCell)
	}
}

func TestOverlaysPassEachMeasureAndStayWithinTheirBudget(t *testing.T) {
	f := newFixture(t, 1, 70)
	f.releaseHistory()
	f.maintain()
	d := f.shard.directory
	d.overlayBudgetBytes = 2 << 20
	var hadDueTasks, wasFull bool
	f.loadHistory(40, func() {
		isDue := func(task Task) bool { return !task.IsDeferred && task.OverlayBytes > 0 }
		hasDueTasks := slices.ContainsFunc(f.shard.ListTasks(f.shard.changeTime), isDue)
		if d.CountOverlayBytes() > d.overlayBudgetBytes || d.IsOverlayFull() && !hasDueTasks {
			t.Fatalf("overlays take %d bytes, and hasDueTasks=%t", d.CountOverlayBytes(), hasDueTasks)
		}
		hadDueTasks, wasFull = hadDueTasks || hasDueTasks && !d.IsOverlayFull(), wasFull || d.IsOverlayFull()
	})
	if dropCount := testutil.ToFloat64(d.dropCount); !hadDueTasks || !wasFull || dropCount == 0 {
		t.Errorf("hadDueTasks=%t wasFull=%t dropCount=%v, expected each measure", hadDueTasks, wasFull, dropCount)
	}
	f.checkReads(100)
	f.maintain()
	if d.IsOverlayFull() {
		t.Errorf("overlays take %d bytes after their builds", d.CountOverlayBytes())
	}
}

func TestOverlayLargerThanItsBaseGetsANewOneOnceTheShardIsQuiet(t *testing.T) {
	f := newFixture(t, 1, 500)
	f.advance()
	f.loadHistory(10, func() {})
	loadedBytes := f.shard.directory.CountOverlayBytes()
	for _, task := range f.shard.ListTasks(f.shard.changeTime.Add(time.Minute)) {
		f.requireSuccess(task.Run())
	}
	for _, p := range f.shard.GetSnapshot().periods {
		if p.overlayBytes > minRebuiltOverlayBytes || f.shard.directory.CountOverlayBytes() >= loadedBytes {
			t.Errorf("the period from %s keeps %d of %d bytes of overlays", p.first, p.overlayBytes, loadedBytes)
		}
	}
	f.checkReads(20)
}
