package cohort

import (
	"slices"
	"sync/atomic"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/chain"
)

// generation holds the sums of one load, and their changes since. Its views share it.
type generation struct {
	*shape
	// packed is indexed by source and cohort, and is immutable. followed is indexed by source.
	packed   [][]packedSums
	followed []followedSums
	// changedBytes is the size of followed.
	changedBytes atomic.Int64
}

// packedSums holds the loaded sums of one source and cohort.
type packedSums struct {
	// totals has the row of the days from each bound on, so the last is zero. series has each sums.PackedLanes days by
	// column, and hours each hourly day.
	totals, series, hours []sums.Packed
}

// View is the sums of a generation at one cut of each shard. It is immutable, and safe for concurrent use.
type View struct {
	*generation
	// members is that of the shape, with the stores that have had changes since.
	members *membership
	// dividedCohorts has those whose sums are invalid, because a change was of some of their stores and of others.
	dividedCohorts sums.Bitmap
	lastMove       *move
	// lastChanges holds, by source, the sequence of the last move with a change of it.
	lastChanges []uint64
	// cuts and stamps are indexed by shard. A cut is zero once the view has missed a frame of that shard.
	cuts   []cut.ID
	stamps []*stamp
	// excluded is the union of those of stamps.
	excluded model.StoreSet
	digests  *digestSet
	// layerEpoch rises whenever a frame invalidates the layers.
	layers     []*layer
	layerEpoch uint64
}

func newView(s *shape, packed [][]packedSums, shardCount int) *View {
	v := &View{
		generation: &generation{shape: s, packed: packed, followed: make([]followedSums, len(s.sources))},
		members:    s.membership, lastMove: &move{columnCount: s.columns.GetCount()}, digests: &digestSet{},
		lastChanges: make([]uint64, len(s.sources)), cuts: make([]cut.ID, shardCount), stamps: make([]*stamp, shardCount),
	}
	for index := range v.followed {
		v.followed[index].applied = v.lastMove
	}
	return v
}

// GetCuts returns the cut of each shard, or zero where the view has none. The caller must not modify it.
func (v *View) GetCuts() []cut.ID { return v.cuts }

// frame is the arguments of Part.ApplyChanges.
type frame struct {
	shard      chain.ShardCode
	base, next cut.ID
	section    *section // Nil if the frame has none.
}

// copyAfterFrame returns the successor of v, which must be the last view of its generation.
func (v *View) copyAfterFrame(f frame) *View {
	if int(f.shard) >= len(v.cuts) || v.cuts[f.shard] == (cut.ID{}) || v.cuts[f.shard] == f.next {
		return v
	}
	if v.cuts[f.shard] == f.base && f.section != nil && f.section.scope.Includes(&v.scope) {
		return v.copyWithSection(f.shard, f.next, f.section)
	}
	next := *v
	next.cuts = slices.Clone(v.cuts)
	next.cuts[f.shard] = cut.ID{}
	return &next
}

// copyWithSection returns the successor of v in which s has led a shard to the cut id.
func (v *View) copyWithSection(shard chain.ShardCode, id cut.ID, s *section) *View {
	next := *v
	next.cuts, next.stamps = slices.Clone(v.cuts), slices.Clone(v.stamps)
	next.cuts[shard], next.stamps[shard] = id, new(s.stamp)
	if old := v.stamps[shard]; old != nil {
		next.stamps[shard].expiredEnd = max(old.expiredEnd, s.expiredEnd)
	}
	if old := v.stamps[shard]; old == nil || !slices.Equal(old.excluded, s.excluded) {
		next.excluded = nil
		for _, stamp := range next.stamps {
			for index := 0; stamp != nil && index < len(stamp.excluded); index++ {
				next.excluded.Add(stamp.excluded[index])
			}
		}
	}
	if s.affectsChainTime {
		next.layers, next.layerEpoch = nil, v.layerEpoch+1
	}
	if added := next.adoptSection(s); added != nil {
		added.sequence, next.lastChanges = v.lastMove.sequence+1, slices.Clone(v.lastChanges)
		for source, changes := range added.changes {
			if len(changes) > 0 {
				next.lastChanges[source] = added.sequence
			}
		}
		v.lastMove.next, next.lastMove = added, added
	}
	return &next
}

// adoptSection gives v, which is not yet shared, the catalogs and the new stores of s. It returns the changes of s, or
// nil if there are none.
func (v *View) adoptSection(s *section) *move {
	v.digests = v.digests.copyWith(s.digests)
	if len(s.sources) == 0 {
		return nil
	}
	m := &move{columnCount: max(v.lastMove.columnCount, s.columnCount), changes: make([][]change, len(v.sources))}
	for _, stores := range s.classes {
		if len(stores) > 0 && int(stores[len(stores)-1]) >= len(v.members.storeClasses) {
			v.members = v.members.addStores(s.catalog)
		}
		m.classCohorts = append(m.classCohorts, v.members.findCohorts(stores, &v.dividedCohorts))
	}
	for _, source := range s.sources {
		if known := v.findSource(source.id); known != nil {
			m.changes[known.index] = source.changes
		}
	}
	return m
}

func (v *View) applyMoves(source *sourceShape) {
	if byteCount := v.followed[source.index].applyMoves(source, v.members.cohorts, v.lastMove); byteCount != 0 {
		v.changedBytes.Add(int64(byteCount))
	}
}

// applyAllMoves applies the view's moves to every source, which releases them.
func (v *View) applyAllMoves() {
	for index := range v.sources {
		v.applyMoves(&v.sources[index])
	}
}
