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

// checkWideFigures gives the tables the figures and badges of a large chain in an outage.
func checkWideFigures(p *page) {
	p.openPage(reportWeek)
	p.waitForElement(selectRow("location", "north"))
	p.waitForAll("#product", "e.offsetTop === document.querySelector('#location').offsetTop")
	p.runScript(`for (const e of document.querySelectorAll('#location td .figure')) e.textContent = '≈ 1,234,567.89';
		for (const e of document.querySelectorAll('#location [data-id]')) {
			e.firstElementChild.textContent = 'Midwest and Plains';
			e.append(Object.assign(document.createElement('span'), { className: 'badge', textContent: '600 incomplete' }));
		}`)
	p.waitForAll("html, .boards .scroll, #location [data-id] > :first-child", fitsWidth)
}

const isOnScreen = `e.getBoundingClientRect().left >= 0 && e.getBoundingClientRect().right <= innerWidth`

func checkColumnsOnPhone(p *page) {
	p.usePhoneViewport()
	p.openPage(reportWeek + "&location_level=store")
	p.waitForText(selectRow("location", "S1"), "3,449.60 +10.0% +10.0% +314 25.5%")
	p.waitForAll("#location [data-column=change]", isOnScreen)
	p.openPage(reportWeek + "&store_group=promotion&control=control")
	p.waitForText("#lift [data-id=sales] .lift", "+20.0%")
	for _, offset := range []string{"0", "1000"} {
		p.runScript("void (document.querySelector('#lift .scroll').scrollLeft = " + offset + ")")
		p.waitForAll("#lift tbody :is(th, .lift)", isOnScreen)
	}
}

func checkListMenuInLandscape(p *page) {
	p.runActions(chromedp.EmulateViewport(750, 340))
	defer p.runActions(chromedp.EmulateViewport(1440, 1000))
	p.openPage(reportWeek)
	p.waitForElement("#totals")
	p.click(".list-menu > button")
	p.waitForAll(".list-menu > div", isOnScreen)
	p.waitForAll("html", fitsWidth)
	p.runScript(`document.querySelector('.list-menu .scroll').append('A long name of a list. '.repeat(40));
		scrollTo(0, 1000)`)
	p.waitForAll(".list-menu > div", "e.getBoundingClientRect().bottom <= innerHeight")
}
