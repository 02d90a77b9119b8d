package scan

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/query/layout"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
)

// Scanner reads the sums of sources into one table for each plan of a group. It is not safe for concurrent use.
type Scanner struct {
	*Group
	scanLimiter
	writers []tableWriter
	// source is being read, in steps. vector holds the sums of one step, in lanes.
	source        Source
	lanes         lanes
	vector, spare *sums.Vector
	// occupied is the buffer of addSide.
	occupied []int
	// vectorBytes is what reserveVectors has reserved.
	vectorBytes int
	// shards is the source of RunTask, and classes the buffer of its target.
	shards  shardSource
	classes []layout.StoreClass
	// cohorts is the source of CohortSums.
	cohorts cohortSource
}

// Target says where the sums of a Source go.
type Target struct {
	Axis sums.Axis
	Days cell.DayRange
	// Classes has that of the source's stores in each plan of the group. Under sums.ByStore, the source instead has the
	// lanes in Stores, and Shard gives each its class.
	Classes []layout.StoreClass
	Shard   *layout.ShardSelection
	Stores  sums.Bitmap
	// isPruned means that they go to prunedRecord instead.
	isPruned bool
}

var scannerPool = sync.Pool{New: func() any { return &Scanner{vector: new(sums.Vector), spare: new(sums.Vector)} }}

// SetBlocker makes the scanner wait for the disk through blocker.
func (s *Scanner) SetBlocker(blocker sums.Blocker) { s.shards.reader.Blocker = blocker }

// NewScanner returns a scanner with empty tables. memories is aligned with g.Indexes. The caller must close it.
func NewScanner(ctx context.Context, g *Group, memories []*MemoryReservation) *Scanner {
	s := scannerPool.Get().(*Scanner)
	s.Group, s.scanLimiter = g, scanLimiter{ctx, append(s.memories, memories...), time.Now()}
	s.shards.reader = sums.NewReader(s.checkLimits)
	s.writers = slices.Grow(s.writers, len(g.plans))[:len(g.plans)]
	for index, p := range g.plans {
		w := &s.writers[index]
		w.plan, w.table, w.columns, w.routes, w.lanes = p, NewTable(p, memories[index]), g.columns, &g.routes[index], &s.lanes
	}
	return s
}

// GetTable returns the table of the plan at a position in Indexes.
func (s *Scanner) GetTable(position int) *Table { return s.writers[position].table }

// Close recycles the scanner. Its tables stay valid.
func (s *Scanner) Close() {
	s.shards.reader.Close()
	if s.vectorBytes > 0 { // In the pool, large vectors would outlive their reservation.
		s.memories[0].request.AddBytes(-s.vectorBytes)
		s.vector, s.spare = new(sums.Vector), new(sums.Vector)
	}
	for index := range s.writers {
		w := &s.writers[index]
		*w = tableWriter{records: w.records, buckets: w.buckets[:0], placements: w.placements}
	}
	clear(s.memories)
	clear(s.classes)
	*s = Scanner{
		scanLimiter: scanLimiter{memories: s.memories[:0]}, writers: s.writers[:0], lanes: lanes{read: s.lanes.read},
		vector: s.vector, spare: s.spare, occupied: s.occupied, classes: s.classes,
	}
	scannerPool.Put(s)
}

// maxVectorLength keeps the vector of sums.ByDay in the L2 cache.
const maxVectorLength = 1 << 14

// ScanSource adds the sums of source to the tables.
func (s *Scanner) ScanSource(source Source, target Target) error {
	s.source = source
	for first := target.Days.First; first <= target.Days.Last; first = s.lanes.days.Last + 1 {
		s.startStep(&target, first)
		if err := s.reserveVectors(); err != nil {
			return err
		}
		if err := s.scanSides(); err != nil {
			return err
		}
	}
	return nil
}

// startStep sets the lanes to the days of target from first on that one vector can hold.
func (s *Scanner) startStep(target *Target, first cell.Day) {
	p, days := s.plans[0], cell.DayRange{First: first, Last: first}
	switch {
	case target.Axis == sums.ByDay:
		days.Last += cell.Day(maxVectorLength / (s.columns.Width + 1))
	case target.Axis == sums.ByDayAndSlot:
		days.Last += cell.Day(maxVectorLength / (sums.SlotCount*s.columns.Width + 1))
	case p.dimensions&layout.DailyDimensions == 0:
		days.Last = p.getPeriod(first).Last
	}
	days.Last = min(days.Last, target.Days.Last)
	s.lanes = lanes{axis: target.Axis, days: days, stores: target.Shard, read: s.lanes.read[:0], isPruned: target.isPruned}
	if target.Axis == sums.ByStore {
		s.lanes.count, s.lanes.read = target.Shard.StoreCount, append(s.lanes.read, target.Stores...)
	} else {
		s.lanes.count = [...]int{
			sums.NoAxis: 1, sums.ByDay: days.CountDays(), sums.BySlot: sums.SlotCount,
			sums.ByDayAndSlot: days.CountDays() * sums.SlotCount,
		}[target.Axis]
		s.lanes.read = sums.AppendFirstIndexes(s.lanes.read, s.lanes.count)
	}
	for index := range s.writers {
		s.writers[index].startStep(target.Classes[index])
	}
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

func (s *Scanner) resetVector(measures block.MeasureSet, width int) {
	s.vector.ResetStores(measures, s.lanes.read, s.lanes.count, width)
}

// newRead returns the read of every cell of the step.
func (s *Scanner) newRead(columns *sums.ColumnList) Read {
	return Read{Days: s.lanes.days, Sign: 1, Columns: columns, Axis: s.lanes.axis}
}

// scanSides adds the step's sums to every side, and counts its pairs.
func (s *Scanner) scanSides() error {
	if err := s.scanLaterDays(); err != nil {
		return err
	}
	for comparison, offset := range s.counted.offsets {
		paired, total := side{statisticPrevious, comparison}, side{statisticPreviousTotal, comparison}
		if !s.needsSide(paired.getIndex()) && !s.needsSide(total.getIndex()) {
			continue
		}
		read := s.newRead(s.columns)
		read.Offset, read.IsEarlier = offset, true
		s.resetVector(s.measures, s.columns.Width)
		if err := s.addCells(read); err != nil {
			return err
		}
		if err := s.scanNestedSides(read, paired.getIndex(), total.getIndex()); err != nil {
			return err
		}
	}
	for offsetIndex, offset := range s.counted.pairOffsets {
		read := s.newRead(s.counted.layout.Columns.GetCountColumns())
		read.Kind, read.Offset = sums.CountedPairs, offset
		s.resetVector(1<<s.counted.pairCountWidth-1, 1)
		if err := s.source.AddSums(s.vector, read); err != nil {
			return err
		}
		for index := range s.writers {
			s.writers[index].addPairCounts(s.vector, offsetIndex)
		}
	}
	return s.checkLimits()
}

// scanLaterDays adds sideAll, and the later sides of each comparison, which all start from its sums.
func (s *Scanner) scanLaterDays() error {
	read := s.newRead(s.columns)
	s.resetVector(s.measures, s.columns.Width)
	err := s.addCells(read)
	s.addSide(sideAll)
	for comparison := 0; comparison < len(s.counted.offsets) && err == nil; comparison++ {
		if comparison+1 < len(s.counted.offsets) {
			s.spare.CopyFrom(s.vector)
		}
		read.Offset = s.counted.offsets[comparison]
		paired, total := side{statisticCurrent, comparison}, side{statisticCurrentTotal, comparison}
		err = s.scanNestedSides(read, paired.getIndex(), total.getIndex())
		s.vector, s.spare = s.spare, s.vector
	}
	return err
}

// scanNestedSides adds the later or the earlier sides of a comparison, given everything of read in the vector. The
// sides are nested, so each is the one before it minus a small subset.
func (s *Scanner) scanNestedSides(read Read, paired, total sideIndex) error {
	if !s.needsSide(paired) && !s.needsSide(total) {
		return nil
	}
	read.Kind, read.Sign = sums.Missing, -1
	err := s.addCells(read)
	s.addSide(total)
	if s.needsSide(paired) && err == nil {
		read.Kind = sums.Unpaired
		err = s.addCells(read)
		s.addSide(paired)
	}
	if err != nil {
		return err
	}
	return cmp.Or(s.scanUndated(read, sums.Undated, total), s.scanUndated(read, sums.PairedUndated, paired))
}

// scanUndated adds the cells without an hour that the comparison of an unfinished day leaves out to a side's bounds.
func (s *Scanner) scanUndated(read Read, kind sums.Kind, destination sideIndex) error {
	read.Kind, read.Sign, read.Columns = kind, 1, s.undatedColumns
	if s.boundedSides>>destination&1 == 0 || !s.source.MayHaveCells(read) {
		return nil
	}
	s.resetVector(s.measures, s.columns.Width)
	err := s.source.AddSums(s.vector, read)
	for index := range s.writers {
		s.writers[index].addUndated(s.vector, destination)
	}
	return err
}

// addCells adds read to the vector, with the weekly breakdowns if the group uses them.
func (s *Scanner) addCells(read Read) error {
	if err := s.source.AddSums(s.vector, read); err != nil || !s.usesWeeks {
		return err
	}
	return s.addWeeks(read)
}

// addSide adds the vector to one side of each table.
func (s *Scanner) addSide(destination sideIndex) {
	if !s.needsSide(destination) {
		return
	}
	s.occupied = s.vector.AppendOccupiedLanes(s.occupied[:0], s.lanes.read, s.columns)
	for index := range s.writers {
		s.writers[index].addSide(s.vector, s.occupied, destination)
	}
}
