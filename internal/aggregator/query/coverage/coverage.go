package coverage

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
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
	model.Caveats
}

// Answer is a result with the rest of what its coverage depends on.
type Answer struct {
	Result   *model.Result
	Scope    layout.Scope
	Postings LatePostings
	LeftOut  [2]model.LeftOutStores
	// HasUnallocated is set if a cell of the range, or of a compared side, only overlaps the filter.
	HasUnallocated bool
	// HasDetails is model.Query.CoverageDetails.
	HasDetails bool
}

// ComputeCoverage sets the status and the scalar coverage of each result, and returns the union of their store lists.
// statuses is indexed by shard, and has a status for each selected store that is not in unavailable.
func (t *Tracker) ComputeCoverage(
	answers []Answer, statuses []*Status, unavailable model.StoreSet, now ChainTime,
) StoreLists {
	lists, view := StoreLists{Unavailable: unavailable}, t.NewView(statuses, unavailable)
	gaps := gapCollector{
		index: t.getGapIndex(statuses), first: cell.MaxDay, beforeRecording: map[gapKey]shardSets{},
	}
	for _, a := range answers {
		gaps.first = min(gaps.first, a.Scope.First)
	}
	hasInexactDay := make([]bool, len(answers))
	behind, withholding := make(shardSets, len(statuses)), make(shardSets, len(statuses))
	overdue := make(shardSets, len(statuses))
	for index := range answers {
		a, result := &answers[index], answers[index].Result
		sameIndex := slices.IndexFunc(answers[:index], func(other Answer) bool { return a.Scope.HasSameScope(&other.Scope) })
		if sameIndex >= 0 {
			result.Status, result.Coverage = answers[sameIndex].Result.Status, answers[sameIndex].Result.Coverage
			hasInexactDay[index] = hasInexactDay[sameIndex]
		} else {
			builder := coverageBuilder{
				layout: t.layout, statuses: statuses, unavailable: unavailable, scope: &a.Scope, now: now,
				gaps: &gaps, behind: behind, withholding: withholding, overdue: overdue,
			}
			result.Status, result.Coverage = builder.coverScope()
			isUnverified := view.addFlaggedStores(&lists.Unverified, &a.Scope, layout.FlagUnverified)
			view.addFlaggedStores(&lists.UnallocatedReplay, &a.Scope, layout.FlagUnallocatedReplay)
			hasInexactDay[index] = builder.hasClearedGap || isUnverified
		}
		lists.PostedLate.AddAll(a.Postings.Stores)
		for comparison, stores := range a.LeftOut {
			lists.LeftOut[comparison].AddAll(stores)
		}
		result.From, result.To = a.Scope.First.String(), a.Scope.Last.String()
		result.IsExact = result.Status == model.StatusComplete && !hasInexactDay[index] &&
			!a.Postings.IsAcrossRangeEnd && !a.HasUnallocated
	}
	lists.Behind, lists.Withholding = behind.toStoreSet(t.layout), withholding.toStoreSet(t.layout)
	lists.Overdue = overdue.toStoreSet(t.layout)
	lists.UnverifiedDays = view.listUnverifiedDays(answers, lists.Unverified)
	lists.BehindSince, lists.Gaps = make([]int64, 0, lists.Behind.Count()), gaps.listGroups(t)
	for code := range lists.Behind.IterateCodes() {
		store := &t.layout.StoreLayouts[code]
		released := statuses[store.Shard].ReleasedThrough[store.IndexInShard]
		lists.BehindSince = append(lists.BehindSince, now.getPlausibleRelease(released))
	}
	return lists
}

// coverageBuilder finds what one selection of stores lacks in one range.
type coverageBuilder struct {
	layout      *layout.Layout
	statuses    []*Status
	unavailable model.StoreSet
	scope       *layout.Scope
	now         ChainTime
	gaps        *gapCollector

	behind, withholding, overdue shardSets
	// zones is indexed by Calendar.Index.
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
	// unrecordedDays is indexed by StoreSchedule.Class, and holds the last result of findUnrecordedDays.
	unrecordedDays []unrecordedDays
}

// zoneTimes holds the Unix times that coverage needs from one calendar.
type zoneTimes struct {
	ranges []layout.TimeRange // Aligned with Scope.Ranges.
	// overdueEnd is the end of the last hour whose release is overdue.
	overdueEnd int64
}

func (b *coverageBuilder) coverScope() (status string, coverage model.Coverage) {
	b.computeZones(b.scope.Selection.Calendars)
	b.firstUnreleased, b.firstRecordedDay = never, noRecordedDay
	whole := b.newGapScope()
	for _, days := range b.scope.Ranges {
		rangeScope := new(*whole)
		rangeScope.first, rangeScope.last = days.First, days.Last
		b.gaps.scopes = append(b.gaps.scopes, rangeScope)
		b.hasListedStore = b.hasListedStore || b.gaps.index.hasGap(rangeScope, false)
		b.hasClearedGap = b.hasClearedGap || b.gaps.index.hasGap(rangeScope, true)
	}
	for _, stores := range b.scope.Selection.Shards {
		available := b.layout.RemoveStores(stores, b.unavailable)
		b.hasListedStore = b.hasListedStore || len(available.Members) < len(stores.Members)
		if len(available.Members) > 0 {
			status := b.statuses[stores.Code]
			b.addBehindStores(available, status)
			b.addOverdueStores(available, status)
			b.addWithholdingStores(available, status)
			b.addGapsBeforeRecording(available, status)
		}
	}
	// Zones close their hours at different times, so the median stands unless a current store lacks a whole hour before
	// it, or every current store is past it.
	through := b.now.Median
	if b.hasCurrentStore && (b.firstUnreleased > through || b.firstUnreleased <= through-cell.SecondsPerHour) {
		through = min(b.firstUnreleased, b.now.GetLatest())
	}
	rangeEnd := b.findRangeEnd()
	coverage = model.Coverage{
		Through:                 time.Unix(min(through, rangeEnd), 0).UTC(),
		HasEnded:                b.firstUnreleased == never && rangeEnd <= b.now.GetLatest(),
		PendingReturnStoreCount: b.pendingReturnCount,
	}
	if b.scope.First < b.firstRecordedDay && b.firstRecordedDay < noRecordedDay {
		coverage.NoDataBefore = b.firstRecordedDay.String()
	}
	if b.hasListedStore || !coverage.HasEnded {
		return model.StatusPartial, coverage
	}
	return model.StatusComplete, coverage
}

func (b *coverageBuilder) computeZones(calendars []*layout.Calendar) {
	if len(calendars) == 0 {
		b.lastRangeEnd = (b.scope.Last + 1).Time().Unix()
	}
	for _, c := range calendars {
		b.zones = append(b.zones, make([]zoneTimes, max(0, c.Index+1-len(b.zones)))...)
		overdueEnd, _ := c.Rules.GetSlotBounds(c.Rules.GetSlot(time.Unix(b.now.getDeadline(), 0)))
		ranges := make([]layout.TimeRange, len(b.scope.Ranges))
		for index, days := range b.scope.Ranges {
			ranges[index] = layout.TimeRange{Start: c.ComputeDayEnd(days.First - 1), End: c.ComputeDayEnd(days.Last)}
		}
		b.zones[c.Index] = zoneTimes{ranges, overdueEnd.Unix()}
		b.lastRangeEnd, b.lastOverdueEnd = max(b.lastRangeEnd, ranges[0].End), max(b.lastOverdueEnd, overdueEnd.Unix())
	}
}

// findRangeEnd is lastRangeEnd without the zones in which no selected store can trade on the range's last day, unless
// that leaves none. findProgress still awaits the earlier days of their stores.
func (b *coverageBuilder) findRangeEnd() int64 {
	selection, end := b.scope.Selection, int64(0)
	for index, c := range selection.Calendars {
		if selection.TradingDays[index].Contains(b.scope.Last) {
			end = max(end, b.zones[c.Index].ranges[0].End)
		}
	}
	return cmp.Or(end, b.lastRangeEnd)
}

func (b *coverageBuilder) addBehindStores(stores *layout.ShardSelection, status *Status) {
	shard := &b.layout.Shards[stores.Code]
	for _, c := range status.getCohorts().released {
		released := b.now.getPlausibleRelease(c.value)
		// Most cohorts are current in every zone and cannot lower firstUnreleased.
		if released >= min(b.lastRangeEnd, max(b.lastOverdueEnd, b.firstUnreleased)) {
			b.hasCurrentStore = b.hasCurrentStore || hasCommonStore(c.stores, stores.All)
			continue
		}
		for index, part := range shard.IterateSchedules(c.stores, stores.All) {
			if unreleased, isBehind := b.findProgress(shard.Stores[index], released); isBehind {
				b.hasListedStore = b.behind.addStores(stores, part)
			} else {
				b.hasCurrentStore, b.firstUnreleased = true, min(b.firstUnreleased, unreleased)
			}
		}
	}
}

// findProgress returns the first time of a range that the store lacks, or never. It expects a release of every hour
// from the store's opened to its closed date. A closure explains why an hour has no sales, but only its release shows
// that it has none.
func (b *coverageBuilder) findProgress(code chain.StoreCode, released int64) (unreleased int64, isBehind bool) {
	store := &b.layout.StoreLayouts[code]
	zone, unreleased := &b.zones[store.Calendar.Index], int64(never)
	for _, times := range zone.ranges {
		if start := max(released, times.Start, store.OpenedAt); start < min(times.End, store.ClosedAt) {
			unreleased = min(unreleased, start)
		}
	}
	return unreleased, unreleased < zone.overdueEnd
}

// isRemovedAndEmpty reports whether the store was removed without a record of sales, as after a mistyped id.
func isRemovedAndEmpty(l *layout.Layout, code chain.StoreCode, firstRecordedDay cell.Day) bool {
	stores := l.Catalog.Stores
	return firstRecordedDay == noRecordedDay && stores[code].Removed && !stores[code].HasHistory
}

func (b *coverageBuilder) addWithholdingStores(stores *layout.ShardSelection, status *Status) {
	for _, c := range status.getCohorts().withholding {
		if slices.ContainsFunc(b.scope.Ranges, c.value.Overlaps) {
			b.hasListedStore = b.withholding.addStores(stores, c.stores) || b.hasListedStore
		}
	}
	if b.scope.RefundsByReturnDate {
		var undated sums.Bitmap
		for _, index := range status.UndatedReturns {
			undated.Add(int(index))
		}
		b.hasListedStore = b.withholding.addStores(stores, undated) || b.hasListedStore
	}
	for _, index := range status.PendingReturns {
		if stores.FindMember(index) != nil {
			b.pendingReturnCount++
		}
	}
}
