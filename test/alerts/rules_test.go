package alerts_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/xuri/excelize/v2"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/aggregator/alert/notify/notifytest"
)

var byStore = []string{client.DimensionStore}

func TestThresholdJudgesOnlyWhatHasArrived(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	level := f.runCommand("alerts", "add", "threshold", "Low sales", "--range", "yesterday", "--group-by", "store",
		"--column", "sales_cents", "--below", "10000", "--email", recipient, "--webhook", webhookID)
	total := f.saveRule(f.analyst, client.Rule{
		Name: "Low total", Kind: client.RuleThreshold, Query: client.Query{Range: "yesterday"},
		Column: "sales_cents", Below: new(int64(30000)),
	})
	change := f.saveRule(f.analyst, client.Rule{
		Name: "Fall", Kind: client.RuleThreshold, Query: client.Query{Range: "yesterday", CompareDays: 1},
		Column: "sales_cents_change_bp", Below: new(int64(-1000)),
	})
	category := f.saveRule(f.analyst, client.Rule{
		Name: "Slow categories", Kind: client.RuleThreshold, Column: "sales_cents", Below: new(int64(40000)),
		Query: client.Query{Range: "yesterday", GroupBy: []string{client.DimensionCategory}},
	})
	f.requireSubstrings(f.requireFindings(f.analyst, category, "Milk: 360.00"), "Folded sales may also belong")
	f.closeDay(2, usualShoppers, 12, 0)
	f.waitForRound()
	history := f.requireFindings(f.analyst, level, "Oak Street (N2): 72.00")
	f.requireSubstrings(history[0], "Sales is below 100.00, 2027-01-02", "that have not arrived: 1 of 3")
	f.requireFindings(f.analyst, total)
	f.requireFindings(f.analyst, change, "Total: -20.00")

	emails, requests := f.mail.ListMessages(), f.webhook.ListMessages()
	f.requireSubstrings(emails, "["+recipient+"]", "Low sales: Sales is below 100.00", "- Oak Street (N2): 72.00\n",
		"<"+history[0].ID+"@example.com>")
	if len(requests) == 0 || requests[0].ID != history[0].ID || *requests[0].Findings[0].Value != 7200 {
		t.Errorf("the webhook got %+v, expected %+v", requests, history[0])
	}

	// The late store is judged on the next day too, and no row is reported twice.
	f.closeDay(3, usualShoppers, usualShoppers, 0)
	f.waitForRound()
	f.closeStoreDay(f.Gateways[2], 2, 11)
	f.waitForRound()
	f.requireFindings(f.analyst, level, "Oak Street (N2): 72.00", "Mill Park (S1): 66.00")
	f.requireFindings(f.analyst, total, "Total: 258.00")
	f.requireSubstrings(f.runCommand("alerts", "history", "--rule", level), "To "+recipient+": sent", "Mill Park")
	f.requireSubstrings(f.runCommand("alerts", "list"), level, "active", `"Low total"`)
	f.runCommand("alerts", "delete", level)
	if listing := f.runCommand("alerts", "list", "--json"); strings.Contains(listing, level) {
		t.Errorf("the rules are %s, expected none with the id %s", listing, level)
	}
}

func TestDarkStoreIsReportedOnceForEachOutage(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	// The clock moves before the stores, which would otherwise have a wrong one. So each is a day late for a moment.
	rule := client.Rule{Name: "Dark", Kind: client.RuleDark, DarkHours: 30}
	oak, mill := f.addToken("oak", "--store", "N2"), f.addToken("mill", "--store", "S1")
	stores, oakID, millID := f.saveRule(f.analyst, rule), f.saveRule(oak, rule), f.saveRule(mill, rule)
	rule.Query.GroupBy = []string{client.DimensionRegion}
	regions := f.saveRule(f.analyst, rule)
	const outage = "Mill Park (S1): no data since 2027-01-0%d 00:00 local time"
	var outages []string
	for _, firstDay := range []int{2, 4} {
		for _, day := range []int{firstDay, firstDay + 1} {
			f.requireFindings(f.analyst, stores, outages...)
			f.setClock(getInstant(day+1, 0, 30))
			f.closeDay(day, usualShoppers, usualShoppers, 0)
			f.waitForRound()
		}
		outages = append(outages, fmt.Sprintf(outage, firstDay))
		f.closeStoreDay(f.Gateways[2], firstDay, usualShoppers)
		f.closeStoreDay(f.Gateways[2], firstDay+1, usualShoppers)
		f.waitForRound()
	}
	f.requireFindings(f.analyst, stores, outages...)
	f.requireFindings(mill, millID, outages...)
	f.requireFindings(f.analyst, regions, "South: 1 of 1 store", "South: 1 of 1 store")
	f.requireFindings(oak, oakID)

	// N2 is connected, and its tills send nothing.
	f.setClock(getInstant(6, 12, 0))
	_, err := f.Gateways[1].SetClock(t.Context(), getInstant(6, 12, 10))
	f.requireNoError(err)
	_, err = f.Gateways[1].Settle(t.Context())
	f.requireNoError(err)
	f.waitForRound()
	f.requireFindings(oak, oakID, "Oak Street (N2): no transactions in hours that usually have some")
}

// readWorkbook returns the text of all cells, and fails the test on a formula.
func (f *fixture) readWorkbook(workbook *client.Workbook) string {
	f.Helper()
	if workbook == nil {
		f.Fatal("the report has no workbook")
	}
	file, err := excelize.OpenReader(bytes.NewReader(workbook.Content))
	f.requireNoError(err)
	defer file.Close()
	var text strings.Builder
	for _, sheet := range file.GetSheetList() {
		rows, err := file.GetRows(sheet)
		f.requireNoError(err)
		for rowIndex, row := range rows {
			for columnIndex := range row {
				name, _ := excelize.CoordinatesToCellName(columnIndex+1, rowIndex+1)
				if formula, _ := file.GetCellFormula(sheet, name); formula != "" {
					f.Errorf("cell %s of sheet %s has the formula %q", name, sheet, formula)
				}
			}
		}
		fmt.Fprintln(&text, rows)
	}
	return text.String()
}

func TestReportWaitsForItsRangeOrItsDeadline(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	id := f.saveRule(f.analyst, client.Rule{
		Name: "Daily", Kind: client.RuleReport, Query: client.Query{Range: "yesterday", GroupBy: byStore}, DeadlineHours: 6,
		Emails: []string{recipient}, Webhooks: []string{webhookID},
	})
	f.requireFindings(f.analyst, id, "")
	f.closeDay(2, usualShoppers, usualShoppers, 0)
	f.waitForRound()
	f.requireFindings(f.analyst, id, "")
	f.setClock(getInstant(3, 6, 0))
	history := f.requireFindings(f.analyst, id, "", "")
	f.requireSubstrings(history, "Report for 2027-01-01, complete", "Report for 2027-01-02, partial")

	emails := slices.CompactFunc(f.mail.ListMessages(), func(a, b notifytest.Email) bool { return a.Subject == b.Subject })
	f.requireSubstrings(emails[0].Workbook.Name, "storesum_2027-01-01_2027-01-01_complete.xlsx")
	f.requireSubstrings(f.readWorkbook(emails[0].Workbook), formulaName, "Mill Park", "120.00", "36000")
	f.requireSubstrings(emails[1].Text, "Behind, with hours that have not arrived: 1 of 3 stores (S1).")
	f.requireSubstrings(f.readWorkbook(emails[1].Workbook), "24000", "Not received")
	f.requireSubstrings(f.readWorkbook(f.webhook.ListMessages()[0].Workbook), "36000")
}

func TestDeviationRuleFindsAFallBesideAnOfflineStore(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	const lastDay, shopperCount = 44, 150
	for day := 2; day < lastDay; day++ {
		for _, gateway := range f.Gateways {
			f.closeStoreDay(gateway, day, shopperCount)
		}
	}
	f.closeDay(lastDay, shopperCount, shopperCount*6/10, 0)
	id := f.saveRule(f.analyst, client.Rule{Name: "Falls", Kind: client.RuleDeviation})
	history := f.requireFindings(f.analyst, id, "Oak Street (N2): 180 baskets, 40% under the estimate of 300")
	f.requireSubstrings(history[0], "1 unusual fall in baskets, 2027-02-13", "shut: 1 of 3 stores")
}

func TestInvalidRulesAreRefused(t *testing.T) {
	t.Parallel()
	f := startChain(t)
	for expected, change := range map[string]func(*client.Rule){
		"control character":        func(r *client.Rule) { r.Name = "a\r\nBcc: eve@example.org" },
		"kind \"trend\"":           func(r *client.Rule) { r.Kind = "trend" },
		"not from and to":          func(r *client.Rule) { r.Query = client.Query{From: "2027-01-01", To: "2027-01-01"} },
		"is not a range":           func(r *client.Rule) { r.Query.Range = "fortnight" },
		"never complete":           func(r *client.Rule) { r.Query.Range = "today" },
		"either above or below":    func(r *client.Rule) { r.Above = r.Below },
		"margin":                   func(r *client.Rule) { r.Column = "margin" },
		"X9":                       func(r *client.Rule) { r.Query.Filter.Store = []string{"X9"} },
		"takes only query, column": func(r *client.Rule) { r.DarkHours = 3 },
		"takes only dark_hours":    func(r *client.Rule) { r.Kind = client.RuleDark },
		"notifications.smtp":       func(r *client.Rule) { r.Emails = []string{"vi@example.com.example.org"} },
		"not one email address":    func(r *client.Rule) { r.Emails = []string{"eve%example.org@example.com"} },
		"notifications.webhooks":   func(r *client.Rule) { r.Webhooks = []string{f.webhook.URL} },
		"destination \"\"":         func(r *client.Rule) { r.Webhooks = []string{""} },
		"by a store list":          func(r *client.Rule) { r.Query.Filter.Store = slices.Repeat([]string{"N1"}, 4000) },
		"aisle": func(r *client.Rule) {
			*r = client.Rule{Name: "a", Kind: client.RuleReport, Query: client.Query{Range: "today", GroupBy: []string{"aisle"}}}
		},
	} {
		rule := client.Rule{
			Name: "a", Kind: client.RuleThreshold, Query: client.Query{Range: "yesterday"},
			Column: "units", Below: new(int64(1)),
		}
		change(&rule)
		f.requireSubstrings(f.analyst.SaveRule(t.Context(), &rule), expected)
	}
	if list, err := f.analyst.ListRules(t.Context()); err != nil || len(list.Rules) > 0 {
		t.Errorf("the rules are %+v, error %v; expected none", list, err)
	}
}
