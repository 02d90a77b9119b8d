package coverage

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

// gapBeforeRecording is the reason of a gap that the aggregator derives from a store's first recorded day.
const gapBeforeRecording wire.Gap_Reason = -1

// GapGroup is a model.Gap that several stores share.
type GapGroup struct {
	// Stores is ascending. Batches share it, so the caller must not modify its elements.
	Stores           []chain.StoreCode
	From, To, Reason string
	Days             cell.DayRange
	reason           wire.Gap_Reason
	// packedStores is nil, or the output of AppendPackedStores.
	packedStores []byte
}

// SetStores replaces Stores, and drops their cached encoding.
func (g *GapGroup) SetStores(stores []uint32) { g.Stores, g.packedStores = stores, nil }

// AppendPackedStores appends, as a varint for each store, the number of codes skipped since the previous one.
func (g *GapGroup) AppendPackedStores(output []byte) []byte {
	if g.packedStores != nil {
		return append(output, g.packedStores...)
	}
	var nextCode chain.StoreCode
	for _, code := range g.Stores {
		output, nextCode = binary.AppendUvarint(output, uint64(code-nextCode)), code+1
	}
	return output
}

type gapKey struct {
	first, last cell.Day
	reason      wire.Gap_Reason
}

type storesByGap map[gapKey][]chain.StoreCode

func newGapGroup(gap gapKey, stores model.StoreSet) GapGroup {
	reason := model.GapBeforeRecording
	if gap.reason != gapBeforeRecording {
		reason = strings.ToLower(gap.reason.String())
	}
	days := cell.DayRange{First: gap.first, Last: gap.last}
	codes := slices.AppendSeq(make([]chain.StoreCode, 0, stores.Count()), stores.IterateCodes())
	group := GapGroup{codes, gap.first.String(), gap.last.String(), reason, days, gap.reason, nil}
	group.packedStores = group.AppendPackedStores(nil)
	return group
}

// getGapGroup shares a group among batches. Every store is in that of a comparison with a year before the history.
func (t *Tracker) getGapGroup(gap gapKey, stores shardSets) GapGroup {
	codes := stores.toStoreSet(t.layout)
	key, _ := binary.Append(fmt.Append(nil, gap), binary.LittleEndian, []uint64(codes)) // A []uint64 always encodes.
	return t.gapGroups.GetValue(key, func() (GapGroup, int) {
		const bytesPerStore = 6
		return newGapGroup(gap, codes), bytesPerStore * codes.Count()
	})
}

func (g *GapGroup) getKey() gapKey { return gapKey{g.Days.First, g.Days.Last, g.reason} }

func compareGapGroups(a, b GapGroup) int {
	x, y := a.getKey(), b.getKey()
	return cmp.Or(cmp.Compare(x.first, y.first), cmp.Compare(x.last, y.last), cmp.Compare(x.reason, y.reason))
}

// gapScope holds the range and the available stores of one query.
type gapScope struct {
	first, last  cell.Day
	stores       model.StoreSet
	isWholeChain bool
	// firstCode and endCode, which is exclusive, bound stores.
	firstCode, endCode chain.StoreCode
}

func (s *gapScope) overlapsGap(gap gapKey) bool {
	return max(gap.first, s.first) <= min(gap.last, s.last)
}

// trimStores returns the part of codes, which ascend, from firstCode to endCode. A page of one store or district then
// does not visit the gaps of the whole chain.
func trimStores(codes []chain.StoreCode, firstCode, endCode chain.StoreCode) []chain.StoreCode {
	start, _ := slices.BinarySearch(codes, firstCode)
	count, _ := slices.BinarySearch(codes[start:], endCode)
	return codes[start:][:count]
}

// gapCollector lists the gaps of a batch.
type gapCollector struct {
	index *gapIndex
	// scopes selects the reported gaps that listGroups includes.
	scopes []*gapScope
	// first is the earliest day of any query. The days before a store's recording are listed from it.
	first           cell.Day
	beforeRecording map[gapKey]shardSets
	// codes is the storage of the results of listStoresInScope.
	codes []chain.StoreCode
}

// hasGap reports whether a store of scope has reported a gap in its range: a cleared one, or else any other.
func (x *gapIndex) hasGap(scope *gapScope, isCleared bool) bool {
	for index := range x.groups {
		if group := &x.groups[index]; scope.overlapsGap(group.getKey()) && group.reason.IsCleared() == isCleared &&
			slices.ContainsFunc(trimStores(group.Stores, scope.firstCode, scope.endCode), scope.stores.Contains) {
			return true
		}
	}
	return false
}

func (b *coverageBuilder) newGapScope() *gapScope {
	stores := b.scope.Selection.StoreSet
	if len(b.unavailable) > 0 {
		stores = slices.Clone(stores)
		for index := range min(len(stores), len(b.unavailable)) {
			stores[index] &^= b.unavailable[index]
		}
	}
	firstWord := slices.IndexFunc(stores, func(word uint64) bool { return word != 0 })
	return &gapScope{
		b.scope.First, b.scope.Last, stores, stores.Count() == len(b.layout.StoreLayouts),
		chain.StoreCode(64 * max(0, firstWord)), chain.StoreCode(64 * len(stores)),
	}
}

func (b *coverageBuilder) addGapsBeforeRecording(stores *layout.ShardSelection, status *Status) {
	shard := &b.layout.Shards[stores.Code]
	for _, c := range status.getRecordings() {
		isRecorded := c.value.firstDay <= b.scope.First || c.value.schedule.Class == 0
		if isRecorded && c.value.firstDay >= b.firstRecordedDay {
			continue
		}
		for index := range c.iterateSelected(stores) {
			code, firstDay := shard.Stores[index], c.value.firstDay
			b.firstRecordedDay = min(b.firstRecordedDay, firstDay)
			if isRecorded {
				break
			}
			// Only a clearing gives a released time to a store without a version, and its gaps then list those days.
			if isRemovedAndEmpty(b.layout, code, firstDay) || status.Versions[index] == 0 && status.ReleasedThrough[index] > 0 {
				continue
			}
			if firstDay == noRecordedDay {
				// Later days have not ended, or the store is behind on them.
				firstDay = b.layout.StoreLayouts[code].GetDay(b.now.getPlausibleRelease(status.ReleasedThrough[index]))
			}
			for _, group := range b.findUnrecordedDays(code, shard.Schedules[index], firstDay) {
				group.addStores(stores, c.stores)
				b.hasListedStore = true
			}
			break // One store stands for its cohort.
		}
	}
}

// unrecordedDays holds the entries of gapCollector.beforeRecording that a store without records in days belongs to.
type unrecordedDays struct {
	days   gapKey
	groups []shardSets
}

// findUnrecordedDays returns the groups of the trading days before firstDay that the range overlaps.
func (b *coverageBuilder) findUnrecordedDays(
	code chain.StoreCode, schedule layout.StoreSchedule, firstDay cell.Day,
) []shardSets {
	if b.unrecordedDays == nil {
		b.unrecordedDays = make([]unrecordedDays, b.layout.ScheduleClassCount)
	}
	last := &b.unrecordedDays[schedule.Class]
	days := gapKey{max(b.gaps.first, schedule.Opened), firstDay - 1, gapBeforeRecording}
	if last.days == days {
		return last.groups
	}
	last.days, last.groups = days, last.groups[:0]
	visitTradingParts(b.layout, code, days, func(part gapKey) {
		if b.layout.Catalog.Stores[code].SkipWeeklyClosures(max(part.first, b.scope.First)) <= min(part.last, b.scope.Last) {
			if b.gaps.beforeRecording[part] == nil {
				b.gaps.beforeRecording[part] = make(shardSets, len(b.statuses))
			}
			last.groups = append(last.groups, b.gaps.beforeRecording[part])
		}
	})
	return last.groups
}

// listGroups returns the groups in order of their dates.
func (c *gapCollector) listGroups(t *Tracker) (groups []GapGroup) {
	groupCount := len(c.beforeRecording)
	for index := range c.index.groups {
		gap := c.index.groups[index].getKey()
		if slices.ContainsFunc(c.scopes, func(scope *gapScope) bool { return scope.overlapsGap(gap) && scope.isWholeChain }) {
			groupCount++
		}
	}
	groups = slices.Grow(groups, groupCount)
	for index := range c.index.groups {
		if stores := c.listStoresInScope(&c.index.groups[index]); len(stores) > 0 {
			groups = append(groups, c.index.groups[index])
			if group := &groups[len(groups)-1]; len(stores) < len(group.Stores) {
				group.SetStores(stores)
			}
		}
	}
	for gap, stores := range c.beforeRecording {
		groups = append(groups, t.getGapGroup(gap, stores))
	}
	if len(c.beforeRecording) > 0 {
		slices.SortFunc(groups, compareGapGroups)
	}
	return groups
}

// listStoresInScope returns the stores of group that are in a scope whose range overlaps the gap.
func (c *gapCollector) listStoresInScope(group *GapGroup) []chain.StoreCode {
	sets := make([]model.StoreSet, 0, 16) // Enough to stay on the stack for most batches.
	firstCode, endCode := chain.StoreCode(chain.MaxStores), chain.StoreCode(0)
	for _, scope := range c.scopes {
		switch {
		case !scope.overlapsGap(group.getKey()):
		case scope.isWholeChain:
			return group.Stores
		default:
			sets, firstCode, endCode = append(sets, scope.stores), min(firstCode, scope.firstCode), max(endCode, scope.endCode)
		}
	}
	if len(sets) == 0 {
		return nil
	}
	start := len(c.codes)
	for _, code := range trimStores(group.Stores, firstCode, endCode) {
		if slices.ContainsFunc(sets, func(set model.StoreSet) bool { return set.Contains(code) }) {
			c.codes = append(c.codes, code)
		}
	}
	return slices.Clip(c.codes[start:])
}

// ExpandGaps returns one gap for each store of groups, in order of store id.
func (t *Tracker) ExpandGaps(groups []GapGroup) (gaps []model.Gap) {
	l := t.layout
	var keys []uint64 // The store's rank, above the group's index.
	for index, group := range groups {
		for _, code := range group.Stores {
			keys = append(keys, uint64(l.Stores.Ranks[code])<<32|uint64(index))
		}
	}
	slices.Sort(keys)
	gaps = slices.Grow(gaps, len(keys))
	for _, key := range keys {
		group := &groups[uint32(key)]
		gaps = append(gaps, model.Gap{Store: l.Stores.Labels[key>>32], From: group.From, To: group.To, Reason: group.Reason})
	}
	return gaps
}
