package links

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

func TestBackoffOfAnOutageEndsWhenTheLinkReturns(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		var isLinkUp atomic.Bool
		var dialCount atomic.Int32
		source := &crdttest.Source{}
		releaseSale(source, 100)
		f.startGateway(uplink.Config{Source: source, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if !isLinkUp.Load() {
				return nil, errors.New("the link is down")
			}
			if dialCount.Add(1) > aggregatorCount {
				return f.dialDirectly(ctx, address)
			}
			client, server := net.Pipe() // Each replica sheds one handshake.
			return client, server.Close()
		}})
		time.Sleep(time.Minute)
		isLinkUp.Store(true)
		f.waitUntil("the gateway dials", func() bool { return dialCount.Load() > 0 })
		if elapsed := f.waitForAck(source); elapsed > 500*time.Millisecond {
			f.Errorf("the ack came %s after the first dial; expected no backoff of the outage", elapsed)
		}
	})
}

// Only an aggregator of another shard can send the new placement to a gateway whose replicas are all gone. After an
// outage its handshake would only add to the storm.
func TestOtherAggregatorsAreDialedOnlyWhileNoReplicaServes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		const otherAddress = "other.test:7400"
		bundle := f.loadBundle("stores/S1")
		catalog := bundle.Catalog.Clone()
		catalog.Aggregators = append(catalog.Aggregators, chain.Aggregator{ID: "other", SyncAddress: otherAddress})
		var isLinkUp atomic.Bool
		var replicaDialCount, otherDialCount atomic.Int32
		dial := func(_ context.Context, address string) (net.Conn, error) {
			if address == otherAddress {
				otherDialCount.Add(1)
			}
			if address == otherAddress || !isLinkUp.Load() {
				return nil, errors.New("the address is unreachable")
			}
			replicaDialCount.Add(1)
			client, server := net.Pipe() // The replica sheds the handshake.
			return client, server.Close()
		}
		client := uplink.New(uplink.Config{Source: &crdttest.Source{}, Bundle: bundle, Catalog: catalog, Dial: dial})
		f.workers.Go(func() { _ = client.Run(f.ctx) })
		f.waitUntil("unreachable replicas lead to the other aggregator", func() bool { return otherDialCount.Load() > 1 })
		synctest.Wait()
		otherDialCount.Store(0)
		isLinkUp.Store(true)
		f.waitUntil("three rounds are shed", func() bool { return replicaDialCount.Load() >= 3*aggregatorCount })
		if count := otherDialCount.Load(); count != 0 {
			f.Errorf("the other aggregator was dialed %d times just after the outage", count)
		}
		f.waitUntil("failing replicas lead to the other aggregator", func() bool { return otherDialCount.Load() > 0 })
	})
}
