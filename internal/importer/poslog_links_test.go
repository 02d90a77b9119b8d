package importer

import (
	"strings"
	"testing"
)

func TestPOSLogVoidLinkWithAnUnknownReasonIsRejected(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	sale := formatTransaction(1, "", "", milk)
	for reason, status := range map[string]string{"VoidTransaction": "", "Original": "PostVoided", "Cancel": "Voided"} {
		content := sale + formatTransaction(2, "", status, formatLink(reason, 1, "2027-01-04"))
		s := newTestStore(t, testCatalog)
		s.checkImport("500 2027-01-04", reason, "shopper_id: none", content)
		s.checkImport("0", "", "shopper_id: none\ntypes: {"+reason+": void}", content)
		checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none\ntypes: {"+reason+": ignore}", content)
	}
	for reason, items := range map[string]string{"Resume": "", "Suspended": "", "Return": "", "Layaway": milk} {
		checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none",
			sale+formatTransaction(2, "", "Voided", items+formatLink(reason, 1, "2027-01-04")))
	}
}

func TestPOSLogVoidLinkInAControlTransaction(t *testing.T) {
	void := formatTransaction(2, "", "", formatLink("PostVoid", 1, "2027-01-04"))
	checkFiles(t, noTotals, "", "shopper_id: none", formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))+
		strings.ReplaceAll(void, "Retail", "Control"))
}

func TestPOSLogVoidOfTwoTransactionsIsRejected(t *testing.T) {
	sale := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	link := formatLink("PostVoid", 1, "2027-01-04")
	s := newTestStore(t, testCatalog)
	s.checkImport("500 2027-01-04", "several transactions", "shopper_id: none",
		sale+formatTransaction(2, "", "", link+formatLink("PostVoid", 1, "2027-01-03")))
	s.checkImport("0", "", "shopper_id: none", sale+formatTransaction(2, link, "", link))
}

func TestPOSLogReturnLinkNeedsNoReason(t *testing.T) {
	for links, expectedID := range map[string]string{
		formatLink("", 1, "2027-01-03"):                                         "1-20270103-1",
		formatLink("Exchange", 1, "2027-01-03"):                                 "1-20270103-1",
		formatLink("Resume", 1, "2027-01-03"):                                   "",
		formatLink("", 1, "2027-01-03") + formatLink("Return", 7, "2027-01-03"): "1-20270103-7",
	} {
		result := must(readContent(t, "shopper_id: none",
			formatTransaction(2, "", "", formatItem("Return", "milk", "1.00", "")+links)))
		if id := result.entries[0].Parts[0].OriginalID; id != expectedID {
			t.Errorf("%s: original_id is %q, expected %q", links, id, expectedID)
		}
	}
}

func TestPOSLogItemsInAnUnknownElementAreRejected(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	for _, content := range []string{
		strings.ReplaceAll(formatTransaction(1, "", "", milk), "Retail", "FoodService"),
		formatTransaction(1, "", "", "<LineItems>"+milk+"</LineItems>"),
	} {
		newTestStore(t, testCatalog).checkImport("0 2027-01-04", "<RetailTransaction>", "shopper_id: none", content)
	}
	checkFiles(t, noTotals, "", "shopper_id: none", strings.ReplaceAll(
		formatTransaction(1, "", "", "<LineItem><ItemID>1</ItemID></LineItem>"), "Retail", "InventoryControl"))
}

func TestPOSLogTypeOfVoidsDoesNotTurnAReturnIntoAVoid(t *testing.T) {
	newTestStore(t, testCatalog).checkImport("600", "", "shopper_id: none\ntypes: {\"2\": void}",
		formatTransaction(1, "", "", formatItem("Sale", "milk", "10.00", ""))+
			formatTransaction(2, "", "", formatItem("Return", "milk", "4.00", "")+formatLink("2", 1, "2027-01-04")))
}

func TestPOSLogVoidWithAMappedReasonAndItemsIsNoSale(t *testing.T) {
	milk := formatItem("Sale", "milk", "10.00", "")
	checkFiles(t, "{1000 1 0 0 1}", "the void or a new sale", "shopper_id: none\ntypes: {Storno: void}",
		formatTransaction(1, "", "", milk)+formatTransaction(2, "", "", milk+formatLink("Storno", 1, "2027-01-04")))
	items := milk + formatItem("Return", "milk", "0.25", "")
	checkFiles(t, "{1000 1 25 1 1}", "the void or a new sale", "shopper_id: none\ntypes: {Storno: void}",
		formatTransaction(1, "", "", items)+formatTransaction(2, "", "", items+formatLink("Storno", 1, "2027-01-04")))
}

// See journal/bugs/import-gaps.md#gaps-that-need-a-resolve.
func TestPOSLogControlVoidOfASuspendedSaleIsNoGap(t *testing.T) {
	void := formatTransaction(2, "", "", formatLink("Voided", 1, "2027-01-04"))
	s := newTestStore(t, testCatalog).withTotals("2027-01-04,0,0,0")
	s.checkImport("0", "original_id", "shopper_id: none",
		formatTransaction(1, "", "Suspended", formatItem("Sale", "milk", "5.00", ""))+
			strings.ReplaceAll(void, "Retail", "Control"))
	s.checkExactness("2027-01-04", true)
}

func TestPOSLogCopyWithALinkDoesNotCount(t *testing.T) {
	for element, counted := range map[string]string{"Sale": "{500 1 0 0 1}", "Return": "{0 0 500 1 0}"} {
		for _, test := range []struct{ reason, target, totals, message string }{
			{"ReceiptReprint", "", noTotals, ""},
			{"ReceiptReprint", "ignore", noTotals, ""},
			{"RetrospectiveLoyalty", "", noTotals, `unknown ReasonCode "RetrospectiveLoyalty"`},
			{"RetrospectiveLoyalty", "reprint", noTotals, ""},
			{"LayAway", "ignore", counted, ""},
			{"Resume", "", counted, ""},
		} {
			mapping := "shopper_id: none"
			if test.target != "" {
				mapping += "\ntypes: {" + test.reason + ": " + test.target + "}"
			}
			checkFiles(t, test.totals, test.message, mapping, formatTransaction(2, "", "",
				formatItem(element, "milk", "5.00", "")+formatLink(test.reason, 1, "2027-01-04")))
		}
	}
}
