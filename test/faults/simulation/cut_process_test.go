package simulation

import (
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// storeTotals stands for the data that a reader derives from a store.
type storeTotals struct{ version, salesCents int64 }

// shardTotals is indexed by chain.StoreCode. A frame has the differences, as for real sums, so one that is applied to
// another base than its own gives wrong totals.
type shardTotals [storeCount]storeTotals

func (t shardTotals) add(other shardTotals, sign int64) shardTotals {
	for store := range t {
		t[store].version += sign * other[store].version
		t[store].salesCents += sign * other[store].salesCents
	}
	return t
}

// publishedCut is what a replica's storage has shown for a cut.
type publishedCut struct {
	totals    shardTotals
	summaries [storeCount]*wire.Summary
	states    *cut.Cut
}

// messageCodec passes the messages to one node through the servers' encoding. It does so before the network reorders
// them, which would only restart its stream.
type messageCodec struct {
	cut.Encoder
	cut.Decoder
}

// cutProcess implements cut.Host on the real storage of a process.
type cutProcess struct {
	process *process
	node    *cut.Node
	// published has what the storage showed for each retained cut.
	published map[cut.ID]publishedCut
	// applied is the reader's data.
	applied map[chain.ShardCode]publishedCut
	codecs  map[string]*messageCodec
	// heardAt has, by sender, the latest time at which a received message was sent.
	heardAt     map[string]time.Duration
	clockOffset time.Duration
}

func newCutProcess(p *process) *cutProcess {
	const maxStagedFrameCount = 16
	w := p.world
	c := &cutProcess{
		process: p, published: map[cut.ID]publishedCut{}, applied: map[chain.ShardCode]publishedCut{},
		heardAt: map[string]time.Duration{}, codecs: map[string]*messageCodec{},
	}
	c.node = cut.NewNode(cut.Config{
		ID: p.id, Host: c, Replica: p.node, MaxStagedBytes: maxStagedFrameCount,
		GetTime:      func() time.Duration { return w.now + c.clockOffset },
		GetRoundTrip: func() time.Duration { return 2*w.minLatency + 3*time.Millisecond }, GetRandom: w.random.Uint64,
	}, p.catalog, p.catalog.Placement.Number, listNodeIDs(p.catalog))
	return c
}

func (c *cutProcess) sendToNode(nodeID string, handle func(*cutProcess)) {
	w := c.process.world
	w.sendMessage(c.process.id, nodeID, func() {
		target := w.getAggregator(nodeID).process
		target.runStep(func() { handle(target.cuts) })
	})
}

func (c *cutProcess) SendMessage(nodeID string, message *cut.Message) {
	senderID, sentAt := c.process.id, c.process.world.now
	if c.codecs[nodeID] == nil {
		c.codecs[nodeID] = &messageCodec{}
	}
	codec := c.codecs[nodeID]
	message, _ = codec.DecodeMessage(codec.EncodeMessage(message, c.process.catalog.Placement, nodeID))
	c.sendToNode(nodeID, func(target *cutProcess) {
		target.heardAt[senderID] = max(target.heardAt[senderID], sentAt)
		target.node.HandleMessage(senderID, message)
	})
}

func (c *cutProcess) PublishCut(sealed *cut.Cut, done func(isExact bool)) {
	p := c.process
	p.scheduleStep(func() {
		isExact := cut.PublishStates(p.db, sealed.Shard, sealed.Stores)
		published := publishedCut{states: sealed}
		for _, state := range sealed.Stores {
			if isExact && state.State != (cut.StateID{}) {
				summary, salesCents, err := p.readVisible(state.Store)
				published.totals[state.Store] = storeTotals{int64(summary.GetVersion()), salesCents}
				published.summaries[state.Store], isExact = summary, err == nil
			}
		}
		if !isExact {
			p.world.recordEvent("cut not published", p.id, sealed.Shard, sealed.ID)
			done(false)
			return
		}
		c.published[sealed.ID] = published
		done(true)
	})
}

func (c *cutProcess) PublishStates(shard chain.ShardCode, states []cut.StoreState, done func()) {
	c.process.scheduleStep(func() {
		cut.PublishStates(c.process.db, shard, states)
		done()
	})
}

func (c *cutProcess) ReleaseCut(sealed *cut.Cut) { delete(c.published, sealed.ID) }

// SendFrame takes cutWorld.frameTime for the computation, and up to as long again at each reader.
func (c *cutProcess) SendFrame(readerIDs []string, base cut.ID, sealed *cut.Cut) {
	p, w := c.process, c.process.world
	before, hasBase := c.published[base]
	after, hasCut := c.published[sealed.ID]
	if !hasCut || !hasBase && base != (cut.ID{}) {
		w.reportFailure("%s has not published both %v and %v", p.id, base, sealed.ID)
	}
	w.recordFrame(p, len(readerIDs) == 1, base, sealed)
	frame := cut.DecodeFrame(cut.EncodeFrame(base, sealed, nil))
	frame.Payload, frame.Size = publishedCut{after.totals.add(before.totals, -1), after.summaries, after.states}, 1
	p.scheduleDelayedStep(w.cuts.frameTime+p.frameDelay, func() {
		for _, id := range readerIDs {
			c.sendToNode(id, func(target *cutProcess) {
				delay := w.drawDuration(w.cuts.frameTime+1) + target.process.frameDelay
				target.process.scheduleDelayedStep(delay, func() { target.node.HandleFrame(frame) })
			})
		}
	})
}

func (c *cutProcess) ApplyFrame(frame *cut.Frame) {
	if frame.Base == (cut.ID{}) {
		if _, hasData := c.applied[frame.Cut.Shard]; hasData {
			c.process.world.recordEvent("reader reloaded", c.process.id, frame.Cut.Shard)
		}
		delete(c.applied, frame.Cut.Shard)
	}
	next := frame.Payload.(publishedCut)
	next.totals = c.applied[frame.Cut.Shard].totals.add(next.totals, 1)
	c.applied[frame.Cut.Shard] = next
	c.process.world.injectFaultAfterFrame(c.process, frame.Cut.Shard)
}
