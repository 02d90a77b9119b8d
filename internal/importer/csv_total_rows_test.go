package importer

import (
	"fmt"
	"strings"
	"testing"
)

func readFirstRowMapping() string {
	return readSample("cases/till.yaml") + "  item: Extra\nfirst_row_columns: [Lane, Receipt, Time]\n"
}

func TestTotalRowInAnotherLanguageIsNoItem(t *testing.T) {
	content, mapping := flagHeader+expandRows("A:milk,1,3.00,sale,Milk|B:milk,1,2.00,sale,Milk|"), readFirstRowMapping()
	for _, label := range []string{"Summe", "GESAMT:", "Zwischensumme", "Totaal", "Razem", "Итого", "合計"} {
		checkFiles(t, "{500 2 0 0 2}", "", mapping, content+",,,"+label+",,2,5.00,,\n")
		checkFiles(t, "{300 1 0 0 1}", "a total or an item", mapping, content+",,,,,2,5.00,,"+label+"\n")
		checkFiles(t, "{300 1 0 0 1}", "a total or an item", mapping, content+",,,,"+label+",2,5.00,,\n")
		checkFiles(t, "{1000 4 0 0 2}", "", mapping, content+",,,,milk,2,5.00,,"+label+"\n")
		checkFiles(t, "{1000 4 0 0 2}", "", mapping+fmt.Sprintf("categories: {%q: milk}", label),
			content+",,,,"+label+",2,5.00,,\n")
		checkFiles(t, "{300 1 0 0 1}", "a total or an item", mapping, content+expandRows("B:,1,2.00,,")+label+"\n")
	}
	for _, name := range []string{"Dim Sum", "SoMa"} {
		checkFiles(t, "{1000 4 0 0 2}", "", mapping, content+",,,,,2,5.00,,"+name+"\n")
	}
}

func TestRowWithTheSumOfThePreviousRowsIsRejected(t *testing.T) {
	formatBlock := func(firstNumber int, lastRow string) string {
		return repeatRow("1,%[1]d,2027-01-04 10:%[1]d,,milk,1,1.00,sale,Milk", firstNumber, 5) + lastRow
	}
	const sumRow = ",,,,,5,5.00,,Umsatz Schicht\n"
	content, mapping := flagHeader+formatBlock(10, sumRow)+formatBlock(20, sumRow), readFirstRowMapping()
	s := newTestStore(t, testCatalog)
	s.checkImport("800 2027-01-04", "sum of the 5 rows", mapping, content)
	s.checkImport("1000", "", mapping+"rules: [{when: {item: Umsatz.*}, type: ignore}]", content)
	checkFiles(t, "{1000 10 0 0 5}", "", mapping, flagHeader+formatBlock(10, ",,,,milk,5,5.00,,Milk\n"))
	checkFiles(t, "{900 6 0 0 5}", "", mapping, flagHeader+formatBlock(10, ",,,,,1,4.00,,Candle\n"))
}

func TestReceiptsTotalRowIsRejectedUnderAnyLabel(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  item: Extra\n"
	formatReceipts := func(rows string) string {
		return flagHeader + expandRows(rows+strings.ReplaceAll(rows, "A:", "B:")+strings.ReplaceAll(rows, "A:", "C:"))
	}
	const items = "A:milk,1,10.00,,Milk|A:bread,1,5.00,,Bread|"
	for _, rows := range []string{
		items + "A:,2,15.00,,LABEL|", "A:LABEL,2,15.00,,LABEL|" + items, items + "A:,1,1.20,tax,VAT|A:,2,16.20,,LABEL|",
		items + "A:,2,15.00,,LABEL|A:,2,15.00,,LABEL due|",
	} {
		for _, label := range []string{"Transaction Total", "Te betalen"} {
			content := strings.ReplaceAll(formatReceipts(rows), "LABEL", label)
			checkFiles(t, noTotals, "add a rule of type ignore", mapping, content)
			checkFiles(t, "{4500 6 0 0 3}", "", mapping+"rules: [{when: {item: "+label+".*}, type: ignore}]", content)
		}
	}
	checkFiles(t, noTotals, "a total or an item", mapping, formatReceipts("A:milk,1,3.00,,Milk|A:,1,3.00,,Te betalen|"))
	checkFiles(t, noTotals, "a total or an item", mapping, formatReceipts(items+"A:,2,16.20,,** Ticket total **|"))
	// An item that equals the sum by chance.
	checkFiles(t, "{3700 5 0 0 3}", "", mapping,
		flagHeader+expandRows(items+"A:,1,15.00,,Candle|B:milk,1,3.00,,Milk|C:,1,4.00,,Candle|"))
}
