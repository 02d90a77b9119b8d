package analyst_test

import (
	"strings"

	cdppage "github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"
)

// installRequestFailures makes each request of later documents fail while sessionStorage has the key "failure".
func (p *page) installRequestFailures() {
	script := cdppage.AddScriptToEvaluateOnNewDocumentParams{Source: `{
		const originalFetch = fetch;
		window.fetch = (...values) =>
			sessionStorage.failure ? Promise.reject(new TypeError('Failed to fetch')) : originalFetch(...values);
	}`}
	_, err := chromedp.Call(p.ctx, cdppage.AddScriptToEvaluateOnNewDocument, script)
	requireNoError(p.t, err)
}

func checkUnreachableServers(p *page) {
	p.installRequestFailures()
	p.openPage("from=2024-01-30")
	p.waitForText("#total-sales", "Sales 2,069.76")
	p.runScript("sessionStorage.failure = 1")
	p.click("#location [data-id=north]")
	p.waitForText("main", "Your last choice has not loaded", "Sales 2,069.76")

	// A page without a catalog retries within waitTimeout, which is shorter than the catalog's refresh interval.
	p.runActions(chromedp.Reload())
	p.waitForText("#connection", "Retry")
	p.waitForText(".toolbar", "Sign out")
	p.runScript("delete sessionStorage.failure")
	p.waitForText("#total-sales", "Sales 1,576.96")
}

func checkOversizedToken(p *page) {
	p.openPage("days=1#token=" + strings.Repeat("x", 200_000))
	p.waitForText("#sign-in", "did not accept")
	p.openPage("days=7#token=" + p.token)
	p.waitForText("#total-sales", "Sales")
}
