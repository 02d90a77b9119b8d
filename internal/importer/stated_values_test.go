package importer

import (
	"fmt"
	"strings"
	"testing"
)

func TestSingleReceiptUnderAnotherIdentityIsAConflict(t *testing.T) {
	const row = "1,%[1]d,2027-01-04 20:%[1]d:07,,milk,1,%[1]d.00,sale"
	for _, test := range []struct{ name, changedRow, gapDates string }{
		{"number", strings.Replace(row, "1,", "1,A", 1), "2027-01-04"},
		{"lane", strings.Replace(row, "1,", "7,", 1), "2027-01-04"},
		{"time zone", strings.Replace(row, "04 20:", "05 01:", 1), "2027-01-04 2027-01-05"},
	} {
		t.Run(test.name, func(t *testing.T) {
			s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
			s.checkImport("4600", "", mapping, tillHeader+repeatRow(row, 10, 4))
			s.checkImport("10900 "+test.gapDates, "already recorded", mapping,
				tillHeader+repeatRow(test.changedRow, 13, 1)+repeatRow(test.changedRow, 20, 3))
		})
	}
}

func TestAmbiguousNumberNeedsConsistentEvidence(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	checkFiles(t, noTotals, "set decimal_separator", mapping, expandRows("H|A:milk,1.0,12.000,sale|"))
	checkFiles(t, "{349 1 0 0 1}", "set decimal_separator", mapping,
		expandRows(`H|A:milk,1,3.49,sale|B:milk,1,1.250,sale|C:milk,1,"0,50",sale|`))
	checkFiles(t, "{1200 1 0 0 1}", "", mapping+`decimal_separator: "."`, expandRows("H|A:milk,1.0,12.000,sale|"))
}

func TestOneMistypedDateDoesNotDecideTheDateOrder(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	content := tillHeader + repeatRow("1,%d,01/04/2026 10:00,,milk,1,1.00,sale", 1, 3)
	checkFiles(t, "refused", "set date_order", mapping, content+"1,4,21/04/2026 10:00,,milk,1,1.00,sale\n")
	checkFiles(t, "{600 6 0 0 6}", "", mapping, content+repeatRow("1,%d,21/04/2026 10:00,,milk,1,1.00,sale", 4, 3))
}

func TestLastAmountCutAtAThousandsSeparatorIsRefused(t *testing.T) {
	const content = "Lane;Receipt;Time;Shopper;Category;Qty;Type;Amount\n1;1;2027-01-04 10:00;;milk;1;sale;3,49\n" +
		"1;2;2027-01-04 11:00;;milk;1;sale;1.234"
	checkFiles(t, "refused", "may have been cut", readSample("cases/till.yaml"), content)
	checkFiles(t, "{123799 2 0 0 2}", "", readSample("cases/till.yaml"), content+",50")
}

func TestSeveralCutRowsAreRejected(t *testing.T) {
	mapping, whole := readSample("cases/till.yaml"), repeatRow("2,%[1]d,2027-01-04 09:%[1]d,,milk,1,1.00,sale", 10, 20)
	checkFiles(t, "{2000 20 0 0 20}", "may have been cut", mapping, expandRows("H|A:milk,1,12|B:milk,1,12|")+whole)
	checkFiles(t, "{4400 22 0 0 22}", "", mapping, expandRows("H|A:milk,1,12,|B:milk,1,12,|")+whole)
	checkFiles(t, "refused", "may have been cut", mapping, expandRows("H|A:milk,1,12|"+whole+"B:milk,1,12"))
}

func TestPOSLogReturnLinkWithoutAReadableDate(t *testing.T) {
	formatReturn := func(date string) string {
		return formatTransaction(6, "", "", formatItem("Return", "milk", "5.00", "")+formatLink("Return", 5, date))
	}
	checkFiles(t, noTotals, "is not a date", "shopper_id: none", formatReturn("2027-01-0x"))
	checkDryRun(t, "no date", "shopper_id: none", formatReturn(""), "{0 0 500 1 0}", "links that name no receipt: 1")
}

func TestIncludedTaxMustBeStated(t *testing.T) {
	const mapping = "shopper_id: none\nprices_include_tax: true"
	untaxed := formatTransaction(1, "", "", formatItem("Sale", "milk", "12.00", ""))
	checkFiles(t, "refused", "states a tax", mapping, untaxed)
	checkFiles(t, "{2200 2 0 0 2}", "", mapping, untaxed+
		formatTransaction(2, "", "", formatItem("Sale", "milk", "12.00", "")+formatTotal("Tax", "2.00")))
	shopify := readReadyMapping("shopify") + "prices_include_tax: true"
	checkFiles(t, "refused", "states a tax", shopify, formatOrder("paid,,12.00,0.00,,12.00", "Milk,milk,2,6.00"))
	checkFiles(t, "{1200 2 0 0 1}", "", shopify, formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,2,6.00"))
}

func TestTaxOfSeveralRatesIsNotProrated(t *testing.T) {
	milk, bread := formatItem("Sale", "milk", "12.00", ""), formatItem("Sale", "bread", "12.00", "")
	formatPOSLog := func(tax string) string {
		return formatTransaction(1, "", "", milk+formatTotal("Grand", "12.00")+formatTotal("Tax", "2.00")) +
			formatTransaction(2, "", "", milk+bread+formatTotal("Grand", "24.00")+formatTotal("Tax", tax))
	}
	formatShopify := func(tax string) string {
		_, rows, _ := strings.Cut(formatOrder(fmt.Sprintf("paid,,24.00,0.00,%s,24.00", tax), "Milk,milk,1,12.00",
			"Bread,bread,1,12.00"), "\n")
		return formatOrder("paid,,12.00,0.00,2.00,12.00", "Milk,milk,1,12.00") + strings.ReplaceAll(rows, "#1", "#2")
	}
	for mapping, formatExport := range map[string]func(string) string{
		"shopper_id: none\n": formatPOSLog, readReadyMapping("shopify"): formatShopify,
	} {
		checkFiles(t, "{1000 1 0 0 1}", "prorates_tax", mapping, formatExport("2.00"))
		checkFiles(t, "{3200 3 0 0 2}", "", mapping+"prorates_tax: true", formatExport("2.00"))
		checkFiles(t, "{1000 1 0 0 1}", "tax_rate", mapping, formatExport("4.00"))
		checkFiles(t, "{1000 1 0 0 1}", "tax_rate", mapping+"tax_rate: 20", formatExport("2.00"))
		checkFiles(t, "{3000 3 0 0 2}", "", mapping+"tax_rate: 20", formatExport("4.00"))
	}
}

// Only milk has a tax, but the file equals that of two items at one lower rate.
func TestTaxOfAFileWithOneMixOfRatesIsDividedExactly(t *testing.T) {
	content := formatOrder("paid,,24.00,0.00,2.00,24.00", "Milk,milk,1,12.00", "Bread,bread,1,12.00")
	checkFiles(t, noTotals, "tax_rate", readReadyMapping("shopify"), content)
	checkFiles(t, noTotals, "tax_rate", readReadyMapping("shopify")+"tax_rate: 20", content)
	checkDescription(t, "both taxed", readReadyMapping("shopify")+"tax_rate: 20",
		strings.Replace(content, ",2.00,", ",4.00,", 1), "{bread,1,1000},{milk,1,1000}")
}

func TestLastTextFieldThatIsCutIsRefused(t *testing.T) {
	const content = "Lane,Receipt,Time,Shopper,Qty,Amount,Type,Category\n1,1,2027-01-04 10:00,,1,3.00,sale,bread\n" +
		"1,2,2027-01-04 11:00,,1,1.00,sale,"
	checkFiles(t, "refused", "may have been cut", readSample("cases/till.yaml"), content+"bre")
	for _, end := range []string{"bread", "milk", "bre\n"} {
		checkFiles(t, "{400 2 0 0 2}", "", readSample("cases/till.yaml"), content+end)
	}
}
