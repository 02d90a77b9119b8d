package analyst_test

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startUnevenChain starts 5 stores that sell buildHourSales from 09:00 to 13:00, from January 1. The time is 11:10 on
// January 20.
//   - From January 10, only one shopper an hour buys bread.
//   - N3 opens on January 18, and S2 starts recording on January 13.
//   - S1 stops at 11:10 on January 19.
//   - On January 13 and 20, 24 shoppers return the milk of the day before to N1.
func startUnevenChain(t *testing.T) *localcluster.Cluster {
	const today = 20
	buildStore := func(id, name, region, opened string) chainfile.FileStore {
		return chainfile.FileStore{ID: id, Name: name, Region: region, TimeZone: "UTC", Opened: opened}
	}
	file := buildDashboardChain(buildStore("N1", "Ash Lane", "north", "2027-01-01"),
		buildStore("N2", "Oak Street", "north", "2027-01-01"), buildStore("N3", "Elm Square", "north", "2027-01-18"),
		buildStore("S1", "Mill Park", "south", "2027-01-01"), buildStore("S2", "Bay Road", "south", ""))
	file.StoreGroups = []chainfile.FileStoreGroup{{ID: "control", Name: "Control", Stores: []string{"N2"}}}
	now := getInstant(today, 11, 10)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for _, gateway := range cluster.Gateways {
		firstDay, end := max(1, map[string]int{"N3": 18, "S2": 13}[gateway.ID]), now
		if gateway.ID == "S1" {
			end = getInstant(today-1, 11, 10)
		}
		for day := firstDay; day <= today; day++ {
			var daySales []client.Transaction
			for hour := 9; hour < 13 && getInstant(day, hour, 0).Before(end); hour++ {
				instant := getInstant(day, hour, 0)
				sales := buildHourSales(instant, 100)
				for index := 1; index < 20 && day >= 10; index++ {
					sales[index].Lines = sales[index].Lines[:1]
				}
				if gateway.ID == "N1" && (day == 13 || day == today) && hour < 11 {
					sales = append(sales, buildMilkReturns(buildHourSales(getInstant(day-1, hour+1, 0), 100)[:12], instant)...)
				}
				recordHour(t, gateway, sales)
				daySales = append(daySales, sales...)
			}
			if day == firstDay {
				releaseThrough(t, gateway, getInstant(day+1, 0, 30))
				verifyFirstDay(t, gateway, getInstant(day, 0, 0).Format(time.DateOnly), daySales)
			}
		}
		releaseThrough(t, gateway, end)
	}
	cluster.Gateways[3].Kill()
	return cluster
}

func TestDashboardWithUnevenStores(t *testing.T) {
	t.Parallel()
	p, cluster := openPage(t), startUnevenChain(t)
	p.signIn(cluster)
	p.runChecks(t, []namedCheck{
		{"earlier part", checkEarlierPart}, {"menu text", checkMenuText}, {"uncompared returns", checkUncomparedReturns},
		{"unchecked stores", checkUncheckedStores}, {"stopped category", checkStoppedCategory},
		{"exact export rows", checkExactExportRows}, {"series total", checkSeriesTotal}, {"new store", checkNewStore},
		{"list names", checkListNames}, {"export order", checkExportOrder}, {"chosen members", checkChosenMembers},
		{"incomplete rows", checkIncompleteRows}, {"list input", checkListInput}, {"unknown list", checkUnknownList},
		{"unbounded categories", checkUnboundedCategories}, {"link of problem stores", checkProblemStoresLink},
		{"sorting under Falling", checkSortingUnderFalling},
		{"silent aggregators", func(p *page) { checkSilentAggregators(p, cluster) }},
	})
}

// checkEarlierPart uses stores without a reserve, so only the earlier day is cut.
func checkEarlierPart(p *page) {
	const part = "Sales ≈ 148.00 Part in both periods This period ≈ 148.00 A week earlier 148.00"
	p.openPage("range=today&store=N2")
	p.waitForText("#total-sales", "Sales so far 148.00 0.0% from a week earlier")
	p.waitForDetails("#total-sales", part)
	p.openPage("range=yesterday&store=S1")
	p.waitForText("#total-sales", "≈ 148.00 ≈ 0.0% from a week earlier")
	p.waitForDetails("#total-sales", part)
	p.click("#comparison-note summary")
	p.waitForText("#comparison-note", "hours that a store has yet to send (see Mill Park)")
	p.openPage("from=2027-01-18&store=N2")
	p.waitForDetails("#total-sales", "Sales 296.00 A week earlier 296.00")
}

// checkIncompleteRows uses a day on which S1 stops, and a view that requests no bounds.
func checkIncompleteRows(p *page) {
	p.openPage("range=yesterday&compare=none&location_level=store")
	p.waitForText("#total-sales", "Sales ≈ 1,332.00")
	p.waitForText("#total-returns", "Returns ≈")
	p.waitForText(selectRow("location", "S1")+" [data-column=value]", "≈ 148.00")
	p.waitForText(selectRow("location", "N2")+" [data-column=value]", "296.00")
	p.waitForCount(selectRow("location", "N2")+" [data-column=value] .sign", 0)
	p.openPage("from=2027-01-18&compare=none&store=S1")
	p.waitForText("#total-sales", "Sales 296.00")
}

func checkMenuText(p *page) {
	p.openPage("range=today")
	p.click("#location-path .menu > button")
	p.click("#location-path label:has([value=N2])")
	p.waitForText("#location-path [aria-current=true]", "Oak Street")
	p.waitForCount("#location-path .menu input:checked", 1)
	p.click("#series .export-menu > button")
	p.click("#series .export-menu summary")
	p.click("#series .export-menu details .note")
	p.waitForCount("#series .export-menu [data-format=csv]", 1)
}

func checkUncomparedReturns(p *page) {
	p.openPage("range=today&measure=returns&refund_basis=return_date")
	p.waitForText("#total-returns", "Not compared with a week earlier")
	p.waitForDetails("#total-returns", "A week earlier not compared")
	p.waitForText(selectRow("location", "north")+" [data-column=amount]", "–")
	requireSubstrings(p.t, p.downloadCSV("location"), "9.46,,,,,,,,,,partial")
}

func checkUncheckedStores(p *page) {
	const note = "Not checked since their last hour received: Mill Park."
	p.openPage("range=today&store=S1")
	p.waitForText("#stock-outs", "Not checked: no selected store has sent sales of this day.", note)
	p.openPage("range=today")
	p.waitForText("#stock-outs", "None found", note)

	// An aggregator of 0.5.0 omits the coverage.
	p.runScript(`{
		const originalFetch = fetch;
		window.fetch = async (url, options) => {
			const response = await originalFetch(url, options);
			const isStockOuts = String(url).endsWith('stock-outs') && options.method === 'POST';
			return isStockOuts ? Response.json({ ...(await response.json()), coverage: undefined }) : response;
		};
	}`)
	p.click("#location [data-id=north]")
	p.waitForText("#stock-outs", "does not say which stores")
}

// weekWithoutBread is the week in which S2 starts recording.
const weekWithoutBread = "from=2027-01-10&to=2027-01-16"

func checkStoppedCategory(p *page) {
	p.openPage(weekWithoutBread + "&product_level=category&product_rank=loss")
	p.waitForText(selectRow("product", "bread"), "Folded or zero ≤ -70.0%")
	requireSubstrings(p.t, p.downloadCSV("product"), "Folded or zero; 1 store started recording later")
	p.openPage(weekWithoutBread + "&category=bread")
	p.waitForText("#total-sales", "Sales Folded or zero")
	p.waitForText("#series", "no sales, or too few shoppers")
}

func checkExactExportRows(p *page) {
	p.openPage("from=2027-01-09&region=north&product_level=category")
	p.waitForText(selectRow("product", "milk"), "milk 480.00")
	p.waitForCount(selectRow("product", "milk")+" .sign", 0)
	for line := range strings.Lines(p.downloadCSV("product")) {
		if id := strings.Split(line, ",")[1]; id == "milk" || id == "skyr" {
			if hasNote := strings.Contains(line, "May lack folded amounts"); hasNote != (id == "skyr") {
				p.t.Errorf("expected a folding note for skyr and none for milk, got %s", line)
			}
		}
	}
}

func checkSeriesTotal(p *page) {
	p.openPage("from=2027-01-05&category=milk&series=table&store=N2&compare=none")
	p.waitForText("#series tfoot", "Sum of the above ≈ 180.00 – Not known by local hour 60.00 – Total 240.00")
	p.openPage("from=2027-01-03&to=2027-01-09&category=skyr&grain=day&store=N2")
	p.waitForText("#series", "Another 28.00 has no day")
}

func checkNewStore(p *page) {
	p.openPage("range=today&region=north&location_level=store")
	p.waitForDetails(selectRow("location", "N3")+" [data-column=amount]", "≈ +148")
	p.waitForDetails("#location tfoot [data-column=amount]", "≈ +148")
	records, err := csv.NewReader(strings.NewReader(p.downloadCSV("location"))).ReadAll()
	requireNoError(p.t, err)
	record := records[slices.IndexFunc(records, func(record []string) bool { return record[1] == "N3" })]
	if amount := record[slices.Index(records[0], "Sales change from 7 days earlier (total)")]; amount != "148.00" {
		p.t.Errorf("the exported change of N3 is %q, expected 148.00", amount)
	}
}

func checkListNames(p *page) {
	p.openPage("range=today&store=N1")
	p.click(".list-menu > button")
	submitTwice := func(name string) {
		p.waitForElement("[name=list_name]")
		p.runActions(chromedp.SetValue(chromedp.CSS("[name=list_name]"), name))
		p.runScript("for (const _ of [1, 2]) document.querySelector('.list-menu form').requestSubmit()")
	}
	submitTwice("Pilot")
	p.waitForText(".list-menu .scroll", "Pilot: 1 store")
	for _, name := range []string{"pilot", "Control"} {
		submitTwice(name)
		p.waitForText(".list-menu [role=status]", "Not saved: a list or a store group is already named "+name)
	}
	p.openPage("range=today")
	p.click("#location-path .menu > button")
	p.click("input[name=store_group][value^=list]")
	p.waitForCount("input[name=store_group][value^=list]", 1)
	p.click(".list-menu > button")
	p.click(".list-menu summary")
	p.click(".list-menu details button")
	p.waitForText("body", "The chosen store list has been deleted")
}

func checkExportOrder(p *page) {
	p.openPage(weekWithoutBread + "&region=north&product_level=category&product_sort=change")
	p.waitForText("#product tbody tr", "Bread")
	if lines := strings.Split(p.downloadCSV("product"), "\n"); !strings.Contains(lines[1], ",bread,") {
		p.t.Errorf("the first row is %s, expected bread", lines[1])
	}
}

func checkChosenMembers(p *page) {
	p.openPage("from=2027-01-05&compare=none&category=milk&store=N2&store=S1")
	p.waitForText("#product h2", "Sales by department", "Prémium milk")
	p.waitForCount("#product tbody tr", 1)
	for _, selector := range []string{"#total-sales", "#product tfoot", "#location tfoot"} {
		p.waitForText(selector, "480.00")
	}
}

func checkSilentAggregators(p *page, cluster *localcluster.Cluster) {
	cluster.Aggregators[1].Kill()
	cluster.Aggregators[2].Kill()
	p.openPage("page=stores")
	p.waitForText("#connection", "It gets no response from agg-1, agg-2")
}
