package coverage

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
)

const (
	// The number of integers in one entry of Status.withholding, gaps and caveats.
	withholdingWidth = 3
	gapWidth         = 4
	caveatWidth      = 8
	// noRecordedDay is the Status.FirstDays entry of a store that has recorded nothing.
	noRecordedDay = cell.MaxDay + 1
	// legacySilentDays is the length of a till outage up to which a gateway without RecordingSince reports it as a gap.
	legacySilentDays = 27
)

// Status holds the versions and coverage inputs of one ShardState under one layout. It is built once and shared by
// queries. A store index is a position in the shard's ascending codes.
type Status struct {
	State *ShardState
	// These are by store index. FirstDays has the first day that the store recorded, or noRecordedDay.
	Versions        []uint64
	ReleasedThrough []int64
	FirstDays       []int32
	// Unavailable lists the stores that no query may answer for.
	Unavailable []chain.StoreCode
	// GetPackedVersions returns the whole shard's model.VersionSegment.Packed.
	GetPackedVersions func() []byte

	// withholding has the store index, first day and last day of each range.
	withholding []int32
	// pendingReturns has store indexes, and undatedReturns those whose gateway does not list the days in withholding.
	pendingReturns, undatedReturns []int32
	// gaps has the store index, first day, last day and reason of each gap.
	gaps []int32
	// caveats has the store index, first day, last day, product, is_unconditional, both halves of complete_members and
	// kind of each wire.Caveat. Successive statuses share it, and productCaveats, until one changes.
	caveats, productCaveats []int32
	// releasedCounts counts the stores that enter the median, by the time up to which they have released.
	releasedCounts []releasedCount
	shard          *layout.Shard
	summaries      []*wire.Summary // By store index.
	postings       *lazyPostingIndex
	// storeHashes has, by store index, a hash of all that an answer takes from the store. hashSum is their sum.
	storeHashes []uint64
	hashSum     uint64
}

// emptyStatus has no store.
var emptyStatus = &Status{}

// GetSummary returns the summary of a store, or nil if the store has no state.
func (s *Status) GetSummary(storeIndex int) *wire.Summary { return s.summaries[storeIndex] }

type releasedCount struct {
	released int64
	count    int
}

// buildStatus returns the status of state. It copies what it can from previous, which may be nil.
func buildStatus(l *layout.Layout, shard chain.ShardCode, state *ShardState, previous *Status) *Status {
	codes := l.Shards[shard].Stores
	status := &Status{
		State: state, shard: &l.Shards[shard], summaries: make([]*wire.Summary, len(codes)),
		Versions: make([]uint64, len(codes)), ReleasedThrough: make([]int64, len(codes)),
		FirstDays: make([]int32, len(codes)), storeHashes: make([]uint64, len(codes)),
		withholding: make([]int32, 0, withholdingWidth*len(codes)),
	}
	var unavailable []chain.StoreCode
	if previous != nil {
		status.gaps, unavailable = make([]int32, 0, len(previous.gaps)), previous.Unavailable
	}
	// A summary is immutable. Reading one costs several cache misses, so runs of unchanged stores are copied instead.
	runStart := 0
	for index, code := range codes {
		store := state.GetStore(index)
		status.summaries[index] = store.Summary
		isListed := len(unavailable) > 0 && unavailable[0] == code
		if isListed {
			unavailable = unavailable[1:]
		}
		if previous != nil && store == previous.State.GetStore(index) && !isListed {
			continue
		}
		status.copyStores(previous, runStart, index)
		runStart = index + 1
		status.addStore(l, int32(index), code, store)
	}
	status.copyStores(previous, runStart, len(codes))
	caveats, isUnchanged := listCaveats(l.Catalog, codes, status.summaries, previous)
	status.caveats = caveats
	if isUnchanged {
		status.productCaveats = previous.productCaveats
	} else {
		status.productCaveats = selectProductCaveats(caveats)
	}
	if summaries := status.summaries; previous != nil && slices.EqualFunc(summaries, previous.summaries, hasSameMarks) {
		status.postings = previous.postings
	} else {
		status.postings = &lazyPostingIndex{sync.OnceValue(func() *postingIndex { return newPostingIndex(summaries) })}
	}
	indexStatus(l, shard, status)
	return status
}

func (s *Status) addStore(l *layout.Layout, index int32, code chain.StoreCode, state StoreState) {
	store, entry, gapStart := &l.StoreLayouts[code], &l.Catalog.Stores[code], len(s.gaps)
	if state.IsUnavailable || entry.IsMissing || replica.IsRestored(state.Summary, state.RestoreEpoch, entry) {
		s.Unavailable = append(s.Unavailable, code)
	}
	if adjusted := clearing.AdjustSummary(state.Summary, entry); adjusted != nil && !state.IsUnavailable {
		s.addSummary(index, store, adjusted)
	}
	if state.HasConflict { // No summary has this gap yet.
		s.addGap(index, int32(state.Conflict.First), int32(state.Conflict.Last), wire.Gap_SECOND_GATEWAY)
	}
	s.Versions[index], s.FirstDays[index] = state.Summary.GetVersion(), int32(findFirstRecordedDay(store, state))
	// A conflict, or an epoch past the accepted loss of a restore, changes the gaps without a new version.
	hash := hashWords(int64(code), int64(s.Versions[index]), int64(state.Summary.GetDigest()), s.ReleasedThrough[index])
	for gap := range slices.Chunk(s.gaps[gapStart:], gapWidth) {
		hash = hashWords(int64(hash), int64(gap[1]), int64(gap[2]), int64(gap[3]))
	}
	s.storeHashes[index] = hash
}

// copyStores appends what previous holds for the store indexes from start to end, exclusive.
func (s *Status) copyStores(previous *Status, start, end int) {
	if start == end {
		return
	}
	copy(s.storeHashes[start:end], previous.storeHashes[start:])
	copy(s.Versions[start:end], previous.Versions[start:])
	copy(s.ReleasedThrough[start:end], previous.ReleasedThrough[start:])
	copy(s.FirstDays[start:end], previous.FirstDays[start:])
	appendEntries := func(target, entries []int32, width int) []int32 {
		return append(target, findStoreEntries(entries, width, start, end)...)
	}
	s.withholding = appendEntries(s.withholding, previous.withholding, withholdingWidth)
	s.gaps = appendEntries(s.gaps, previous.gaps, gapWidth)
	s.pendingReturns = appendEntries(s.pendingReturns, previous.pendingReturns, 1)
	s.undatedReturns = appendEntries(s.undatedReturns, previous.undatedReturns, 1)
}

func (s *Status) addGap(storeIndex, first, last int32, reason wire.Gap_Reason) {
	s.gaps = append(s.gaps, storeIndex, first, last, int32(reason))
}

func (s *Status) addSummary(index int32, store *layout.Store, summary *wire.Summary) {
	s.ReleasedThrough[index] = summary.ReleasedThrough
	for _, days := range summary.Withholding {
		s.withholding = append(s.withholding, index, days.GetFirst(), days.GetLast())
	}
	for _, gap := range summary.Gaps {
		s.addGap(index, gap.GetFirst(), gap.GetLast(), gap.GetReason())
	}
	if summary.HasPendingReturns {
		s.pendingReturns = append(s.pendingReturns, index)
	}
	if summary.RecordingSince != 0 {
		return
	}
	// A gateway without a day close gives no dates for its pending returns, and stops reporting a long till outage.
	if summary.HasPendingReturns {
		s.undatedReturns = append(s.undatedReturns, index)
	}
	unreportedSince := summary.RecordedThrough + legacySilentDays*cell.HoursPerDay*cell.SecondsPerHour
	if summary.RecordedThrough > 0 && summary.ReleasedThrough > unreportedSince {
		first, last := store.GetDay(unreportedSince)-1, store.GetDay(summary.ReleasedThrough)-1
		s.addGap(index, int32(first), int32(last), wire.Gap_NO_TRANSACTIONS)
	}
}

// findFirstRecordedDay returns the day that the store's summary states or else its first day with released or withheld
// amounts, or noRecordedDay.
func findFirstRecordedDay(store *layout.Store, state StoreState) cell.Day {
	summary, first := state.Summary, state.FirstCellDay
	if summary == nil {
		return noRecordedDay
	}
	if summary.RecordingSince != 0 {
		return min(store.GetDay(summary.RecordingSince), noRecordedDay)
	}
	for _, days := range summary.Withholding {
		first = min(first, cell.Day(days.GetFirst()))
	}
	return first
}

// indexStatus derives the fields that follow from the lists of status.
func indexStatus(l *layout.Layout, shard chain.ShardCode, status *Status) {
	for index, released := range status.ReleasedThrough {
		// A store that has sent nothing, or has released its last trading day, says nothing about the time.
		if released <= 0 || released >= l.Shards[shard].ClosedAt[index] {
			continue
		}
		position := slices.IndexFunc(status.releasedCounts, func(c releasedCount) bool { return c.released == released })
		if position < 0 {
			status.releasedCounts = append(status.releasedCounts, releasedCount{released, 1})
		} else {
			status.releasedCounts[position].count++
		}
	}
	status.GetPackedVersions = sync.OnceValue(func() []byte {
		packed := make([]byte, 0, 2*len(status.Versions))
		for _, version := range status.Versions {
			packed = binary.AppendUvarint(packed, version)
		}
		return packed
	})
	for _, hash := range status.storeHashes {
		status.hashSum += hash
	}
}
