package coverage

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/storesum/storesum/client/model"
	"github.com/storesum/storesum/internal/aggregator/query/storeset"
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
	days   cell.DayRange
	reason wire.Gap_Reason
}

func compareGapKeys(a, b gapKey) int {
	return cmp.Or(
		cmp.Compare(a.days.First, b.days.First), cmp.Compare(a.days.Last, b.days.Last), cmp.Compare(a.reason, b.reason))
}

func newGapGroup(gap gapKey, codes []chain.StoreCode) GapGroup {
	reason := model.GapBeforeRecording
	if gap.reason != gapBeforeRecording {
		reason = strings.ToLower(gap.reason.String())
	}
	group := GapGroup{codes, gap.days.First.String(), gap.days.Last.String(), reason, gap.days, gap.reason, nil}
	group.packedStores = group.AppendPackedStores(nil)
	return group
}

// getGapGroup shares a group among batches. Every store is in that of a range that starts before the history.
func (t *Tracker) getGapGroup(gap gapKey, stores model.StoreSet) GapGroup {
	key := make([]byte, 0, 4096) // That stays on the stack for most chains.
	for _, word := range [...]uint64{uint64(gap.days.First), uint64(gap.days.Last), uint64(gap.reason)} {
		key = binary.LittleEndian.AppendUint64(key, word)
	}
	for _, word := range stores {
		key = binary.LittleEndian.AppendUint64(key, word)
	}
	return t.gapGroups.GetValue(key, func() (GapGroup, int) {
		const bytesPerStore = 6
		codes := slices.AppendSeq(make([]chain.StoreCode, 0, stores.Count()), stores.IterateCodes())
		return newGapGroup(gap, codes), bytesPerStore * len(codes)
	})
}

// gapCollector lists the gaps of a batch.
type gapCollector struct {
	*View
	// gapScopes selects the reported gaps that listGroups includes.
	gapScopes []*scopeDoubts
	// first is the earliest day of any query. The days before a store's recording are listed from it.
	first           cell.Day
	beforeRecording map[cell.DayRange]model.StoreSet
}

func (b *coverageBuilder) addReportedGaps(doubts *scopeDoubts) {
	hasGap := false
	for _, c := range b.index.gaps {
		isKnown := &b.hasListedStore
		if c.key.reason.IsCleared() {
			isKnown = &b.hasInexactDay
		}
		if hasGap && *isKnown {
			continue
		}
		if slices.ContainsFunc(b.scope.Ranges, c.key.days.Overlaps) && c.stores.Overlaps(b.available) {
			hasGap, *isKnown = true, true
		}
	}
	if hasGap && !slices.Contains(b.gaps.gapScopes, doubts) {
		b.gaps.gapScopes = append(b.gaps.gapScopes, doubts)
	}
}

// addGapsBeforeRecording returns the first day that any of the stores has recorded, or noRecordedDay.
func (b *coverageBuilder) addGapsBeforeRecording() (firstRecordedDay cell.Day) {
	firstRecordedDay = noRecordedDay
	for _, c := range b.index.recordings {
		days := cell.DayRange{First: max(c.key.unrecorded.First, b.gaps.first), Last: c.key.unrecorded.Last}
		if c.key.firstDay == noRecordedDay { // Later days have not ended, or the stores are behind on them.
			day, _ := c.key.calendar.Rules.GetSlot(time.Unix(b.now.getPlausibleRelease(c.key.released), 0))
			days.Last = min(days.Last, day-1)
		}
		if c.key.firstDay < firstRecordedDay && c.stores.Overlaps(b.available) {
			firstRecordedDay = c.key.firstDay
		}
		if c.key.isGap && days.Overlaps(b.scope.Ranges[0]) && c.stores.Overlaps(b.available) {
			b.gaps.addBeforeRecording(days, c.stores, b.available)
			b.hasListedStore = true
		}
	}
	return firstRecordedDay
}

func (c *gapCollector) addBeforeRecording(days cell.DayRange, stores storeset.Sparse, available storeset.Mask) {
	if c.beforeRecording == nil {
		c.beforeRecording = map[cell.DayRange]model.StoreSet{}
	}
	members := c.beforeRecording[days]
	if members == nil {
		members = c.words.Allocate(available.GetWordCount())[:0]
	}
	stores.AddTo(&members, available)
	c.beforeRecording[days] = members
}

// listGroups returns the groups in order of their dates.
func (c *gapCollector) listGroups() (groups []GapGroup) {
	if len(c.gapScopes) > 0 {
		groups = c.listReportedGroups()
	}
	for days, stores := range c.beforeRecording {
		groups = append(groups, c.tracker.getGapGroup(gapKey{days, gapBeforeRecording}, stores))
	}
	if len(c.beforeRecording) > 0 {
		slices.SortFunc(groups, func(a, b GapGroup) int {
			return compareGapKeys(gapKey{a.Days, a.reason}, gapKey{b.Days, b.reason})
		})
	}
	return groups
}

// listReportedGroups returns each reported gap with those of its stores that are in a scope whose ranges overlap it.
func (c *gapCollector) listReportedGroups() []GapGroup {
	// listed has the index of each gap, and the end of its stores in c.codes. A gap with all of its stores has none there.
	listed := c.words.Allocate(2 * len(c.index.gaps))[:0]
	c.codes = c.codes[:0]
	for index, gap := range c.index.gaps {
		start, scopeCount, isWhole := len(c.codes), 0, false
		for _, s := range c.gapScopes {
			if !isWhole && slices.ContainsFunc(s.ranges, gap.key.days.Overlaps) {
				isWhole = len(s.absent) == 0 && s.selection.StoreCount == len(c.layout.StoreLayouts)
				if !isWhole {
					c.codes, scopeCount = gap.stores.AppendCodes(c.codes, s.available), scopeCount+1
				}
			}
		}
		if isWhole {
			c.codes = c.codes[:start]
		} else if scopeCount > 1 {
			slices.Sort(c.codes[start:])
			c.codes = c.codes[:start+len(slices.Compact(c.codes[start:]))]
		}
		if isWhole || len(c.codes) > start {
			listed = append(listed, uint64(index), uint64(len(c.codes)))
		}
	}
	groups, codes, start := make([]GapGroup, 0, len(listed)/2+len(c.beforeRecording)), slices.Clone(c.codes), uint64(0)
	for entry := range slices.Chunk(listed, 2) {
		groups = append(groups, c.index.gapGroups[entry[0]])
		if end := entry[1]; end > start {
			groups[len(groups)-1].SetStores(codes[start:end:end])
			start = end
		}
	}
	return groups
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
