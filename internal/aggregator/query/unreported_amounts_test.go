package query

import (
	"testing"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
)

// A gateway of an earlier release reports no caveat, and nothing in its cells shows a negative part. Its upgrade
// adds one; if c5e1586 has already upgraded it, only the chain file can name its days.
func TestBoundsContainNegativeSalesThatAnEarlierGatewayFolded(t *testing.T) {
	checkBoundsOfUnreportedNegativeSales(t, (parseDay(t, laterDay) + 1).String(), -101)
}

func TestBoundsContainUnreportedNegativeSalesWithoutBoundsFrom(t *testing.T) {
	checkBoundsOfUnreportedNegativeSales(t, "", -100)
}

// Limit: the cell equals one of 199 cents without a coupon, whose bound must be finite. See docs/limits.md.
func TestUnreportedNegativeSalesBeyondTheLimitNeedBoundsFrom(t *testing.T) {
	assertEqual(t, queryHighBoundOfEggs(t, "", -101), 298)
	assertEqual(t, queryHighBoundOfEggs(t, (parseDay(t, laterDay)+1).String(), -101), model.Null)
}

const foldedEggCents = 300

func checkBoundsOfUnreportedNegativeSales(t *testing.T, boundsFrom string, couponCents int64) {
	if high := queryHighBoundOfEggs(t, boundsFrom, couponCents); high != model.Null && high < foldedEggCents {
		t.Errorf("sales_cents_high is %d, below the %d of eggs", high, foldedEggCents)
	}
}

// queryHighBoundOfEggs folds eggs and a coupon into one cell, with no caveat.
func queryHighBoundOfEggs(t *testing.T, boundsFrom string, couponCents int64) int64 {
	c := newSmallCluster(t, 1, func(file *chainfile.File) { file.BoundsFrom = boundsFrom })
	c.publish(0, buildRecordedSummary(t, afterClose), cellMap{
		c.buildKey(laterDay, cell.NoSlot, ""): buildSale(foldedEggCents + couponCents),
	})
	query := buildDayQuery(7, "sales_cents_high")
	query.Filter = model.Filter{Category: []string{"eggs"}, Store: []string{"S0"}}
	return c.execute(0, query).GetTotal("sales_cents_high")
}

// A summary must not show that an hour has a few shoppers, so such an hour looks like an empty one until it is pooled.
func TestBoundsOfAnOpenDayContainItsWithheldHour(t *testing.T) {
	f := newGatewayFixture(t, 1)
	sendHour := func(day, hour, saleCount int, cents int64) {
		tillTime := formatJanuaryTime(day, hour)
		f.advanceClock(tillTime)
		f.sendTransactions(0, f.buildSales(saleCount, tillTime, buildLine("milk", cents)))
	}
	for index, earlyCount := range []int{10, 9} {
		sendHour(1+index, 8, earlyCount, int64(500*(1+index)))
		for hour := 9; hour <= 11; hour++ {
			sendHour(1+index, hour, 20, 500)
		}
	}
	f.advanceClock("02 12:10")
	query := buildDayQuery(2, "sales_cents_change_high")
	query.CompareDays = 1
	const trueChange = 9*1000 - 10*500
	if high := f.execute(0, query).GetTotal("sales_cents_change_high"); high != model.Null && high < trueChange {
		t.Errorf("sales_cents_change_high is %d, below the true %d", high, trueChange)
	}
}
