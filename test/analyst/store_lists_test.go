package analyst_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster"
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

func TestBackupRestoresStoreLists(t *testing.T) {
	t.Parallel()
	f, backupDirectory := accessFixture{t, startChain(t)}, t.TempDir()
	formatID := func(name string) string { return "list:0123456789abcdef-" + name }
	saveList := func(name string) {
		body := fmt.Sprintf(`{"id":%q,"name":%q,"stores":["N2"]}`, formatID(name), name)
		f.sendRequest(f.AnalystToken, "POST /v1/store-lists", body, 200)
	}
	stopAggregators := func(editDisk func(*localcluster.Aggregator)) {
		for _, aggregator := range f.Aggregators {
			aggregator.Kill()
			editDisk(aggregator)
		}
	}
	startAggregators := func() {
		requireNoError(t, f.StartAggregators(t.Context()))
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		for _, address := range f.ListHTTPAddresses() { // /readyz covers only the shards.
			endpoint := client.NewAggregator(address, f.AnalystToken)
			defer endpoint.Close()
			requireNoError(t, localcluster.WaitUntil(ctx, func() error {
				return endpoint.Call(ctx, "GET", "/v1/store-lists", nil, nil)
			}))
		}
	}
	backup := "backup --chain-dir . --to " + backupDirectory
	saveList("lost")
	f.runCommand(0, backup)

	// The next backup keeps the list that every aggregator has lost, and needs only two of them.
	stopAggregators(func(aggregator *localcluster.Aggregator) {
		requireNoError(t, os.RemoveAll(filepath.Join(aggregator.DataDirectory, "user-data")))
	})
	startAggregators()
	saveList("deleted")
	f.runCommand(0, backup)
	f.Aggregators[2].Kill()
	f.sendRequest(f.AnalystToken, "POST /v1/store-lists/delete", `{"id":"`+formatID("deleted")+`"}`, 200)
	saveList("newest")
	f.runCommand(0, backup)

	formatRestore := func(aggregator *localcluster.Aggregator, dataDirectory string) string {
		return fmt.Sprintf("restore --from %s --catalog catalog.json --bundle %s --data-dir %s",
			backupDirectory, aggregator.BundleDirectory, dataDirectory)
	}
	stopAggregators(func(aggregator *localcluster.Aggregator) { requireNoError(t, aggregator.Wipe()) })
	for _, aggregator := range f.Aggregators {
		f.runCommand(0, formatRestore(aggregator, aggregator.DataDirectory))
	}
	startAggregators()
	reply, _ := f.sendRequest(f.AnalystToken, "GET /v1/store-lists?id="+formatID("deleted"), "", 200)
	requireSubstrings(t, reply, `"name":"lost","stores":["N2"]`, `"name":"newest","stores":["N2"]`, `"unknown_ids":[]`)
	if strings.Contains(reply, "deleted") {
		t.Errorf("the restored lists include a deleted one: %s", reply)
	}

	paths, err := filepath.Glob(filepath.Join(backupDirectory, "000003-*", "user-data"))
	requireNoError(t, err)
	requireNoError(t, os.Truncate(paths[0], 0))
	requireSubstrings(t, f.runCommand(1, formatRestore(f.Aggregators[0], t.TempDir())), "user-data is damaged")
}

func checkListInput(p *page) {
	p.openPage("range=today")
	p.click(".list-menu > button")
	fillForm := func(name, storeText string) {
		p.waitForElement("[name=list_name]")
		p.runScript(fmt.Sprintf(`{
			const form = document.querySelector('.list-menu form');
			[form.list_name.value, form.list_stores.value] = [%q, %q];
		}`, name, storeText))
	}
	for _, c := range []struct{ name, storeText, expected string }{
		{"  ", "N1", "Not saved: enter a name."},
		{"Column", ", ;", "Not saved: the list has no store id."},
		{"Column", "N1 X1\nX2", "Not saved: you have no store with the id X1, X2."},
	} {
		fillForm(c.name, c.storeText)
		p.click(".list-menu form button")
		p.waitForText(".list-menu [role=status]", c.expected)
	}
	fillForm("Column", "Store ID\r\nN1\r\nN2\r\n")
	p.click(".brand")
	p.waitForCount(".list-menu form", 0)
	p.click(".list-menu > button")
	p.click(".list-menu form button")
	p.waitForText(".list-menu .scroll", "Column: 2 stores")
}

func checkUnknownList(p *page) {
	for parameter, selector := range map[string]string{
		"control": "[name=control] :checked", "store_group": "#location-path",
	} {
		p.openPage("range=today&" + parameter + "=list:0123456789abcdef")
		p.waitForText("main [role=alert]", "The chosen store list has been deleted")
		p.waitForText(selector, "Unknown list")
	}
}
