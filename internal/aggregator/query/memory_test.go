package query

import (
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/refusal"
)

// executeWithin runs query in a request that has freeBytes left, and measures its allocations. The test must not be
// parallel.
func executeWithin(c *testCluster, query *model.Query, freeBytes int) (allocatedBytes int, err error) {
	reservation, err := c.nodes[0].budget.AdmitRequest()
	if err != nil {
		return 0, err
	}
	defer reservation.Release()
	reservation.AddBytes(budget.MaxBytes/5*4 - freeBytes)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err = c.nodes[0].Coordinator.Execute(c.t.Context(), reservation, query)
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc), err
}

// executeRepeatedly returns the least allocations of several runs of executeWithin. A run allocates more if it has to
// refill the pools, as after a collection or on another processor, or if another goroutine allocates meanwhile.
func executeRepeatedly(c *testCluster, query *model.Query, freeBytes int) (minBytes int, err error) {
	const runCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	allocatedBytes := make([]int, runCount)
	for index := range allocatedBytes {
		previous := err
		allocatedBytes[index], err = executeWithin(c, query, freeBytes)
		if index > 0 && (err == nil) != (previous == nil) {
			c.t.Errorf("run %d has the error %v, and the one before it %v", index, err, previous)
		}
	}
	return slices.Min(allocatedBytes), err
}

// requireEarlyRefusal requires query to succeed with enough memory. With only freeBytes, which is at most the size of
// its largest allocations, it must be refused for good before it makes them.
func requireEarlyRefusal(t *testing.T, c *testCluster, query *model.Query, freeBytes int) {
	t.Helper()
	c.execute(0, query) // It fills the caches.
	fullBytes, err := executeRepeatedly(c, query, budget.MaxBytes/2)
	assertEqual(t, err, nil)
	refusedBytes, err := executeRepeatedly(c, query, freeBytes)
	if refusal.GetCode(err) != refusal.TooManyRows || refusedBytes > fullBytes-freeBytes/2 {
		t.Errorf("the error is %v after %d of %d KiB of allocations, expected an earlier too_many_rows",
			err, refusedBytes>>10, fullBytes>>10)
	}
}

func TestWideResultIsRefusedBeforeItIsAllocated(t *testing.T) {
	c, cells, last := newSmallCluster(t, 1, nil), cellMap{}, parseDay(t, laterDay)
	for day := last - 300; day <= last; day++ {
		for hour := cell.Slot(3); hour < cell.HoursPerDay; hour++ {
			cells[c.buildKey(day.String(), hour, "milk")] = buildSale(100)
		}
	}
	c.publish(0, buildRecordedSummary(t, afterClose), cells)
	query := &model.Query{
		From: (last - 300).String(), To: laterDay, CompareDays: 7, AlsoCompareDays: 14, GroupBy: []string{"hour"},
		RefundBasis: "sale_date",
	}
	statistics := "_current _previous _change _change_bp _current_total _previous_total _total_change _total_change_bp"
	for _, measure := range []string{"sales_cents", "refund_cents", "net_cents", "return_rate_bp", "footfall"} {
		for statistic := range strings.FieldsSeq(statistics) {
			for _, suffix := range []string{"", "_low", "_high", "_2", "_low_2", "_high_2"} {
				query.Columns = append(query.Columns, measure+statistic+suffix)
			}
		}
	}
	requireEarlyRefusal(t, c, query, 8*len(query.Columns)*len(cells))
}

func TestDistantComparisonIsRefusedBeforeItsBitmapsAreBuilt(t *testing.T) {
	c := newSmallCluster(t, 1, nil)
	c.publishPair(0, buildRecordedSummary(t, afterClose), 100, 110)
	query := buildComparison("sales_cents_change")
	query.To, query.CompareDays, query.AlsoCompareDays = "2099-12-31", 20_000, 20_001
	requireEarlyRefusal(t, c, query, 4<<20)
}
