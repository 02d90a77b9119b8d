package register

import "github.com/storesum/storesum/internal/chain"

// A header that is signed without a quorum may lack the aggregators' repairs, and to undo a repair would return its
// shards to a node that has failed. So a node that has a later placement imposes it, without a quorum too.
//
// After a restore, that node may start only when the others have acked states on the header's replicas. Those are then
// the shard's only copies, so a node that holds one answers with its own placement, which prevails. See
// journal/bugs/late-bundle-replaces-a-restored-placement.md.

// imposition says why a node has installed a placement without a quorum. It is empty in every committed successor.
type imposition string

const (
	// impositionBeforeRestore marks a placement that the aggregators committed before the last restore.
	impositionBeforeRestore imposition = "before_restore"
	// impositionInUse marks the answer to that: a placement under which a gateway has written since the restore.
	impositionInUse imposition = "in_use"
)

// selectPlacement returns next, or its successor with the installed placement.
func (r *Register) selectPlacement(next *Value) (*Value, error) {
	v := r.content.Value
	if next.imposition == impositionBeforeRestore && next.Catalog.MinEpoch == v.Catalog.MinEpoch && v.isAncestorOf(next) &&
		r.movesShardInUse(next.Catalog.Placement) {
		return v.imposePlacement(next, impositionInUse)
	}
	return v.keepLaterPlacement(next)
}

// movesShardInUse reports whether next has other replicas for a shard of which this node holds a state from after the
// last restore.
func (r *Register) movesShardInUse(next chain.Placement) bool {
	catalog := r.content.Catalog
	for code, shard := range catalog.Placement.Shards {
		isMoved := code >= len(next.Shards) || !shard.HasSameReplicas(next.Shards[code])
		if isMoved && r.config.HasStateSince(chain.ShardCode(code), catalog.MinEpoch) {
			return true
		}
	}
	return false
}

// keepLaterPlacement returns next, or its successor with the placement of v if the aggregators have committed that
// after the one of next.
func (v *Value) keepLaterPlacement(next *Value) (*Value, error) {
	isBeforeRestore := v.Catalog.MinEpoch < next.Catalog.MinEpoch || v.imposition == impositionBeforeRestore
	switch {
	case v.getUnsignedPart() == nil, !v.isAncestorOf(next), v.Catalog.Placement.Number <= next.Catalog.Placement.Number,
		isBeforeRestore && next.imposition == impositionInUse:
		return next, nil
	case isBeforeRestore:
		return v.imposePlacement(next, impositionBeforeRestore)
	}
	return v.buildAdoption(next.Snapshot, next.Catalog.Revision)
}

// isAncestorOf reports whether next has the head of v, which may also be its own.
func (v *Value) isAncestorOf(next *Value) bool {
	return v.Snapshot != nil && next.Snapshot.Contains(v.Snapshot.HeadHash())
}

func (v *Value) imposePlacement(next *Value, reason imposition) (*Value, error) {
	imposed, err := v.buildAdoption(next.Snapshot, next.Catalog.Revision)
	if err == nil {
		imposed.imposition = reason
	}
	return imposed, err
}
