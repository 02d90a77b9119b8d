package links

import (
	"bytes"
	"context"
	"net"
	"os"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// With one replica, agg-0 is its shard's quorum, and a minority of the aggregators.
func TestCutOffAggregatorAcksNoPushOfARevokedGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		path := f.writeChainFile(1)
		text, err := os.ReadFile(path)
		f.requireNoError(err)
		for _, id := range []string{"S2", "S3"} { // They give the other aggregators a shard each.
			text = bytes.Replace(text, []byte("UTC}]"), []byte("UTC}, {id: "+id+", region: north, time_zone: UTC}]"), 1)
		}
		f.requireNoError(os.WriteFile(path, append(text, "replication_factor: 1\n"...), 0o600))
		f.directory = f.TempDir()
		_, err = bundle.Init(path, f.directory)
		f.requireNoError(err)
		remoteLink := f.newLink()
		for index := range f.nodes {
			f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
				if index == 0 || address == formatAddress(0) {
					return remoteLink.dial(ctx, address)
				}
				return f.dialDirectly(ctx, address)
			})
		}
		for _, node := range f.nodes {
			f.waitUntil(node.GetID()+" is ready", node.IsServing)
		}
		source := &crdttest.Source{}
		releaseSale(source, 100)
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)
		time.Sleep(time.Second)

		remoteLink.reset(shaper.Shape{}, true)
		catalog := *f.nodes[1].GetCatalog()
		catalog.Revision++
		catalog.RevokedSerials = []string{f.loadBundle("stores/S1").GetIdentity().Serial}
		f.installCatalog(1, &catalog)
		f.waitUntil("agg-2 has the revocation", func() bool { return f.nodes[2].GetCatalog().Revision == catalog.Revision })
		releaseSale(source, 200)
		client.Notify()
		time.Sleep(5 * time.Second)
		if source.GetAckedVersion() == source.GetSummary().Version {
			f.Error("the revoked gateway's version is acked")
		}
	})
}
