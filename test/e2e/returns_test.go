package e2e

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// On each day from January 3, the 10 first shoppers of two days earlier return their milk.
func TestSteadyReturnsShowNoChangeUnlessAskedBySaleDate(t *testing.T) {
	t.Parallel()
	c := startSteadyChain(t, 0, "kiosk")
	kiosk := c.Gateways[0]
	for day := 1; day <= 10; day++ {
		c.tradeDay(kiosk, day, true)
		var returns []client.Transaction
		for index := 0; index < 10 && day > 2; index++ {
			saleID := fmt.Sprintf("%d-7-%d", day-2, index)
			returns = append(returns, client.Transaction{
				ID: "return-" + saleID, Type: client.TypeReturn, OriginalID: saleID, Shopper: saleID,
				Time: getJanuaryTime(day, 11, 0), Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: 100}},
			})
		}
		if len(returns) > 0 {
			_, err := kiosk.Client.SendTransactions(c.ctx, returns)
			requireNoError(t, err)
		}
	}
	c.releaseAt(kiosk, getJanuaryTime(11, 6, 30))
	requireNoError(t, c.SetAggregatorClock(c.ctx, getJanuaryTime(11, 6, 30)))

	requireChanges := func(refundBasis string, expected ...int64) {
		t.Helper()
		result, err := c.analyst.Query(c.ctx, &client.Query{
			From: "2027-01-10", To: "2027-01-10", CompareDays: 7, RefundBasis: refundBasis,
			Columns: []string{
				"sales_cents_change", "refund_cents_change", "net_cents_total_change_high", "return_rate_bp_change",
			},
		})
		requireNoError(t, err)
		assertTotals(t, "refund_basis="+refundBasis, result, expected...)
		for _, column := range result.Measures {
			if column.Values[0] != column.Total {
				t.Errorf("%s is %d in the only row, and %d in the total", column.Name, column.Values[0], column.Total)
			}
		}
	}
	requireChanges("", 0, client.Null, client.Null, client.Null)
	requireChanges("return_date", 0, 0, 0, 0)
	requireChanges("sale_date", 0, -1000, 1000, -935)

	for arguments, expected := range map[string]string{
		"query": "compare by return date", "query --refund-basis sale_date": "compare by return date",
		"export --output /dev/stdout --format csv":              "compare by return date",
		"query --group-by store --order-by refund_cents_change": "keep arriving until 2027-02-09",
	} {
		arguments += " --from 2027-01-10 --compare-days 7 --chain-dir " + c.BundleDirectory
		output, _ := exec.CommandContext(c.ctx, clustertest.GetBinary(t), strings.Fields(arguments)...).CombinedOutput()
		if !strings.Contains(string(output), expected) {
			t.Errorf("storesum %s lacks %q:\n%s", arguments, expected, output)
		}
	}

	requireNoError(t, c.SetAggregatorClock(c.ctx, getJanuaryTime(31+10, 6, 30)))
	requireChanges("", 0, -1000, 1000, -935)
}
