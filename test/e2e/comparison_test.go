package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// steadyChain is a cluster whose stores sell the same on each day of January 2027, unless a test says otherwise.
type steadyChain struct {
	*localcluster.Cluster
	t       *testing.T
	ctx     context.Context
	analyst *client.Analyst
	// shoppers is steadyShoppers, unless a test replaces it.
	shoppers map[int]int
	// categoryIDs are what an hour's shoppers buy, in turn. It is only milk, unless a test replaces it.
	categoryIDs []string
}

// steadyShoppers has the number of shoppers in each trading hour. Each buys milk for 100 cents. The smallest hour is
// neither the first nor the last.
var steadyShoppers = map[int]int{7: 30, 8: 12, 9: 40, 10: 25}

const steadyDayCents = 100 * (30 + 12 + 40 + 25)

// startSteadyChain starts a gateway for each of storeIDs. The idle stores have none, and only fill the shards.
func startSteadyChain(t *testing.T, idleStoreCount int, storeIDs ...string) *steadyChain {
	file := &chainfile.File{
		Regions: []chain.Named{{ID: "north"}}, Departments: []chain.Named{{ID: "dairy"}, {ID: "bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Department: "dairy"}, {ID: "eggs", Department: "dairy"}, {ID: "bread", Department: "bakery"},
		},
	}
	allIDs := slices.Clone(storeIDs)
	for index := range idleStoreCount {
		allIDs = append(allIDs, fmt.Sprint("idle", index))
	}
	for _, id := range allIDs {
		file.Stores = append(file.Stores, chainfile.FileStore{ID: id, Region: "north", TimeZone: "UTC"})
	}
	start := getJanuaryTime(1, 0, 0)
	c := &steadyChain{t: t, ctx: newContext(t), shoppers: steadyShoppers, categoryIDs: []string{"milk"}}
	c.Cluster = clustertest.Start(t, localcluster.Options{
		Chain: file, ManualClock: start, AggregatorClock: start, OmitGateways: true,
	})
	for _, id := range storeIDs {
		_, err := c.AddGateway(id)
		requireNoError(t, err)
	}
	requireNoError(t, c.StartGateways(c.ctx))
	c.analyst = client.NewAnalyst(c.ListHTTPAddresses(), c.AnalystToken)
	t.Cleanup(c.analyst.Close)
	return c
}

// tradeHour sends an hour's sales, with or without shopper ids, and releases that hour.
func (c *steadyChain) tradeHour(gateway *localcluster.Gateway, day, hour int, hasIDs bool) {
	c.t.Helper()
	sales := make([]client.Transaction, c.shoppers[hour])
	for index := range sales {
		id := fmt.Sprintf("%d-%d-%d", day, hour, index)
		sales[index] = client.Transaction{
			ID: id, Type: client.TypeSale, Time: getJanuaryTime(day, hour, index),
			Lines: []client.Line{{Category: c.categoryIDs[index%len(c.categoryIDs)], Units: 1, AmountCents: 100}},
		}
		if hasIDs {
			sales[index].Shopper = id
		}
	}
	if len(sales) > 0 {
		_, err := gateway.Client.SendTransactions(c.ctx, sales)
		requireNoError(c.t, err)
	}
	c.releaseAt(gateway, getJanuaryTime(day, hour+1, 6))
}

func (c *steadyChain) tradeDay(gateway *localcluster.Gateway, day int, hasIDs bool) {
	c.t.Helper()
	for hour := 6; hour <= 10; hour++ {
		c.tradeHour(gateway, day, hour, hasIDs)
	}
}

func (c *steadyChain) releaseAt(gateway *localcluster.Gateway, instant time.Time) {
	c.t.Helper()
	version, err := gateway.SetClock(c.ctx, instant)
	requireNoError(c.t, err)
	requireNoError(c.t, gateway.Client.WaitUntilAcked(c.ctx, version))
}

func (c *steadyChain) restartWithEditedChain() {
	c.t.Helper()
	requireNoError(c.t, c.ApplyChain(c.ctx))
	for _, aggregator := range c.Aggregators {
		requireNoError(c.t, aggregator.Restart(c.ctx))
	}
}

func (c *steadyChain) compareWithLastWeek(storeID string, firstDay, lastDay int) *client.Result {
	c.t.Helper()
	query := &client.Query{
		From: fmt.Sprintf("2027-01-%02d", firstDay), To: fmt.Sprintf("2027-01-%02d", lastDay), CompareDays: 7,
		Columns: []string{"sales_cents_current", "sales_cents_change", "sales_cents_total_change"},
		Filter:  client.Filter{Store: []string{storeID}},
	}
	result, err := c.analyst.Query(c.ctx, query)
	requireNoError(c.t, err)
	return result
}

func assertTotals(t *testing.T, label string, result *client.Result, expected ...int64) {
	t.Helper()
	for index, column := range result.Measures {
		if column.Total != expected[index] {
			t.Errorf("%s: %s is %d, expected %d", label, column.Name, column.Total, expected[index])
		}
	}
}

func TestEqualDaysShowNoChangeAtAnyHour(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 0, "kiosk")
	kiosk := c.Gateways[0]
	for day := 1; day < 9; day++ {
		c.tradeDay(kiosk, day, true)
	}
	// The comparison stops before the latest trading hour, which is the reserve until the day closes at 06:05.
	comparedCents := map[int]int64{8: 3000, 9: 4200, 10: 8200}
	for hour := 6; hour < 30; hour++ {
		c.tradeHour(kiosk, 9, hour, true)
		expected := []int64{comparedCents[min(hour, 10)], 0, 0}
		if hour < 8 {
			expected = []int64{client.Null, client.Null, client.Null}
		} else if hour == 29 {
			expected[0] = steadyDayCents
		}
		assertTotals(t, fmt.Sprint("after hour ", hour), c.compareWithLastWeek("kiosk", 9, 9), expected...)
	}
}

func TestLatePostingsAndSilentDaysInComparisons(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 0, "anonymous", "storm", "upload")
	anonymous, storm, upload := c.Gateways[0], c.Gateways[1], c.Gateways[2]
	lateSale := client.Transaction{
		ID: "late", Type: client.TypeSale, Time: getJanuaryTime(2, 9, 0), Shopper: "late",
		Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 7}},
	}
	for day := 1; day <= 12; day++ {
		c.tradeDay(anonymous, day, day != 3)
		c.tradeDay(upload, day, true)
		if day == 3 {
			_, err := upload.Client.SendTransactions(c.ctx, []client.Transaction{lateSale})
			requireNoError(t, err)
		}
		if day != 10 {
			c.tradeDay(storm, day, true)
		}
	}
	requireNoError(t, c.SetAggregatorClock(c.ctx, getJanuaryTime(12, 11, 6)))

	// The sales of January 3 are booked on January 4.
	result := c.compareWithLastWeek("anonymous", 11, 11)
	assertTotals(t, "against the day of the booking", result, client.Null, client.Null, client.Null)
	listed := result.ListStoreIDs(result.Coverage.PostedLate)
	if !slices.Equal(listed, []string{"anonymous"}) || result.IsExact {
		t.Errorf("posted_late is %v and is_exact %t, expected the store and false", listed, result.IsExact)
	}
	assertTotals(t, "against both days and another", c.compareWithLastWeek("anonymous", 9, 11), steadyDayCents, 0, 0)

	result = c.compareWithLastWeek("upload", 9, 11)
	assertTotals(t, "against one late sale", result, 3*steadyDayCents, -7, -7)
	if result.Coverage.PostedLate.Count() != 1 {
		t.Error("posted_late lacks the store with one late sale")
	}

	result = c.compareWithLastWeek("storm", 9, 11)
	assertTotals(t, "with a silent day", result, 2*steadyDayCents, 0, -steadyDayCents)
	if result.Status != client.StatusPartial {
		t.Errorf("status with a silent day is %s, expected partial", result.Status)
	}
}

func TestCategoryInItsFormerDepartmentIsEmpty(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 100, "store")
	for day := 1; day < 9; day++ {
		c.tradeDay(c.Gateways[0], day, true)
	}
	c.Chain.Categories[0].Department = "bakery"
	c.restartWithEditedChain()
	query := &client.Query{
		From: "2027-01-09", To: "2027-01-09", CompareDays: 7, Columns: []string{"sales_cents", "sales_cents_change_low"},
		Filter: client.Filter{Department: []string{"dairy"}, Category: []string{"milk"}},
	}
	for hour := 6; hour < 20; hour++ {
		c.shoppers = map[int]int{hour: 20}
		c.tradeHour(c.Gateways[0], 9, hour, true)
		for index, address := range slices.Repeat(c.ListHTTPAddresses(), 4) {
			query.GroupBy = [][]string{nil, {"day"}, {"region"}, {"hour"}}[index%4]
			analyst := client.NewAnalyst([]string{address}, c.AnalystToken)
			result, err := analyst.Query(c.ctx, query)
			analyst.Close()
			if err != nil || result.RowCount != 0 {
				t.Fatalf("after hour %d on %s: result %+v, error %v; expected no rows", hour, address, result, err)
			}
		}
	}
}

// assertRows requires the CSV file that a storesum command writes to have a line that starts with each of expected.
func (c *steadyChain) assertRows(arguments string, expected ...string) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "result.csv")
	output, err := exec.CommandContext(c.ctx, clustertest.GetBinary(c.t),
		append(strings.Fields(arguments), "--output", path, "--chain-dir", c.BundleDirectory)...).CombinedOutput()
	if err != nil {
		c.t.Fatalf("storesum %s: %v\n%s", arguments, err, output)
	}
	content, err := os.ReadFile(path)
	requireNoError(c.t, err)
	for _, prefix := range expected {
		if !strings.Contains(string(content), "\n"+prefix) {
			c.t.Errorf("storesum %s wrote no row that starts with %q:\n%s", arguments, prefix, content)
		}
	}
}

func TestFoldedSideOfAComparisonIsNull(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 0, "store")
	c.shoppers = map[int]int{7: 20, 8: 20}
	for day := 1; day < 8; day++ {
		c.tradeDay(c.Gateways[0], day, true)
	}
	// The day has 12 shoppers, and neither an hour nor a category has 10.
	c.shoppers, c.categoryIDs = map[int]int{7: 6, 8: 6}, []string{"milk", "eggs", "bread"}
	c.tradeDay(c.Gateways[0], 8, true)
	c.releaseAt(c.Gateways[0], getJanuaryTime(9, 6, 6))
	requireNoError(t, c.SetAggregatorClock(c.ctx, getJanuaryTime(9, 6, 6)))

	const flags = " --from 2027-01-08 --compare-days 7 --columns sales_cents,sales_cents_change_bp --group-by "
	c.assertRows("query"+flags+"store,category", "store,milk,,,row", "store,,1200,,row")
	c.assertRows("query"+flags+"hour_of_day", "7,,,row", "8,,,row", ",1200,,row")
	c.assertRows("export"+flags+"store,category", "store,store,milk,milk,,,complete", "store,store,(Folded),,12.00,,")
	c.assertRows("export"+flags+"hour_of_day", "7,,,complete", "8,,,complete", ",12.00,,complete")
}

func TestYearWithoutHistoryIsNotCompared(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 0, "new", "old")
	c.Chain.Stores[0].Opened = "2026-06-01"
	c.restartWithEditedChain()
	for _, gateway := range c.Gateways {
		c.tradeDay(gateway, 1, true)
		c.releaseAt(gateway, getJanuaryTime(2, 6, 6))
	}
	requireNoError(t, c.SetAggregatorClock(c.ctx, getJanuaryTime(2, 6, 6)))
	result, err := c.analyst.Query(c.ctx, &client.Query{
		From: "2027-01-01", To: "2027-01-01", CompareDays: 364,
		Columns: []string{"sales_cents", "sales_cents_previous_total", "sales_cents_total_change", "sales_cents_change"},
	})
	requireNoError(t, err)
	assertTotals(t, "against last year", result, 2*steadyDayCents, client.Null, client.Null, client.Null)
}
