package scan

import (
	"slices"
	"sync"

	"github.com/storesum/storesum/internal/aggregator/budget"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// ShardInput is one shard's part of a query.
type ShardInput struct {
	Snapshot    *sums.Snapshot
	Stores      *layout.ShardSelection
	Comparisons *ComparisonCache
	// ReleasedThrough holds, by store index, the Unix time up to which each store has released.
	ReleasedThrough []int64
}

// ComparisonCache shares one shard's comparisons among the queries of an execution. It is safe for concurrent use, and
// must not be copied.
type ComparisonCache struct {
	mutex   sync.Mutex
	entries []*sums.Comparison
	// firstEntries is the memory of entries, unless a batch has more.
	firstEntries [3]*sums.Comparison
	// Reservation is that of the request, since the entries outlast each query's table.
	Reservation *budget.Reservation
}

func (in *ShardInput) getComparison(days cell.DayRange, offset cell.Day) (*sums.Comparison, error) {
	cache := in.Comparisons
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, c := range cache.entries {
		if c.Offset == offset && c.Days.Contains(days.First) && c.Days.Contains(days.Last) {
			return c, nil
		}
	}
	if cache.entries == nil {
		cache.entries = cache.firstEntries[:0]
	}
	c, err := in.Snapshot.CompareWithin(days, offset, cache.Reservation.ReserveAllocation)
	if err == nil {
		cache.entries = append(cache.entries, c)
	}
	return c, err
}

// shardSource is the Source of some days of this node's snapshots.
type shardSource struct {
	reader *sums.Reader
	days   cell.DayRange
	parts  []scanPartition
}

func (r *Read) toSource() sums.Source {
	return sums.Source{Kind: r.Kind, IsEarlier: r.IsEarlier, Days: r.Days, Sign: r.Sign}
}

// AddSums implements Source.
func (s *shardSource) AddSums(output *sums.Vector, read Read) (err error) {
	source := read.toSource()
	for index := 0; index < len(s.parts) && err == nil; index++ {
		part := &s.parts[index]
		if read.isCompared() {
			source.Comparison, err = part.input.getComparison(s.days, read.Offset)
		}
		s.reader.Snapshot = part.input.Snapshot
		if err == nil {
			err = s.reader.Add(output, source, part.Stores, read.Columns, read.Axis)
		}
	}
	return err
}

// AddWeeks implements Source.
func (s *shardSource) AddWeeks(output *sums.Vector, read Read, lane int) (err error) {
	source, weeks := read.toSource(), read.Days
	if read.IsEarlier {
		weeks = weeks.Shift(-read.Offset)
	}
	for index := 0; index < len(s.parts) && err == nil; index++ {
		part := &s.parts[index]
		if part.input.Snapshot.CountWeeks(weeks) == 0 {
			continue
		}
		if read.isCompared() {
			days := cell.DayRange{First: s.days.First, Last: max(s.days.Last, read.Days.Last)}
			source.Comparison, err = part.input.getComparison(days, read.Offset)
		}
		s.reader.Snapshot = part.input.Snapshot
		if err == nil {
			err = s.reader.AddWeeks(output, source, part.Stores, read.Columns, read.Axis, lane)
		}
	}
	return err
}

// MayHaveCells implements Source.
func (s *shardSource) MayHaveCells(read Read) bool {
	source := read.toSource()
	return slices.ContainsFunc(s.parts, func(p scanPartition) bool {
		var err error
		source.Comparison, err = p.input.getComparison(s.days, read.Offset)
		return err != nil || source.HasCells() // The read reports the error.
	})
}

// prefetchHours starts to read from the disk what a scan by hour will need.
func (s *shardSource) prefetchHours(offsets []cell.Day, columns *sums.ColumnList, axis sums.Axis) {
	for _, part := range s.parts {
		s.reader.Snapshot = part.input.Snapshot
		s.reader.PrefetchHours(s.days, part.Stores, columns, axis)
		for _, offset := range offsets {
			s.reader.PrefetchHours(s.days.Shift(-offset), part.Stores, columns, axis)
		}
	}
}

// RunTask adds the sums that t reads to the tables.
func (s *Scanner) RunTask(t *Task) error {
	if t.ranking != nil {
		return s.runRankedTask(t)
	}
	return s.scanParts(t.parts, Target{Axis: t.axis, Days: t.days})
}

// scanParts completes target from parts, and adds their sums to it.
func (s *Scanner) scanParts(parts []scanPartition, target Target) error {
	s.shards.parts, s.shards.days = parts, target.Days
	if s.plans[0].isHourly {
		s.shards.prefetchHours(s.counted.offsets, s.columns, target.Axis)
	}
	s.classes = s.classes[:0]
	for index := range s.plans {
		s.classes = append(s.classes, s.getClass(index, &parts[0]))
	}
	target.Classes, target.Shard, target.Stores = s.classes, parts[0].input.Stores, parts[0].Stores
	return s.ScanSource(&s.shards, target)
}
