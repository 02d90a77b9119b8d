package analyst_test

import (
	"fmt"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"
)

func (p *page) runScript(script string) {
	p.t.Helper()
	p.runActions(chromedp.Evaluate[chromedp.Void](script))
}

func (p *page) pressKeys(selector, keys string) {
	p.t.Helper()
	p.waitForElement(selector)
	p.runActions(chromedp.Focus(chromedp.CSS(selector)), chromedp.KeyEvent(keys))
}

// doubleClick sends the second click after the batch of the first has loaded, as on a fast link.
func (p *page) doubleClick(selector string) {
	p.t.Helper()
	p.waitForElement(selector)
	script := fmt.Sprintf(`[document.querySelector(%q)].flatMap((e) => {
		e.scrollIntoView({ block: 'center' });
		const { x, y, width, height } = e.getBoundingClientRect();
		return [x + width / 2, y + height / 2];
	})`, selector)
	center, err := chromedp.Run(p.ctx, chromedp.Evaluate[[]float64](script))
	requireNoError(p.t, err)
	for clickCount := 1; clickCount <= 2; clickCount++ {
		p.runActions(chromedp.MouseClickXY(center[0], center[1], chromedp.ClickCount(clickCount)))
		p.waitForElement("#totals")
	}
}

// waitForSearch waits until the URL's query string is exactly expected.
func (p *page) waitForSearch(expected string) {
	p.t.Helper()
	p.waitForValue("location.search + '$'", "?"+expected+"$")
}

func checkHistoryEntries(p *page) {
	p.openPage("from=2024-01-21&to=2024-01-31")
	// The en-US input starts at the month.
	p.pressKeys("[name=to]", kb.ArrowRight+"29")
	p.waitForSearch("from=2024-01-21&to=2024-01-29")
	p.runScript("history.back()")
	p.waitForText("#range-text", "Wed 31 Jan")
	p.runActions(chromedp.KeyEvent(kb.ArrowLeft + "27")) // The first edit has advanced to the year.
	p.waitForSearch("from=2024-01-21&to=2024-01-27")
	p.runScript("history.back()")
	p.waitForSearch("from=2024-01-21&to=2024-01-31")

	// A search has one entry, and leaves that of the view before it.
	p.pressKeys("[name=location_search]", "oa")
	p.waitForValue("location.search", "location_search=oa&")
	p.runActions(chromedp.KeyEvent("k"))
	p.waitForValue("location.search", "location_search=oak&")
	p.runScript("history.back()")
	p.waitForSearch("from=2024-01-21&to=2024-01-31")
}

func checkDoubleClicks(p *page) {
	p.openPage("from=2024-01-30")
	p.doubleClick("#location [data-id=north]")
	p.waitForSearch("from=2024-01-30&location_level=store&region=north")
	p.doubleClick("#location [data-id=N2]")
	p.waitForSearch("from=2024-01-30&location_level=store&region=north&store=N2")
	p.openPage("from=2024-01-21&grain=week&series=table&to=2024-02-03")
	p.doubleClick("#series tbody button")
	p.waitForSearch("from=2024-01-21&grain=day&series=table&to=2024-01-27")
	p.doubleClick(`[aria-label="Previous period"]`)
	p.waitForText("#range-text", "Sun 7 Jan to Sat 13 Jan 2024")
}

func checkCapturedKeys(p *page) {
	for _, opener := range []string{"[popovertarget=help]", "#series .export-menu button", "#location-path .menu button"} {
		p.openPage("from=2024-01-30")
		p.click(opener)
		p.waitForElement(":popover-open, .menu > .card")
		p.runActions(chromedp.KeyEvent("4[" + kb.Escape))
		p.waitForValue("document.querySelector(':popover-open, .menu > .card')", "null")
		p.waitForSearch("from=2024-01-30")
		p.runActions(chromedp.KeyEvent("3"))
		p.waitForSearch("from=2024-01-30&measure=net")
	}
}

func checkFocusAfterRemoval(p *page) {
	for _, c := range []struct{ search, control, container string }{
		{"&series=table&grain=day", "#series tbody button", "#series"},
		{"", "#location [data-id=north]", "#location"},
		{"&heat_day=2024-02-02", `[aria-label="Next day"]`, "#heat"},
		{"&location_rank=loss&location_search=oak", ".hidden-matches button", "#location"},
		{"&regoin=north", "[role=alert] button", "main"},
	} {
		p.openPage(reportWeek + c.search)
		p.waitForElement(c.control)
		p.runScript(fmt.Sprintf("void (window.control = document.querySelector(%q))", c.control))
		p.pressKeys(c.control, kb.Enter)
		p.waitForValue("!control.isConnected || control.disabled", "true")
		p.waitForValue(fmt.Sprintf("document.activeElement !== control && !!document.activeElement.closest(%q)", c.container),
			"true")
	}
}

// checkStepsToDate starts on Thursday, 7 January 2027, the fifth day of a week and of a fiscal period.
func checkStepsToDate(p *page) {
	for rangeName, expected := range map[string][2]string{
		"period_to_date": {
			"FY2026-P11, first 5 days Sun 29 Nov to Thu 3 Dec 2026", "FY2026-P10, first 5 days Sun 1 Nov to Thu 5 Nov 2026",
		},
		"week_to_date":  {"Week of 27 Dec, first 5 days Sun 27 Dec to Thu 31 Dec 2026", "Sun 20 Dec to Thu 24 Dec 2026"},
		"month_to_date": {"Dec 2026, first 7 days Tue 1 Dec to Mon 7 Dec 2026", "Sun 1 Nov to Sat 7 Nov 2026"},
	} {
		p.openPage("range=" + rangeName)
		for _, text := range expected {
			p.click(`[aria-label="Previous period"]`)
			p.waitForText("#range-text", text)
			p.runActions(chromedp.Reload())
		}
		p.click(`[aria-label="Next period"]`)
		p.waitForText("#range-text", expected[0])
		p.click(`[aria-label="Next period"]`)
		p.waitForSearch("range=" + rangeName)
	}
}

func checkFocusInHelp(p *page) {
	p.openPage(reportWeek)
	p.click("[popovertarget=help]")
	p.waitForValue("document.activeElement.closest(':popover-open')?.id", "help")
	p.runActions(chromedp.KeyEvent(kb.Tab + kb.Tab))
	p.waitForValue("document.activeElement.closest(':popover-open')?.id", "help")
}
