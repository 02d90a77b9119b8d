package importer

import (
	"strings"
	"testing"
)

func TestPOSLogAttributesOfAmounts(t *testing.T) {
	const mapping, sale = "shopper_id: none\ncurrency: USD\n", "{900 1 0 0 1}"
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "10.00", "<Tax><Amount>0.90</Amount></Tax>")+
		"<LineItem><Discount><Amount>1.00</Amount></Discount></LineItem>"+
		`<LineItem><Tender><Amount Currency="SEK">99.00</Amount></Tender></LineItem>`+formatTotal("Grand", "9.90"))
	addAttribute := func(tag, attribute string) string { return strings.Replace(content, tag, tag+" "+attribute, 1) }
	amountTags := []string{"<ExtendedAmount", "<Tax><Amount", "<Discount><Amount"}
	for _, tag := range append(amountTags, "<Total", "<RetailTransaction", "<Transaction") {
		checkFiles(t, sale, "", mapping, addAttribute(tag, `Currency="USD" ForeignAmount="99" xmlns:a="b"`))
		checkFiles(t, noTotals, "in SEK", mapping, addAttribute(tag, `Currency="SEK"`))
		checkFiles(t, noTotals, "in SEK", mapping, addAttribute(tag, `CurrencyCode="sek"`))
	}
	for _, tag := range amountTags {
		checkFiles(t, noTotals, `Action="Add"`, mapping, addAttribute(tag, `Action="Add"`))
		checkFiles(t, noTotals, `Scale="2"`, mapping, addAttribute(tag, `Scale="2"`))
		checkFiles(t, sale, "", mapping+"types: {Scale: ignore}", addAttribute(tag, `Scale="2"`))
	}
	checkFiles(t, sale, "", mapping, addAttribute("<Discount><Amount", `Action="Subtract"`))
}
