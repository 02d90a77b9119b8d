package importer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestReturnedItemWithoutAQuantityIsRejected(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	checkFiles(t, noTotals, "has no quantity", mapping, expandRows("H|A:milk,,-3.00,return|"))
	checkFiles(t, noTotals, "has no quantity", mapping+"returns: negative_receipt", expandRows("H|A:milk,,-3.00,sale|"))
	checkFiles(t, "{0 0 300 0 0}", "", mapping, expandRows("H|A:milk,0,-3.00,return|"))
	// A coupon needs no quantity.
	checkFiles(t, "{0 0 200 1 0}", "", mapping, expandRows("H|A:milk,1,3.00,return|A:milk,,-1.00,return|"))
	checkFiles(t, "{0 0 200 1 0}", "", mapping, expandRows("H|A:milk,-1,-3.00,return|A:milk,,1.00,coupon|"))
	checkFiles(t, "{200 1 0 0 1}", "", mapping, expandRows("H|A:milk,1,3.00,sale|A:milk,,-1.00,sale|"))
}

func TestAbandonedPOSLogReturnVoidsNothing(t *testing.T) {
	checkFiles(t, "{500 1 0 0 1}", "ReasonCode", "shopper_id: none",
		formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))+
			formatTransaction(2, "", "Voided", "<TransactionType>Return</TransactionType>"+formatLink("", 1, "2027-01-04")))
}

func TestOrderThatIsRepeatedWithASourceColumnIsRejected(t *testing.T) {
	order := formatOrder("paid,,10.00,0.00,0.00,10.00", "Milk,milk,1,4.00", "Bread,bread,1,6.00")
	header, rows, _ := strings.Cut(order, "\n")
	checkFiles(t, noTotals, "overlapping exports", readReadyMapping("shopify"),
		header+",Source\n"+strings.ReplaceAll(rows, "\n", ",a\n")+strings.ReplaceAll(rows, "\n", ",b\n"))
}

// Each lane sells in half of the minutes, at one of six prices, so a sixth of its receipts resemble another lane's.
func TestPOSLogLanesWithoutSecondsAreNoRepeatsOfEachOther(t *testing.T) {
	s, random := newTestStore(t, testCatalog), rand.New(rand.NewPCG(1, 2))
	netCents := int64(0)
	for lane := 1; lane <= 3; lane++ {
		var content strings.Builder
		for minute := range 480 {
			if random.IntN(2) == 0 {
				continue
			}
			amountCents := 250 + 50*random.Int64N(6)
			netCents += amountCents
			content.WriteString(strings.NewReplacer("<WorkstationID>1<", fmt.Sprintf("<WorkstationID>%d<", lane),
				"T10:00", fmt.Sprintf("T%02d:%02d", 8+minute/60, minute%60)).Replace(
				formatTransaction(1000*lane+minute, "", "", formatItem("Sale", "milk", formatCents(amountCents), ""))))
		}
		s.checkImport(fmt.Sprint(netCents), "", "shopper_id: none", content.String())
	}
}

func TestUnlabelledTotalRowIsNoItem(t *testing.T) {
	mapping := readSample("cases/till.yaml") + "first_row_columns: [Lane, Receipt, Time]"
	content := expandRows("H|A:milk,1,3.00,sale|B:milk,1,2.00,sale|")
	checkFiles(t, "{300 1 0 0 1}", "a total or an item", mapping, content+",,,,,2,5.00,\n")
	checkFiles(t, "{1000 4 0 0 2}", "", mapping, content+",,,,17,2,5.00,\n")
	checkFiles(t, "{400 2 0 0 2}", "", mapping, content+",,,,,,-1.00,discount\n")
}

func TestJoinedExportWithCarriageReturnsIsRefused(t *testing.T) {
	mapping := readSample("cases/till.yaml")
	first := strings.ReplaceAll(expandRows("H|A:milk,1,3.00,sale|"), "\n", ",note\n")
	second := strings.ReplaceAll(expandRows("H|B:milk,1,2.00,sale|"), "\n", ",note\r")
	checkFiles(t, "refused", "carriage return", mapping, first+second)
	// A program that appends a column to CRLF lines leaves a carriage return in each row.
	row := strings.Replace(expandRows("B:milk,1,2.00,sale|"), "\n", "\r,note\n", 1)
	checkFiles(t, "{500 2 0 0 2}", "", mapping, first+row)
}

func TestTillValueThatEqualsTheChainIDNeedsAMapping(t *testing.T) {
	const row = ",%[1]d,%[1]d,1/4/27 9:00 AM,milk,1,3.00,false,false"
	content := toastHeader + repeatRow("S0007"+row, 1, 1) + repeatRow("S0001"+row, 2, 1)
	formatMapping := func(stores string) string {
		return strings.Replace(readReadyMapping("toast"), "Main Street: S0001", stores, 1)
	}
	checkFiles(t, "refused", `add "S0001" to stores`, formatMapping("S0007: S0001"), content)
	checkFiles(t, "{300 1 0 0 1}", "", formatMapping("S0007: S0001, S0001: S0002"), content)
	checkFiles(t, "{600 2 0 0 2}", "", formatMapping("S0007: S0001, S0001: S0001"), content)
	checkFiles(t, "{600 2 0 0 2}", "", readReadyMapping("toast"), strings.Replace(content, "S0007", "Main Street", 1))
}

func TestFileWithOnlyTheChainIDNeedsAMappingIfTillsHaveOtherNumbers(t *testing.T) {
	const content = toastHeader + "S0001,1,1,1/4/27 9:00 AM,milk,1,3.00,false,false\n"
	for stores, expected := range map[string][2]string{
		"S0007: S0001":               {"refused", `add "S0001" to stores`},
		"S0007: S0001, S0001: S0002": {"refused", "no row belongs"},
		"S0007: S0001, S0001: S0001": {"{300 1 0 0 1}"},
		"S0007: S0002":               {"{300 1 0 0 1}"},
		"7: S0001":                   {"{300 1 0 0 1}"},
	} {
		checkFiles(t, expected[0], expected[1], strings.Replace(readReadyMapping("toast"), "Main Street: S0001", stores, 1),
			content)
	}
}

func TestVoidOfAGiftCardSaleMakesNoGap(t *testing.T) {
	const content = linkedHeader + "1,1,2027-01-04 10:00,,milk,1,3.00,sale,,,\n" +
		"1,2,2027-01-04 10:01,,,1,50.00,gift card,,,\n1,3,2027-01-04 10:02,,,,,void,1,2027-01-04,2\n"
	s := newTestStore(t, testCatalog)
	s.checkImport("300", "", linkedMapping, content)
	s.checkImport("300", "", linkedMapping, content)
}

func TestPOSLogFlagsAreReadAsAttributesAndElements(t *testing.T) {
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "5.00", ""))
	for _, parent := range []string{"Transaction", "RetailTransaction"} {
		startTag := regexp.MustCompile("(<" + parent + `\b[^>]*)>`)
		for name, expectedMessage := range map[string]string{
			"CancelFlag": "", "DeleteFlag": "", "SuspendFlag": "", "VoidFlag": "", "TrainingModeFlag": "",
			"OverringFlag": "Overring",
		} {
			for _, form := range []string{`$1 %s="%t">`, "$1><%s>%t</%[1]s>"} {
				checkFiles(t, noTotals, expectedMessage, "shopper_id: none",
					startTag.ReplaceAllString(content, fmt.Sprintf(form, name, true)))
				checkFiles(t, "{500 1 0 0 1}", "", "shopper_id: none",
					startTag.ReplaceAllString(content, fmt.Sprintf(form, name, false)))
			}
		}
	}
}

func TestPositivePOSLogItemRewardNeedsATotal(t *testing.T) {
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "10.00", "")+"<LineItem><LoyaltyReward>"+
		"<RewardLevel>Item</RewardLevel><RewardCategory>Monetary</RewardCategory><ExtendedRewardAmount>2.00"+
		"</ExtendedRewardAmount><RewardBasis><ItemID>1</ItemID></RewardBasis></LoyaltyReward></LineItem>")
	checkFiles(t, noTotals, "reward is positive", "shopper_id: none", content)
	checkFiles(t, "{800 1 0 0 1}", "", "shopper_id: none", strings.Replace(content, ">2.00", ">-2.00", 1))
}

func TestJSONLinesNeedNoMapping(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sales.jsonl")
	must(0, os.WriteFile(path, []byte(`{"id":"1","type":"sale","time":"2027-01-04T10:00:00Z",`+
		`"lines":[{"category":"milk","units":1,"amount_cents":300}]}`), 0o600))
	if count := must(Read(t.Context(), []string{path}, Options{Catalog: testCatalog})).CountTransactions(); count != 1 {
		t.Errorf("the import has %d transactions, expected 1", count)
	}
}
