package cohort

import (
	"cmp"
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
	// isIncomplete is signalled when a read lacks a patch or a layer.
	isIncomplete chan<- struct{}
}

// packedSums holds the loaded sums of one source and cohort.
type packedSums struct {
	// totals has the row of the days from each bound on, so the last is zero. series has each sums.PackedLanes days by
	// column, and hours each hourly day.
	totals, series, hours []sums.Packed
}

// getTables returns the series or the hours.
func (p *packedSums) getTables(g grain) []sums.Packed {
	if g == hourGrain {
		return p.hours
	}
	return p.series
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
	// cuts and stamps are indexed by shard. A stamp is nil or absent until the view follows that shard, and its cut is
	// zero then, and once the view has missed a frame.
	cuts   []cut.ID
	stamps []*stamp
	// excluded is the union of those of stamps.
	excluded  model.StoreSet
	columnSet *columnSet
	// patches has those that the sums lack. Their shards are not served meanwhile.
	patches []*patch
	// layerEpoch rises whenever a frame invalidates the layers.
	layers     []*layer
	layerEpoch uint64
}

func newView(s *shape, packed [][]packedSums, isIncomplete chan<- struct{}) *View {
	v := &View{
		generation: &generation{shape: s, packed: packed, followed: make([]followedSums, len(s.sources))},
		members:    s.membership, lastMove: &move{columnCount: s.columns.GetCount()}, columnSet: &columnSet{},
		lastChanges: make([]uint64, len(s.sources)),
	}
	v.isIncomplete = isIncomplete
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

func (g *generation) requestCompletion() {
	select {
	case g.isIncomplete <- struct{}{}:
	default:
	}
}

// copyAfterFrame returns the successor of v, which must be the last view of its generation.
func (v *View) copyAfterFrame(f frame) *View {
	if v.getStamp(f.shard) == nil {
		v.requestCompletion()
		return v
	}
	if v.cuts[f.shard] == (cut.ID{}) || v.cuts[f.shard] == f.next {
		return v
	}
	next, s := *v, f.section
	if v.cuts[f.shard] != f.base || s == nil || !s.scope.Includes(&v.scope) {
		next.dropShard(f.shard)
		return &next
	}
	if stores := v.stamps[f.shard].stores; stores != s.baseStores &&
		(!s.catalog.hasStores(f.shard, stores) || !s.catalog.hasStores(f.shard, s.baseStores)) {
		next.addPatch(f.shard, stores, s.baseStores)
	}
	next.setShard(f.shard, f.next, s.stamp)
	next.addSection(s)
	return &next
}

func (v *View) getStamp(shard chain.ShardCode) *stamp {
	if int(shard) < len(v.stamps) {
		return v.stamps[shard]
	}
	return nil
}

// The methods from here to adoptSection change a copy of the last view, which is not yet shared.

func (v *View) dropShard(shard chain.ShardCode) {
	v.setShard(shard, cut.ID{}, *v.stamps[shard])
	v.patches = slices.DeleteFunc(slices.Clone(v.patches), func(p *patch) bool { return p.shard == shard })
}

func (v *View) setShard(shard chain.ShardCode, id cut.ID, next stamp) {
	old, addedCount := cmp.Or(v.getStamp(shard), &stamp{}), max(0, int(shard)+1-len(v.cuts))
	next.expiredEnd = max(next.expiredEnd, old.expiredEnd)
	v.cuts = slices.Concat(v.cuts, make([]cut.ID, addedCount))
	v.stamps = slices.Concat(v.stamps, make([]*stamp, addedCount))
	v.cuts[shard], v.stamps[shard] = id, &next
	if !slices.Equal(old.excluded, next.excluded) {
		v.excluded = nil
		for _, s := range v.stamps {
			for index := 0; s != nil && index < len(s.excluded); index++ {
				v.excluded.Add(s.excluded[index])
			}
		}
	}
}

func (v *View) dropLayers() { v.layers, v.layerEpoch = nil, v.layerEpoch+1 }

// addSection appends the changes of s to the generation's moves.
func (v *View) addSection(s *section) {
	if s.affectsChainTime {
		v.dropLayers()
	}
	added := v.adoptSection(s)
	if added == nil {
		return
	}
	added.sequence, v.lastChanges = v.lastMove.sequence+1, slices.Clone(v.lastChanges)
	for source, changes := range added.changes {
		if len(changes) > 0 {
			v.lastChanges[source] = added.sequence
		}
	}
	v.lastMove.next = added
	v.lastMove = added
}

// adoptSection gives v the columns and the new stores of s. It returns the changes of s, or nil if there are none.
func (v *View) adoptSection(s *section) *move {
	v.columnSet = v.columnSet.copyWith(s.columns[:])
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
