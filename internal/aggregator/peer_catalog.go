package aggregator

import (
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/wire"
)

const (
	peerErrorInterval = 10 * time.Second
	// maxLiveCatalogBytes is the size of the largest catalog that is not sent as a resumable transfer.
	maxLiveCatalogBytes = 12 << 10
)

func (n *Node) handlePeerMessage(peerID string, message *wire.PeerMessage) {
	if message.GetStatus().GetProbeId() != 0 {
		n.register.HandleContact(peerID)
	}
	switch active := n.active.Load(); {
	case message.GetRegister() != nil || message.GetRegisterReport() != nil:
		n.register.HandleMessage(peerID, message)
	case active.snapshot == nil && message.CatalogDigest != active.digest && !active.lacksCatalogOf(message):
		n.reportPeerError(peerID, fmt.Errorf("aggregator %s has another unsigned catalog, of revision %d; run storesum "+
			"cluster apply or, if this node has that revision too, cluster recover", peerID, message.ChainRevision))
	case message.GetRepair() != nil:
		// These can be large, and are not limited by the sender's window, so they must not pile up in the queue.
		n.updateCore(func() { n.deliverToCore(peerID, message) })
	default:
		n.queueUpdate(func() { n.deliverToCore(peerID, message) })
	}
}

// deliverToCore runs under Node.mutex. It drops a message from a fork, whose codes may mean something else. An unknown
// header with a later revision may be a descendant, and the core takes no state from such a message (B2).
func (n *Node) deliverToCore(peerID string, message *wire.PeerMessage) {
	if active := n.active.Load(); active.lacksCatalogOf(message) {
		if message.ChainRevision <= active.catalog.Revision {
			return
		}
		n.core.RecordPeerRevision(message.ChainRevision)
	}
	n.core.HandlePeerMessage(peerID, message)
}

// lacksCatalogOf reports whether the sender of message has a header that v lacks, or a later revision under v's head.
func (v *activeCatalog) lacksCatalogOf(message *wire.PeerMessage) bool {
	if message.HeaderDigest == v.headerDigest {
		return message.ChainRevision > v.catalog.Revision
	}
	return v.lacksHeader(message.HeaderDigest)
}

func (v *activeCatalog) lacksHeader(digest uint64) bool {
	return digest != 0 && digest != v.headerDigest && !v.knownHeaders[digest]
}

func (n *Node) sendRegisterMessage(peerID string, message *wire.PeerMessage) {
	active, priority := n.active.Load(), wire.PriorityLive
	link := active.links[peerID]
	if link == nil {
		return
	}
	if proto.Size(message) > maxLiveCatalogBytes {
		priority = wire.PriorityBacklog
	}
	message.ChainRevision, message.HeaderDigest = active.catalog.Revision, active.headerDigest
	link.Queue(priority, message)
	link.Flush()
}

// handleCatalogRequest ignores a request that precedes the first catalog. The peer repeats it.
func (n *Node) handleCatalogRequest(peerID string) {
	if active := n.active.Load(); active != nil && active.snapshot != nil {
		n.register.SendCatalog(peerID)
	}
}

// reportPeerError logs why the aggregator peerID is refused, at most once in peerErrorInterval.
func (n *Node) reportPeerError(peerID string, err error) {
	if active := n.active.Load(); active != nil && active.links[peerID] != nil {
		active.links[peerID].errorLog.Do(func() { n.config.Logger.Error("refusing a peer", "error", err) })
	}
}
