package storage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
)

// AllStores, as a store index, selects every store of the shard.
const AllStores = -1

// VisitBlocks calls visit with blocks that sum to the cells booked on one store's day, even if the store is hidden.
// Each block is valid during its call.
func (s *ShardSnapshot) VisitBlocks(storeIndex int, day cell.Day, visit func(*block.Block) error) error {
	return s.visitRange(storeIndex, day, day, visit)
}

func (s *ShardSnapshot) visitRange(storeIndex int, first, last cell.Day, visit func(*block.Block) error) error {
	if err := s.visitBookedSpans(storeIndex, first, last, visit); err != nil {
		return err
	}
	w := acquireWorkspace()
	defer w.release()
	return s.readDays(first, last, func(d *shardDay) (err error) {
		w.parts, err = d.appendPartsFor(w.parts[:0], storeIndex, cellAccess, &w.buffer)
		for index := 0; index < len(w.parts) && err == nil; index++ {
			err = visit(&w.parts[index].block)
		}
		return err
	})
}

// SumCells returns the sum of the ViewPartition cells of one store or AllStores. A store that is not published has
// none, and one that awaits repair fails with ErrDamaged.
func (s *ShardSnapshot) SumCells(storeIndex int, first, last cell.Day) (total block.Values, err error) {
	start, end := storeIndex, storeIndex+1
	if storeIndex == AllStores {
		start, end = 0, len(s.storeCodes)
	}
	var scratch block.Sums
	for index := start; index < end && err == nil; index++ {
		if s.IsDamaged(index) {
			err = fmt.Errorf("%w: store code %d awaits repair", ErrDamaged, s.storeCodes[index])
		} else if !s.IsHidden(index) {
			err = s.visitRange(index, first, last, func(b *block.Block) error { return b.AddTotal(&total, &scratch) })
		}
	}
	return total, err
}

func (s *ShardSnapshot) readDays(first, last cell.Day, read func(*shardDay) error) error {
	for _, d := range s.listDays(first, last) {
		if err := s.readDay(d, func() error { return read(d) }); err != nil {
			return err
		}
	}
	return nil
}

// HashDays returns a hash of the cells booked on a range of days, of hidden stores too, and of getExtra for each
// store-day that has cells. It reads only digests, and does not depend on how the cells are divided among files.
func (s *ShardSnapshot) HashDays(
	first, last cell.Day, getExtra func(storeIndex int, day cell.Day) uint64,
) (uint64, error) {
	w := acquireWorkspace()
	defer w.release()
	var input []byte
	err := s.readDays(first-s.maxSpan, last, func(d *shardDay) (err error) {
		if d.day < first && !slices.ContainsFunc(d.spanTotals, func(span SpanCell) bool { return span.LastDay() >= first }) {
			return nil
		}
		for storeIndex := 0; storeIndex < len(s.storeCodes) && err == nil; storeIndex++ {
			w.parts, err = d.appendPartsFor(w.parts[:0], storeIndex, entryAccess, nil)
			if digest := describeParts(w.parts).digest; digest != 0 {
				for _, field := range [...]uint64{uint64(storeIndex), digest, getExtra(storeIndex, d.day)} {
					input = binary.LittleEndian.AppendUint64(input, field)
				}
			}
		}
		if d.isExpired {
			input = binary.LittleEndian.AppendUint64(input, uint64(d.day))
		}
		return err
	})
	return xxh3.Hash(input), err
}

// HasDay reports whether cells may be booked on day.
func (s *ShardSnapshot) HasDay(day cell.Day) bool {
	isBooked := func(span SpanCell) bool { return span.LastDay() == day }
	return s.findDay(day) != nil || slices.ContainsFunc(s.listDays(day-s.maxSpan, day), func(d *shardDay) bool {
		return slices.ContainsFunc(d.spanTotals, isBooked)
	})
}

// IterateDays yields the days for which HasDay is true, ascending.
func (s *ShardSnapshot) IterateDays(yield func(cell.Day) bool) {
	next := cell.Day(0)
	for _, d := range s.days {
		for day := max(next, d.day); day <= d.day+s.maxSpan; day++ {
			next = day + 1
			if s.HasDay(day) && !yield(day) {
				return
			}
		}
	}
}
