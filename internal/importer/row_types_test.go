package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/importer/mapping"
)

func TestRepeatDoesNotEndTheGapOfAReusedNumber(t *testing.T) {
	first := expandRows("H|A:milk,1,3.00,sale|")
	for amount, message := range map[string]string{"70.00": "already recorded", "x": "is not a number"} {
		s, mapping := newTestStore(t, testCatalog), readSample("cases/till.yaml")
		s.checkImport("300", "", mapping, first)
		s.checkImport("300 2027-01-04", message, mapping, tillHeader+"1,1,2027-01-04 10:35,,milk,1,"+amount+",sale\n")
		s.checkImport("300 2027-01-04", "stays a gap", mapping, first)
	}
}

func TestVoidedCopyIsComparedWithoutTheIDCheck(t *testing.T) {
	const row = toastHeader + "Main Street,1,10,1/4/27 9:00 AM,milk,1,50.00,"
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("toast")
	s.checkImport("5000", "", mapping, row+"false,false\n")
	report := must(must(s.readFiles(mapping, row+"true,false\n")).Send(t.Context(), s.gateway,
		SendOptions{SkipsIDCheck: true, OnProgress: func(int) {}}))
	checkOutcome(t, "import", strings.Join(s.listGapDates(), " "), joinMessages(report), "2027-01-04", "already recorded")
}

// A gateway does not tell a remote caller which receipts it has, so only totals show the recorded copy.
func TestRemoteImportOfAVoidedCopyMakesAGap(t *testing.T) {
	const row = toastHeader + "Main Street,1,10,1/4/27 9:00 AM,milk,1,50.00,"
	s, mapping := newTestStore(t, testCatalog), readReadyMapping("toast")
	s.checkImport("5000", "", mapping, row+"false,false\n")
	_, err := s.withProxy().importFiles(mapping, row+"true,false\n")
	checkOutcome(t, "without totals", "", fmt.Sprint(err), "", "pass --totals")
	report := must(s.withProxy().withTotals("2027-01-04,0,0,0").importFiles(mapping, row+"true,false\n"))
	checkOutcome(t, "with totals", fmt.Sprint(s.listGapDates()), joinMessages(report), "[2027-01-04]",
		"differs from its totals and is a gap")
}

func TestRemoteRepeatOfACancellationLeavesTheSaleWithItsNumberUnchanged(t *testing.T) {
	cancelled := formatTransaction(7, "", "Canceled", formatItem("Sale", "milk", "5.00", ""))
	for amount, expectedState := range map[string]string{"3.00": "{300 1 0 0 1}", "x": noTotals + " gap 2027-01-04"} {
		s := newTestStore(t, testCatalog)
		remote := s.withProxy().withTrust()
		importContent := func(content string) *Report { return must(remote.importFiles("shopper_id: none", content)) }
		sale := formatTransaction(7, "", "", formatItem("Sale", "milk", amount, ""))
		importContent(cancelled)
		importContent(strings.Replace(sale, "T10:00", "T10:05", 1))
		report := importContent(cancelled)
		if state := describeGateway(t, s.gateway); state != expectedState || len(report.Rejected) > 0 {
			t.Errorf("amount %s: got %s and rejections %v, expected %s and none", amount, state, report.Rejected, expectedState)
		}
	}
}

func TestRefundedSaleReturnsItsCoupon(t *testing.T) {
	const rows = "H|A:milk,1,5.00,sale_and_return|A:milk,1,-1.00,coupon|"
	checkFiles(t, "{400 1 400 1 1}", "", readSample("cases/till.yaml"), expandRows(rows))
	checkFiles(t, noTotals, "refunded items or the others", readSample("cases/till.yaml"),
		expandRows(rows+"A:milk,1,2.00,sale|"))
}

func TestCouponRowOfAVoidIsNoSale(t *testing.T) {
	const sale = linkedHeader + "1,1,2027-01-04 10:00,,milk,1,3.00,sale,,,\n"
	const void = "1,2,2027-01-04 10:05,,milk,1,3.00,void,1,2027-01-04,1\n"
	const coupon = "1,2,2027-01-04 10:05,,bread,1,-1.00,void,1,2027-01-04,1\n"
	checkFiles(t, noTotals, "", linkedMapping+"rules: [{when: {category: bread}, type: coupon}]", sale+void+coupon)
	checkFiles(t, "{300 1 0 0 1}", "only a void and coupons", linkedMapping,
		sale+void+strings.Replace(coupon, "void", "coupon", 1))
}

func TestFlaggedVoidRowIsRejected(t *testing.T) {
	mapping := strings.Replace(linkedMapping, "type: Type", "type: Type, void: Shopper", 1) + "void_style: flagged_row"
	checkFiles(t, noTotals, "clear the flag", mapping,
		linkedHeader+"1,2,2027-01-04 10:05,yes,milk,1,3.00,void,1,2027-01-04,1\n")
}

func TestVoidOfHalfAReceiptIsRejected(t *testing.T) {
	const sale = linkedHeader + "1,5,2027-01-04 23:59:50,,milk,1,1.00,sale,,,\n" +
		"1,5,2027-01-05 00:00:10,,milk,1,9.00,sale,,,\n"
	const void = "1,6,2027-01-05 00:02:00,,,,,void,1,2027-01-04,5\n"
	s := newTestStore(t, caseCatalog)
	s.checkImport("1000 2027-01-04", "cross midnight", linkedMapping, sale+void)
	s.checkImport("1000 2027-01-04", "cross midnight", linkedMapping, linkedHeader+void)
	s.checkImport("0", "", linkedMapping, sale+void+strings.Replace(void, "01-04", "01-05", 1))
}

func TestEqualReversalsAndCouponsAreNoCopies(t *testing.T) {
	mapping := readLineMapping() + "  void: Shopper\nvoid_style: negative_line\n"
	const item, coupon = "A:milk,3,15.00,sale,1|", "A:milk,1,-1.00,coupon,0|"
	const reversal = "1,1,2027-01-04 10:00,yes,milk,-1,-5.00,sale,1|"
	for rows, totals := range map[string]string{reversal: "{500 1 0 0 1}", coupon: "{1300 3 0 0 1}"} {
		checkFiles(t, noTotals, "writes_equal_rows", mapping, flagHeader+expandRows(item+rows+rows))
		checkFiles(t, totals, "", mapping+"writes_equal_rows: true", flagHeader+expandRows(item+rows+rows))
	}
}

func TestDiscountWithTheOtherSignIsRejected(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	content := expandRows("H|A:milk,1,5.00,sale|A:,,-1.00,discount|B:milk,1,7.00,sale|B:,,1.00,discount|")
	checkFiles(t, "{400 1 0 0 1}", "surcharge", mapping+"discount_sign: negative", content)
	checkFiles(t, "{600 1 0 0 1}", "surcharge", mapping+"discount_sign: positive", content)
	checkFiles(t, noTotals, "discount_sign", mapping, content)
}

func TestOverlapWithASourceColumnIsRejected(t *testing.T) {
	const rows = "A:milk,1,3.00,sale,a.csv|A:bread,1,2.00,sale,a.csv|B:milk,1,1.00,sale,a.csv|"
	checkFiles(t, "{500 1 0 0 1}", "overlapping exports", readSample("cases/till.yaml"),
		flagHeader+expandRows(rows+strings.ReplaceAll(rows, "a.csv", "b.csv")+"C:milk,1,5.00,sale,b.csv|"))
	// In a report that is sorted by item, two items can have one category and price.
	checkFiles(t, "{500 5 0 0 3}", "", readSample("cases/till.yaml"), flagHeader+expandRows(
		"A:milk,1,1.00,sale,skim|B:milk,1,1.00,sale,skim|C:milk,1,1.00,sale,skim|"+
			"A:milk,1,1.00,sale,whole|C:milk,1,1.00,sale,whole|"))
}

func TestTotalRowWithAReceiptNumberIsRejected(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  item: Extra\n"
	for _, total := range []string{"A:,1,3.00,,Total|", "A:TOTAL,1,3.00,,Total|"} {
		content := flagHeader + expandRows("A:milk,1,3.00,,Milk|"+total)
		checkFiles(t, noTotals, "can be a total or an item", mapping, content)
		checkFiles(t, "{300 1 0 0 1}", "", mapping+"rules: [{when: {item: Total}, type: ignore}]", content)
	}
}

func TestNameOfARetiredCategoryMatchesItsSuccessor(t *testing.T) {
	file := must(chainfile.ReadFile("testdata/cases/chain.yaml"))
	file.Categories[0].Name = "Whole Milk"
	installed := must(chainfile.Compile(file, nil))
	file.Categories[0].ID = "c100"
	s := must(mapping.NewSettings(must(chainfile.Compile(file, installed)).ForStore(0), nil))
	if id := s.ResolveCategory("whole milk"); id != "c100" {
		t.Errorf("the category is %q, expected c100", id)
	}
}

func TestTotalWithTwoReadingsIsRejected(t *testing.T) {
	const milk, tip = "Milk,milk,1,50.00", "Tip,,1,5.00"
	mapping := readReadyMapping("shopify")
	checkFiles(t, noTotals, "two readings", mapping, formatOrder("paid,,50.00,5.00,4.00,59.00", milk, tip))
	checkFiles(t, "{5000 1 0 0 1}", "", mapping, formatOrder("paid,,50.00,0.00,4.00,59.00", milk, tip))
	checkFiles(t, "{5000 1 0 0 1}", "", mapping, formatOrder("paid,,55.00,5.00,4.00,64.00", milk, tip))
}

func TestReturnWithoutItsOriginalsLaneIsRejected(t *testing.T) {
	checkFiles(t, noTotals, `"Original Lane" is empty`, linkedMapping,
		linkedHeader+"1,2,2027-01-04 10:05,,milk,1,3.00,return,,2027-01-03,1\n")
}

func TestReversedCouponReducesTheRefundOfItsOwnOriginal(t *testing.T) {
	const row = "1,9,2027-01-04 10:05,,milk,1,"
	checkDescription(t, "return", linkedMapping, linkedHeader+row+"9.00,return,1,2027-01-02,1\n"+
		row+"5.00,return,1,2027-01-03,2\n"+row+"-1.00,coupon,1,2027-01-03,2\n", "lines:[{milk,1,400}]")
}

func TestVoidOfPartOfAReturnIsNoSale(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "  void: Extra\nvoid_style: negative_line\nreturns: negative_quantity"
	checkFiles(t, noTotals, "reverses no sold item", mapping,
		flagHeader+expandRows("A:milk,-3,15.00,,no|A:milk,1,-5.00,,yes|"))
}

func TestVoidThatAlsoListsNegativeItemsIsRejected(t *testing.T) {
	const content = linkedHeader + "1,1,2027-01-04 10:00,,milk,1,3.00,sale,,,\n" +
		"1,2,2027-01-04 10:05,,,,,void,1,2027-01-04,1\n1,2,2027-01-04 10:05,,milk,-1,-3.00,"
	for _, mapping := range []string{linkedMapping + "returns: negative_receipt", linkedMapping + "returns: by_type"} {
		s := newTestStore(t, testCatalog)
		s.checkImport("300 2027-01-04", "can be the voided items", mapping, content+"item,,,\n")
		s.checkImport("0", "", mapping, content+"void,1,2027-01-04,1\n")
	}
}

func TestCancelledColumnTakesTheWord(t *testing.T) {
	for _, word := range []string{"Cancelled", "CANCELED"} {
		checkFiles(t, "{300 1 300 1 1}", "", readSample("cases/till.yaml")+"  cancelled: Extra\n",
			flagHeader+expandRows("A:milk,1,3.00,sale,"+word+"|"))
	}
}
