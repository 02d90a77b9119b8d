package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

// checkUndecidable requires contents, which equal a valid export of other sales, to be refused under the true totals of
// 2027-01-04, and to leave that day inexact without them.
func checkUndecidable(t *testing.T, trueTotals, expectedDifference, mappingText string, contents ...string) {
	t.Helper()
	s := newTestStore(t, testCatalog).withTotals("2027-01-04," + trueTotals)
	s.checkImport("0 2027-01-04", expectedDifference, mappingText, contents...)
	s = newTestStore(t, testCatalog)
	if report := must(s.importFiles(mappingText, contents...)); fmt.Sprint(report.UnverifiedDays) != "[2027-01-04]" {
		t.Errorf("unverified_days is %v, expected 2027-01-04", report.UnverifiedDays)
	}
	s.checkExactness("2027-01-04", false)
}

// A prefix of whole rows is a valid export.
func TestFileCutBetweenRowsIsNoticed(t *testing.T) {
	checkUndecidable(t, "500,0,1", "sales_cents is 300, expected 500 (-200)", readSample("cases/till.yaml"),
		expandRows("H|A:milk,1,3.00,sale|"))
}

// The repeated row of B equals a second scan of its item.
func TestSmallOverlapOfATillWithEqualRowsCountsOnce(t *testing.T) {
	checkUndecidable(t, "800,0,2", "sales_cents is 900, expected 800", readSample("cases/till.yaml"),
		expandRows("H|A:milk,1,3.00,sale|A:milk,1,3.00,sale|B:milk,1,1.00,sale|B:milk,1,1.00,sale|B:bread,1,1.00,sale|"))
}

// The total equals an item without a category.
func TestReceiptTotalWithAnUnknownLabelIsNoItem(t *testing.T) {
	checkUndecidable(t, "300,0,1", "sales_cents is 600, expected 300", readFirstRowMapping(),
		flagHeader+expandRows("A:milk,1,3.00,,Milk|,,,,,1,3.00,,Zu zahlen|"))
}

// The first file equals a zero-rated sale.
func TestPOSLogFileThatOmitsItsTaxesIsNoticedBesideATaxedOne(t *testing.T) {
	const flag = "<TaxIncludedInPriceFlag>true</TaxIncludedInPriceFlag>"
	checkUndecidable(t, "2000,0,2", "sales_cents is 2200, expected 2000", "shopper_id: none",
		formatTransaction(1, "", "", formatItem("Sale", "milk", "12.00", flag)),
		formatTransaction(2, "", "", formatItem("Sale", "milk", "12.00", flag+"<Tax><Amount>2.00</Amount></Tax>")))
}

// The second file equals another lane's sales.
func TestRenumberedFilesWithoutLanesCountOnce(t *testing.T) {
	checkUndecidable(t, "1500,0,5", "sales_cents is 3000, expected 1500",
		readSample("cases/till.yaml")+"receipt_scope: store", formatNumberedExport(1), formatNumberedExport(101))
}

// The second export equals further sales with reused numbers.
func TestJoinedExportsOfTwoTimeZonesCountOnce(t *testing.T) {
	checkUndecidable(t, "4600,0,4", "footfall is 8, expected 4 (+4); sales_cents is 9200, expected 4600",
		readReadyMapping("square"), formatSquareExport("10")+formatSquareExport("11"))
}

// The repeated row of amount 0 equals a second free item, and no daily total counts units.
func TestRepeatedFreeRowCountsOnlyIfTheMappingSaysSo(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	content := flagHeader + expandRows("A:milk,1,3.00,sale,1|A:bread,1,0.00,sale,2|A:bread,1,0.00,sale,2|")
	checkFiles(t, noTotals, "equal rows with an amount of 0", mapping, content)
	checkFiles(t, "{300 3 0 0 1}", "", mapping+"writes_equal_rows: true", content)
	checkFiles(t, "{300 2 0 0 1}", "", readLineMapping(), content)
}

// An item that repeats together with its full discount or coupon changes no daily total either.
func TestRepeatedRowsThatSumToZeroCountOnlyIfTheMappingSaysSo(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	const milk, bread = "H|A:milk,1,3.00,sale|", "A:bread,1,2.00,sale|"
	for _, reduction := range []string{"A:bread,,-2.00,discount|", "A:bread,,-2.00,coupon|"} {
		content := expandRows(milk + bread + reduction + bread + reduction)
		checkFiles(t, noTotals, "equal rows with an amount of 0", mapping, content)
		checkFiles(t, "{300 3 0 0 1}", "", mapping+"writes_equal_rows: true", content)
		checkFiles(t, "{500 3 0 0 1}", "", mapping, expandRows(milk+bread+bread+reduction))
	}
}

const (
	firstDaySale  = "1,1,2027-01-03 10:00,,milk,1,3.00,sale,,,\n"
	nextDaySale   = "1,1,2027-01-04 10:00,,milk,1,5.00,sale,,,\n"
	nextDayReturn = "1,2,2027-01-04 11:00,,milk,1,1.00,return,1,2027-01-03,1\n"
	nextDayVoid   = "1,3,2027-01-04 12:00,,,,,void,1,2027-01-03,1\n"
)

func TestTotalsAloneVerifyAnEarlierImport(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("500", "", linkedMapping, linkedHeader+nextDaySale)
	s.checkExactness("2027-01-04", false)
	s.withTotals("2027-01-04,600,0,1").checkImport("500 2027-01-04", "is a gap: sales_cents is 500", linkedMapping)
	s.withTotals("2027-01-04,500,0,1").checkImport("500", "", linkedMapping)
	s.checkExactness("2027-01-04", true)
	s.checkImport("500", "", linkedMapping, linkedHeader+nextDaySale)
	s.checkExactness("2027-01-04", true)
	s.checkImport("400 2027-01-04", "refund_cents", linkedMapping, linkedHeader+nextDayReturn)
}

func TestOnlyTheDifferingDayIsRefused(t *testing.T) {
	s := newTestStore(t, testCatalog).withTotals("2027-01-03,700,0,2", "2027-01-04,500,100,1")
	content := linkedHeader + firstDaySale + nextDaySale + nextDayReturn
	s.checkImport("400 2027-01-03", "2027-01-03 is refused", linkedMapping, content)
	s.checkImport("1100", "", linkedMapping, content, linkedHeader+"2,1,2027-01-03 12:00,,milk,1,4.00,sale,,,\n")
	s.checkExactness("2027-01-03", true)
	s.checkExactness("2027-01-04", true)
	if rejected := must(s.gateway.ListRejected(t.Context())); len(rejected) > 0 {
		t.Errorf("the gateway lists %v, expected no rejection", rejected)
	}
}

func TestTotalsOfASalesDayDoNotHideItsUnrecordedRefund(t *testing.T) {
	const content = linkedHeader + firstDaySale
	typeRemover := strings.NewReplacer("return", "?", "void", "?")
	for _, test := range []struct{ row, refundCents, netCents string }{
		{nextDayReturn, "100", "700"}, {nextDayVoid, "0", "500"},
	} {
		for _, faultyRows := range []string{test.row, nextDaySale + typeRemover.Replace(test.row)} {
			s := newTestStore(t, testCatalog).withTotals("2027-01-03,300,0,1", "2027-01-04,500,"+test.refundCents+",1")
			must(s.importFiles(linkedMapping, content+faultyRows))
			must(s.importFiles(linkedMapping))
			s.checkExactness("2027-01-03", false)
			s.checkImport(test.netCents, "", linkedMapping, content+nextDaySale+test.row)
			s.checkExactness("2027-01-03", true)
		}
	}
}

func TestTransactionCountShowsAMissingVoid(t *testing.T) {
	s := newTestStore(t, testCatalog).withTotals("2027-01-04,500,0,1,2")
	s.checkImport("300 2027-01-04", "transaction_count is 1, expected 2", linkedMapping,
		linkedHeader+firstDaySale+nextDaySale)
	report := s.checkImport("500", "", linkedMapping, linkedHeader+firstDaySale+nextDaySale+nextDayVoid)
	checkOutcome(t, "days", fmt.Sprint(report.UnverifiedDays, report.VerifiedDays), "", "[2027-01-03] [2027-01-04]", "")
}

func TestRefusedCopyLeavesAVerifiedDayExact(t *testing.T) {
	s := newTestStore(t, testCatalog).withTotals("2027-01-04,500,0,1")
	s.checkImport("500", "", linkedMapping, linkedHeader+nextDaySale)
	s.checkImport("500", "is refused", linkedMapping, linkedHeader+"2,7,2027-01-04 15:00,,milk,1,5.00,sale,,,\n")
	s.checkExactness("2027-01-04", true)
}

func TestTrustedFilesMustHaveTheWholeDay(t *testing.T) {
	const otherLane = "2,7,2027-01-04 15:00,,milk,1,2.00,sale,,,\n"
	s := newTestStore(t, testCatalog).withTrust()
	s.checkImport("500 2027-01-04", "is not a number", linkedMapping,
		linkedHeader+nextDaySale+strings.Replace(otherLane, "2.00", "x", 1))
	s.checkImport("500 2027-01-04", "transaction_count is 2, expected 1", linkedMapping, linkedHeader+otherLane)
	s.checkImport("700", "", linkedMapping, linkedHeader+nextDaySale+otherLane)
	s.checkExactness("2027-01-04", true)
}

func TestTotalsOfTodayAreComparedAndVerifyNothing(t *testing.T) {
	s, content := newTestStore(t, testCatalog), linkedHeader+"1,1,2027-01-07 06:00,,milk,1,3.00,sale,,,\n"
	s.withTotals("2027-01-07,400,0,1").checkImport("0 2027-01-07", "is refused", linkedMapping, content)
	report := s.withTotals("2027-01-07,300,0,1").checkImport("300", "", linkedMapping, content)
	checkOutcome(t, "days", fmt.Sprint(report.UnverifiedDays, report.VerifiedDays), "", "[2027-01-07] []", "")
}

func TestGatewayThatCannotMarkDaysIsRefused(t *testing.T) {
	earlier := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/status" {
			t.Errorf("the import called %s, expected only /v1/status", request.URL)
		}
		fmt.Fprint(writer, `{"store":"S0001","time":"2027-01-07T12:00:00Z","withholding":[],"gaps":[]}`)
	}))
	defer earlier.Close()
	s := newTestStore(t, testCatalog)
	s.gateway = client.NewGateway(earlier.URL, "admin")
	_, err := s.importFiles(linkedMapping, linkedHeader+nextDaySale)
	checkOutcome(t, "import", "", fmt.Sprint(err), "", "upgrade it first")
}

// The repeated row equals a second unit that a discount has made free, and no daily total counts units.
func TestOverlapInsideAReceiptWithASubtotalKeepsItsUnits(t *testing.T) {
	const bread = "Bread,bread,1,2.00"
	s := newTestStore(t, testCatalog).withTotals("2027-01-04,1200,0,1")
	report := must(s.importFiles(readReadyMapping("shopify"),
		formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,1,10.00", bread, bread)))
	if s.isExact("2027-01-04") && report.Totals.Units != 2 {
		t.Errorf("the day is exact with %d units, expected 2", report.Totals.Units)
	}
	s.checkImport("1200", "", readReadyMapping("shopify"),
		formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,milk,1,10.00", bread))
	s.checkExactness("2027-01-04", true)
}

// The second row of A is a copy. The file equals that of TestTwoForOneBesideOtherEqualRows, in which it is a free unit.
func TestOverlapOfATillWithEqualRowsAndSubtotalsKeepsItsUnits(t *testing.T) {
	s := newTestStore(t, testCatalog).withTotals("2027-01-04,900,0,2")
	report := must(s.importFiles(readSample("cases/till.yaml")+"  subtotal: Extra", flagHeader+expandRows(
		strings.Repeat("A:milk,1,3.00,sale,3.00|", 2)+strings.Repeat("B:milk,1,3.00,sale,6.00|", 2))))
	if s.isExact("2027-01-04") && report.Totals.Units != 3 {
		t.Errorf("the day is exact with %d units, expected 3", report.Totals.Units)
	}
}
