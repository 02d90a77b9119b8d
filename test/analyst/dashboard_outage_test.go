package analyst_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// TestDashboardDuringOutages uses data that ends at the aggregators' real time. Three of five stores have been offline
// for 19 hours, and one of the healthy stores is in a half-hour zone.
func TestDashboardDuringOutages(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	const hourCount, offlineHourCount = 72, 19
	var stores []chainfile.FileStore
	for index, zone := range []string{"UTC", "Asia/Kolkata"} {
		stores = append(stores, chainfile.FileStore{ID: fmt.Sprint("N", index), Region: "north", TimeZone: zone})
	}
	for index := range 3 {
		stores = append(stores, chainfile.FileStore{ID: fmt.Sprint("S", index), Region: "south", TimeZone: "UTC"})
	}
	now := getInstant(8, 12, 20)
	start := now.Truncate(time.Hour).Add(-hourCount * time.Hour)
	for index := range stores {
		stores[index].Opened = start.Format(time.DateOnly)
	}
	options := localcluster.Options{
		ManualClock: start, AggregatorClock: now, UseLinks: true, Chain: buildDashboardChain(stores...),
	}
	cluster := clustertest.Start(t, options)
	for index, gateway := range cluster.Gateways {
		location, err := time.LoadLocation(stores[index].TimeZone)
		requireNoError(t, err)
		var firstDaySales []client.Transaction
		// The last hour has no sales, so that the released total does not depend on the minute. With 12 baskets an hour,
		// that silence is no gap.
		for hourIndex := range hourCount - 1 {
			hour := start.Add(time.Duration(hourIndex) * time.Hour)
			if stores[index].Region == "south" && hourIndex == hourCount-offlineHourCount {
				releaseThrough(t, gateway, hour)
				gateway.Link.Cut()
			}
			sales := buildHourSales(hour, 100)[:12]
			recordHour(t, gateway, sales)
			if hour.In(location).Format(time.DateOnly) == stores[index].Opened {
				firstDaySales = append(firstDaySales, sales...)
			} else if hourIndex == 24 {
				verifyFirstDay(t, gateway, stores[index].Opened, firstDaySales)
			}
		}
	}
	for _, gateway := range cluster.Gateways[:2] {
		releaseThrough(t, gateway, now)
	}

	p.signIn(cluster)
	p.waitForText("#coverage.warning", "Partial", "3 stores behind", ": S0, S1, S2")
	p.waitForText("#location", "<b>South</b> 3 incomplete")
	p.waitForText("#series .legend", "Part only")
	p.click("#series [value=table]")
	p.waitForText("#series tbody", "3 incomplete")
	p.click("#heat [value=coverage]")
	p.waitForValue(`'[' + [...document.querySelectorAll('#heat [data-id]')].map((row) => row.dataset.id) + ']'`,
		"[S0,S1,S2]")
	p.openPage("from=2027-01-08")
	p.waitForHeatCell("S0", 23, "missing")
	p.click("#store-list")
	p.waitForText("#store-table tbody", "S0 <b>South</b> Behind nothing since")
	for name, date := range map[string]string{"today": "2027-01-08", "yesterday": "2027-01-07"} {
		p.selectOption("range", name)
		p.waitForValue(`document.querySelector('[name=from]').value`, date)
	}

	p.openPage("")
	p.waitForText("#coverage", "3 stores behind")
	for _, gateway := range cluster.Gateways {
		gateway.Link.Restore()
		releaseThrough(t, gateway, now)
		_, err := gateway.Settle(t.Context()) // It releases the open day's reserve.
		requireNoError(t, err)
	}
	p.waitForText("#coverage:not(.warning)", "5 stores")
	p.waitForText("#total-sales", "Sales so far 21,300.00")
	p.waitForDetails("#total-sales", "Sales ≈ 21,300.00")
	checkAggregatorFaults(p, cluster.Aggregators)
}

// checkAggregatorFaults starts on a page that aggregators[0] serves.
func checkAggregatorFaults(p *page, aggregators []*localcluster.Aggregator) {
	aggregators[0].Pause()
	p.click("#location [data-id=south]")
	p.waitForText("#total-sales", "Sales so far 12,780.00")
	p.waitForText("#live", "Live")

	aggregators[1].Pause()
	aggregators[2].Pause()
	p.waitForText("#connection", "Not updated since")
	p.waitForText("#live", "Not updating")
	p.waitForText("#total-sales", "Sales so far 12,780.00")

	// One aggregator responds, without a quorum. It can confirm no token.
	aggregators[0].Resume()
	p.waitForText("#connection", "Not updated since", "The servers cannot answer right now")
	p.waitForText("#live", "Not updating")
	p.waitForText("#total-sales", "Sales so far 12,780.00")
	p.selectOption("compare", "none")
	p.waitForText("#connection", "The servers cannot answer right now")
	p.waitForText("#live", "Not updating")
	p.waitForText("main", "Your last choice has not loaded")

	aggregators[0].Kill()
	aggregators[1].Resume()
	aggregators[2].Resume()
	p.waitForText("#total-sales", "Sales so far 12,780.00")
	p.waitForText("#live", "Live")
}
