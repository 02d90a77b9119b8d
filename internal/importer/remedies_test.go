package importer

import (
	"fmt"
	"strings"
	"testing"
)

const linkedHeader = "Lane,Receipt,Time,Shopper,Category,Qty,Amount,Type,Original Lane,Original Date,Original\n"

const linkedMapping = "shopper_id: none\ncolumns: {lane: Lane, receipt: Receipt, time: Time, category: Category, " +
	"quantity: Qty, amount: Amount, type: Type, original_lane: Original Lane, original_date: Original Date, " +
	"original_receipt: Original}\n"

func formatLink(reason string, number int, date string) string {
	return fmt.Sprintf("<TransactionLink ReasonCode=%q><WorkstationID>1</WorkstationID><SequenceNumber>%d"+
		"</SequenceNumber><BusinessDayDate>%s</BusinessDayDate></TransactionLink>", reason, number, date)
}

func TestRejectedReturnMakesItsSalesDayAGap(t *testing.T) {
	const jsonLine = `{"id":%q,"type":%q,%s"time":"%sT15:00:00Z",` +
		`"lines":[{"category":"milk","units":1,"amount_cents":%d}]}`
	const csvSale = linkedHeader + "1,1,2027-01-03 10:00,,milk,1,3.00,sale,,,\n"
	const csvReturn = linkedHeader + "1,2,2027-01-04 10:00,,milk,1,1.00,return,1,2027-01-03,1\n"
	for name, test := range map[string]struct{ mapping, sale, refund, old, damaged, message string }{
		"POSLog": {"shopper_id: none",
			strings.Replace(formatTransaction(1, "", "", formatItem("Sale", "milk", "3.00", "")), "01-04", "01-03", 1),
			formatTransaction(2, "", "", formatItem("Return", "milk", "1.00", "")+formatLink("Return", 1, "2027-01-03")),
			"1.00", "x", "is not a number"},
		"JSON Lines": {"shopper_id: none", fmt.Sprintf(jsonLine, "a", "sale", "", "2027-01-03", 300),
			fmt.Sprintf(jsonLine, "b", "return", `"original_id":"a",`, "2027-01-04", 100), ":100", ":-100", "is negative"},
		"store scope":  {linkedMapping + "receipt_scope: store", csvSale, csvReturn, "1.00", "x", "is not a number"},
		"unknown type": {linkedMapping, csvSale, csvReturn, "return", "rtn", "is unknown"},
		"no number":    {linkedMapping, csvSale, csvReturn, "\n1,2,", "\n1,,", "is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			s, damaged := newTestStore(t, testCatalog), strings.Replace(test.refund, test.old, test.damaged, 1)
			s.checkImport("300 2027-01-03 2027-01-04", test.message, test.mapping, test.sale, damaged)
			s.withTotals("2027-01-04,0,100,0").checkImport("200", "", test.mapping, test.refund)
			s = newTestStore(t, testCatalog)
			s.checkImport("300", "", test.mapping, test.sale)
			s.checkImport("300 2027-01-03 2027-01-04", test.message, test.mapping, damaged)
		})
	}
}

func TestEarlierExportDoesNotEndTheGapOfAResetTill(t *testing.T) {
	const morning, noon = "1,10,2027-01-04 09:00,,milk,1,1.00,sale\n", "1,11,2027-01-04 12:00,,milk,1,2.00,sale\n"
	const reset, evening = "1,10,2000-01-01 00:10,,milk,1,4.00,sale\n", "1,12,2027-01-04 18:00,,milk,1,8.00,sale\n"
	s, mapping := newTestStore(t, caseCatalog), readSample("cases/till.yaml")
	s.checkImport("1000 2027-01-04", "when the store opened", mapping, tillHeader+noon+reset+evening)
	s.checkImport("1100 2027-01-04", "stays a gap", mapping, tillHeader+morning)
	s.checkImport("1100 2027-01-04", "stays a gap", mapping, tillHeader+morning+noon+evening)
	corrected := strings.Replace(reset, "2000-01-01 00", "2027-01-04 14", 1)
	s.checkCorrection("1500", mapping+"receipt_scope: time", tillHeader+morning+noon+corrected+evening)
}

func TestReceiptsOfTwoDaysWithOneResetClockMakeBothDaysGaps(t *testing.T) {
	const day = "1,1,%[1]s 09:00,,milk,1,1.00,sale\n2,1,%[2]s,,milk,1,4.00,sale\n1,2,%[1]s 20:00,,milk,1,2.00,sale\n"
	formatExport := func(firstTime, secondTime string) string {
		return tillHeader + fmt.Sprintf(day, "2027-01-03", firstTime) + fmt.Sprintf(day, "2027-01-04", secondTime)
	}
	s, mapping := newTestStore(t, caseCatalog), readSample("cases/till.yaml")
	s.checkImport("600 2027-01-03 2027-01-04", "distant times", mapping,
		formatExport("2000-01-01 10:00", "2000-01-01 18:00"))
	s.checkCorrection("1400", mapping, formatExport("2027-01-03 10:00", "2027-01-04 18:00"))
}

func TestEarlierExportEndsOnlyTheConflictsOfItsOwnReceipts(t *testing.T) {
	first := tillHeader + repeatRow("1,%[1]d,2027-01-04 10:%[1]d:07,,milk,1,%[1]d.00,sale", 10, 4)
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("4600", "", mapping, first)
	for _, repeated := range []string{strings.ReplaceAll(first, " 10:", " 16:"),
		strings.ReplaceAll(first, "\n1,", "\n7,")} {
		s.checkImport("4600 2027-01-04", "already recorded", mapping, repeated)
		s.checkCorrection("4600", mapping, first)
	}
	s.checkImport("4600 2027-01-04", "already recorded", mapping,
		tillHeader+"1,10,2027-01-04 16:03:41,,milk,1,10.00,sale\n")
	s.checkImport("4600 2027-01-04", "stays a gap", mapping, first)
}

func TestCorrectedFileEndsTheGapOfShiftedRows(t *testing.T) {
	content := tillHeader + repeatRow("1,%[1]d,2027-01-04 10:%[1]d,,milk,1,1.25,sale", 10, 3)
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("0 2027-01-04", "has 9 fields", mapping, strings.ReplaceAll(content, ".", ","))
	s.checkCorrection("375", mapping, content)
}

func TestCorrectedFileEndsTheGapOfAReusedNumber(t *testing.T) {
	const content = tillHeader + "1,1,2027-01-04 10:00,,milk,1,1.00,sale\n1,2,2027-01-04 18:00,,milk,1,2.00,sale\n"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("0 2027-01-04", "distant times", mapping, strings.Replace(content, "\n1,2,", "\n1,1,", 1))
	s.checkCorrection("300", mapping, content)
}

func TestDailyReportOfAnOriginalsDayEndsWithItsReturn(t *testing.T) {
	sales := linkedHeader + repeatRow("1,%d,2027-01-03 10:00:07,,milk,1,1.00,sale,,,", 1, 2001)
	const refund = "1,1,2027-01-04 10:00:07,,milk,1,1.00,return,1,2027-01-03,1\n"
	s := newTestStore(t, testCatalog)
	s.checkImport("0 2027-01-03 2027-01-04", "is not a number", linkedMapping,
		strings.ReplaceAll(sales+refund, "1.00", "x"))
	s.checkImport("200100 2027-01-03 2027-01-04", "stays a gap", linkedMapping, sales)
	s.checkCorrection("200000", linkedMapping, sales+refund)
}

func TestSplitNumberIsNotSentWithoutTheIDCheck(t *testing.T) {
	const content = tillHeader + "1,5,2027-01-04 10:00,,milk,1,3.00,sale\n1,5/2,2027-01-04 10:00,,milk,1,8.00,sale\n"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	must(s.gateway.SendJSONLines(t.Context(), []byte(`{"id":"1-20270104-5/2","type":"sale",`+
		`"time":"2027-01-04T10:00:00-05:00","lines":[{"category":"milk","units":1,"amount_cents":800}]}`)))
	report := must(must(s.readFiles(mapping, content)).Send(t.Context(), s.gateway,
		SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
	checkOutcome(t, "import", describeGateway(t, s.gateway), joinMessages(report), "{1100 2 0 0 2} gap 2027-01-04",
		"without --no-id-check")
	s.checkImport("1100", "", mapping, content)
}

func TestVoidSparesASplitNumberOfAnotherTime(t *testing.T) {
	const first = linkedHeader + "1,5,2027-01-04 10:00,,milk,1,3.00,sale,,,\n1,5/2,2027-01-04 10:02,,milk,1,8.00,sale,,,\n"
	s := newTestStore(t, testCatalog)
	s.checkImport("1100", "", linkedMapping, first)
	s.checkImport("800", "", linkedMapping, linkedHeader+"1,6,2027-01-04 11:00,,,,,void,1,2027-01-04,5\n")
}

func TestRemoteImportMakesTheSalesDayOfARejectedReturnAGap(t *testing.T) {
	s := newTestStore(t, testCatalog).withProxy().withTrust()
	s.checkImport("0 2027-01-04", "lines", "shopper_id: none",
		`{"id":"b","type":"return","original_id":"a","time":"2027-01-04T15:00:00Z","lines":[]}`)
	s.checkImport("300 2026-12-20 2027-01-04", "stays a gap", "shopper_id: none",
		`{"id":"a","type":"sale","time":"2026-12-20T15:00:00Z","lines":[{"category":"milk","units":1,"amount_cents":300}]}`)
}

func TestNeighborsDoNotEndTheGapOfARowWithANumberAndTime(t *testing.T) {
	const item = "milk,1,1.00,sale|"
	s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
	s.checkImport("200 2027-01-04", `"Lane" is empty`, mapping,
		expandRows("H|A:"+item+",9,2027-01-04 10:30,,"+item+"B:"+item))
	s.checkImport("200 2027-01-04", "stays a gap", mapping, expandRows("H|A:"+item+"B:"+item))
	s.withTotals("2027-01-04,300,0,3").checkImport("300", "", mapping, expandRows("H|1,9,2027-01-04 10:30,,"+item))
}
