package analyst_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// buildDashboardChain returns a chain whose names contain markup, which the page must show as text.
func buildDashboardChain(stores ...chainfile.FileStore) *chainfile.File {
	return &chainfile.File{
		Regions:     []chain.Named{{ID: "north", Name: "North"}, {ID: "south", Name: "<b>South</b>"}},
		Stores:      stores,
		Departments: []chain.Named{{ID: "dairy", Name: "Dairy"}, {ID: "bakery", Name: "Bakery"}},
		Categories: []chainfile.FileCategory{
			{ID: "milk", Name: "Prémium milk", Department: "dairy"},
			{ID: "kefir", Department: "dairy"},
			{ID: "quark", Department: "dairy"},
			{ID: "skyr", Department: "dairy"},
			{ID: "bread", Name: "</script><i>Bread</i>", Department: "bakery"},
		},
		HourlyRetentionDays: 30_000,
	}
}

// buildHourSales returns 32 baskets worth 112.00 at a pricePercent of 100. Milk (60.00) and bread (40.00) have enough
// shoppers in an hour, kefir (6.00) only in a day of four hours, and skyr (1.00) in neither.
func buildHourSales(start time.Time, pricePercent int64) (sales []client.Transaction) {
	for index := range 32 {
		buildLine := func(category string, price int64) client.Line {
			return client.Line{Category: category, Units: 1, AmountCents: price * pricePercent}
		}
		var lines []client.Line
		switch {
		case index < 20:
			lines = []client.Line{buildLine("milk", 3), buildLine("bread", 2)}
		case index < 26:
			lines = []client.Line{buildLine("kefir", 1)}
		case index < 31:
			lines = []client.Line{buildLine("quark", 1)}
		default:
			lines = []client.Line{buildLine("skyr", 1)}
		}
		id := fmt.Sprintf("sale-%d-%d", start.Unix(), index)
		sales = append(sales, client.Transaction{ID: id, Type: client.TypeSale, Time: start, Shopper: id, Lines: lines})
	}
	return sales
}

// recordHour records transactions at their hour, which must not be before the gateway's clock.
func recordHour(t *testing.T, gateway *localcluster.Gateway, transactions []client.Transaction) {
	t.Helper()
	_, err := gateway.SetClock(t.Context(), transactions[0].Time)
	requireNoError(t, err)
	report, err := gateway.Client.SendTransactions(t.Context(), transactions)
	if err != nil || report.Accepted != len(transactions) {
		t.Fatalf("report %+v, error %v", report, err)
	}
}

// releaseThrough advances the gateway's clock, and waits until the aggregators have what it then releases.
func releaseThrough(t *testing.T, gateway *localcluster.Gateway, instant time.Time) {
	t.Helper()
	version, err := gateway.SetClock(t.Context(), instant)
	requireNoError(t, err)
	requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), version))
}

// verifyFirstDay sends the control totals of sales, without which a store's first day is not exact.
func verifyFirstDay(t testing.TB, gateway *localcluster.Gateway, date string, sales []client.Transaction) {
	t.Helper()
	totals := &client.ControlTotals{Footfall: int64(len(sales)), TransactionCount: new(int64(len(sales)))}
	for _, sale := range sales {
		for _, line := range sale.Lines {
			totals.SalesCents += line.AmountCents
		}
	}
	closed, err := gateway.Client.CloseDay(t.Context(), date, totals)
	if err != nil || closed.HasMismatch {
		t.Fatalf("CloseDay gives %+v and error %v", closed, err)
	}
	requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), closed.Version))
}

// reportWeek selects week 53 of the NRF's fiscal 2023.
const reportWeek = "from=2024-01-28&to=2024-02-03"

// startReportChain starts 4 stores that trade from 09:00 to 13:00. Their prices are at 80% in the week 364 days before
// reportWeek, at 100% in the week before it, and at 110% in it, or 132% in N1.
//   - Recording starts at noon on 2023-01-28, the day before the first of those weeks.
//   - N2 and N3 are shut on 2024-02-01.
//   - On 2024-02-02, 12 shoppers return to S1 the milk that they bought on 2024-01-30, for 39.60.
//   - The time is 07:00 on 2024-02-04.
func startReportChain(t *testing.T) *localcluster.Cluster {
	buildStore := func(id, name, region, format string) chainfile.FileStore {
		attributes := map[string]string{"format": format}
		return chainfile.FileStore{ID: id, Name: name, Region: region, TimeZone: "UTC", Attributes: attributes}
	}
	file := buildDashboardChain(
		buildStore("N1", markupName, "north", "express"), buildStore("N2", "Oak Street", "north", "large"),
		buildStore("N3", "Elm Square", "north", "large"), buildStore("S1", "Mill Park", "south", "express"))
	file.StoreGroups = []chainfile.FileStoreGroup{
		{ID: "promotion", Name: "Promotion", Stores: []string{"N1"}},
		{ID: "control", Name: "Control", Stores: []string{"N2", "S1"}},
	}
	file.Closures = []chainfile.FileClosure{
		{From: "2023-02-05", To: "2024-01-20"},
		{From: "2024-02-01", Stores: []string{"N2", "N3"}},
	}
	weekStart := time.Date(2024, 1, 28, 0, 0, 0, 0, time.UTC)
	getHour := func(dayOffset, hour int) time.Time {
		return weekStart.Add(time.Duration(24*dayOffset+hour) * time.Hour)
	}
	options := localcluster.Options{ManualClock: getHour(-365, 12), AggregatorClock: getHour(7, 7), Chain: file}
	cluster := clustertest.Start(t, options)

	for _, gateway := range cluster.Gateways {
		recordDays := func(firstOffset, lastOffset int, pricePercent int64) {
			for dayOffset := firstOffset; dayOffset <= lastOffset; dayOffset++ {
				for hour := 9; hour < 13; hour++ {
					recordHour(t, gateway, buildHourSales(getHour(dayOffset, hour), pricePercent))
				}
			}
		}
		pricePercent := int64(110)
		if gateway.ID == "N1" {
			pricePercent = 132
		}
		recordHour(t, gateway, buildHourSales(getHour(-365, 12), 80))
		recordDays(-364, -358, 80)
		verifyFirstDay(t, gateway, "2023-01-28", buildHourSales(getHour(-365, 12), 80))
		recordDays(-7, -1, 100)
		recordDays(0, 3, pricePercent)
		if gateway.ID == "N1" || gateway.ID == "S1" {
			recordDays(4, 4, pricePercent)
		}
		recordDays(5, 5, pricePercent)
		if gateway.ID == "S1" {
			recordHour(t, gateway, buildMilkReturns(buildHourSales(getHour(2, 9), pricePercent)[:12], getHour(5, 12)))
		}
		recordDays(6, 6, pricePercent)
		releaseThrough(t, gateway, getHour(7, 7))
	}
	return cluster
}

func buildMilkReturns(sales []client.Transaction, instant time.Time) (returns []client.Transaction) {
	for _, sale := range sales {
		returns = append(returns, client.Transaction{
			ID: "return-" + sale.ID, Type: client.TypeReturn, Time: instant, Shopper: sale.Shopper,
			OriginalID: sale.ID, Lines: sale.Lines[:1],
		})
	}
	return returns
}
