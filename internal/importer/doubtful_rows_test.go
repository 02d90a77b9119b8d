package importer

import (
	"fmt"
	"math/rand/v2"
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
