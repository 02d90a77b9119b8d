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
