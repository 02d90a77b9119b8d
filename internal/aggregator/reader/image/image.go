package image

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/cut"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// Options configures an Image.
type Options struct {
	// GetTime, which is the clock of retention, GetChainTime and ListPresets decide which days have hours. No sum depends
	// on them.
	GetTime, GetChainTime func() time.Time
	ListPresets           func(catalog *chain.Catalog, today cell.Day) sums.Presets
	// OnFailure is told why the loads of a shard keep failing. They are repeated.
	OnFailure func(error)
}

// Image is the reader.Part of the store image.
type Image struct {
	options Options
	// mutex orders the changes of view.
	mutex sync.Mutex
	view  atomic.Pointer[View]
	// hasSections and hasDroppedShard each wake one loop of Maintain.
	hasSections, hasDroppedShard chan struct{}
}

// View is the image at one cut of each shard. It is immutable.
type View struct {
	getTime func() time.Time
	shards  []shardEntry
}

type shardEntry struct {
	// version is nil before the shard's first frame, and sums until the shard is loaded.
	version *version
	id      cut.ID
	sums    *shardSums
	chain   *versionChain
	// hasBeenLoaded stays set when the shard is dropped. Every node drops it at the same frame, so none is slower.
	hasBeenLoaded bool
}

// versionChain identifies versions that follow each other by sections. It is not empty, so that pointers differ.
type versionChain struct{ _ byte }

// New returns an image without shards.
func New(options Options) *Image {
	m := &Image{options: options, hasSections: make(chan struct{}, 1), hasDroppedShard: make(chan struct{}, 1)}
	m.view.Store(&View{getTime: options.GetTime})
	return m
}

func sendSignal(signal chan struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// editShard publishes a view in which edit has changed the entry of shard.
func (m *Image) editShard(shard chain.ShardCode, edit func(*shardEntry)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	view := *m.view.Load()
	view.shards = slices.Concat(view.shards, make([]shardEntry, max(0, int(shard)+1-len(view.shards))))
	edit(&view.shards[shard])
	m.view.Store(&view)
}

// dropSums starts a new chain of versions at id.
func (m *Image) dropSums(e *shardEntry, id cut.ID) {
	e.version, e.id, e.sums, e.chain = &version{}, id, nil, &versionChain{}
	sendSignal(m.hasDroppedShard)
}

// ApplyChanges implements reader.Part. It only links the section, which Maintain or the first read applies.
func (m *Image) ApplyChanges(shard chain.ShardCode, base, next cut.ID, staged any) {
	m.editShard(shard, func(e *shardEntry) {
		s, hasSection := staged.(*section)
		if !hasSection || e.version == nil || e.id != base {
			m.dropSums(e, next)
			return
		}
		v := &version{section: s}
		e.version.next.Store(v)
		e.version, e.id = v, next
	})
	sendSignal(m.hasSections)
}

// Pin implements reader.Part. It returns a *View.
func (m *Image) Pin() any { return m.view.Load() }

// Unpin implements reader.Part. The collector frees what only a view needs.
func (*Image) Unpin(any) {}

// IsLoaded implements reader.Part.
func (m *Image) IsLoaded() bool {
	return !slices.ContainsFunc(m.view.Load().shards, func(e shardEntry) bool {
		return e.version != nil && !e.hasBeenLoaded
	})
}

// OpenShard returns a shard, unless the view lacks its sums at the cut id, or they do not fit schema.
func (v *View) OpenShard(shard chain.ShardCode, id cut.ID, schema *sums.Schema) (_ Shard, isOpen bool) {
	if int(shard) >= len(v.shards) || v.shards[shard].sums == nil || v.shards[shard].id != id {
		return Shard{}, false
	}
	return v.shards[shard].open(schema)
}

func (e *shardEntry) open(schema *sums.Schema) (_ Shard, isOpen bool) {
	e.sums.applyThrough(e.version)
	pairing := e.version.getPairing(schema)
	e.sums.mutex.RLock()
	defer e.sums.mutex.RUnlock()
	return Shard{pairing, e.sums.dayRange, e.sums.firstHourlyDay, e.sums, e.version}, e.sums.fitsSchema(schema)
}

// clockMargin exceeds the difference between two nodes' clocks.
const clockMargin = 2 * time.Hour

// findFirstRetainedDay returns the first day whose hours no replica has expired by the retention of catalog at now.
func findFirstRetainedDay(catalog *chain.Catalog, now time.Time) cell.Day {
	if catalog.HourlyRetentionDays == 0 {
		return catalog.FirstRetainedDay
	}
	return max(catalog.FirstRetainedDay, cell.GetDay(now.UTC())-1-cell.Day(catalog.HourlyRetentionDays))
}

// FindFirstRetainedDay returns the first day whose hours catalog lets no replica expire yet.
func (v *View) FindFirstRetainedDay(catalog *chain.Catalog) cell.Day {
	return findFirstRetainedDay(catalog, v.getTime().Add(clockMargin))
}
