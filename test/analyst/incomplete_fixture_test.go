package analyst_test

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

const ordinaryStoreCount = 20

// incompleteRange selects the days of startIncompleteChain.
const incompleteRange = "from=2027-01-04&to=2027-01-06"

// startIncompleteChain starts 26 stores. Each sells 112.00 at 09:00 on January 4, 5 and 6, and the time is 08:30 on
// the 7th. S00 to S19 are ordinary, in north, of format large. The others are in south, of format express:
//   - GAP has rejected a receipt of the 5th, and OPEN has also sold on the 7th.
//   - OFF is stopped, and STUCK is connected. Neither has released anything of the 6th.
//   - SHUT has a closure from the 4th on, and NEW has never connected.
func startIncompleteChain(t *testing.T) *localcluster.Cluster {
	var stores []chainfile.FileStore
	addStore := func(id, region, format string) {
		attributes := map[string]string{"format": format}
		stores = append(stores, chainfile.FileStore{ID: id, Region: region, TimeZone: "UTC", Attributes: attributes})
	}
	for index := range ordinaryStoreCount {
		addStore(fmt.Sprintf("S%02d", index), "north", "large")
	}
	for _, id := range []string{"GAP", "OPEN", "OFF", "STUCK", "SHUT", "NEW"} {
		addStore(id, "south", "express")
	}
	file := buildDashboardChain(stores...)
	file.StoreGroups = []chainfile.FileStoreGroup{{ID: "rejecting", Stores: []string{"GAP"}}}
	file.Closures = []chainfile.FileClosure{{From: "2027-01-04", To: "2027-01-31", Stores: []string{"SHUT"}}}
	now := getInstant(7, 8, 30)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(3, 8, 0), AggregatorClock: now}
	cluster := clustertest.New(t, options)
	cluster.Gateways = cluster.Gateways[:len(stores)-1]
	requireNoError(t, cluster.Start(t.Context()))
	for _, gateway := range cluster.Gateways {
		lastSalesDay, end := 6, now
		switch gateway.ID {
		case "SHUT":
			lastSalesDay = 3
		case "OFF", "STUCK":
			lastSalesDay, end = 5, getInstant(6, 0, 30)
		}
		for day := 3; day <= lastSalesDay; day++ {
			recordHour(t, gateway, buildHourSales(getInstant(day, 9, 0), 100))
			if gateway.ID == "GAP" && day == 5 {
				rejections := []client.RejectedReceipt{{ID: "unreadable", Date: "2027-01-05"}}
				requireNoError(t, gateway.Client.ReportRejections(t.Context(), rejections))
			}
		}
		if gateway.ID == "OPEN" {
			recordHour(t, gateway, buildHourSales(getInstant(7, 6, 0), 100))
			recordHour(t, gateway, buildHourSales(getInstant(7, 7, 0), 100))
		}
		releaseThrough(t, gateway, end)
		verifyFirstDay(t, gateway, "2027-01-03", buildHourSales(getInstant(3, 9, 0), 100))
		if end != now {
			closed, err := gateway.Client.CloseDay(t.Context(), "2027-01-05", nil)
			requireNoError(t, err)
			requireNoError(t, gateway.Client.WaitUntilAcked(t.Context(), closed.Version))
		}
		if gateway.ID == "OFF" {
			requireNoError(t, gateway.Stop())
		}
	}
	return cluster
}
