package analyst_test

import (
	"fmt"

	"github.com/chromedp/chromedp"
)

// usePhoneViewport emulates a phone until the end of the test.
func (p *page) usePhoneViewport() {
	p.runActions(chromedp.EmulateViewport(390, 844, chromedp.EmulateTouch))
	p.t.Cleanup(func() { p.runActions(chromedp.EmulateViewport(1440, 1000)) })
}

// waitForAll waits until selector matches, and a JavaScript condition on e holds for each of its elements.
func (p *page) waitForAll(selector, condition string) {
	p.t.Helper()
	p.waitForElement(selector)
	p.waitForValue(fmt.Sprintf("[...document.querySelectorAll(%q)].every((e) => %s)", selector, condition), "true")
}

const fitsWidth = "e.scrollWidth <= e.clientWidth"

func checkPhone(p *page) {
	p.usePhoneViewport()
	p.openPage(reportWeek + "&compare=both")
	p.runActions(chromedp.Tap(chromedp.CSS(".u-over")))
	p.waitForText(".tooltip", "Wed 31 Jan 2024")
	p.waitForAll(".tooltip", "e.getBoundingClientRect().left >= 0 && e.getBoundingClientRect().right <= 390")
	p.waitForAll("html", fitsWidth)
	p.waitForText("#series header", "Sun 28 Jan to Sat 3 Feb 2024")
}

func checkPhoneText(p *page) {
	p.usePhoneViewport()
	p.openPage(incompleteRange + "&series=table&coverage=open")
	p.click("#more-options")
	p.waitForText("#series tbody", "Mon 4 Jan 2027, 09:00")
	p.waitForAll("html, #store-table .scroll, tbody th button > :first-child", fitsWidth)
	p.waitForAll("#store-table tbody td", "e.clientHeight <= 60")
	// A copy outside the flex layout has the width of its longest option.
	p.waitForAll(".toolbar select", `(() => {
		const copy = document.body.appendChild(e.cloneNode(true));
		const width = copy.offsetWidth;
		copy.remove();
		return e.offsetWidth >= width;
	})()`)
	p.click("#stores-link")
	p.waitForAll("html, #store-health .scroll", fitsWidth)
}
