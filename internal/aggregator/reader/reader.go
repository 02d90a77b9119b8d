// Package reader holds the derived data from which one node answers for the whole chain. It implements cut.Data.
//
//	kept_cuts.go  A replica keeps the snapshot of each recent cut, and serves it as an owner.
//	frame.go      The sealer encodes what differs between two of them. Every node applies that frame to its Snapshot.
//	part.go       A frame also has a section for each optional Part.
//	load.go       A Part loads from the owners what no frame has brought.
package reader

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// Node is the aggregator that a Reader runs on.
type Node interface {
	GetID() string
	GetCatalog() *chain.Catalog
	GetLayout() *layout.Layout
	GetSnapshot(shard chain.ShardCode) *storage.ShardSnapshot
	// AdvanceSums moves the sums of shard to the result of GetSnapshot.
	AdvanceSums(shard chain.ShardCode)
	// GetSums returns the current sums of shard, or nil unless the node has them under l.
	GetSums(l *layout.Layout, shard chain.ShardCode) *sums.Snapshot
	// ListReplicas returns those of shard, in the order in which to ask them. Nodes agree on it, so that one replica
	// can serve them all from one build.
	ListReplicas(shard chain.ShardCode) []string
	// CallPeer leads to HandleLoad on another node.
	CallPeer(ctx context.Context, nodeID string, request []byte) ([]byte, error)
	IsPeerResponsive(nodeID string) bool
}

// Reader is safe for concurrent use.
type Reader struct {
	node     Node
	parts    []Part
	logger   *slog.Logger
	snapshot atomic.Pointer[Snapshot]
	kept     keptCuts
	loads    loadServer
}

var _ cut.Data = (*Reader)(nil)

// New returns a Reader without data. Every node must have the same parts, in the same order.
func New(node Node, parts []Part, logger *slog.Logger) *Reader {
	r := &Reader{node: node, parts: parts, logger: logger}
	r.snapshot.Store(&Snapshot{})
	return r
}

// Snapshot holds the state of each shard at the cut of its last frame. It is immutable.
type Snapshot struct {
	// states is by shard. It is nil or absent for a shard without a frame.
	states []*coverage.ShardState
	mutex  sync.Mutex
	status atomic.Pointer[coverage.ChainStatus]
}

// GetSnapshot returns the current Snapshot. Inside the callback of a read, it has the cuts of the verdicts.
func (r *Reader) GetSnapshot() *Snapshot { return r.snapshot.Load() }

// GetState returns nil for a shard without a frame.
func (s *Snapshot) GetState(shard chain.ShardCode) *coverage.ShardState {
	if int(shard) < len(s.states) {
		return s.states[shard]
	}
	return nil
}

// GetStatus returns the status under the layout of tracker. Only the first request of a Snapshot builds it.
func (s *Snapshot) GetStatus(tracker *coverage.Tracker) *coverage.ChainStatus {
	if status := s.status.Load(); status != nil && status.Tracker == tracker {
		return status
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if status := s.status.Load(); status == nil || status.Tracker != tracker {
		s.status.Store(tracker.NewChainStatus(s.states))
	}
	return s.status.Load()
}

// MaintainParts runs Part.Maintain of each Part until ctx ends.
func (r *Reader) MaintainParts(ctx context.Context) {
	var group sync.WaitGroup
	for index, part := range r.parts {
		group.Go(func() { part.Maintain(ctx, r.GetOwners(index)) })
	}
	group.Wait()
}

// GetOwners returns the argument of Maintain for the Part at index.
func (r *Reader) GetOwners(index int) Owners { return partOwners{r, uint32(index)} }

// IsLoaded reports whether each Part is.
func (r *Reader) IsLoaded() bool {
	for _, part := range r.parts {
		if !part.IsLoaded() {
			return false
		}
	}
	return true
}
