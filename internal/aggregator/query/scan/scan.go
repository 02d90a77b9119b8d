package scan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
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
	// View is nil, or has the sums of the shard's replica group in Snapshot.
	View *sums.View
}

// ComparisonCache shares one shard's comparisons among the queries of an execution. It is safe for concurrent use.
type ComparisonCache struct {
	mutex   sync.Mutex
	entries []*sums.Comparison
	// Reservation is that of the request, since the entries outlast each query's table.
	Reservation *budget.Reservation
}

func (in *ShardInput) getComparison(days cell.DayRange, offset cell.Day) (*sums.Comparison, error) {
	in.Comparisons.mutex.Lock()
	defer in.Comparisons.mutex.Unlock()
	for _, c := range in.Comparisons.entries {
		if c.Offset == offset && c.Days.Contains(days.First) && c.Days.Contains(days.Last) {
			return c, nil
		}
	}
	c, err := in.Snapshot.CompareWithin(days, offset, in.Comparisons.Reservation.ReserveAllocation)
	if err == nil {
		in.Comparisons.entries = append(in.Comparisons.entries, c)
	}
	return c, err
}

// Scanner reads sums into one table for each plan of a group. It is not safe for concurrent use.
type Scanner struct {
	*Group
	scanLimiter
	reader  *sums.Reader
	writers []tableWriter
	// step is the part of a task that is being read: some of its days, whose sums vector holds in lanes.
	step          Task
	vector, spare *sums.Vector
	taskDays      cell.DayRange
	lanes         lanes
	// occupied is the result of findOccupiedLanes.
	occupied []int
	// cohorts is empty, or has the stores of the step other than those of newParts.
	cohorts  sums.CohortSet
	newParts []scanPartition
	// vectorBytes is what reserveVectors has reserved.
	vectorBytes int
}

var vectorPool = sync.Pool{New: func() any { return new(sums.Vector) }}

// NewScanner returns a scanner with empty tables. memories is aligned with g.Indexes. The caller must close it.
func NewScanner(ctx context.Context, g *Group, memories []*MemoryReservation) *Scanner {
	s := &Scanner{Group: g, scanLimiter: scanLimiter{ctx, memories, time.Now()}}
	s.vector, s.spare = vectorPool.Get().(*sums.Vector), vectorPool.Get().(*sums.Vector)
	s.reader = sums.NewReader(s.checkLimits)
	for index, p := range g.plans {
		table := NewTable(p, memories[index])
		s.writers = append(s.writers, tableWriter{
			plan: p, table: table, columns: g.columns, routes: &g.routes[index], lanes: &s.lanes,
		})
	}
	return s
}

// GetTable returns the table of the plan at a position in Indexes.
func (s *Scanner) GetTable(position int) *Table { return s.writers[position].table }

// Close recycles the scanner's buffers. Its tables stay valid.
func (s *Scanner) Close() {
	s.reader.Close()
	if s.vectorBytes > 0 { // In the pool, large vectors would outlive their reservation.
		s.memories[0].request.AddBytes(-s.vectorBytes)
		s.vector, s.spare = nil, nil
		return
	}
	vectorPool.Put(s.vector)
	vectorPool.Put(s.spare)
}

// reserveVectors precedes a step. Its vectors have each column of each lane, which under sums.ByStore is every store of
// a shard. Small ones need no reservation, since the permits bound the number of scanners.
func (s *Scanner) reserveVectors() error {
	const maxUnreservedBytes = 1 << 20
	byteCount := 8 * s.lanes.count * s.columns.Width * bits.OnesCount8(uint8(s.measures))
	if len(s.counted.offsets) > 0 {
		byteCount *= 2
	}
	if byteCount <= max(maxUnreservedBytes, s.vectorBytes) {
		return nil
	}
	err := s.memories[0].request.ReserveAllocation(byteCount - s.vectorBytes)
	if err == nil {
		s.vectorBytes = byteCount
	}
	return err
}

// maxVectorLength keeps the vector of sums.ByDay in the L2 cache.
const maxVectorLength = 1 << 14

// RunTask adds the sums that t reads to the tables.
func (s *Scanner) RunTask(t *Task) error {
	if t.ranking != nil {
		return s.runRankedTask(t)
	}
	for _, parts := range splitByView(t.parts) {
		task := *t
		task.parts = parts
		if err := s.runSteps(&task); err != nil {
			return err
		}
	}
	return nil
}

// runSteps is RunTask for parts of one replica group.
func (s *Scanner) runSteps(t *Task) error {
	p := s.plans[0]
	s.step, s.taskDays, s.cohorts = *t, t.days, sums.CohortSet{}
	if t.axis != sums.ByStore {
		s.cohorts = findCohorts(t.parts)
	}
	s.newParts = listNewParts(s.cohorts, t.parts)
	if p.isHourly && !s.cohorts.HasAllSums(t.days, s.counted.offsets, s.columns, t.axis) {
		s.prefetchHours(t)
	}
	for days := &s.step.days; days.First <= t.days.Last; days.First = days.Last + 1 {
		switch {
		case t.axis == sums.ByDay:
			days.Last = min(t.days.Last, days.First+cell.Day(maxVectorLength/(s.columns.Width+1)))
		case t.axis == sums.ByDayAndSlot:
			days.Last = min(t.days.Last, days.First+cell.Day(maxVectorLength/(sums.SlotCount*s.columns.Width+1)))
		case p.dimensions&layout.DailyDimensions != 0:
			days.Last = days.First
		default:
			days.Last = min(t.days.Last, p.getPeriod(days.First).Last)
		}
		s.lanes.count = [...]int{
			sums.NoAxis: 1, sums.ByDay: days.CountDays(), sums.BySlot: sums.SlotCount,
			sums.ByDayAndSlot: days.CountDays() * sums.SlotCount,
			sums.ByStore:      t.parts[0].input.Stores.StoreCount,
		}[t.axis]
		if err := s.reserveVectors(); err != nil {
			return err
		}
		if t.axis == sums.ByStore {
			s.lanes.read = append(s.lanes.read[:0], t.parts[0].Stores...)
		} else {
			s.lanes.read = sums.AppendFirstIndexes(s.lanes.read[:0], s.lanes.count)
		}
		s.lanes.axis, s.lanes.days, s.lanes.stores, s.lanes.isPruned = t.axis, *days, t.parts[0].input.Stores, t.isPruned
		for index := range s.writers {
			s.writers[index].startStep(s.getClass(index, &t.parts[0]))
		}
		if err := s.scanSides(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) resetVector(measures block.MeasureSet, width int) {
	s.vector.ResetStores(measures, s.lanes.read, s.lanes.count, width)
}

func (s *Scanner) prefetchHours(t *Task) {
	for _, part := range t.parts {
		s.reader.Snapshot = part.input.Snapshot
		s.reader.PrefetchHours(t.days, part.Stores, s.columns, t.axis)
		for _, offset := range s.counted.offsets {
			earlier := t.days.Shift(-offset)
			s.reader.PrefetchHours(earlier, part.Stores, s.columns, t.axis)
		}
	}
}

// scanSides adds the step's sums to every side, and counts its pairs.
func (s *Scanner) scanSides() error {
	if err := s.scanLaterDays(); err != nil {
		return err
	}
	for comparison := range s.counted.offsets {
		if !s.needsSide(side{statisticPrevious, comparison}.getIndex()) &&
			!s.needsSide(side{statisticPreviousTotal, comparison}.getIndex()) {
			continue
		}
		source := sums.Source{Days: s.step.days, IsEarlier: true, Sign: 1}
		s.resetVector(s.measures, s.columns.Width)
		if err := s.readParts(source, comparison, s.columns); err != nil {
			return err
		}
		if err := s.scanNestedSides(source, comparison, statisticPrevious, statisticPreviousTotal); err != nil {
			return err
		}
	}
	if err := s.scanWeeks(); err != nil {
		return err
	}
	for comparison := range s.counted.pairOffsets {
		s.resetVector(1<<s.counted.pairCountWidth-1, 1)
		source := sums.Source{Kind: sums.CountedPairs, Days: s.step.days, Sign: 1}
		if err := s.readParts(source, comparison, s.counted.layout.Columns.GetCountColumns()); err != nil {
			return err
		}
		for index := range s.writers {
			s.writers[index].addPairCounts(s.vector, comparison)
		}
	}
	return s.checkLimits()
}

// scanLaterDays adds sideAll, and the later sides of each comparison, which all start from its sums.
func (s *Scanner) scanLaterDays() error {
	source := sums.Source{Days: s.step.days, Sign: 1}
	s.resetVector(s.measures, s.columns.Width)
	err := s.readParts(source, 0, s.columns)
	s.addSide(sideAll)
	for comparison := 0; comparison < len(s.counted.offsets) && err == nil; comparison++ {
		if comparison+1 < len(s.counted.offsets) {
			s.spare.CopyFrom(s.vector)
		}
		err = s.scanNestedSides(source, comparison, statisticCurrent, statisticCurrentTotal)
		s.vector, s.spare = s.spare, s.vector
	}
	return err
}

// scanNestedSides adds the later or the earlier sides of a comparison, given everything of those days in the vector.
// The sides are nested, so each is the one before it minus a small subset.
func (s *Scanner) scanNestedSides(source sums.Source, comparison int, likeForLike, total statistic) error {
	pairedSide, totalSide := side{likeForLike, comparison}.getIndex(), side{total, comparison}.getIndex()
	if !s.needsSide(pairedSide) && !s.needsSide(totalSide) {
		return nil
	}
	source.Kind, source.Sign = sums.Missing, -1
	err := s.readParts(source, comparison, s.columns)
	s.addSide(totalSide)
	if s.needsSide(pairedSide) && err == nil {
		source.Kind = sums.Unpaired
		err = s.readParts(source, comparison, s.columns)
		s.addSide(pairedSide)
	}
	if err != nil {
		return err
	}
	return cmp.Or(
		s.scanUndated(source, comparison, sums.Undated, totalSide),
		s.scanUndated(source, comparison, sums.PairedUndated, pairedSide),
	)
}

// scanUndated adds the cells without an hour that the comparison of an unfinished day leaves out to a side's bounds.
func (s *Scanner) scanUndated(source sums.Source, comparison int, kind sums.Kind, destination sideIndex) error {
	source.Kind, source.Sign = kind, 1
	if s.boundedSides>>destination&1 == 0 || s.cohorts.IsEmpty() && !s.mayHaveCells(source, comparison) {
		return nil
	}
	s.resetVector(s.measures, s.columns.Width)
	err := s.readParts(source, comparison, s.undatedColumns)
	for index := range s.writers {
		s.writers[index].addUndated(s.vector, destination)
	}
	return err
}

// mayHaveCells reports whether source may have cells in a part of the step.
func (s *Scanner) mayHaveCells(source sums.Source, comparison int) bool {
	return slices.ContainsFunc(s.step.parts, func(p scanPartition) bool {
		var err error
		source.Comparison, err = p.input.getComparison(s.taskDays, s.counted.pairOffsets[comparison])
		return err != nil || source.HasCells() // The read reports the error.
	})
}

// readParts adds source to the vector, for an index into counted.pairOffsets. It reads from each part of the step only
// the days and stores that the cohorts lack.
func (s *Scanner) readParts(source sums.Source, comparison int, columns *sums.ColumnList) (err error) {
	var offset cell.Day
	isCompared := source.Kind != sums.Everything || source.IsEarlier
	if isCompared {
		offset = s.counted.pairOffsets[comparison]
	}
	readDays := func(parts []scanPartition, days cell.DayRange) {
		for index := 0; index < len(parts) && days.First <= days.Last && err == nil; index++ {
			part := &parts[index]
			if isCompared {
				source.Comparison, err = part.input.getComparison(s.taskDays, offset)
			}
			s.reader.Snapshot = part.input.Snapshot
			if err == nil {
				err = s.reader.AddDays(s.vector, source, days, part.Stores, columns, s.step.axis)
			}
		}
	}
	added := s.reader.AddCohorts(s.vector, source, offset, s.cohorts, columns, s.step.axis)
	readDays(s.step.parts, cell.DayRange{First: source.Days.First, Last: added.First - 1})
	readDays(s.newParts, added)
	readDays(s.step.parts, cell.DayRange{First: added.Last + 1, Last: source.Days.Last})
	return err
}

func (s *Scanner) addSide(destination sideIndex) {
	if !s.needsSide(destination) {
		return
	}
	s.findOccupiedLanes()
	for index := range s.writers {
		s.writers[index].addSide(s.vector, s.occupied, destination)
	}
}

// findOccupiedLanes sets s.occupied to the lanes in which the vector has any sum.
func (s *Scanner) findOccupiedLanes() {
	s.occupied = s.occupied[:0]
	for lane := range s.lanes.read.IterateStores {
		if !s.vector.IsRangeZero(lane*s.columns.Width, s.columns.Width) {
			s.occupied = append(s.occupied, lane)
		}
	}
}
