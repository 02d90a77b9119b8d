package analyst_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/chromedp/chromedp"
)

func TestStoreListsFollowOwnersAndScopes(t *testing.T) {
	t.Parallel()
	f := accessFixture{t, startChain(t)}
	ann, sam := f.runCommand(0, "cluster add-token ann"), f.runCommand(0, "cluster add-token sam --store N2")
	const (
		id       = "list:0123456789abcdef"
		list     = `{"id":"` + id + `","name":"Pilot","stores":["N2","N1"]}`
		export   = "GET /v1/export?from=2027-01-08&store_group=" + id
		listing  = "GET /v1/store-lists?id=" + id
		deletion = `{"id":"` + id + `"}`
	)
	checkReply := func(token, target, body string, status int, expected string) {
		t.Helper()
		reply, _ := f.sendRequest(token, target, body, status)
		requireSubstrings(t, reply, expected)
	}
	f.Aggregators[2].Kill()
	checkReply(ann, "POST /v1/store-lists", list, 200, "")
	checkReply(ann, "POST /v1/store-lists", list, 200, "")
	// The remaining requests go to the aggregator that missed the list, while the one that received it is down.
	requireNoError(t, f.Aggregators[2].Restart(t.Context()))
	f.Aggregators[0].Kill()
	f.Aggregators[0], f.Aggregators[2] = f.Aggregators[2], f.Aggregators[0]
	requireNoError(t, f.Aggregators[0].WaitUntilReady(t.Context()))

	checkReply(f.AnalystToken, export, "", 200, "985.60")
	checkReply(ann, export+"&store=N2,S1", "", 200, "492.80")
	checkReply(ann, "GET /v1/store-lists", "", 200, `"stores":["N1","N2"],"is_shared":false,"owner":"ann","is_own":true`)
	checkReply(f.AnalystToken, "GET /v1/store-lists", "", 200, `"lists":[]`)
	checkReply(f.AnalystToken, listing, "", 200, `"is_own":false`)
	checkReply(f.AnalystToken, "POST /v1/store-lists", list, 409, "another list")
	checkReply(f.AnalystToken, "POST /v1/store-lists/delete", deletion, 403, "only its owner")
	checkReply(sam, listing, "", 200, `"lists":[]`)
	checkReply(sam, export, "", 400, "outside the token's stores")
	checkReply(sam, "POST /v1/store-lists", list, 400, "not the id of one of the token's stores")
	checkReply(ann, "POST /v1/store-lists/delete", deletion, 200, "")
	checkReply(ann, listing, "", 200, `"lists":[],"unknown_ids":[]`)
	checkReply(ann, export, "", 400, "deleted")
}

func TestDashboardSavesUsesAndRestoresStoreLists(t *testing.T) {
	t.Parallel()
	p, f := openPage(t), accessFixture{t, startReportChain(t)}
	p.signIn(f.Cluster)
	p.openPage(reportWeek + "&store=N1")
	p.click(".list-menu > button")
	for name, storeIDs := range map[string]string{"<b>Pilot</b>": "", "Rest": " N2\nS1, "} {
		p.waitForElement("[name=list_name]")
		p.runActions(chromedp.SetValue(chromedp.CSS("[name=list_name]"), name))
		p.waitForValue(fmt.Sprintf("document.querySelector('[name=list_stores]').value = %q", storeIDs), "")
		p.click(".list-menu form button")
		p.waitForText(".list-menu .scroll", name)
	}
	p.openPage(reportWeek)
	p.click("#location-path .menu > button")
	p.click("input[name=store_group][value^=list]")
	controlID, err := chromedp.Run(p.ctx, chromedp.Evaluate[string](
		"document.querySelector('select[name=control] :last-child').value"))
	requireNoError(t, err)
	p.click("#location-path .menu > button")
	p.selectOption("control", controlID)
	p.waitForText("#lift", "Lift over Rest", "<b>Pilot</b>", "+20.0%")
	requireSubstrings(t, p.downloadCSV("lift"), "Mill Park")

	for _, aggregator := range f.Aggregators {
		aggregator.Kill()
		requireNoError(t, os.RemoveAll(filepath.Join(aggregator.DataDirectory, "user-data")))
	}
	for _, aggregator := range f.Aggregators {
		requireNoError(t, aggregator.Start())
	}
	requireNoError(t, f.Aggregators[0].WaitUntilReady(t.Context()))
	p.runActions(chromedp.Reload())
	p.click("#restore-lists")
	p.waitForText("#lift", "Lift over Rest", "+20.0%")

	p.waitForValue(fmt.Sprintf("location.hash = 'token=%s'", f.runCommand(0, "cluster add-token bob")), "")
	p.waitForText("#lift", "Lift over Rest (shared)", "+20.0%")
}
