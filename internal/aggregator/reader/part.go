package reader

import (
	"context"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// OwnedCut is a replica's data of one shard at one published cut. It is immutable.
type OwnedCut struct {
	Cut    *cut.Cut
	Layout *layout.Layout
	// Sums has the gaps of the cut's conflicts. It still has the cells of the cut's unavailable stores.
	Sums  *sums.Snapshot
	State *coverage.ShardState
}

// Part is one kind of optional derived data, such as the cohorts' sums or the store image. It labels its data of each
// shard with a cut.ID, and a query uses it only if that is the cut of the answer. Owners serve everything else, so a
// Part may drop a shard at any time, and load it again through Owners.
type Part interface {
	// AppendChanges runs on the sealer, without the node's mutex. An error leaves the Part's section out of the frame.
	// After an edit of the catalog, base, next and the reader can each have another layout.
	AppendChanges(section []byte, base, next *OwnedCut) ([]byte, error)
	// StageChanges decodes a section, without the node's mutex. It changes nothing, since the frame may be dropped.
	StageChanges(shard chain.ShardCode, section []byte) (staged any, byteCount int, err error)
	// ApplyChanges moves a shard from base to next. It runs under the node's mutex, so it must be quick. staged is nil if
	// the frame has no section of this Part, as a full frame never has.
	ApplyChanges(shard chain.ShardCode, base, next cut.ID, staged any)
	// Pin returns a view of the Part that later frames do not change, or nil. It runs under the node's mutex, once for
	// each request.
	Pin() any
	// Unpin follows each Pin that returned a view, without the node's mutex. A request that waits for owners or has a
	// slow client can delay it for up to a minute, so no frame may wait for it.
	Unpin(view any)
	// ServeLoad answers Owners.Load on a replica.
	ServeLoad(ctx context.Context, cuts []*OwnedCut, request []byte) ([]byte, error)
	// Maintain loads what the Part lacks, and does its other background work, until ctx ends.
	Maintain(ctx context.Context, owners Owners)
	// IsLoaded reports whether pages run at full speed.
	IsLoaded() bool
}

// Owners gives one Part access to the replicas.
type Owners interface {
	GetLayout() *layout.Layout
	// ListCuts returns, by shard, the cut of the last frame that was applied, or a zero id.
	ListCuts() []cut.ID
	// Load calls ServeLoad on one replica of shards, which have the same replicas, with the cuts of ids. A Part gets
	// those from ApplyChanges, and keeps the changes that follow them until the reply has arrived.
	Load(ctx context.Context, shards []chain.ShardCode, ids []cut.ID, request []byte) ([]byte, error)
}
