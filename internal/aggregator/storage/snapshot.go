package storage

import (
	"errors"
	"fmt"
	"runtime"
	"slices"

	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/vfs"
	"github.com/storesum/storesum/internal/wire"
)

var (
	// ErrDamaged means that stored data failed its checksum and is not repaired yet. Sums that were being added to
	// are invalid.
	ErrDamaged = errors.New("stored data is damaged")
	// ErrExpired means that retention has summed a requested day's hourly cells.
	ErrExpired = errors.New("hourly detail has expired")
)

// visibility says whether the data that a snapshot's days hold for a store may be shown.
type visibility uint8

const (
	visible visibility = iota
	// unpublished data was read by Open. Scans leave it out.
	unpublished
	// damaged data lost a day while the DB was open, and has not regained storeState.publishedHead. Scans that include
	// the store fail, because a query that began before the loss may expect the store's earlier version.
	damaged
)

// ShardSnapshot is an immutable view of one shard's published states. It needs no release.
// Its methods take a store's permanent index in GetStoreCodes, and inclusive ranges of days.
// Sums book a cell with Span > 0 on its last day, outside CellCount. Their Shoppers measure is unspecified.
type ShardSnapshot struct {
	shard        *shard
	storeCodes   []chain.StoreCode
	versions     []uint64
	summaries    []*wire.Summary
	visibilities []visibility
	hiddenCount  int         // The number of stores that are not visible.
	days         []*shardDay // Ascending.
	maxSpan      cell.Day    // An upper bound on the Span of all cells.
	magnitude    float64
	expiryCount  int
}

// GetStoreCodes returns the shard's stores in the catalog, ascending. The caller must not modify the result.
func (s *ShardSnapshot) GetStoreCodes() []chain.StoreCode { return s.storeCodes }

// GetVersions returns each store's version, by store index; 0 if it shows nothing. The caller must not modify the
// result.
func (s *ShardSnapshot) GetVersions() []uint64 { return s.versions }

// GetSummary returns a store's summary, or nil if it shows nothing.
func (s *ShardSnapshot) GetSummary(storeIndex int) *wire.Summary { return s.summaries[storeIndex] }

// IsHidden reports whether the snapshot holds cells of a store that it must not show.
func (s *ShardSnapshot) IsHidden(storeIndex int) bool { return s.visibilities[storeIndex] != visible }

// IsDamaged reports whether a store lost data and awaits repair. Its version is then unknown, not 0, and scans that
// include it return ErrDamaged.
func (s *ShardSnapshot) IsDamaged(storeIndex int) bool { return s.visibilities[storeIndex] == damaged }

// GetMagnitude returns a bound on the absolute value of any sum of one measure over the shard's cells.
func (s *ShardSnapshot) GetMagnitude() float64 { return s.magnitude }

// GetDayRange returns bounds on the days that have cells. If there are none, last < first.
func (s *ShardSnapshot) GetDayRange() (first, last cell.Day) {
	if len(s.days) == 0 {
		return 0, -1
	}
	return s.days[0].day, s.days[len(s.days)-1].day + s.maxSpan
}

// FindExpiredDay returns the last day in the range on which some store's hourly detail has expired.
func (s *ShardSnapshot) FindExpiredDay(first, last cell.Day) (cell.Day, bool) {
	for _, d := range slices.Backward(s.listDays(first, last)) {
		if d.isExpired {
			return d.day, true
		}
	}
	return 0, false
}

// GetExpiryCount returns a number that rises whenever hours expire without a new summary.
func (s *ShardSnapshot) GetExpiryCount() int { return s.expiryCount }

// IsExpired reports whether retention has summed one store's hourly cells of day.
func (s *ShardSnapshot) IsExpired(storeIndex int, day cell.Day) (bool, error) {
	var parts []blockReference
	err := s.readDays(day, day, func(d *shardDay) (err error) {
		parts, err = d.appendPartsFor(nil, storeIndex, entryAccess, nil)
		return err
	})
	return describeParts(parts).isExpired, err
}

func (s *ShardSnapshot) listDays(first, last cell.Day) []*shardDay {
	start, _ := slices.BinarySearchFunc(s.days, first, compareDay)
	count, found := slices.BinarySearchFunc(s.days[start:], last, compareDay)
	if found {
		count++
	}
	return s.days[start : start+count]
}

func (s *ShardSnapshot) findDay(day cell.Day) *shardDay {
	if index, found := slices.BinarySearchFunc(s.days, day, compareDay); found {
		return s.days[index]
	}
	return nil
}

// readDay calls read, which may use the mapped files of d. Any failure but errTransientRead is damage, and is
// reported for repair.
func (s *ShardSnapshot) readDay(d *shardDay, read func() error) error {
	err := vfs.CatchFault(read)
	runtime.KeepAlive(d) // Its files are not deleted before this.
	if err == nil || errors.Is(err, errTransientRead) {
		return err
	}
	err = fmt.Errorf("%w: shard %d, day %s: %w", ErrDamaged, s.shard.code, d.day, err)
	s.shard.db.reportDamage(damagedDay{s.shard, d.day, d.generation}, err)
	return err
}

// snapshotEditor builds the successor of a shard's snapshot. The caller holds DB.mutex until commit.
type snapshotEditor struct {
	*ShardSnapshot
	previous *ShardSnapshot
}

func (s *shard) editSnapshot() snapshotEditor {
	previous := s.snapshot.Load()
	next := *previous
	next.versions = slices.Clone(next.versions)
	next.summaries = slices.Clone(next.summaries)
	next.visibilities = slices.Clone(next.visibilities)
	next.days = slices.Clone(next.days)
	return snapshotEditor{&next, previous}
}

func (e snapshotEditor) commitSnapshot() {
	e.magnitude = 0
	for index := range e.shard.stores {
		e.magnitude += float64(slices.Max(e.shard.stores[index].magnitudes[:]))
	}
	e.shard.snapshot.Store(e.ShardSnapshot)
}

// editDay returns a day that no snapshot holds yet, and creates it if necessary.
func (e snapshotEditor) editDay(day cell.Day) *shardDay {
	index, found := slices.BinarySearchFunc(e.days, day, compareDay)
	if !found {
		e.shard.lastGeneration++
		created := &shardDay{day: day, generation: e.shard.lastGeneration, flush: new(flushRecord)}
		e.days = slices.Insert(e.days, index, created)
	} else if e.days[index] == e.previous.findDay(day) {
		successor := *e.days[index]
		e.days[index] = &successor
	}
	return e.days[index]
}

func (e snapshotEditor) addLayer(storeIndex int, l *layer) {
	d := e.editDay(l.day)
	d.addLayer(storeIndex, l)
	if len(l.spanRows) > 0 {
		d.addSpanRows(storeIndex, l.spanRows)
		e.extendMaxSpan(d)
	}
}

// setStore sets what the snapshot shows for a store. summary is nil unless the store is visible.
func (e snapshotEditor) setStore(storeIndex int, summary *wire.Summary, state visibility) {
	if e.visibilities[storeIndex] != visible {
		e.hiddenCount--
	}
	if state != visible {
		e.hiddenCount++
	}
	e.summaries[storeIndex], e.versions[storeIndex], e.visibilities[storeIndex] = summary, summary.GetVersion(), state
}
