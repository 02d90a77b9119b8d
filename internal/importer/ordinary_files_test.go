package importer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestPOSLogVoidedEvenExchangeVoidsNothing(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	checkFiles(t, "{500 1 0 0 1}", "ReasonCode", "shopper_id: none", formatTransaction(1, "", "", milk)+
		formatTransaction(2, "", "Voided", formatLink("", 1, "2027-01-04")+milk+formatItem("Return", "bread", "5.00", "")))
}

func TestPOSLogLinkAtNightFollowsTheTillsBusinessDate(t *testing.T) {
	link := strings.ReplaceAll(formatLink("PostVoid", 5, "2027-01-04T01:00:00"), "BusinessDayDate", "EndDateTime")
	for _, test := range [][3]string{
		{"2027-01-04", "T01:05", "original_id:1-20270104-5"}, {"2027-01-03", "T01:05", "original_id:1-20270103-5"},
		{"2027-01-04", "T10:00", "either of two business dates"},
	} {
		content := formatTransaction(6, "<BusinessDayDate>"+test[0]+"</BusinessDayDate>", "", link)
		checkDescription(t, test[0], "shopper_id: none", strings.Replace(content, "T10:00", test[1], 1), test[2])
	}
}

func TestWaivedShippingHasNoTax(t *testing.T) {
	checkFiles(t, "{1000 2 0 0 1}", "", readReadyMapping("shopify")+"shipping_is_taxed: true",
		formatOrder("paid,,12.00,6.00,2.00,12.00", "Milk,milk,2,6.00"))
}

func TestLateVoidOfHalfAReceiptIsRejected(t *testing.T) {
	s := newTestStore(t, testCatalog)
	s.checkImport("1000", "", linkedMapping, linkedHeader+"1,5,2027-01-01 23:59:50,,milk,1,1.00,sale,,,\n"+
		"1,5,2027-01-02 00:00:10,,milk,1,9.00,sale,,,\n")
	s.checkImport("1000 2027-01-01 2027-01-05", "cross midnight", linkedMapping,
		linkedHeader+"1,6,2027-01-05 10:02:00,,,,,void,1,2027-01-01,5\n")
}

func TestReceiptThatGrewInAnOverlapIsRejected(t *testing.T) {
	const row = "1,1,2027-01-04 10:00:%[1]d,,milk,1,%[1]d.00,sale"
	checkFiles(t, noTotals, "overlapping exports", readSample("cases/till.yaml"),
		tillHeader+repeatRow(row, 10, 2)+repeatRow(row, 10, 3))
}

func TestExportThatIsSortedByItemIsNoOverlap(t *testing.T) {
	const row = "1,%[1]d,2027-01-04 10:%[1]d,,milk,1,1.00,sale,"
	checkFiles(t, "{1200 12 0 0 10}", "", readSample("cases/till.yaml"),
		flagHeader+repeatRow(row+"skim", 10, 10)+repeatRow(row+"whole", 12, 2))
}

func TestBusyLanesAreNoRepeatsOfEachOther(t *testing.T) {
	s, random := newTestStore(t, testCatalog), rand.New(rand.NewPCG(1, 2))
	// The recorded lanes have a receipt in each second but the first of a minute, with one of four prices.
	for lane, step := range []int{1, 9} {
		content := tillHeader
		for second := 0; second < 1800; second += step {
			content += fmt.Sprintf("%d,%d,2027-01-04 10:%02d:%02d,,milk,1,%d.00,sale\n", lane+1, 5000*lane+second,
				second/60, max(second%60, 1), 1+random.IntN(4))
		}
		report := sendImport(t, s.gateway, must(s.readFiles(readSample("cases/till.yaml"), content)))
		if report.Accepted != 1800/step {
			t.Errorf("%d receipts of lane %d were accepted, expected %d", report.Accepted, lane+1, 1800/step)
		}
	}
}

func TestTwoForOneBesideOtherEqualRows(t *testing.T) {
	mapping, content := readSample("cases/till.yaml")+"  subtotal: Extra", flagHeader+expandRows(
		strings.Repeat("A:milk,1,3.00,sale,3.00|", 2)+strings.Repeat("B:milk,1,3.00,sale,6.00|", 2))
	checkFiles(t, "{600 2 0 0 1}", "set writes_equal_rows: true", mapping, content)
	mapping += "\nwrites_equal_rows: true"
	checkFiles(t, "{600 2 0 0 1}", "no other receipt has such a discount", mapping, content)
	checkFiles(t, "{1100 5 0 0 3}", "", mapping, content+expandRows("C:milk,1,3.00,sale,2.00|"))
}

func TestDecimalQuantityShowsAThousandsComma(t *testing.T) {
	checkFiles(t, "{125000 1 0 0 1}", "", readSample("cases/till.yaml"), expandRows(`H|A:milk,1.0,"1,250",sale|`))
}

func TestPOSLogFinishedCopyEndsTheGapOfAnOpenTransaction(t *testing.T) {
	s, milk := newTestStore(t, testCatalog), formatItem("Sale", "milk", "5.00", "")
	s.checkImport("0 2027-01-04", "may not have ended", "shopper_id: none",
		formatTransaction(1, "", "", milk+formatTotal("Grand", "")))
	s.checkCorrection("500", "shopper_id: none",
		strings.Replace(formatTransaction(1, "", "", milk+formatTotal("Grand", "5.00")), "T10:00", "T10:03", 1))
}

func TestPOSLogItemWithACountAndAVolume(t *testing.T) {
	checkFiles(t, "{1200 6 0 0 1}", "", "shopper_id: none", formatTransaction(1, "", "",
		formatItem("Sale", "milk", "12.00",
			`<Quantity UnitOfMeasureCode="LTR">3</Quantity><Quantity UnitOfMeasureCode="EA">6</Quantity>`)))
}
