package cut

import (
	"fmt"
	"testing"
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// instantCluster has replicas whose states never change, and a network without delay.
type instantCluster struct {
	now     time.Duration
	random  uint64
	nodes   map[string]*Node
	ids     []string
	pending []func()
}

// instantProcess implements Host and Replica.
type instantProcess struct {
	*instantCluster
	id string
}

func (instantProcess) GetShardState(chain.ShardCode) ShardState {
	return ShardState{Incarnation: 1, IsCounted: true}
}

func (instantProcess) ListStoreStates(code chain.ShardCode) []StoreState {
	return []StoreState{{Store: code}}
}

func (p instantProcess) StartBarrier(_ uint64, _ []chain.ShardCode, done func([]chain.StoreCode, error)) {
	p.pending = append(p.pending, func() { done(nil, nil) })
}

func (instantProcess) IsPeerResponsive(string) bool { return true }
func (instantProcess) IsPeerStalled(string) bool    { return false }
func (instantProcess) IsSlow() bool                 { return false }
func (instantProcess) ReleaseCut(*Cut)              {}
func (instantProcess) ApplyFrame(*Frame)            {}

func (p instantProcess) SendMessage(nodeID string, message *Message) {
	p.pending = append(p.pending, func() { p.nodes[nodeID].HandleMessage(p.id, message) })
}

func (p instantProcess) PublishCut(_ *Cut, done func(bool)) {
	p.pending = append(p.pending, func() { done(true) })
}

func (p instantProcess) PublishStates(_ chain.ShardCode, _ []StoreState, done func()) {
	p.pending = append(p.pending, done)
}

func (p instantProcess) SendFrame(readerIDs []string, base ID, c *Cut) {
	for _, id := range readerIDs {
		p.pending = append(p.pending, func() { p.nodes[id].HandleFrame(&Frame{Base: base, Cut: c}) })
	}
}

// newInstantCluster places shardCount shards of one store on groups of three nodes, and runs until each has a cut.
func newInstantCluster(nodeCount, shardCount int) (*instantCluster, []chain.ShardCode) {
	c, catalog := &instantCluster{nodes: map[string]*Node{}}, &chain.Catalog{}
	for index := range nodeCount {
		c.ids = append(c.ids, fmt.Sprint("node-", index))
	}
	var shards []chain.ShardCode
	for code := range chain.ShardCode(shardCount) {
		first := 3 * int(code) % nodeCount
		catalog.Placement.Shards = append(catalog.Placement.Shards, chain.Shard{Replicas: c.ids[first : first+3]})
		catalog.Stores = append(catalog.Stores, chain.Store{Code: code, Shard: code})
		shards = append(shards, code)
	}
	for _, id := range c.ids {
		p := instantProcess{c, id}
		c.nodes[id] = NewNode(Config{
			ID: id, Host: p, Replica: p, GetTime: func() time.Duration { return c.now },
			GetRoundTrip: func() time.Duration { return 0 }, GetRandom: func() uint64 { c.random++; return c.random },
		}, catalog, 1, c.ids)
	}
	for c.now < time.Second {
		c.runTick()
	}
	return c, shards
}

// runTick flushes every node until no message is left.
func (c *instantCluster) runTick() {
	c.now += TickInterval
	for isBusy := true; isBusy; {
		for _, id := range c.ids {
			c.nodes[id].Flush()
		}
		pending := c.pending
		c.pending, isBusy = nil, len(pending) > 0
		for _, deliver := range pending {
			deliver()
		}
	}
}

func TestDoneFunctionCanStartARead(t *testing.T) {
	c, shards := newInstantCluster(6, 4)
	n, answerCount, readCount := c.nodes[c.ids[0]], 0, 0
	var startRead func()
	startRead = func() {
		n.StartRead(shards, func(verdicts []Verdict) {
			if verdicts[3].Cut != nil {
				answerCount++
			}
			readCount++
			if readCount < 5 {
				startRead()
			}
		})
	}
	startRead()
	for range 5 {
		c.runTick()
	}
	if answerCount != 5 {
		t.Errorf("%d reads are answered, expected 5", answerCount)
	}
}

// BenchmarkRound is one tick of a cluster with 48 shards, in which each node answers four chain-wide reads.
func BenchmarkRound(b *testing.B) {
	for _, nodeCount := range []int{6, 48} {
		b.Run(fmt.Sprint("nodes=", nodeCount), func(b *testing.B) {
			c, shards := newInstantCluster(nodeCount, 48)
			for b.Loop() {
				for index := range 4 * nodeCount {
					c.nodes[c.ids[index/4]].StartRead(shards, func([]Verdict) {})
				}
				c.runTick()
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*nodeCount), "µs/node")
		})
	}
}

// BenchmarkIdleFlush is what the protocol adds to each batch of a node with 24 of 48 shards.
func BenchmarkIdleFlush(b *testing.B) {
	c, _ := newInstantCluster(6, 48)
	for b.Loop() {
		c.nodes[c.ids[0]].Flush()
	}
}
