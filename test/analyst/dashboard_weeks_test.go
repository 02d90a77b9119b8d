package analyst_test

import "strings"

// checkCountedRanges runs on Sunday, 4 February 2024, the first day of a week.
func checkCountedRanges(p *page) {
	p.openPage("range=last_7_days")
	p.waitForText("#range-text", "Sun 28 Jan to Sat 3 Feb 2024")
	p.waitForText("[name=range] :checked", "Last 7 days")
	for name, expected := range map[string]string{
		"last_4_weeks": "Sun 7 Jan to Sat 3 Feb 2024", "last_13_weeks": "Sun 5 Nov 2023 to Sat 3 Feb 2024",
		"last_52_weeks": "Sun 5 Feb 2023 to Sat 3 Feb 2024",
	} {
		p.selectOption("range", name)
		p.waitForText("#range-text", expected)
	}
	p.openPage("range=last_4_weeks")
	p.click("#location .export-menu > button")
	p.waitForValue("document.querySelector('#location textarea').value", "range=last_4_weeks")
}

// checkWholeWeeks uses skyr, which S1 names only for whole weeks. It sells 28.00 in one and 30.80 in the next.
func checkWholeWeeks(p *page) {
	p.openPage("from=2024-01-21&to=2024-02-02&store=S1&product_level=category&compare=none")
	p.waitForText(selectRow("product", "skyr"), "May lack over 10%", "28.00")
	p.waitForCount("#product .may-lack", 2) // Quark is the other.
	p.waitForText("#product .whole-weeks", "2 categories may lack over 10%", "Show Sun 21 Jan to Sat 27 Jan 2024")
	p.click("#product [data-id=skyr]")
	p.waitForText("#total-sales", "May lack over 10%", "28.00")
	p.click("main > .whole-weeks button")
	p.waitForText("#range-text", "Sun 21 Jan to Sat 27 Jan 2024")
	p.waitForText("#total-sales", "Sales 28.00")
	p.waitForCount(".may-lack, .whole-weeks", 0)
}

// checkUnboundedCategories uses a range with an open day, so that no figure has bounds.
func checkUnboundedCategories(p *page) {
	p.openPage("from=2027-01-10&to=2027-01-20&region=north&product_level=category&compare=none")
	p.waitForText(selectRow("product", "skyr"), "May lack over 10%")
	p.waitForCount(selectRow("product", "milk")+" .may-lack", 0)
	p.waitForText("#product .whole-weeks", "Show Sun 10 Jan to Sat 16 Jan 2027")
	p.openPage("range=today")
	p.waitForElement(selectRow("product", "dairy"))
	p.waitForCount(selectRow("product", "unknown"), 0)
}

// checkFoldedShare requires one share of folded sales, although only the board's query reads the weekly breakdowns.
func checkFoldedShare(p *page) {
	p.openPage("from=2024-01-21&to=2024-02-02&store=S1&product_level=category&compare=none&details=shown")
	p.waitForElement("#product tfoot [data-column=share]")
	share := p.evaluateText("document.querySelector('#product tfoot [data-column=share]').innerText")
	p.waitForText("#product tfoot", "Folded")
	p.waitForText("#coverage", strings.TrimLeft(share, "≈≥≤ ")+" of sales have no category,")
}
