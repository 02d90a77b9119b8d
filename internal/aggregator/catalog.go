package aggregator

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/register"
	"github.com/storesum/storesum/internal/bundle"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/transport"
)

// activeCatalog is a catalog and what the node derives from it. It is immutable, but for the cache updates.
type activeCatalog struct {
	catalog *chain.Catalog
	// snapshot is nil until the chain is signed.
	snapshot *signed.Snapshot
	// headerDigest is the prefix of the head's hash, and knownHeaders also has those of its ancestors.
	headerDigest uint64
	knownHeaders map[uint64]bool
	// digest is equal on the nodes that count each other; see computeQuorumDigest.
	digest uint64
	index  *chain.Index
	links  map[string]*peerLink
	// minPushRevision is the result of findMinPushRevision.
	minPushRevision uint64
	// productDigests is catalog.ListProductDigests.
	productDigests []chain.ProductDigest
	// revocations also has those of the forks and of the bundle.
	revocations *bundle.Revocations
	// tokenRefusal is the result of buildTokenRefusal.
	tokenRefusal error
	updates      updateCache
}

type peerLink struct {
	*transport.Link
	id string
	// address is where the next connection is dialled. An open one outlasts a change, because the peer listens on its
	// old address until it restarts, and the quorum that acknowledges the change may need it.
	address atomic.Pointer[string]
	peerHealth
	// cutEncoder is guarded by Node.mutex.
	cutEncoder cut.Encoder
	frames     frameQueue
	errorLog   rate.Sometimes
	// isOtherRelease means that the peer's last handshake offered only another release's protocol.
	isOtherRelease atomic.Bool
	// serials has those of the peer's certificates that a handshake has accepted. serialsMutex also covers the check.
	serials      map[string]bool
	serialsMutex sync.Mutex
}

// closeRevokedConnections must follow Bundle.SetRevokedSerials, so that a handshake either fails or is in l.serials.
func (l *peerLink) closeRevokedConnections(revokedSerials []string) {
	l.serialsMutex.Lock()
	defer l.serialsMutex.Unlock()
	for serial := range l.serials {
		if slices.Contains(revokedSerials, serial) {
			delete(l.serials, serial)
			l.Redial()
		}
	}
}

// buildActiveCatalog reuses the links of the current catalog.
func (n *Node) buildActiveCatalog(content register.Content) (*activeCatalog, error) {
	catalog := content.Catalog
	active := &activeCatalog{
		catalog: catalog, snapshot: content.Snapshot, index: chain.NewIndex(catalog), links: map[string]*peerLink{},
		productDigests: catalog.ListProductDigests(),
		revocations:    n.listRevocations(content), tokenRefusal: buildTokenRefusal(content),
	}
	if err := active.computeQuorumDigest(); err != nil {
		return nil, err
	}
	n.config.Bundle.SetRevokedSerials(active.revocations.Serials)
	current := n.active.Load()
	active.minPushRevision = findMinPushRevision(current, active)
	for _, aggregator := range catalog.Aggregators {
		if aggregator.ID == n.GetID() {
			continue
		}
		if current != nil && current.links[aggregator.ID] != nil {
			active.links[aggregator.ID] = current.links[aggregator.ID]
			active.links[aggregator.ID].address.Store(&aggregator.SyncAddress)
			active.links[aggregator.ID].closeRevokedConnections(active.revocations.Serials)
			continue
		}
		active.links[aggregator.ID] = n.openPeerLink(aggregator)
	}
	return active, nil
}

func (n *Node) openPeerLink(peer chain.Aggregator) *peerLink {
	link := &peerLink{id: peer.ID, serials: map[string]bool{}, errorLog: rate.Sometimes{Interval: peerErrorInterval}}
	link.address.Store(&peer.SyncAddress)
	dial := n.config.Dial
	if dial == nil {
		dial = transport.DialTCP
	}
	dialCurrentAddress := func(ctx context.Context, _ string) (net.Conn, error) {
		return dial(ctx, cmp.Or(n.config.PeerAddresses[peer.ID], *link.address.Load()))
	}
	config := n.config.Bundle.BuildSyncClientTLS(peer.ID)
	verifyConnection := config.VerifyConnection
	config.VerifyConnection = func(state tls.ConnectionState) error {
		link.serialsMutex.Lock()
		defer link.serialsMutex.Unlock()
		if err := verifyConnection(state); err != nil {
			return err
		}
		identity, err := pki.ParseIdentity(state.PeerCertificates[0])
		link.serials[identity.Serial] = true
		link.isOtherRelease.Store(state.NegotiatedProtocol != transport.PeerProtocol)
		if link.isOtherRelease.Load() {
			err = fmt.Errorf("aggregator %s: %w", peer.ID, transport.ErrOtherRelease)
			n.reportPeerError(peer.ID, err)
		}
		return err
	}
	link.Link = transport.NewLink(peer.SyncAddress, config, dialCurrentAddress,
		func() { n.handleCatalogRequest(peer.ID) })
	return link
}

// computeQuorumDigest hashes only what defines the quorums, so that other edits leave them intact. It adds the
// generation, because a merged fork is an ancestor whose codes may mean something else. For an unsigned catalog it
// hashes everything, since no header tells two forks apart.
func (v *activeCatalog) computeQuorumDigest() error {
	if v.snapshot == nil {
		encoded, err := chain.EncodeCatalog(v.catalog)
		v.digest = xxh3.Hash(encoded)
		return err
	}
	isLost := map[string]bool{}
	for _, aggregator := range v.catalog.Aggregators {
		isLost[aggregator.ID] = aggregator.Lost
	}
	encoded, err := json.Marshal([]any{v.catalog.Placement, isLost, v.snapshot.Head().Generation})
	v.digest = xxh3.Hash(encoded)
	v.headerDigest, v.knownHeaders = v.snapshot.HeadHash().GetPrefix(), v.snapshot.IndexHeaderPrefixes()
	return err
}

func (v *activeCatalog) listAggregatorIDs() (ids []string) {
	for _, aggregator := range v.catalog.Aggregators {
		ids = append(ids, aggregator.ID)
	}
	return ids
}

// GetCatalog returns the catalog in force.
func (n *Node) GetCatalog() *chain.Catalog { return n.active.Load().catalog }

// GetRegister returns the register through which the catalog changes.
func (n *Node) GetRegister() *register.Register { return n.register }

// OfferSnapshot is register.Register.Offer.
func (n *Node) OfferSnapshot(ctx context.Context, snapshot *signed.Snapshot) error {
	return n.register.Offer(ctx, snapshot)
}

// activateCatalog switches to what the register has made durable.
func (n *Node) activateCatalog(content register.Content) error {
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	current, catalog := n.active.Load(), content.Catalog
	active, err := n.buildActiveCatalog(content)
	if err != nil {
		return err
	}
	n.updateCore(func() {
		n.db.SetCatalog(catalog)
		n.active.Store(active)
		n.core.SetCatalog(catalog, active.digest)
		n.cuts.SetCatalog(catalog, active.digest, active.listAggregatorIDs())
	})
	n.startBroadcast()
	for id, link := range current.links {
		if active.links[id] != link {
			link.Close()
		}
	}
	n.config.Logger.Info("catalog installed", "revision", catalog.Revision, "placement_number", catalog.Placement.Number)
	return nil
}

// dropShards deletes shards that their replicas have copied, unless the catalog no longer has catalogDigest.
func (n *Node) dropShards(shards []chain.ShardCode, catalogDigest uint64) {
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	if n.active.Load().digest != catalogDigest {
		return
	}
	for _, code := range shards {
		if err := n.db.DropShard(code); err != nil {
			n.config.Logger.Error("cannot delete a shard that has moved", "shard", code, "error", err)
		}
	}
}
