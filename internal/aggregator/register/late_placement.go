package register

import (
	"slices"

	"github.com/storesum/storesum/internal/chain"
)

// A header that is signed without a quorum may lack the aggregators' repairs, and to undo a repair would return its
// shards to a node that has failed. So a node that has a later placement imposes it, without a quorum too.
//
// After a restore, that node may start only when the others have acked states on the header's replicas. Those are then
// the shard's only copies, so a node that holds one answers with its own replicas for that shard, which prevail. The
// other holders check the answer in turn. Each answer adds or raises one of Value.sourceNumbers, so they end. See
// journal/bugs/late-bundle-replaces-a-restored-placement.md.

// imposition says why a node has installed a placement without a quorum. It is empty in every committed successor.
type imposition string

const (
	// impositionBeforeRestore marks a placement that the aggregators committed before the last restore.
	impositionBeforeRestore imposition = "before_restore"
	// impositionInUse marks an answer to that, in which shards keep the replicas that gateways have since written to.
	impositionInUse imposition = "in_use"
)

// selectPlacement returns next, or its successor with all or part of the installed placement.
func (r *Register) selectPlacement(next *Value) (*Value, error) {
	v := r.content.Value
	if next.imposition != "" && next.Catalog.MinEpoch == v.Catalog.MinEpoch && v.isAncestorOf(next) {
		if codes := r.listMovedShardsInUse(next); len(codes) > 0 {
			return v.buildAnswer(next, codes)
		}
	}
	return v.keepLaterPlacement(next)
}

// getSourceNumber returns the number of the placement, committed since the last restore, from which a shard has its
// replicas, and false if none is known.
func (v *Value) getSourceNumber(code chain.ShardCode) (uint64, bool) {
	if v.imposition == "" {
		return v.Catalog.Placement.Number, true
	}
	number, isKnown := v.sourceNumbers[code]
	return number, isKnown
}

// listMovedShardsInUse returns the shards of which this node holds a state from after the last restore, and for which
// next has other replicas that are not known to be later.
func (r *Register) listMovedShardsInUse(next *Value) (codes []chain.ShardCode) {
	v, nextShards := r.content.Value, next.Catalog.Placement.Shards
	for index, shard := range v.Catalog.Placement.Shards[:min(len(v.Catalog.Placement.Shards), len(nextShards))] {
		code := chain.ShardCode(index)
		number, _ := v.getSourceNumber(code)
		nextNumber, isKnown := next.getSourceNumber(code)
		if !shard.HasSameReplicas(nextShards[code]) && (!isKnown || nextNumber < number) &&
			r.config.HasStateSince(code, v.Catalog.MinEpoch) {
			codes = append(codes, code)
		}
	}
	return codes
}

// buildAnswer returns the successor of next in which keptCodes have the replicas of v. So do the shards that next has
// not moved since its header, which v may have repaired.
func (v *Value) buildAnswer(next *Value, keptCodes []chain.ShardCode) (*Value, error) {
	own, err := v.buildAdoption(next.Snapshot, next.Catalog.Revision)
	if err != nil {
		return nil, err
	}
	late, signedShards := next.Catalog.Placement, next.Snapshot.GetPlacement().Shards
	placement, numbers := own.Catalog.Placement.Clone(), map[chain.ShardCode]uint64{}
	placement.Number = max(placement.Number, late.Number) + 1
	for index, shard := range late.Shards[:min(len(late.Shards), len(signedShards))] {
		code := chain.ShardCode(index)
		number, isKnown := v.getSourceNumber(code)
		nextNumber, isNextKnown := next.getSourceNumber(code)
		switch {
		case slices.Contains(keptCodes, code):
			isKnown = true
		case shard.HasSameReplicas(placement.Shards[code]):
			number, isKnown = max(number, nextNumber), isKnown || isNextKnown
		case isNextKnown || !shard.HasSameReplicas(signedShards[code]):
			placement.Shards[code], number, isKnown = shard, nextNumber, isNextKnown
			placement.Replaced = slices.Compact(slices.Sorted(slices.Values(append(placement.Replaced, late.Replaced...))))
		}
		if isKnown {
			numbers[code] = number
		}
	}
	return newSignedValue(own.Snapshot, &unsignedPart{own.Catalog.Revision, placement, nil, impositionInUse, numbers})
}

// keepLaterPlacement returns next, or its successor with the placement of v if the aggregators have committed that
// after the one of next.
func (v *Value) keepLaterPlacement(next *Value) (*Value, error) {
	isBeforeRestore := v.Catalog.MinEpoch < next.Catalog.MinEpoch
	if v.getUnsignedPart() == nil || !v.isAncestorOf(next) ||
		v.Catalog.Placement.Number <= next.Catalog.Placement.Number ||
		(isBeforeRestore || v.imposition != "") && next.imposition == impositionInUse {
		return next, nil
	}
	kept, err := v.buildAdoption(next.Snapshot, next.Catalog.Revision)
	if err != nil {
		return nil, err
	}
	kept.imposition, kept.sourceNumbers = v.imposition, v.sourceNumbers
	if isBeforeRestore {
		kept.imposition, kept.sourceNumbers = impositionBeforeRestore, nil
	}
	return kept, nil
}

// isAncestorOf reports whether next has the head of v, which may also be its own.
func (v *Value) isAncestorOf(next *Value) bool {
	return v.Snapshot != nil && next.Snapshot.Contains(v.Snapshot.HeadHash())
}
