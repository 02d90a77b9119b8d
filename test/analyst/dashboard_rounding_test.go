package analyst_test

import (
	"fmt"
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// TestDashboardRoundsPercentagesOnce has a share of 33.8489% and a change of 14.8480%, which are 3,385 and 1,485 basis
// points.
func TestDashboardRoundsPercentagesOnce(t *testing.T) {
	t.Parallel()
	p := openPage(t)
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "S1", Region: "south", TimeZone: "UTC"})
	file.Closures = []chainfile.FileClosure{{From: "2027-01-03", To: "2027-01-08"}}
	now := getInstant(10, 7, 0)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(1, 0, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)
	const basketCount = 10
	for index, dayCents := range [][]int64{{1_000_000, 1_999_377, 2_296_244}, {1_000_000, 4_487_554, 4_487_554}} {
		for dayIndex, day := range []int{1, 2, 9} {
			var sales []client.Transaction
			for basket := range basketCount {
				id, cents := fmt.Sprint(day, "-", basket), (dayCents[dayIndex]+int64(basket))/basketCount
				sales = append(sales, client.Transaction{
					ID: id, Type: client.TypeSale, Time: getInstant(day, 9, 0), Shopper: id,
					Lines: []client.Line{{Category: "milk", Units: 1, AmountCents: cents}},
				})
			}
			recordHour(t, cluster.Gateways[index], sales)
		}
		releaseThrough(t, cluster.Gateways[index], now)
	}
	p.signIn(cluster)
	p.openPage("from=2027-01-09")
	p.waitForText("#total-sales", "67,837.98")
	p.waitForText(selectRow("location", "north"), "22,962.44 33.8%", "+14.8% +14.8%")
	p.click("#location [data-id=north]")
	for _, card := range []string{"#total-sales", "#total-basket"} {
		p.waitForText(card, "+14.8% from a week earlier")
		p.waitForDetails(card, "Like for like +14.8% Total change +14.8%")
	}
}
