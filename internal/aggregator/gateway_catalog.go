package aggregator

// A gateway gets the objects that its header lacks. See journal/decisions/catalog-distribution.md.

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/chain/signed"
	"github.com/storesum/storesum/internal/transport"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// An edit is announced at broadcastBytesPerSecond. A session counts as at least minSessionBytes, for its system call
	// and its wake-ups, which makes 16,384 sessions a second.
	broadcastBytesPerSecond = 32 << 20
	minSessionBytes         = 2 << 10
	minBroadcastBurstBytes  = 64 * minSessionBytes
	// maxCachedUpdates bounds the headers for which an update stays encoded. Most gateways hold one of a few.
	maxCachedUpdates = 16
)

// gatewayVersion identifies a gateway's catalog. header is zero if that is unsigned.
type gatewayVersion struct {
	revision uint64
	header   signed.Hash
}

func getHelloVersion(hello *wire.GatewayMessage) gatewayVersion {
	return gatewayVersion{hello.GetHello(), signed.ParseHash(hello.GetHeaderHash())}
}

// getGatewayVersion ignores the revisions that aggregators have committed without a header.
func (v *activeCatalog) getGatewayVersion() gatewayVersion {
	if v.snapshot == nil {
		return gatewayVersion{revision: v.catalog.Revision}
	}
	return gatewayVersion{v.snapshot.Head().Revision, v.snapshot.HeadHash()}
}

// listUnsignedReplicas returns the members of the store's shard, or nil if the signed placement has the same.
func (v *activeCatalog) listUnsignedReplicas(store chain.StoreCode) []string {
	if v.getGatewayVersion().revision == v.catalog.Revision {
		return nil
	}
	shard := v.catalog.Stores[store].Shard
	if ids := v.catalog.Placement.Shards[shard].ListMembers(); !slices.Equal(ids, v.snapshot.ListShardMembers(shard)) {
		return ids
	}
	return nil
}

// commonUpdate is what all holders of one header lack. helloResponse is the encoded message that carries only it.
type commonUpdate struct {
	encoded       []byte
	helloResponse *transport.Outgoing
}

// updateCache holds the updates to one head, by the header that they start from. The zero value is empty.
type updateCache struct {
	mutex    sync.Mutex
	byHeader map[signed.Hash]func() (commonUpdate, error)
}

func (v *activeCatalog) getCommonUpdate(held signed.Hash) (commonUpdate, error) {
	cache := &v.updates
	cache.mutex.Lock()
	encodeOnce := cache.byHeader[held]
	if encodeOnce == nil {
		if len(cache.byHeader)%maxCachedUpdates == 0 {
			cache.byHeader = map[signed.Hash]func() (commonUpdate, error){}
		}
		encodeOnce = sync.OnceValues(func() (update commonUpdate, err error) {
			update.encoded = v.snapshot.WithoutStores().BuildUpdateSince(held).Encode()
			update.helloResponse, err = transport.NewOutgoing(
				wrapHelloResponse(&wire.HelloResponse{CommonUpdate: update.encoded}),
			)
			return update, err
		})
		cache.byHeader[held] = encodeOnce
	}
	cache.mutex.Unlock()
	return encodeOnce()
}

// lacksCatalog reports whether the session has yet to send the gateway's part of active.
func (s *gatewaySession) lacksCatalog(active *activeCatalog) bool {
	hello, held, next := s.hello.Load(), *s.heldVersion.Load(), active.getGatewayVersion()
	return active.snapshot != nil && acceptsCatalog(hello) && held.header != next.header && held.revision <= next.revision
}

// acceptsCatalog is false for a gateway that only asks for the time, whose hello offers to take no fragments.
func acceptsCatalog(hello *wire.GatewayMessage) bool { return len(hello.GetDownloads()) > 0 }

// sendCatalog assumes that the gateway installs it. One that cannot ends the stream.
func (s *gatewaySession) sendCatalog(active *activeCatalog) error {
	held := s.heldVersion.Swap(new(active.getGatewayVersion())).header
	common, err := active.getCommonUpdate(held)
	if err != nil {
		return err
	}
	helloResponse, snapshot := &wire.HelloResponse{}, active.snapshot.ForStore(s.store)
	if update := snapshot.BuildStoreUpdateSince(held, s.heldZoneDigest); !update.IsEmpty() {
		helloResponse.StoreUpdate = update.Encode()
	}
	s.heldZoneDigest = snapshot.ComputeZoneDigest()
	if common.helloResponse.GetSize()+proto.Size(wrapHelloResponse(helloResponse)) <= transport.FragmentBytes {
		helloResponse.CommonUpdate = common.encoded
		return s.stream.Send(wrapHelloResponse(helloResponse))
	}
	outgoing, err := common.helloResponse.MergeMessage(wrapHelloResponse(helloResponse))
	if err != nil {
		return err
	}
	return s.sendFragments(outgoing, 0)
}

// EncodeStoreCatalog implements fleet.Node.
func (n *Node) EncodeStoreCatalog(store chain.StoreCode) ([]byte, error) {
	active := n.active.Load()
	if active.snapshot == nil {
		return nil, errCatalogUnsigned
	}
	if err := active.checkEntry(store); err != nil {
		return nil, err
	}
	return active.snapshot.ForStore(store).BuildUpdate(nil).Encode(), nil
}

// runBroadcasts announces each change of the gateways' catalog or of the placement, until ctx ends. A session sends
// what is newest when its turn comes, so edits in quick succession share one message.
func (n *Node) runBroadcasts(ctx context.Context) {
	for previous := n.active.Load(); ; {
		select {
		case <-ctx.Done():
			return
		case <-n.catalogChanged:
		}
		active := n.active.Load()
		hasMoved := active.catalog.Placement.Number != previous.catalog.Placement.Number
		sessionBytes := minSessionBytes
		if active.snapshot != nil {
			update, _ := active.getCommonUpdate(previous.snapshot.HeadHash()) // The sessions report an error.
			sessionBytes = max(sessionBytes, len(update.encoded))
		}
		limiter := rate.NewLimiter(broadcastBytesPerSecond, max(sessionBytes, minBroadcastBurstBytes))
		for key := range n.sessions.sessions.Range {
			if session := key.(*gatewaySession); hasMoved || session.lacksCatalog(active) {
				if limiter.WaitN(ctx, sessionBytes) != nil {
					return
				}
				session.queueHelloResponse()
			}
		}
		previous = active
	}
}

func (n *Node) startBroadcast() {
	select {
	case n.catalogChanged <- struct{}{}:
	default:
	}
}
