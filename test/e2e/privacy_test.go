package e2e

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/oracle"
	"github.com/storesum/storesum/internal/tools/simulate"
	"github.com/storesum/storesum/internal/wire"
)

const minShoppers = 10

// observedState is one version of a store, as an observer of its sync messages reconstructs it.
type observedState struct {
	version uint64
	cells   map[cell.Key]cell.Values
}

// reconstructStates returns the empty state followed by each version sent. It requires that a version never
// has two contents, even across a crash.
func reconstructStates(t *testing.T, messages []*wire.GatewayMessage) []observedState {
	states, digests := []observedState{{cells: map[cell.Key]cell.Values{}}}, map[uint64]uint64{}
	for _, message := range messages {
		delta, last := message.GetPush(), states[len(states)-1]
		if delta == nil {
			continue
		}
		version, digest := delta.Summary.Version, delta.Summary.Digest
		if previous, isSeen := digests[version]; isSeen && previous != digest {
			t.Fatalf("version %d was sent with two digests", version)
		}
		digests[version] = digest
		if version <= last.version {
			continue
		}
		next := observedState{version, maps.Clone(last.cells)}
		for _, block := range delta.Blocks {
			maps.DeleteFunc(next.cells, func(key cell.Key, _ cell.Values) bool {
				return block.Replace && key.Day == cell.Day(block.Day)
			})
			cells, err := cell.DecodeRows(nil, cell.Day(block.Day), block.Cells)
			requireNoError(t, err)
			for _, changed := range cells {
				next.cells[changed.Key] = changed.Values
				if changed.Values.IsEmpty() {
					delete(next.cells, changed.Key)
				}
			}
		}
		states = append(states, next)
	}
	return states
}

func (s observedState) sumPartition() (sum cell.Values) {
	for key, values := range s.cells {
		if key.View == cell.ViewPartition {
			sum.Add(&values)
		}
	}
	return sum
}

// Tagged baskets make a cell's contents readable from its totals. Each shopper owns a bit field of the amount
// or of the units, and adds 1 to it per line. The low field of the amount belongs to one frequent shopper,
// and the low field of the units to all anonymous baskets.
const (
	lowFieldBits, shopperFieldBits = 5, 2
	shoppersPerMeasure             = 18
)

// countTaggedShoppers returns the number of identified shoppers with a line in a sum of tagged baskets.
func countTaggedShoppers(salesCents, units int64) (count int) {
	if salesCents&(1<<lowFieldBits-1) != 0 {
		count++
	}
	for _, measure := range []int64{salesCents, units} {
		for measure >>= lowFieldBits; measure > 0; measure >>= shopperFieldBits {
			if measure&(1<<shopperFieldBits-1) != 0 {
				count++
			}
		}
	}
	return count
}

// generateTaggedUploads returns the baskets uploaded in each of hourCount hours, some of them late.
func generateTaggedUploads(random *rand.Rand, hourCount int) [][]client.Transaction {
	categories := []string{"milk", "milk", "milk", "milk", "cheese", "cheese", "eggs", "bread"}
	busyHours := []int{random.IntN(8), 8 + random.IntN(8), 16 + random.IntN(hourCount-16)}
	uploads := make([][]client.Transaction, hourCount)
	addBaskets := func(shopper string, lineCount int, line client.Line) {
		for lineCount > 0 {
			hour := busyHours[random.IntN(len(busyHours))]
			if random.IntN(5) == 0 {
				hour = random.IntN(hourCount)
			}
			basket := client.Transaction{
				ID: fmt.Sprint("lane1-", random.Uint64()), Type: client.TypeSale, Shopper: shopper,
				Time: startTime.Add(time.Duration(hour) * time.Hour),
			}
			for ; lineCount > 0 && (basket.Lines == nil || random.IntN(4) == 0); lineCount-- {
				line.Category = categories[random.IntN(len(categories))]
				basket.Lines = append(basket.Lines, line)
			}
			if random.IntN(10) == 0 {
				hour += random.IntN(hourCount - hour)
			}
			uploads[hour] = append(uploads[hour], basket)
		}
	}
	addBaskets("frequent", 1<<lowFieldBits-1, client.Line{AmountCents: 1})
	addBaskets("", 1<<lowFieldBits-1, client.Line{Units: 1})
	for index := range shoppersPerMeasure {
		tag := int64(1) << (lowFieldBits + shopperFieldBits*index)
		addBaskets(fmt.Sprint("amount-", index), 1<<shopperFieldBits-1, client.Line{AmountCents: tag})
		addBaskets(fmt.Sprint("units-", index), 1<<shopperFieldBits-1, client.Line{Units: tag})
	}
	return uploads
}

func TestEveryCellAndIncrementSentHasTenShoppers(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	cluster := newReplay(t, simulate.Options{StoreCount: 8}).Cluster
	var taps []*syncTap
	for _, gateway := range cluster.Gateways {
		taps = append(taps, startSyncTap(t, cluster, gateway))
	}
	requireNoError(t, cluster.Start(ctx))
	for index, gateway := range cluster.Gateways {
		t.Run(gateway.ID, func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(uint64(index), 0))
			var recorded client.Line
			var unforcedVersion uint64
			for hour, baskets := range generateTaggedUploads(random, 23) {
				report, err := gateway.Client.SendTransactions(ctx, baskets)
				if err != nil || report.Accepted != len(baskets) {
					t.Fatalf("hour %d: %+v, %v", hour, report, err)
				}
				for _, basket := range baskets {
					for _, line := range basket.Lines {
						recorded.AmountCents, recorded.Units = recorded.AmountCents+line.AmountCents, recorded.Units+line.Units
					}
				}
				unforcedVersion, err = gateway.SetClock(ctx, startTime.Add(time.Duration(hour+1)*time.Hour))
				requireNoError(t, err)
				if random.IntN(8) == 0 {
					requireNoError(t, gateway.Restart(ctx))
				}
				waitUntilAcked(ctx, t, gateway)
			}
			status, err := gateway.Client.GetStatus(ctx)
			requireNoError(t, err)
			unforcedVersion = max(unforcedVersion, status.Version)
			_, err = gateway.Settle(ctx)
			requireNoError(t, err)

			states := reconstructStates(t, taps[index].listMessages())
			incrementCount := 0
			for stateIndex, state := range states[1:] {
				checkTaggedCells(t, state)
				// A forced release may disclose the total of fewer shoppers.
				if state.version <= unforcedVersion {
					incrementCount += checkTaggedIncrements(t, states[stateIndex], state)
				}
			}
			sum := states[len(states)-1].sumPartition()
			if sum[cell.SalesCents] != recorded.AmountCents || sum[cell.Units] != recorded.Units {
				t.Errorf("the settled cells sum to %v, expected each line once: %+v", sum, recorded)
			}
			if incrementCount == 0 {
				t.Error("nothing was released before the settle")
			}
		})
	}
}

func checkTaggedCells(t *testing.T, state observedState) {
	for key, values := range state.cells {
		if key.View == cell.ViewBreakdownOut || key.View == cell.ViewWeeklyOut {
			values[cell.SalesCents], values[cell.Units] = -values[cell.SalesCents], -values[cell.Units]
		}
		exclusionValues := cell.Values{cell.ExclusionChange: values[cell.ExclusionChange], cell.Shoppers: minShoppers}
		if key.View == cell.ViewWeeklyOut && values == exclusionValues {
			continue // It has only cell.ExclusionChange, which follows from the other cells.
		}
		count := countTaggedShoppers(values[cell.SalesCents], values[cell.Units])
		if key.View != cell.ViewRefundsPaid && (count < minShoppers || values[cell.Shoppers] > int64(count)) {
			t.Errorf("version %d: cell %+v holds %d shoppers and claims %d", state.version, key, count, values[cell.Shoppers])
		}
	}
}

// checkTaggedIncrements returns the number of partition cells whose sales changed.
func checkTaggedIncrements(t *testing.T, before, after observedState) (changedCount int) {
	for key := range before.cells {
		if _, isKept := after.cells[key]; !isKept {
			t.Errorf("version %d retracts cell %+v without a forced release", after.version, key)
		}
	}
	for key, values := range after.cells {
		salesCents := values[cell.SalesCents] - before.cells[key][cell.SalesCents]
		units := values[cell.Units] - before.cells[key][cell.Units]
		if key.View != cell.ViewPartition || salesCents == 0 && units == 0 {
			continue
		}
		changedCount++
		if count := countTaggedShoppers(salesCents, units); count < minShoppers {
			t.Errorf("version %d adds the lines of %d shoppers to cell %+v", after.version, count, key)
		}
	}
	return changedCount
}

// identifierPattern matches the simulator's shopper ids and transaction ids.
var identifierPattern = regexp.MustCompile(`L-S\d{4}-\d|lane\d-\d{8}`)

func TestSimulatedTrafficSendsNoSmallCellOrIdentifier(t *testing.T) {
	t.Parallel()
	ctx := newContext(t)
	options := simulate.Options{Seed: 3, BasketsPerDay: 1500}
	replay := newReplay(t, options)
	gateway := replay.Stores[0].Gateway
	tap := startSyncTap(t, replay.Cluster, gateway)
	requireNoError(t, replay.Cluster.Start(ctx))
	for range 24 {
		requireNoError(t, replay.Advance(ctx, replay.Now.Add(3*time.Hour)))
		waitUntilAcked(ctx, t, gateway)
	}
	requireOracleTotals(ctx, t, replay)

	storeBundle, err := bundle.Load(gateway.BundleDirectory)
	requireNoError(t, err)
	transactions := simulate.NewChain(options).NewFeed(0, startTime).ReadUntil(replay.Now)
	states := reconstructStates(t, tap.listMessages())
	shopperLimits := map[cell.Key]int{}
	for _, state := range states {
		for key, values := range state.cells {
			if _, isCounted := shopperLimits[key]; !isCounted {
				shopperLimits[key] = countRawShoppers(transactions, key, storeBundle)
			}
			if claimed := values[cell.Shoppers]; claimed < minShoppers || claimed > int64(shopperLimits[key]) {
				t.Errorf("version %d: cell %+v claims %d shoppers; the raw baskets have %d",
					state.version, key, claimed, shopperLimits[key])
			}
		}
	}
	sum := states[len(states)-1].sumPartition()
	actual := oracle.Totals{
		SalesCents: sum[cell.SalesCents], Units: sum[cell.Units],
		RefundCents: sum[cell.RefundCents], RefundUnits: sum[cell.RefundUnits], Footfall: sum[cell.Footfall],
	}
	if expected := replay.Stores[0].Oracle.SumTotals(); actual != expected || len(shopperLimits) < 200 {
		t.Errorf("the %d cells sent sum to %+v, expected %+v", len(shopperLimits), actual, expected)
	}

	var exposed bytes.Buffer
	for _, message := range tap.listMessages() {
		encoded, err := proto.Marshal(message)
		requireNoError(t, err)
		exposed.Write(encoded)
	}
	for _, node := range replay.Cluster.ListNodes() {
		log, err := os.ReadFile(node.LogPath)
		requireNoError(t, err)
		exposed.Write(log)
	}
	if identifier := identifierPattern.Find(exposed.Bytes()); identifier != nil {
		t.Errorf("a sync message or log contains the identifier %s", identifier)
	}
}

// countRawShoppers returns the number of identified shoppers with a line that lies inside key.
func countRawShoppers(transactions []simulate.Transaction, key cell.Key, storeBundle *bundle.Bundle) int {
	products := storeBundle.Catalog.Products
	isInside := func(line simulate.Line) bool {
		return key.Product == cell.RestOfStore || products[key.Product].ID == line.Category ||
			slices.ContainsFunc(products[key.Product].Members, func(member cell.Product) bool {
				return products[member].ID == line.Category
			})
	}
	shoppers, days := map[string]bool{}, cell.DayRange{First: key.Day, Last: key.Day}
	if key.View.IsWeekly() {
		days = cell.GetWeek(key.Day)
	}
	for _, transaction := range transactions {
		if key.Slot != cell.NoSlot && transaction.Time.Hour() != key.Slot.HourOfDay() {
			continue
		}
		if transaction.Shopper != "" && days.Contains(cell.GetDay(transaction.Time)) &&
			slices.ContainsFunc(transaction.Lines, isInside) {
			shoppers[transaction.Shopper] = true
		}
	}
	return len(shoppers)
}
