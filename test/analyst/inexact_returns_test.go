package analyst_test

import (
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

func TestDashboardAndExportShowInexactReturns(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(
		chain.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chain.FileStore{ID: "N2", Region: "north", TimeZone: "UTC"})
	now := getInstant(5, 12, 0)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	for _, gateway := range cluster.Gateways {
		for day := 1; day <= 3; day++ {
			recordHour(t, gateway, buildSales(getInstant(day, 9, 0), 20, "milk", 1000))
		}
		releaseThrough(t, gateway, getInstant(4, 8, 30))
	}
	// N1 loses its disk, and then takes back sales of the first day.
	replaced := cluster.Gateways[0]
	replaced.Kill()
	requireNoError(t, replaced.Wipe())
	requireNoError(t, replaced.Restart(t.Context()))
	releaseThrough(t, replaced, getInstant(4, 9, 30))
	returns := buildSales(getInstant(1, 9, 0), 12, "milk", 1000)
	for index := range returns {
		r := &returns[index]
		r.ID, r.OriginalID, r.Type, r.Time = "return-"+r.ID, r.ID, client.TypeReturn, getInstant(4, 11, 0)
	}
	recordHour(t, replaced, append(returns, buildSales(getInstant(4, 11, 0), 20, "milk", 1000)...))
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}

	const note = "Not verified against till totals"
	p.signIn(cluster)
	p.openPage("from=2027-01-01&compare=none&measure=net&location_level=store")
	p.waitForText("#coverage", note)
	p.waitForText("#total-net", "≈ 400.00")
	p.waitForText("#total-sales", "Sales 400.00")
	p.waitForText(selectRow("location", "N1"), "≈ 200.00")
	p.waitForCount(selectRow("location", "N2")+" [data-column=value] .sign", 0)
	requireSubstrings(t, p.downloadCSV("location"),
		",,complete,All received; "+note+",", ",0.00,complete,All received,complete")

	p.openPage("from=2027-01-01&to=2027-01-02&grain=day&compare=none&measure=returns&location_level=store")
	p.waitForText("#total-returns", "Unknown or zero")
	p.waitForText(selectRow("location", "N1"), "Unknown or zero")
	p.waitForText(selectRow("location", "N2")+" [data-column=value]", "0.00")
	p.waitForCount(".chart-notice", 0)
}

func TestDashboardNamesPendingReturns(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chain.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"})
	now := getInstant(2, 12, 0)
	cluster := clustertest.Start(t,
		localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now})
	gateway, sales := cluster.Gateways[0], buildSales(getInstant(1, 9, 0), 20, "milk", 1000)
	recordHour(t, gateway, sales)
	r := sales[0]
	r.ID, r.OriginalID, r.Type, r.Time = "return", r.ID, client.TypeReturn, getInstant(2, 9, 0)
	recordHour(t, gateway, append(buildSales(r.Time, 20, "milk", 1000), r))
	releaseThrough(t, gateway, now)

	p.signIn(cluster)
	p.openPage("from=2027-01-01&compare=none&measure=returns")
	p.waitForText("#coverage", "Returns of any sale date may be unsent in 1 store.")
}
