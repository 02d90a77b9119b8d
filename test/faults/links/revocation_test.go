package links

import (
	"testing"
	"time"

	"github.com/storesum/storesum/internal/wire"
)

// revokeAggregator installs the revocation of agg-0 on the nodes with indexes.
func (f *fixture) revokeAggregator(indexes ...int) {
	catalog := *f.nodes[indexes[0]].GetCatalog()
	catalog.Revision++
	catalog.RevokedSerials = []string{f.loadBundle("aggregators/agg-0").GetIdentity().Serial}
	update := f.signCatalog(&catalog).BuildUpdate(nil)
	for _, index := range indexes {
		_, err := f.nodes[index].GetRegister().Recover(f.ctx, update)
		f.requireNoError(err)
	}
}

func TestPeersSendNothingToARevokedAggregator(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		time.Sleep(5 * time.Second)
		f.revokeAggregator(1, 2)
		time.Sleep(5 * time.Second)
		f.requireNoError(f.nodes[1].GetUserData().Put("key", &wire.UserEntry{Value: []byte("value")}))
		time.Sleep(5 * time.Second)
		if f.nodes[0].GetUserData().GetEntries()["key"] != nil {
			f.Error("the revoked aggregator has received an entry")
		}
		if _, err := f.nodes[1].ExchangeUserData(f.ctx, "agg-0", &wire.UserData{}); err == nil {
			f.Error("the revoked aggregator has voted")
		}
	})
}

func TestGatewayLeavesAnAggregatorThatItKnowsToBeRevoked(t *testing.T) {
	runFixture(t, func(f *fixture) {
		client, _, _ := f.startLoggedGateway()
		f.revokeAggregator(0, 1, 2)
		time.Sleep(2 * time.Minute)
		if count := f.nodes[0].GetStatus().GatewaySessionCount; count != 0 || !client.GetStatus().IsConnected {
			f.Errorf("the revoked aggregator has %d sessions, and the gateway the status %+v", count, client.GetStatus())
		}
	})
}
