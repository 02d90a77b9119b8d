package query

import (
	"encoding/binary"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/query/coverage"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/query/scan"
	"github.com/storesum/storesum/internal/cell"
)

// tagInput collects what an answer depends on.
type tagInput struct{ bytes []byte }

var tagInputPool = sync.Pool{New: func() any { return new(tagInput) }}

func (t *tagInput) addWord(word uint64) { t.bytes = binary.LittleEndian.AppendUint64(t.bytes, word) }

func (t *tagInput) getHash() uint64 { return max(1, xxh3.Hash(t.bytes)) }

// computeTags hashes everything that the answer depends on, and nothing else: neither a cut, nor a store that no query
// selects, nor a time without an effect. A version names one content, so it needs no sums.
//
// The second tag is that of an answer in which stores_of leaves a query without stores. Whether it does follows from
// what the first one hashes, so a caller's tag is current if it is either of them.
func (r *batchRun) computeTags(now coverage.ChainTime) (tags [2]uint64) {
	input := tagInputPool.Get().(*tagInput)
	defer tagInputPool.Put(input)
	input.bytes = append(input.bytes[:0], r.revision.Catalog.ChainID...)
	input.addWord(r.revision.Catalog.Revision)
	if r.today != nil {
		input.addWord(uint64(*r.today))
	}
	for index := range r.entries {
		entry := &r.entries[index]
		input.bytes = append(input.bytes, entry.digest[:]...)
		if minVersions := r.queries[index].MinVersions; len(minVersions) > 0 { // An unknown id is an error of the query.
			text, _ := json.Marshal(minVersions) // A map of strings to integers always encodes.
			input.bytes = append(input.bytes, text...)
		}
		if entry.err != nil {
			continue
		}
		hasSameScope := func(other batchEntry) bool { return other.err == nil && other.plan.HasSameScope(&entry.plan.Scope) }
		if !slices.ContainsFunc(r.entries[:index], hasSameScope) {
			input.addWord(r.view.HashTime(&entry.plan.Scope, now))
			r.addTimesOfSums(input, entry.plan, now)
		}
		// A query with stores_of has some of the stores of an earlier one.
		hasSameStores := func(other batchEntry) bool {
			return other.err == nil && !other.isDependent && other.stores.HasSameStores(entry.stores)
		}
		if !entry.isDependent && !slices.ContainsFunc(r.entries[:index], hasSameStores) {
			input.addWord(r.cuts.Status.HashStores(entry.stores, r.cuts.Unavailable))
		}
	}
	for _, word := range r.cuts.Unavailable {
		input.addWord(word)
	}
	tags[0] = input.getHash()
	for _, entry := range r.listEntries(true) {
		scope := entry.plan.Scope
		scope.Selection = noStores
		input.addWord(r.view.HashTime(&scope, now))
	}
	tags[1] = input.getHash()
	return tags
}

var noStores = &layout.Selection{}

// addTimesOfSums adds what the sums and the left-out stores of the scope of p take from the time.
func (r *batchRun) addTimesOfSums(input *tagInput, p *scan.Plan, now coverage.ChainTime) {
	if p.Spec.ChainTime != 0 && r.revision.closedStores.Overlaps(p.Selection.Mask) {
		input.addWord(uint64(p.Spec.ChainTime))
	}
	for index := 0; index < len(p.Selection.Calendars) && len(p.Ranges) > 1; index++ {
		lastHour := time.Unix(p.Spec.OverdueThrough-cell.SecondsPerHour, 0)
		lastDueDay, _ := p.Selection.Calendars[index].Rules.GetSlot(lastHour)
		input.addWord(uint64(min(max(lastDueDay, p.First-1), p.Last)))
	}
	// Hours expire without a new version, at each replica's checkpoint after the retention.
	const marginDays = 2
	retentionDays := cell.Day(r.revision.Catalog.HourlyRetentionDays)
	lastExpiredDay := cell.GetDay(time.Unix(now.GetLatest(), 0).UTC()) - retentionDays + marginDays
	for _, days := range p.Ranges {
		switch {
		case retentionDays == 0 || days.First > lastExpiredDay:
			input.addWord(0)
		case days.Last < lastExpiredDay-3*marginDays:
			input.addWord(1)
		default:
			input.addWord(uint64(now.GetLatest() / cell.SecondsPerHour))
		}
	}
}
