package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/crdt"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// maxRecentBytes bounds the cache of applied deltas: about five hours of 2,400 stores with every cell present.
	maxRecentBytes = 64 << 20
	// maxRecentDeltaBytes keeps a rebuild from flushing the cache.
	maxRecentDeltaBytes = 256 << 10
	// recentOverheadBytes covers a delta's elements of store.recent and Node.recentStores, with their spare capacity.
	recentOverheadBytes = 160
)

// recentDelta is a cached delta. It is encoded, so that its size is known whatever its summary holds.
type recentDelta struct {
	fromVersion uint64
	head        crdt.Head
	encoded     []byte
}

func (d recentDelta) getCostBytes() int { return cap(d.encoded) + recentOverheadBytes }

// rememberDelta caches a delta that is now durable here. A peer that has missed it then gets the few changed cells,
// and not the whole of each day that a late return touched. See journal/decisions/anti-entropy-cost.md.
//
// Expired days are served from storage, in the encoding in which a peer accepts them whatever its retention.
func (n *Node) rememberDelta(s *store, delta *wire.Delta) {
	if getDeltaSize(delta) > maxRecentDeltaBytes || slices.ContainsFunc(delta.Blocks, (*wire.Block).GetExpired) {
		return
	}
	// Grow rounds the capacity up to the size of the allocation.
	encoded, err := proto.MarshalOptions{}.MarshalAppend(slices.Grow([]byte{}, proto.Size(delta)), delta)
	if err != nil {
		return
	}
	cached := recentDelta{delta.FromVersion, crdt.GetHead(delta.Summary), encoded}
	s.recent, n.recentStores = append(s.recent, cached), append(n.recentStores, s)
	for n.recentBytes += cached.getCostBytes(); n.recentBytes > maxRecentBytes; {
		oldest := n.recentStores[0]
		n.recentBytes -= oldest.recent[0].getCostBytes()
		oldest.recent[0] = recentDelta{}
		oldest.recent, n.recentStores = oldest.recent[1:], n.recentStores[1:]
	}
}

// listRecentDeltas returns the cached deltas that continue from the head of fetch, and their total size.
func (s *store) listRecentDeltas(fetch *wire.Fetch) (deltas []*wire.Delta, size int) {
	head := crdt.Head{Epoch: fetch.FromEpoch, Version: fetch.FromVersion}
	for _, cached := range s.recent {
		if len(deltas) == maxQueuedDeltas || cached.fromVersion > head.Version || !head.Less(cached.head) ||
			s.local.head.Less(cached.head) {
			continue
		}
		if delta := new(wire.Delta); proto.Unmarshal(cached.encoded, delta) == nil {
			deltas, size, head = append(deltas, delta), size+getDeltaSize(delta), cached.head
		}
	}
	return deltas, size
}
