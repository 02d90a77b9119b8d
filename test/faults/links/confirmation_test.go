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
	"github.com/storesum/storesum/internal/tools/shaper"
)

// Each hello response after the first tells the gateway that no category had been added before the previous one.
func TestCutOffAggregatorConfirmsNoCatalogToAGateway(t *testing.T) {
	runFixture(t, func(f *fixture) {
		remoteLink := f.newLink()
		f.startAggregators(remoteLink)
		var proofCount atomic.Int64
		f.startGateway(uplink.Config{
			Source: &crdttest.Source{},
			Dial: func(ctx context.Context, address string) (net.Conn, error) {
				if address != formatAddress(2) {
					return nil, errors.New("the gateway reaches only agg-2")
				}
				return f.dialDirectly(ctx, address)
			},
			OnHelloResponse: func(isFirstOfConnection bool) {
				if !isFirstOfConnection {
					proofCount.Add(1)
				}
			},
		})
		f.waitUntil("a heartbeat confirms the catalog", func() bool { return proofCount.Load() == 1 })
		time.Sleep(time.Second)
		remoteLink.reset(shaper.Shape{}, true)
		time.Sleep(2 * time.Minute)
		if count := proofCount.Load(); count > 2 { // The second is about the time before the cut.
			f.Fatalf("the gateway got %d proofs, expected at most 2", count)
		}
	})
}
