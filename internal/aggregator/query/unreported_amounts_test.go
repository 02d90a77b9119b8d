package query

import (
	"context"
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain/chainfile"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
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

// caveatlessNode removes the caveats from its peers' responses, as a peer of an earlier release omits them.
type caveatlessNode struct{ *testNode }

func (n caveatlessNode) CallPeer(ctx context.Context, id string, encoded []byte) ([]byte, error) {
	encoded, err := n.testNode.CallPeer(ctx, id, encoded)
	response := &querypb.Response{}
	if err := errors.Join(err, decodeMessage(encoded, response)); err != nil {
		return nil, err
	}
	response.PairingVersion = 0
	for index, encodedStatus := range response.Statuses {
		status := &querypb.ShardStatus{}
		if err := proto.Unmarshal(encodedStatus, status); err != nil {
			return nil, err
		}
		status.GapFingerprint, response.GapLists[index] = 0, nil // The test's stores have no gaps.
		response.Statuses[index], err = proto.Marshal(status)
		if err != nil {
			return nil, err
		}
	}
	return encodeMessage(response)
}

func TestBoundsContainNegativeSalesThatAnEarlierAggregatorSummed(t *testing.T) {
	const eggCents, couponCents = 300, -101
	c := newSmallCluster(t, 5, nil)
	summary := buildRecordedSummary(t, afterClose)
	summary.Caveats = []*wire.Caveat{{Last: int32(cell.MaxDay), Kind: wire.Caveat_NEGATIVE_DAILY_CATEGORY}}
	c.publish(1, summary, cellMap{c.buildKey(laterDay, cell.NoSlot, ""): buildSale(eggCents + couponCents)})
	c.nodes[0].Coordinator = c.newCoordinator(caveatlessNode{c.nodes[0]})
	query := buildDayQuery(7, "sales_cents_high")
	query.Filter.Category = []string{"eggs"}
	if high := c.execute(1, query).GetTotal("sales_cents_high"); high >= 0 && high < eggCents {
		t.Errorf("sales_cents_high is %d, below the %d of eggs", high, eggCents)
	}
	_, err := c.nodes[0].Execute(t.Context(), query)
	assertRefusal(t, err, 503, client.CodeUnavailable, "retry")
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
