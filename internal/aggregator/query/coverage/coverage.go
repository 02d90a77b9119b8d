package coverage

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
	"github.com/storesum/storesum/internal/cell"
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
// Those stay valid after Release, and take over the memory of the sets in answers, which are equal for equal scopes.
func (v *View) ComputeCoverage(answers []Answer, now ChainTime) StoreLists {
	v.behindCohorts = v.behindCohorts[:0]
	lists, gaps := StoreLists{Unavailable: v.unavailable}, gapCollector{View: v, first: cell.MaxDay}
	for index := range answers {
		gaps.first = min(gaps.first, answers[index].Scope.First)
	}
	hasInexactDay := make([]bool, len(answers))
	for index := range answers {
		a, result := &answers[index], answers[index].Result
		sameIndex := 0
		for !a.Scope.HasSameScope(&answers[sameIndex].Scope) {
			sameIndex++
		}
		if same := answers[sameIndex].Result; sameIndex < index {
			result.Status, result.Coverage, result.From, result.To = same.Status, same.Coverage, same.From, same.To
			hasInexactDay[index] = hasInexactDay[sameIndex]
		} else {
			builder := coverageBuilder{View: v, scope: &a.Scope, now: now, lists: &lists, gaps: &gaps}
			result.Status, result.Coverage = builder.coverScope()
			result.From, result.To, hasInexactDay[index] = a.Scope.First.String(), a.Scope.Last.String(), builder.hasInexactDay
			moveStores(&lists.PostedLate, a.Postings.Stores)
			for comparison, stores := range a.LeftOut {
				moveStores(&lists.LeftOut[comparison].Uncompared, stores.Uncompared)
				moveStores(&lists.LeftOut[comparison].NotLikeForLike, stores.NotLikeForLike)
			}
		}
		result.IsExact = result.Status == model.StatusComplete && !hasInexactDay[index] &&
			!a.Postings.IsAcrossRangeEnd && !a.HasUnallocated
	}
	lists.UnverifiedDays = v.listUnverifiedDays(answers, lists.Unverified)
	lists.Gaps = gaps.listGroups()
	return lists
}

// moveStores adds stores to target, which may then share its memory.
func moveStores(target *model.StoreSet, stores model.StoreSet) {
	if len(*target) == 0 {
		*target = stores
	} else {
		target.AddAll(stores)
	}
}

// ListBehindSince sets times to model.Coverage.BehindSince, which ComputeCoverage leaves out, for the stores that its
// last call found behind. It reads cohorts, since a store's status costs two cache misses.
func (v *View) ListBehindSince(times []int64, behind model.StoreSet) []int64 {
	// earlierCounts holds, by word, the number of stores in the words before it.
	earlierCounts, count := v.words.Allocate(len(behind))[:0], 0
	for _, word := range behind {
		earlierCounts, count = append(earlierCounts, uint64(count)), count+bits.OnesCount64(word)
	}
	mask := storeset.NewMask(behind)
	for _, c := range v.behindCohorts {
		v.codes = c.stores.AppendCodes(v.codes[:0], mask)
		for _, code := range v.codes {
			times[int(earlierCounts[code/64])+bits.OnesCount64(behind[code/64]&(1<<(code%64)-1))] = c.key
		}
	}
	return times
}

// coverageBuilder finds what the available stores of one scope lack.
type coverageBuilder struct {
	*View
	scope     *layout.Scope
	available storeset.Mask
	now       ChainTime
	lists     *StoreLists
	gaps      *gapCollector

	// hasListedStore is set if a store is behind, withholding, in a gap that is not cleared, or unavailable.
	hasListedStore bool
	// hasInexactDay is set if a store has a cleared gap or an unverified day.
	hasInexactDay bool
	// hasCurrentStore is set if a store is not behind, and firstUnreleased is the earliest time that one of them lacks.
	hasCurrentStore bool
	firstUnreleased int64
}

// zoneTimes holds the Unix times that coverage needs from one calendar.
type zoneTimes struct {
	// ranges is aligned with Scope.Ranges. It is empty unless a selected store has the calendar.
	ranges []layout.TimeRange
	// overdueEnd is the end of the last hour whose release is overdue.
	overdueEnd int64
}

func (b *coverageBuilder) coverScope() (status string, coverage model.Coverage) {
	doubts := b.getScopeDoubts(b.scope)
	b.available, b.hasListedStore, b.firstUnreleased = doubts.available, len(doubts.absent) > 0, never
	b.computeZones()
	for _, c := range b.getIndex().progress {
		b.addProgress(c)
	}
	b.addWithholdingStores()
	b.addCaveats()
	b.addReportedGaps(doubts)
	firstRecordedDay := b.addGapsBeforeRecording()
	if b.scope.First < firstRecordedDay && firstRecordedDay < noRecordedDay {
		coverage.NoDataBefore = firstRecordedDay.String()
	}
	through, rangeEnd := b.now.Median, b.findRangeEnd()
	if b.hasCurrentStore {
		through = b.now.findThrough(b.firstUnreleased)
	}
	coverage.Through = time.Unix(min(through, rangeEnd), 0).UTC()
	coverage.HasEnded = b.firstUnreleased == never && rangeEnd <= b.now.GetLatest()
	coverage.PendingReturnStoreCount = b.findReturns(pendingReturns).CountIn(b.available)
	if b.hasListedStore || !coverage.HasEnded {
		return model.StatusPartial, coverage
	}
	return model.StatusComplete, coverage
}

// computeZones sets View.zones, which is indexed by Calendar.Index.
func (b *coverageBuilder) computeZones() {
	for index := range b.zones {
		b.zones[index].ranges = b.zones[index].ranges[:0]
	}
	for _, c := range b.scope.Selection.Calendars {
		b.zones = append(b.zones, make([]zoneTimes, max(0, c.Index+1-len(b.zones)))...)
		overdueEnd, _ := c.Rules.GetSlotBounds(c.Rules.GetSlot(time.Unix(b.now.getDeadline(), 0)))
		zone := &b.zones[c.Index]
		zone.overdueEnd = overdueEnd.Unix()
		for _, days := range b.scope.Ranges {
			zone.ranges = append(zone.ranges, layout.TimeRange{Start: c.GetDayEnd(days.First - 1), End: c.GetDayEnd(days.Last)})
		}
	}
}

// findRangeEnd returns the latest end of the range in any zone. It omits the zones in which no selected store can trade
// on the range's last day, unless that leaves none. findFirstUnreleased still awaits the earlier days of their stores.
func (b *coverageBuilder) findRangeEnd() int64 {
	selection := b.scope.Selection
	if len(selection.Calendars) == 0 {
		return (b.scope.Last + 1).Time().Unix()
	}
	var lastEnd, lastTradingEnd int64
	for index, c := range selection.Calendars {
		end := b.zones[c.Index].ranges[0].End
		lastEnd = max(lastEnd, end)
		if selection.TradingDays[index].Contains(b.scope.Last) {
			lastTradingEnd = max(lastTradingEnd, end)
		}
	}
	return cmp.Or(lastTradingEnd, lastEnd)
}

// addProgress lists the stores of c that are behind or overdue.
func (b *coverageBuilder) addProgress(c cohort[progress]) {
	if index := c.key.calendar.Index; index >= len(b.zones) || len(b.zones[index].ranges) == 0 {
		return
	}
	if released := b.now.getPlausibleRelease(c.key.released); released != c.key.released {
		// The key may omit the opening times, which matter at this earlier release.
		for _, code := range c.stores.AppendCodes(nil, b.available) {
			key := progress{released, c.key.calendar, b.layout.StoreLayouts[code].OpenedAt, c.key.closedAt}
			b.addProgress(cohort[progress]{key, storeset.Sparse{}.Append(code)})
		}
		return
	}
	zone := &b.zones[c.key.calendar.Index]
	unreleased := c.key.findFirstUnreleased(zone)
	if unreleased < zone.overdueEnd {
		if c.stores.AddTo(&b.lists.Behind, b.available) {
			b.hasListedStore, b.behindCohorts = true, append(b.behindCohorts, cohort[int64]{c.key.released, c.stores})
		}
		return
	}
	if (!b.hasCurrentStore || unreleased < b.firstUnreleased) && c.stores.Overlaps(b.available) {
		b.hasCurrentStore, b.firstUnreleased = true, min(b.firstUnreleased, unreleased)
	}
	if c.key.isOverdue(zone, getRevisableSeconds(b.layout)) {
		c.stores.AddTo(&b.lists.Overdue, b.available)
	}
}

// findFirstUnreleased returns the first time of a range that the stores lack, or never. It expects a release of every
// hour from a store's opened to its closed date. A closure explains why an hour has no sales, but only its release
// shows that it has none.
func (p *progress) findFirstUnreleased(zone *zoneTimes) int64 {
	unreleased := int64(never)
	for _, times := range zone.ranges {
		if start := max(p.released, times.Start, p.openedAt); start < min(times.End, p.closedAt) {
			unreleased = min(unreleased, start)
		}
	}
	return unreleased
}

// isOverdue reports whether stores that are not behind belong to model.Caveats.Overdue.
func (p *progress) isOverdue(zone *zoneTimes, revisableSeconds int64) bool {
	isRevisable := func(times layout.TimeRange) bool {
		return max(times.Start, p.openedAt, p.released-revisableSeconds) < min(times.End, p.released)
	}
	return p.released < min(zone.overdueEnd, p.closedAt) && slices.ContainsFunc(zone.ranges, isRevisable)
}

// getRevisableSeconds returns how long a late sale or a return can change an hour. Raw data is deleted a day at a time,
// so a refund can still be linked to a sale of the day before the window.
func getRevisableSeconds(l *layout.Layout) int64 {
	return int64(l.Catalog.CorrectionWindowDays+1) * cell.SecondsPerDay
}

func (b *coverageBuilder) findReturns(kind returnKind) storeset.Sparse {
	for _, c := range b.index.returns {
		if c.key == kind {
			return c.stores
		}
	}
	return nil
}

func (b *coverageBuilder) addWithholdingStores() {
	for _, c := range b.index.days[withheldDays] {
		if slices.ContainsFunc(b.scope.Ranges, c.key.Overlaps) && c.stores.AddTo(&b.lists.Withholding, b.available) {
			b.hasListedStore = true
		}
	}
	if b.scope.RefundsByReturnDate && b.findReturns(undatedReturns).AddTo(&b.lists.Withholding, b.available) {
		b.hasListedStore = true
	}
}

func (b *coverageBuilder) addCaveats() {
	if flagged := b.FindFlaggedDays(b.scope, layout.FlagUnverified); flagged != nil {
		flagged.AddStoresTo(&b.lists.Unverified)
		b.hasInexactDay = true
	}
	if flagged := b.FindFlaggedDays(b.scope, layout.FlagUnallocatedReplay); flagged != nil {
		flagged.AddStoresTo(&b.lists.UnallocatedReplay)
	}
}
