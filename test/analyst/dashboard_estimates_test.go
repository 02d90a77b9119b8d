package analyst_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp/kb"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startStockOutChain starts 2 stores that sell 120.00 of milk, 80.00 of bread, 12.00 of kefir and 11.00 of quark in
// each hour from 09:00 to 14:00, from January 2. The time is 14:10 on the 10th, when N2 has had no bread all day, and
// no milk since 11:00.
func startStockOutChain(t *testing.T) *localcluster.Cluster {
	const today = 10
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N2", Name: "John’s Straße, Łódź", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "S1", Name: "Mill Park", Region: "south", TimeZone: "UTC"})
	now := getInstant(today, 14, 10)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(2, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for _, gateway := range cluster.Gateways {
		for day := 2; day <= today; day++ {
			for hour := 9; hour < 14; hour++ {
				instant, isStocked := getInstant(day, hour, 0), day < today || gateway.ID == "S1"
				sales := slices.Concat(buildSales(instant, 12, "kefir", 100), buildSales(instant, 11, "quark", 100))
				if isStocked {
					sales = append(sales, buildSales(instant, 40, "bread", 200)...)
				}
				if isStocked || hour < 11 {
					sales = append(sales, buildSales(instant, 40, "milk", 300)...)
				}
				recordHour(t, gateway, sales)
			}
		}
		releaseThrough(t, gateway, now)
	}
	return cluster
}

func TestDashboardShowsStockOutsAndEstimates(t *testing.T) {
	t.Parallel()
	cluster := startStockOutChain(t)
	analyst := client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken)
	defer analyst.Close()
	for name, expected := range map[string][]client.StockOut{
		"yesterday": {},
		"today": {
			{Store: "N2", Category: "milk", Since: "2027-01-10T11", UsualSalesCents: 36_000},
			{Store: "N2", Category: "bread", Since: "2027-01-10T10", UsualSalesCents: 32_000},
		},
	} {
		reply, err := analyst.ListStockOuts(t.Context(), &client.EstimateRequest{Range: name})
		if err != nil || !slices.Equal(reply.StockOuts, expected) {
			t.Errorf("the stock-outs of %s are %+v with error %v, expected %+v", name, reply, err, expected)
		}
	}
	tab := openPage(t)
	tab.signIn(cluster)
	tab.runChecks(t, []namedCheck{
		{"stock-outs", checkStockOuts}, {"hourly estimate", checkHourlyEstimate}, {"closed days", checkClosedDays},
		{"missing history", checkMissingHistory}, {"spellings", checkSpellings}, {"refusal", checkRefusal},
	})
}

func checkStockOuts(p *page) {
	p.openPage("range=today")
	p.waitForText("#stock-outs", "Prémium milk 11:00 360.00", "10:00 320.00")
	p.openPage("range=today&department=dairy")
	p.waitForCount("#stock-outs tbody tr", 1)
	p.openPage("range=today&region=south")
	p.waitForText("#stock-outs", "None found")
	p.openPage("range=today&store=N2&product_level=category&product_rank=loss")
	p.waitForText("#product .ranked tbody tr", "Bread", "Stopped? Was 240.00")
}

// checkHourlyEstimate checks the estimate of the first hour of each day, which has no category.
func checkHourlyEstimate(p *page) {
	p.openPage("from=2027-01-09&category=milk")
	p.click("#estimate")
	p.waitForText("#series .legend", "Estimate, with folded hours")
	p.pressKeys(".chart", kb.Home+strings.Repeat(kb.ArrowRight, 9))
	p.waitForText(".tooltip", "09:00 Folded or zero", "Estimate 240.00")
	p.waitForText("#total-sales", "Sales 1,200.00")
	p.openPage("range=today&category=milk&estimate=shown")
	p.waitForText("#series", "Only closed days have an estimate")
}

func checkClosedDays(p *page) {
	p.openPage("compare=none&details=shown")
	p.waitForText("#closed-days", "Mon 4 Jan to Sat 9 Jan 2027: sales 13,380.00.")
	p.click("#closed-days button")
	p.waitForText("#total-sales", "Sales 13,380.00")
	p.waitForCount("#closed-days", 0)
}

func checkMissingHistory(p *page) {
	p.openPage("compare=364")
	p.waitForText("#comparison-note", "No data a year earlier: recording began on Sat 2 Jan 2027.")
}

func checkSpellings(p *page) {
	p.openPage("location_search=john's+strasse+lodz")
	p.waitForElement(selectRow("location", "N2"))
	p.openPage("page=stores&health_search=lodz")
	p.waitForCount("#store-health tbody tr", 1)
}

func checkRefusal(p *page) {
	p.openPage("from=1970-01-01")
	p.waitForText("[role=alert]", "The page cannot show this choice of dates and filters. For your operator Remove")
	p.click("[role=alert] a")
	p.waitForElement("#total-sales")
}
