package scan

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// ShardInput is one shard's part of a query.
type ShardInput struct {
	Snapshot    *sums.Snapshot
	Stores      *layout.ShardSelection
	Comparisons *ComparisonCache
}

// ComparisonCache shares one shard's comparisons among the queries of an execution. It is safe for concurrent use.
type ComparisonCache struct {
	mutex   sync.Mutex
	entries []*sums.Comparison
}

func (in *ShardInput) getComparison(days cell.DayRange, offset cell.Day) (*sums.Comparison, error) {
	in.Comparisons.mutex.Lock()
	defer in.Comparisons.mutex.Unlock()
	for _, c := range in.Comparisons.entries {
		if c.Offset == offset && c.Days.Contains(days.First) && c.Days.Contains(days.Last) {
			return c, nil
		}
	}
	c, err := in.Snapshot.Compare(days, offset)
	if err == nil {
		in.Comparisons.entries = append(in.Comparisons.entries, c)
	}
	return c, err
}

// Task is the unit of parallel work. Under sums.ByStore it reads all selected stores, and otherwise class by class.
type Task struct {
	*ShardInput
	axis    sums.Axis
	days    cell.DayRange
	classes []layout.ClassStores
}

// Scanner reads sums into a table. It is not safe for concurrent use.
type Scanner struct {
	plan  *Plan
	Table *Table
	scanLimiter
	reader *sums.Reader
	*scanBuffers
	// step is the part of a task that is being read: some days of class, which go to the same records lane by lane.
	step  Task
	class layout.ClassStores
	// pairs is aligned with plan.pairOffsets.
	pairs []*sums.Comparison
	// dayBuckets, by day of the range, and hourBuckets cache the table's buckets.
	dayBuckets  []*timeBucket
	hourBuckets map[calendarDay]*[sums.SlotCount]*timeBucket
}

type calendarDay struct {
	calendar *layout.Calendar
	day      cell.Day
}

type scanBuffers struct {
	vector sums.Vector
	// records caches the record of each lane of the step.
	records [][]int64
}

var scanBufferPool = sync.Pool{New: func() any { return new(scanBuffers) }}

// NewScanner returns a scanner with an empty table. The caller must close it.
func NewScanner(ctx context.Context, p *Plan, memory *MemoryReservation) *Scanner {
	s := &Scanner{plan: p, Table: NewTable(p, memory), scanLimiter: scanLimiter{ctx, memory, time.Now()}}
	s.hourBuckets = map[calendarDay]*[sums.SlotCount]*timeBucket{}
	s.scanBuffers, s.reader = scanBufferPool.Get().(*scanBuffers), sums.NewReader(s.checkLimits)
	return s
}

func (s *Scanner) Close() {
	s.reader.Close()
	clear(s.records[:cap(s.records)])
	scanBufferPool.Put(s.scanBuffers)
}

// maxVectorLength keeps the vector of sums.ByDay in the L2 cache.
const maxVectorLength = 1 << 14

// RunTask adds the sums that t reads to s.Table.
func (s *Scanner) RunTask(t *Task) error {
	p := s.plan
	s.reader.Snapshot, s.step, s.pairs = t.Snapshot, *t, s.pairs[:0]
	for _, offset := range p.pairOffsets {
		comparison, err := t.getComparison(t.days, offset)
		if err != nil {
			return err
		}
		s.pairs = append(s.pairs, comparison)
	}
	for days := &s.step.days; days.First <= t.days.Last; days.First = days.Last + 1 {
		switch {
		case t.axis == sums.ByDay:
			days.Last = min(t.days.Last, days.First+cell.Day(maxVectorLength/(p.columns.Width+1)))
		case p.dimensions&layout.DailyDimensions != 0:
			days.Last = days.First
		default:
			days.Last = min(t.days.Last, p.getPeriod(days.First).Last)
		}
		laneCounts := [...]int{
			sums.NoAxis: 1, sums.ByDay: countDays(*days), sums.BySlot: sums.SlotCount, sums.ByStore: t.Stores.StoreCount,
		}
		for _, s.class = range t.classes {
			s.records = append(s.records[:0], make([][]int64, laneCounts[t.axis])...)
			if err := s.scanSides(); err != nil {
				return err
			}
		}
	}
	return nil
}

func countDays(days cell.DayRange) int { return int(days.Last - days.First + 1) }

// scanSides adds the step's sums to every side, and counts its pairs. The sides of a comparison are nested, so each is
// the one before it minus a small subset.
func (s *Scanner) scanSides() error {
	if err := s.scanNestedSides(0, statisticCurrent, statisticCurrentTotal); err != nil {
		return err
	}
	for comparison := range s.plan.offsets {
		err := s.scanNestedSides(comparison, statisticPrevious, statisticPreviousTotal)
		if err == nil && comparison > 0 {
			err = s.scanNestedSides(comparison, statisticCurrent, statisticCurrentTotal)
		}
		if err != nil {
			return err
		}
	}
	for index, pairs := range s.pairs {
		s.vector.Reset(1<<s.plan.pairCountWidth-1, len(s.records))
		s.reader.CountPairs(&s.vector, pairs, s.step.days, s.class.Stores, s.step.axis)
		s.addPairCounts(index)
	}
	return s.checkLimits()
}

// scanNestedSides adds the later or the earlier days of a comparison. With the later days of the first, it adds
// sideAll.
func (s *Scanner) scanNestedSides(comparison int, likeForLike, total statistic) error {
	p, isEarlier := s.plan, likeForLike == statisticPrevious
	pairedSide, totalSide := getSide(likeForLike, comparison), getSide(total, comparison)
	isCompared, addsAll := p.needsSide(pairedSide) || p.needsSide(totalSide), comparison == 0 && !isEarlier
	if !isCompared && !addsAll {
		return nil
	}
	source := sums.Source{Days: s.step.days, Sign: 1}
	if isCompared {
		source.Comparison, source.IsEarlier = s.pairs[comparison], isEarlier
	}
	s.resetVector()
	err := s.readSource(source, p.columns)
	if addsAll {
		s.addSide(sideAll)
	}
	if !isCompared || err != nil {
		return err
	}
	source.Kind, source.Sign = sums.Missing, -1
	err = s.readSource(source, p.columns)
	s.addSide(totalSide)
	if p.needsSide(pairedSide) && err == nil {
		source.Kind = sums.Unpaired
		err = s.readSource(source, p.columns)
		s.addSide(pairedSide)
	}
	if !p.Spec.HasBounds || err != nil {
		return err
	}
	return cmp.Or(
		s.scanUndated(source, sums.Undated, totalSide), s.scanUndated(source, sums.PairedUndated, pairedSide),
	)
}

// scanUndated adds the cells without an hour that the comparison of an unfinished day leaves out to a side's bounds.
func (s *Scanner) scanUndated(source sums.Source, kind sums.Kind, destination side) error {
	source.Kind, source.Sign = kind, 1
	if !s.plan.needsSide(destination) || !source.HasCells() {
		return nil
	}
	s.resetVector()
	err := s.readSource(source, s.plan.undatedColumns)
	s.addUndated(destination)
	return err
}

func (s *Scanner) resetVector() {
	s.vector.Reset(s.plan.inputMeasures, len(s.records)*s.plan.columns.Width)
}

func (s *Scanner) readSource(source sums.Source, columns *sums.ColumnList) error {
	return s.reader.Add(&s.vector, source, s.class.Stores, columns, s.step.axis)
}
