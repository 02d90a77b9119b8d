package analyst_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// Each store sells 12.00 on January 6, 7 and 8. But on the 7th, SMALL has 6 shoppers, and LOST has a cleared loss.
func TestDayWithMovedOrLostSalesIsNoZero(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chainfile.FileStore{ID: "SMALL", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "LOST", Region: "north", TimeZone: "UTC"})
	now := getInstant(9, 12, 0)
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getInstant(6, 0, 10), AggregatorClock: now,
	})
	small, lost := cluster.Gateways[0], cluster.Gateways[1]
	for _, gateway := range cluster.Gateways {
		recordHour(t, gateway, buildSales(getInstant(6, 9, 0), 12, "milk", 100))
		if gateway == small {
			recordHour(t, gateway, buildSales(getInstant(7, 9, 0), 6, "milk", 100))
		}
		recordHour(t, gateway, buildSales(getInstant(8, 9, 0), 12, "milk", 100))
	}
	requireNoError(t, lost.Client.ReportRejections(t.Context(), []client.RejectedReceipt{{ID: "a", Date: "2027-01-07"}}))
	requireNoError(t, lost.Client.Call(t.Context(), http.MethodDelete, "/v1/gaps?from=2027-01-07&to=2027-01-07", nil, nil))
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}

	f := accessFixture{t, cluster}
	// A comparison gives each store a row of the result.
	for _, comparison := range []string{"", ",sales_cents_previous_total&compare_days=1"} {
		target := "GET /v1/export?from=2027-01-07&to=2027-01-07&group_by=store&columns=sales_cents" + comparison
		reply, _ := f.sendRequest(f.AnalystToken, target, "", http.StatusOK)
		requireSubstrings(t, reply, "SMALL,SMALL,,", "Posted late or zero", "LOST,LOST,,", "Lost or zero")
	}

	p.signIn(cluster)
	for _, days := range []string{"from=2027-01-05&to=2027-01-07", "from=2027-01-06&to=2027-01-08"} {
		for store, absence := range map[string]string{"SMALL": "Posted late or zero", "LOST": "Lost or zero"} {
			p.openPage(days + "&grain=day&series=table&compare=none&store=" + store)
			p.waitForText("#series", "Thu 7 Jan 2027 "+absence)
		}
	}
	p.openPage("from=2027-01-07&compare=none&store=LOST")
	p.waitForText("#total-sales", "Sales Lost or zero")
	p.waitForHeatCell("LOST", 9, "cleared")
}

func TestClearedSilenceIsNotBlamedOnFolding(t *testing.T) {
	t.Parallel()
	p, now := openPage(t), getInstant(11, 12, 0)
	cluster := startSteadyChain(t, now)
	recordSteadyDay(t, cluster.Gateways[0], 9)
	for _, gateway := range cluster.Gateways {
		recordSteadyDay(t, gateway, 10)
	}
	for _, gateway := range cluster.Gateways {
		releaseThrough(t, gateway, now)
	}
	accessFixture{t, cluster}.runCommand(0, "cluster clear-gaps N2 --from 2027-01-09 --to 2027-01-09")
	p.signIn(cluster)
	for _, search := range []string{"compare=none", "compare=7", "category=milk"} {
		p.openPage("from=2027-01-09&store=N2&" + search)
		p.waitForText("#series", "a cleared day stays open until the store's next release")
	}
	releaseThrough(t, cluster.Gateways[1], now.Add(time.Hour))
	p.openPage("from=2027-01-09&store=N2&compare=none")
	p.waitForText("#series", "Nothing was recorded on these dates")
	p.waitForText("#total-sales", "Sales 0.00")
}

// Days start at 00:00, at 04:00 from January 8, and at 06:00 in another zone from 2031.
func TestDashboardLaysOutEachDayByItsOwnCalendarRule(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(chainfile.FileStore{
		ID: "S1", Region: "north", TimeZone: "UTC",
		TimeZoneChanges: []chainfile.TimeZoneChange{{From: "2031-03-01", TimeZone: "Asia/Tokyo"}},
	})
	file.BusinessDayStartHourChanges = []chainfile.StartHourChange{
		{From: "2027-01-08", Hour: 4}, {From: "2031-06-01", Hour: 6},
	}
	now := getInstant(9, 12, 10)
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, AggregatorCount: 1, ManualClock: getInstant(6, 0, 10), AggregatorClock: now,
	})
	for day := 6; day <= 9; day++ {
		recordHour(t, cluster.Gateways[0], buildSales(getInstant(day, 2, 0), 10, "milk", int64(100*day)))
	}
	releaseThrough(t, cluster.Gateways[0], now)
	verifyFirstDay(t, cluster.Gateways[0], "2027-01-06", buildSales(getInstant(6, 2, 0), 10, "milk", 600))

	p.signIn(cluster)
	for day, expected := range map[string][]string{
		"06": {"Wed 6 Jan 2027, 02:00 60.00", "Wed 6 Jan 2027, 23:00 0.00 Total"},
		"07": {"Thu 7 Jan 2027, 02:00 70.00", "Fri 8 Jan 2027, 02:00 80.00", "Fri 8 Jan 2027, 03:00 0.00 Total"},
		"08": {"Fri 8 Jan 2027, 04:00 0.00", "Sat 9 Jan 2027, 02:00 90.00", "Sat 9 Jan 2027, 03:00 0.00 Total"},
	} {
		p.openPage("from=2027-01-" + day + "&series=table&compare=none")
		p.waitForText("#series", expected...)
	}
	p.openPage("from=2027-01-09&compare=none")
	p.waitForText("#coverage", "sales up to Sat 9 Jan 2027, 12:00 store time")
}
