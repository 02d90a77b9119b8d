package analyst_test

import "github.com/chromedp/chromedp"

func checkLaptopWidth(p *page) {
	p.runActions(chromedp.EmulateViewport(1280, 800))
	defer p.runActions(chromedp.EmulateViewport(1440, 1000))
	p.openPage("from=2024-01-30")
	p.waitForHeatCell("S1", 10, "value")
	// A large store that trades all day has a figure of this width in each hour.
	p.runScript(`for (const e of [...document.querySelectorAll('#heat [data-id=S1] td')].slice(0, 24)) {
		Object.assign(e, { className: 'value', textContent: '≥38.3K' });
	}`)
	p.waitForAll("#heat .scroll", fitsWidth)
}

func checkFocusedHeadingOnPhone(p *page) {
	p.usePhoneViewport()
	p.openPage(reportWeek + "&compare=both")
	p.waitForElement("#location thead [data-column=share] button")
	p.waitForValue(`(() => {
		const heading = document.querySelector('#location thead [data-column=share] button');
		const scroller = heading.closest('.scroll');
		scroller.scrollLeft += heading.getBoundingClientRect().left - scroller.getBoundingClientRect().left - 10;
		heading.blur();
		heading.focus();
		return heading.getBoundingClientRect().left >= scroller.querySelector('tbody th').getBoundingClientRect().right;
	})()`, "true")
}

// checkLongLeaderboard needs the 26 stores of startIncompleteChain.
func checkLongLeaderboard(p *page) {
	const scroller = "document.querySelector('#location .scroll')"
	p.openPage(incompleteRange + "&compare=none&location_level=store")
	p.waitForElement(selectRow("location", "S19"))
	p.waitForValue("("+scroller+".scrollTop = 200, "+scroller+".scrollTop)", "200")
	p.runScript("document.querySelector('#location thead [data-column=return_rate] button').click()")
	p.waitForValue(scroller+".scrollTop === 0", "true")
}

func checkRankNumbers(p *page) {
	p.openPage(reportWeek + "&location_level=store&location_rank=gain")
	p.waitForAll("#location tbody th button > :first-child", "getComputedStyle(e, '::before').content.includes('rank')")
}
