package analyst_test

import (
	"slices"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// startSteadyStore starts a store whose days are all equal: each has the returns of 12 sales of 3 days earlier. In the
// last 4 of its 21 days, bread is out of stock, and its buyers take quark instead.
func startSteadyStore(t *testing.T) *localcluster.Cluster {
	const lastDay = 21
	file := buildDashboardChain(chainfile.FileStore{ID: "S1", Region: "south", TimeZone: "UTC"})
	file.CorrectionWindowDays = 7
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: getInstant(lastDay+1, 0, 10),
	})
	gateway := cluster.Gateways[0]
	for day := 1; day <= lastDay; day++ {
		sales := buildHourSales(getInstant(day, 9, 0), 100)
		for index := 0; index < 20 && day > lastDay-4; index++ {
			sales[index].Lines[1].Category = "quark"
		}
		var returns []client.Transaction
		if day > 3 {
			returns = buildMilkReturns(buildHourSales(getInstant(day-3, 9, 0), 100)[:12], getInstant(day, 9, 0))
		}
		recordHour(t, gateway, slices.Concat(sales, returns))
	}
	releaseThrough(t, gateway, getInstant(lastDay+1, 0, 10))
	closed, err := gateway.Client.CloseDay(t.Context(), getInstant(lastDay, 0, 0).Format(time.DateOnly), nil)
	requireNoError(t, err)
	requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), closed.Version))
	return cluster
}

func TestDashboardShowsOnlyRealChanges(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	p.signIn(startSteadyStore(t))

	// By sale date, the last 3 days lack their returns, which would read as -43%.
	p.openPage("")
	for _, card := range []string{"#total-sales", "#total-returns", "#total-net", "#total-return_rate"} {
		p.waitForText(card, "0.0% from a week earlier")
		p.waitForDetails(card, "Like for like 0.0% Total change 0.0%")
	}
	p.waitForText("#total-returns", "Returns 144.00 0.0% from a week earlier, by return date")
	p.waitForDetails("#total-returns", "Returns 144.00 By return date 252.00 A week earlier 252.00")
	p.openPage("measure=returns")
	p.waitForText(selectRow("location", "south"), "144.00")
	p.waitForValue(`document.querySelectorAll('#location [data-column=change]').length`, "0")
	p.selectOption("refund_basis", "return_date")
	p.waitForText(selectRow("location", "south"), "252.00", "0.0%")

	// A week before the correction window has all its returns.
	p.openPage("measure=returns&from=2027-01-08&to=2027-01-14")
	p.waitForValue(`document.querySelector('#location [data-column=change]') !== null`, "true")
	p.waitForText(selectRow("location", "south"), "252.00", "0.0%")

	p.openPage("product_level=category&product_rank=loss")
	p.waitForText(selectRow("product", "bread"), "-57.1%")
	p.waitForText("#lost-categories", "milk (100.0% to 42.9%)") // It now pads the rest of dairy.
	p.openPage("product_level=category&product_rank=gain")
	p.waitForText("#gained-categories", "quark (0.0% to 57.1%)")
}
