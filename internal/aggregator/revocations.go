package aggregator

import (
	"encoding/json"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/wire"
)

// After the loss of every data directory, the nodes share an old catalog, and only some bundles may have saved a later
// revocation. Probes and statuses then carry the revocations, so no node counts a peer's reply before it has that
// peer's.

// setRevocations puts the revocations of the bundle and of active.catalog into force.
func (n *Node) setRevocations(active *activeCatalog) error {
	revocations := n.config.Bundle.ListRevocations(active.catalog)
	if err := n.config.Bundle.SaveRevocations(revocations); err != nil {
		n.config.Logger.Warn("cannot save the revocations in the bundle, so a loss of every data directory would undo "+
			"them; make --bundle writable and restart", "error", err)
	}
	n.config.Bundle.SetRevokedSerials(revocations.Serials)
	active.revokedSerials = revocations.Serials
	if !revocations.ExceedsCatalog(active.catalog) {
		return nil
	}
	encoded, err := json.Marshal(revocations)
	active.encodedRevocations, active.revocationsDigest = encoded, xxh3.Hash(encoded)
	return err
}

func carriesRevocations(message *wire.PeerMessage) bool {
	return message.GetProbe() != nil || message.GetStatus() != nil
}

// attachRevocations adds the node's revocations to message, until the peer of link shows the same digest.
func (v *activeCatalog) attachRevocations(link *peerLink, message *wire.PeerMessage) {
	if v.encodedRevocations == nil || !carriesRevocations(message) {
		return
	}
	message.RevocationsDigest = v.revocationsDigest
	if link.revocationsDigest.Load() != v.revocationsDigest {
		message.Revocations = v.encodedRevocations
	}
}

// receiveRevocations must precede the core's handling of message, which is under the catalog of active.
func (n *Node) receiveRevocations(active *activeCatalog, peerID string, message *wire.PeerMessage) error {
	link := active.links[peerID]
	if link == nil || !carriesRevocations(message) {
		return nil
	}
	link.revocationsDigest.Store(message.RevocationsDigest)
	if message.Revocations == nil || message.RevocationsDigest == active.revocationsDigest {
		return nil
	}
	var received pki.Revocations
	if err := json.Unmarshal(message.Revocations, &received); err != nil {
		return err
	}
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	n.config.Bundle.AddRevocations(&received)
	updated := *n.active.Load()
	err := n.setRevocations(&updated)
	n.active.Store(&updated)
	return err
}
