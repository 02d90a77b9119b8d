package query

import (
	"testing"

	"github.com/storesum/storesum/client"
	"github.com/storesum/storesum/internal/gateway"
	"github.com/storesum/storesum/internal/vfs/memfs"
	"github.com/storesum/storesum/internal/wire"
)

// The replay cancels a basket of hour 9 and adds one to hour 10, so the excess has a footfall of 0.
func TestExcessThatHidesACancellationRemovesHourlyBoundsOfFootfall(t *testing.T) {
	f := newGatewayFixture(t, 1)
	f.advanceClock("01 10:10")
	journal := append(f.buildSales(20, "01 09:10", buildLine("milk", 100)),
		f.buildSales(20, "01 10:10", buildLine("milk", 100))...)
	f.sendTransactions(0, journal)
	f.advanceClock("02 07:10")
	central, err := f.gateways[0].ReadDelta(0, &wire.Manifest{})
	f.requireNoError(err)
	central.Summary.Epoch = 1
	f.configs[0].Directory, f.configs[0].ManualTime = memfs.New(nil), f.now
	f.restartGateway(0)
	f.requireNoError(f.gateways[0].Rebase(1000, central))
	journal = append(journal, buildRefund(client.TypeVoid, journal[0]))
	f.sendTransactions(0, append(journal, f.buildSales(1, "01 10:10", buildLine("milk", 900))...))
	_, err = f.gateways[0].Settle()
	f.requireNoError(err)
	f.advanceClock("03 00:10")
	// The day of the loss could have a refund of day 1.
	_, err = f.gateways[0].CloseDay(*f.catalog.Stores[0].Opened+1,
		gateway.ControlTotals{TransactionCount: new(int64(0))}, gateway.CloseOptions{})
	f.requireNoError(err)
	f.advanceClock("03 01:10")
	query := buildDayQuery(1, "footfall", "footfall_low", "footfall_high")
	assertRows(t, f.execute(0, query), "[40 40 40]")
	query.Filter.HourOfDay = []int{10}
	assertRows(t, f.execute(0, query), "[20 ~ ~]")
}
