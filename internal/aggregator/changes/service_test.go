package changes

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

var seedCount = flag.Int("seeds", 2, "seeds of TestConsumerConvergesAfterRandomChanges")

func TestExpiryReplacesTheHoursOfEachDayOnce(t *testing.T) {
	f := newFixture(t, 101)
	c := f.newConsumer()
	c.requireConvergence()
	f.advanceDays(2)
	earlyKeys := slices.DeleteFunc(c.requireConvergence(), func(key string) bool { return key[3:] > "2025-04" })
	requireEqual(t, "the changes before the last days", earlyKeys,
		[]string{formatKey("S0", 0), formatKey("S0", 1), formatKey("S1", 0), formatKey("S1", 1)})
	f.requireNoError(f.db.Checkpoint()) // Only now does the replica expire them.
	c.requireChanges()
	expired := c.days[formatKey("S1", 1)]
	requireEqual(t, "signals", expired.Signals, []string{model.SignalHoursExpired})
	requireEqual(t, "hour, sales_cents, is_exact and are_hours_exact",
		fmt.Sprintf("%q %d %t %t", expired.Hours[0].Hour, expired.SalesCents, expired.IsExact, expired.AreHoursExact),
		`"" 100 true false`)
	requireEqual(t, "the first retained hour", c.days[formatKey("S1", 2)].Hours[0].Hour, "2025-01-03T09")
	c.requireChanges()
}

func TestHoursReturnWithARestoreUnderALongerRetention(t *testing.T) {
	expired := newFixture(t, 103)
	expired.requireNoError(expired.db.Checkpoint())
	c := expired.newConsumer()
	c.requireConvergence()
	requireEqual(t, "signals", c.days[formatKey("S1", 0)].Signals, []string{model.SignalHoursExpired})

	c.fixture = newFixture(t, 103)
	c.catalog.ChainID = expired.catalog.ChainID
	requireEqual(t, "the changes at a replica that has not expired them yet", c.readAllPages(), nil)
	c.requireChanges() // A new consumer of that replica has the same rows.
	c.catalog.HourlyRetentionDays = 400
	c.requireChanges(formatKey("S0", 0), formatKey("S0", 1), formatKey("S1", 0), formatKey("S1", 1))
}

// setRetention edits the catalog in place, so the services keep their caches.
func (f *fixture) setRetention(dayCount int) {
	f.catalog.EarlierHourlyRetentionDays = min(dayCount, f.catalog.GetLowestRetentionDays())
	f.catalog.HourlyRetentionDays = dayCount
}

// requireStoredHours requires that each store-day within the retention has expired if and only if it has in storage.
func (c *consumer) requireStoredHours() {
	c.t.Helper()
	for code, store := range c.stores {
		for key := range store.cells {
			if key.Span > 0 || key.Day < c.today-1-cell.Day(c.catalog.HourlyRetentionDays) {
				continue
			}
			isExpired, err := c.db.GetSnapshot(chain.ShardCode(code)).IsExpired(0, key.Day)
			c.requireNoError(err)
			name := formatKey(fmt.Sprint("S", code), int(key.Day-firstDay))
			requireEqual(c.t, "hours_expired of "+name,
				slices.Contains(c.days[name].Signals, model.SignalHoursExpired), isExpired)
		}
	}
}

func TestHistoryThatFollowsARaisedRetentionHasHours(t *testing.T) {
	f := newFixture(t, 103)
	f.requireNoError(f.db.Checkpoint())
	f.setRetention(400)
	c := f.newConsumer()
	c.requireConvergence()
	f.publishCells(1, map[cell.Key]cell.Values{{Day: firstDay - 5, Slot: 9}: buildSale(70)})
	c.requireConvergence()
	requireEqual(t, "the first hour of the history", c.days[formatKey("S1", -5)].Hours[0].Hour, "2024-12-27T09")
	c.requireStoredHours()
}

func TestDayThatAnotherReplicaHasExpiredIsReplaced(t *testing.T) {
	f := newFixture(t, 50)
	f.setRetention(10)
	f.setRetention(100)
	c := f.newConsumer()
	c.requireConvergence()
	for _, dayIndex := range []cell.Day{0, 7} {
		f.requireNoError(f.db.ExpireStoreDays(map[chain.ShardCode]storage.StoreDays{1: {firstDay + dayIndex: {1 << 1}}}))
		c.requireConvergence()
		requireEqual(t, "signals", c.days[formatKey("S1", int(dayIndex))].Signals, []string{model.SignalHoursExpired})
		c.requireStoredHours()
	}
}

// Both tiers return to a snapshot while the consumer is stopped, and the gateway then reuses the lost versions.
func TestDaysOfALostHistoryAreReplaced(t *testing.T) { requireLostDayIsReplaced(t, 6) }

func TestOpenDaysOfALostHistoryAreReplaced(t *testing.T) {
	requireLostDayIsReplaced(t, 8)
	requireLostDayIsReplaced(t, 9)
}

func requireLostDayIsReplaced(t *testing.T, dayIndex cell.Day) {
	lost, restored := newFixture(t, 10), newFixture(t, 10)
	lost.publishCells(1, map[cell.Key]cell.Values{{Day: firstDay + dayIndex, Slot: 9}: buildSale(80)})
	c := lost.newConsumer()
	c.requireConvergence()

	restored.catalog.ChainID, restored.stores[1].writer, c.fixture = lost.catalog.ChainID, 1, restored
	restored.publishCells(1, nil)
	restored.publishCells(1, map[cell.Key]cell.Values{{Day: firstDay + 7, Slot: 9}: buildSale(90)})
	c.requireConvergence()
}

func TestPassEndsAlthoughNoPageHasTimeForEveryStore(t *testing.T) {
	b := &pageBuilder{cursor: &cursor{stores: []storeCursor{{ID: "A"}, {ID: "B"}, {ID: "C"}, {ID: "D"}, {ID: "E"}}}}
	b.shards = make([]chain.ShardCode, len(b.stores))
	for range 2 {
		visited := ""
		for b.header.HasMore = true; b.header.HasMore && len(visited) < 20; {
			b.header.HasMore, b.request = false, shardRequest{TargetBytes: defaultPageBytes, MaxDuration: time.Hour}
			err := b.visitShards(func() (*shardResponse, error) {
				visited += b.request.Stores[0].ID
				return &shardResponse{FinishedCount: 1, Duration: time.Hour}, nil
			})
			requireEqual(t, "the error", err, nil)
		}
		requireEqual(t, "the stores of a pass", visited, "ABCDE")
	}
}

func TestMultiDayCellIsBookedOnItsLastDay(t *testing.T) {
	f := newFixture(t, 40)
	c, key := f.newConsumer(), cell.Key{Day: firstDay + 3, Span: 6, Slot: cell.NoSlot}
	c.requireConvergence()
	for _, values := range []cell.Values{buildSale(50), buildSale(70), {}} {
		f.publishCells(1, map[cell.Key]cell.Values{key: values})
		c.requireConvergence()
		first, last := c.days[formatKey("S1", 3)], c.days[formatKey("S1", 9)]
		requireEqual(t, "sales_cents", [2]int64{first.SalesCents, last.SalesCents},
			[2]int64{100, 100 + values[cell.SalesCents]})
		requireEqual(t, "is_exact", [2]bool{first.IsExact, last.IsExact}, [2]bool{values.IsEmpty(), values.IsEmpty()})
		f.requireNoError(f.db.Checkpoint())
		c.requireChanges()
	}
}

func TestCoverageChangeBeforeTheLastRunsIsSent(t *testing.T) {
	f := newFixture(t, 3*maxRuns)
	c, store := f.newConsumer(), &f.stores[1]
	for day := int32(firstDay) + 1; day < int32(f.today); day += 3 {
		store.gaps = append(store.gaps, &wire.Gap{First: day, Last: day, Reason: wire.Gap_NO_TRANSACTIONS})
	}
	f.publishCells(1, nil)
	c.requireConvergence()
	requireEqual(t, "is_complete in the first gap", c.days[formatKey("S1", 1)].IsComplete, false)

	// New runs push others out of the cursor, which sends no earlier day.
	f.advanceDays(2)
	store.gaps = append(store.gaps, &wire.Gap{First: int32(f.today - 2), Last: int32(f.today - 2), Reason: 1})
	f.publishCells(1, nil)
	requireEqual(t, "the number of changed store-days", len(c.requireConvergence()), 2*3)

	store.gaps = slices.Delete(store.gaps, maxRuns-2, maxRuns-1)
	f.publishCells(1, nil)
	c.requireChanges(formatKey("S1", 1+3*(maxRuns-2)))
	store.gaps = store.gaps[1:]
	f.publishCells(1, nil)
	c.requireConvergence()
	requireEqual(t, "is_complete in the removed gap", c.days[formatKey("S1", 1)].IsComplete, true)
}

func TestUnreachableShardKeepsItsDaysAndDelaysNoOther(t *testing.T) {
	f := newFixture(t, 3)
	c := f.newConsumer()
	c.requireConvergence()
	f.peerError = errors.New("connection refused")
	if _, err := c.readPage(); err == nil || !strings.Contains(err.Error(), "node-1: connection refused") {
		t.Fatalf("the error is %v, expected that of node-1", err)
	}

	f.isPeerUnresponsive = true
	f.advanceDays(1)
	f.publishCells(1, map[cell.Key]cell.Values{{Day: firstDay, Slot: 9}: buildSale(80)})
	requireEqual(t, "the list of changed store-days", c.readAllPages(),
		[]string{formatKey("S0", 3), formatKey("S0", 4), formatKey("S1", 4)})
	requireEqual(t, "unavailable", c.lastPage.Unavailable, []string{"S1"})
	requireEqual(t, "signals", c.days[formatKey("S1", 4)].Signals, []string{model.SignalUnavailable})
	requireEqual(t, "sales_cents", c.days[formatKey("S1", 0)].SalesCents, 100)
	late := f.newConsumer()
	late.readAllPages()

	f.peerError, f.isPeerUnresponsive = nil, false
	c.requireChanges(formatKey("S1", 0), formatKey("S1", 3), formatKey("S1", 4))
	requireEqual(t, "unavailable", c.lastPage.Unavailable, nil)
	late.requireConvergence()
}

func TestUnavailableStoreGetsRowsForDaysBeforeItsFirst(t *testing.T) {
	f := newFixture(t, 3)
	c := f.newConsumer()
	c.requireConvergence()
	f.isPeerUnresponsive = true
	for dayIndex := -1; dayIndex > -2*maxSegments; dayIndex-- {
		f.stores[0].importedDayCount++
		f.publishCells(0, map[cell.Key]cell.Values{{Day: firstDay + cell.Day(dayIndex), Slot: 9}: buildSale(80)})
		c.readAllPages()
		requireEqual(t, "signals", c.days[formatKey("S1", dayIndex)].Signals, []string{model.SignalUnavailable})
		requireEqual(t, "sales_cents", c.days[formatKey("S1", 0)].SalesCents, 100)
	}
	f.isPeerUnresponsive = false
	c.requireConvergence()
}

func TestSlowClockLeavesNoEarlierDays(t *testing.T) {
	f := newFixture(t, 3)
	c := f.newConsumer()
	c.hiddenStore, f.clockError = "S1", -365*24*time.Hour
	c.readAllPages()
	f.clockError = 0
	c.requireConvergence()
}

func TestScopeHidesOtherStores(t *testing.T) {
	f := newFixture(t, 1)
	c := f.newConsumer()
	c.hiddenStore, f.isPeerUnresponsive = "S1", true
	requireEqual(t, "the first load", c.readAllPages(), []string{formatKey("S0", 0), formatKey("S0", 1)})
	requireEqual(t, "the number of stores", len(c.lastPage.Dimensions.Stores), 1)
	requireEqual(t, "unavailable", c.lastPage.Unavailable, nil)
	cursor := c.cursor
	f.publishCells(1, map[cell.Key]cell.Values{{Day: firstDay, Slot: 9}: buildSale(80)})
	c.requireChanges()
	requireEqual(t, "the cursor after a hidden store's change", c.cursor, cursor)

	c.hiddenStore, f.isPeerUnresponsive = "S0", false
	requireEqual(t, "the list of changed store-days", c.readAllPages(), []string{formatKey("S1", 0), formatKey("S1", 1)})
	requireEqual(t, "deleted_stores", c.lastPage.DeletedStores, []string{"S0"})
	c.requireChanges()
}

// The consumer reads single small pages between the changes, so that its cursor has several segments.
func TestConsumerConvergesAfterRandomChanges(t *testing.T) {
	for seed := range uint64(*seedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			f, random := newFixture(t, 95), rand.New(rand.NewPCG(seed, 1))
			c := f.newConsumer()
			for step := range 120 {
				code, day := random.IntN(2), f.today-cell.Day(random.IntN(90))
				values := []cell.Values{{}, buildSale(1 + random.Int64N(900))}[random.IntN(2)]
				switch store := &f.stores[code]; random.IntN(10) {
				case 8:
					f.setRetention([]int{85, 92, 400}[random.IntN(3)])
				case 9:
					expired := storage.StoreDays{firstDay + cell.Day(random.IntN(5)): {1 << code}}
					f.requireNoError(f.db.ExpireStoreDays(map[chain.ShardCode]storage.StoreDays{uint32(code): expired}))
				case 0:
					f.advanceDays(1)
				case 1:
					f.requireNoError(f.db.Checkpoint())
				case 2:
					f.isPeerUnresponsive = !f.isPeerUnresponsive
				case 3:
					f.publishCells(code, map[cell.Key]cell.Values{{Day: day - 3, Span: 3, Slot: cell.NoSlot}: values})
				case 4:
					store.gaps = nil
					for day := int32(day); day < int32(f.today); day += 2 + int32(seed%3) {
						store.gaps = append(store.gaps, &wire.Gap{First: day, Last: day, Reason: wire.Gap_NO_TRANSACTIONS})
					}
					f.publishCells(code, nil)
				default:
					f.publishCells(code, map[cell.Key]cell.Values{{Day: day, Slot: 9}: values})
				}
				c.pageBytes = 1 << random.IntN(14)
				_, err := c.readPage()
				f.requireNoError(err)
				if step%15 == 14 {
					c.pageBytes, f.isPeerUnresponsive = 0, false
					c.requireConvergence()
					c.requireStoredHours()
				}
			}
		})
	}
}
