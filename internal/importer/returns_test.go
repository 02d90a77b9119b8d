package importer

import (
	"strings"
	"testing"
)

func TestEverySignIsExplainedByTheReturnsKeyOrRejected(t *testing.T) {
	typed := readSample("cases/till.yaml")
	untyped := strings.Replace(typed, "  type: Type\n", "", 1)
	const (
		refund, unsignedRefund = "A:milk,-1,-3.00,|", "A:milk,-1,3.00,|"
		exchange               = "A:bread,1,5.00,|A:milk,-1,-3.00,|"
		refundedExchange       = "A:bread,1,2.00,|A:milk,-1,-3.00,|"
		reversal               = "A:milk,2,6.00,|A:milk,-1,-3.00,|"
	)
	for _, test := range []struct{ mapping, rule, rows, totals, message string }{
		{untyped, "", refund, noTotals, "set returns: negative_receipt"},
		{typed, "", refund, noTotals, "set returns: negative_receipt"},
		{untyped, "", exchange, noTotals, "set returns: negative_quantity"},
		{typed, "", exchange, noTotals, "set returns: negative_quantity"},
		{untyped, "", reversal, noTotals, "set returns: negative_quantity"},
		{typed, "", reversal, "{300 1 0 0 1}", ""},
		{untyped, "", "A:milk,1,3.00,|A:milk,1,-0.50,|", "{250 1 0 0 1}", ""},
		{untyped, "negative_receipt", refund, "{0 0 300 1 0}", ""},
		{untyped, "negative_receipt", "A:milk,1,-3.00,|", "{0 0 300 1 0}", ""},
		{untyped, "negative_receipt", reversal, "{300 1 0 0 1}", ""},
		{untyped, "negative_receipt", unsignedRefund, noTotals, "set returns: negative_quantity"},
		{untyped, "negative_receipt", exchange, noTotals, "set returns: negative_quantity"},
		{untyped, "negative_receipt", refundedExchange, noTotals, "set returns: negative_quantity"},
		{untyped, "negative_quantity", unsignedRefund, "{0 0 300 1 0}", ""},
		{untyped, "negative_quantity", exchange, "{500 1 300 1 1}", ""},
		{untyped, "negative_quantity", refundedExchange, "{200 1 300 1 1}", ""},
		{untyped, "negative_quantity", "A:milk,1,-3.00,|", noTotals, "set returns: negative_receipt"},
		{untyped, "by_type", reversal, "{300 1 0 0 1}", ""},
		{untyped, "by_type", refund, "{-300 -1 0 0 1}", ""},
	} {
		t.Run(test.rule+" "+test.rows, func(t *testing.T) {
			checkFiles(t, test.totals, test.message, test.mapping+"returns: "+test.rule, expandRows("H|"+test.rows))
		})
	}
}

func TestPOSLogSaleWithANegativeTotalNeedsTheReturnsKey(t *testing.T) {
	const mapping = "shopper_id: none\n"
	content := formatTransaction(1, "", "", formatItem("Sale", "milk", "-3.00", "")+formatTotal("Grand", "-3.00"))
	checkFiles(t, noTotals, "set returns: negative_receipt", mapping, content)
	checkFiles(t, "{0 0 300 1 0}", "", mapping+"returns: negative_receipt", content)
	checkFiles(t, "{-300 0 0 0 1}", "", mapping+"returns: by_type", content)
}
