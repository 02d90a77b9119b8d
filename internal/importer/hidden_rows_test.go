package importer

// Rows that an import could count or leave out with no sign in its report.

import (
	"fmt"
	"strings"
	"testing"
)

func TestStoreValuesThatDifferInZerosOrCaseNeedTheMapping(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  store: Extra\n"
	own, other := flagHeader+expandRows("A:milk,1,3.00,sale,S0001|"), expandRows("B:milk,1,5.00,sale,s0001|")
	checkFiles(t, "refused", "can be one store or two", mapping, own+other)
	checkFiles(t, "refused", "can be one store or two", mapping, own, flagHeader+other)
	checkFiles(t, "{500 1 0 0 1}", "", mapping, flagHeader+other)
	checkFiles(t, "{800 2 0 0 2}", "", mapping+"stores: {S0001: S0001, s0001: S0001}", own+other)
	mapping += "stores: {S0001: S0001, s0001: other}"
	checkFiles(t, "{300 1 0 0 1}", "", mapping, own+other)
	checkFiles(t, "refused", "can be one store or two", mapping, flagHeader+expandRows("A:milk,1,3.00,sale,S0001_|"))
}

func TestRowAboveTheFirstHeaderIsNoTitle(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	checkFiles(t, "refused", "line 2 is a row of a receipt above the first header", mapping,
		expandRows("Sales|A:milk,1,3.00,sale|H|B:milk,1,5.00,sale|"))
	checkFiles(t, "{500 1 0 0 1}", "", mapping, expandRows("Sales,printed,2027-01-04 10:00,,,,,|H|B:milk,1,5.00,sale|"))
}

func TestPOSLogAmountInAnUnknownElementIsRejected(t *testing.T) {
	sale := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, lines := range []string{
		formatItem("FuelSale", "milk", "9.00", ""), formatTotal("Grand", "9.00"),
		"<LineItems>" + formatItem("Sale", "milk", "9.00", "") + "</LineItems>",
	} {
		other := strings.ReplaceAll(formatTransaction(2, "", "", lines), "RetailTransaction", "ForecourtTransaction")
		checkFiles(t, "{500 1 0 0 1}", "unknown element <ForecourtTransaction>", "shopper_id: none", sale+other)
		checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none\ntypes: {ForecourtTransaction: ignore}", sale+other)
		checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none", sale+strings.ReplaceAll(other, "Forecourt", "TenderControl"))
	}
}

func TestRepeatedItemWithItsNegativeRowIsRejected(t *testing.T) {
	const pair = "A:bread,1,2.00,|A:bread,0,-2.00,|"
	mapping := readSample("cases/till.yaml")
	checkFiles(t, "{0 0 0 0 0}", "amount of 0, alone or together", mapping, expandRows("H|A:milk,1,3.00,|"+pair+pair))
}

func TestJoinedRowsBesideADiscountAddNoUnits(t *testing.T) {
	const repeated = "A:milk,1,3.00,sale,5.00|A:bread,1,2.00,sale,5.00|"
	checkFiles(t, "{200 1 0 0 1}", "repeated", readSample("cases/till.yaml")+"  subtotal: Extra\nwrites_equal_rows: true",
		flagHeader+expandRows(repeated+repeated+"B:milk,1,3.00,sale,2.00|"))
}

// The repeated row equals a second item that a discount has made free.
func TestJoinedRowBesideADiscountAddsNoUnit(t *testing.T) {
	const row, discounted = "A:milk,1,3.00,sale,3.00|", "B:milk,1,3.00,sale,2.00|"
	mapping := readSample("cases/till.yaml") + "  subtotal: Extra\nwrites_equal_rows: true"
	checkFiles(t, "{500 3 0 0 2}", "", mapping, flagHeader+expandRows(row+row+discounted))
	s := newTestStore(t, testCatalog)
	s.totalsFile = "date,sales,refunds,footfall,Units\n2027-01-04,5.00,0,2,2\n"
	s.checkImport("0 2027-01-04", "units is 3, expected 2", mapping, flagHeader+expandRows(row+row+discounted))
	s.checkImport("500", "", mapping, flagHeader+expandRows(row+discounted))
	s.checkExactness("2027-01-04", true)
}

func TestUnitsOfTheTotalsCountAVoidAsTheSalesDo(t *testing.T) {
	const sale = `{"id":"%d","type":"sale","time":"2027-01-04T15:00:00Z",` +
		`"lines":[{"category":"milk","units":%[1]d,"amount_cents":100}]}`
	content := repeatRow(sale, 2, 2) + `{"id":"v","type":"void","original_id":"3","time":"2027-01-04T15:01:00Z"}`
	for row, isExact := range map[string]bool{"100,0,1,2": true, "200,100,2,5": true, "100,0,1,5": false} {
		s := newTestStore(t, testCatalog)
		s.totalsFile = "date,sales_cents,refund_cents,footfall,units\n2027-01-04," + row + "\n"
		must(s.importFiles("shopper_id: none", content))
		s.checkExactness("2027-01-04", isExact)
	}
}

func TestVoidWithoutAReadableOriginalNeedsItsDaysCount(t *testing.T) {
	const header = "Lane,Receipt,Time,Shopper,Category,Qty,Amount,Type,Original\n"
	const sales = "1,1,2027-01-03 10:00,,milk,1,3.00,sale,\n1,2,2027-01-03 11:00,,milk,1,5.00,sale,\n" +
		"1,3,2027-01-04 10:00,,milk,1,2.00,sale,\n"
	const void = "1,4,2027-01-04 11:00,,milk,1,3.00,void,1\n"
	mapping := readSample("cases/till.yaml") + "  original_receipt: Original\nreceipt_scope: store\n"
	const line = `{"id":"4","type":"void","time":"2027-01-04T17:00:00Z"}`
	for _, contents := range [][]string{
		{header + sales + strings.Replace(void, "milk", "Wine, red", 1)},
		{header + sales + strings.Replace(void, "void,1", "void,", 1)},
		{header + sales, line},
	} {
		s := newTestStore(t, testCatalog)
		must(s.withTotals("2027-01-03,800,0,2,2", "2027-01-04,200,0,1,").importFiles(mapping, contents...))
		must(s.withTotals("2027-01-03,800,0,2,2").importFiles(mapping))
		s.checkExactness("2027-01-03", false)
		s.checkExactness("2027-01-04", false)
		s.withTotals("2027-01-04,200,0,1,2").checkImport("700", "", mapping, header+sales+void)
	}
}

func TestDOSEndOfFileByteIsNoRow(t *testing.T) {
	checkFiles(t, "{800 2 0 0 2}", "", readSample("cases/till.yaml"),
		expandRows("H|A:milk,1,3.00,sale|B:milk,1,5.00,sale|\x1a"))
}

func TestPOSLogDateMayEndInAnOffset(t *testing.T) {
	for _, offset := range []string{"Z", "+01:00", "-05:00"} {
		checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none", strings.Replace(
			formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", "")), "<SequenceNumber>",
			fmt.Sprintf("<BusinessDayDate>2027-01-04%s</BusinessDayDate><SequenceNumber>", offset), 1))
	}
}

func TestOneDateProvesTheOrderOfATotalsFile(t *testing.T) {
	s := newTestStore(t, testCatalog).withTotals("12/3/2026,300,0,1", "12/14/2026,0,0,0")
	s.checkImport("300", "", readSample("cases/till.yaml"), tillHeader+"1,1,2026-12-03 10:00,,milk,1,3.00,sale\n")
	s.checkExactness("2026-12-03", true)
}
