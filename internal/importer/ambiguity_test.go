package importer

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
)

// startRemoteProxy returns a client to which the gateway lists no transactions, and no ids of rejections.
func (s *testStore) startRemoteProxy() *client.Gateway {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/transactions/list" {
			writer.WriteHeader(http.StatusForbidden)
			fmt.Fprintf(writer, `{"error":{"code":%q,"message":"the caller is remote"}}`, client.CodeForbidden)
			return
		}
		var reply json.RawMessage
		must(0, s.gateway.Call(request.Context(), request.Method, request.URL.String(),
			must(io.ReadAll(request.Body)), &reply))
		if request.Method == http.MethodGet && request.URL.Path == "/v1/rejected" {
			var list struct{ Rejected []struct{ Code, Day string } }
			must(0, json.Unmarshal(reply, &list))
			reply = must(json.Marshal(list))
		}
		must(writer.Write(reply))
	}))
	s.Cleanup(proxy.Close)
	return client.NewGateway(proxy.URL, "admin")
}

func TestOverlapInsideAReceiptDoesNotDoubleItsDiscount(t *testing.T) {
	const milk, bread, other = "A:milk,1,50.00,sale,1|", "A:bread,1,2.00,sale,2|", "B:milk,1,1.00,sale,1|"
	const discount, unnumbered, coupon = "A:,,-10.00,discount,1|", "A:,,-10.00,discount,|", "A:milk,1,-1.00,coupon,1|"
	for _, test := range []struct{ name, first, overlap, totals, message string }{
		{"before another item", milk, bread + discount, noTotals, "latest copy"},
		{"after the last item", milk, discount + other, "{100 1 0 0 1}", "latest copy"},
		{"unnumbered discount", milk, unnumbered + other, "{100 1 0 0 1}", "latest copy"},
		{"after two equal coupons", milk + coupon + coupon, bread + other, "{100 1 0 0 1}", "latest copy"},
		{"before the receipt", "", milk + coupon + coupon + other, "{4900 2 0 0 2}", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, readLineMapping()+"writes_equal_rows: true",
				flagHeader+expandRows(test.first+test.overlap+test.overlap))
		})
	}
}

// The file equals one export that has two equal discounts on the item.
func TestOverlapOfOnlyADiscountRowIsRejected(t *testing.T) {
	const discount = "A:,,-10.00,discount,1|"
	const rows = "A:milk,1,50.00,sale,1|" + discount + discount
	checkFiles(t, noTotals, "writes_equal_rows", readLineMapping(), flagHeader+expandRows(rows))
	checkFiles(t, "{3000 1 0 0 1}", "", readLineMapping()+"writes_equal_rows: true", flagHeader+expandRows(rows))
	checkFiles(t, "{9000 3 0 0 3}", "", readLineMapping(),
		flagHeader+expandRows(rows+strings.ReplaceAll(rows, "A:", "B:")+strings.ReplaceAll(rows, "A:", "C:")))
}

func TestInvalidShortRowOfAnotherStoreIsSkipped(t *testing.T) {
	const row = "%s,%d,2027-01-04 10:00,milk,1,3.00,%s\n"
	mapping := "shopper_id: none\nreceipt_scope: store\nvoid_style: flagged_row\nstores: {North: " +
		testCatalog.Stores[0].ID + "}\ncolumns: {store: Store, " +
		"receipt: Receipt, time: Time, category: Category, quantity: Qty, amount: Amount, type: Type, void: Void}\n"
	content := "Store,Receipt,Time,Category,Qty,Amount,Type,Void\n" + fmt.Sprintf(row, "North", 1, "sale") +
		fmt.Sprintf(row, "South", 7, "lottery")
	checkFiles(t, "{300 1 0 0 1}", "", mapping, content+fmt.Sprintf(row, "South", 8, "sale"))
	checkFiles(t, noTotals, "has 7 fields", mapping, content)
}

func TestRemoteCorrectionEndsDailyReports(t *testing.T) {
	returns := linkedHeader + repeatRow("1,%[1]d,2027-01-04 10:00:07,,milk,1,1.00,return,,,9%[1]d", 1000, 2001)
	s := newTestStore(t, testCatalog).withProxy().withTotals("2027-01-04,0,200100,0")
	const mapping = linkedMapping + "receipt_scope: store"
	s.checkImport("0 2027-01-04", "is not a number", mapping, strings.ReplaceAll(returns, "1.00", "x"))
	s.checkImport("-200000 2027-01-04", "refund_cents", mapping, returns[:strings.Index(returns, "1,3000,")])
	s.checkImport("-200100", "", mapping, returns)
}

func TestReturnThatIsRejectedBeforeItsSaleMakesItsWindowAGap(t *testing.T) {
	const sale = "1,1,2027-01-03 10:00,,milk,1,3.00,sale,,,\n"
	const refund = "1,2,2027-01-04 10:00,,milk,1,1.00,return,,,1\n"
	s, mapping := newTestStore(t, testCatalog), linkedMapping+"receipt_scope: store"
	for _, rows := range []string{strings.Replace(refund, "1.00", "x", 1), sale} {
		sendImport(t, s.gateway, must(s.readFiles(mapping, linkedHeader+rows)))
	}
	if dates := strings.Join(s.listGapDates(), " "); !strings.Contains(dates, "2027-01-03") {
		t.Errorf("the gaps are %q, expected 2027-01-03 among them", dates)
	}
	s.checkImport("200", "", mapping, linkedHeader+refund)
	// The day of an original that is itself rejected is known.
	newTestStore(t, testCatalog).checkImport("0 2027-01-03 2027-01-04", "is not a number", mapping,
		linkedHeader+strings.Replace(sale, "3.00", "x", 1)+refund)
}

func TestEarlierCancellationDoesNotHideAVoidedCopy(t *testing.T) {
	milk := formatItem("Sale", "milk", "5.00", "")
	start := strings.Replace(formatTransaction(1, "", "Canceled", milk), "T10:00", "T09:50", 1) +
		formatTransaction(2, "", "Finished", formatItem("Sale", "milk", "1.00", ""))
	s, voided := newTestStore(t, testCatalog), start+formatTransaction(1, "", "Voided", milk)
	s.checkImport("600", "", "shopper_id: none", start+formatTransaction(1, "", "Finished", milk))
	s.checkImport("600 2027-01-04", "already recorded", "shopper_id: none", voided)
	newTestStore(t, testCatalog).checkImport("100", "", "shopper_id: none", voided)
}

func TestInheritedStoreValueDoesNotExcuseAShortRow(t *testing.T) {
	const milk = "Milk,milk,2,6.00"
	content := formatOrder("paid,,24.00,0.00,0.00,24.00", milk)
	_, row, _ := strings.Cut(content, "\n")
	damaged := strings.Replace(row, "#1,,", "#2,", 1) + "#2,,,,,0.00,,,,,,," + milk + "\n"
	checkFiles(t, noTotals, "has 15 fields", readReadyMapping("shopify"), formatOrder("")+damaged+row)
}

func TestOverlapBesideEqualDiscountsDropsNeither(t *testing.T) {
	const milk, bread = "A:milk,1,50.00,sale,1|", "A:bread,1,2.00,sale,2|"
	const discount, unnumbered = "A:,,-10.00,discount,1|", "A:,,-10.00,discount,|"
	for _, rows := range []string{
		milk + milk + discount + discount,
		milk + unnumbered + unnumbered + bread + bread,
		milk + unnumbered + bread + bread + unnumbered,
	} {
		checkFiles(t, noTotals, "latest copy", readSample("cases/till.yaml")+"  line: Extra", flagHeader+expandRows(rows))
	}
}
