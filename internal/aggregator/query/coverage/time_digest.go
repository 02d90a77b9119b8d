package coverage

import (
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
)

// HashTime hashes what the coverage of scope, and of each non-empty part of its stores, takes from now. So the result
// stays the same while the clock advances without an effect, as it does for a store that releases on time.
func (v *View) HashTime(scope *layout.Scope, now ChainTime) (digest uint64) {
	b := coverageBuilder{View: v, scope: scope, now: now}
	if scope.Selection.StoreCount == 0 {
		end := b.findRangeEnd()
		return hashWords(min(now.Median, end), convertToWord(end <= now.GetLatest()))
	}
	doubts := v.getScopeDoubts(scope)
	b.computeZones()
	var lastEnd int64
	for _, c := range scope.Selection.Calendars {
		end := b.zones[c.Index].ranges[0].End
		lastEnd = max(lastEnd, end)
		digest += hashWords(int64(c.Index), convertToWord(end <= now.GetLatest()))
	}
	// The order of the cohorts differs between nodes, so their hashes are added. One cohort stands for all that have the
	// same effect, which saves the search for a selected store in most of them.
	effects, hasCurrentStore, hasStoreBehind := make([]progressEffect, 0, 32), false, false
	for index := range v.getIndex().progress {
		c := &v.index.progress[index]
		if zone := c.key.calendar.Index; zone >= len(b.zones) || len(b.zones[zone].ranges) == 0 {
			continue
		}
		effect := b.findEffect(&c.key)
		if effect.isBehind && hasStoreBehind || slices.Contains(effects, effect) || !c.stores.Overlaps(doubts.available) {
			continue
		}
		effects = append(effects, effect)
		hasCurrentStore, hasStoreBehind = hasCurrentStore || !effect.isBehind, hasStoreBehind || effect.isBehind
		switch {
		case effect.isImplausible: // Its stores count one by one, from their openings.
			digest += hashWords(int64(effect.zone), effect.released, now.Clock, now.Median)
		case !effect.isBehind:
			digest += hashWords(int64(effect.zone), effect.unreleased, effect.released, effect.openedAt, effect.closedAt,
				min(now.findThrough(effect.unreleased), lastEnd))
		}
	}
	if hasStoreBehind || !hasCurrentStore { // A part without a current store is through the median.
		digest += hashWords(min(now.Median, lastEnd))
	}
	return digest
}

// progressEffect is what a cohort contributes to the coverage of one scope. It is the same for all that are behind.
type progressEffect struct {
	zone       int
	unreleased int64
	// The next three identify a cohort that is overdue or implausible.
	released, openedAt, closedAt int64
	isBehind, isImplausible      bool
}

func (b *coverageBuilder) findEffect(p *progress) progressEffect {
	zone := &b.zones[p.calendar.Index]
	effect := progressEffect{zone: p.calendar.Index, unreleased: p.findFirstUnreleased(zone)}
	switch {
	case b.now.getPlausibleRelease(p.released) != p.released:
		return progressEffect{zone: effect.zone, released: p.released, isImplausible: true}
	case effect.unreleased < zone.overdueEnd:
		return progressEffect{isBehind: true}
	case p.isOverdue(zone, getRevisableSeconds(b.layout)):
		effect.released, effect.openedAt, effect.closedAt = p.released, p.openedAt, p.closedAt
	case effect.unreleased == never: // It cannot fall behind in any zone.
		effect.zone = 0
	}
	return effect
}

func hashWords(words ...int64) uint64 {
	input := make([]byte, 0, 64)
	for _, word := range words {
		input = binary.LittleEndian.AppendUint64(input, uint64(word))
	}
	return xxh3.Hash(input)
}

func convertToWord(isSet bool) int64 {
	if isSet {
		return 1
	}
	return 0
}
