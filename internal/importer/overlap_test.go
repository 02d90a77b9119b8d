package importer

import (
	"strings"
	"testing"
)

func readLineMapping() string { return readSample("cases/till.yaml") + "  line: Extra\n" }

func TestPartsAroundAHeaderAreCopiesOnlyWithEvidence(t *testing.T) {
	const message = "both sides of a header"
	mapping := readSample("cases/till.yaml")
	laneless := strings.Replace(mapping, "  lane: Lane\n", "", 1)
	repeatPage := func(rows string) string { return strings.Repeat(tillHeader+rows, 2) }
	checkFiles(t, noTotals, message, mapping, repeatPage(expandRows("A:milk,1,3.00,sale|A:bread,1,2.00,sale|")))
	checkFiles(t, noTotals, message, mapping,
		expandRows("H|A:milk,1,3.00,sale|H|A:milk,1,3.00,sale|A:,,6.00,tender|"))
	// Each of three lanes can have an open receipt at the end of a page.
	concurrent := repeatRow("%[1]d,%[1]d,2027-01-04 10:0%[1]d,,milk,1,1.00,sale", 1, 3)
	checkFiles(t, noTotals, message, mapping, repeatPage(concurrent))
	checkFiles(t, "{300 3 0 0 3}", "", mapping, tillHeader+concurrent, tillHeader+concurrent)
	oneLane := repeatRow("1,%[1]d,2027-01-04 10:0%[1]d,,milk,1,1.00,sale", 1, 3)
	checkFiles(t, "{300 3 0 0 3}", "", mapping, repeatPage(oneLane))
	checkFiles(t, noTotals, message, laneless+"receipt_scope: day", repeatPage(oneLane))
	checkFiles(t, "{300 3 0 0 3}", "", laneless+"receipt_scope: day",
		repeatPage(repeatRow("1,%[1]d,2027-01-04 10:%[1]d0,,milk,1,1.00,sale", 1, 3)))
	// A report that is grouped by item repeats receipts, but not successive ones.
	checkFiles(t, "{200 2 0 0 2}", message, mapping,
		tillHeader+repeatRow("1,%[1]d,2027-01-04 10:%[1]d0,,milk,1,1.00,sale", 1, 5)+tillHeader+
			"1,1,2027-01-04 10:10,,milk,1,1.00,sale\n1,3,2027-01-04 10:30,,milk,1,1.00,sale\n"+
			"1,5,2027-01-04 10:50,,milk,1,1.00,sale\n")
}

func TestCopyWithNewLineIDsIsNoSecondPage(t *testing.T) {
	for _, rows := range []string{
		"A:milk,1,3.00,sale,77|H|A:milk,1,4.00,sale,99|",
		"A:milk,1,3.00,sale,a7|B:milk,1,1.00,sale,c2|H|A:milk,1,3.00,sale,f1|B:milk,1,1.00,sale,09|",
		"A:milk,1,3.00,sale,1|A:bread,1,0.10,sale,|H|A:milk,1,3.00,sale,2|A:bread,1,0.10,sale,|",
		"A:milk,1,3.00,sale,|H|A:milk,1,3.00,sale,1|",
		"A:milk,1,3.00,sale,1|A:,,-1.00,discount,1|H|A:,,-0.50,discount,1|",
	} {
		checkFiles(t, noTotals, "both sides of a header", readLineMapping(),
			flagHeader+expandRows(strings.ReplaceAll(rows, "H|", flagHeader)))
	}
}

func TestReceiptOfEqualRowsNeedsEvidence(t *testing.T) {
	mapping, twice := readSample("cases/till.yaml"), expandRows("A:milk,1,3.00,sale|A:milk,1,3.00,sale|")
	others := tillHeader + repeatRow("2,%[1]d,2027-01-04 09:%[1]d,,milk,1,1.00,sale", 10, 20)
	checkFiles(t, "{2000 20 0 0 20}", "writes_equal_rows", mapping, others+twice)
	checkFiles(t, "{2600 22 0 0 21}", "", mapping+"writes_equal_rows: true", others+twice)
	checkFiles(t, "{2900 25 0 0 22}", "", mapping,
		others+twice+expandRows("B:milk,1,1.00,sale|B:milk,1,1.00,sale|B:bread,1,1.00,sale|"))
	checkFiles(t, "{800 4 0 0 2}", "", mapping, tillHeader+twice+expandRows("B:milk,1,1.00,sale|B:milk,1,1.00,sale|"))
	// A till that has no quantities over 1 in its baskets writes a row for each unit.
	basket := expandRows("B:milk,1,1.00,sale|B:bread,1,1.00,sale|")
	checkFiles(t, "{2800 24 0 0 22}", "", mapping, others+twice+basket)
	checkFiles(t, "{2200 23 0 0 21}", "writes_equal_rows", mapping,
		others+twice+strings.Replace(basket, "milk,1", "milk,2", 1))
	checkFiles(t, "{2200 22 0 0 21}", "writes_equal_rows", mapping,
		others+basket+strings.Repeat(expandRows("C:milk,1,1.00,sale|C:bread,1,1.00,sale|"), 2))
	s := newTestStore(t, testCatalog)
	s.checkImport("2000 2027-01-04", "writes_equal_rows", mapping, others+twice)
	s.checkImport("2300", "", mapping, others+expandRows("A:milk,1,3.00,sale|"))
}

func TestSubtotalShowsWhetherEqualRowsAreCopies(t *testing.T) {
	content := formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,2,6.00")
	_, row, _ := strings.Cut(content, "\n")
	checkFiles(t, noTotals, "writes_equal_rows", readReadyMapping("shopify"), content+row)
	checkFiles(t, "{550 2 0 0 1}", "", readSample("cases/till.yaml")+"  subtotal: Extra",
		flagHeader+expandRows("A:milk,1,3.00,sale,5.50|A:milk,1,3.00,sale,5.50|"))
}

func TestRepeatedRowWithinTheDiscountIsRejected(t *testing.T) {
	const milk, bread, cause = "Milk,milk,1,10.00", "Bread,bread,1,2.00", "exceed the subtotal by a repeated row"
	for _, test := range []struct{ subtotal, mappingLine, totals, message string }{
		{"14.00", "", "{1400 3 0 0 1}", ""},
		{"12.01", "", "{1201 3 0 0 1}", ""},
		{"12.00", "", noTotals, cause},
		{"11.00", "", noTotals, cause},
		{"12.00", "writes_equal_rows: true", "{1200 3 0 0 1}", ""},
	} {
		checkFiles(t, test.totals, test.message, readReadyMapping("shopify")+test.mappingLine,
			formatOrder("paid,,"+test.subtotal+",0.00,0.00,"+test.subtotal, milk, bread, bread))
	}
	checkFiles(t, "{400 3 0 0 1}", "", readSample("cases/till.yaml")+"  subtotal: Extra", flagHeader+expandRows(
		"A:bread,1,1.00,sale,4.00|A:milk,1,3.00,sale,4.00|A:milk,1,3.00,sale,4.00|A:,,-3.00,discount,4.00|"))
}

func TestVoidedAndReturnedRowsAreNoExcessOverTheSubtotal(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  subtotal: Subtotal\n  void: Void\nvoid_style: flagged_row"
	header := strings.Replace(tillHeader, "\n", ",Subtotal,Void\n", 1)
	const sales = "A:bread,1,1.00,sale,,|A:milk,1,3.00,sale,,|A:milk,1,3.00,sale,,|"
	checkFiles(t, "{700 3 0 0 1}", "", mapping, header+expandRows(sales+"A:milk,1,5.00,sale,7.00,Y|"))
	checkFiles(t, "{700 3 500 1 1}", "", mapping, header+expandRows(sales+"A:milk,1,5.00,return,2.00,|"))
	checkFiles(t, noTotals, "by a repeated row", mapping, header+expandRows(sales+"A:milk,1,5.00,sale,4.00,Y|"))
}

// Each sequence of up to five rows is cut into two exports in every way that overlaps, and joined without a header.
func TestNumberedOverlapCountsOnceOrIsRejected(t *testing.T) {
	expandLetters := strings.NewReplacer("1", "A:milk,1,50.00,sale,1|", "2", "A:bread,1,20.00,sale,2|",
		"d", "A:,,-1.00,discount,1|", "u", "A:,,-0.10,discount,|", "B", "B:milk,1,7.00,sale,1|").Replace
	describeRows := func(letters, mappingLine string) string {
		return describeImport(t, readLineMapping()+mappingLine, flagHeader+expandRows(expandLetters(letters)))
	}
	maxRowCount := 5
	if testing.Short() {
		maxRowCount = 3
	}
	for pending := []string{"1"}; len(pending) > 0; pending = pending[1:] {
		letters := pending[0]
		expected := describeRows(letters, "writes_equal_rows: true")
		if whole := describeRows(letters+letters, "writes_equal_rows: true"); whole != expected {
			t.Errorf("two copies of %s gave\n%sexpected\n%s", letters, whole, expected)
		}
		// Equal rows of the till itself hide an overlap that has no item.
		hasEqualRows := strings.Count(letters, "d") > 1 || strings.Count(letters, "u") > 1
		for end := range len(letters) {
			for start := range end + 1 {
				if hasEqualRows && !strings.ContainsAny(letters[start:end+1], "12B") {
					continue
				}
				joined := letters[:end+1] + letters[start:]
				for line := range strings.Lines(describeRows(joined, "")) {
					if !strings.HasPrefix(line, "rejected") && !strings.Contains(expected, line) {
						t.Errorf("%s, an overlap of %s, gave %sexpected\n%s", joined, letters, line, expected)
					}
				}
			}
		}
		for _, next := range "2duB" {
			if len(letters) < maxRowCount && (next == 'd' || next == 'u' || !strings.ContainsRune(letters, next)) {
				pending = append(pending, letters+string(next))
			}
		}
	}
}

func TestReceiptOnManyPagesKeepsTheLineLimit(t *testing.T) {
	const row = "1,1,2027-01-04 10:00,,milk,1,1.00,sale,%d"
	checkFiles(t, noTotals, "more than 5000 lines", readLineMapping(),
		flagHeader+repeatRow(row, 1, 3000)+flagHeader+repeatRow(row, 3001, 3000))
}

func TestDamagedRowRejectsItsReceiptAcrossPagesAndWrongClocks(t *testing.T) {
	const other = "2,7,2027-01-04 10:00:02,,milk,1,2.00,sale\n"
	const last, unnumbered = "1,7,2027-01-04 10:00:11,,milk,1,4.00,sale\n", "1,,2027-01-04 10:00:01,,milk,1,1.00,sale\n"
	later := strings.Replace(other, "00:02", "00:12", 1)
	checkFiles(t, noTotals, "may belong", readSample("cases/till.yaml"),
		tillHeader+strings.Join([]string{unnumbered, other, last, later}, tillHeader))
	reset := strings.NewReplacer("2027-01-04", "2000-01-01").Replace
	shifted := reset(other) + "1,2027-01-04 10:00:20,,milk,1,1.00,sale\n" + reset(later)
	for _, rows := range []string{last + shifted, shifted + last} {
		if result := must(readContent(t, readSample("cases/till.yaml"), tillHeader+rows)); len(result.entries) != 0 {
			t.Errorf("%s is valid without its shifted row", result.entries[0].ID)
		}
	}
}
