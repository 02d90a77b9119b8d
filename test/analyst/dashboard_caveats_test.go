package analyst_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestDashboardAndExportShowUnverifiedDays(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(
		chainfile.FileStore{ID: "A1", Region: "south", TimeZone: "UTC"},
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	now := getInstant(5, 12, 0)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for _, gateway := range cluster.Gateways {
		for day := 1; day <= 3; day++ {
			recordHour(t, gateway, buildSales(getInstant(day, 9, 0), 20, "milk", 1000))
		}
		releaseThrough(t, gateway, getInstant(4, 8, 30))
	}
	// N1 loses its disk, and then takes back sales of the first day.
	replaced := cluster.Gateways[1]
	replaced.Kill()
	requireNoError(t, replaced.Wipe())
	requireNoError(t, replaced.Restart(t.Context()))
	releaseThrough(t, replaced, getInstant(4, 9, 30))
	returns := buildSales(getInstant(1, 9, 0), 12, "milk", 1000)
	for index := range returns {
		r := &returns[index]
		r.ID, r.OriginalID, r.Type, r.Time = "return-"+r.ID, r.ID, client.TypeReturn, getInstant(4, 11, 0)
	}
	recordHour(t, replaced, append(returns, buildSales(getInstant(4, 11, 0), 20, "milk", 1000)...))
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}

	p.signIn(cluster)
	p.openPage("from=2027-01-02&compare=none&measure=net&location_level=store&coverage=open")
	p.waitForText("#coverage", "Complete", "Not yet checked against till totals: N1, Sat 2 Jan 2027.",
		"Unverified needs till totals for Sat 2 Jan 2027")
	p.waitForText("#total-net", "≈ 400.00")
	p.waitForText("#total-sales", "Sales ≈ 400.00")
	p.waitForText(selectRow("location", "N1"), "≈ 200.00")
	p.waitForCount(selectRow("location", "A1")+" [data-column=value] .sign", 0)
	requireSubstrings(t, p.downloadCSV("location"), ",0.00,complete,All received,complete",
		`,,complete,"All received; Unverified, usually until the tills' control totals are sent, `+
			`after a replay if data was lost: N1 from 2027-01-02 to 2027-01-02; Returns unknown or zero",complete`)
	checkUnverifiedOutput(accessFixture{t, cluster})

	p.openPage("from=2027-01-02&to=2027-01-03&grain=day&compare=none&measure=returns&location_level=store")
	p.waitForText("#total-returns", "Unknown or zero")
	p.waitForText(selectRow("location", "N1"), "Unknown or zero")
	p.waitForText(selectRow("location", "A1")+" [data-column=value]", "0.00")
	p.waitForCount(".chart-notice", 0)
	p.openPage("page=stores")
	p.waitForText("[data-store=N1]", "Unverified", "control totals")
}

// checkUnverifiedOutput requires that each interface names N1, whose January 2 is unverified.
func checkUnverifiedOutput(f accessFixture) {
	const query = "query --chain-dir . --from 2027-01-02 --require-complete"
	requireSubstrings(f.T, f.runCommand(0, query), "status: complete", "exact: false",
		"unverified (1 store): N1 2027-01-02 to 2027-01-02", client.UnverifiedRemedy)
	requireSubstrings(f.T, f.runCommand(0, query+" --format csv"), ",unverified,N1,",
		",unverified_days,N1,2027-01-02/2027-01-02", ",unverified_remedy,")
	const days = `"unverified_days":[{"store":"N1","from":"2027-01-02","to":"2027-01-02"}]`
	requireSubstrings(f.T, f.runCommand(0, query+" --format json"), `"unverified":["N1"]`, days)

	// N1 has the code 1 in the chain, and 0 for a token of its region.
	const batch = `{"queries":[{"from":"2027-01-02","to":"2027-01-02"}]}`
	token := strings.TrimSpace(f.runCommand(0, "cluster add-token nina --region north"))
	for token, stores := range map[string]string{f.AnalystToken: "[[1,1]]", token: "[[0,0]]"} {
		reply, _ := f.sendRequest(token, "POST /v1/batch", batch, http.StatusOK)
		requireSubstrings(f.T, reply, `"unverified":`+stores, days)
	}
}

// startSteadyChain starts N1 and N2, which sell milk for 200.00 at 09:00 and at 15:00 from January 1 to 8. The
// aggregators' time is now.
func startSteadyChain(t *testing.T, now time.Time) *localcluster.Cluster {
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "Europe/Paris"},
		chainfile.FileStore{ID: "N2", Name: "Oak Street", Region: "north", TimeZone: "Europe/Paris"})
	cluster := clustertest.Start(t,
		localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now})
	for day := 1; day <= 8; day++ {
		for _, gateway := range cluster.Gateways {
			recordSteadyDay(t, gateway, day)
		}
	}
	return cluster
}

// buildSteadySales takes a local hour of Paris.
func buildSteadySales(day, hour int) []client.Transaction {
	return buildSales(getInstant(day, hour-1, 0), 20, "milk", 1000)
}

func recordSteadyDay(t *testing.T, gateway *localcluster.Gateway, day int) {
	recordHour(t, gateway, buildSteadySales(day, 9))
	recordHour(t, gateway, buildSteadySales(day, 15))
}

func TestDashboardNamesTheStoreThatOnlyTheEarlierTotalLacks(t *testing.T) {
	t.Parallel()
	p, now := openPage(t), getInstant(11, 12, 0)
	cluster := startSteadyChain(t, now)
	recordSteadyDay(t, cluster.Gateways[0], 9)
	recordHour(t, cluster.Gateways[1], buildSteadySales(9, 9)[:3]) // Too few shoppers to release.
	for _, gateway := range cluster.Gateways {
		recordSteadyDay(t, gateway, 10)
		releaseThrough(t, gateway, now)
	}
	p.signIn(cluster)
	p.openPage("from=2027-01-09")
	p.waitForText("#coverage", "Complete")
	p.waitForDetails("#total-sales", "Sales 400.00 Part in both periods This period 400.00 A week earlier 400.00")
	p.waitForText("#comparison-note", "Both periods leave out days of Oak Street.")
	requireSubstrings(t, p.downloadCSV("location"), "The comparison with 7 days earlier leaves out days of Oak Street")
}

func TestHeatMapExportBoundsNoHourOfAStoppedStore(t *testing.T) {
	t.Parallel()
	p, now := openPage(t), getInstant(10, 12, 0)
	cluster := startSteadyChain(t, now)
	recordSteadyDay(t, cluster.Gateways[0], 9)
	releaseThrough(t, cluster.Gateways[0], now)
	for hour := 7; hour <= 10; hour++ { // These hours pool into a day cell.
		recordHour(t, cluster.Gateways[1], buildSteadySales(9, hour)[:6])
	}
	recordHour(t, cluster.Gateways[1], buildSteadySales(9, 11))
	recordHour(t, cluster.Gateways[1], buildSteadySales(9, 12))
	releaseThrough(t, cluster.Gateways[1], getInstant(9, 13, 20))
	cluster.Gateways[1].Kill()
	p.signIn(cluster)
	p.openPage("from=2027-01-09")
	p.waitForHeatCell("N2", 15, "missing")
	const note = "Nothing received since 2027-01-09 14:00 store time"
	requireSubstrings(t, p.downloadCSV("heat"), "\nOak Street,N2,15,,,,partial,Not received; "+note,
		"\nOak Street,N2,13,,,,partial,Folded or zero; "+note, "\nN1,N1,15,200.00,200.00,200.00,partial,All received",
		"\nN1,N1,3,0.00,,,partial,All received")
}

// N1 sells 200.00 on January 1 and 2. It refunds 120.00 of the 1st on the 2nd, and withholds a return of the 2nd.
func TestDashboardNamesPendingReturns(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	now := getInstant(3, 12, 0)
	cluster := clustertest.Start(t,
		localcluster.Options{Chain: file, AggregatorCount: 1, ManualClock: getInstant(1, 0, 0), AggregatorClock: now})
	gateway := cluster.Gateways[0]
	buildDaySales := func(day int) []client.Transaction { return buildSales(getInstant(day, 9, 0), 20, "milk", 1000) }
	recordHour(t, gateway, buildDaySales(1))
	recordHour(t, gateway, append(buildDaySales(2), buildMilkReturns(buildDaySales(1)[:12], getInstant(2, 9, 0))...))
	recordHour(t, gateway, append(buildDaySales(3), buildMilkReturns(buildDaySales(2)[:1], getInstant(3, 9, 0))...))
	recordHour(t, gateway, buildSales(getInstant(3, 10, 0), 20, "milk", 1000))
	releaseThrough(t, gateway, now)

	p.signIn(cluster)
	p.openPage("from=2027-01-02&compare=none&measure=returns")
	for _, selector := range []string{
		"#total-returns", "#location tbody", "#location tfoot", "#product tbody", ".chart-notice", "#heat [data-id=N1]",
	} {
		p.waitForText(selector, "Not released yet")
	}
	p.waitForHeatCell("N1", 9, "unreleased")
	const note = "complete,All received; A selected store has returns that it has not sent yet"
	requireSubstrings(t, p.downloadCSV("location"), "North,north,,,10.00,,"+note)

	p.openPage("from=2027-01-02&compare=none&series=table&grain=day")
	p.waitForText("#coverage", "Returns of any sale date may be unsent in 1 store.")
	for _, selector := range []string{"#location tbody", "#location tfoot", "#series tbody", "#series tfoot"} {
		p.waitForText(selector+" [data-column=return_rate]", "Not released yet")
	}
	requireSubstrings(t, p.downloadCSV("series"), "2027-01-02,200.00,100.00,10.00,,"+note)
	p.openPage("from=2027-01-02")
	p.waitForText("#total-returns", "Not released yet By return date 120.00")

	for _, basis := range []string{"sale_date", "return_date"} {
		p.openPage("range=today&compare=none&location_level=store&refund_basis=" + basis)
		p.waitForText("#total-returns", "Returns so far Not released yet")
		p.waitForText("#total-return_rate", "Not released yet")
		p.waitForText(selectRow("location", "N1")+" [data-column=return_rate]", "Not released yet")
		requireSubstrings(t, p.downloadCSV("location"), ",10.00,,partial,", "returns that it has not sent yet")
		p.click("#total-returns")
		p.waitForText("#location", "N1 Not released yet", "Total Not released yet")
	}
}
