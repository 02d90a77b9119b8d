package query

import (
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

// never is a Unix time after every other.
const never = math.MaxInt64

// StoreLists holds the stores that coverage names. The fields are those of model.Coverage.
type StoreLists struct {
	Behind, Withholding, PostedLate, Unavailable model.StoreSet
	BehindSince                                  []int64
	Gaps                                         []GapGroup
}

// timeRange is a half-open range of Unix times.
type timeRange struct{ start, end int64 }

// computeCoverage sets the status and the scalar coverage of each result, and returns the union of their store lists.
func (r *batchRun) computeCoverage(now chainTime) StoreLists {
	lists := StoreLists{Unavailable: r.unavailable}
	gaps := gapCollector{
		index: r.layout.getGapIndex(r.statuses), first: cell.MaxDay, beforeRecording: map[gapKey]*model.StoreSet{},
	}
	entries := append(r.listEntries(false), r.listEntries(true)...)
	for _, entry := range entries {
		gaps.first = min(gaps.first, entry.plan.first)
	}
	hasClearedGap := make([]bool, len(entries))
	for index, entry := range entries {
		result := entry.result
		sameIndex := slices.IndexFunc(entries[:index], func(other *batchEntry) bool {
			return len(entry.stores.shards) == len(other.stores.shards) && entry.plan.hasSameScope(other.plan)
		})
		if sameIndex >= 0 {
			result.Status, result.Coverage = entries[sameIndex].result.Status, entries[sameIndex].result.Coverage
			hasClearedGap[index] = hasClearedGap[sameIndex]
		} else {
			builder := coverageBuilder{batchRun: r, plan: entry.plan, now: now, lists: &lists, gaps: &gaps}
			result.Status, result.Coverage = builder.coverSelection(entry.stores)
			hasClearedGap[index] = builder.hasClearedGap
		}
		lists.PostedLate.AddAll(entry.postings.stores)
		result.From, result.To = entry.plan.first.String(), entry.plan.last.String()
		result.IsExact = result.Status == model.StatusComplete && !hasClearedGap[index] &&
			!entry.postings.isAcrossRangeEnd && !entry.hasUnallocated
	}
	lists.BehindSince, lists.Gaps = make([]int64, 0, lists.Behind.Count()), gaps.listGroups()
	for code := range lists.Behind.IterateCodes() {
		status := r.statuses[r.layout.catalog.Stores[code].Shard]
		released := status.ReleasedThrough[r.layout.storeLayouts[code].indexInShard]
		lists.BehindSince = append(lists.BehindSince, now.getPlausibleRelease(released))
	}
	return lists
}

// coverageBuilder finds what one selection of stores lacks in one range.
type coverageBuilder struct {
	*batchRun
	plan  *plan
	now   chainTime
	lists *StoreLists
	gaps  *gapCollector
	// zones is indexed by calendar.index.
	zones []zoneTimes
	// lastRangeEnd and lastOverdueEnd are the latest over zones.
	lastRangeEnd, lastOverdueEnd int64

	// hasListedStore is set if a store is behind, withholding, in a gap that is not cleared, or unavailable.
	hasListedStore, hasClearedGap bool
	// hasCurrentStore is set if a store is not behind, and firstUnreleased is the earliest time that one of them lacks.
	hasCurrentStore    bool
	firstUnreleased    int64
	firstRecordedDay   cell.Day
	pendingReturnCount int
	// unrecordedDays is indexed by storeSchedule.class, and holds the last result of findUnrecordedDays.
	unrecordedDays []unrecordedDays
}

// zoneTimes holds the Unix times that coverage needs from one calendar.
type zoneTimes struct {
	timeRange // The query's range.
	// overdueEnd is the end of the last hour whose release is overdue.
	overdueEnd int64
}

func (b *coverageBuilder) coverSelection(selected *selection) (status string, coverage model.Coverage) {
	b.computeZones(selected.calendars)
	b.firstUnreleased, b.firstRecordedDay = never, noRecordedDay
	scope := b.newGapScope(selected)
	for _, days := range b.plan.listRanges() {
		rangeScope := &gapScope{days.First, days.Last, scope.stores, scope.isWholeChain}
		b.gaps.scopes = append(b.gaps.scopes, rangeScope)
		b.hasListedStore = b.hasListedStore || b.gaps.index.hasGap(rangeScope, false)
		b.hasClearedGap = b.hasClearedGap || b.gaps.index.hasGap(rangeScope, true)
	}
	for _, stores := range selected.shards {
		available := b.layout.removeStores(stores, b.unavailable)
		b.hasListedStore = b.hasListedStore || len(available.members) < len(stores.members)
		if len(available.members) > 0 {
			status := b.statuses[stores.code].shardStatus
			b.addBehindStores(available, status)
			b.addWithholdingStores(available, status)
			b.addGapsBeforeRecording(available, status)
		}
	}
	// Zones close their hours at different times, so the median stands unless a current store lacks a whole hour before
	// it, or every current store is past it.
	through := b.now.median
	if b.hasCurrentStore && (b.firstUnreleased > through || b.firstUnreleased <= through-secondsPerHour) {
		through = min(b.firstUnreleased, b.now.getLatest())
	}
	coverage = model.Coverage{
		Through:                 time.Unix(min(through, b.lastRangeEnd), 0).UTC(),
		HasEnded:                b.firstUnreleased == never && b.lastRangeEnd <= b.now.getLatest(),
		PendingReturnStoreCount: b.pendingReturnCount,
	}
	if b.plan.first < b.firstRecordedDay && b.firstRecordedDay < noRecordedDay {
		coverage.NoDataBefore = b.firstRecordedDay.String()
	}
	if b.hasListedStore || !coverage.HasEnded {
		return model.StatusPartial, coverage
	}
	return model.StatusComplete, coverage
}

func (b *coverageBuilder) computeZones(calendars []*calendar) {
	if len(calendars) == 0 {
		b.lastRangeEnd = (b.plan.last + 1).Time().Unix()
	}
	for _, c := range calendars {
		b.zones = append(b.zones, make([]zoneTimes, max(0, c.index+1-len(b.zones)))...)
		overdueEnd, _ := c.rules.GetSlotBounds(c.rules.GetSlot(time.Unix(b.now.getDeadline(), 0)))
		days := timeRange{c.getDayEnd(b.plan.first - 1), c.getDayEnd(b.plan.last)}
		b.zones[c.index] = zoneTimes{days, overdueEnd.Unix()}
		b.lastRangeEnd, b.lastOverdueEnd = max(b.lastRangeEnd, days.end), max(b.lastOverdueEnd, overdueEnd.Unix())
	}
}

func (b *coverageBuilder) listStore(list *model.StoreSet, code chain.StoreCode) {
	list.Add(code)
	b.hasListedStore = true
}

func (b *coverageBuilder) addBehindStores(stores *shardSelection, status *shardStatus) {
	codes := b.layout.shards[stores.code].stores
	for _, c := range status.getCohorts().released {
		released := b.now.getPlausibleRelease(c.value)
		for index := range c.iterateSelected(stores) {
			// Most cohorts are current in every zone and cannot lower firstUnreleased.
			if released >= min(b.lastRangeEnd, max(b.lastOverdueEnd, b.firstUnreleased)) {
				b.hasCurrentStore = true
				break
			}
			if !b.isRemovedAndEmpty(codes[index], cell.Day(status.FirstDays[index])) {
				b.addStoreIfBehind(codes[index], released)
			}
		}
	}
}

func (b *coverageBuilder) addStoreIfBehind(code chain.StoreCode, released int64) {
	store := &b.layout.storeLayouts[code]
	zone := &b.zones[store.calendar.index]
	unreleased := store.findTradingTime(timeRange{max(released, zone.start), zone.end})
	for entry := &b.layout.catalog.Stores[code]; store.hasWeeklyClosures && unreleased != never; {
		day := store.getDay(unreleased)
		if entry.IsTradingDay(day) {
			break
		}
		unreleased = store.findTradingTime(timeRange{store.calendar.getDayEnd(day), zone.end})
	}
	if unreleased < zone.overdueEnd {
		b.listStore(&b.lists.Behind, code)
	} else {
		b.hasCurrentStore, b.firstUnreleased = true, min(b.firstUnreleased, unreleased)
	}
}

// isRemovedAndEmpty reports whether no answer expects the store, such as one that a mistyped id created.
func (b *coverageBuilder) isRemovedAndEmpty(code chain.StoreCode, firstRecordedDay cell.Day) bool {
	store := &b.layout.catalog.Stores[code]
	return firstRecordedDay == noRecordedDay && store.Removed && !store.HasHistory
}

// findTradingTime returns the first of times that is within the store's dates and in no dated closure, or never.
func (s *storeLayout) findTradingTime(times timeRange) int64 {
	instant := max(times.start, s.openedAt)
	for _, closure := range s.closureTimes {
		if closure.start <= instant && instant < closure.end {
			instant = closure.end
		}
	}
	if instant >= min(times.end, s.closedAt) {
		return never
	}
	return instant
}

func (b *coverageBuilder) addWithholdingStores(stores *shardSelection, status *shardStatus) {
	codes := b.layout.shards[stores.code].stores
	ranges := b.plan.listRanges()
	for _, c := range status.getCohorts().withholding {
		overlapsDays := func(days cell.DayRange) bool { return c.value.First <= days.Last && days.First <= c.value.Last }
		if slices.ContainsFunc(ranges, overlapsDays) {
			for index := range c.iterateSelected(stores) {
				b.listStore(&b.lists.Withholding, codes[index])
			}
		}
	}
	for _, index := range status.UndatedReturns {
		if b.plan.spec.RefundsByReturnDate && stores.findMember(index) != nil {
			b.listStore(&b.lists.Withholding, codes[index])
		}
	}
	for _, index := range status.PendingReturns {
		if stores.findMember(index) != nil {
			b.pendingReturnCount++
		}
	}
}
