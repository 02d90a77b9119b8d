package aggregator

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/catalogfile"
	"github.com/storesum/storesum/internal/pki"
	"github.com/storesum/storesum/internal/refusal"
	"github.com/storesum/storesum/internal/transport"
)

// activeCatalog is a catalog and what the node derives from it. It is immutable.
type activeCatalog struct {
	catalog *chain.Catalog
	encoded []byte
	digest  uint64
	index   *chain.Index
	links   map[string]*peerLink
	// minPushRevision is the result of findMinPushRevision.
	minPushRevision uint64
	// productDigests is catalog.ListProductDigests.
	productDigests []chain.ProductDigest
	// revokedSerials also has those that the bundle has saved from a later catalog.
	revokedSerials []string
	// encodedRevocations is nil, and revocationsDigest 0, unless the node has a revocation that catalog lacks.
	encodedRevocations []byte
	revocationsDigest  uint64
	// sendTime is when peers that still lack the catalog are first sent it. They are probably decoding the operator's
	// copy until then, and another from each peer would delay that, and the probes on the same connection.
	sendTime time.Time
}

// installTimePerByte is about what a busy node takes to decode and save a catalog.
const installTimePerByte = 200 * time.Nanosecond

type peerLink struct {
	*transport.Link
	id, address string
	// isUnresponsive is the state of the peer at the last tick.
	isUnresponsive atomic.Bool
	// mismatchHandledAt is the Unix time in milliseconds of the last reaction to the peer's having another catalog.
	mismatchHandledAt atomic.Int64
	// revocationsDigest is that of the peer's last probe or status.
	revocationsDigest atomic.Uint64
}

// buildActiveCatalog reuses the links of the current catalog where the address is unchanged.
func (n *Node) buildActiveCatalog(catalog *chain.Catalog) (*activeCatalog, error) {
	encoded, err := chain.EncodeCatalog(catalog)
	if err != nil {
		return nil, err
	}
	active := &activeCatalog{
		catalog: catalog, encoded: encoded, digest: xxh3.Hash(encoded), index: chain.NewIndex(catalog),
		productDigests: catalog.ListProductDigests(),
		links:          map[string]*peerLink{},
	}
	if err := n.setRevocations(active); err != nil {
		return nil, err
	}
	current := n.active.Load()
	active.minPushRevision = findMinPushRevision(current, catalog)
	if current != nil {
		active.sendTime = time.Now().Add(min(time.Second, installTimePerByte*time.Duration(len(encoded))))
	}
	for _, aggregator := range catalog.Aggregators {
		if aggregator.ID == n.GetID() {
			continue
		}
		if current != nil && current.links[aggregator.ID] != nil &&
			current.links[aggregator.ID].address == aggregator.SyncAddress {
			active.links[aggregator.ID] = current.links[aggregator.ID]
			continue
		}
		clientTLS := n.config.Bundle.BuildSyncClientTLS(aggregator.ID)
		// A request can precede the first catalog, and the peer then repeats it.
		onCatalogRequest := func() { sendCatalog(n.active.Load(), aggregator.ID) }
		link, err := transport.NewLink(aggregator.SyncAddress, clientTLS, n.config.Dial, onCatalogRequest)
		if err != nil {
			return nil, fmt.Errorf("connect to aggregator %s: %w", aggregator.ID, err)
		}
		active.links[aggregator.ID] = &peerLink{Link: link, id: aggregator.ID, address: aggregator.SyncAddress}
	}
	return active, nil
}

// GetCatalog returns the catalog in force.
func (n *Node) GetCatalog() *chain.Catalog { return n.active.Load().catalog }

// ConfirmCatalog reports whether peers have recently answered under the node's catalog. If only a newer catalog
// prevents that, it waits for it, as a query does.
func (n *Node) ConfirmCatalog(ctx context.Context) bool {
	const timeout, pollInterval = 2 * time.Second, 5 * time.Millisecond
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		n.mutex.Lock()
		isConfirmed, expectsCatalog := n.core.IsCatalogConfirmed(), n.core.ExpectsCatalog()
		n.mutex.Unlock()
		if isConfirmed || !expectsCatalog || ctx.Err() != nil || time.Now().After(deadline) {
			return isConfirmed
		}
	}
}

// InstallCatalog makes a newer catalog durable, and switches to it. A peer gets it in reply to a message under an older
// one, or on request. It accepts the catalog in force again.
func (n *Node) InstallCatalog(catalog *chain.Catalog) error {
	defer n.dropForeignShards()
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	current := n.active.Load()
	if err := current.catalog.CheckSuccessor(catalog); err != nil {
		return refusal.New(refusal.Conflict, "%v", err)
	}
	if catalog.Revision == current.catalog.Revision {
		return nil
	}
	if err := catalogfile.Save(n.config.DataDirectory, catalog); err != nil {
		return err
	}
	active, err := n.buildActiveCatalog(catalog)
	if err != nil {
		return err
	}
	n.updateCore(func() {
		n.db.SetCatalog(catalog)
		n.active.Store(active)
		n.core.SetCatalog(catalog, active.digest)
		n.sessions.queueWelcomes()
	})
	for id, link := range current.links {
		if active.links[id] != link {
			link.Close()
		}
	}
	n.config.Logger.Info("catalog installed", "revision", catalog.Revision, "placement_number", catalog.Placement.Number)
	return nil
}

// dropForeignShards deletes the shards that have moved away.
func (n *Node) dropForeignShards() {
	n.installMutex.Lock()
	defer n.installMutex.Unlock()
	for code, shard := range n.GetCatalog().Placement.Shards {
		if slices.Contains(shard.ListMembers(), n.GetID()) {
			continue
		}
		if err := n.db.DropShard(chain.ShardCode(code)); err != nil {
			n.config.Logger.Error("cannot delete a shard that has moved", "shard", code, "error", err)
		}
	}
}

func (v *activeCatalog) isRevoked(identity pki.Identity) bool {
	return identity.IsRevoked(v.revokedSerials)
}
