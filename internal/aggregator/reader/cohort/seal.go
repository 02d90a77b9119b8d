package cohort

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const timeSampleCount = 32

var errExpiredPairs = errors.New("the replicas may differ on which hours of an unfinished day have expired")

// shardState is a shard's sums at a cut, in a form that is equal on every replica.
type shardState struct {
	sums.State
	stamp
	catalog *catalog
	shard   chain.ShardCode
	// time is that up to which the median of about timeSampleCount stores has released.
	time int64
}

// newShardState forms the pairs under the retention of the cut's own time. Every sealer then starts from the state at
// which the one before it ended.
func newShardState(owned *reader.OwnedCut) (*shardState, error) {
	s := &shardState{catalog: getCatalog(owned.Layout), shard: owned.Cut.Shard}
	s.stores, s.revision = s.catalog.getStoreDigest(s.shard), s.catalog.Catalog.Revision
	for index, code := range owned.Layout.Shards[s.shard].Stores {
		if owned.State.GetStore(index).IsUnavailable {
			s.Excluded.Add(index)
			s.excluded = append(s.excluded, code)
		} else if owned.Sums.Cells.IsDamaged(index) {
			return nil, fmt.Errorf("the cells of store %d are damaged", code)
		}
	}
	times := make([]int64, 0, 2*timeSampleCount)
	for index, stores := 0, owned.State.Stores; index < len(stores); index += max(1, len(stores)/timeSampleCount) {
		if summary := stores[index].Summary; summary != nil {
			times = append(times, summary.ReleasedThrough)
		}
	}
	slices.Sort(times)
	if len(times) > 0 {
		s.time = min(max(times[len(times)/2], 0), int64(cell.MaxDay)*cell.SecondsPerDay)
	}
	s.Snapshot = owned.Sums.CopyWithRetention(s.time + sums.RetentionClockMargin)
	s.firstHourlyDay = sums.FindFirstHourlyDay(s.Schema.HourlyRetentionDays, s.time+sums.RetentionClockMargin)
	if day, found := s.Cells.FindExpiredDay(0, cell.MaxDay); found {
		s.expiredEnd = day + 1
	}
	s.unfinishedDays = s.ListUnfinishedDays()
	return s, nil
}

// mayPairByHour reports whether a pair of o whose earlier day is in earlierDays may be compared by hour.
func (s *stamp) mayPairByHour(o sums.OffsetDays, earlierDays cell.DayRange, retentionDays cell.Day) bool {
	laterDays := earlierDays.Shift(o.Offset)
	return o.Offset > 0 && o.Offset <= retentionDays && earlierDays.First <= earlierDays.Last &&
		laterDays.Overlaps(o.Days) && slices.ContainsFunc(s.unfinishedDays, func(days cell.DayRange) bool {
		return days.Overlaps(earlierDays) || days.Overlaps(laterDays)
	})
}

// dependsOnExpiry reports whether the sums depend on when this replica has expired hours. That takes a shard whose
// median store has been silent for hours.
func (s *shardState) dependsOnExpiry(scope *sums.Scope) bool {
	expired := cell.DayRange{First: max(s.firstHourlyDay, s.Schema.FirstRetainedDay), Last: s.expiredEnd - 1}
	return slices.ContainsFunc(scope.Offsets, func(o sums.OffsetDays) bool {
		return s.mayPairByHour(o, expired, s.Schema.HourlyRetentionDays)
	})
}

// AppendChanges implements reader.Part.
func (p *Part) AppendChanges(output []byte, base, next *reader.OwnedCut) ([]byte, error) {
	older, olderError := newShardState(base)
	newer, newerError := newShardState(next)
	if err := errors.Join(olderError, newerError); err != nil {
		return nil, err
	}
	now := p.getTime()
	scope := newer.catalog.getFrameScope(now, cell.Day(newer.time/cell.SecondsPerDay))
	if len(scope.Offsets) == 0 {
		return nil, fmt.Errorf("today=%s has no presets", now.today)
	}
	if older.dependsOnExpiry(scope) {
		return nil, errExpiredPairs
	}
	return appendSection(output, older, newer, scope)
}

// getFrameScope returns a scope that includes those of the generations from yesterday's to that of now.latestToday. A
// node that has just started may not know the chain's time, so the days around releasedDay count too if that is ahead.
func (c *catalog) getFrameScope(now chainTime, releasedDay cell.Day) *sums.Scope {
	releasedDay = max(releasedDay, now.today+1)
	return c.frameScopes.GetValue(appendDays(nil, now.today, now.latestToday, releasedDay), func() (*sums.Scope, int) {
		days := []cell.Day{now.today - 1, now.today, now.today + 1, now.latestToday + 1}
		for day := releasedDay - 1; day <= releasedDay+2 && releasedDay > now.today+1; day++ {
			days = append(days, day)
		}
		_, scope := listPresets(c.Catalog, days...)
		return &scope, 1 << 10
	})
}

var sectionBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// appendSection appends the section that leads from base to next. next may be the earlier publication.
func appendSection(output []byte, base, next *shardState, scope *sums.Scope) ([]byte, error) {
	older, newer, sign := base, next, int64(1)
	if next.Precedes(base.Snapshot) {
		older, newer, sign = next, base, -1
	}
	codes, storeClasses := newer.catalog.Shards[newer.shard].Stores, newer.catalog.getMembership().storeClasses
	classes := make([]int32, len(codes))
	var chainClasses []int32 // A section numbers only the classes of its shard.
	for index, code := range codes {
		if !slices.Contains(chainClasses, storeClasses[code]) {
			chainClasses = append(chainClasses, storeClasses[code])
		}
		classes[index] = int32(slices.Index(chainClasses, storeClasses[code]))
	}
	changes, err := sums.FindChanges(older.State, newer.State, scope, classes)
	if err != nil {
		return nil, fmt.Errorf("find the changes of shard %d: %w", newer.shard, err)
	}
	defer changes.Release()
	s := section{
		stamp: next.stamp, scope: *scope, columnCount: newer.Schema.Columns.GetCount(),
		baseStores: base.stores, classes: make([][]chain.StoreCode, len(chainClasses)),
		columns: [...]columnDigest{base.catalog.getColumnDigest(base.Snapshot), next.catalog.getColumnDigest(next.Snapshot)},
		affectsChainTime: changes.AffectsChainTime || hasOtherRecentRetention(older, newer, scope) ||
			!newer.catalog.hasStores(newer.shard, older.stores),
	}
	for index := range changes.Stores.IterateStores {
		s.classes[classes[index]] = append(s.classes[classes[index]], codes[index])
	}
	buffer := sectionBufferPool.Get().(*[]byte) // The output then grows once.
	defer sectionBufferPool.Put(buffer)
	*buffer = appendRows(s.appendHeader((*buffer)[:0]), changes.Rows, s.columnCount, sign)
	return append(output, *buffer...), nil
}

// hasOtherRecentRetention reports whether the states may differ on whether a recent day is compared by hour.
func hasOtherRecentRetention(a, b *shardState, scope *sums.Scope) bool {
	between := listDaysBetween(a.firstHourlyDay, b.firstHourlyDay)
	return slices.ContainsFunc(scope.Offsets, func(o sums.OffsetDays) bool {
		return listRecentDays(scope).mayPairByHour(o, between, a.Schema.HourlyRetentionDays)
	})
}

// listDaysBetween returns the days from the earlier of a and b on, without the later.
func listDaysBetween(a, b cell.Day) cell.DayRange {
	return cell.DayRange{First: min(a, b), Last: max(a, b) - 1}
}

// listRecentDays returns a stamp with the days that the chain's time can make unfinished.
func listRecentDays(scope *sums.Scope) *stamp {
	return &stamp{unfinishedDays: []cell.DayRange{{First: scope.FirstRecentDay, Last: cell.MaxDay}}}
}
