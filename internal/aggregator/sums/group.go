package sums

import (
	"errors"
	"iter"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/storesum/storesum/internal/cell"
)

// Cohort is a set of stores whose sums a Group holds.
type Cohort struct {
	// Stores is aligned with the group's shards.
	Stores []Bitmap
	// HasSeries adds the sums by day and by hour to the totals. HasProducts adds the columns of products to both.
	HasSeries, HasProducts bool
}

// Group holds the sums of the presets' sources over several shards, for each cohort. It is safe for concurrent use.
//
// Invariant: for each offset, the encoded sums plus those of all moves equal the result of Reader.Add over that
// offset's positions. A View moves the positions to its own snapshots, so no result depends on where they were.
//
// A group outlives new products, which have sums only in its moves, and new stores, which none of its cohorts has.
// It also outlives a product's move to another department.
type Group struct {
	columns *Columns
	cohorts []groupCohort
	// firstWords holds the index of each shard's first word in groupCohort.members, and then their length.
	firstWords []int
	// shardStores holds the stores that each shard had at the build.
	shardStores []Bitmap
	// memberships lists the distinct sets of cohorts that a store is in. storeMemberships has an index into it, by shard
	// and store.
	memberships      []Bitmap
	storeMemberships [][]int32
	// offsets starts with the offset 0, which has only the kind Everything. That serves both sides of all comparisons.
	offsets []*offsetSums
	// isOutdated is set once a move has failed. The group is then of no further use.
	isOutdated atomic.Bool
	// hasMovedProducts is set before the first move to a schema in which a product has another department. The
	// departments' columns of the moves then have no one meaning, so a read sums the columns of their products.
	hasMovedProducts atomic.Bool
}

type groupCohort struct {
	Cohort
	// members is the concatenation of Stores.
	members     Bitmap
	memberCount int
}

// position is the state of one shard that an offsetSums includes. comparison is nil for the offset 0.
type position struct {
	*Snapshot
	comparison *Comparison
}

// offsetSums holds the sources of one offset.
type offsetSums struct {
	offset  cell.Day
	sources []*sourceSums
	// mutex orders the moves, and guards the fields below. No read takes it.
	mutex     sync.Mutex
	positions []position
	lastMove  *move
	// appliedSequence is that of the last move that Group.ApplyMoves has found.
	appliedSequence uint64
}

// sourceChanges is indexed by sourceSums.index.
type sourceChanges [2*CountedPairs - 1][]sourceChange

func (c *sourceChanges) add(s *sourceSums, change sourceChange) {
	c[s.index] = append(c[s.index], change)
}

// move lists the changes of one step of an offsetSums.
type move struct {
	sequence uint64
	// columnCount is above each column of this move and of the earlier ones.
	columnCount int
	changes     sourceChanges
	next        *move
}

// sourceSums holds the sums of one kind and side.
type sourceSums struct {
	index     int // In offsetSums.sources.
	kind      Kind
	isEarlier bool
	// bounds ascends from days.First to days.Last+1, and so divides days into segments. The last has one day.
	days   cell.DayRange
	bounds []cell.Day
	// hourlyDays ascends.
	hourlyDays []cell.Day
	cohorts    []cohortSums
}

// cohortSums holds the sums of a source and a cohort. An array without data is zero.
type cohortSums struct {
	// columns has those of the encoded arrays. hasProducts means that changed has every column of a later schema too.
	columns     *ColumnList
	hasProducts bool
	// totals has the row of the days from each bound on. series has each pageLanes days by column, and hours each of
	// hourlyDays. They are immutable.
	totals, series, hours []pageArray
	changed               [grainCount]changedSums
}

// IsOutdated reports whether the group must be rebuilt, because a shard has changed in a way that it cannot follow.
func (g *Group) IsOutdated() bool { return g.isOutdated.Load() }

// CanReadDepartments reports whether every cohort serves the departments of columns. After a product's move, that
// takes the columns of its products.
func (g *Group) CanReadDepartments(columns *Columns) bool {
	lacksProducts := func(c groupCohort) bool { return !c.HasProducts }
	return !g.hasMovedProducts.Load() && columns.extends(g.columns) || !slices.ContainsFunc(g.cohorts, lacksProducts)
}

// View holds the sums of a Group in one snapshot of some of its shards. It is safe for concurrent use, and stays valid
// while other views move the group.
type View struct {
	group     *Group
	snapshots []*Snapshot
	offsets   []offsetView
	// hasMovedProducts is that of the group after the view's moves. One read must not see it change.
	hasMovedProducts bool
}

type offsetView struct {
	*offsetSums
	// move is the last one that the view includes. reversals leads from there to those of its snapshots that are older.
	move      *move
	reversals sourceChanges
}

// NewView moves the sums of the offset 0, and of those of offsets that the group has, to snapshots. That is aligned
// with its shards, and has nil for those that will not be read. The result is nil if the group is outdated.
func (g *Group) NewView(snapshots []*Snapshot, offsets []cell.Day) *View {
	v := &View{group: g, snapshots: snapshots}
	for _, sums := range g.offsets {
		if g.IsOutdated() {
			return nil
		}
		if sums.offset != 0 && !slices.Contains(offsets, sums.offset) {
			continue
		}
		view, err := sums.moveTo(g, snapshots)
		if err != nil { // If the cause is damage, the read of the shard itself reports it.
			g.isOutdated.CompareAndSwap(false, !errors.Is(err, errSnapshotTooOld))
			return nil
		}
		v.offsets = append(v.offsets, view)
	}
	v.hasMovedProducts = g.hasMovedProducts.Load()
	return v
}

// findSource returns nil if the view lacks that source. Otherwise it converts source.Days to the days of the result.
func (v *View) findSource(source *Source, offset cell.Day) (*offsetView, *sourceSums) {
	if source.Kind == Everything {
		if source.IsEarlier {
			source.Days = source.Days.Shift(-offset)
		}
		return &v.offsets[0], v.offsets[0].sources[0]
	}
	for index := range v.offsets {
		for _, s := range v.offsets[index].sources {
			if v.offsets[index].offset == offset && s.kind == source.Kind && s.isEarlier == source.IsEarlier {
				return &v.offsets[index], s
			}
		}
	}
	return nil, nil
}

// CohortSet is some disjoint cohorts of a View. The zero value is empty.
type CohortSet struct {
	view    *View
	cohorts Bitmap
}

// IsEmpty reports whether the set has no cohort.
func (s CohortSet) IsEmpty() bool { return s.view == nil }

// FindNewStores returns those of a part's stores that its shard has gained since the group's build. The result is nil
// if there are none, or the set is empty.
func (s CohortSet) FindNewStores(snapshot *Snapshot, stores Bitmap) Bitmap {
	if s.IsEmpty() {
		return nil
	}
	known := s.view.group.shardStores[slices.Index(s.view.snapshots, snapshot)]
	if known.containsAll(stores) {
		return nil
	}
	return make(Bitmap, len(stores)).setDifference(stores, known)
}

var wordBufferPool = sync.Pool{New: func() any { return new(Bitmap) }}

// FindCohorts returns the cohorts whose union is the stores of parts, apart from those of FindNewStores, or else the
// empty set. The parts are disjoint, and have snapshots of v, which may be nil.
func (v *View) FindCohorts(parts iter.Seq2[*Snapshot, Bitmap]) CohortSet {
	if v == nil {
		return CohortSet{}
	}
	g, result, count := v.group, CohortSet{view: v}, 0
	buffer := wordBufferPool.Get().(*Bitmap)
	defer wordBufferPool.Put(buffer)
	*buffer = append((*buffer)[:0], make(Bitmap, g.firstWords[len(v.snapshots)])...)
	remaining := *buffer
	for snapshot, stores := range parts {
		shard := slices.Index(v.snapshots, snapshot)
		for word, members := range g.shardStores[shard] {
			members &= stores.getWord(word)
			remaining[g.firstWords[shard]+word] |= members
			count += bits.OnesCount64(members)
		}
	}
	for _, minCount := range [...]int{count, 1} {
		for index := range g.cohorts {
			c := &g.cohorts[index]
			if c.memberCount < minCount || c.memberCount > count || !remaining.containsAll(c.members) {
				continue
			}
			result.cohorts.Add(index)
			count -= c.memberCount
			if count == 0 {
				return result
			}
			remaining.setDifference(remaining, c.members)
		}
	}
	return CohortSet{}
}
