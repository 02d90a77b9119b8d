package rollup

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Index holds the rollups of one snapshot. It is safe for concurrent use, and its sums never change.
type Index struct {
	// forest has the offset 0, and comparisons have the others.
	*forest
	comparisons []*forest
}

// forest holds the trees of one snapshot whose subsets have one offset. It is immutable.
type forest struct {
	*schemaTables
	schema *Schema
	// Snapshot is the state that the sums describe. They leave out its damaged stores, as cells does.
	Snapshot, cells *storage.ShardSnapshot
	offset          cell.Day
	trees           []tree
	firstSalesDays  []cell.Day
	// predictions is shared with the forest's other versions.
	predictions *atomic.Pointer[predictions]
}

// schemaTables holds what is derived from a Schema alone.
type schemaTables struct {
	// setMasks has, by store index, a bit for each set that contains the store. classMasks lists its distinct values, and
	// storeClasses gives each store's position in that list.
	setMasks, classMasks, storeClasses []uint16
	allColumns                         *ColumnList
}

func newSchemaTables(schema *Schema) *schemaTables {
	t := &schemaTables{setMasks: make([]uint16, len(schema.Stores))}
	for set, members := range schema.Sets {
		for _, store := range members {
			t.setMasks[store] |= 1 << set
		}
	}
	t.classMasks = slices.Compact(slices.Sorted(slices.Values(t.setMasks)))
	for _, mask := range t.setMasks {
		t.storeClasses = append(t.storeClasses, uint16(slices.Index(t.classMasks, mask)))
	}
	columns := make([]Column, schema.Columns.GetCount())
	for index := range columns {
		columns[index] = Column(index)
	}
	t.allColumns = schema.Columns.NewList(columns)
	return t
}

// hasSameSums reports whether the rollups of one schema are valid for the other.
func (s *Schema) hasSameSums(other *Schema) bool {
	hasSameCalendar := func(a, b *chain.Store) bool { return reflect.DeepEqual(a.Calendar, b.Calendar) }
	return s == other || reflect.DeepEqual(s.Columns, other.Columns) && reflect.DeepEqual(s.Sets, other.Sets) &&
		slices.EqualFunc(s.Stores, other.Stores, hasSameCalendar)
}

// hasSameDays reports whether two schemas with the same sums give equal summaries of a store equal states.
func (s *Schema) hasSameDays(other *Schema, storeIndex int) bool {
	listInputs := func(schema *Schema, store *chain.Store) []any {
		return []any{schema.LateWindow, store.Opened, store.Closed, store.Closures, store.WeeklyClosures}
	}
	return s == other ||
		reflect.DeepEqual(listInputs(s, s.Stores[storeIndex]), listInputs(other, other.Stores[storeIndex]))
}

// deriveForest returns the forest of snapshot. It keeps the sums of old, which may be nil, as far as it can. After a
// failure, old must not be used for this again, since its logs may have grown.
func deriveForest(old *forest, schema *Schema, snapshot *storage.ShardSnapshot, offset cell.Day) (*forest, error) {
	if old != nil && old.Snapshot == snapshot && old.schema == schema {
		return old, nil
	}
	p := newPairer(&forest{schema: schema, Snapshot: snapshot, cells: snapshot.HideDamagedStores(), offset: offset})
	if old != nil && old.schema.hasSameSums(schema) {
		if changes, isKnown := p.cells.ListChanges(old.cells); isKnown {
			p.schemaTables, p.predictions = old.schemaTables, old.predictions
			p.advanceTrees(old, changes)
			return p.forest, p.err
		}
	}
	p.schemaTables, p.predictions = newSchemaTables(schema), new(atomic.Pointer[predictions])
	p.predictions.Store(new(predictions))
	p.firstSalesDays = p.findFirstSalesDays()
	for _, subset := range listSubsets(offset) {
		p.trees = append(p.trees, p.buildTree(subset))
	}
	return p.forest, p.err
}

func findForest(forests []*forest, offset cell.Day) int {
	return slices.IndexFunc(forests, func(f *forest) bool { return f.offset == offset })
}

func (x *Index) findRoot(subset Subset) *node {
	trees := x.trees
	if subset.Offset != 0 {
		trees = x.comparisons[findForest(x.comparisons, subset.Offset)].trees
	}
	return trees[slices.IndexFunc(trees, func(t tree) bool { return t.Subset == subset })].root
}

// hasNewerProducts reports whether a store, or storage.AllStores, may have products that the schema lacks.
func (x *Index) hasNewerProducts(storeIndex int) bool {
	return storeIndex == storage.AllStores || x.cells.GetSummary(storeIndex).GetChainRevision() > x.schema.Revision
}

// WithOffsets returns x if it has the subsets of each of offsets, and otherwise a copy with them that no Shard keeps.
func (x *Index) WithOffsets(offsets []cell.Day) (*Index, error) {
	for _, offset := range offsets {
		if findForest(x.comparisons, offset) >= 0 {
			continue
		}
		f, err := deriveForest(nil, x.schema, x.Snapshot, offset)
		if err != nil {
			return nil, err
		}
		x = &Index{x.forest, append(slices.Clip(x.comparisons), f)}
	}
	return x, nil
}

// maxForests bounds the offsets whose sums a Shard keeps.
const maxForests = 16

// Shard holds the latest rollups of one shard. It is safe for concurrent use, and its zero value is ready.
type Shard struct {
	mutex sync.Mutex
	// forests is ordered by last use, latest first. Each advances only when it is used.
	forests []*forest
	// useTimes holds, by offset, the time of the last GetIndex that asked for it.
	useTimes map[cell.Day]time.Time
}

// SnapshotSource returns the current snapshot of a shard.
type SnapshotSource func() (*storage.ShardSnapshot, error)

// GetIndex returns the Index of the current snapshot, with the subsets of each of the distinct offsets. It calls
// getSnapshot under a lock, so that the rollups only move forward.
func (s *Shard) GetIndex(schema *Schema, getSnapshot SnapshotSource, offsets []cell.Day) (*Index, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.useTimes == nil {
		s.useTimes = map[cell.Day]time.Time{}
	}
	for _, offset := range offsets {
		s.useTimes[offset] = time.Now()
	}
	return s.advanceIndex(schema, getSnapshot, offsets)
}

func (s *Shard) advanceIndex(schema *Schema, getSnapshot SnapshotSource, offsets []cell.Day) (*Index, error) {
	snapshot, err := getSnapshot()
	if err != nil {
		return nil, err
	}
	forests := make([]*forest, 0, len(offsets)+1)
	for _, offset := range append([]cell.Day{0}, offsets...) {
		var old *forest
		if position := findForest(s.forests, offset); position >= 0 {
			old = s.forests[position]
			s.forests = slices.Delete(s.forests, position, position+1)
		}
		f, err := deriveForest(old, schema, snapshot, offset)
		if err != nil {
			return nil, err
		}
		s.forests = slices.Insert(s.forests[:min(len(s.forests), maxForests-1)], 0, f)
		forests = append(forests, f)
	}
	return &Index{forests[0], forests[1:]}, nil
}

// recentUseWindow is how long after a read of a comparison DecodeChanges works for it.
const recentUseWindow = 2 * time.Second

// DecodeChanges decodes the latest changes of days, for the comparisons that are being read, so that the next query
// does not have to decode all that a storm has brought since the last one.
func (s *Shard) DecodeChanges(schema *Schema, getSnapshot SnapshotSource, days cell.DayRange) error {
	s.mutex.Lock()
	isIdle := func(offset cell.Day) bool { return time.Since(s.useTimes[offset]) > recentUseWindow }
	offsets := slices.DeleteFunc(slices.Collect(maps.Keys(s.useTimes)), isIdle)
	if len(offsets) == 0 {
		s.mutex.Unlock()
		return nil
	}
	x, err := s.advanceIndex(schema, getSnapshot, offsets)
	s.mutex.Unlock()
	if err != nil {
		return err
	}
	r := NewReader(x, nil)
	defer r.Close()
	for _, f := range append(x.comparisons, x.forest) {
		for _, t := range f.trees {
			for day := max(0, days.First); day <= days.Last; day++ {
				err = cmp.Or(err, r.decodeLeaf(t.root.findLeaf(day)))
			}
		}
	}
	return err
}

// maxTotalsLogSize is the size of the changes from which a totalsPart is slow, since a read adds every entry of each.
const maxTotalsLogSize = 12 * maxLogSize

// decodeLeaf also merges the leaf's totalsPart once its log is long.
func (r *Reader) decodeLeaf(leaf *node) error {
	if leaf == nil {
		return nil
	}
	totals := cmp.Or(leaf.parts.parts[totalsPart].Load(), &part{log: leaf.log})
	if leaf.log.position-totals.log.position > maxTotalsLogSize {
		return r.mergeChanges(leaf, totals)
	}
	for c := range totals.log.iterateChanges(leaf.log) {
		for index := 0; index < len(dayProjections) && c.lazy != nil; index++ {
			if _, err := r.getEntries(c, dayProjections[index]); err != nil {
				return err
			}
		}
	}
	return nil
}
