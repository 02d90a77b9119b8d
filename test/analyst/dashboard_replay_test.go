package analyst_test

import (
	"testing"

	"github.com/storesum/storesum/client"
)

func TestDashboardShowsNoFallAfterAReplay(t *testing.T) {
	t.Parallel()
	p, now := openPage(t), getInstant(10, 7, 0)
	cluster := startSteadyChain(t, now)
	recordSteadyDay(t, cluster.Gateways[0], 9)

	// Oak Street sells its usual 400.00, and loses its disk at noon.
	replaced := cluster.Gateways[1]
	var journal []client.Transaction
	for hour := 9; hour <= 10; hour++ {
		sales := buildSteadySales(9, hour)[:10]
		recordHour(t, replaced, sales)
		journal = append(journal, sales...)
	}
	releaseThrough(t, replaced, getInstant(9, 11, 20))
	replaced.Kill()
	requireNoError(t, replaced.Wipe())
	requireNoError(t, replaced.Restart(t.Context()))
	releaseThrough(t, replaced, getInstant(9, 13, 0))
	_, err := replaced.Client.SendTransactions(t.Context(), journal)
	requireNoError(t, err)
	recordHour(t, replaced, buildSteadySales(9, 15))
	releaseThrough(t, replaced, getInstant(10, 0, 30))
	totals := &client.ControlTotals{SalesCents: 40_000, Footfall: 40}
	_, err = replaced.Client.CloseDay(t.Context(), "2027-01-09", totals)
	requireNoError(t, err)
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}

	p.signIn(cluster)
	p.openPage("from=2027-01-09&product_level=category")
	p.waitForText("#coverage", "Complete", "1 store with resent sales that have no hour or category: Oak Street")
	p.waitForText("#total-sales", "800.00")
	p.waitForText("#comparison-note", "Both periods leave out days of Oak Street.")
	requireSubstrings(t, p.downloadCSV("product"), "1 store with replayed sales that have no hour or category")
	change := selectRow("product", "milk") + " [data-column=change]"
	p.waitForValue(`/^(≈ )?0.0%$/.test(document.querySelector("`+change+`").innerText.trim())`, "true")
}
