package links

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// blackHoleConnection passes small writes, and stalls for good at the first large one, like a path with a wrong MTU.
type blackHoleConnection struct {
	net.Conn
	isStalled bool
}

func (c *blackHoleConnection) Write(buffer []byte) (int, error) {
	const maxWriteBytes = 4 << 10
	c.isStalled = c.isStalled || len(buffer) > maxWriteBytes
	if c.isStalled {
		return len(buffer), nil
	}
	return c.Conn.Write(buffer)
}

func TestFetchLeavesPeerWhoseRepairsDoNotArrive(t *testing.T) {
	for stalledIndex := range 2 {
		runFixture(t, func(f *fixture) {
			remoteLink, source := f.newLink(), &crdttest.Source{}
			for index := range f.nodes {
				f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
					if index != 2 && address != formatAddress(2) {
						return f.dialDirectly(ctx, address)
					}
					connection, err := remoteLink.dial(ctx, address)
					if err == nil && index == stalledIndex {
						connection = &blackHoleConnection{Conn: connection}
					}
					return connection, err
				})
			}
			f.waitUntil("agg-2 is ready", f.nodes[2].IsServing)
			time.Sleep(time.Second)
			remoteLink.reset(shaper.Shape{}, true)
			time.Sleep(time.Second)
			releaseDenseDays(source, 2)
			f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
			f.waitForAck(source)

			remoteLink.reset(shaper.Shape{}, false)
			time.Sleep(40 * time.Second)
			if version := f.nodes[2].GetSnapshot(0).GetVersions()[0]; version == 0 {
				f.Fatalf("agg-2 has version 0 after 40s beside the stalled agg-%d", stalledIndex)
			}
		})
	}
}
