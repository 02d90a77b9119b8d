package sums

import (
	"sync"
	"time"

	"github.com/storesum/storesum/internal/cell"
)

// An overlay's weight is about the nanoseconds that it adds to a read of its whole period.
const (
	correctionWeight = 1
	liveRowWeight    = 1
	liveStoreWeight  = 15
	// A period gets a new base at this weight for each store, which is two or three hours of late returns.
	maxWeightPerStore = 24
	minMaxWeight      = 1024
	// That waits until the shard has had no change for idleDuration, or until the weight is urgentFactor times as large.
	idleDuration = 3 * time.Second
	urgentFactor = 4
	// A quiet shard's period also gets one once its overlay is larger than its base and than minRebuiltOverlayBytes. A
	// build takes time in proportion to its base, so the changes have paid for it.
	minRebuiltOverlayBytes = 256 << 10
)

// SetDetailDays names the days that unfinished days are usually compared with. Their bases get every store's sums by
// slot, so that cutting a store's earlier day at its last released hour reads no cells. Other days give the same sums
// from storage, at about 25 µs for each store that is ahead of or behind its class.
func (s *Shard) SetDetailDays(days []cell.Day) { s.detailDays.Store(&days) }

// details says which of its optional sums a base has.
type details struct {
	days          daySet
	hasClassHours bool
}

// classHourDays is the longest range that the dashboard shows by hour.
const classHourDays = 31

func (s *Shard) listDetails(first cell.Day) (d details) {
	if all := s.detailDays.Load(); all != nil {
		for _, day := range *all {
			d.hasClassHours = d.hasClassHours || first <= day+PeriodDays && day < first+PeriodDays+classHourDays
			if getPeriodStart(day) == first {
				d.days |= 1 << (day - first)
			}
		}
	}
	return d
}

// Task is background work on one period. Queries are correct without it.
type Task struct {
	First cell.Day
	// IsBlocking means that a read of the period would have to do the work first.
	IsBlocking bool
	// IsDeferred means that the work is not due until the shard has been quiet for idleDuration.
	IsDeferred bool
	// OverlayBytes is the heap that the work releases.
	OverlayBytes int
	Run          func() error
}

// ListTasks returns the work that the current snapshot needs.
func (s *Shard) ListTasks(now time.Time) (tasks []Task) {
	s.mutex.Lock()
	snapshot, isQuiet := s.snapshot.Load(), now.Sub(s.changeTime) > idleDuration
	s.mutex.Unlock()
	needsHeap := s.directory.exceedsQuarters(rebuildQuarters)
	for _, p := range snapshot.periods {
		task := Task{First: p.first, OverlayBytes: p.overlayBytes, Run: func() error { return s.replaceBase(p.first) }}
		isDone := p.base.isDone.Load()
		switch b := p.base.getIfBuilt(); {
		case !isDone:
			task.IsBlocking, task.Run = true, func() error { _, err := p.base.get(); return err }
		case b == nil:
			task.IsBlocking = true
		case needsHeap && p.overlayBytes > 0:
		default:
			isNeeded, isUrgent := snapshot.needsNewBase(p, b)
			if !isNeeded {
				continue
			}
			task.IsDeferred = !isUrgent && !isQuiet
		}
		tasks = append(tasks, task)
	}
	return tasks
}

func (s *Snapshot) needsNewBase(p *period, b *base) (isNeeded, isUrgent bool) {
	weight, maxWeight := 0, max(minMaxWeight, maxWeightPerStore*len(s.Schema.Stores))
	for _, day := range &p.days {
		weight += correctionWeight * len(day.corrections)
		if day.live != nil {
			weight += liveStoreWeight * day.live.stores.Count()
			for _, log := range day.live.storeLogs {
				weight += liveRowWeight * log.rowCount
			}
		}
	}
	expected := s.shard.listDetails(p.first)
	isUnsaved := b.mapping == nil && b.StoredDays != 0
	// Detail days move on daily. The old ones go when a new one comes, or when the last has left the period.
	hasOtherDetails := (expected.days&^b.DetailDays)&b.StoredDays != 0 ||
		expected.days == 0 && b.DetailDays&b.StoredDays != 0 ||
		expected.hasClassHours != b.HasClassHours && b.StoredDays != 0
	isLarge := weight > maxWeight || p.overlayBytes > max(b.countSectionBytes(), minRebuiltOverlayBytes)
	isNeeded = isLarge || isUnsaved || hasOtherDetails || listExpiredDays(s.Cells, p.first) != b.ExpiredDays
	return isNeeded, weight > urgentFactor*maxWeight
}

// replaceBase builds a period's base while reads use the old one, and then gives it the changes since it began.
func (s *Shard) replaceBase(first cell.Day) error {
	start := s.snapshot.Load()
	index, found := start.findPeriod(first)
	if !found {
		return nil
	}
	b, err := s.buildBase(start.Cells, start.Schema, first)
	if err != nil {
		return err
	}
	runAtNormalPriority(func() {
		s.editPeriod(start.periods[index], func(next *Snapshot) {
			p := &period{first: first, classes: b.Classes, base: newBuiltBase(b)}
			changes, isSuccessor := next.Cells.ListChanges(start.Cells)
			if isSuccessor && next.Schema == start.Schema &&
				next.addPeriodChanges(p, changes, maxOverlayChangeBytes, &changeLog{}) {
				next.setPeriod(p)
			}
		})
	})
	return nil
}

// runAtNormalPriority runs work that takes Shard.mutex on a new goroutine, which has the normal thread priority, so
// that Advance does not wait for a thread that is not running.
func runAtNormalPriority(work func()) {
	var group sync.WaitGroup
	group.Go(work)
	group.Wait()
}
