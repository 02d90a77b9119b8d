package analyst_test

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestDashboardMarksOnlyMaterialDoubt(t *testing.T) {
	t.Parallel()
	c, tab := startPlantedChain(t), openPage(t)
	tab.signIn(c.Cluster)
	runAtBothWidths := func(name string, check func(*page)) {
		tab.runChecks(t, []namedCheck{
			{name + " at 1440 px", check},
			{name + " at 390 px", func(p *page) { p.usePhoneViewport(); check(p) }},
		})
	}
	runAtBothWidths("open day", checkOpenDayIsStatedOnce)
	tab.runChecks(t, []namedCheck{
		{"folding", c.checkFoldingKeepsSigns}, {"phone options", checkPhoneOptions}, {"threshold", checkDoubtThreshold},
	})
	// S0002, of lossRegion, falls behind on 1 of the view's 28 store-days.
	now := getInstant(25, 2, 10)
	for index, gateway := range c.Gateways {
		if gateway.ID != "S0002" {
			sendSalesUntil(t, gateway, c.unsentSales[index], now)
			releaseThrough(t, gateway, now)
		}
	}
	requireNoError(t, c.SetAggregatorClock(t.Context(), now))
	runAtBothWidths("outage", checkOutageMarksItsRows)
}

// Each of the two ranges has 1 of its 104 store-days in doubt: that of A, which is 0.04% of the sales, or that of WEB,
// which is 3.7%.
func TestDashboardWeighsDoubtByStoreSize(t *testing.T) {
	t.Parallel()
	var stores []chainfile.FileStore
	for _, id := range []string{"A", "B", "C", "WEB"} {
		stores = append(stores, chainfile.FileStore{ID: id, Region: "north", TimeZone: "UTC"})
	}
	now := getInstant(28, 8, 30)
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: buildDashboardChain(stores...), AggregatorCount: 1, ManualClock: getInstant(1, 0, 0), AggregatorClock: now,
	})
	for _, gateway := range cluster.Gateways {
		lastDay, priceCents, end := 27, int64(100), now
		if gateway.ID == "WEB" {
			lastDay, priceCents, end = 26, 9700, getInstant(27, 8, 30)
		}
		for day := 1; day <= lastDay; day++ {
			sales := buildSales(getInstant(day, 9, 0), 20, "milk", priceCents)
			recordHour(t, gateway, sales)
			if day == 1 && gateway.ID != "A" {
				releaseThrough(t, gateway, getInstant(2, 0, 30))
				verifyFirstDay(t, gateway, "2027-01-01", sales)
			}
		}
		releaseThrough(t, gateway, end)
	}
	p := openPage(t)
	p.signIn(cluster)
	p.openPage("from=2027-01-01&to=2027-01-26&compare=none")
	p.waitForText("#coverage", "Not yet checked against till totals: A")
	p.waitForMatch("#total-sales", `^Sales 52,000.00$`)
	// The tab keeps the weights that it has just used, so the next sign does not merely await them.
	p.runScript(`history.pushState(null, '', '?from=2027-01-02&to=2027-01-27&compare=none');
		dispatchEvent(new PopStateEvent('popstate'))`)
	p.waitForText("#coverage", "1 store behind")
	p.waitForText("#total-sales", "≈ 50,060")
}

func (p *page) waitForMatch(selector, pattern string) {
	p.t.Helper()
	p.waitForValue(fmt.Sprintf(`document.querySelector(%q)?.innerText.replace(/\s+/g, ' ').replace(/%s/, 'matches')`,
		selector, pattern), "matches")
}

func checkOpenDayIsStatedOnce(p *page) {
	p.openPage("")
	p.waitForMatch("#total-sales", `^Sales so far \$\d{3},\d{3} -\d+\.\d% from a week earlier$`)
	p.waitForMatch("#total-price", `^Unit price so far \$\d\.\d\d `)
	p.waitForAll(".total-value", fitsWidth)
	p.waitForAll("#total-sales", "e.getBoundingClientRect().bottom < 350")
	p.waitForText("#coverage", "Partial", "In progress")
	p.waitForText("#heat footer", "Any hour may lack a part")
	p.waitForCount("#location .sign:not([data-column=return_rate] *), #product tfoot tr:last-child .sign", 0)
	p.waitForMatch("#heat [data-id=S0001]", `^[^≥≈]+$`)
	p.waitForText("#heat [data-id=S0002]", "≥") // With fewer baskets, 11% of its day has no hour.
	p.waitForAll("#heat .value", "e.title.includes('≥')")
	p.waitForDetails("#total-sales", "Sales ≈", "Part in both periods This period ≈", "Like for like ≈ -")
	p.waitForDetails("#heat [data-id=S0001]", "≥")
	p.waitForDetails("#coverage", "of sales have no department")
}

// checkFoldingKeepsSigns covers the figures of which an open day can hide a large part.
func (c *plantedChain) checkFoldingKeepsSigns(p *page) {
	p.openPage("category=" + c.priceCategory.ID)
	p.waitForMatch("#total-sales", `≈ \$[\d,.]+ `)
	p.openPage("product_level=category")
	p.waitForText(selectRow("product", c.priceCategory.ID)+" [data-column=value]", "≈")
	p.openPage("range=today&location_level=store")
	p.waitForText(selectRow("location", "S0001")+" [data-column=change]", "≈")
	p.waitForText("#coverage", "of sales have no department")
}

func checkOutageMarksItsRows(p *page) {
	p.openPage("")
	p.waitForText("#coverage.warning", "1 store behind")
	p.waitForAll("#coverage", "e.offsetTop < document.querySelector('#totals').offsetTop")
	p.waitForMatch("#total-sales", `≈ \$[\d,]+ ≈ -`)
	p.waitForText(selectRow("location", lossRegion)+" [data-column=value]", "≈")
	p.waitForText(selectRow("location", "northeast")+" [data-column=share]", "≈")
	p.waitForCount(selectRow("location", "northeast")+" :is([data-column=value], [data-column=change]) .sign", 0)
	p.waitForText("#product tbody [data-column=value]", "≈")
}

func checkPhoneOptions(p *page) {
	const controls = "[name=from], [name=refund_basis], [name=control], .list-menu"
	p.usePhoneViewport()
	p.openPage("")
	p.waitForAll(controls, "!e.checkVisibility()")
	p.waitForText("#range-text", "Mon 18 Jan to Sun 24 Jan 2027")
	p.click("#more-options")
	p.waitForAll(controls, "e.checkVisibility()")
	p.openPage("refund_basis=return_date")
	p.waitForAll(controls, "e.checkVisibility()")
}

// checkDoubtThreshold gives flagMinorDoubts a week of 2,400 stores, of which 1% is 168 store-days.
func checkDoubtThreshold(p *page) {
	const script = `import('./static/materiality.js').then(({ flagMinorDoubts }) => {
		const days = (from, to) => ({ from: '2027-01-' + from, to: '2027-01-' + to });
		const batchStores = Array.from({ length: 2400 }, (_, index) => ({
			store: { id: 'S' + index }, states: ['withholding'], gaps: [], ...(index < %d && %s),
		}));
		const scope = {
			...days(18, %d), filter: {}, measure: {}, comparisons: [{ days: 7, suffix: '' }],
		};
		const totals = { total: {} };
		const catalog = { latestDay: '2027-01-23', ranges: { today: days(24, 24) } };
		flagMinorDoubts({ results: { totals }, batchStores }, scope, catalog, () => 1);
		return Boolean(totals.total.has_minor_value_doubt);
	})`
	const behindToday = `{ states: ['behind'], missingFrom: '2027-01-24T09' }`
	for _, c := range []struct {
		storeCount int
		coverage   string
		lastDay    int
		isMinor    bool
	}{
		{168, behindToday, 24, true},
		{169, behindToday, 24, false},
		{169, behindToday, 31, false},
		{25, `{ states: ['behind'], missingFrom: '' }`, 24, false},
		{24, `{ states: ['unavailable'] }`, 24, true},
		{25, `{ states: ['unavailable'] }`, 24, false},
		{25, `{ states: ['unverified'] }`, 24, false},
		{84, `{ states: ['unverified'], unverifiedDays: [days(11, 12)] }`, 24, true},
		{85, `{ states: ['unverified'], unverifiedDays: [days(11, 12)] }`, 24, false},
		{85, `{ states: ['gap'], gaps: [days(23, 30)] }`, 24, false},
	} {
		p.runScript(fmt.Sprintf("window.isMinor = null; "+script+".then((value) => { window.isMinor = [value]; })",
			c.storeCount, c.coverage, c.lastDay))
		actual, err := chromedp.Run(p.ctx, chromedp.Poll[[]bool]("window.isMinor"))
		if err != nil || actual[0] != c.isMinor {
			p.t.Errorf("%+v: got %v and error %v", c, actual, err)
		}
	}
}
