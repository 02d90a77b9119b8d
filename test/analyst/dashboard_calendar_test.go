package analyst_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/tools/localcluster"
	"github.com/storesum/storesum/internal/tools/localcluster/clustertest"
)

// TestDashboardComparesWithAYearEarlier checks the page against sums of the raw baskets. Each store-day has its own
// amount, so a wrong offset or a wrong pairing changes every figure. S1 opened in between.
func TestDashboardComparesWithAYearEarlier(t *testing.T) {
	t.Parallel()
	const firstDay, finalDay, offset = 4, 6, 364
	p := openPage(t)
	file := buildDashboardChain(
		chainfile.FileStore{ID: "N1", Region: "north", TimeZone: "UTC"},
		chainfile.FileStore{ID: "N2", Region: "north", TimeZone: "America/Chicago"},
		chainfile.FileStore{ID: "S1", Region: "south", TimeZone: "UTC", Opened: "2027-01-03"})
	file.Closures = []chainfile.FileClosure{{From: "2026-01-09", To: "2027-01-02"}}
	now := getInstant(finalDay+2, 14, 0)
	options := localcluster.Options{Chain: file, ManualClock: getInstant(firstDay-offset-1, 12, 0), AggregatorClock: now}
	cluster := clustertest.Start(t, options)

	// These hold the cents of the range, and those of a year earlier.
	type sides [2]float64
	storeSides, daySides, chainSides := map[string]*sides{}, map[int]*sides{}, &sides{}
	random := rand.New(rand.NewPCG(1, 2))
	for _, gateway := range cluster.Gateways {
		storeSides[gateway.ID] = &sides{}
		for _, side := range []int{1, 0} {
			for day := firstDay - 1; day <= finalDay+1 && (side == 0 || gateway.ID != "S1"); day++ {
				shopperCount, amountCents := 10+random.IntN(5), 500+random.Int64N(1000)
				recordHour(t, gateway, buildSales(getInstant(day-side*offset, 15, 0), shopperCount, "milk", amountCents))
				if day < firstDay || day > finalDay {
					continue
				}
				daySides[day] = cmp.Or(daySides[day], &sides{})
				for _, sum := range []*sides{storeSides[gateway.ID], daySides[day], chainSides} {
					sum[side] += float64(int64(shopperCount) * amountCents)
				}
			}
		}
		releaseThrough(t, gateway, now)
	}
	formatChange := func(s *sides) string { return fmt.Sprintf("%+.1f%%", 100*(s[0]/s[1]-1)) }
	likeForLike := &sides{chainSides[0] - storeSides["S1"][0], chainSides[1]}

	p.signIn(cluster)
	p.openPage("from=2027-01-04&to=2027-01-06&compare=364&location_level=store&grain=day&series=table")
	p.waitForText("#coverage", "Complete")
	p.waitForText("#comparison-note", "A year earlier: Mon 5 Jan to Wed 7 Jan 2026")
	p.waitForDetails("#total-sales", fmt.Sprintf("%.2f A year earlier %.2f Like for like %s Total change %s",
		math.Mod(chainSides[0]/100, 1000), chainSides[1]/100, formatChange(likeForLike), formatChange(chainSides)))
	content := p.downloadCSV("location")
	for _, id := range []string{"N1", "N2"} {
		s := storeSides[id]
		p.waitForText(selectRow("location", id), fmt.Sprintf("%.2f", s[0]/100), formatChange(s)+" "+formatChange(s))
		requireSubstrings(t, content, fmt.Sprintf(",%.2f,%.2[1]f,%.2f,", 100*(s[0]/s[1]-1), (s[0]-s[1])/100))
	}
	p.waitForText(selectRow("location", "S1")+" [data-column=change]", "–")
	for day, s := range daySides {
		row := fmt.Sprintf("#series tbody tr:nth-child(%d)", day-firstDay+1)
		p.waitForText(row, fmt.Sprintf("%d Jan 2027 %.2f", day, s[0]/100))
		p.waitForText(row+" [data-column=total_change]", formatChange(s))
	}
}

func TestOpenDashboardPassesMidnight(t *testing.T) {
	t.Parallel()
	today, cluster := openPage(t), startTwoStores(t)
	advanceTime := func(day, hour int) {
		for _, gateway := range cluster.Gateways {
			releaseThrough(t, gateway, getInstant(day, hour, 10))
		}
		requireNoError(t, cluster.SetAggregatorClock(t.Context(), getInstant(day, hour, 10)))
	}
	sellMilk := func(day, hour int, amountCents int64) {
		for _, gateway := range cluster.Gateways {
			recordHour(t, gateway, buildSales(getInstant(day, hour, 30), 12, "milk", amountCents))
		}
	}
	sellMilk(5, 9, 100)
	sellMilk(5, 22, 200)
	advanceTime(5, 23)
	yesterday := openPage(t)
	for name, p := range map[string]*page{"today": today, "yesterday": yesterday} {
		p.shortenRefreshIntervals()
		p.signIn(cluster)
		p.selectOption("range", name)
	}
	// An open day holds back its latest hour.
	today.waitForText("#range-text", "Tue 5 Jan 2027")
	today.waitForText("#total-sales", "Sales so far 24.00")
	today.waitForDetails("#total-sales", "Sales ≈ 24.00")
	yesterday.waitForText("#total-sales", "Sales 224.00")

	advanceTime(6, 0)
	today.waitForText("#range-text", "Wed 6 Jan 2027")
	today.waitForValue("document.querySelector('[name=from]').value", "2027-01-06")
	today.waitForText("#series header", "Wed 6 Jan 2027")
	today.waitForText("#total-sales", "Sales Not received")
	yesterday.waitForText("#series header", "Tue 5 Jan 2027")
	yesterday.waitForText("#coverage", "Partial", "A day is still open in 2 stores")

	sellMilk(6, 7, 350)
	sellMilk(6, 8, 400)
	advanceTime(6, 9)
	today.waitForText("#total-sales", "Sales so far 84.00")
	yesterday.waitForText("#coverage", "Complete")
	yesterday.waitForText("#total-sales", "Sales 72.00")
	yesterday.waitForText("#heat header", "Tue 5 Jan")
}
