package cut

import (
	"time"

	"github.com/storesum/storesum/internal/chain"
)

// Replica is the replication protocol of the same process, under the same catalog. *replica.Node implements it.
type Replica interface {
	// GetShardState takes constant time.
	GetShardState(shard chain.ShardCode) ShardState
	// ListStoreStates returns a new list of the committed states, ascending. A store that is not ready IsUnavailable.
	ListStoreStates(shard chain.ShardCode) []StoreState
	// StartBarrier keeps invariants B1 and B2 for the results of ListStoreStates.
	StartBarrier(placementNumber uint64, shards []chain.ShardCode, done func(unavailable []chain.StoreCode, err error))
	IsPeerResponsive(nodeID string) bool
	// IsPeerStalled notices a silent peer much sooner, and is wrong more often.
	IsPeerStalled(nodeID string) bool
	// IsSlow reports whether this node would seal much later than its peers.
	IsSlow() bool
}

// ShardState summarizes a replica's part in one shard.
type ShardState struct {
	// Incarnation is not 0. It changes with the catalog's digest, and before any committed state falls.
	Incarnation uint64
	// ChangeCount rises with each change of the result of Replica.ListStoreStates.
	ChangeCount uint64
	// IsCounted means that the replica has ruled out that the shard had left its placement before it started (R3, R5).
	IsCounted        bool
	HasUnreadyStores bool
}

// Host is a node's network and derived data. No method blocks or calls the Node. A done function runs later, serialized
// with the Node's methods.
type Host interface {
	// SendMessage leads to HandleMessage at the node nodeID. It may drop, duplicate or reorder messages.
	SendMessage(nodeID string, message *Message)
	// PublishCut advances the storage to the heads of c. If each available store then has exactly the summary of c, the
	// Host keeps that snapshot until ReleaseCut, and serves it to any reader without a barrier.
	PublishCut(c *Cut, done func(isExact bool))
	ReleaseCut(c *Cut)
	// PublishStates advances the storage to the heads of states, and keeps no snapshot.
	PublishStates(shard chain.ShardCode, states []StoreState, done func())
	// SendFrame computes the Frame between the snapshots of two published cuts, or a full one if base is zero. It leads to
	// HandleFrame at each of readerIDs, which can include this node, and is as unreliable as SendMessage. The Host drops
	// a full frame for a reader to which one of that shard is under way.
	SendFrame(readerIDs []string, base ID, c *Cut)
	// ApplyFrame makes the reader's data that of frame.Cut before it returns.
	ApplyFrame(frame *Frame)
}

// Config holds a Node's identity and environment.
type Config struct {
	ID      string
	Host    Host
	Replica Replica
	// MaxStagedBytes bounds the frames that wait for each shard.
	MaxStagedBytes int
	// GetTime reads a monotonic clock, and GetRoundTrip estimates the longest one to another node. Only timeouts depend on
	// them.
	GetTime, GetRoundTrip func() time.Duration
	// GetWorkLatency, which may be nil, returns how long this node's recent publications and frames have taken.
	GetWorkLatency func() time.Duration
	// GetRandom returns a number that no node has used, and not 0.
	GetRandom func() uint64
}
