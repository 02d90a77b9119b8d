package links

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
)

func listStalledPeers(node *aggregator.Node) (ids []string) {
	for _, peer := range node.GetStatus().Peers {
		if peer.IsTransferStalled {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func TestStatusNamesPeerThatBulkDataDoesNotReach(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var isRepaired atomic.Bool
		remoteLink, source := f.newLink(), &crdttest.Source{}
		for index := range f.nodes {
			f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
				if index != 0 || address != formatAddress(2) {
					return f.dialDirectly(ctx, address)
				}
				connection, err := remoteLink.dial(ctx, address)
				if err == nil && !isRepaired.Load() {
					connection = &blackHoleConnection{Conn: connection}
				}
				return connection, err
			})
		}
		f.waitUntil("agg-2 is ready", f.nodes[2].IsServing)
		releaseDenseDays(source, 2)
		f.startGateway(uplink.Config{Source: source, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return f.dialDirectly(ctx, formatAddress(0))
		}})
		f.waitForAck(source)
		for range 3 { // The connection is replaced in between.
			time.Sleep(20 * time.Second)
			for index, expected := range [][]string{{"agg-2"}, nil, nil} {
				if actual := listStalledPeers(f.nodes[index]); !slices.Equal(actual, expected) {
					f.Fatalf("agg-%d reports stalled transfers to %v, expected %v", index, actual, expected)
				}
			}
		}
		isRepaired.Store(true)
		remoteLink.reset(shaper.Shape{}, false)
		time.Sleep(20 * time.Second)
		if actual := listStalledPeers(f.nodes[0]); actual != nil {
			f.Fatalf("agg-0 reports stalled transfers to %v after the repair of the link", actual)
		}
	})
}

func TestSlowTransferIsNotStalled(t *testing.T) {
	runFixture(t, func(f *fixture) {
		remoteLink, source := f.newLink(), &crdttest.Source{}
		remoteLink.reset(shaper.Shape{BitsPerSecond: 256_000}, false)
		for index := range f.nodes {
			f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
				if address != formatAddress(2) {
					return f.dialDirectly(ctx, address)
				}
				return remoteLink.dial(ctx, address)
			})
		}
		f.waitUntil("agg-2 is ready", f.nodes[2].IsServing)
		byteCount := int64(releaseDenseDays(source, 10)) + remoteLink.nearBytes.Load()
		f.startGateway(uplink.Config{Source: source, Dial: func(ctx context.Context, _ string) (net.Conn, error) {
			return f.dialDirectly(ctx, formatAddress(0))
		}})
		// agg-2 may get the version sooner by a repair from agg-1, which is smaller than the delta that agg-0 forwards.
		duration := f.waitUntil("agg-2 has the version, and the link has carried the delta", func() bool {
			if ids := append(listStalledPeers(f.nodes[0]), listStalledPeers(f.nodes[1])...); ids != nil {
				f.Fatalf("transfers to %v are reported as stalled", ids)
			}
			return f.nodes[2].GetSnapshot(0).GetVersions()[0] > 0 && remoteLink.nearBytes.Load() >= byteCount
		})
		if duration < 20*time.Second {
			f.Fatalf("the transfer took %v, expected at least 20s", duration)
		}
	})
}
