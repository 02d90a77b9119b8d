package sums

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sourcegraph/conc/panics"

	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// ErrRebuilding means that a read met damaged sums. They are being rebuilt, so a later snapshot can answer.
var ErrRebuilding = errors.New("damaged sums are being rebuilt")

const (
	// maxOverlayChangeBytes bounds the changes of one period that Advance adds to its overlay, and so the time for which
	// it holds up a cut. Larger changes get a new base.
	maxOverlayChangeBytes = 8 << 20
	// maxRecoveryChangeBytes replaces it on a node that is copying its stores, and whose peers answer meanwhile.
	maxRecoveryChangeBytes = 64 << 10
)

// Snapshot holds the sums of one snapshot of storage. It is immutable.
type Snapshot struct {
	Cells  *storage.ShardSnapshot
	Schema *Schema
	// AdvanceTime is when the sums moved to Cells.
	AdvanceTime time.Time
	shard       *Shard
	// log lists the changes that led to Cells.
	log *changeLog
	// periods has each period with cells, ascending.
	periods []*period
	// overlayBytes is the sum of that of periods.
	overlayBytes int
	states       timeline
	// sales is set only in the snapshot of a PairingState, which has no periods.
	sales salesDays
	// hidden has the stores whose cells are in the sums, but which Cells does not show. Reads leave them out.
	hidden Bitmap
	// prepared is nil or valid before preparedEnd, which is 0 if it is nil.
	prepared    *preparation
	preparedEnd cell.Day
	// leftOutCorrections holds, for each of prepared.sources of the kind Missing or Unpaired, the corrections before
	// preparedEnd that its running totals lack. They are about one in a hundred, so no read has to search for them.
	leftOutCorrections [][]datedCorrection
	// firstHourlyDay is 0 unless CopyWithRetention sets it, and chainTime unless CopyAtTime does.
	firstHourlyDay cell.Day
	chainTime      int64
	derived        *derivedState
}

// derivedState holds what all reads of one snapshot need. The first of them computes it.
type derivedState struct {
	// comparisons is aligned with preparation.comparisons.
	comparisons []atomic.Pointer[Comparison]
	// These are the last results of CopyAtTime and CopyWithRetention.
	atTime, withRetention atomic.Pointer[Snapshot]
}

// finishChanges must follow the last change of a new snapshot or a copy. preparedEnd is at most findPreparedEnd.
func (s *Snapshot) finishChanges(preparedEnd cell.Day) {
	s.preparedEnd, s.derived = preparedEnd, &derivedState{}
	if s.prepared != nil {
		s.derived.comparisons = make([]atomic.Pointer[Comparison], len(s.prepared.comparisons))
	}
}

func (s *Snapshot) findPeriod(day cell.Day) (index int, found bool) {
	return slices.BinarySearchFunc(s.periods, getPeriodStart(day), func(p *period, first cell.Day) int {
		return cmp.Compare(p.first, first)
	})
}

// listPeriods returns the periods that overlap days.
func (s *Snapshot) listPeriods(days cell.DayRange) []*period {
	start, _ := s.findPeriod(days.First)
	end := start
	for end < len(s.periods) && s.periods[end].first <= days.Last {
		end++
	}
	return s.periods[start:end]
}

// MayHaveUnknownProducts reports whether cells may have arrived before their product's catalog. They count as
// AnyCategory, so the sums then differ under that catalog.
func (s *Snapshot) MayHaveUnknownProducts() bool {
	return slices.ContainsFunc(s.periods, (*period).mayHaveUnknownProducts)
}

func (p *period) mayHaveUnknownProducts() bool {
	b := p.base.getIfBuilt()
	return b == nil || b.HasUnknownProducts || p.hasUnknownProducts
}

// AwaitBases returns once no read of days has to build a base. A query calls it before it takes a permit.
func (s *Snapshot) AwaitBases(ctx context.Context, days cell.DayRange) error {
	for _, p := range s.listPeriods(days) {
		if p.base.isDone.Load() {
			continue
		}
		done := make(chan *panics.Recovered, 1)
		go func() { done <- panics.Try(func() { _, _ = p.base.get() }) }() // The read reports a failure.
		select {
		case recovered := <-done:
			if recovered != nil {
				panic(recovered) // It fails the caller's request, not the process.
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Shard holds the current sums of one shard. It is safe for concurrent use.
type Shard struct {
	directory *Directory
	code      chain.ShardCode
	snapshot  atomic.Pointer[Snapshot]
	// detailDays is the argument of the last SetDetailDays.
	detailDays atomic.Pointer[[]cell.Day]
	// fileMutex keeps a file from being replaced between its writing and its mapping.
	fileMutex sync.Mutex

	// mutex orders the changes of snapshot, and guards the fields below.
	mutex sync.Mutex
	// runs holds what snapshot.states has for each store.
	runs [][]stateRun
	// changeTime is when Advance last found changed cells.
	changeTime time.Time
}

// GetSnapshot returns the sums as of the last Advance, or nil before the first.
func (s *Shard) GetSnapshot() *Snapshot { return s.snapshot.Load() }

// SnapshotSource returns the newest snapshot of a shard's storage and a schema with the same stores, or nil if there is
// none.
type SnapshotSource func() (*storage.ShardSnapshot, *Schema)

// Advance moves the sums to the result of source, which it calls under a lock so that they never move back. It builds
// no base. isRecovering says that the node is not answering queries.
func (s *Shard) Advance(source SnapshotSource, isRecovering bool) *Snapshot {
	defer s.directory.dropExcessOverlays()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	cells, schema := source()
	old := s.snapshot.Load()
	if cells == nil || old != nil && old.Cells == cells && old.Schema == schema {
		return old
	}
	next := &Snapshot{Cells: cells, Schema: schema, AdvanceTime: time.Now(), shard: s, log: &changeLog{}}
	for store := range schema.Stores {
		if cells.IsHidden(store) {
			next.hidden.Add(store)
		}
	}
	var changes map[cell.Day]storage.DayChanges
	isSuccessor := false
	if old != nil {
		changes, isSuccessor = cells.ListChanges(old.Cells)
		next.prepared = old.prepared
	}
	if isSuccessor {
		next.periods = slices.Clone(old.periods)
		next.resetOutdatedPeriods(old.Schema, changes)
		next.addChanges(changes, isRecovering)
	} else {
		next.openPeriods()
		next.log.isIncomplete = true
	}
	if len(changes) > 0 {
		s.changeTime = time.Now()
	}
	s.advanceStates(old, next)
	if old != nil {
		next.log.sequence = old.log.sequence + 1
		old.log.next.Store(next.log)
	}
	s.publish(next)
	return next
}

// publish makes next the current snapshot. The caller holds the mutex.
func (s *Shard) publish(next *Snapshot) {
	next.overlayBytes = 0
	for _, p := range next.periods {
		next.overlayBytes += p.overlayBytes
	}
	next.finishChanges(next.findPreparedEnd())
	next.advanceLeftOutCorrections(s.snapshot.Load())
	s.snapshot.Store(next)
}

// openPeriods uses each file that was built from the snapshot's cells, and leaves the other bases to be built.
func (s *Snapshot) openPeriods() {
	for day := range s.Cells.IterateDays {
		if _, found := s.findPeriod(day); found {
			continue
		}
		first := getPeriodStart(day)
		if b := s.shard.openCurrentBase(s, first); b != nil {
			s.setPeriod(&period{first: first, classes: b.Classes, base: newBuiltBase(b)})
		} else {
			s.resetPeriod(first)
		}
	}
}

// setPeriod changes a snapshot that is not published yet, like the methods below.
func (s *Snapshot) setPeriod(p *period) {
	if index, found := s.findPeriod(p.first); found {
		s.periods[index] = p
	} else {
		s.periods = slices.Insert(s.periods, index, p)
	}
}

// resetPeriod gives a period no overlay, and a base that will be built from the snapshot's cells.
func (s *Snapshot) resetPeriod(first cell.Day) {
	shard, cells, schema := s.shard, s.Cells, s.Schema
	build := func() (*base, error) { return shard.buildBase(cells, schema, first) }
	s.setPeriod(&period{first: first, classes: schema.Classes, base: &lazyBase{build: build}})
}

// resetOutdatedPeriods resets the periods that the edit of a catalog invalidates, and deletes their changes. No usual
// edit does: it takes cells that arrived before their product's catalog, or another start of past days.
func (s *Snapshot) resetOutdatedPeriods(old *Schema, changes map[cell.Day]storage.DayChanges) {
	if old == s.Schema {
		return
	}
	s.log.isIncomplete = !s.Schema.Columns.keepsNumbers(old.Columns)
	hasNewProducts := len(s.Schema.Columns.Products) > len(old.Columns.Products)
	for _, p := range s.periods {
		isOutdated := !s.Schema.Columns.canRead(old.Columns) || hasNewProducts && p.mayHaveUnknownProducts()
		for day := p.first; day < p.first+PeriodDays && !isOutdated; day++ {
			if _, isChanged := changes[day]; !isChanged && !s.Cells.HasDay(day) { // Only cells depend on a day's start.
				continue
			}
			for store, calendar := range old.Calendars[:min(len(old.Calendars), len(s.Schema.Calendars))] {
				isOutdated = isOutdated || calendar.GetStartHour(day) != s.Schema.Calendars[store].GetStartHour(day)
			}
		}
		if isOutdated {
			s.resetPeriod(p.first)
			s.log.isIncomplete = true
			for day := range cell.Day(PeriodDays) {
				delete(changes, p.first+day)
			}
		}
	}
}

func (s *Snapshot) addChanges(changes map[cell.Day]storage.DayChanges, isRecovering bool) {
	var firstDays []cell.Day
	for day := range changes {
		if first := getPeriodStart(day); !slices.Contains(firstDays, first) {
			firstDays = append(firstDays, first)
		}
	}
	for _, first := range firstDays {
		var p period
		if index, found := s.findPeriod(first); found {
			p = *s.periods[index]
		} else {
			empty := &base{baseHeader: baseHeader{Columns: s.Schema.Columns, Classes: s.Schema.Classes}}
			p = period{first: first, classes: s.Schema.Classes, base: newBuiltBase(empty)}
		}
		maxBytes := maxOverlayChangeBytes
		if isRecovering {
			maxBytes = maxRecoveryChangeBytes
		}
		// Resetting a base that nothing has begun to build is free, and releases the older snapshot that it holds.
		if isRecovering && !p.base.isStarted.Load() || !s.addPeriodChanges(&p, changes, maxBytes, s.log) {
			s.resetPeriod(first)
			s.log.isIncomplete = true
		} else {
			s.setPeriod(&p)
		}
	}
}

var editorPool = sync.Pool{New: func() any { return new(overlayEditor) }}

// addPeriodChanges adds those of changes that are in p, or returns false if only a new base can include them.
func (s *Snapshot) addPeriodChanges(
	p *period, changes map[cell.Day]storage.DayChanges, maxBytes int, log *changeLog,
) bool {
	var days [PeriodDays]storage.DayChanges
	for index := range days {
		days[index] = changes[p.first+cell.Day(index)]
		for _, change := range days[index].Stores {
			maxBytes -= len(change.Block.Bytes())
		}
		if days[index].IsUnknown || maxBytes < 0 {
			return false
		}
	}
	editor := editorPool.Get().(*overlayEditor)
	editor.cells, editor.schema, editor.log = s.Cells, s.Schema, log
	for index, day := range days {
		if len(day.Stores) > 0 && editor.addChanges(p, p.first+cell.Day(index), day.Stores) != nil {
			return false // The build meets damage in storage again, and reports it.
		}
	}
	editor.cells, editor.log = nil, nil
	editorPool.Put(editor)
	return true
}

// editPeriod publishes a snapshot with the same cells, in which edit has replaced the period that has base. It does
// nothing if no period has base any more.
func (s *Shard) editPeriod(old *period, edit func(*Snapshot)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := *s.snapshot.Load()
	if index, found := next.findPeriod(old.first); found && next.periods[index].base == old.base {
		next.periods = slices.Clone(next.periods)
		edit(&next)
		s.publish(&next)
	}
}
