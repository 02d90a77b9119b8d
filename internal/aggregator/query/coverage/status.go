package coverage

import (
	"encoding/binary"
	"slices"
	"sync"
	"weak"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/clearing"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/replica"
	"github.com/storesum/storesum/internal/aggregator/storage"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/wire"
	"github.com/storesum/storesum/internal/wire/querypb"
)

const (
	// The number of integers in one entry of ShardStatus.Withholding, GapList.Entries and GapList.Caveats.
	withholdingWidth = 3
	gapWidth         = 4
	caveatWidth      = 8
	// noRecordedDay is the ShardStatus.FirstDays entry of a store that has recorded nothing.
	noRecordedDay = cell.MaxDay + 1
	// legacySilentDays is the length of a till outage up to which a gateway without RecordingSince reports it as a gap.
	legacySilentDays = 27
)

// Status holds the versions and coverage inputs of one snapshot. It is built once and shared by queries.
type Status struct {
	*querypb.ShardStatus
	gaps gapList
	// releasedCounts counts the stores that enter the median, by the time up to which they have released.
	releasedCounts []releasedCount
	// GetPackedVersions returns the whole shard's model.VersionSegment.Packed.
	GetPackedVersions func() []byte
	// GetEncoding returns the encoded ShardStatus and its fingerprint, which is not 0.
	GetEncoding func() ([]byte, uint64)

	// The remaining fields are set only in a local status.

	// source is weak so that an idle node does not retain an old snapshot.
	source          weak.Pointer[storage.ShardSnapshot]
	conflicts       *replica.Conflicts
	shard           *layout.Shard
	summaries       []*wire.Summary // By store index.
	getPostingIndex func() *postingIndex
	// DamagedStores lists the stores that await repair.
	DamagedStores []chain.StoreCode
}

// emptyStatus has no store.
var emptyStatus = &Status{ShardStatus: &querypb.ShardStatus{}}

// GetSummary returns the summary of a store in a local status, or nil if the store has no state.
func (s *Status) GetSummary(storeIndex int) *wire.Summary { return s.summaries[storeIndex] }

// gapList is a querypb.GapList. Successive statuses share it until a gap changes. The zero value has no gaps.
type gapList struct {
	entries, caveats []int32
	encoded          []byte
	fingerprint      uint64
	// productCaveats is the result of selectProductCaveats.
	productCaveats []int32
}

func newGapList(entries, caveats []int32) gapList {
	if len(entries)+len(caveats) == 0 {
		return gapList{}
	}
	// A message without strings always encodes.
	encoded, _ := proto.Marshal(&querypb.GapList{Entries: entries, Caveats: caveats})
	return newEncodedGapList(entries, caveats, encoded)
}

func newEncodedGapList(entries, caveats []int32, encoded []byte) gapList {
	return gapList{entries, caveats, encoded, computeFingerprint(encoded), selectProductCaveats(caveats)}
}

type releasedCount struct {
	released int64
	count    int
}

func (s *Status) GetFingerprint() uint64 {
	_, fingerprint := s.GetEncoding()
	return fingerprint
}

// HasSameConflicts reports whether two local statuses list the same days of fenced gateways.
func (s *Status) HasSameConflicts(other *Status) bool { return s.conflicts == other.conflicts }

// GetLocalStatus returns the status of a local snapshot, which must have the catalog's stores.
func (t *Tracker) GetLocalStatus(
	shard chain.ShardCode, snapshot *storage.ShardSnapshot, conflicts *replica.Conflicts,
) *Status {
	cached := &t.localStatuses[shard]
	cached.mutex.Lock() // The queries that one publication releases from their barriers would each build the status.
	defer cached.mutex.Unlock()
	l, codes, previous := t.layout, t.layout.Shards[shard].Stores, cached.status
	if previous != nil && previous.source.Value() == snapshot && previous.conflicts == conflicts {
		return previous
	}
	status := &Status{source: weak.Make(snapshot), conflicts: conflicts, ShardStatus: &querypb.ShardStatus{
		Versions: snapshot.GetVersions(), ReleasedThrough: make([]int64, len(codes)), FirstDays: make([]int32, len(codes)),
		Withholding: make([]int32, 0, withholdingWidth*len(codes)),
	}}
	status.shard, status.summaries = &l.Shards[shard], make([]*wire.Summary, len(codes))
	canCopy := previous != nil && previous.conflicts == conflicts
	if canCopy {
		status.gaps.entries = make([]int32, 0, len(previous.gaps.entries))
	}
	// A summary is immutable. Reading one costs several cache misses, so runs of unchanged stores are copied instead.
	runStart := 0
	for index, code := range codes {
		summary := snapshot.GetSummary(index)
		status.summaries[index] = summary
		if canCopy && summary != nil && summary == previous.summaries[index] {
			continue
		}
		status.copyStores(previous, runStart, index)
		runStart = index + 1
		store := &l.StoreLayouts[code]
		if summary == nil && snapshot.IsDamaged(index) {
			status.DamagedStores = append(status.DamagedStores, code)
		} else if adjusted := clearing.AdjustSummary(summary, &l.Catalog.Stores[code]); adjusted != nil {
			status.addSummary(int32(index), store, adjusted)
		}
		if days, hasConflict := (*conflicts)[code]; hasConflict {
			status.addGap(int32(index), int32(days.First), int32(days.Last), wire.Gap_SECOND_GATEWAY)
		}
		if previous != nil && previous.Versions[index] == status.Versions[index] {
			status.FirstDays[index] = previous.FirstDays[index]
		} else {
			status.FirstDays[index] = int32(findFirstRecordedDay(store, snapshot, index))
		}
	}
	status.copyStores(previous, runStart, len(codes))
	caveats, isUnchanged := listCaveats(l.Catalog, codes, status.summaries, previous)
	if isUnchanged && slices.Equal(status.gaps.entries, previous.gaps.entries) {
		status.gaps = previous.gaps
	} else {
		status.gaps = newGapList(status.gaps.entries, caveats)
	}
	if summaries := status.summaries; previous != nil && slices.EqualFunc(summaries, previous.summaries, hasSameMarks) {
		status.getPostingIndex = previous.getPostingIndex
	} else {
		status.getPostingIndex = sync.OnceValue(func() *postingIndex { return newPostingIndex(summaries) })
	}
	status.GapFingerprint = status.gaps.fingerprint
	status.GetEncoding = sync.OnceValues(func() ([]byte, uint64) {
		encoded, _ := proto.Marshal(status.ShardStatus) // A message without strings always encodes.
		return encoded, computeFingerprint(encoded)
	})
	indexStatus(l, shard, status)
	cached.status = status
	return status
}

// copyStores appends what previous holds for the store indexes from start to end, exclusive.
func (s *Status) copyStores(previous *Status, start, end int) {
	if start == end {
		return
	}
	copy(s.ReleasedThrough[start:end], previous.ReleasedThrough[start:])
	copy(s.FirstDays[start:end], previous.FirstDays[start:])
	appendEntries := func(target, entries []int32, width int) []int32 {
		return append(target, findStoreEntries(entries, width, start, end)...)
	}
	s.Withholding = appendEntries(s.Withholding, previous.Withholding, withholdingWidth)
	s.gaps.entries = appendEntries(s.gaps.entries, previous.gaps.entries, gapWidth)
	s.PendingReturns = appendEntries(s.PendingReturns, previous.PendingReturns, 1)
	s.UndatedReturns = appendEntries(s.UndatedReturns, previous.UndatedReturns, 1)
}

func (s *Status) addGap(storeIndex, first, last int32, reason wire.Gap_Reason) {
	s.gaps.entries = append(s.gaps.entries, storeIndex, first, last, int32(reason))
}

func (s *Status) addSummary(index int32, store *layout.Store, summary *wire.Summary) {
	s.ReleasedThrough[index] = summary.ReleasedThrough
	for _, days := range summary.Withholding {
		s.Withholding = append(s.Withholding, index, days.GetFirst(), days.GetLast())
	}
	for _, gap := range summary.Gaps {
		s.addGap(index, gap.GetFirst(), gap.GetLast(), gap.GetReason())
	}
	if summary.HasPendingReturns {
		s.PendingReturns = append(s.PendingReturns, index)
	}
	if summary.RecordingSince != 0 {
		return
	}
	// A gateway without a day close gives no dates for its pending returns, and stops reporting a long till outage.
	if summary.HasPendingReturns {
		s.UndatedReturns = append(s.UndatedReturns, index)
	}
	unreportedSince := summary.RecordedThrough + legacySilentDays*cell.HoursPerDay*cell.SecondsPerHour
	if summary.RecordedThrough > 0 && summary.ReleasedThrough > unreportedSince {
		first, last := store.GetDay(unreportedSince)-1, store.GetDay(summary.ReleasedThrough)-1
		s.addGap(index, int32(first), int32(last), wire.Gap_NO_TRANSACTIONS)
	}
}

// findFirstRecordedDay returns the day that the store's summary states or else its first day with released or withheld
// amounts, or noRecordedDay.
func findFirstRecordedDay(store *layout.Store, snapshot *storage.ShardSnapshot, storeIndex int) cell.Day {
	summary := snapshot.GetSummary(storeIndex)
	if summary == nil {
		return noRecordedDay
	}
	if summary.RecordingSince != 0 {
		return min(store.GetDay(summary.RecordingSince), noRecordedDay)
	}
	first, found := snapshot.FindFirstDay(storeIndex)
	if !found {
		first = noRecordedDay
	}
	for _, days := range summary.Withholding {
		first = min(first, cell.Day(days.GetFirst()))
	}
	return first
}

func computeFingerprint(encoded []byte) uint64 { return max(1, xxh3.Hash(encoded)) }

// indexStatus derives the fields that local and remote statuses share.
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
}
