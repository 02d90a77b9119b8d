package coverage

import (
	"encoding/binary"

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
	currentCount := 0
	// The order of the cohorts differs between nodes, so their hashes are added.
	for _, c := range v.getIndex().progress {
		index := c.key.calendar.Index
		if index >= len(b.zones) || len(b.zones[index].ranges) == 0 {
			continue
		}
		storeCount := c.stores.CountIn(doubts.available)
		if storeCount == 0 {
			continue
		}
		zone := &b.zones[index]
		unreleased := c.key.findFirstUnreleased(zone)
		switch {
		case now.getPlausibleRelease(c.key.released) != c.key.released: // Its stores count one by one, from their openings.
			digest += hashWords(int64(index), c.key.released, now.Clock, now.Median)
		case unreleased >= zone.overdueEnd:
			currentCount += storeCount
			isOverdue := c.key.isOverdue(zone, getRevisableSeconds(v.layout))
			digest += hashWords(int64(index), c.key.released, c.key.openedAt, c.key.closedAt,
				min(now.findThrough(unreleased), lastEnd), convertToWord(isOverdue))
		}
	}
	if currentCount < scope.Selection.StoreCount { // A part without a current store is through the median.
		digest += hashWords(min(now.Median, lastEnd))
	}
	return digest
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
