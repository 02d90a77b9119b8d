package analyst_test

import (
	"fmt"
	"math"
	"net/http"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/xuri/excelize/v2"
)

func checkLiftExport(p *page) {
	p.openPage(reportWeek + "&store_group=promotion&control=control")
	name, content := p.downloadFile("lift")
	requireSubstrings(p.t, name, "storesum_lift-over-control_2024-01-28_2024-02-03_complete.csv")
	requireSubstrings(p.t, content, "Measure,Test,Test % change from 7 days earlier (like for like),Control,"+
		"Control % change from 7 days earlier (like for like),Lift (%),Lift (%): lower bound,Lift (%): upper bound,",
		"\nSales,4139.52,32.00,6406.40,10.00,20.00,20.00,20.00,complete,All received,,complete,Store group: Promotion,",
		"\nFootfall,896.00,0.00,1664.00,0.00,0.00,", "\nAverage basket,4.62,32.00,3.85,10.00,20.00,",
		"\nUnits,1456.00,0.00,2704.00,0.00,0.00,", "\nUnit price,2.84,32.00,2.37,10.00,20.00,")
	p.waitForText("#lift [data-id=units]", "Units 1,456 0.0% 2,704 0.0% 0.0%")
	p.waitForText("#lift [data-id=price]", "Unit price 2.84 +32.0% 2.37 +10.0% +20.0%")
	// Last week's returns are still arriving, so the page and the file give their lift, and neither side's change.
	p.waitForText("#lift [data-id=net]", "4,139.52 – 6,366.80 – +20.7%")
	requireSubstrings(p.t, content, "\nNet sales,4139.52,,6366.80,,20.75,")

	// The server selects the control stores as the page does. 1.1 / 1.32 is 0.8333.
	for search, expected := range map[string][2]string{
		"store_group=promotion&control=control&region=north":      {"2,956.80 +10.0% +20.0%", ",2956.80,10.00,20.00,"},
		"store=N1&control=control&attribute.format=express":       {"3,449.60 +10.0% +20.0%", ",3449.60,10.00,20.00,"},
		"region=south&control=promotion&attribute.format=express": {"4,139.52 +32.0% -16.7%", ",4139.52,32.00,-16.67,"},
	} {
		p.openPage(reportWeek + "&" + search)
		p.waitForText("#lift [data-id=sales]", expected[0])
		requireSubstrings(p.t, p.downloadCSV("lift"), expected[1])
	}
	p.openPage(reportWeek + "&store_group=promotion&control=control&category=kefir&bounds=shown")
	p.waitForValue(`document.querySelector("#lift [data-id=sales] .lift")?.innerText`, "+20.0%")
	requireSubstrings(p.t, p.downloadCSV("lift"), ",20.00,20.00,20.00,")
	p.openPage(reportWeek + "&store_group=promotion&control=control&category=milk&category=skyr&bounds=shown")
	low, high := computeMilkAndSkyrLiftBounds()
	p.waitForText("#lift [data-id=sales] .lift", fmt.Sprintf("≈ +20.0%% %+.1f%% to %+.1f%%", low, high))
	requireSubstrings(p.t, p.downloadCSV("lift"), fmt.Sprintf(",20.00,%.2f,%.2f,", low, high), "May lack folded amounts")
	p.click("#lift .export-menu button")
	p.waitForValue("document.querySelector('#lift textarea').value", "&control=control")
}

// computeMilkAndSkyrLiftBounds derives the bounds of the lift, in percent, from buildHourSales and
// docs/reference/queries.md. The weekly breakdown makes N1 and S1 exact. The comparison omits a day of N2, which
// therefore has daily bounds.
func computeMilkAndSkyrLiftBounds() (low, high float64) {
	const (
		testGrowth, controlGrowth = 1.32, 1.1
		// These are the sales of one store-day of the earlier week. Quark is folded with skyr, which is under the threshold.
		milkSales, quarkSales, skyrSales = 4 * 60.0, 4 * 5.0, 4 * 1.0
		knownSales, foldedSales          = 7*(milkSales+skyrSales) + 6*milkSales, 6 * (quarkSales + skyrSales)
		controlLow, controlHigh          = knownSales - foldedSales/2, knownSales + foldedSales + foldedSales/2
	)
	computeLift := func(growth float64) float64 {
		roundedGrowth := math.Round(growth*10_000) / 10_000 // The API reports a change in basis points.
		return 100 * (testGrowth/roundedGrowth - 1)
	}
	return computeLift(controlGrowth * controlHigh / controlLow), computeLift(controlGrowth * controlLow / controlHigh)
}

// checkLiftAPI runs on the chain of startIncompleteChain, whose store group has the store GAP.
func checkLiftAPI(f accessFixture) {
	const target = "GET /v1/export?from=2027-01-06&compare_days=1&control=rejecting&"
	content, header := f.sendRequest(f.AnalystToken, target+"region=north", "", http.StatusOK)
	requireSubstrings(f.T, header.Get("Content-Disposition"), "storesum_lift_2027-01-06_2027-01-06_partial.csv")
	requireSubstrings(f.T, content, "\nSales,2240.00,0.00,112.00,,,,,partial,All received,,complete,Region: North,")

	content, _ = f.sendRequest(f.AnalystToken, target+"region=north&format=xlsx", "", http.StatusOK)
	requireSubstrings(f.T, readXLSXMetadata(f.T, content), "status,,partial\n", "\nversion,S00,", "\ncontrol_version,GAP,")
	content, _ = f.sendRequest(f.AnalystToken, target+"region=north&format=parquet", "", http.StatusOK)
	file, err := parquet.OpenFile(strings.NewReader(content), int64(len(content)))
	requireNoError(f.T, err)
	summary, _ := file.Lookup("storesum.control_summary")
	requireSubstrings(f.T, summary, `"GAP"`)

	for parameters, expected := range map[string]string{
		"region=south":                   "is in both the test and the control",
		"store=S00&region=north":         "no control store matches",
		"region=north&group_by=store":    "remove group_by",
		"region=north&control=rejecting": "control is given 2 times",
	} {
		content, _ := f.sendRequest(f.AnalystToken, target+parameters, "", http.StatusBadRequest)
		requireSubstrings(f.T, content, expected)
	}
	content, _ = f.sendRequest(f.AnalystToken, "GET /v1/export?range=today&control=rejecting", "", http.StatusBadRequest)
	requireSubstrings(f.T, content, "control needs compare_days")
}

func readXLSXMetadata(t *testing.T, content string) (text string) {
	workbook, err := excelize.OpenReader(strings.NewReader(content))
	requireNoError(t, err)
	rows, err := workbook.GetRows("Metadata")
	requireNoError(t, err)
	for _, row := range rows {
		text += strings.Join(row, ",") + "\n"
	}
	return text
}
