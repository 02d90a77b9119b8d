package importer

import (
	"strings"
	"testing"
)

func TestCouponOfAnExchangeIsNegatedOnlyWithEvidence(t *testing.T) {
	const exchange = "H|A:milk,1,50.00,sale|A:milk,1,-20.00,return|"
	mapping := readSample("cases/till.yaml") + "discount_sign: positive"
	checkFiles(t, noTotals, "the sale or the refund", mapping, expandRows(exchange+"A:milk,1,-10.00,coupon|"))
	checkFiles(t, "{4500 2 2000 1 2}", "", mapping,
		expandRows(exchange+"A:milk,1,-10.00,coupon|B:milk,1,6.00,sale|B:milk,1,-1.00,coupon|"))
	checkFiles(t, "{3500 2 1000 1 2}", "", mapping,
		expandRows("H|A:milk,1,30.00,sale|A:milk,1,-20.00,return|A:milk,1,-10.00,coupon|"+
			"B:milk,1,6.00,sale|B:milk,1,1.00,coupon|"))
	checkFiles(t, "{5500 2 1000 1 2}", "", mapping,
		expandRows(exchange+"A:milk,1,10.00,coupon|B:milk,1,6.00,sale|B:milk,1,-1.00,coupon|"))
	checkFiles(t, noTotals, "the sale or the refund", mapping, expandRows(exchange+"A:milk,1,10.00,coupon|"))
	checkFiles(t, "{4500 2 2000 1 2}", "", mapping,
		expandRows(exchange+"A:milk,1,10.00,coupon|B:milk,1,6.00,sale|B:milk,1,1.00,coupon|"))
}

func TestNegativeDiscountQuantityOfAnExchangeNeedsEvidence(t *testing.T) {
	const exchange = "H|A:milk,1,5.00,sale|A:milk,-1,-2.00,return|A:,-1,-0.50,discount|"
	mapping := readUnitPriceMapping() + "discount_sign: negative"
	checkFiles(t, noTotals, "negative quantity", mapping, expandRows(exchange))
	checkFiles(t, "{1000 2 150 1 2}", "", mapping, expandRows(exchange+"B:milk,1,6.00,sale|B:,1,-1.00,discount|"))
}

func TestRowsWithLineNumbers(t *testing.T) {
	const milk, bread, other = "A:milk,1,50.00,sale,1|", "A:bread,1,2.00,sale,2|", "B:milk,1,1.00,sale,1|"
	const discount, taxes = "A:,,-10.00,discount,|", "A:,,2.50,tax,1|A:,,3.50,tax,1|"
	const itemDiscounts, coupon = "A:,,-1.00,discount,1|A:,,-2.00,discount,1|", "A:milk,1,-1.00,coupon,1|"
	for _, test := range []struct{ name, rows, totals, message string }{
		{"page header", milk + flagHeader + bread, "{5200 2 0 0 1}", ""},
		{"page header after another lane", milk + other + flagHeader + bread, "{5300 3 0 0 2}", ""},
		{"page header before a tender", milk + flagHeader + "A:,,50.00,tender,|", "{5000 1 0 0 1}", ""},
		{"copy with another item", milk + other + flagHeader + bread + other, "{100 1 0 0 1}", "other content"},
		{"overlap with an unnumbered discount", milk + discount + milk + discount, "{4000 1 0 0 1}", ""},
		{"overlap with an edited discount", milk + discount + milk + "A:,,-9.00,discount,|", noTotals, "latest copy"},
		{"two taxes", milk + taxes, "{5000 1 0 0 1}", ""},
		{"two tenders", milk + "A:,,20.00,tender,9|A:,,30.00,tender,9|", "{5000 1 0 0 1}", ""},
		{"two discounts", milk + itemDiscounts, "{4700 1 0 0 1}", ""},
		{"overlap with two discounts", milk + itemDiscounts + milk + itemDiscounts, "{4700 1 0 0 1}", ""},
		{"two equal coupons", milk + coupon + coupon, noTotals, "writes_equal_rows"},
		{"overlap with an edited coupon", milk + coupon + milk + "A:milk,1,-2.00,coupon,1|", noTotals, "latest copy"},
	} {
		t.Run(test.name, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, readSample("cases/till.yaml")+"  line: Extra",
				flagHeader+expandRows(test.rows))
		})
	}
}

func TestPageHeaderInsideAnInterleavedReceiptIsRejected(t *testing.T) {
	checkFiles(t, "{100 1 0 0 1}", "map columns.line", readSample("cases/till.yaml"),
		expandRows("H|A:milk,1,3.00,sale|B:milk,1,1.00,sale|H|A:milk,1,3.00,sale|"))
}

// The file equals two joined exports that overlap by both receipts.
func TestPageHeaderBetweenEqualHalvesOfTwoReceiptsIsNoticed(t *testing.T) {
	const page = "H|A:milk,1,3.00,sale|B:milk,1,1.00,sale|"
	checkFiles(t, noTotals, "both sides of a header", readSample("cases/till.yaml"), expandRows(page+page))
}

func TestDelimitersAtTheEndOfRows(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	checkFiles(t, "{300 1 0 0 1}", "remove the delimiters at its end", mapping,
		expandRows("H|A:milk,1,3.00,sale|B:milk,1,1.00,sale,|"))
}

func TestPOSLogVoidOfPartOfALine(t *testing.T) {
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "9.00", "<Quantity>3</Quantity>")+
		"<LineItem><Voids><ItemLink>milk</ItemLink></Voids><Sale><MerchandiseHierarchy>milk</MerchandiseHierarchy>"+
		"<ExtendedAmount>-3.00</ExtendedAmount><Quantity>-1</Quantity></Sale></LineItem>")
	checkFiles(t, noTotals, "void_style: negative_line", "shopper_id: none", content)
	checkFiles(t, "{600 2 0 0 1}", "", "shopper_id: none\nvoid_style: negative_line", content)
	checkFiles(t, noTotals, "", "shopper_id: none", strings.Replace(content, "-3.00", "-9.00", 1))
}

func TestPOSLogCancellationLeavesItsNumberToALaterSale(t *testing.T) {
	sale := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	cancelled := strings.Replace(formatTransaction(1, "", "Canceled", formatItem("Sale", "milk", "9.00", "")),
		"T10:00", "T09:50", 1)
	s := newTestStore(t, testCatalog)
	s.checkImport("0 2027-01-04", "is not a number", "shopper_id: none", strings.Replace(sale, "5.00", "x", 1))
	s.checkImport("0 2027-01-04", "stays a gap", "shopper_id: none", cancelled)
	for _, content := range []string{cancelled + sale, cancelled + sale, cancelled} {
		s.checkImport("500", "", "shopper_id: none", content)
	}
}

func TestPOSLogExchangeTransactionIsRead(t *testing.T) {
	content := formatTransaction(1, "", "",
		formatItem("Sale", "milk", "5.00", "")+formatItem("Return", "bread", "2.00", ""))
	checkFiles(t, "{500 1 200 1 1}", "", "shopper_id: none",
		strings.Replace(content, "<RetailTransaction", `<RetailTransaction TypeCode="ExchangeTransaction"`, 1))
}

func TestPOSLogVoidedOriginalBesideItsPostVoid(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	later := formatTransaction(1, "", "Voided", milk) +
		formatTransaction(2, "", "PostVoided", formatLink("PostVoid", 1, "2027-01-04"))
	newTestStore(t, testCatalog).checkImport("0", "", "shopper_id: none", later)
	s := newTestStore(t, testCatalog)
	s.checkImport("500", "", "shopper_id: none", formatTransaction(1, "", "Finished", milk))
	s.checkImport("0", "", "shopper_id: none", later)
}

func TestRowThatLostAFieldIsNoOtherStoresRow(t *testing.T) {
	content := formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,2,6.00")
	_, row, _ := strings.Cut(content, "\n")
	damaged := strings.Replace(row, "#1,,", "#2,", 1)
	checkFiles(t, noTotals, "has 15 fields", readReadyMapping("shopify"),
		formatOrder("")+damaged+row)
}
