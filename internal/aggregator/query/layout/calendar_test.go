package layout

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/storesum/storesum/internal/calendar"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

func readHeapBytes() int {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

func TestCalendarsShareOneBoundedCache(t *testing.T) {
	catalog := &chain.Catalog{
		Regions: []chain.Named{{}}, Departments: []chain.Department{{}}, Products: []chain.Product{{}},
		Placement: chain.Placement{Shards: make([]chain.Shard, 1)},
	}
	for code := range chain.StoreCode(2) {
		calendar := calendar.Calendar{{TimeZone: fmt.Sprintf("Etc/GMT+%d", code+1)}}
		catalog.Stores = append(catalog.Stores, chain.Store{Code: code, Calendar: calendar})
	}
	l, startBytes := New(catalog), readHeapBytes()
	for _, store := range l.StoreLayouts {
		for day, slots := range store.Calendar.ListDaySlots(cell.DayRange{Last: cell.MaxDay}) {
			if hours := store.Calendar.GetHours(cell.Day(day)); hours.Slots != slots || slots != 1<<cell.HoursPerDay-1 {
				t.Fatalf("day %d has the slots %x and %x", day, slots, hours.Slots)
			}
		}
	}
	if heldBytes := readHeapBytes() - startBytes; heldBytes > 100<<20 {
		t.Errorf("the calendars hold %d MiB", heldBytes>>20)
	}
	runtime.KeepAlive(l)
}
