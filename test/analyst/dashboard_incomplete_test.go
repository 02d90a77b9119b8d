package analyst_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/tools/localcluster"
)

// TestDashboardWithIncompleteStores runs every check on the chain of startIncompleteChain.
func TestDashboardWithIncompleteStores(t *testing.T) {
	t.Parallel()
	tab := openPage(t)
	cluster := startIncompleteChain(t)
	tab.signIn(cluster)
	tab.runChecks(t, []namedCheck{
		{"exported rows without amounts", checkExportedAbsences},
		{"exported row statuses", checkExportedRowStatuses},
		{"exported times", func(p *page) { checkExportedTimes(accessFixture{p.t.(*testing.T), cluster}) }},
		{"lift API", func(p *page) { checkLiftAPI(accessFixture{p.t.(*testing.T), cluster}) }},
		{"steps to date", checkStepsToDate},
		{"phone", checkPhoneText},
		{"heat map pages", checkHeatMapPages},
		{"long leaderboard", checkLongLeaderboard},
		{"export of problems", checkExportOfProblems},
		{"days before today", checkDaysBeforeToday},
		{"store health", checkBehindStoreHealth},
		{"region token", func(p *page) { checkRegionToken(p, cluster) }},
		{"cleared gap", func(p *page) { checkClearedGap(p, cluster) }},
	})
}

// checkDaysBeforeToday uses a range whose closed days have a gap, and so no bounds.
func checkDaysBeforeToday(p *page) {
	p.openPage("from=2027-01-04&to=2027-01-07&compare=none&store=GAP&details=shown")
	p.waitForText("#closed-days", "Days before today, Mon 4 Jan to Wed 6 Jan 2027: sales ≈ 336.00. One of these days is")
}

func checkExportedAbsences(p *page) {
	p.openPage("from=2027-01-06&compare=none&location_level=store&category=bread")
	p.waitForText("#location", "NEW Behind Not received", "OFF Behind Not received")
	content := p.downloadCSV("location")
	requireSubstrings(p.t, content, ",partial,Closed,,complete,", ",partial,Not received; Nothing received,",
		",partial,Not received; Nothing received since 2027-01-06 00:00 store time,,partial,"+
			"Category: </script><i>Bread</i>")
	if strings.Contains(content, "olded or zero") {
		p.t.Errorf("a store without a row is called folded:\n%s", content)
	}

	// The ordinary stores have reported the morning of the 7th, and do not show whether a few shoppers came.
	p.openPage("from=2027-01-07&compare=none&location_level=store&category=bread")
	p.waitForText(selectRow("location", "S00"), "S00 Folded or zero")
	requireSubstrings(p.t, p.downloadCSV("location"), "\nS00,S00,,,")

	// They sold nothing before 09:00 on the 6th, which has closed.
	p.openPage("from=2027-01-06&compare=none")
	p.waitForHeatCell("S00", 3, "zero")
}

func checkExportOfProblems(p *page) {
	p.openPage("from=2027-01-06&compare=none&heat_order=coverage&coverage=open")
	p.waitForText("#store-table tbody", "S00 North Nothing overdue")
	p.waitForHeatCell("OFF", 9, "missing")
	if content := p.downloadCSV("heat"); strings.Contains(content, "\nS00,") || !strings.Contains(content, "\nOFF,") {
		p.t.Errorf("the export has other stores than those with problems:\n%s", content)
	}
}

func checkExportedRowStatuses(p *page) {
	for level, member := range map[string]string{"region": "<b>South</b>", "attribute.format": "express"} {
		p.openPage("from=2027-01-04&to=2027-01-07&compare=none&location_level=" + level)
		p.waitForText("#location", member+" 4 incomplete")
		requireSubstrings(p.t, p.downloadCSV("location"),
			",partial,20 stores with a day still open; Range not ended; Returns unknown or zero,partial,",
			"3.50,,partial,", ",partial,4 stores incomplete;")
	}
	p.openPage("from=2027-01-04&to=2027-01-07&compare=none&grain=day&store=GAP&store=OPEN")
	var rows []string
	for line := range strings.Lines(p.downloadCSV("series")) {
		rows = append(rows, strings.Split(line, `,"Store`)[0])
	}
	requireSubstrings(p.t, strings.Join(rows, "\n"), `
2027-01-04,224.00,partial,All received,complete
2027-01-05,224.00,partial,1 store incomplete,partial
2027-01-06,224.00,partial,All received,complete
2027-01-07,`, "partial,2 stores with a day still open; Range not ended,partial")

	p.openPage(incompleteRange + "&heat_day=2027-01-05")
	requireSubstrings(p.t, p.downloadCSV("heat"), "\nS00,S00,9,112.00,112.00,112.00,partial,All received,,complete,",
		"\nGAP,GAP,9,112.00,,,partial,Gap from 2027-01-05 to 2027-01-05 (rejected transactions),,partial,")
}

func checkHeatMapPages(p *page) {
	p.openPage(incompleteRange + "&heat_day=2027-01-06")
	p.waitForText("#heat", "Partial", "Page 1 of 2")
	p.click(`[aria-label="Next stores"]`)
	p.waitForValue(`'[' + [...document.querySelectorAll('#heat [data-id]')].map((row) => row.dataset.id) + ']'`,
		"[S18,S19,OFF,STUCK,NEW]")
	p.waitForText("#heat [data-id=OFF]", "Behind Not received")
	p.waitForHeatCell("STUCK", 9, "missing")
	p.waitForText("#heat header", "Partial")
}

func checkBehindStoreHealth(p *page) {
	p.openPage("page=stores")
	p.waitForText("#store-health tbody tr", "STUCK <b>South</b> Behind It is connected")
	p.waitForText("#store-health", "Behind (1)")
	p.waitForText("[data-store=S00]", "Connected")
}

func checkRegionToken(p *page, cluster *localcluster.Cluster) {
	token := accessFixture{p.t.(*testing.T), cluster}.runCommand(0, "cluster add-token nora --region north")
	p.openPage(incompleteRange + "&compare=none#token=" + token)
	p.waitForText("#location-path", "Stores in North")
	for _, panel := range []string{"series", "location", "product", "heat"} {
		p.waitForText("#"+panel+" h2", ": North")
	}
	name, content := p.downloadFile("product")
	requireSubstrings(p.t, name, "sales-by-department-north_")
	requireSubstrings(p.t, content, ",complete,Region: North,")
	p.click("#stores-link")
	p.waitForText("#store-health h2", "Store health: North")
	p.openPage(incompleteRange + "&store_group=rejecting")
	p.waitForText("[role=alert]", "For your operator Remove all choices")
}

func checkExportedTimes(f accessFixture) {
	const complete, partial = "112.00,partial,All received,", "112.00,partial,1 store incomplete,"
	for parameters, expected := range map[string][]string{
		"group_by=hour":             {"04 09:00:00," + complete, "05 09:00:00," + partial, "06 09:00:00," + complete},
		"group_by=utc_hour":         {"04 09:00:00," + complete, "05 09:00:00," + partial, "06 09:00:00," + complete},
		"group_by=week,day_of_week": {"monday," + complete, "tuesday," + partial, "wednesday," + complete},
		// The 6th is compared with the gap.
		"group_by=day&compare_days=1": {"04," + complete, "05," + partial, "06," + partial},
	} {
		target := "GET /v1/export?store=GAP&columns=sales_cents&" + incompleteRange + "&" + parameters
		reply, _ := f.sendRequest(f.AnalystToken, target, "", http.StatusOK)
		requireSubstrings(f.T, reply, expected...)
	}
}

func checkClearedGap(p *page, cluster *localcluster.Cluster) {
	accessFixture{p.t.(*testing.T), cluster}.runCommand(0, "cluster clear-gaps GAP --from 2027-01-05 --to 2027-01-05")
	_, err := cluster.Gateways[ordinaryStoreCount].Settle(p.t.Context()) // GAP withholds the day until its next release.
	requireNoError(p.t, err)
	p.openPage(incompleteRange + "&compare=none&store=GAP&grain=day#token=" + cluster.AnalystToken)
	p.waitForText("#coverage:not(.warning)", "Complete", "1 store with days that the operator has accepted")
	requireSubstrings(p.t, p.downloadCSV("series"), "05,112.00,complete,All received; 1 store with a cleared gap,complete")
}
