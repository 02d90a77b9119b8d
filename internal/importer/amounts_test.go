package importer

import (
	"strings"
	"testing"
)

// flagHeader has a column for each of two further keys.
const flagHeader = "Lane,Receipt,Time,Shopper,Category,Qty,Amount,Type,Extra\n"

func readUnitPriceMapping() string {
	return strings.Replace(readSample("cases/till.yaml"), "amount:", "unit_price:", 1)
}

func TestDiscountPriceIsMultipliedByItsQuantity(t *testing.T) {
	checkFiles(t, "{1700 1 0 0 1}", "", readUnitPriceMapping(), expandRows("H|A:milk,1,20.00,sale|A:,3,-1.00,discount|"))
}

func TestNegatedQuantityReversesACoupon(t *testing.T) {
	mapping := readUnitPriceMapping() + "  void: Extra\nvoid_style: negative_line\nreturns: negative_receipt"
	for _, test := range [][2]string{
		{"A:milk,1,10.00,,no|A:milk,1,-2.00,,no|A:milk,-1,-2.00,,yes|", "{1000 1 0 0 1}"},
		{"A:milk,-1,10.00,,no|A:milk,-1,-2.00,,no|", "{0 0 800 1 0}"},
		{"A:milk,-1,-10.00,,no|A:milk,-1,-2.00,,no|", "{0 0 1200 2 0}"},
	} {
		checkFiles(t, test[1], "", mapping, flagHeader+expandRows(test[0]))
	}
}

func TestVoidedRowDoesNotMakeAReturn(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  void: Extra\nvoid_style: flagged_row\nreturns: negative_receipt"
	checkFiles(t, "{500 1 0 0 1}", "", mapping, flagHeader+expandRows("A:milk,1,5.00,,no|A:milk,-1,-20.00,,yes|"))
}

func TestUnknownTextDoesNotCancelAReceipt(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  cancelled: Extra"
	for _, text := range []string{"Nein", "0000-00-00 00:00:00", "1970-01-01"} {
		checkFiles(t, noTotals, "expected a date", mapping, flagHeader+expandRows("A:milk,1,5.00,,"+text+"|"))
	}
	checkFiles(t, "{500 1 500 1 1}", "", mapping, flagHeader+expandRows("A:milk,1,5.00,,1/5/27 9:00 AM|"))
}

func TestShiftedRowWithAnEmptyLastFieldIsRejected(t *testing.T) {
	mapping := strings.Replace(readSample("cases/till.yaml"), "  type: Type\n", "", 1)
	checkFiles(t, "{500 1 0 0 1}", "has 9 fields", mapping, expandRows("H|A:milk,1,1,250.00,|B:milk,1,5.00,|"))
	checkFiles(t, "{600 2 0 0 2}", "", mapping, expandRows("H|A:milk,1,1.00,,|B:milk,1,5.00,,|"))
}

func TestTypesKeepTheirMinusSign(t *testing.T) {
	mapping, content := readSample("cases/till.yaml"), expandRows("H|A:milk,1,3.00,1|B:milk,1,1.00,-1|")
	checkFiles(t, "{300 1 0 0 1}", `type "-1" is unknown`, mapping+`types: {"1": sale}`, content)
	checkFiles(t, "{300 1 100 1 1}", "", mapping+`types: {"1": sale, "-1": return}`, content)
	checkFiles(t, "refused", "spellings", mapping+"types: {a: sale, A: return}", content)
}

func TestGiftCardInTheSubtotalIsNoSale(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  subtotal: Extra"
	const rows = "A:milk,1,100.00,sale,90.00|A:,1,20.00,gift card,|"
	checkFiles(t, "{7000 1 0 0 1}", "", mapping, flagHeader+expandRows(rows+"A:,,-30.00,discount,|"))
	checkFiles(t, "{9000 1 0 0 1}", "", mapping, flagHeader+expandRows(rows+"A:,,-10.00,discount,|"))
	checkFiles(t, noTotals, "includes the tips and gift cards", mapping, flagHeader+expandRows(rows))
}

func TestIncludedTaxOfAnExchange(t *testing.T) {
	const mapping = "shopper_id: none\nprices_include_tax: true"
	end := formatItem("Return", "bread", "20.00", "") + formatTotal("Grand", "-8.00")
	taxed := formatItem("Sale", "milk", "12.00", `<Tax TaxType="VAT"><Amount>2.00</Amount></Tax>`)
	checkFiles(t, "{1000 1 2000 1 1}", "", mapping, formatTransaction(1, "", "", taxed+end))
	checkFiles(t, noTotals, "cannot be divided", mapping,
		formatTransaction(1, "", "", formatItem("Sale", "milk", "12.00", "")+end+formatTotal("Tax", "2.00")))
}

func TestPOSLogEmptyStoreIsNotEveryStore(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	content := formatTransaction(1, "<RetailStoreID>S0001</RetailStoreID>", "", milk) +
		formatTransaction(2, "<RetailStoreID/>", "", milk)
	checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none\nstores: {'': S0002}", content)
	checkFiles(t, "{500 1 0 0 1}", "names no store", "shopper_id: none", content)
}

func TestPOSLogVoidLinkDefaultsToTheBusinessDate(t *testing.T) {
	const link = `<TransactionLink ReasonCode="PostVoid"><WorkstationID>1</WorkstationID>` +
		"<SequenceNumber>5</SequenceNumber></TransactionLink>"
	content := formatTransaction(6, "<BusinessDayDate>2027-01-03</BusinessDayDate>", "", link)
	checkDescription(t, "void", "shopper_id: none", content, "original_id:1-20270103-5,")
}

func TestPOSLogReturnLinkInTheHeader(t *testing.T) {
	const link = `<TransactionLink ReasonCode="Return"><WorkstationID>1</WorkstationID>` +
		"<SequenceNumber>5</SequenceNumber><BusinessDayDate>2027-01-03</BusinessDayDate></TransactionLink>"
	content := formatTransaction(6, link, "", formatItem("Return", "milk", "5.00", ""))
	checkDescription(t, "return", "shopper_id: none", content, "original_id:1-20270103-5,")
}

func TestReadableDateOfAnUnreadableTimeIsAGap(t *testing.T) {
	newTestStore(t, testCatalog).checkImport("0 2027-01-04 2027-01-07", "time of day", readSample("cases/till.yaml"),
		tillHeader+"1,1,2027-01-04 10-05-09,,milk,1,3.00,sale\n")
}

func TestRowWithoutANumberRejectsItsInterleavedReceipt(t *testing.T) {
	const content = tillHeader + "1,7,2027-01-04 10:00:01,,milk,1,1.00,sale\n2,7,2027-01-04 10:00:02,,milk,1,2.00,sale\n" +
		"1,,2027-01-04 10:00:11,,milk,1,4.00,sale\n2,7,2027-01-04 10:00:12,,milk,1,8.00,sale\n"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("1000 2027-01-04", "may belong", mapping, content)
	s.checkCorrection("1500", mapping, strings.Replace(content, "\n1,,", "\n1,7,", 1))
}

func TestVoidWithoutItsOriginalMakesAGap(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readSample("cases/linked.yaml")
	header, _, _ := strings.Cut(readSample("cases/void_in_report.csv"), "\n")
	const void = "\n1,2,2027-01-05 10:00,,,,,void,1,2027-01-04,1\n"
	s.checkImport("0 2027-01-05", "not a recorded sale", mapping, header+void)
	s.checkImport("0", "", mapping, header+"\n1,1,2027-01-04 10:00,,milk,1,3.00,sale,,,\n")
	checkFiles(t, noTotals, `"Original Lane" is empty`, mapping, header+strings.Replace(void, "void,1", "void,", 1))
}

func TestNumberWithASlashIsNoPartOfAnotherReceipt(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readSample("cases/linked.yaml")
	header, _, _ := strings.Cut(readSample("cases/void_in_report.csv"), "\n")
	content := header + "\n1,105,2027-01-04 10:00,,milk,1,3.00,sale,,,\n1,105/2,2027-01-04 10:00,,milk,1,8.00,sale,,,\n" +
		"1,200,2027-01-04 11:00,,,,,void,1,2027-01-04,105\n"
	s.checkImport("800", "", mapping, content)
	s.checkImport("800", "", mapping, content)
	s.checkImport("0", "", mapping, header+"\n1,201,2027-01-04 12:00,,,,,void,1,2027-01-04,105/2\n")
}
