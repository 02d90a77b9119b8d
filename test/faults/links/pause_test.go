package links

import (
	"context"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
)

// The times are simulated. An outage that drops packets makes the timeouts grow before the backlog starts.
func TestBacklogLeavesAPausedAggregator(t *testing.T) {
	for _, test := range []struct {
		shape          shaper.Shape
		outageDuration time.Duration
		maxDuration    time.Duration
	}{
		{shaper.Shape{RoundTrip: 4 * time.Millisecond, BitsPerSecond: 100e6}, 0, time.Second},
		{shaper.Shape{RoundTrip: 4 * time.Millisecond, BitsPerSecond: 100e6}, 10 * time.Minute, time.Second},
		{shaper.Shape{RoundTrip: 20 * time.Millisecond, BitsPerSecond: 20e6}, 10 * time.Minute, 2500 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.shape.RoundTrip, ",", test.outageDuration), func(t *testing.T) {
			runFixture(t, func(f *fixture) {
				f.startAggregators(nil)
				source, storeLink := &crdttest.Source{}, f.newLink()
				storeLink.reset(test.shape, false)
				dataBytes, outageEnd := releaseDenseDays(source, 7), time.Now().Add(test.outageDuration)
				dial := func(ctx context.Context, address string) (net.Conn, error) {
					if time.Now().Before(outageEnd) {
						<-ctx.Done()
						return nil, ctx.Err()
					}
					return storeLink.dial(ctx, address)
				}
				f.startGateway(uplink.Config{Source: source, Dial: dial})
				f.waitUntil("a quarter of the backlog is sent", func() bool {
					return storeLink.nearBytes.Load() > int64(dataBytes/4)
				})
				if source.GetAckedVersion() > 0 {
					f.Fatal("the backlog was acked before the pause")
				}
				storeLink.silenceLastAddress()
				duration := f.waitForAck(source)
				f.Logf("the ack took %s", duration)
				if duration > test.maxDuration {
					f.Errorf("expected at most %s", test.maxDuration)
				}
			})
		})
	}
}

// A link that drops packets for a while looks like a paused aggregator, and must not restart the transfer each time.
func TestBacklogResumesAfterSilentOutages(t *testing.T) {
	for _, uptime := range []time.Duration{5 * time.Second, 15 * time.Second} {
		runFixture(t, func(f *fixture) {
			f.startAggregators(nil)
			source, storeLink := &crdttest.Source{}, f.newLink()
			storeLink.reset(shaper.Shape{RoundTrip: 100 * time.Millisecond, BitsPerSecond: 256e3}, false)
			dataBytes, start, period := releaseDenseDays(source, 7), time.Now(), uptime+20*time.Second
			dial := func(ctx context.Context, address string) (net.Conn, error) {
				phase := time.Since(start) % period
				if phase >= uptime {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				connection, err := storeLink.dial(ctx, address)
				return expiringConnection{connection, time.Now().Add(uptime - phase)}, err
			}
			f.startGateway(uplink.Config{Source: source, Dial: dial})
			duration := f.waitForAck(source)
			f.checkOverhead(storeLink.nearBytes.Load(), dataBytes, duration)
		})
	}
}

// expiringConnection discards what is written from expiry on.
type expiringConnection struct {
	net.Conn
	expiry time.Time
}

func (c expiringConnection) Write(buffer []byte) (int, error) {
	if time.Now().Before(c.expiry) {
		return c.Conn.Write(buffer)
	}
	return len(buffer), nil
}
