package links

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

// Limit: a disk that lists no other aggregator equals that of a chain with one, which must answer. The first contact
// ends that. The name is that in the README of 0.4.0.
// See docs/limits.md, and journal/bugs/replication.md#old-disk-answers-alone.
func TestIsolatedDiskOfSingleAggregatorChainAnswersNothing(t *testing.T) {
	runFixture(t, func(f *fixture) {
		single := f.buildRevision(2)
		single.Aggregators, single.ReplicationFactor = single.Aggregators[:1], 1
		single.Placement.Shards[0].Replicas = []string{"agg-0"}
		f.signCatalog(single)

		pair := f.buildRevision(5)
		pair.Placement.Shards[0].Replicas, pair.ReplicationFactor = []string{"agg-1", "agg-2"}, 2
		var isHealed atomic.Bool
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if address == formatAddress(0) && !isHealed.Load() {
				return nil, errors.New("connection refused")
			}
			return f.dialDirectly(ctx, address)
		}
		f.startOnCatalog(1, pair, dial)
		f.startOnCatalog(2, pair, dial)
		source := &crdttest.Source{}
		releaseSale(source, 100)
		_, stopGateway := f.startGateway(uplink.Config{Source: source, Dial: dial})
		f.waitForAck(source)
		stopGateway()
		f.installCatalog(1, f.buildRevision(6))

		f.startOnCatalog(0, single, f.dialDirectly)
		time.Sleep(10 * time.Second)
		if version, isAnswered := f.readVersion(f.nodes[0]); !isAnswered || version != 0 {
			f.Fatalf("the isolated agg-0 has version %d and isAnswered=%t, expected an answer of version 0",
				version, isAnswered)
		}

		isHealed.Store(true)
		f.waitForRevision(f.nodes[0], 6)
		if version, isAnswered := f.readVersion(f.nodes[0]); !isAnswered || version != 1 {
			f.Fatalf("after a contact, agg-0 has version %d and isAnswered=%t, expected an answer of version 1",
				version, isAnswered)
		}
	})
}
