package query

import (
	"slices"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

func TestReturnsOfAdoptedSalesAreNotExactBySaleDate(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	sales := f.buildSales(20, "01 10:10", buildLine("milk", 100))
	f.sendTransactions(0, sales)
	f.advanceClock("02 07:10")
	central, err := f.gateways[0].ReadDelta(0, &wire.Manifest{})
	f.requireNoError(err)
	central.Summary.Epoch = 1
	f.configs[0].Directory, f.configs[0].ManualTime = memfs.New(nil), f.now
	f.restartGateway(0)
	f.requireNoError(f.gateways[0].Rebase(1000, central))
	f.sendMilkSales(20, "02 10:10")
	f.advanceClock("03 10:10")
	f.sendMilkSales(20, "03 10:10")
	refund := f.buildSales(1, "03 10:10", buildLine("milk", 40))
	refund[0].Type, refund[0].OriginalID = client.TypeReturn, sales[0].ID
	f.sendTransactions(0, refund)
	f.advanceClock("04 07:10")
	requireCoverage := func(basis, expected string, measures ...string) {
		t.Helper()
		for _, day := range []int{1, 3} {
			query := buildDayQuery(day, measures...)
			query.RefundBasis = basis
			if actual := describeCoverage(f.execute(0, query)); actual != expected {
				t.Fatalf("day %d, %s: %s, expected %s", day, basis, actual, expected)
			}
		}
	}
	requireCoverage("sale_date", "complete", "net_cents")
	requireCoverage("sale_date", "complete exact", "sales_cents")
	requireCoverage("return_date", "complete exact", "net_cents")

	wholeRange := buildDayQuery(1, "net_cents_low", "net_cents_high")
	assertRows(t, f.execute(0, wholeRange), "[~ ~]")
	wholeRange.To = "2027-01-03"
	assertRows(t, f.execute(0, wholeRange), "[5960 5960]")
	wholeRange.GroupBy = []string{"day"}
	if result := f.execute(0, wholeRange); result.IsExact || !slices.Equal(result.InexactReturnRows, []int{0, 1, 2}) {
		t.Errorf("IsExact is %t and InexactReturnRows is %v, expected each day", result.IsExact, result.InexactReturnRows)
	}

	refundsOnly := buildDayQuery(1, "refund_cents")
	refundsOnly.GroupBy = []string{"store"}
	flaggedRows := f.execute(0, refundsOnly).InexactReturnRows
	if !slices.Equal(flaggedRows, []int{0, 1}) {
		t.Errorf("InexactReturnRows is %v, expected the store's row without refunds and the total", flaggedRows)
	}

	// A replay of the sale's day gives the truth.
	f.sendTransactions(0, sales)
	totals := gateway.ControlTotals{SalesCents: new(int64(2000)), RefundCents: new(int64(0))}
	_, err = f.gateways[0].CloseDay(parseDay(t, "2027-01-01"), totals, gateway.CloseOptions{})
	f.requireNoError(err)
	f.advanceClock("04 08:10")
	assertRows(t, f.execute(0, buildDayQuery(3, "net_cents")), "[2000]")
	requireCoverage("sale_date", "complete exact", "net_cents")
}
