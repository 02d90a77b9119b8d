package analyst_test

import (
	"sort"
	"testing"
	"time"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
	"github.com/storesum/storesum/internal/tools/simulate"
)

const (
	priceWeek, lossWeek = "from=2027-01-10&to=2027-01-16", "from=2027-01-17&to=2027-01-23"
	lossRegion          = "midwest"
	// The third most popular category does not come first by its size.
	priceCategoryIndex = 2
)

// plantedChain has 4 stores in 2 regions, with 800 random grocery baskets a day for three weeks. From priceWeek on,
// one category costs 25% more. In lossWeek, lossRegion has 30% fewer baskets. January 24 is in progress.
type plantedChain struct {
	*localcluster.Cluster
	analyst       *client.Analyst
	priceCategory simulate.Category
	// weeklyCents holds the tills' sales.
	weeklyCents [4]int64
	// unsentSales holds each store's later sales of January 24.
	unsentSales [4][]client.Transaction
}

func startPlantedChain(t *testing.T) *plantedChain {
	chain := simulate.NewChain(simulate.Options{Seed: 66, Profile: simulate.Grocery, StoreCount: 4})
	file, now := chain.BuildFile(), getInstant(24, 22, 10)
	file.Currency = "USD"
	cluster := clustertest.Start(t, localcluster.Options{
		Chain: file, ManualClock: getInstant(3, 3, 0), AggregatorClock: now,
	})
	c := &plantedChain{
		Cluster: cluster, analyst: client.NewAnalyst(cluster.ListHTTPAddresses(), cluster.AnalystToken),
		priceCategory: chain.Categories[priceCategoryIndex],
	}
	t.Cleanup(c.analyst.Close)
	for storeIndex, store := range chain.Stores {
		gateway := cluster.Gateways[storeIndex]
		releaseThrough(t, gateway, store.GetDayStart(cell.GetDay(getInstant(3, 0, 0))))
		for dayIndex := range 22 {
			day, week, basketCount := cell.GetDay(getInstant(3+dayIndex, 0, 0)), dayIndex/7, 800
			if week == 2 && store.Region == lossRegion {
				basketCount = 560
			}
			var sales []client.Transaction
			for _, sale := range chain.GenerateExactSales(storeIndex, day, basketCount) {
				for index := range sale.Lines {
					if line := &sale.Lines[index]; week > 0 && line.Category == c.priceCategory.ID {
						line.AmountCents += line.AmountCents / 4
					}
					c.weeklyCents[week] += sale.Lines[index].AmountCents
				}
				sales = append(sales, sale.Transaction)
			}
			c.unsentSales[storeIndex] = sendSalesUntil(t, gateway, sales, now)
			if nextDayTime := store.GetDayStart(day + 1).Add(30 * time.Minute); nextDayTime.Before(now) {
				_, err := gateway.SetClock(t.Context(), nextDayTime)
				requireNoError(t, err)
			}
			if dayIndex == 0 {
				verifyFirstDay(t, gateway, day.String(), sales)
			}
		}
		releaseThrough(t, gateway, now)
	}
	return c
}

// sendSalesUntil sends the ascending sales that precede end, and returns the others.
func sendSalesUntil(
	t *testing.T, gateway *localcluster.Gateway, sales []client.Transaction, end time.Time,
) []client.Transaction {
	t.Helper()
	count := sort.Search(len(sales), func(index int) bool { return !sales[index].Time.Before(end) })
	report, err := gateway.Client.SendTransactions(t.Context(), sales[:count])
	if err != nil || report.Accepted != count {
		t.Fatalf("report %+v, error %v", report, err)
	}
	return sales[count:]
}
