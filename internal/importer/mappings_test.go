package importer

import (
	"fmt"
	"strings"
	"testing"
)

func readReadyMapping(name string) string {
	return readSample("../../../deploy/mappings/" + name + ".yaml")
}

// checkReport requires the totals, and the text form to contain expectedText. Without that, it allows no rejection.
func checkReport(t *testing.T, name string, report *Report, expectedTotals, expectedText string) {
	t.Helper()
	var text strings.Builder
	report.WriteText(&text)
	if formatTotals(report.Totals) != expectedTotals || !strings.Contains(text.String(), expectedText) ||
		expectedText == "" && len(report.Rejected) > 0 {
		t.Errorf("%s: got\n%sexpected %s and %q", name, text.String(), expectedTotals, expectedText)
	}
}

func checkDryRun(t *testing.T, name, mappingText, content, expectedTotals, expectedText string) {
	t.Helper()
	report := must(must(readContent(t, mappingText, content)).DryRun(t.Context(), func(int) {}))
	checkReport(t, name, report, expectedTotals, expectedText)
}

func TestReadyMappings(t *testing.T) {
	for _, test := range []struct{ name, totals, text string }{
		{"square", "{104772 42 450 1 2}", "records of other stores: 1, with 310 minor units\nOther store: \"Harbor Road\""},
		{"toast", "{1950 4 0 0 2}", "voided or cancelled lines: 1, with 400"},
		{"shopify", "{3100 8 1300 3 3}", "records of other stores: 2, with 850"},
	} {
		checkDryRun(t, test.name, readReadyMapping(test.name), readSample(test.name+".csv"), test.totals, test.text)
	}
}

// formatOrder returns a Shopify export of one order. order has the status, the time of cancellation, subtotal,
// shipping, taxes and total. Each item has its name, SKU, quantity and price.
func formatOrder(order string, items ...string) string {
	content := "Name,Email,Location,Created at,Currency,Lineitem discount,Financial Status,Cancelled at,Subtotal," +
		"Shipping,Taxes,Total,Lineitem name,Lineitem sku,Lineitem quantity,Lineitem price\n"
	for _, item := range items {
		content += fmt.Sprintf("#1,,Main Street,2027-01-04 10:00:00 -0500,USD,0.00,%s,%s\n", order, item)
		order = ",,,,,"
	}
	return content
}

func TestShopifyNetSales(t *testing.T) {
	const milk, tip, card = "Milk,milk,2,6.00", "Tip,,1,2.00", "Gift Card - $50.00,,1,50.00"
	const zero, whole, net = "{0 0 0 0 0}", "{1200 2 0 0 1}", "{1000 2 0 0 1}"
	for _, test := range []struct{ name, mappingLine, content, totals, text string }{
		{"added tax", "", formatOrder("paid,,12.00,5.00,2.00,19.00", milk), whole, ""},
		{"included tax", "", formatOrder("paid,,12.00,0.00,2.00,12.00", milk), net, "in prices: 1, with 200"},
		{"included tax and shipping", "", formatOrder("paid,,12.00,6.00,3.00,18.00", milk), zero, "shipping_is_taxed"},
		{"taxed shipping", "shipping_is_taxed: true", formatOrder("paid,,12.00,6.00,3.00,18.00", milk), net, ""},
		{"untaxed shipping", "shipping_is_taxed: false", formatOrder("paid,,12.00,6.00,2.00,18.00", milk), net, ""},
		{"waived shipping", "", formatOrder("paid,,12.00,5.00,2.00,14.00", milk), whole, ""},
		{"waived shipping equal to the tax", "prices_include_tax: false",
			formatOrder("paid,,12.00,2.00,2.00,14.00", milk), whole, ""},
		{"duties", "", formatOrder("paid,,12.00,0.00,2.00,17.00", milk), zero, "set prices_include_tax"},
		{"duties and the key", "prices_include_tax: true", formatOrder("paid,,12.00,0.00,2.00,17.00", milk), net, ""},
		{"tip", "", formatOrder("paid,,14.00,0.00,0.00,14.00", milk, tip), whole, `type "tip": 1, with 200`},
		{"tip and discount", "", formatOrder("paid,,12.00,0.00,0.00,12.00", milk, tip), net, ""},
		{"tip outside the subtotal", "", formatOrder("paid,,10.00,0.00,0.70,12.70", milk, tip), net, ""},
		{"gift card", "", formatOrder("paid,,50.00,0.00,0.00,50.00", card), zero, `"gift card": 1, with 5000`},
		{"gift card and discount", "", formatOrder("paid,,60.00,0.00,0.00,60.00", card, milk), net, ""},
		{"similar names", "", formatOrder("paid,,12.00,0.00,0.00,12.00", "Gift card holder,,1,6.00", "Tip,milk,1,6.00"),
			whole, ""},
		{"cancelled", "", formatOrder("paid,2027-01-04 11:00:00 -0500,26.00,0.00,0.00,26.00", milk, tip, milk),
			"{2400 4 2400 4 1}", ""},
		{"pending", "", formatOrder("pending,,12.00,0.00,0.00,12.00", milk), whole, ""},
		{"partial refund", "", formatOrder("partially_refunded,,24.00,0.00,0.00,24.00", milk, milk), zero,
			"rejected records: 2400"},
		{"other currency", "", strings.Replace(formatOrder("paid,,12.00,0.00,0.00,12.00", milk), "USD", "CAD", 1), zero,
			"is in CAD"},
	} {
		checkDryRun(t, test.name, readReadyMapping("shopify")+test.mappingLine, test.content, test.totals, test.text)
	}
	checkDryRun(t, "ignored status", strings.Replace(readReadyMapping("shopify"), "pending: sale", "pending: ignore", 1),
		formatOrder("pending,,24.00,0.00,0.00,24.00", milk, milk), zero, `Financial Status "pending": 2, with 2400`)
}

func TestLaterShopifyExportAddsTheCancellation(t *testing.T) {
	store := startGateway(t, testCatalog)
	for _, step := range [][2]string{
		{"pending,", "{1200 2 0 0 1}"}, {"paid,", "{1200 2 0 0 1}"},
		{"paid,2027-01-06 09:00", "{1200 2 1200 2 1}"}, {"refunded,2027-01-06 09:00", "{1200 2 1200 2 1}"},
	} {
		content := formatOrder(step[0]+",12.00,0.00,0.00,12.00", "Milk,milk,2,6.00")
		report := sendImport(t, store, must(readContent(t, readReadyMapping("shopify"), content)))
		checkOutcome(t, step[0], describeGateway(t, store), joinMessages(report), step[1], "")
	}
}

func TestSquareVoidedItemsAndGiftCardsAreNoSales(t *testing.T) {
	content := "Date,Time,Location,Event Type,Customer ID,Transaction ID,Category,Item,Qty,Net Sales\n"
	for _, row := range []string{"a,milk,Milk,1.0,$3.00", "a,bread,Bread (Voided),2.0,$0.00",
		"b,milk,Milk (Voided),1.0,$0.00", "c,None,eGift Card,1.0,$25.00"} {
		content += "2027-01-04,09:10:21,Main Street,Payment,," + row + "\n"
	}
	checkDryRun(t, "square", readReadyMapping("square"), content, "{300 1 0 0 1}", `"voided item": 2, with 0`)
}

func TestToastSharesOfAnItem(t *testing.T) {
	for quantities, units := range map[string]int{
		"0.5 0.5": 1, "0.33 0.33 0.33": 1, "1.5 1.5 2": 5, "0.5": 1, "0.42 1.3": 2, "0.25 0.25 0.25 0.25 0.5 0.5": 2,
	} {
		content := "Location,Order Id,Order Date,Item Selection Id,Sales Category,Net Price,Qty,Void?,Deferred\n"
		for index, quantity := range strings.Fields(quantities) {
			content += fmt.Sprintf("Main Street,1,1/4/27 7:05 PM,%d,bread,3.00,%s,false,false\n", index, quantity)
		}
		expected := fmt.Sprintf("{%d %d 0 0 1}", 300*len(strings.Fields(quantities)), units)
		checkDryRun(t, quantities, readReadyMapping("toast"), content, expected, "")
	}
}

func TestMappingErrorsNameTheKey(t *testing.T) {
	toast, content := readReadyMapping("toast"), readSample("toast.csv")
	checkDescription(t, "missing column", toast, strings.Replace(content, "Location", "Site", 1), "columns.store")
	for mappingLine, expected := range map[string]string{
		"prices_include_tax: true":                      "requires columns.total_tax",
		"currency_decimals: 0":                          "the chain file's is 2",
		"currency: dollar":                              "expected an ISO 4217 code",
		"rules: [{when: {item: Tip}, type: tip}]":       `rule 1: when has the key "item"`,
		"rules: [{when: {category: '('}, type: tip}]":   "rule 1: when.category",
		"rules: [{when: {category: a}, type: gratuit}]": `rule 1: type is "gratuit"`,
	} {
		checkDescription(t, mappingLine, toast+mappingLine, content, expected)
	}
}
