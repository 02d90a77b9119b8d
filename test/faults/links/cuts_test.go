package links

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/aggregator"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/crdt/crdttest"
	"github.com/storesum/storesum/internal/gateway/uplink"
)

// nodeFault affects all connections of one aggregator with its peers, from the time at which isActive is set.
type nodeFault struct {
	isActive atomic.Bool
	// delay precedes each transfer. Without one, the transfer fails.
	delay time.Duration
}

type faultyConnection struct {
	net.Conn
	fault *nodeFault
}

func (c faultyConnection) applyFault() {
	if c.fault.isActive.Load() && c.fault.delay == 0 {
		c.Close()
	} else if c.fault.isActive.Load() {
		time.Sleep(c.fault.delay)
	}
}

func (c faultyConnection) Read(buffer []byte) (int, error) {
	defer c.applyFault()
	return c.Conn.Read(buffer)
}

func (c faultyConnection) Write(buffer []byte) (int, error) {
	c.applyFault()
	return c.Conn.Write(buffer)
}

// readCut returns the id of the node's cut of shard 0, and how long it has waited for it.
func (f *fixture) readCut(node *aggregator.Node) (id cut.ID, wait time.Duration) {
	start, placementNumber := time.Now(), node.GetCatalog().Placement.Number
	f.requireNoError(node.AwaitCuts(f.ctx, placementNumber, []chain.ShardCode{0}, func(v []cut.Verdict) {
		if v[0].Cut != nil && v[0].Cut.IsComplete && len(v[0].ListUnready()) == 0 {
			id = v[0].Cut.ID
		}
	}))
	if id == (cut.ID{}) {
		f.Fatalf("the shard is unavailable on %s", node.GetID())
	}
	return id, time.Since(start)
}

// The first sealer differs between clusters. So each node takes the fault in turn, until one has been the sealer.
func TestFaultOfTheSealerDelaysNoReadOfAnotherNode(t *testing.T) {
	const maxClusterCount = 20 * aggregatorCount
	delays := map[string]time.Duration{"killed": 0, "slow": 400 * time.Millisecond, "paused": 30 * time.Second}
	for name, delay := range delays {
		takeoverCount := 0
		for index := 0; index < aggregatorCount || takeoverCount == 0 && index < maxClusterCount && !t.Failed(); index++ {
			faultyIndex := index % aggregatorCount
			t.Run(fmt.Sprint(name, ",agg-", faultyIndex), func(t *testing.T) {
				runFixture(t, func(f *fixture) {
					if f.readBesideFault(faultyIndex, &nodeFault{delay: delay}) {
						takeoverCount++
					}
				})
			})
		}
		if takeoverCount == 0 {
			t.Errorf("no %s node was the sealer", name)
		}
	}
}

// readBesideFault requires quick reads and continuing cuts while the store writes.
func (f *fixture) readBesideFault(faultyIndex int, fault *nodeFault) (hasNewSealer bool) {
	const maxWait, maxCutAge = 100 * time.Millisecond, 1500 * time.Millisecond
	for index := range f.nodes {
		f.startAggregator(index, func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := f.dialDirectly(ctx, address)
			if err == nil && (index == faultyIndex || address == formatAddress(faultyIndex)) {
				connection = faultyConnection{connection, fault}
			}
			return connection, err
		})
	}
	source := &crdttest.Source{}
	client, _ := f.startGateway(uplink.Config{
		Source: source, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if address == formatAddress(faultyIndex) {
				return nil, errors.New("the store uses the other aggregators")
			}
			return f.dialDirectly(ctx, address)
		},
	})
	releaseSale(source, 1)
	f.waitForAck(source)
	firstID, _ := f.readCut(f.nodes[faultyIndex])
	lastID, changedAt, longestWait := firstID, time.Now(), time.Duration(0)
	for step := range 300 {
		if step%5 == 0 {
			releaseSale(source, int64(2+step))
			client.Notify()
		}
		fault.isActive.Store(step > 50)
		id, wait := f.readCut(f.nodes[(faultyIndex+1+step%2)%aggregatorCount])
		if id != lastID {
			lastID, changedAt = id, time.Now()
		}
		longestWait = max(longestWait, wait)
		if wait > maxWait || time.Since(changedAt) > maxCutAge {
			f.Fatalf("step %d has waited %v for a cut of age %v, expected at most %v and %v",
				step, wait, time.Since(changedAt), maxWait, maxCutAge)
		}
		time.Sleep(10 * time.Millisecond)
	}
	f.waitForAck(source)
	f.Logf("the longest wait is %v", longestWait)
	return lastID.Incarnation != firstID.Incarnation
}
