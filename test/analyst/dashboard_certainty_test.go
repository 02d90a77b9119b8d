package analyst_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/chromedp/chromedp/kb"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// buildSales returns the baskets of shopperCount shoppers, who each buy category for amountCents.
func buildSales(instant time.Time, shopperCount int, category string, amountCents int64) (sales []client.Transaction) {
	for index := range shopperCount {
		id := fmt.Sprintf("%s-%d-%d", category, instant.Unix(), index)
		sales = append(sales, client.Transaction{
			ID: id, Type: client.TypeSale, Time: instant, Shopper: id,
			Lines: []client.Line{{Category: category, Units: 1, AmountCents: amountCents}},
		})
	}
	return sales
}

// startFoldingChain starts 3 stores that trade from January 1. The time is 13:20 on the 16th.
//   - N1 and N2 sell 112.00 at 09:00 and at 10:00, and 10% more on the 16th. At 07:00 and at 08:00, 6 shoppers buy
//     bread for 5.00 each, which makes a day cell of 60.00.
//   - On the 11th, N2 receives 5 late sales of the 10th, of 10.00 each.
//   - On the 13th, 50 shoppers of N1 and of N2 buy skyr, which is otherwise folded, for 60.00 each.
//   - S1 sells 60.00 to 12 shoppers at 09:00. On the 14th it has 3 shoppers, and on the 16th 8 in each hour to 13:00.
//   - On the 5th, S1 also sells kefir for 5.00 and takes quark coupons for as much, which fold into a cell of 0.00.
func startFoldingChain(t *testing.T) *localcluster.Cluster {
	const today = 16
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "N2", Name: "Oak Street", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "S1", Name: "Mill Park", Region: "south", TimeZone: "UTC"})
	file.StoreGroups = []chainfile.FileStoreGroup{{ID: "control", Stores: []string{"S1"}}}
	now := getInstant(today, 13, 20)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for day := 1; day <= today; day++ {
		pricePercent := int64(100)
		if day == today {
			pricePercent = 110
		}
		for _, gateway := range cluster.Gateways[:2] {
			recordHour(t, gateway, buildSales(getInstant(day, 7, 0), 6, "bread", 500))
			recordHour(t, gateway, buildSales(getInstant(day, 8, 0), 6, "bread", 500))
			recordHour(t, gateway, buildHourSales(getInstant(day, 9, 0), pricePercent))
			sales := buildHourSales(getInstant(day, 10, 0), pricePercent)
			if day == 11 && gateway.ID == "N2" {
				sales = append(sales, buildSales(getInstant(10, 10, 0), 5, "bread", 1000)...)
			} else if day == 13 {
				sales = append(sales, buildSales(getInstant(day, 10, 0), 50, "skyr", 6000)...)
			}
			recordHour(t, gateway, sales)
		}
		if day == 5 {
			recordHour(t, cluster.Gateways[2], append(
				buildSales(getInstant(day, 9, 0), 5, "kefir", 100), buildSales(getInstant(day, 9, 0), 5, "quark", -100)...))
		}
		shopperCounts, isUnusual := map[int][]int{14: {3}, today: {8, 8, 8, 8, 12}}[day]
		if !isUnusual {
			shopperCounts = []int{12}
		}
		for index, shopperCount := range shopperCounts {
			recordHour(t, cluster.Gateways[2], buildSales(getInstant(day, 9+index, 0), shopperCount, "milk", 500))
		}
	}
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}
	return cluster
}

func TestDashboardClaimsOnlyWhatIsProved(t *testing.T) {
	t.Parallel()
	tab := openPage(t)
	tab.signIn(startFoldingChain(t))
	tab.runChecks(t, []namedCheck{
		{"changes of an open day", checkOpenDayChanges},
		{"filters that exclude each other", checkExclusiveFilters},
		{"heat map signs", checkHeatMapSigns},
		{"share signs", checkShareSigns},
		{"ranking by bounds", checkRankingByBounds},
		{"excluded sales", checkExcludedSales},
		{"folded side", checkFoldedSide},
		{"moved sales", checkMovedSales},
		{"one store ranks no other", checkOneStorePage},
		{"incomplete tooltip", checkIncompleteTooltip},
		{"null bounds", checkNullBounds},
		{"rows without bounds", checkUnboundedRows},
	})
}

// waitForCount waits until selector matches exactly expectedCount elements.
func (p *page) waitForCount(selector string, expectedCount int) {
	p.t.Helper()
	expression := fmt.Sprintf("'[' + document.querySelectorAll(%q).length + ']'", selector)
	p.waitForValue(expression, fmt.Sprint("[", expectedCount, "]"))
}

// checkOpenDayChanges checks the changes of a day that has not closed. The earlier day's cell of 60.00 may belong to
// the compared hour. Today's hour may lack any withheld amount.
func checkOpenDayChanges(p *page) {
	p.openPage("range=today&region=north&location_level=store&bounds=shown")
	p.waitForText("#total-sales", "≈ +10.0% from a week earlier")
	p.waitForDetails("#total-sales", "≥ 224.00 up to 344.00 Like for like ≈ +10.0% Total change ≈ +10.0%")
	p.waitForText(selectRow("location", "N1"), "≈ +10.0% ≈ +10.0%")
	p.waitForCount(".favorable, .unfavorable", 0)
	requireSubstrings(p.t, p.downloadCSV("location"), "(like for like): lower bound", ",10.00,10.00,11.20,,,,,,,partial,",
		",May lack folded amounts,")
	p.openPage("from=2027-01-09&location_level=store")
	p.waitForDetails("#total-sales", "Like for like 0.0% Total change 0.0%")
	requireSubstrings(p.t, p.downloadCSV("location"), ",Folding note,", ",complete,All received,,complete,")
}

func checkExclusiveFilters(p *page) {
	for search, expected := range map[string]string{
		"department=bakery&category=milk":                          "The department filter excludes Prémium milk.",
		"department=bakery&category=milk&store=N1&control=control": "No category matches all of the chosen filters.",
		"region=south&store=N2":                                    "The region filter excludes Oak Street.",
	} {
		p.openPage("from=2027-01-09&" + search)
		p.waitForText("main", expected)
		p.waitForCount(".figure", 0)
	}
	p.openPage("from=2027-01-09&region=south&store=N2&store=S1")
	p.waitForText("main", "The region filter excludes Oak Street.", "Sales 60.00")
	p.click("main [role=alert] button")
	p.waitForText("#total-sales", "Sales 344.00")
}

func checkHeatMapSigns(p *page) {
	p.openPage("from=2027-01-09&bounds=shown")
	p.waitForText("#heat [data-id=N1]", "≥112 up to 172")
	p.waitForText("#heat [data-id=S1] .value", "60")
	p.waitForValue(`document.querySelector('#heat [data-id=S1] .value').title + '$'`, "9:00: 60.00$")
	p.openPage("from=2027-01-09&department=bakery")
	p.waitForText("#heat [data-id=N1] .value", "≈40")
	p.waitForValue(`document.querySelector('#heat [data-id=N1] .value').title`, "≈40.00, 10.00 to 130.00")
}

func checkShareSigns(p *page) {
	p.openPage("from=2027-01-09&store=N1&series=table&bounds=shown")
	p.waitForText("#series", "≥ 39.4% up to 60.6%")
	p.openPage("range=today&store=N1&bounds=shown")
	p.waitForText(selectRow("product", "bakery")+" [data-column=share]", "≈")
	// A total is its own whole, whatever its bounds are.
	p.openPage("range=today&region=north&department=bakery&bounds=shown")
	p.waitForValue(`'[' + document.querySelector('#location tfoot [data-column=share]')?.innerText + ']'`, "[100.0%]")
}

func checkRankingByBounds(p *page) {
	const rankedIDs = `'[' + [...document.querySelectorAll('#product > .scroll [data-id]')].map((e) => e.dataset.id) + ']'`
	p.openPage("from=2027-01-13&region=north&product_level=category&product_rank=gain")
	p.waitForValue(rankedIDs, "[skyr")
	p.waitForText(selectRow("product", "skyr")+" [data-column=change] .favorable", "≥ +")
	p.waitForCount("#product .ranked tbody [data-column=change] .neutral", 0)
	p.openPage("from=2027-01-13&region=north&product_level=category&product_sort=-change")
	p.waitForValue(rankedIDs, "[skyr")
	p.openPage("range=today&region=north&location_level=store&location_rank=gain")
	p.waitForText(selectRow("location", "N1")+" [data-column=change] .neutral", "≈ +10.0%")
	p.waitForCount("#location .uncertain", 0)
	p.openPage("from=2027-01-09&region=north&category=skyr&location_level=store&location_rank=gain")
	p.waitForText("#location", "No store is certainly rising", "2 with no certain direction")
	p.click("#location summary")
	p.waitForText(selectRow("location", "N1"), "Folded or zero")
}

func checkExcludedSales(p *page) {
	p.openPage("from=2027-01-11&region=north")
	p.waitForText("#coverage", "Complete")
	p.waitForText("#comparison-note", "Like for like covers 46.0% of sales.")
	p.waitForDetails("#total-sales", "618.00 Part in both periods This period 284.00")
	p.waitForText("#comparison-note", "Both periods leave out days of Oak Street.")
	p.waitForValue(`/hour/.test(document.querySelector('#comparison-note').innerText)`, "false")
	p.openPage("from=2027-01-11&region=north&control=control")
	p.waitForText("#lift thead", "on 46.0% of sales")
	p.openPage("from=2027-01-03")
	p.waitForText("#total-sales", "Not compared with a week earlier")
	p.waitForDetails("#total-sales", "not compared")
	p.waitForText("#comparison-note", "No data a week earlier: recording began on Fri 1 Jan 2027.")
}

func checkFoldedSide(p *page) {
	p.openPage("range=today&store=S1")
	p.waitForDetails("#total-sales", "Part in both periods This period not known A week earlier 60.00")
	p.click("#comparison-note summary")
	p.waitForText("#comparison-note", "sales without an hour, of a day that is still open") // S1 withholds nothing.
}

func checkMovedSales(p *page) {
	p.openPage("from=2027-01-14&store=S1&location_level=store")
	p.waitForText("#total-sales", "Sales Posted late or zero")
	p.waitForText("#series", "posted on another day")
	p.waitForText(selectRow("location", "S1"), "Posted late or zero")
	p.waitForHeatCell("S1", 9, "moved")
}

func checkOneStorePage(p *page) {
	p.openPage("from=2027-01-09&store=N1")
	p.waitForElement(selectRow("location", "N1"))
	p.waitForValue(`document.querySelectorAll("#location tbody tr").length`, "1")
	p.click("#other-stores")
	p.waitForElement(selectRow("location", "N2"))
}

func checkIncompleteTooltip(p *page) {
	p.openPage("grain=day")
	p.pressKeys(".chart", kb.End)
	p.waitForText(".tooltip", "Sat 16 Jan 2027", "3 of 3 stores incomplete")
}

func checkUnboundedRows(p *page) {
	p.openPage("from=2027-01-05&compare=none&store=S1&product_level=category")
	p.waitForText(selectRow("product", "kefir"), "Folded or zero")
	p.openPage("from=2027-01-05&compare=none&store=S1&category=kefir&location_level=store")
	p.waitForText("#total-sales", "Sales Folded or zero")
	p.waitForText(selectRow("location", "S1"), "Folded or zero")
	p.waitForHeatCell("S1", 9, "folded")
	p.openPage("from=2027-01-06&compare=none&store=S1&product_level=category")
	p.waitForText(selectRow("product", "kefir"), "kefir 0.00")
}

// checkNullBounds renders the figures that an aggregator sends if a folded sum has parts of both signs.
func checkNullBounds(p *page) {
	p.openPage("")
	p.waitForElement("#totals")
	for _, c := range []struct{ statistic, figure, expected string }{
		{"", "500, null, null", "≈ 5.00"},
		{"", "500, 300, 500", "≤ 5.00 3.00 to 5.00"},
		{"", "0, null, null", "Folded or zero"},
		{"_change_bp", "1000, null, null", "neutral ≈ +10.0%"},
		{"_change_bp", "null, 4600, null", "favorable ≥ +46.0%"},
		{"_change_bp", "null, -10000, -2000", "unfavorable ≤ -20.0%"},
		{"_share_bp", "5000, 1000, 77590", "≈ 50.0% at least 10.0%"},
		{"_share_bp", "null, 0, 1200", "– up to 12.0%"},
	} {
		script := fmt.Sprintf(`
			Promise.all(['preact', './static/figures.js', './static/measures.js'].map((path) => import(path)))
			.then(([{ h, render }, { FigureText }, { MEASURES }]) => {
				const [value, low, high] = [%s];
				const field = { measure: MEASURES.sales, statistic: %q };
				const element = document.createElement('p');
				render(h(FigureText, { figure: { value, low, high }, field, showsBounds: true }), element);
				window.rendered = element.firstChild.className + ' ' + element.textContent;
				return 0;
			})`, c.figure, c.statistic)
		p.evaluateNumber(script)
		p.waitForValue("rendered", c.expected)
	}
}
