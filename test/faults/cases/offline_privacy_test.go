package cases

import (
	"encoding/json"
	"testing"
)

// The gateway already has its epoch, so its first request on the new connection is a push.
func TestReconnectingGatewayReadsTheCatalogBeforeItsPush(t *testing.T) {
	const minShoppers = salesPerHour + 20
	f := startFixture(t, fixtureOptions{storeCount: 1})
	s := f.stores[0]
	s.Link.Cut()
	s.waitForStatus("disconnected", func(status gatewayStatus) bool { return !status.Connected })
	f.Chain.Privacy.MinShoppers = minShoppers
	f.applyChain()
	s.recordHours(6)
	s.advanceClock(oneDay)
	s.Link.Restore()
	s.waitForStatus("on revision 2", func(status gatewayStatus) bool { return status.ChainRevision == 2 })
	s.settle()
	f.requireOracleTotals()

	reply, err := s.Client.GetCells(f.ctx, formatDate(0), formatDate(0))
	f.requireNoError(err)
	for _, encoded := range reply.Cells {
		var released struct{ Shoppers int }
		f.requireNoError(json.Unmarshal(encoded, &released))
		if released.Shoppers < minShoppers {
			t.Errorf("cell %s has under min_shoppers=%d shoppers", encoded, minShoppers)
		}
	}
	if len(reply.Cells) == 0 {
		t.Error("the day has no cell")
	}
}
