package importer

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

const squareHeader = "Date,Time,Category,Item,Qty,Net Sales,Transaction ID,Location,Customer ID,Event Type\n"

const toastHeader = "Location,Order Id,Item Selection Id,Order Date,Sales Category,Qty,Net Price,Void?,Deferred\n"

// repeatRow returns count lines of format, whose one argument counts from first.
func repeatRow(format string, first, count int) string {
	var rows strings.Builder
	for number := first; number < first+count; number++ {
		fmt.Fprintf(&rows, format+"\n", number)
	}
	return rows.String()
}

func formatSquareRow(timeOfDay, id, amount, event string) string {
	return fmt.Sprintf("2027-01-04,%s,milk,Milk,1,%s,%s,Main Street,,%s\n", timeOfDay, amount, id, event)
}

func TestLongReceiptNumbersAreNotTakenForRoundedOnes(t *testing.T) {
	const row = "Main Street,20000048151620%[1]d,%[1]d,1/4/27 9:00 AM,milk,1,3.00,false,false"
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("toast")
	s.checkImport("600", "", mapping, toastHeader+repeatRow(row, 10, 2))
	s.checkImport("1200", "", mapping, toastHeader+repeatRow(row, 19, 2))
}

func TestRefundAtAWholeMinuteIsNoCopy(t *testing.T) {
	newTestStore(t, testCatalog).checkImport("-4000", "", readReadyMapping("square"), squareHeader+
		formatSquareRow("15:10:00", "T7", "-20.00", "Refund")+formatSquareRow("15:10:35", "T7", "-20.00", "Refund"))
}

func TestCorrectedTimeZoneGivesConflicts(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("square")
	content := squareHeader + repeatRow("2027-01-04,10:%[1]d:07,milk,Milk,1,%[1]d.00,T%[1]d,Main Street,,Payment", 10, 4)
	s.checkImport("4600", "", mapping+"time_zone: America/Chicago", content)
	s.checkImport("4600 2027-01-04", "already recorded", mapping+"time_zone: America/Denver", content)
	s.checkCorrection("4600", mapping+"time_zone: America/Chicago", content)
}

func TestCorrectedDateOrderUnderATimeZoneGivesConflicts(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")+"time_zone: UTC\ndate_order: "
	content := tillHeader + repeatRow("1,%[1]d,11/12/2026 16:%[1]d:07,,milk,1,%[1]d.00,sale", 10, 4)
	s.checkImport("4600", "", mapping+"mdy", content)
	s.checkImport("4600 2026-11-12 2026-12-11", "already recorded", mapping+"dmy", content)
}

func TestReceiptsUnderAnotherLaneAreConflicts(t *testing.T) {
	const row = ",%[1]d,2027-01-04 10:%[1]d:07,,milk,1,%[1]d.00,sale"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("4600", "", mapping, tillHeader+repeatRow("1"+row, 10, 4))
	s.checkImport("10900 2027-01-04", "already recorded", mapping,
		tillHeader+repeatRow("7"+row, 11, 2)+repeatRow("7"+row, 20, 3))
	s.checkImport("21300 2027-01-04", "stays a gap", mapping,
		tillHeader+"8,1,2027-01-04 10:01:07,,milk,1,30.00,sale\n"+repeatRow("8"+row, 11, 1)+repeatRow("8"+row, 31, 2))
}

func TestRemedyForAnOutdatedRecordedReceipt(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("300", "", mapping, expandRows("H|A:milk,1,3.00,sale|"))
	s.checkImport("300 2027-01-04", `see "Conflicts"`, mapping, expandRows("H|A:milk,1,2.00,sale|"))
	must(s.gateway.SendJSONLines(t.Context(),
		[]byte(`{"id":"v","type":"void","original_id":"1-20270104-1","time":"2027-01-04T10:00:00-05:00"}`)))
	renumbered := must(s.readFiles(mapping, tillHeader+"1,1b,2027-01-04 10:00,,milk,1,2.00,sale\n"))
	must(renumbered.Send(t.Context(), s.gateway, SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
	must(0, s.gateway.ResolveRejections(t.Context(), []string{must(s.gateway.ListRejected(t.Context()))[0].ID}))
	s.checkImport("200", "", mapping, tillHeader)
}

func TestOtherReceiptsDoNotResolveARejection(t *testing.T) {
	const row = "1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,1.00,sale"
	const unnumbered = "1,,2027-01-04 10:30:00,,milk,1,9.00,sale\n"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	first := tillHeader + repeatRow(row, 10, 2)
	s.checkImport("200 2027-01-04", `"Receipt" is empty`, mapping, first+unnumbered)
	s.checkImport("400 2027-01-04", "stays a gap", mapping, tillHeader+repeatRow(row, 30, 2))
	s.checkCorrection("1300", mapping, first+strings.Replace(unnumbered, ",,", ",99,", 1)+repeatRow(row, 30, 2))
}

func TestRefundDoesNotResolveItsRejectedPayment(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("square")
	s.checkImport("0 2027-01-04", "is not a number", mapping,
		squareHeader+formatSquareRow("11:59:30", "T", "x", "Payment"))
	s.checkImport("-200 2027-01-04", "stays a gap", mapping,
		squareHeader+formatSquareRow("12:10:30", "T", "-2.00", "Refund"))
	s.checkImport("700", "", mapping, squareHeader+formatSquareRow("11:59:30", "T", "9.00", "Payment"))
}

func TestOneReceiptDoesNotResolveThousandsOfRejections(t *testing.T) {
	const row = "1,%d,2027-01-04 10:00:07,,milk,1,1.00,"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("0 2027-01-04", "is unknown", mapping, tillHeader+repeatRow(row+"kiosk", 1, 2001))
	s.checkImport("100 2027-01-04", "stays a gap", mapping, tillHeader+repeatRow(row+"sale", 5000, 1))
	s.checkCorrection("200200", mapping, tillHeader+repeatRow(row+"sale", 1, 2001)+repeatRow(row+"sale", 5000, 1))
}

func TestReusedNumberMakesBothDaysGaps(t *testing.T) {
	const first, second = "1,7,2027-01-04 10:00,,milk,1,1.00,sale\n", "1,7,2027-01-05 10:00,,milk,1,2.00,sale\n"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("0 2027-01-04 2027-01-05", "receipt_scope", mapping+"receipt_scope: store", tillHeader+first+second)
	s.checkCorrection("200 2027-01-04", mapping+"receipt_scope: store", tillHeader+second)
	s.checkCorrection("300", mapping, tillHeader+first+second)
}

func TestReceiptsOfAResetClockMakeTheirNeighborsDayAGap(t *testing.T) {
	const before, after = "1,1,2027-01-04 10:00,,milk,1,1.00,sale\n", "1,2,2027-01-04 11:00,,milk,1,1.00,sale\n"
	catalog := *testCatalog
	catalog.Stores = []chain.Store{catalog.Stores[0]}
	catalog.Stores[0].Opened = nil
	for _, date := range []string{"2000-01-01", "1970-01-01", "2027-02-01", "2072-01-07"} {
		s, mapping := newTestStore(t, &catalog), readSample("cases/till.yaml")
		const format = tillHeader + before + "2,1,%s 10:30,,milk,1,5.00,sale\n" + after
		s.checkImport("200 2027-01-04", "time", mapping, fmt.Sprintf(format, date))
		s.checkCorrection("700", mapping, fmt.Sprintf(format, "2027-01-04"))
	}
}

func TestRefundAfterACategoryEditIsAdded(t *testing.T) {
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("shopify")
	s.checkImport("1200", "", mapping, formatOrder("paid,,12.00,0.00,0.00,12.00", "Milk,M-1,2,6.00"))
	s.checkImport("0", "", strings.Replace(mapping, "categories: {}", "categories: {M-1: milk}", 1),
		formatOrder("refunded,,12.00,0.00,0.00,12.00", "Milk,M-1,2,6.00"))
}

// nightHeader has the columns of both calendarMapping and businessMapping. Days start at 04:00 in caseCatalog.
const (
	nightHeader = "Lane,Receipt,Date,Business Date,Time,Amount,Type,Original,Original Date,Original Business Date," +
		"Category,Qty\n"
	nightColumns = "shopper_id: none\nreceipt_scope: day\ncolumns: {receipt: Receipt, time: Time, amount: Amount, " +
		"type: Type, original_receipt: Original, category: Category, quantity: Qty, "
	calendarMapping = nightColumns + "date: Date, original_date: Original Date}"
	businessMapping = nightColumns + "business_date: Business Date, original_date: Original Business Date}"
	firstNightSale  = "1,21,2027-01-04,2027-01-03,00:30,3.00,sale,,,,milk,1\n"
	secondDaySale   = "1,21,2027-01-04,2027-01-04,10:00,10.00,sale,,,,milk,1\n"
)

func TestOriginalTimeAfterMidnightNamesItsBusinessDay(t *testing.T) {
	newTestStore(t, caseCatalog).checkImport("1000", "", businessMapping, nightHeader+firstNightSale+
		"1,22,2027-01-04,2027-01-03,00:31,,void,21,,2027-01-04 00:30:00,,\n"+secondDaySale)
}

func TestVoidOfARejectedReceiptIsWithheld(t *testing.T) {
	s := newTestStore(t, caseCatalog)
	content := nightHeader + firstNightSale + "1,22,2027-01-04,2027-01-03,00:31,,void,21,2027-01-04,2027-01-03,,\n" +
		secondDaySale
	s.checkImport("0 2027-01-03 2027-01-04", "which is rejected", calendarMapping, content)
	s.checkCorrection("1000", businessMapping, content)
}

func TestAddedBusinessDateRecordsReceiptsWhoseIDIsTaken(t *testing.T) {
	s := newTestStore(t, caseCatalog)
	s.checkImport("300", "", calendarMapping, nightHeader+firstNightSale)
	s.checkImport("1300", "", businessMapping, nightHeader+firstNightSale+secondDaySale)
	s.checkImport("1300", "", businessMapping, nightHeader+secondDaySale)
	s.checkImport("300", "", businessMapping, nightHeader+"1,5,2027-01-05,2027-01-05,09:00,,void,21,,2027-01-04,,\n")
}

func TestShiftedRowIsReportedWithoutItsShopper(t *testing.T) {
	s := newTestStore(t, testCatalog)
	const header = "Time,Lane,Receipt,Shopper,Category,Qty,Type,Amount\n"
	var ids [2]string
	for index, card := range []string{"4400120465", "4400149116"} {
		content := header + "2027-01-04 10:00,1," + card + ",milk,1,sale,3.00\n2027-01-04 12:00,1,2,,milk,1,sale,3.00\n"
		sendImport(t, s.gateway, must(s.readFiles(readSample("cases/till.yaml"), content)))
		rejected := must(s.gateway.ListRejected(t.Context()))
		ids[index] = rejected[len(rejected)-1].ID
	}
	if ids[0] != ids[1] {
		t.Errorf("the reported ids %q depend on the shopper id", ids)
	}
}

// formatLargeDay returns JSON lines for one day that fill a batch.
func formatLargeDay(date string) string {
	padding := strings.Repeat(" ", targetBatchBytes/4)
	return repeatRow(`{"id":"`+date+`-%d",`+padding+`"type":"sale","time":"`+date+`T15:00:00Z",`+
		`"lines":[{"category":"milk","units":1,"amount_cents":50}]}`, 1, 4)
}

func TestInterruptedImportLeavesItsUnsentDaysAsGaps(t *testing.T) {
	s, content := newTestStore(t, testCatalog), formatLargeDay("2026-11-01")+formatLargeDay("2026-11-02")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := must(s.readFiles("shopper_id: none", content)).Send(ctx, s.gateway, SendOptions{OnProgress: func(count int) {
		if count > 0 {
			cancel()
		}
	}})
	if dates := s.listGapDates(); err == nil || fmt.Sprint(dates) != "[2026-11-02]" {
		t.Errorf("the gaps are %v after %v, expected 2026-11-02", dates, err)
	}
	s.checkImport("600", "", "shopper_id: none", content+formatLargeDay("2026-11-03"))
}

func TestImportUsesTheGatewaysNewerCatalog(t *testing.T) {
	file := must(chainfile.ReadFile("testdata/cases/chain.yaml"))
	installed := must(chainfile.Compile(file, nil))
	file.CurrencyDecimals = new(0)
	s := newTestStore(t, must(chainfile.Compile(file, installed)).ForStore(0))
	s.catalog = must(FetchCatalog(t.Context(), s.gateway, installed.ForStore(0)))
	s.checkImport("3", "", readSample("cases/till.yaml"), readSample("cases/one_sale.csv"))
}

func TestRejectionsOfTheEarlierReleaseAreResolved(t *testing.T) {
	const pattern = "import:1f:2b:1799074800:59:20822:20822:3:5:2:0:9a"
	for _, id := range []string{"20270104-1", "row:0:2b:0:20822:20822:1", pattern, "unsent-" + pattern} {
		s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
		must(0, s.gateway.ReportRejections(t.Context(), []client.RejectedReceipt{{ID: id, Date: "2027-01-04"}}))
		s.checkImport("300 2027-01-04", "stays a gap", mapping, expandRows("H|A:milk,1,3.00,sale|"))
		s.withTotals("2027-01-04,300,0,1").checkImport("300", "", mapping)
	}
}
