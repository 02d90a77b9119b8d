package aggregator

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// mismatchIntervalMilliseconds limits how often a peer with another catalog is sent this one, or logged.
	mismatchIntervalMilliseconds = 1000
	// maxLiveCatalogBytes is the size of the largest catalog that is not sent as a resumable transfer.
	maxLiveCatalogBytes = 12 << 10
)

// handlePeerMessage returns an error only if the sender's protocol version is unsupported.
func (n *Node) handlePeerMessage(peerID string, message *wire.PeerMessage) error {
	active, isSupported := n.active.Load(), message.ProtocolVersion >= wire.MinPeerVersion
	if link := active.links[peerID]; link != nil {
		link.isSupported.Store(isSupported)
	}
	if !isSupported {
		return n.refusePeer(peerID)
	}
	if message.GetStatus().GetProbeId() != 0 {
		n.register.HandleContact(peerID)
	}
	switch {
	case message.GetRegister() != nil || message.GetRegisterReport() != nil:
		n.register.HandleMessage(peerID, message)
	case message.GetCatalog() != nil:
		n.receiveUnsignedCatalog(peerID, message)
	case active.snapshot == nil && message.CatalogDigest != active.digest && !active.lacksCatalogOf(message):
		n.handleUnsignedMismatch(active, peerID, message.ChainRevision)
	case message.GetRepair() != nil:
		// These can be large, and are not limited by the sender's window, so they must not pile up in the queue.
		n.updateCore(func() { n.deliverToCore(peerID, message) })
	default:
		n.queueUpdate(func() { n.deliverToCore(peerID, message) })
	}
	return nil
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
	return message.HeaderDigest != 0 && !v.knownHeaders[message.HeaderDigest]
}

func (n *Node) sendRegisterMessage(peerID string, message *wire.PeerMessage) {
	active := n.active.Load()
	if link := active.links[peerID]; link != nil && active.isSupportedPeer(link) {
		active.sendCatalogMessage(link, message)
	}
}

func (v *activeCatalog) sendCatalogMessage(link *peerLink, message *wire.PeerMessage) {
	priority := wire.PriorityLive
	if proto.Size(message) > maxLiveCatalogBytes {
		priority = wire.PriorityBacklog
	}
	message.ChainRevision, message.HeaderDigest = v.catalog.Revision, v.headerDigest
	message.ProtocolVersion = wire.ProtocolVersion
	link.Send(priority, message)
}

// handleCatalogRequest ignores a request that precedes the first catalog. The peer repeats it.
func (n *Node) handleCatalogRequest(peerID string) {
	switch active := n.active.Load(); {
	case active == nil:
	case active.snapshot == nil:
		active.sendUnsignedCatalog(peerID)
	default:
		n.register.SendCatalog(peerID)
	}
}

// The remaining functions spread an unsigned catalog. A chain from 0.4.0 or earlier has one until a later release edits
// it.

func (n *Node) receiveUnsignedCatalog(peerID string, message *wire.PeerMessage) {
	// Every peer sends its copy. Decoding them all would delay the installation, and with it this node's quorums.
	n.receiveMutex.Lock()
	defer n.receiveMutex.Unlock()
	if message.ChainRevision <= n.GetCatalog().Revision {
		return
	}
	catalog, err := chain.DecodeCatalog(message.GetCatalog())
	if err == nil {
		err = n.register.InstallUnsigned(context.Background(), catalog)
	}
	if err != nil && message.ChainRevision > n.GetCatalog().Revision {
		n.config.Logger.Error("cannot install a peer's catalog",
			"peer", peerID, "revision", message.ChainRevision, "error", err)
	}
}

func (n *Node) handleUnsignedMismatch(active *activeCatalog, peerID string, peerRevision uint64) {
	switch link := active.links[peerID]; {
	case peerRevision < active.catalog.Revision:
		active.sendUnsignedCatalog(peerID)
	case link != nil && link.allowMismatchReaction():
		n.config.Logger.Error("a peer has different content under the same catalog revision; run storesum cluster recover",
			"peer", peerID, "revision", peerRevision)
	}
}

func (v *activeCatalog) sendUnsignedCatalog(peerID string) {
	if link := v.links[peerID]; link != nil && link.allowMismatchReaction() {
		v.sendCatalogMessage(link, &wire.PeerMessage{Body: &wire.PeerMessage_Catalog{Catalog: v.encodedUnsigned}})
	}
}

func (l *peerLink) allowMismatchReaction() bool {
	last, now := l.mismatchHandledAt.Load(), time.Now().UnixMilli()
	return (now < last || now-last >= mismatchIntervalMilliseconds) && l.mismatchHandledAt.CompareAndSwap(last, now)
}
