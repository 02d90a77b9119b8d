package coverage

import (
	"slices"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// chainIndex holds the statuses of all shards as cohorts of store codes, so that a query's coverage costs a step for
// each cohort, and not for each shard or store. It is immutable. Its successor shares the cohorts that stay the same.
type chainIndex struct {
	// statuses holds, by shard, those that the cohorts describe. The stores of a shard without one are in no cohort.
	statuses   []*Status
	progress   []cohort[progress]
	recordings []cohort[recordingStart]
	days       [dayKindCount][]cohort[cell.DayRange]
	returns    []cohort[returnKind]
	// gaps is in the order of compareGapKeys, and gapGroups is aligned with it.
	gaps      []cohort[gapKey]
	gapGroups []GapGroup
}

// dayKind is a property of some days of a store.
type dayKind int

const (
	withheldDays dayKind = iota
	// unreleasedDays follow the store's last release, and unrecordedDays precede its recording.
	unreleasedDays
	unrecordedDays
	unverifiedDays
	replayedDays
	dayKindCount
)

// returnKind says whether a cohort is that of Status.pendingReturns or of undatedReturns.
type returnKind int

const (
	pendingReturns returnKind = iota
	undatedReturns
)

// progress determines which hours of a store are due. Its times are Unix times.
type progress struct {
	released int64
	calendar *layout.Calendar
	// openedAt is 0 if no sale from before the store's opening could be revised at released.
	openedAt, closedAt int64
}

// recordingStart determines the days of a store that precede its recording. They include its closures: a store can
// trade despite one, and a recording also starts anew after the loss of every disk.
type recordingStart struct {
	firstDay cell.Day
	// unrecorded has the days before firstDay on which the store existed, or is noDays.
	unrecorded cell.DayRange
	// isGap is false without such days, if the store was removed before it sent anything, or if a clearing's gaps list
	// those days.
	isGap bool
	// released and calendar are set if the store has recorded nothing.
	released int64
	calendar *layout.Calendar
}

var noDays = cell.DayRange{Last: -1}

// getChainIndex returns an index of statuses, which is by shard. For a shard without a status, it has any earlier one.
func (t *Tracker) getChainIndex(statuses []*Status) *chainIndex {
	if x := t.chainIndex.Load(); x.hasStatuses(statuses) {
		return x
	}
	t.chainIndexMutex.Lock() // The queries that follow one publication would each apply it.
	defer t.chainIndexMutex.Unlock()
	x := t.chainIndex.Load()
	if !x.hasStatuses(statuses) {
		x = x.buildSuccessor(t.layout, statuses)
		t.chainIndex.Store(x)
	}
	return x
}

func (x *chainIndex) hasStatuses(statuses []*Status) bool {
	for shard, status := range statuses {
		if status != nil && status != x.statuses[shard] {
			return false
		}
	}
	return true
}

// buildSuccessor returns x with statuses. It visits only the stores that differ from those of x.statuses.
func (x *chainIndex) buildSuccessor(l *layout.Layout, statuses []*Status) *chainIndex {
	next, changes := *x, indexChanges{layout: l}
	next.statuses = slices.Clone(x.statuses)
	for shard, status := range statuses {
		if status != nil && status != x.statuses[shard] {
			changes.addShard(&l.Shards[shard], x.statuses[shard], status)
			next.statuses[shard] = status
		}
	}
	next.progress, next.recordings = changes.progress.applyTo(x.progress), changes.recordings.applyTo(x.recordings)
	next.returns = changes.returns.applyTo(x.returns)
	for kind := range dayKindCount {
		next.days[kind] = changes.days[kind].applyTo(x.days[kind])
	}
	if len(changes.gaps) == 0 {
		return &next
	}
	next.gaps = changes.gaps.applyTo(x.gaps)
	compareCohorts := func(a, b cohort[gapKey]) int { return compareGapKeys(a.key, b.key) }
	slices.SortFunc(next.gaps, compareCohorts)
	next.gapGroups = make([]GapGroup, len(next.gaps))
	for index, gap := range next.gaps {
		old, found := slices.BinarySearchFunc(x.gaps, gap, compareCohorts)
		if found && x.gaps[old].stores.IsSame(gap.stores) {
			next.gapGroups[index] = x.gapGroups[old]
		} else {
			next.gapGroups[index] = newGapGroup(gap.key, gap.stores.ListCodes())
		}
	}
	return &next
}

// indexChanges collects the changes of each list of a chainIndex. A changed store leaves the cohorts of its old status,
// and joins those of its new one.
type indexChanges struct {
	layout     *layout.Layout
	progress   cohortChanges[progress]
	recordings cohortChanges[recordingStart]
	days       [dayKindCount]cohortChanges[cell.DayRange]
	returns    cohortChanges[returnKind]
	gaps       cohortChanges[gapKey]
}

// addShard adds the changes from old, which may be nil, to current.
func (c *indexChanges) addShard(shard *layout.Shard, old, current *Status) {
	for index, code := range shard.Stores {
		var before storeState
		if old != nil {
			if old.hasSameProgress(current, index) {
				continue
			}
			before = c.describeStore(shard, old, index)
		}
		c.moveStore(code, before, c.describeStore(shard, current, index))
	}
	if old == nil {
		old = emptyStatus
	}
	visitChanges := func(old, current []int32, width int, visit func(chain.StoreCode, []int32, bool)) {
		visitChangedEntries(old, current, width, func(entry []int32, isCurrent bool) {
			visit(shard.Stores[entry[0]], entry, isCurrent)
		})
	}
	visitChanges(old.withholding, current.withholding, withholdingWidth, c.setWithholding)
	visitChanges(old.pendingReturns, current.pendingReturns, 1, func(code chain.StoreCode, _ []int32, isMember bool) {
		c.returns.setMember(pendingReturns, code, isMember)
	})
	visitChanges(old.undatedReturns, current.undatedReturns, 1, func(code chain.StoreCode, _ []int32, isMember bool) {
		c.returns.setMember(undatedReturns, code, isMember)
	})
	visitChanges(old.gaps, current.gaps, gapWidth, c.setGap)
	visitChanges(old.caveats, current.caveats, caveatWidth, c.setCaveat)
}

// visitChangedEntries visits all old and current entries of each store whose entries differ. An entry has width
// elements, and both lists ascend by its first, which is the store index.
func visitChangedEntries(old, current []int32, width int, visit func(entry []int32, isCurrent bool)) {
	if len(old) == len(current) && (len(old) == 0 || &old[0] == &current[0] || slices.Equal(old, current)) {
		return
	}
	for index := int32(0); len(old)+len(current) > 0; index++ {
		var parts [2][]int32
		for side, entries := range [...]*[]int32{&old, &current} {
			end := 0
			for end < len(*entries) && (*entries)[end] <= index {
				end += width
			}
			parts[side], *entries = (*entries)[:end], (*entries)[end:]
		}
		if slices.Equal(parts[0], parts[1]) {
			continue
		}
		for side, part := range parts {
			for entry := range slices.Chunk(part, width) {
				visit(entry, side == 1)
			}
		}
	}
}

// hasSameProgress reports whether describeStore gives the same for both statuses.
func (s *Status) hasSameProgress(other *Status, index int) bool {
	return s.ReleasedThrough[index] == other.ReleasedThrough[index] && s.FirstDays[index] == other.FirstDays[index] &&
		(s.Versions[index] == 0) == (other.Versions[index] == 0)
}

// storeState holds the keys of the cohorts that follow from a store's progress. The zero value is in none of them.
type storeState struct {
	hasStatus bool
	// isExpected is false for a removed store without sales that has sent nothing, or has been purged. A gateway that has
	// released anything can have recorded sales since.
	isExpected bool
	progress   progress
	unreleased cell.DayRange
	recording  recordingStart
}

func (c *indexChanges) describeStore(shard *layout.Shard, status *Status, index int) storeState {
	code, released, firstDay := shard.Stores[index], status.ReleasedThrough[index], cell.Day(status.FirstDays[index])
	store, entry := &c.layout.StoreLayouts[code], &c.layout.Catalog.Stores[code]
	isRemovedAndEmpty := firstDay == noRecordedDay && entry.Removed && !entry.HasHistory // As after a mistyped id.
	state := storeState{
		hasStatus: true, isExpected: released != 0 && !entry.Retirement.IsPurged || !isRemovedAndEmpty,
		progress:   progress{released, store.Calendar, store.OpenedAt, store.ClosedAt},
		unreleased: cell.DayRange{First: max(store.Opened, store.GetDay(released)), Last: store.Closed},
		recording:  recordingStart{firstDay: firstDay, unrecorded: noDays},
	}
	if 0 <= store.OpenedAt && store.OpenedAt <= released-getRevisableSeconds(c.layout) {
		state.progress.openedAt = 0
	}
	if days := (cell.DayRange{First: store.Opened, Last: min(firstDay-1, store.Closed)}); days.First <= days.Last {
		// Only a clearing gives a released time to a store without a version.
		state.recording.isGap = !isRemovedAndEmpty && (status.Versions[index] != 0 || released <= 0)
		state.recording.unrecorded = days
	}
	if firstDay == noRecordedDay {
		state.recording.released, state.recording.calendar = released, store.Calendar
	}
	return state
}

func (c *indexChanges) moveStore(code chain.StoreCode, before, after storeState) {
	isNew := !before.hasStatus || before.isExpected != after.isExpected
	for side, state := range [...]*storeState{&before, &after} {
		isMember := side == 1
		if state.isExpected && (isNew || before.progress != after.progress) {
			c.progress.setMember(state.progress, code, isMember)
		}
		if state.isExpected && (isNew || before.unreleased != after.unreleased) {
			c.days[unreleasedDays].setMember(state.unreleased, code, isMember)
		}
		if !state.hasStatus || !isNew && before.recording == after.recording {
			continue
		}
		c.recordings.setMember(state.recording, code, isMember)
		if state.isExpected && state.recording.unrecorded != noDays {
			c.days[unrecordedDays].setMember(state.recording.unrecorded, code, isMember)
		}
	}
}

// getEntryDays returns the days of an entry of Status.withholding, gaps or caveats.
func getEntryDays(entry []int32) cell.DayRange {
	return cell.DayRange{First: cell.Day(entry[1]), Last: cell.Day(entry[2])}
}

func (c *indexChanges) setWithholding(code chain.StoreCode, entry []int32, isMember bool) {
	c.days[withheldDays].setMember(getEntryDays(entry), code, isMember)
}

func (c *indexChanges) setCaveat(code chain.StoreCode, entry []int32, isMember bool) {
	if kind := getCaveatKind(entry); kind.IsUnverified() {
		c.days[unverifiedDays].setMember(getEntryDays(entry), code, isMember)
	} else if kind == wire.Caveat_UNALLOCATED_REPLAY {
		c.days[replayedDays].setMember(getEntryDays(entry), code, isMember)
	}
}

// setGap leaves out the days of a silence on which the store was shut.
func (c *indexChanges) setGap(code chain.StoreCode, entry []int32, isMember bool) {
	days, reason := getEntryDays(entry), wire.Gap_Reason(entry[gapWidth-1])
	if days.First > cell.MaxDay {
		return
	}
	days = cell.DayRange{First: max(0, days.First), Last: min(cell.MaxDay, days.Last)}
	if reason != wire.Gap_NO_TRANSACTIONS {
		c.gaps.setMember(gapKey{days, reason}, code, isMember)
		return
	}
	store := &c.layout.Catalog.Stores[code]
	visitTradingParts(c.layout, code, days, func(part cell.DayRange) {
		for first := store.SkipWeeklyClosures(part.First); first <= part.Last; {
			between := cell.DayRange{First: first, Last: min(store.FindWeeklyClosure(first)-1, part.Last)}
			c.gaps.setMember(gapKey{between, reason}, code, isMember)
			first = store.SkipWeeklyClosures(between.Last + 1)
		}
	})
}

// visitTradingParts calls visit with each part of days on which the catalog expects sales of the store.
func visitTradingParts(l *layout.Layout, code chain.StoreCode, days cell.DayRange, visit func(cell.DayRange)) {
	store := &l.StoreLayouts[code]
	days.First, days.Last = max(days.First, store.Opened), min(days.Last, store.Closed)
	closures := l.Catalog.Stores[code].Closures
	for index := 0; index < len(closures) && days.First <= days.Last; index++ {
		closure := closures[index]
		if days.First < closure.First {
			visit(cell.DayRange{First: days.First, Last: min(days.Last, closure.First-1)})
		}
		days.First = max(days.First, closure.Last+1)
	}
	if days.First <= days.Last {
		visit(days)
	}
}
