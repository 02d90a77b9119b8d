package analyst_test

import (
	"strings"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

// listedStores is an expression for the ids in the location leaderboard.
const listedStores = `'[' + [...document.querySelectorAll('#location [data-id]')].map((row) => row.dataset.id) + ']'`

func checkSignIn(p *page) {
	p.click("#sign-out")
	p.runActions(chromedp.SendKeys(chromedp.CSS("#token"), "incorrect"+kb.Enter))
	p.waitForText("#sign-in", "did not accept")
	p.runActions(chromedp.SendKeys(chromedp.CSS("#token"), p.token+kb.Enter))
	p.click("#sign-out")
	p.openPage("days=1#token=" + p.token)
	p.waitForText("#total-sales", "Sales")
	p.waitForValue("location.href + '$'", "/?days=1$")
}

func checkDrillDown(p *page) {
	p.openPage("from=2024-01-30")
	p.click("#location [data-id=north]")
	p.waitForText("#location", "Sales by store: North", markupName+" 591.36")
	p.click("#location [data-id=N1]")
	p.waitForText("#total-sales", "Sales 591.36")
	p.waitForHeatCell("N1", 10, "value")
	p.waitForHeatCell("N1", 3, "zero")
	p.click("#product [data-id=bakery]")
	p.waitForText("#product", "</script><i>Bread</i> 211.20")
	p.waitForText("#series h2", "Sales by local hour: North · "+markupName+" · Bakery")
	p.waitForValue("document.querySelectorAll(':is(main, nav) :is(img, b, i, script)').length + document.title",
		"0storesum")
	p.waitForValue(`(scrollTo(0, 1e4), scrollY > 60 && document.querySelector('.path').getBoundingClientRect().top > 0)`,
		"true")

	p.runActions(chromedp.Reload())
	p.waitForText("#product-path", "Bakery")
	p.waitForText("#total-footfall", "n/a")
	p.runActions(chromedp.Evaluate[chromedp.Void]("history.back()"))
	p.waitForText("#total-sales", "Sales 591.36")
	p.click("#location-path > button")
	p.waitForText("#total-sales", "Sales 2,069.76")
}

func checkFilterMenu(p *page) {
	p.openPage(reportWeek)
	p.click("#location-path .menu button")
	p.click("[name=store][value=N2]")
	p.click("[name=store][value=S1]")
	p.waitForText("#total-sales", "Sales 6,406.40")
	p.waitForText("#series h2", "Oak Street, Mill Park")
	p.click(`[name="attribute.format"][value=express]`)
	p.waitForText("#total-sales", "Sales 3,449.60")
	p.click("[name=region][value=north]")
	p.waitForText("main", "No store")
	p.runActions(chromedp.KeyEvent(kb.Escape))
	p.waitForValue("document.activeElement.ariaExpanded", "false")
}

func checkSearch(p *page) {
	p.openPage(reportWeek + "&department=bakery")
	p.runActions(chromedp.SendKeys(chromedp.CSS("[name=product_search]"), "MILK premium"))
	p.waitForText("#product", "The filter hides 1 search result", "No category matches within the filter")
	p.click("#product .clear-filter")
	p.waitForText("#product tbody", "Prémium milk 7,233.60")
	p.click("#product [data-id=milk]")
	p.waitForText("#product-path", "All products Dairy Prémium milk")
	p.waitForText("#product tbody", "kefir")
	p.waitForText(selectRow("product", "kefir")+" [data-column=own_days]", "26")
	p.waitForValue(`document.querySelector('[name=product_search]').value === ''`, "true")

	p.runActions(chromedp.SendKeys(chromedp.CSS("[name=location_search]"), "south"))
	p.waitForValue(listedStores, "[S1]")
	p.waitForText("#location .matches", "Region: <b>South</b>")
	p.runActions(chromedp.KeyEvent("x"))
	p.waitForText("#location", "No store matches")

	// Every store is in a region whose name has "th".
	p.openPage(reportWeek + "&attribute.format=large&location_search=th")
	p.waitForValue(listedStores, "[N2,N3]")
	p.waitForText("#location", "Sales by store: large", "The filter hides 2 search results")
	content := p.downloadCSV("location")
	if strings.Contains(content, "share") || strings.Contains(content, "N1") {
		p.t.Errorf("the export of a search has shares, or a store outside the filter:\n%s", content)
	}

	p.openPage(reportWeek + "&location_rank=loss&location_search=oak")
	p.waitForText("#location", `"Falling" hides 1 search result`)
	p.click("#location .hidden-matches button")
	p.waitForValue(listedStores, "[N2]")
}

func checkSorting(p *page) {
	p.openPage(reportWeek + "&location_level=store")
	p.waitForValue(listedStores, "[N1,S1,N2,N3]")
	p.click("#location [data-column=return_rate] button")
	p.waitForValue(listedStores, "[S1,")
	p.click("#location [data-column=total_change] button")
	p.waitForValue(listedStores, "[N1,S1,N2,N3]")
	p.click("#location [data-column=total_change] button")
	p.waitForValue(listedStores, "[N2,N3,S1,N1]")
	p.click("#location [value=loss]")
	p.waitForText("#location", "No store is falling")

	p.openPage(reportWeek + "&location_level=store&store_limit=2")
	p.waitForValue(listedStores, "[N1,S1]")
	p.click("#location .more")
	p.waitForValue(listedStores, "[N1,S1,N2,N3]")

	// The aggregator puts a change that has only a bound last. The page sorts it by that bound.
	p.runScript(`void import('./static/leaderboard.js').then(({ sortAsShown }) => {
		const rows = [{ change: 9000 }, { change: 100 }, { change: null, change_low: 6310, change_high: null }];
		const board = { rank: 'value', sortColumn: { measure: { column: 'change' }, comparison: { suffix: '' } } };
		window.sorted = sortAsShown({ rows: rows.map((row, index) => ({ row, index })) }, board).map(({ index }) => index);
	})`)
	p.waitForValue("window.sorted", "0,2,1")
}

func checkDateInputs(p *page) {
	p.openPage("from=2024-01-25&to=2024-01-31")
	p.waitForText("#range-text", "Wed 31 Jan")
	p.runActions(chromedp.Evaluate[chromedp.Void]("window.firstKey = navigation.currentEntry.key"))
	// The en-US input starts at the month.
	p.runActions(chromedp.Focus(chromedp.CSS("[name=to]")), chromedp.KeyEvent(kb.ArrowRight+"2"))
	p.waitForText("#range-error", "The last day is before the first day")
	p.waitForText("#range-text", "Thu 25 Jan to Wed 31 Jan 2024")
	p.runActions(chromedp.KeyEvent(kb.ArrowLeft + kb.ArrowRight + "29"))
	p.waitForText("#range-text", "Thu 25 Jan to Mon 29 Jan 2024")
	p.waitForValue("navigation.entries().at(-2).key === firstKey", "true")
}

func checkKeyboard(p *page) {
	p.openPage(reportWeek + "&grain=day")
	p.waitForText("#series h2", "Sales by day")
	p.runActions(chromedp.KeyEvent("4"))
	p.waitForText("#series h2", "Footfall by day")
	p.runActions(chromedp.Focus(chromedp.CSS(".chart")), chromedp.KeyEvent(kb.End+kb.ArrowLeft))
	p.waitForText(".tooltip", "Fri 2 Feb 2024 512")
	p.runActions(chromedp.KeyEvent(kb.Enter))
	p.waitForText("#series h2", "Footfall by local hour")
	p.waitForValue("document.activeElement.className", "chart")
	p.runActions(chromedp.KeyEvent("["))
	p.waitForText("#location", "Thu 1 Feb 2024", "North 128")
	p.runActions(chromedp.Focus(chromedp.CSS("#location [data-id=south]")), chromedp.KeyEvent(kb.Enter))
	p.waitForText("#location", "Mill Park 128")
	p.runActions(chromedp.Focus(chromedp.CSS("[name=details]")), chromedp.KeyEvent(" "))
	p.runActions(chromedp.Focus(chromedp.CSS("#coverage [popovertarget=help-folded]")), chromedp.KeyEvent(kb.Enter))
	p.waitForText(":popover-open", "at least 10 shoppers")
}

func checkReleasedURLs(p *page) {
	p.openPage("days=28&measure=net&grain=day&compare=364&region=north&store=N2&department=dairy&category=milk" +
		"&location_level=store&location_rank=gain&product_level=category&product_rank=loss&product_search=milk" +
		"&heat_day=2024-01-30&heat_order=coverage&heat_page=0&coverage=open&coverage_search=oak&live=off")
	p.waitForText("#series h2", "Net sales by day: North · Oak Street · Dairy · Prémium milk")
	p.waitForText("#total-sales", "a year earlier")
	p.waitForText("#location", "Oak Street ≈ 3,264.00")
	p.waitForText("#heat", "Tue 30 Jan", "No store with a problem")
	p.waitForText("#store-table tbody", "Oak Street N2 North")
	p.waitForText("#live", "Paused")
}

func checkInvalidURLs(p *page) {
	for search, expected := range map[string]string{
		"store=X9&location_level=__proto__":         `"X9"`,
		"from=2027-02-30&to=2027-03-02":             "invalid value: from=2027-02-30",
		"measure=constructor&compare=14&heat_day=1": "measure=constructor, compare=14, heat_day=1",
		"regoin=north":                     "unknown parameters of its address: regoin",
		"attribute.color=red&heat_page=-1": "color",
		"control=X8":                       `"X8"`,
		"from=2024-02-03&to=2024-01-28":    "before the first day",
		"from=1999-01-01&to=2024-01-28":    "The limit is 1500",
	} {
		p.openPage(search)
		p.waitForText("[role=alert]", expected)
	}
	p.openPage("from=2024-01-30&to=2024-02-30")
	p.waitForValue("document.querySelector('main [role=alert]') && !document.querySelector('#totals')", "true")
	p.click("main [role=alert] button")
	p.waitForText("#total-sales", "Sales 2,069.76")
}

func checkExport(p *page) {
	p.openPage(reportWeek + "&region=north&location_level=store&store_limit=1")
	name, content := p.downloadFile("location")
	requireSubstrings(p.t, name, "storesum_sales-by-store-north_2024-01-28_2024-02-03_complete.csv")
	requireSubstrings(p.t, content, "Store,Store ID,Sales,Sales share (%),", ",N1,4139.52,", ",N3,2956.80,")

	p.click("#location .export-menu button")
	p.click("#location .export-menu summary")
	p.waitForValue(`(window.refresh ??= fetch(document.querySelector('#location textarea').value, {
		headers: { Authorization: 'Basic ' + btoa('ann:' + sessionStorage['storesum.token']) },
	}).then(async (response) => { window.refreshed = await response.text() })) && String(window.refreshed)`,
		strings.Join(strings.Fields(strings.TrimPrefix(content, "\uFEFF")), " "))
}

func checkOneConditionalBatch(p *page) {
	p.openPage(reportWeek)
	p.waitForValue(`'[' + performance.getEntriesByType('resource').filter(({ name }) => name.includes('/v1/'))
		.filter(({ responseStatus }) => responseStatus !== 204)
		.map(({ name, responseStatus }) => new URL(name).pathname.split('/').pop() + ' ' + responseStatus)`,
		"[catalog 200,batch 200,store-lists 200,batch 304")
	p.waitForText("#total-sales", "13,502.72")
}

// checkSortingUnderFalling uses a week in which north loses twice as much as south.
func checkSortingUnderFalling(p *page) {
	p.openPage(weekWithoutBread + "&location_rank=loss")
	p.click("#location [data-column=amount] button")
	p.waitForElement("#location [data-column=amount][aria-sort=ascending]")
	p.waitForValue(listedStores, "[north,south]")
}

func checkFailedExport(p *page) {
	p.openPage(reportWeek + "&live=off")
	p.click("#location .export-menu > button")
	p.runScript(`void (window.fetch = async () =>
		Response.json({ error: { message: 'its catalog may lack a store' } }, { status: 503 }))`)
	p.click("#location [data-format=csv]")
	p.waitForText("#location .export-menu [role=status]", "The servers cannot answer right now.")
}

func checkProblemStoresLink(p *page) {
	for order, expected := range map[string]string{"value": "range=today", "coverage": "from=2027-01-20&to=2027-01-20"} {
		p.openPage("range=today&heat_order=" + order)
		p.waitForElement("#heat tbody tr")
		p.click("#heat .export-menu > button")
		p.waitForValue("document.querySelector('#heat textarea').value", expected)
	}
}
