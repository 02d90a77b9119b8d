package importer

import (
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const noTotals = "{0 0 0 0 0}"

func checkFiles(t *testing.T, expectedTotals, expectedMessage, mappingText string, contents ...string) {
	t.Helper()
	result, err := readContent(t, mappingText, contents...)
	totals, messages := runDryRun(t, result, err)
	checkOutcome(t, "dry run", totals, messages, expectedTotals, expectedMessage)
}

func TestSubtotalOfAReceiptWithReturns(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  subtotal: Subtotal\ndiscount_sign: negative"
	const milk = "A:milk,1,50.00,sale|"
	for _, test := range []struct{ rows, subtotal, totals, message string }{
		{milk + "A:bread,1,10.00,return|", "40.00", "{5000 1 1000 1 1}", ""},
		{milk + "A:bread,1,-46.00,return|A:,,-5.00,discount|", "-1.00", "{4500 1 4600 1 1}", ""},
		{"A:milk,1,-10.00,return|A:milk,1,-2.00,coupon|", "-8.00", "{0 0 800 1 0}", ""},
		{milk + "A:bread,1,-40.00,return|", "5.00", noTotals, "discount row"},
		{milk + "A:bread,1,-50.00,return|", "5.00", noTotals, "discount row"},
		{milk, "-50.00", noTotals, "the subtotal is -5000"},
	} {
		rows := expandRows(strings.ReplaceAll(test.rows, "|", ","+test.subtotal+"|"))
		checkFiles(t, test.totals, test.message, mapping, strings.Replace(tillHeader, "\n", ",Subtotal\n", 1)+rows)
	}
}

func TestUnsignedCouponDoesNotRaiseSales(t *testing.T) {
	mapping, content := readSample("cases/till.yaml"), expandRows("H|A:milk,1,3.00,sale|A:milk,1,0.50,coupon|")
	checkFiles(t, noTotals, "discount_sign: positive", mapping, content)
	checkFiles(t, "{250 1 0 0 1}", "", mapping+"discount_sign: positive", content)
}

func TestDifferingCopiesInOneFileAreRejected(t *testing.T) {
	const first = "Main Street,1,10,1/4/27 9:00 AM,milk,1,50.00,false,false\n"
	second, toast := strings.Replace(first, "50.00", "45.00", 1), readReadyMapping("toast")
	checkFiles(t, noTotals, "other content", toast, toastHeader+first+toastHeader+second)
	checkFiles(t, noTotals, "one line number", toast, toastHeader+first+second)
	paid := formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,2,6.00")
	refunded := strings.Replace(paid, "paid", "refunded", 1)
	_, refundedRow, _ := strings.Cut(refunded, "\n")
	checkFiles(t, noTotals, "other content", readReadyMapping("shopify"), paid+refunded)
	checkFiles(t, noTotals, "differs between the rows", readReadyMapping("shopify"), paid+refundedRow)
}

func TestCopyThatIsVoidedInFullIsCompared(t *testing.T) {
	const row = toastHeader + "Main Street,1,10,1/4/27 9:00 AM,milk,1,50.00,"
	checkFiles(t, noTotals, "other content", readReadyMapping("toast"), row+"false,false\n", row+"true,false\n")
}

func TestOverlapWithInterleavedLanesIsRejected(t *testing.T) {
	const rows = "1,1,2027-01-04 10:00:00,,milk,1,1.00,sale\n2,1,2027-01-04 10:00:10,,milk,1,2.00,sale\n" +
		"1,1,2027-01-04 10:00:20,,milk,1,1.00,sale\n2,1,2027-01-04 10:00:30,,milk,1,2.00,sale\n"
	const edited = "1,2,2027-01-04 10:01:00,,milk,1,4.00,sale\n"
	checkFiles(t, "{500 1 0 0 1}", "overlapping exports", readSample("cases/till.yaml"), tillHeader+rows+edited+rows+
		strings.Replace(edited, "4.00", "3.00", 1)+expandRows("C:milk,1,5.00,sale|"))
}

func TestPointOfACurrencyMarkIsNoDecimalPoint(t *testing.T) {
	for text, expected := range map[string]int64{
		"Rs.250": 25000, "-kr.25": -2500, "Rs. 1,250.50": 125050, "$.50": 50, "USD.50": 0, "USD .50": 50,
	} {
		if actual, err := mapping.ParseAmount(text, 2); actual != expected || (err != nil) != (expected == 0) {
			t.Errorf("an amount was misread: parseAmount(%q) = %d, %v; expected %d", text, actual, err, expected)
		}
	}
}

func TestShopifyRefundedAmountMustAgreeWithTheStatus(t *testing.T) {
	mapping := readReadyMapping("shopify")
	for _, test := range []struct{ status, amount, totals, message string }{
		{"paid", "5.00", noTotals, "has a refund of 500"}, {"refunded", "5.00", noTotals, "has a refund of 500"},
		{"paid", "0.00", "{1200 2 0 0 1}", ""}, {"refunded", "18.00", "{1200 2 1200 2 1}", ""},
		{"refunded", "13.00", "{1200 2 1200 2 1}", ""},
	} {
		header, row, _ := strings.Cut(formatOrder(test.status+",,12.00,5.00,1.00,18.00", "Milk,milk,2,6.00"), "\n")
		content := "Refunded Amount," + header + "\n" + test.amount + "," + row
		checkFiles(t, test.totals, test.message, mapping, content)
	}
}

func TestSecondDocumentOfAMappingIsRefused(t *testing.T) {
	checkFiles(t, "refused", "second YAML document", readSample("cases/till.yaml")+"---\nreturns: by_type",
		expandRows("H|A:milk,1,3.00,sale|"))
}

func TestDamagedStoreNameIsRejected(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  store: Store\n"
	const row = ",1,%[1]d,2027-01-04 10:%[1]d,,milk,1,1.00,sale"
	content := "Store," + tillHeader + repeatRow("S0001"+row, 10, 20)
	checkFiles(t, "{1900 19 0 0 19}", "add it to stores", mapping, content+repeatRow("S#001"+row, 29, 1))
	checkFiles(t, "{2000 20 0 0 20}", "add it to stores", mapping, content+repeatRow("S00"+row, 40, 1))
	checkFiles(t, "{100 1 0 0 1}", "add it to stores", mapping,
		"Store,"+tillHeader+repeatRow("S0001"+row, 10, 1)+repeatRow("<b>S0001</b>"+row, 20, 1))
	checkFiles(t, "{2000 20 0 0 20}", "", mapping+"stores: {S00: other}", content+repeatRow("S00"+row, 29, 1))
	checkFiles(t, "{2000 20 0 0 20}", "", mapping, content+repeatRow("S0002"+row, 10, 20))
}

func TestPOSLogDocumentsThatAreNoPlainSales(t *testing.T) {
	milk := formatItem("Sale", "milk", "12.00", "")
	sale := formatTransaction(1, "", "", milk)
	for _, test := range []struct{ old, replacement, message, types, totals string }{
		{"<RetailTransaction", `<RetailTransaction TypeCode="DispatchDocket"`, "is unknown", "DispatchDocket: ignore",
			noTotals},
		{"<RetailTransaction", `<RetailTransaction OverringFlag="true"`, "is unknown", "Overring: ignore", noTotals},
		{"<EndDateTime>", "<ReceiptReprint/><EndDateTime>", "is unknown", "ReceiptReprint: ignore", noTotals},
		{"<LineItem>", `<LineItem Action="Hold">`, "is unknown", "Hold: sale", "{1200 1 0 0 1}"},
	} {
		content := strings.Replace(sale, test.old, test.replacement, 1)
		checkFiles(t, noTotals, test.message, "shopper_id: none", content)
		checkFiles(t, test.totals, "", "shopper_id: none\ntypes: {"+test.types+"}", content)
	}
}

func TestPOSLogReturnTypeWithSaleLines(t *testing.T) {
	content := formatTransaction(1, "<TransactionType>Refund</TransactionType>", "",
		formatItem("Sale", "milk", "12.00", ""))
	checkFiles(t, noTotals, "map it to return or sale", "shopper_id: none", content)
	checkFiles(t, "{0 0 1200 1 0}", "", "shopper_id: none\ntypes: {Refund: return}", content)
}

func TestPOSLogVoidsLinkWithoutAReversingLine(t *testing.T) {
	body := formatItem("Sale", "milk", "12.00", "") + formatItem("Sale", "bread", "50.00", "") +
		"<LineItem><Voids><ItemLink>bread</ItemLink></Voids></LineItem>"
	checkFiles(t, "{1200 1 0 0 1}", "", "shopper_id: none\nvoid_style: negative_line", formatTransaction(1, "", "", body))
}

func TestPOSLogVoidedCopyIsCompared(t *testing.T) {
	milk := formatItem("Sale", "milk", "12.00", "")
	finished := formatTransaction(1, "", "Finished", milk)
	for _, status := range []string{"Voided", "Canceled"} {
		checkFiles(t, noTotals, "other content", "shopper_id: none", finished, formatTransaction(1, "", status, milk))
	}
	checkFiles(t, "{1200 1 0 0 1}", "", "shopper_id: none", formatTransaction(1, "", "Suspended", milk), finished)
}

func TestPOSLogNetTotalOverridesItemTaxes(t *testing.T) {
	body := formatItem("Sale", "milk", "120.00", `<Tax TaxType="VAT"><Amount>20.00</Amount></Tax>`) +
		"<LineItem><Discount><Amount>12.00</Amount></Discount></LineItem>" + formatTotal("Grand", "108.00") +
		formatTotal("Net", "90.00")
	checkFiles(t, "{9000 1 0 0 1}", "", "shopper_id: none", formatTransaction(1, "", "", body))
}

func TestPOSLogExtensionDoesNotOverrideAnElement(t *testing.T) {
	milk := formatItem("Sale", "milk", "12.00", `<x:ExtendedAmount xmlns:x="urn:x">99.00</x:ExtendedAmount>`)
	checkFiles(t, "{1200 1 0 0 1}", "", "shopper_id: none", formatTransaction(1, "", "", milk))
}

// The file equals that of a shopper who buys one item twice.
func TestOverlapOfOneRowWithoutAHeaderIsRejected(t *testing.T) {
	checkFiles(t, noTotals, "writes_equal_rows", readSample("cases/till.yaml"),
		expandRows("H|A:milk,1,3.00,sale|A:milk,1,3.00,sale|"))
}
