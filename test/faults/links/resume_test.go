package links

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
	"github.com/storesum/storesum/internal/tools/shaper"
	"github.com/storesum/storesum/internal/transport"
)

func newProfile(kilobitsPerSecond int, uptime, downtime time.Duration) linkProfile {
	shape := shaper.Shape{RoundTrip: 600 * time.Millisecond, BitsPerSecond: 1000 * kilobitsPerSecond}
	return linkProfile{shape, uptime, downtime}
}

var storeProfiles = []linkProfile{
	newProfile(256, 15*time.Second, 0),
	newProfile(64, 15*time.Second, 0),
	newProfile(64, 3*time.Minute, 0),
	newProfile(256, 15*time.Second, 7*time.Second),
}

func runOnProfiles(t *testing.T, profiles []linkProfile, test func(*fixture, linkProfile)) {
	if testing.Short() {
		profiles = profiles[:1]
	}
	for _, profile := range profiles {
		name := fmt.Sprintf("%dkbit,up=%s,down=%s", profile.BitsPerSecond/1000, profile.uptime, profile.downtime)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runFixture(t, func(f *fixture) { test(f, profile) })
		})
	}
}

func (f *fixture) checkOverhead(sentBytes int64, dataBytes int, duration time.Duration) {
	f.Helper()
	ratio := float64(sentBytes) / float64(dataBytes)
	f.Logf("%d bytes of data took %s, and %.2f times as many in both directions", dataBytes, duration, ratio)
	if ratio < 0.8 || ratio >= 1.5 {
		f.Error("expected a ratio of about 1, and under 1.5")
	}
}

// keepReleasing gives the source a new version every 5 s, until isDone.
func (f *fixture) keepReleasing(source *crdttest.Source, client *uplink.Client, isDone func() bool) {
	f.workers.Go(func() {
		for salesCents := int64(1); !isDone() && f.ctx.Err() == nil; salesCents++ {
			releaseSale(source, salesCents)
			client.Notify()
			time.Sleep(5 * time.Second)
		}
	})
}

func TestBacklogResumes(t *testing.T) {
	runOnProfiles(t, storeProfiles, func(f *fixture, profile linkProfile) {
		f.startAggregators(nil)
		source, storeLink := &crdttest.Source{}, f.newLink()
		dataBytes := releaseDenseDays(source, 7)
		storeLink.applyProfile(profile)
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: storeLink.dial})
		isAcked := func() bool { return source.GetAckedVersion() > 0 }
		f.keepReleasing(source, client, isAcked)
		duration := f.waitUntil("the backlog is acked", isAcked)
		f.checkOverhead(storeLink.nearBytes.Load(), dataBytes, duration)
		f.waitForAck(source)
	})
}

// limitedConnection is reset once remainingBytes have been written, before any reply to the last of them.
type limitedConnection struct {
	net.Conn
	remainingBytes int
}

func (c *limitedConnection) Write(buffer []byte) (int, error) {
	count, err := c.Conn.Write(buffer[:min(len(buffer), c.remainingBytes)])
	c.remainingBytes -= count
	if count < len(buffer) {
		err = errors.Join(syscall.ECONNRESET, c.Close())
	}
	return count, err
}

func TestBacklogAdvancesByOneFragmentPerConnection(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source, storeLink := &crdttest.Source{}, f.newLink()
		storeLink.reset(storeProfiles[0].Shape, false)
		fragmentCount := int64(releaseDenseDays(source, 1)/transport.FragmentBytes + 1)
		var connectionCount atomic.Int64
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			connectionCount.Add(1)
			connection, err := storeLink.dial(ctx, address)
			return &limitedConnection{connection, 2 * transport.FragmentBytes}, err
		}
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: dial})
		isAcked := func() bool { return source.GetAckedVersion() > 0 }
		f.keepReleasing(source, client, isAcked)
		f.waitUntil("the backlog is acked", isAcked)
		if count := connectionCount.Load(); count < fragmentCount-1 || count > fragmentCount+2 {
			f.Errorf("%d fragments took %d connections, expected one each", fragmentCount, count)
		}
	})
}

func TestRestoreResumes(t *testing.T) {
	runOnProfiles(t, storeProfiles, func(f *fixture, profile linkProfile) {
		f.startAggregators(nil)
		lost, replacement, storeLink := &crdttest.Source{}, &crdttest.Source{}, f.newLink()
		dataBytes := releaseDenseDays(lost, 7)
		_, stop := f.startGateway(uplink.Config{Source: lost, Dial: f.dialDirectly})
		f.waitForAck(lost)
		stop()

		storeLink.applyProfile(profile)
		client, _ := f.startGateway(uplink.Config{Source: replacement, Dial: storeLink.dial})
		isRestored := func() bool { return replacement.GetSummary().Version >= crdt.VersionsPerEpoch }
		f.keepReleasing(replacement, client, isRestored)
		duration := f.waitUntil("the store is restored", isRestored)
		f.checkOverhead(storeLink.nearBytes.Load(), dataBytes, duration)
		f.waitForAck(replacement)
		if !slices.Equal(replacement.GetState().ListCells(), lost.GetState().ListCells()) {
			f.Error("the restored cells differ from the lost ones")
		}
	})
}

func TestCatalogResumes(t *testing.T) {
	runOnProfiles(t, storeProfiles[1:2], func(f *fixture, profile linkProfile) {
		f.startAggregators(nil)
		storeLink := f.newLink()
		storeLink.applyProfile(profile)
		_, received := f.startObservedGateway(uplink.Config{Dial: storeLink.dial})
		f.installCatalog(0, f.compileCategories(10*categoryCount))
		duration := f.waitUntil("the gateway has the catalog", func() bool { return received.Load() != nil })
		encoded, err := chain.EncodeCatalog(received.Load().Catalog)
		f.requireNoError(err)
		f.checkOverhead(storeLink.nearBytes.Load(), len(encoded), duration)
	})
}

// measureColumnBytes returns the size of the source's dense days in the encoding that aggregators exchange.
func measureColumnBytes(source *crdttest.Source) (byteCount int) {
	var codec block.Codec
	for cells := range slices.Chunk(source.GetState().ListCells(), 24*categoryCount) {
		byteCount += len(codec.Encode(nil, block.AppendRows(nil, cells), block.ByProduct))
	}
	return byteCount
}

func TestRepairResumes(t *testing.T) {
	runOnProfiles(t, []linkProfile{storeProfiles[0], storeProfiles[3]}, func(f *fixture, profile linkProfile) {
		remoteLink, source := f.newLink(), &crdttest.Source{}
		f.startAggregators(remoteLink)
		remoteLink.reset(shaper.Shape{}, true)
		time.Sleep(time.Second)
		releaseDenseDays(source, 70)
		f.startGateway(uplink.Config{Source: source, Dial: f.dialDirectly})
		f.waitForAck(source)

		remoteLink.applyProfile(profile)
		duration := f.waitUntil("the remote replica shows the version", func() bool {
			return f.nodes[aggregatorCount-1].GetSnapshot(0).GetVersions()[0] == 1
		})
		// The same time again counts any late duplicate, and the rest gives the traffic of an idle link.
		time.Sleep(duration)
		sentBytes := remoteLink.farBytes.Swap(0)
		time.Sleep(2 * duration)
		f.Logf("the idle link carries %d bytes a second", remoteLink.farBytes.Load()/int64(2*duration/time.Second))
		// The saturated link carries an unknown part of the idle traffic, so the repair's own bytes have two bounds.
		idleBytes, dataBytes := remoteLink.farBytes.Load()/2, float64(measureColumnBytes(source))
		minRatio, maxRatio := float64(sentBytes-2*idleBytes)/dataBytes, float64(sentBytes-idleBytes)/dataBytes
		f.Logf("%.0f bytes of data took %s, and %.2f to %.2f times as many", dataBytes, duration, minRatio, maxRatio)
		if maxRatio < 1 || minRatio >= 1.5 {
			f.Error("expected a ratio of at least 1, and under 1.5")
		}
		if duration < 2*profile.uptime {
			f.Errorf("the repair took %s, too short to span two resets", duration)
		}
	})
}

func TestGatewayLeavesASilentAggregatorQuickly(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source, storeLink := &crdttest.Source{}, f.newLink()
		storeLink.reset(shaper.Shape{RoundTrip: 4 * time.Millisecond, BitsPerSecond: 100e6}, false)
		releaseSale(source, 1)
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: storeLink.dial})
		f.waitForAck(source)
		storeLink.silenceLastAddress()
		releaseSale(source, 2)
		client.Notify()
		if duration := f.waitForAck(source); duration > 250*time.Millisecond {
			f.Errorf("the ack took %s of simulated time, expected at most 250ms", duration)
		}
	})
}

func TestReturningGatewayLeavesAKilledAggregatorWithoutBackoff(t *testing.T) {
	runFixture(t, func(f *fixture) {
		f.startAggregators(nil)
		source, storeLink := &crdttest.Source{}, f.newLink()
		var shouldKill atomic.Bool
		var killedAddress atomic.Value
		dial := func(ctx context.Context, address string) (net.Conn, error) {
			if killedAddress.Load() == address {
				return nil, syscall.ECONNREFUSED
			}
			connection, err := storeLink.dial(ctx, address)
			if err != nil || !shouldKill.Load() || killedAddress.Load() != nil {
				return connection, err
			}
			killedAddress.Store(address)
			return &limitedConnection{connection, 2 * transport.FragmentBytes}, nil
		}
		releaseSale(source, 1)
		client, _ := f.startGateway(uplink.Config{Source: source, Dial: dial})
		f.waitForAck(source)
		storeLink.reset(shaper.Shape{}, true)
		time.Sleep(20 * time.Second) // The backoff reaches its maximum.

		releaseDenseDays(source, 1)
		shouldKill.Store(true)
		storeLink.reset(shaper.Shape{RoundTrip: 4 * time.Millisecond, BitsPerSecond: 100e6}, false)
		client.Reconnect()
		if duration := f.waitForAck(source); duration > 250*time.Millisecond {
			f.Errorf("the ack took %s of simulated time, expected at most 250ms", duration)
		}
	})
}
