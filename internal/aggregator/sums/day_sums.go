package sums

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// The layouts of daySums.pages.
const (
	// wholeDayLayout is one row.
	wholeDayLayout = iota
	// hoursLayout has a page for each column, as in a hoursTable.
	hoursLayout
)

// maxRecentDays is the number of days, up to today, whose presets have daySums. The dashboard shows those by hour.
const maxRecentDays = 2 * cell.DaysPerWeek

// daySums holds the sums of the cells that one source had on one day, for one cohort, in some snapshot.
//
// In another snapshot the source has other cells: each release moves an hour of its store's earlier day out of Missing.
// So daySums names its cells, and a read adds the difference. It serves every snapshot, older or newer, in which those
// cells are the same apart from corrections.
type daySums struct {
	// parts names the cells. No store is in two of them, and none is empty.
	parts []slotStores
	// base and overlay are those of the cells' day.
	base    *lazyBase
	overlay overlayDay
	pages   pageArray
	// advanceTime is that of the snapshot.
	advanceTime time.Time
	// comparisonID is that of the last comparison that was found to have the same parts. All else is immutable.
	comparisonID atomic.Uint64
}

// buildRecentDays sets p.recent. It keeps those of the last preparation's sums that have no difference.
func (b *sourceBuilder) buildRecentDays(p *preparedSource) {
	today, old := b.target.comparisons[0].Days.Last, b.findPreparedSource(&p.Source)
	p.recentDays = noDays
	if p.Kind == countedPairs {
		return
	}
	p.recentDays = cell.DayRange{First: today, Last: p.Days.Last}
	layoutCount := 1
	for _, days := range b.target.presets.listRanges(p.Comparison.Offset) {
		if days.First > today-maxRecentDays {
			p.recentDays.First, layoutCount = min(p.recentDays.First, days.First), 2
		}
	}
	for cohort := range b.target.cohorts {
		p.recent = append(p.recent, make([][2]atomic.Pointer[daySums], p.recentDays.CountDays()))
		if p.Kind == Everything && cohort <= len(b.Schema.Classes) {
			continue // A base and its overlay have those sums.
		}
		for day := p.recentDays.First; day <= p.recentDays.Last; day++ {
			for layout := range layoutCount {
				var sums *daySums
				if old != nil && old.recentDays.Contains(day) {
					sums = old.getRecent(cohort, day, layout).Load()
				}
				p.getRecent(cohort, day, layout).Store(b.buildDay(p.Source, day, cohort, layout, sums))
			}
		}
	}
}

func (p *preparedSource) getRecent(cohort int, laterDay cell.Day, layout int) *atomic.Pointer[daySums] {
	return &p.recent[cohort][laterDay-p.recentDays.First][layout]
}

// buildDay returns old, which may be nil, if it has no difference. It returns nil if the cells' day has no period.
func (b *sourceBuilder) buildDay(source Source, laterDay cell.Day, cohort, layout int, old *daySums) *daySums {
	position, found := b.findPeriod(laterDay - source.getShift())
	if !found {
		return nil
	}
	p := b.periods[position]
	overlay := &p.days[laterDay-source.getShift()-p.first]
	b.startRead(nil, b.target.cohorts[cohort], nil, NoAxis)
	parts := b.listParts(&source, laterDay)
	if old != nil && old.hasSameCells(p.base, overlay) && slices.EqualFunc(old.parts, parts, isSamePart) {
		return old
	}
	sums := &daySums{base: p.base, overlay: *overlay, advanceTime: b.AdvanceTime}
	for _, part := range parts {
		sums.parts = append(sums.parts, slotStores{part.slots, slices.Clone(part.stores)})
	}
	if len(parts) == 0 {
		return sums
	}
	list, days := b.Schema.Columns.listAll(), cell.DayRange{First: laterDay, Last: laterDay}
	if layout == hoursLayout {
		b.vector.Reset(block.AllMeasures, SlotCount*list.Width)
		b.addSource(source, days, cohort, list, BySlot)
		b.encoder.addColumnPages(&b.vector, list, hourPositions)
	} else {
		b.vector.Reset(block.AllMeasures, list.Width)
		b.addSource(source, days, cohort, list, NoAxis)
		b.encoder.addPages(&b.vector, list.Width)
	}
	sums.pages = b.encoder.takeTrustedArray()
	return sums
}

func isSamePart(a, b slotStores) bool { return a.slots == b.slots && slices.Equal(a.stores, b.stores) }

// hasSameCells reports whether the stores of d have the same cells under base and overlay, apart from corrections.
func (d *daySums) hasSameCells(base *lazyBase, overlay *overlayDay) bool {
	hasChanged := func(part slotStores) bool { return !overlay.live.hasSameRows(d.overlay.live, part.stores) }
	return d.base == base && (d.overlay.live == overlay.live || !slices.ContainsFunc(d.parts, hasChanged))
}

// addRecentDays adds those of days of r.period that have usable daySums, and returns the others.
func (r *Reader) addRecentDays(source *Source, days daySet) daySet {
	if r.source == nil || r.cohort == noCohort || r.axis == ByStore {
		return days
	}
	first := r.period.first + source.getShift()
	for day := max(first, r.source.recentDays.First); day <= min(first+PeriodDays-1, r.source.recentDays.Last); day++ {
		if index := int(day - first); days.has(index) && r.addRecentDay(source, day, index) {
			days &^= 1 << index
		}
	}
	return days
}

func (r *Reader) addRecentDay(source *Source, laterDay cell.Day, dayIndex int) (isAdded bool) {
	layout, overlay := wholeDayLayout, &r.period.days[dayIndex]
	if r.axis == BySlot {
		layout = hoursLayout
	}
	shared := r.source.getRecent(r.cohort, laterDay, layout)
	sums, lane := shared.Load(), r.getDayLane(laterDay-source.Days.First)
	if sums == nil || !sums.hasSameCells(r.period.base, overlay) {
		return false
	}
	defer r.bitmaps.restore(r.bitmaps.size)
	var parts []slotStores
	isCurrent := source.Kind == Everything || sums.comparisonID.Load() == source.Comparison.getHolder(laterDay).id
	if !isCurrent {
		parts = r.listParts(source, laterDay)
	}
	switch {
	case isCurrent:
	case slices.EqualFunc(sums.parts, parts, isSamePart):
		sums.comparisonID.Store(source.Comparison.getHolder(laterDay).id)
	case r.hasExpiredStores(laterDay - source.getShift()): // The difference may have hours that are gone.
		return false
	case layout == wholeDayLayout && !r.isBuilding && !r.AdvanceTime.Before(sums.advanceTime):
		// The first read after a release applies its difference to every column, so that no later read has to.
		sums = r.advanceDaySums(shared, sums, source, laterDay)
	default:
		r.addDifference(dayIndex, parts, sums.parts, lane, source.Sign)
		r.addDifference(dayIndex, sums.parts, parts, lane, -source.Sign)
	}
	if len(sums.parts) == 0 {
		return true
	}
	if plan := r.getPlan(r.Schema.Columns); layout == hoursLayout {
		lanes := r.newHourTargets(tableSlots, lane)
		r.queueColumns(&sums.pages, []signedPage{{0, source.Sign}}, plan, &lanes)
	} else {
		r.queueRow(&sums.pages, 0, plan, lane*r.columns.Width, source.Sign)
	}
	commonCount := min(len(overlay.corrections), len(sums.overlay.corrections))
	for _, part := range sums.parts {
		r.addCorrections(overlay.corrections[commonCount:], part, lane, source.Sign)
		r.addCorrections(sums.overlay.corrections[commonCount:], part, lane, -source.Sign)
	}
	return true
}

// advanceDaySums returns the sums of a whole day in the read's snapshot, and makes them replace old in shared.
func (r *Reader) advanceDaySums(
	shared *atomic.Pointer[daySums], old *daySums, source *Source, laterDay cell.Day,
) *daySums {
	b := newSourceBuilder(r.Snapshot, r.prepared)
	defer b.close()
	b.encoder.isDense = true
	sums := b.buildDay(*source, laterDay, r.cohort, wholeDayLayout, nil)
	if b.failure == nil {
		shared.CompareAndSwap(old, sums)
	} else if r.err == nil {
		r.err = b.failure
	}
	return sums
}

// addDifference adds the cells of one day of the period that are in parts, and not in others.
func (r *Reader) addDifference(dayIndex int, parts, others []slotStores, lane int, sign int64) {
	// A store with the breakdown, which has no sums by itself, is read as its whole day minus its other slots.
	whole := r.bitmaps.allocate()
	added, subtracted := make([]slotStores, 0, 8), make([]slotStores, 0, 8)
	addPart := func(slots block.SlotSet, stores Bitmap) {
		switch {
		case slots == 0 || stores.isEmpty():
		case slots.Has(block.BreakdownSlot):
			whole.addAll(stores)
			subtracted = append(subtracted, slotStores{block.AllSlots &^ slots, stores})
		default:
			added = append(added, slotStores{slots, stores})
		}
	}
	for _, part := range parts {
		remaining := r.bitmaps.allocate()
		copy(remaining, part.stores)
		for _, other := range others {
			addPart(part.slots&^other.slots, r.bitmaps.allocate().setIntersection(part.stores, other.stores))
			remaining.setDifference(remaining, other.stores)
		}
		addPart(part.slots, remaining)
	}
	if r.axis == BySlot {
		for _, part := range subtracted {
			added = append(added, slotStores{block.AllSlots &^ part.slots, part.stores})
		}
	} else {
		r.addStoresOnDays(whole, r.base.StoredDays&(1<<dayIndex), cell.Day(lane-dayIndex), sign)
		r.addOverlayDay(&r.period.days[dayIndex], whole, lane, sign)
		r.addSlots(dayIndex, subtracted, lane, -sign)
	}
	r.addSlots(dayIndex, added, lane, sign)
}
