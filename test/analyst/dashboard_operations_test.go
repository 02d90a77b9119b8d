package analyst_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
	"go.yaml.in/yaml/v3"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// shortenRefreshIntervals makes later documents refresh the batch, the store list and the catalog every 300 ms.
func (p *page) shortenRefreshIntervals() {
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: `
		const originalSetTimeout = setTimeout;
		window.setTimeout = (callback, delayMs, ...values) =>
			originalSetTimeout(callback, callback.name === 'loadWhenVisible' ? 300 : delayMs, ...values);`}
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script)
	requireNoError(p.t, err)
}

// startTwoStores starts N1 and N2 in north, which sell 112.00 on January 4. The time is 07:00 on the 5th.
func startTwoStores(t *testing.T) *localcluster.Cluster {
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "N2", Region: "north", TimeZone: "UTC"})
	now := getInstant(5, 7, 0)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(4, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for _, gateway := range cluster.Gateways {
		recordHour(t, gateway, buildHourSales(getInstant(4, 9, 0), 100))
		releaseThrough(t, gateway, now)
		verifyFirstDay(t, gateway, "2027-01-04", buildHourSales(getInstant(4, 9, 0), 100))
	}
	return cluster
}

// applyChain publishes the edits of cluster.Chain.
func applyChain(p *page, cluster *localcluster.Cluster) {
	content, err := yaml.Marshal(cluster.Chain)
	requireNoError(p.t, err)
	requireNoError(p.t, os.WriteFile(cluster.ChainPath, content, 0o600))
	accessFixture{p.t.(*testing.T), cluster}.runCommand(0, "cluster apply --chain "+cluster.ChainPath)
}

func TestDashboardFollowsOperations(t *testing.T) {
	t.Parallel()
	tab, cluster := openPage(t), startTwoStores(t)
	tab.shortenRefreshIntervals()
	tab.signIn(cluster)
	tab.runChecks(t, []namedCheck{
		{"discarded date", checkDiscardedDate},
		{"next fiscal year", checkNextFiscalYear},
		{"export without figures", checkExportWithoutFigures},
		{"focus below the sticky bar", checkFocusBelowStickyBar},
		{"blank token", checkBlankToken},
		{"moved category", func(p *page) { checkMovedCategory(p, cluster) }},
		{"renamed region", func(p *page) { checkRenamedRegion(p, cluster) }},
		{"store leaves a token's region", func(p *page) { checkStoreLeavesRegion(p, cluster) }},
		{"unconfirmed clearing", func(p *page) { checkUnconfirmedClearing(p, cluster) }},
		{"sign-in after a failover", func(p *page) { checkSignInAfterFailover(p, cluster) }},
		{"central restore", func(p *page) { checkCentralRestore(p, cluster) }},
	})
}

func checkDiscardedDate(p *page) {
	p.openPage("from=2027-01-04&to=2027-01-05")
	p.click("#total-net")
	p.pressKeys("[name=to]", kb.ArrowRight+"02")
	p.waitForText("#range-error", "The last day is before the first day")
	p.runScript("history.back()")
	p.waitForValue("document.querySelector('[name=to]').value", "2027-01-05")
	p.waitForCount("#range-error", 0)
}

func checkNextFiscalYear(p *page) {
	p.openPage("range=year_to_date")
	p.waitForText("#range-text", "FY2026, first 339 days")
	p.click(`[aria-label="Next period"]`)
	p.waitForText("#range-text", "FY2027, first 339 days")
}

func checkExportWithoutFigures(p *page) {
	p.openPage("measure=footfall")
	p.waitForText("#product", "Footfall exists only for a single category")
	p.waitForCount("#product .export-menu", 0)
	p.waitForCount(".export-menu", 3)
	p.openPage("measure=footfall&department=dairy&product_level=category")
	p.waitForCount("#product .export-menu", 1)
	p.waitForCount(".export-menu", 1)
}

func checkFocusBelowStickyBar(p *page) {
	p.runActions(chromedp.EmulateViewport(320, 640))
	defer p.runActions(chromedp.EmulateViewport(1440, 1000))
	p.openPage("region=north&store=N1&department=dairy&category=milk")
	p.waitForAll(".sticky", "e.offsetHeight > 100")
	p.waitForAll("#series select", `(e.scrollIntoView(),
		e.getBoundingClientRect().top >= document.querySelector('.sticky').getBoundingClientRect().bottom)`)
}

func checkBlankToken(p *page) {
	p.openPage("")
	defer p.openPage("live=on#token=" + p.token)
	p.click("#sign-out")
	p.pressKeys("#token", "  "+kb.Enter)
	p.waitForText("#sign-in [role=alert]", "Enter your token")
}

func checkMovedCategory(p *page, cluster *localcluster.Cluster) {
	p.openPage("from=2027-01-04&department=bakery&category=bread")
	p.waitForText("#total-sales", "Sales 80.00")
	cluster.Chain.Categories[4].Department = "dairy"
	applyChain(p, cluster)
	p.waitForText("main", "The department filter excludes </script><i>Bread</i>")
	p.click("main [role=alert] button")
	p.waitForText("#total-sales", "Sales 80.00")
}

func checkRenamedRegion(p *page, cluster *localcluster.Cluster) {
	p.openPage("page=stores&live=off")
	p.waitForText("[data-store=N1]", "North")
	cluster.Chain.Regions[0].Name = "Highlands"
	applyChain(p, cluster)
	p.waitForText("[data-store=N1]", "Highlands")
}

func checkStoreLeavesRegion(p *page, cluster *localcluster.Cluster) {
	token := accessFixture{p.t.(*testing.T), cluster}.runCommand(0, "cluster add-token nora --region north")
	// This tab has the usual intervals, so the batch is refused long before the catalog is revalidated.
	p = openPage(p.t)
	p.url = "http://" + cluster.Aggregators[0].HTTPAddress + "/"
	p.openPage("from=2027-01-04&store=N2#token=" + token)
	p.waitForText("#total-sales", "Sales 112.00")
	cluster.Chain.Stores[1].Region = "south"
	applyChain(p, cluster)
	p.waitForText("[role=alert]", "Your token does not cover these stores.")
	p.click("[role=alert] summary")
	p.waitForText("[role=alert]", "N2")
	p.waitForCount(".figure", 0)
}

func checkUnconfirmedClearing(p *page, cluster *localcluster.Cluster) {
	gateway := cluster.Gateways[0]
	rejections := []client.RejectedReceipt{{ID: "unreadable", Date: "2027-01-04"}}
	requireNoError(p.t, gateway.Client.ReportRejections(p.ctx, rejections))
	token, err := bundle.ReadToken(filepath.Join(cluster.BundleDirectory, bundle.OperatorTokenFile))
	requireNoError(p.t, err)
	p.openPage("page=stores#token=" + token)
	p.waitForElement("[data-store=N1] button")
	p.runScript("window.confirm = () => true")
	gateway.Pause()
	defer gateway.Resume()
	p.click("[data-store=N1] button")
	p.waitForText(".sticky", "The clearing is not confirmed yet")
	gateway.Resume()
	p.waitForText(".sticky", "Store N1 has no gap for Mon 4 Jan 2027 any more", "next hourly release")
	p.waitForCount("[role=alert]", 0)
}

// restoreAggregators restores every aggregator from a new backup, and leaves the gateways stopped.
func restoreAggregators(ctx context.Context, t *testing.T, cluster *localcluster.Cluster) {
	f, backupDirectory := accessFixture{t, cluster}, filepath.Join(t.TempDir(), "backups")
	f.runCommand(0, "backup --chain-dir . --to "+backupDirectory)
	for _, node := range cluster.ListNodes() {
		requireNoError(t, node.Stop())
	}
	for _, aggregator := range cluster.Aggregators {
		requireNoError(t, aggregator.Wipe())
		f.runCommand(0, fmt.Sprintf("restore --from %s --bundle %s --data-dir %s --catalog %s --issued authority/issued.json",
			backupDirectory, aggregator.BundleDirectory, aggregator.DataDirectory, catalogfile.FileName))
	}
	requireNoError(t, cluster.StartAggregators(ctx))
}

func checkCentralRestore(p *page, cluster *localcluster.Cluster) {
	restoreAggregators(p.ctx, p.t.(*testing.T), cluster)
	p.openPage("from=2027-01-04&coverage=open#token=" + p.token)
	p.waitForText("#total-sales", "Sales Unavailable")
	p.waitForText("#coverage", "Unavailable", "2 stores unavailable")
	p.waitForText("#live", "Not updating")
	const cause = "has not reconnected since a central restore"
	p.waitForText("#connection", cause)
	p.waitForText("#series", "Unavailable", cause)

	requireNoError(p.t, cluster.Gateways[1].Start())
	p.waitForText("#total-sales", "Sales ≈ 112.00")
	p.waitForText("#coverage", "Partial", "1 store unavailable and left out: N1", cause)
	p.click("#stores-link")
	p.waitForText("[data-store=N1]", "Restored from a backup")
}

func checkSignInAfterFailover(p *page, cluster *localcluster.Cluster) {
	p.openPage("from=2027-01-04&store=N2#token=" + p.token)
	p.waitForText("#total-sales", "Sales 112.00")
	cluster.Aggregators[0].Kill()
	defer func() { requireNoError(p.t, cluster.Aggregators[0].Restart(p.ctx)) }()
	p.click("#sign-out")
	p.pressKeys("#token", p.token+kb.Enter)
	p.waitForText("#total-sales", "Sales 112.00")
}
