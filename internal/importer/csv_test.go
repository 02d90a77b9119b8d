package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/importer/mapping"
)

const tillHeader = "Lane,Receipt,Time,Shopper,Category,Qty,Amount,Type\n"

// expandRows writes the rows of a test in full: H is the header, and A, B and C start a row of three receipts.
func expandRows(rows string) string {
	return strings.NewReplacer("H|", tillHeader, "|", "\n", "A:", "1,1,2027-01-04 10:00,,",
		"B:", "1,2,2027-01-04 11:00,,", "C:", "1,3,2027-01-04 12:00,,").Replace(rows)
}

func TestCSVTotals(t *testing.T) {
	const milk, bread, returned = "milk,1,3.00,sale|", "bread,1,2.00,sale|", "bread,-1,-8.00,return|"
	const a, b, c, zero = "A:" + milk, "B:" + milk + "B:" + bread, "C:" + bread, "{0 0 0 0 0}"
	const amountLast = "Lane,Receipt,Time,Shopper,Category,Qty,Type,Amount|"
	for _, test := range []struct{ name, mappingLine, rows, totals, message string }{
		{"joined exports", "", "H|" + a + b + c + "H|" + a + b + c, "{1000 4 0 0 3}", ""},
		{"joined at one receipt", "", "H|" + a + b + "H|" + b + c, "{500 2 0 0 2}", "each export as its own file"},
		{"joined with a title and a BOM", "", "H|" + a + b + c + "Sales report|\ufeffH|" + a + b + c, "{1000 4 0 0 3}", ""},
		{"joined with reordered columns", "", "H|" + a + amountLast + "B:milk,1,sale,4.00|", "{700 2 0 0 2}", ""},
		{"joined without a header", "", "H|" + a + b + a + b + c, "{200 1 0 0 1}", "overlapping exports"},
		{"joined inside a receipt", "", "H|" + a + "B:" + milk + "H|" + b, "{300 1 0 0 1}", "with other content"},
		{"joined with an invalid copy", "", "H|B:" + milk + a + "H|B:" + milk + "B:bread,1,x,sale|", "{300 1 0 0 1}",
			"is not a number"},
		{"receipt numbers cut to 15 digits", "", "H|1,900000012345678000,2027-01-04 10:00,," + milk +
			"1,900000012345678000,2027-01-04 10:09,," + milk, zero, "export it as text"},
		{"page header inside a receipt", "", "H|B:" + milk + "H|B:" + bread, zero, "remove a page header"},
		{"item scanned twice", "writes_equal_rows: true", "H|" + a + c + a, "{800 3 0 0 2}", ""},
		{"row without a receipt number", "", "H|" + a + "1,,2027-01-04 10:00,," + bread + c, "{200 1 0 0 1}", "line 3"},
		{"shifted row", "", "H|" + a + "x,A:" + bread, zero, "line 3 may belong"},
		{"one short row", "", "H|" + a + "B:milk,1,12|" + c, "{500 2 0 0 2}", "may have been cut"},
		{"omitted empty fields", "", "H|A:milk,1,3.00|B:milk,1,1.00", "{400 2 0 0 2}", ""},
		{"cut after a delimiter", "", "H|" + a + "B:milk,1,12.75,", "refused", "may have been cut"},
		{"cut inside the last amount", "", amountLast + "A:milk,1,sale,12.7", "refused", "may have been cut"},
		{"no final line break", "", amountLast + "A:milk,1,sale,12.75", "{1275 1 0 0 1}", ""},
		{"separator proved by a later row", "", "H|A:milk,1,1.250,sale|B:milk,1,\"0,50\",sale|", "{125050 2 0 0 2}",
			""},
		{"exchange with two discounts", "", "H|" + a + "A:" + returned + "A:,,1.00,discount|A:,,-0.50,discount|",
			"{250 1 700 1 1}", ""},
		{"exchange on a till with positive discounts", "",
			"H|" + a + "A:" + returned + "A:,,1.00,discount|" + c + "C:,,0.50,discount|", "{350 2 800 1 2}", ""},
		{"exchange without signs", "", "H|" + a + "A:bread,1,8.00,return|A:,,1.00,discount|", zero,
			"set discount_sign"},
		{"return with a discount", "", "H|A:" + returned + "A:,,-1.00,discount|", "{0 0 700 1 0}", ""},
		{"return with a coupon row", "", "H|A:" + returned + "A:milk,1,0.50,coupon|", "{0 0 750 1 0}", ""},
		{"voided return line", "", "H|A:" + returned + "A:" + returned + "A:bread,1,8.00,return|", "{0 0 800 1 0}", ""},
		{"exchange by sign", "returns: negative_quantity", "H|" + a + "A:bread,-1,-8.00,sale|", "{300 1 800 1 1}", ""},
		{"row that a spreadsheet has quoted whole", "", "H|" + a + `"T1,1,2027-01-04 10:00,,""bread, white"",1,2.00,sale"|`,
			"refused", `line 3 is a whole row`},
		{"joined with another delimiter", "", "H|" + a + strings.ReplaceAll(tillHeader+expandRows("T"+b), ",", ";"),
			"refused", `line 3 is a whole row`},
		{"note with a list", "", "H|" + a + `"Lanes 1, 2, 3, 4, 5, 6, 7, 8, 9"|`, "{300 1 0 0 1}", ""},
		{"both date orders", "", "H|1,1,13/01/2027 10:00,," + milk + "1,2,01/13/2027 10:00,," + milk,
			"refused", "set date_order"},
	} {
		result, err := readContent(t, readSample("cases/till.yaml")+test.mappingLine, expandRows(test.rows))
		totals, messages := runDryRun(t, result, err)
		checkOutcome(t, test.name, totals, messages, test.totals, test.message)
	}
}

func TestUnitPriceAndSubtotal(t *testing.T) {
	const mapping = "shopper_id: none\nreceipt_scope: store\nfirst_row_columns: [r, t]\n" +
		"columns: {receipt: r, time: t, category: c, quantity: q, unit_price: p, subtotal: s}"
	for _, test := range []struct{ rows, totals, message string }{
		{"0.42,2.99,1.26", "{126 1 0 0 1}", ""},
		{"10,3.4595,34.60", "{3460 10 0 0 1}", ""},
		{"2,3.00,7.00\n,,bread,1,2.00,", "{700 3 0 0 1}", ""},
		{"2,3.00,", "{0 0 0 0 0}", "columns.subtotal"},
		{"2,3.00,8.00", "{0 0 0 0 0}", "a row may be missing"},
		{"99999999999,99999999999.00,", "{0 0 0 0 0}", "more than 11 digits"},
	} {
		result, err := readContent(t, mapping, "r,t,c,q,p,s\n1,2027-01-04 10:00,milk,"+test.rows+"\n")
		totals, messages := runDryRun(t, result, err)
		checkOutcome(t, test.rows, totals, messages, test.totals, test.message)
	}
}

func TestOriginalTimeIsConvertedToTheStoresDate(t *testing.T) {
	header, _, _ := strings.Cut(readSample("cases/void_in_report.csv"), "\n")
	content := header + "\n1,2,2027-01-05 02:10,,,,,void,1,2027-01-05 02:00,1\n"
	checkDescription(t, "void", readSample("cases/linked.yaml")+"time_zone: UTC", content, "original_id:1-20270104-1,")
}

func TestCurrencies(t *testing.T) {
	catalog := *testCatalog
	catalog.Currency = ""
	s := &testStore{T: t, catalog: &catalog, directory: t.TempDir()}
	for _, test := range []struct{ mappingLine, first, second, totals, message string }{
		{"", "10.00 USD", "200.00 MXN", "refused", "has amounts in MXN"},
		{"", "$10.00", "€2.00", "refused", "set currency"},
		{"", "US$10.00", "CA$2.00", "refused", "set currency"},
		{"", "$10.00", "2.00 CAD", "{1200 2 0 0 2}", "names no currency"},
		{"", "10.00 EUR", "€2.00", "{1200 2 0 0 2}", "names no currency"},
		{"currency: USD", "$10.00", "200.00 MXN", "{1000 1 0 0 1}", "the amount is in MXN"},
	} {
		first, second := expandRows("A:milk,1,"+test.first+",sale|"), expandRows("B:milk,1,"+test.second+",sale|")
		for _, files := range [][]string{{tillHeader + first + second}, {tillHeader + first, tillHeader + second}} {
			result, err := s.readFiles(readSample("cases/till.yaml")+test.mappingLine, files...)
			totals, messages := runDryRun(t, result, err)
			checkOutcome(t, test, totals, messages, test.totals, test.message)
		}
	}
}

func TestDecimalsAreThoseOfTheChain(t *testing.T) {
	catalog, mapping := *caseCatalog, must(mapping.ReadFile("testdata/cases/till.yaml"))
	catalog.CurrencyDecimals = new(0)
	result, err := Read(t.Context(), []string{"testdata/cases/one_sale.csv"}, Options{Catalog: &catalog, Mapping: mapping})
	totals, messages := runDryRun(t, result, err)
	checkOutcome(t, "3.00", totals, messages, "{3 1 0 0 1}", "")
}

func TestSkippedAmountsOfOverlappingFilesCountOnce(t *testing.T) {
	content := expandRows("H|A:milk,1,3.00,sale|A:,,0.30,tax|B:,1,25.00,gift card|")
	result := must(readContent(t, readSample("cases/till.yaml"), content, content))
	const expected = `map[receipts with no item:0 rows with Type "gift card":2500 rows with Type "tax":30]`
	if actual := fmt.Sprint(result.report.SkippedCents); actual != expected {
		t.Errorf("skipped_cents is %s, expected %s", actual, expected)
	}
}

func TestItemNamedTotalIsNoTotalRow(t *testing.T) {
	const mapping = "shopper_id: none\nreceipt_scope: store\nfirst_row_columns: [r, t]\ncategories: {Total 0%: milk}\n" +
		"columns: {receipt: r, time: t, category: c, quantity: q, amount: a}"
	for row, expected := range map[string]string{
		",,Total Crunch,bread,1,2.00": "{500 2 0 0 1}", ",,,Total 0%,1,2.00": "{500 2 0 0 1}",
		",,Total,,1,3.00": "{300 1 0 0 1}", ",,,Total,1,3.00": "{300 1 0 0 1}", "Total,,,milk,1,3.00": "{300 1 0 0 1}",
		",,Total Crunch,,1,2.00": "{0 0 0 0 0}; can be a total or an item",
	} {
		result, err := readContent(t, mapping, "r,t,item,c,q,a\n1,2027-01-04 10:00,Skimmed,milk,1,3.00\n"+row+"\n")
		totals, messages := runDryRun(t, result, err)
		expected, message, _ := strings.Cut(expected, "; ")
		checkOutcome(t, row, totals, messages, expected, message)
	}
}
