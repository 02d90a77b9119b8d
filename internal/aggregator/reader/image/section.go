package image

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"google.golang.org/protobuf/proto"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/reader"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/wire"
)

// change adds delta to one of the image's measures. slot is that of a sums.StoreChange.
type change struct {
	delta         int64
	store         int32
	day           cell.Day
	slot, measure uint8
}

// shardHeader describes a shard at one cut, on the replica that has encoded it.
type shardHeader struct {
	storeCount int
	// productCount is that of the replica's catalog. If hasUnknownProducts is set, the folded sales depend on it.
	productCount       int
	hasUnknownProducts bool
	// firstHourlyDay follows the last day on which the hours of a store have expired.
	firstHourlyDay cell.Day
	// unavailable has the stores whose changes the image no longer follows.
	unavailable sums.Bitmap
}

// section holds the changes of a shard between two cuts, or, without changes, the summaries of one. It is immutable.
type section struct {
	shardHeader
	summaries []sums.StoreSummary
	changes   []change
}

var errUnknownChanges = errors.New("the changes of the store image between two cuts are unknown")

// listAvailableStores returns the stores of which the image has the cells at c.
func listAvailableStores(c *reader.OwnedCut) (stores sums.Bitmap) {
	for store, code := range c.Sums.Cells.GetStoreCodes() {
		if !c.Cut.GetStoreAt(code, store).IsUnavailable {
			stores.Add(store)
		}
	}
	return stores
}

func appendBitmap(output []byte, stores sums.Bitmap) []byte {
	output = binary.AppendUvarint(output, uint64(len(stores)))
	for _, word := range stores {
		output = binary.LittleEndian.AppendUint64(output, word)
	}
	return output
}

func readBitmap(d *encoding.Decoder) (stores sums.Bitmap) {
	for range d.ReadCount(min(d.Len()/8, chain.MaxStores/64+1)) {
		stores = append(stores, d.ReadUint64())
	}
	return stores
}

// findFirstHourlyDay returns shardHeader.firstHourlyDay.
func findFirstHourlyDay(s *sums.Snapshot) cell.Day {
	if day, found := s.Cells.FindExpiredDay(0, cell.MaxDay); found {
		return day + 1
	}
	return 0
}

// appendSummaries appends the header of next, and the summaries that differ in base, which may be nil.
func appendSummaries(output []byte, base, next *reader.OwnedCut) (_ []byte, err error) {
	s := next.Sums
	codes, flags := s.Cells.GetStoreCodes(), uint64(0)
	if s.MayHaveUnknownProducts() {
		flags = 1
	}
	for _, field := range [...]uint64{
		uint64(len(codes)), uint64(len(s.Schema.Columns.Products)), flags, uint64(findFirstHourlyDay(s)),
	} {
		output = binary.AppendUvarint(output, field)
	}
	output = appendBitmap(output, sums.AppendFirstIndexes(nil, len(codes)).Subtract(listAvailableStores(next)))
	for store := 0; store < len(codes) && err == nil; store++ {
		state, summary := next.Cut.GetStoreAt(codes[store], store), s.Cells.GetSummary(store)
		if state.IsUnavailable || base != nil && hasSameSummary(base, store, summary, state.Conflict) {
			continue
		}
		conflict := cell.DayRange{First: 1}
		if state.Conflict != nil {
			conflict = *state.Conflict
		}
		output = binary.AppendUvarint(output, uint64(store+1))
		output = binary.AppendVarint(binary.AppendVarint(output, int64(conflict.First)), int64(conflict.Last))
		output = binary.AppendUvarint(output, uint64(proto.Size(summary))) // No state has an empty summary.
		output, err = proto.MarshalOptions{}.MarshalAppend(output, summary)
	}
	return append(output, 0), err
}

func hasSameSummary(base *reader.OwnedCut, store int, summary *wire.Summary, conflict *cell.DayRange) bool {
	codes := base.Sums.Cells.GetStoreCodes()
	if store >= len(codes) || base.Sums.Cells.GetSummary(store) != summary {
		return false
	}
	old := base.Cut.GetStoreAt(codes[store], store).Conflict
	return old == conflict || old != nil && conflict != nil && *old == *conflict
}

// readSummaries reads the result of appendSummaries.
func readSummaries(d *encoding.Decoder) *section {
	s := &section{shardHeader: shardHeader{
		storeCount: d.ReadCount(chain.MaxStores), productCount: d.ReadCount(1 << 16),
		hasUnknownProducts: d.ReadCount(1) != 0, firstHourlyDay: cell.Day(d.ReadCount(int(cell.MaxDay) + 1)),
		unavailable: readBitmap(d),
	}}
	for number := d.ReadCount(s.storeCount); number != 0; number = d.ReadCount(s.storeCount) {
		entry := sums.StoreSummary{StoreIndex: number - 1}
		if first, last := cell.Day(d.ReadVarint()), cell.Day(d.ReadVarint()); first <= last {
			entry.Conflict = &cell.DayRange{First: first, Last: last}
		}
		if encoded := d.ReadBytes(); len(encoded) > 0 {
			entry.Summary = &wire.Summary{}
			d.Check(proto.Unmarshal(encoded, entry.Summary) == nil, "invalid summary")
		}
		s.summaries = append(s.summaries, entry)
	}
	return s
}

// AppendChanges implements reader.Part. After a store has become available, readers load the shard again.
func (*Image) AppendChanges(output []byte, base, next *reader.OwnedCut) ([]byte, error) {
	available := listAvailableStores(next)
	for store := range available.IterateStores {
		if base.Cut.GetStoreAt(next.Sums.Cells.GetStoreCodes()[store], store).IsUnavailable {
			return output, errUnknownChanges
		}
	}
	output, err := appendSummaries(output, base, next)
	isComplete := next.Sums.VisitStoreChanges(base.Sums, func(c *sums.StoreChange) {
		for measure, source := range &measureSources {
			if delta := c.Values[source.measure]; delta != 0 && source.column == c.Column && available.Contains(c.Store) {
				output = binary.AppendUvarint(binary.AppendUvarint(output, uint64(c.Store)), uint64(c.Day))
				output = binary.AppendVarint(append(output, byte(c.Slot), byte(measure)), delta)
			}
		}
	})
	if !isComplete {
		err = errUnknownChanges
	}
	return output, err
}

// StageChanges implements reader.Part.
func (*Image) StageChanges(shard chain.ShardCode, encoded []byte) (staged any, byteCount int, err error) {
	const summaryBytes, usualChangeSize = 512, 8
	d := encoding.NewDecoder(encoded)
	s := readSummaries(&d)
	s.changes = make([]change, 0, d.Len()/usualChangeSize+1)
	for d.HasMore() {
		s.changes = append(s.changes, change{
			store: int32(d.ReadCount(s.storeCount - 1)), day: cell.Day(d.ReadCount(int(cell.MaxDay))),
			slot: uint8(d.ReadCount(block.BreakdownSlot)), measure: uint8(d.ReadCount(measureCount - 1)),
			delta: d.ReadVarint(),
		})
	}
	if err := d.Err(); err != nil {
		return nil, 0, fmt.Errorf("the store image's section of shard %d: %w", shard, err)
	}
	return s, summaryBytes*len(s.summaries) + int(unsafe.Sizeof(change{}))*cap(s.changes), nil
}
