package cases

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"
)

const raisedMinShoppers = salesPerHour + 20

// The gateway already has its epoch, so its first request on the new connection is a push.
func TestReconnectingGatewayReadsTheCatalogBeforeItsPush(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.Link.Cut()
	s.waitForStatus("disconnected", func(status gatewayStatus) bool { return !status.Connected })
	f.Chain.Privacy.MinShoppers = raisedMinShoppers
	f.applyChain()
	s.recordHours(6)
	s.advanceClock(oneDay)
	s.Link.Restore()
	s.requireRaisedThreshold()
}

// requireRaisedThreshold settles the store once it has the edit, and checks the cells of its first day.
func (s *store) requireRaisedThreshold() {
	f, t := s.fixture, s.fixture.t
	s.waitForStatus("past revision 1", func(status gatewayStatus) bool { return status.ChainRevision > 1 })
	s.settle()
	f.requireOracleTotals()

	reply, err := s.Client.GetCells(f.ctx, formatDate(0), formatDate(0))
	f.requireNoError(err)
	for _, encoded := range reply.Cells {
		var released struct{ Shoppers int }
		f.requireNoError(json.Unmarshal(encoded, &released))
		if released.Shoppers < raisedMinShoppers {
			t.Errorf("cell %s has under min_shoppers=%d shoppers", encoded, raisedMinShoppers)
		}
	}
	if len(reply.Cells) == 0 {
		t.Error("the day has no cell")
	}
}

func TestAggregatorThatMissedTheEditCancelsNoRefold(t *testing.T) {
	f := startFixture(t, fixtureOptions{storeCount: 1, useProxy: true})
	s, outdated := f.stores[0], f.Aggregators[2]
	f.proxy.SetFilter(buildPartitionFilter(s.ID))
	for _, aggregator := range f.Aggregators { // The gateway's connection ends, and it keeps its epoch.
		aggregator.Kill()
		f.requireNoError(aggregator.Restart(f.ctx))
		f.waitForAnswer(aggregator, buildPartialQuery())
	}
	s.waitForStatus("disconnected", func(status gatewayStatus) bool { return !status.Connected })
	outdated.Kill()
	outdated.BundleDirectory = f.copyDirectory(outdated.BundleDirectory)
	f.Chain.Privacy.MinShoppers = raisedMinShoppers
	f.applyChain()
	s.recordHours(6)
	s.advanceClock(oneDay)

	var gatewayMessageCount atomic.Int64
	f.proxy.SetFilter(func(sourceID, targetID string, _ proto.Message) bool {
		if sourceID == s.ID && targetID == outdated.ID {
			gatewayMessageCount.Add(1)
		}
		return (sourceID == s.ID || sourceID == outdated.ID) == (targetID == s.ID || targetID == outdated.ID)
	})
	f.requireNoError(outdated.Start())
	f.waitForCount("the first hello and its successor", &gatewayMessageCount, 2)
	f.proxy.SetFilter(nil)
	s.requireRaisedThreshold()
}
