package analyst_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// TestDashboard runs every check on the chain of startReportChain, whose comment explains the figures.
func TestDashboard(t *testing.T) {
	t.Parallel()
	tab := openPage(t)
	tab.signIn(startReportChain(t))
	tab.runChecks(t, []namedCheck{
		{"weekly report", checkWeeklyReport},
		{"fiscal grains", checkFiscalGrains},
		{"closure", checkClosure},
		{"refund basis", checkRefundBasis},
		{"lift", checkLift},
		{"lift export", checkLiftExport},
		{"comparison labels", checkComparisonLabels},
		{"folded figures", checkFoldedFigures},
		{"start of recording", checkStartOfRecording},
		{"sign-in", checkSignIn},
		{"drill-down", checkDrillDown},
		{"filter menu", checkFilterMenu},
		{"search", checkSearch},
		{"sorting", checkSorting},
		{"date inputs", checkDateInputs},
		{"keyboard", checkKeyboard},
		{"history entries", checkHistoryEntries},
		{"double clicks", checkDoubleClicks},
		{"captured keys", checkCapturedKeys},
		{"focus after removal", checkFocusAfterRemoval},
		{"released URLs", checkReleasedURLs},
		{"invalid URLs", checkInvalidURLs},
		{"export", checkExport},
		{"one conditional batch", checkOneConditionalBatch},
		{"phone", checkPhone},
		{"focused heading", checkFocusedHeadingOnPhone},
		{"laptop width", checkLaptopWidth},
		{"rank numbers", checkRankNumbers},
		{"shares", checkShares},
		{"counted ranges", checkCountedRanges},
		{"whole weeks", checkWholeWeeks},
		{"folded share", checkFoldedShare},
		{"wide figures", checkWideFigures},
		{"columns on a phone", checkColumnsOnPhone},
		{"list menu in landscape", checkListMenuInLandscape},
		{"focus in help", checkFocusInHelp},
		{"failed export", checkFailedExport},
		{"unreachable servers", checkUnreachableServers},
		{"oversized token", checkOversizedToken},
	})
}

// selectRow returns the selector of a member's row in a leaderboard.
func selectRow(panel, id string) string { return fmt.Sprintf("#%s tr:has([data-id=%s])", panel, id) }

// waitForHeatCell waits until a cell of the heat map has the CSS class expected.
func (p *page) waitForHeatCell(store string, hour int, expected string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf(`document.querySelectorAll('#heat [data-id=%s] td')[%d]?.className`, store, hour), expected)
}

func checkWeeklyReport(p *page) {
	p.openPage("")
	p.selectOption("range", "last_week")
	p.waitForText("#coverage", "Complete", "4 stores")
	p.waitForText("#range-text", "FY2023-W53 Sun 28 Jan to Sat 3 Feb 2024")
	p.selectOption("compare", "both")
	p.waitForDetails("#total-sales", "Sales 13,502.72",
		"A week earlier 12,544.00 Like for like +15.9% Total change +7.6%",
		"A year earlier 10,035.20 Like for like +44.9% Total change +34.6%")
	p.waitForText("#comparison-note", "Sun 21 Jan to Sat 27 Jan 2024", "Sun 29 Jan to Sat 4 Feb 2023")
	p.waitForText("#total-footfall", "3,328")
	p.waitForDetails("#total-basket", "4.06 A week earlier 3.50")
	p.waitForText("#total-return_rate", "0.29%")
	p.waitForText(selectRow("location", "south"), "3,449.60 25.5% 3.85 1.15% +10.0% +10.0% +314 +37.5% +37.5% +941")
	p.click(`#location [value="attribute.format"]`)
	p.waitForText("#location", "Sales by format", "express 7,589.12", "large 5,913.60")
}

func checkComparisonLabels(p *page) {
	p.openPage("from=2024-01-21&to=2024-02-03")
	p.waitForText("#comparison-note", "A week earlier: Sun 14 Jan to Sat 27 Jan 2024", "The periods overlap")
	p.selectOption("compare", "previous")
	p.waitForText("#comparison-note", "2 weeks earlier: Sun 7 Jan to Sat 20 Jan 2024")
	p.waitForText("#location", "Change from 2 weeks earlier")

	// Only the second of these weeks was recorded a year earlier.
	p.openPage("from=2024-01-21&to=2024-02-03&compare=364&store=N2")
	p.waitForDetails("#total-sales",
		"6,092.80 Part in both periods This period 2,956.80 A year earlier 2,508.80", "Total change +17.9%")
	p.click("#comparison-note summary")
	p.waitForText("#comparison-note", "Only the part in both periods is compared")
}

func checkFiscalGrains(p *page) {
	p.openPage("from=2024-01-21&to=2024-02-03&series=table")
	for grain, expected := range map[string]string{
		"day_of_week":    "Thursdays (2) 2,876.16",
		"week":           "Sun 28 Jan to Sat 3 Feb 2024 13,502.72",
		"month":          "Thu 1 Feb to Sat 3 Feb 2024 5,223.68",
		"fiscal_week":    "FY2023-W53: Sun 28 Jan to Sat 3 Feb 2024 13,502.72",
		"fiscal_period":  "FY2023-P12: Sun 21 Jan to Sat 3 Feb 2024 26,046.72",
		"fiscal_quarter": "FY2023-Q4: Sun 21 Jan to Sat 3 Feb 2024 26,046.72",
		"fiscal_year":    "FY2023: Sun 21 Jan to Sat 3 Feb 2024 26,046.72",
	} {
		p.selectOption("grain", grain)
		p.waitForText("#series tbody", expected)
	}
	p.openPage("from=2023-01-29&to=2023-02-04&series=table&grain=fiscal_week")
	p.waitForText("#series tbody", "FY2023-W01: Sun 29 Jan to Sat 4 Feb 2023 10,035.20")

	// A step from a whole period of 5 weeks gives the next whole period, of 4.
	p.openPage("from=2023-12-31&to=2024-02-03")
	p.click(`[aria-label="Next period"]`)
	p.waitForText("#range-text", "FY2024-P01 Sun 4 Feb to Sat 2 Mar 2024")
}

func checkClosure(p *page) {
	p.openPage("from=2024-02-01&region=north&location_level=store")
	p.waitForText("#coverage", "Complete")
	p.waitForText("#total-sales", "591.36 +32.0% like for like from a week earlier -56.0% in total from a week earlier")
	p.waitForDetails("#total-sales", "591.36 A week earlier 1,344.00 Like for like +32.0% Total change -56.0%")
	p.waitForText(selectRow("location", "N2"), "Oak Street Closed", "-100.0% -448")
}

func checkRefundBasis(p *page) {
	p.openPage("from=2024-01-30")
	p.waitForText("#total-returns", "Returns 39.60")
	p.selectOption("refund_basis", "return_date")
	p.waitForText("#total-returns", "Returns 0.00")
	p.openPage("from=2024-02-02&refund_basis=return_date")
	p.waitForText("#total-returns", "Returns 39.60")
	for _, measure := range []string{"returns", "return_rate"} {
		p.openPage("from=2024-02-02&refund_basis=return_date&measure=" + measure)
		p.waitForText("#series", "Returns by return date have no hour")
		p.waitForText("#heat", "Returns by return date have no hour")
		p.waitForText("#product", "Returns by return date have no category")
	}

	// Refunds by return date have no category, so the net sales of milk can be lower than its own cells say.
	p.openPage("from=2024-02-02&refund_basis=return_date&store=S1&category=milk")
	p.waitForText("#total-net", "≈ 264.00 204.60 to 283.80")
	p.openPage("from=2024-02-02&refund_basis=return_date&store=S1&category=milk&category=skyr") // Skyr is folded.
	p.waitForText("#total-net", "≈ 264.00 191.40 to 323.40")

	p.openPage(reportWeek + "&category=milk")
	p.click("#comparison-note summary")
	p.waitForText("#comparison-note", "These products' returns are still arriving")
}

func checkLift(p *page) {
	p.openPage(reportWeek)
	p.selectOption("control", "control")
	p.waitForText("#lift", "shares 2 stores with the control")
	p.click("#location-path .menu button")
	p.click("[name=store_group][value=promotion]")
	p.waitForText("#lift [data-id=sales]", "Sales 4,139.52 +32.0% 6,406.40 +10.0% +20.0%")

	// A region narrows both sides, unless it is the test itself.
	p.openPage(reportWeek + "&store_group=promotion&control=control&region=north")
	p.waitForText("#lift", "Lift over Control: North", "Control, 1 store Control · North", "+32.0% 2,956.80 +10.0%")
	p.openPage(reportWeek + "&store_group=promotion&control=control&attribute.format=express")
	p.waitForText("#lift", "+32.0% 3,449.60 +10.0%")
	p.openPage(reportWeek + "&region=south&control=promotion")
	p.waitForText("#lift", "Lift over Promotion Sun 28", "Test, 1 store <b>South</b>", "+10.0% 4,139.52 +32.0%")
	p.openPage(reportWeek + "&store=S1&region=south&control=promotion")
	p.waitForText("#lift", "No store of the control group matches")
	p.openPage(reportWeek + "&store_group=promotion&control=control&compare=both")
	p.waitForText("#lift", `For the lift from a year earlier, choose "Compare with a year earlier"`)
}

func checkFoldedFigures(p *page) {
	// Skyr is known for each week, and for no day.
	p.openPage(reportWeek + "&category=skyr&store=S1")
	p.waitForDetails("#total-sales", "Sales 30.80 A week earlier 28.00 Like for like +10.0%")
	p.openPage("from=2024-01-28&to=2024-01-31&category=skyr&location_level=store&bounds=shown")
	p.waitForText("#total-sales .total-value", "Folded or zero -221.76 to 665.28")
	p.waitForText("#coverage", "Complete", "Folded sales may also belong")
	p.waitForText(selectRow("location", "S1"), "Mill Park Folded or zero -52.80 to 158.40")
	p.openPage(reportWeek + "&category=bread")
	p.waitForDetails("#total-sales", "Sales 4,822.40 A week earlier")

	// Kefir is known for each day, and for no hour.
	p.openPage("from=2024-01-30&category=kefir")
	p.waitForHeatCell("S1", 10, "folded")
	p.waitForText("#heat [data-id=S1] .hourless", "26.4")
	p.waitForText("#series", "110.88 has no hour")
	p.runActions(chromedp.Focus(chromedp.CSS(".chart")), chromedp.KeyEvent(kb.Home+strings.Repeat(kb.ArrowRight, 10)))
	p.waitForText(".tooltip", "Tue 30 Jan 2024, 10:00 Folded")
	p.waitForValue(`/100\.0%/.test(document.querySelector('.tooltip').innerText)`, "false")
}

func checkShares(p *page) {
	// The bounds of kefir's hourly figures would give shares of over 100%.
	p.openPage("from=2024-01-30&category=skyr&category=kefir&location_level=store&bounds=shown")
	p.waitForAll("#location tbody [data-column=share]", `!/\d{3}\.\d%|-\d/.test(e.innerText)`)

	// Among thousands of stores, most shares round to the same basis points.
	p.openPage(reportWeek + "&location_level=store&location_sort=share")
	p.waitForValue(listedStores, "[N2,N3,S1,N1]")
	p.click("#location .export-menu button")
	p.click("#location .export-menu summary")
	p.waitForValue("decodeURIComponent(document.querySelector('#location textarea').value) + '&'", "order_by=sales_cents&")
}

func checkStartOfRecording(p *page) {
	p.openPage("from=2022-06-01&to=2022-06-02")
	p.waitForText("#coverage", "Partial", "No data before Sat 28 Jan 2023")
	p.waitForText("#total-sales", "Sales No data")
	p.waitForText("#location", "North No data")
	p.openPage("from=2023-02-04")
	p.waitForDetails("#total-sales", "1,433.60 A week earlier not compared")
}
