package aggregator

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/cores"
	"github.com/storesum/storesum/internal/wire"
)

// maxStagedBytesPerShard is several times the largest frame of a storm.
const maxStagedBytesPerShard = 8 << 20

// cutHost implements cut.Host on the node's storage and links. Its methods run under Node.mutex.
type cutHost struct {
	node *Node
	data cut.Data
	// Acks wait for both pools, and each has a bounded number of tasks for each shard.
	publications, frames *workerPool
	lag                  lagMeter
	// fullFrames has a fullFrameKey for each full frame that has yet to reach its reader.
	fullFrames sync.Map
}

func newCutHost(node *Node) *cutHost {
	workerCount := max(1, cores.GetCount()/2)
	return &cutHost{
		node: node, data: emptyData{}, publications: newWorkerPool(workerCount), frames: newWorkerPool(workerCount),
	}
}

func (h *cutHost) startWorkers(ctx context.Context, group *sync.WaitGroup) {
	h.publications.startWorkers(ctx, group)
	h.frames.startWorkers(ctx, group)
}

func drawNonzeroID() uint64 { return max(rand.Uint64(), 1) }

func (h *cutHost) SendMessage(nodeID string, message *cut.Message) {
	active := h.node.active.Load()
	if link := active.links[nodeID]; link != nil {
		active.queueCutMessage(link, link.cutEncoder.EncodeMessage(message, active.catalog.Placement, nodeID))
	}
}

// queueCutMessage adds message to the write that has the replica's probes and replies of the same flush.
func (v *activeCatalog) queueCutMessage(link *peerLink, message *wire.CutMessage) {
	link.Queue(wire.PriorityLive, &wire.PeerMessage{
		ChainRevision: v.catalog.Revision, HeaderDigest: v.headerDigest, Body: &wire.PeerMessage_Cut{Cut: message},
	})
}

// handleCutMessage drops a message from a fork, like deliverToCore. It takes one from a later revision, so that a node
// that cannot save the catalog still follows the floors: a status has no data for an answer.
func (n *Node) handleCutMessage(peerID string, decoder *cut.Decoder, envelope *wire.PeerMessage) {
	message, brokenStream := decoder.DecodeMessage(envelope.GetCut())
	n.queueUpdate(func() {
		active := n.active.Load()
		link := active.links[peerID]
		if link == nil || active.lacksCatalogOf(envelope) && envelope.ChainRevision <= active.catalog.Revision {
			return
		}
		link.cutEncoder.RestartStream(envelope.GetCut().BrokenStream)
		if brokenStream != 0 {
			active.queueCutMessage(link, &wire.CutMessage{BrokenStream: brokenStream})
		}
		n.cuts.HandleMessage(peerID, message)
	})
}

func (h *cutHost) PublishCut(c *cut.Cut, done func(isExact bool)) {
	var isExact bool
	h.startPublication(func() {
		if !cut.PublishStates(h.node.db, c.Shard, c.Stores) {
			return
		}
		err := h.data.KeepCut(c)
		isExact = err == nil
		if !isExact {
			h.node.config.Logger.Warn("cannot keep a cut", "shard", c.Shard, "error", err)
		}
	}, func() { done(isExact) })
}

func (h *cutHost) PublishStates(shard chain.ShardCode, states []cut.StoreState, done func()) {
	h.startPublication(func() { cut.PublishStates(h.node.db, shard, states) }, done)
}

func (h *cutHost) startPublication(publish, done func()) {
	h.publications.addTask(h.lag.trackTask(func() {
		h.node.config.Budget.RunIngest(publish)
		h.node.queueUpdate(done)
	}))
}

func (h *cutHost) ReleaseCut(c *cut.Cut) { h.data.ReleaseCut(c) }

func (h *cutHost) ApplyFrame(frame *cut.Frame) { h.data.ApplyFrame(frame) }

// emptyData is the cut.Data of a node that only replicates.
type emptyData struct{}

func (emptyData) KeepCut(*cut.Cut) error { return nil }
func (emptyData) ReleaseCut(*cut.Cut)    {}
func (emptyData) ApplyFrame(*cut.Frame)  {}

func (emptyData) PlanFrame(cut.ID, *cut.Cut) func() ([]byte, error) {
	return func() ([]byte, error) { return nil, nil }
}

func (emptyData) StageFrame(chain.ShardCode, []byte) (any, int, error) { return nil, 0, nil }
