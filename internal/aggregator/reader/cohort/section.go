package cohort

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"unsafe"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/aggregator/sums"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/chain"
)

const (
	// maxColumnCount exceeds the number of columns of any catalog.
	maxColumnCount = 4 * chain.MaxProducts
	// minRowSize is at most the bytes of an encoded change.
	minRowSize = 16
)

// stamp holds what reads must know about one shard's sums at a cut.
type stamp struct {
	// stores is that of the catalog with revision.
	stores   storeDigest
	revision uint64
	// excluded has the cut's unavailable stores, which the sums leave out.
	excluded []chain.StoreCode
	// firstHourlyDay is that of sums.FindFirstHourlyDay under which the pairs were formed.
	firstHourlyDay cell.Day
	// expiredEnd follows the last day of which the sealer has expired hours.
	expiredEnd cell.Day
	// unfinishedDays has the result of sums.Snapshot.ListUnfinishedDays.
	unfinishedDays []cell.DayRange
}

// section holds the changes of one shard between two states. It refers to no reader's shape, so it serves every
// generation whose scope it includes. It is immutable.
type section struct {
	stamp
	shard chain.ShardCode
	scope sums.Scope
	// baseStores is that of the first state, and columns has those of both.
	baseStores       storeDigest
	columns          [2]columnDigest
	affectsChainTime bool
	columnCount      int
	// classes has the changed stores of each of the sealer's classes, ascending.
	classes [][]chain.StoreCode
	sources []sourceChanges
	// catalog is the reader's when the section arrived.
	catalog *catalog
}

type sourceChanges struct {
	id      sums.SourceID
	changes []change
}

// change is the sum of the sums.Change values with equal fields.
type change struct {
	class        int32
	day          cell.Day
	slot         uint8
	isOnlyHourly bool
	row          sums.EncodedRow
}

// appendHeader appends all fields of s but sources.
func (s *section) appendHeader(output []byte) []byte {
	output = appendDays(appendStores(output, s.excluded), s.firstHourlyDay, s.expiredEnd)
	output = appendUints(output, len(s.unfinishedDays))
	for _, days := range s.unfinishedDays {
		output = appendDays(output, days.First, days.Last)
	}
	output = appendUints(appendStoreDigests(appendScope(output, &s.scope), s.baseStores, s.stores), s.revision)
	for _, d := range s.columns {
		output = appendUints(appendUints(output, d.productCount, convertToInt(d.hasUnknownProducts)), d.hashes[:]...)
	}
	output = appendUints(output, convertToInt(s.affectsChainTime), s.columnCount, len(s.classes))
	for _, stores := range s.classes {
		output = appendStores(output, stores)
	}
	return output
}

// sortedChange is a position in some changes. Its key puts those of one source together. Those with the same key and
// class are merged.
type sortedChange struct {
	key          int64
	class, index int32
}

// rowEncoder holds the buffers of appendRows.
type rowEncoder struct {
	order []sortedChange
	sum   sums.RowSum
}

var rowEncoderPool = sync.Pool{New: func() any { return new(rowEncoder) }}

func compareChanges(a, b sortedChange) int {
	if a.key != b.key {
		return cmp.Compare(a.key, b.key)
	}
	return int(a.class - b.class)
}

// appendRows appends sign times changes, which it merges.
func appendRows(output []byte, changes []sums.Change, columnCount int, sign int64) []byte {
	e := rowEncoderPool.Get().(*rowEncoder)
	e.order = e.order[:0]
	for index := range changes {
		c := &changes[index]
		key := (int64(c.Source.Offset)*int64(sourceKindCount)+int64(encodeSourceKind(c.Source)))<<20 | int64(c.Day)
		e.order = append(e.order, sortedChange{key<<8 | int64(2*c.Slot+convertToInt(c.IsOnlyHourly)), c.Class, int32(index)})
	}
	slices.SortFunc(e.order, compareChanges)
	sum := &e.sum
	sum.SetColumnCount(columnCount)
	countOffset, rowCount := len(output), uint32(0)
	output = binary.LittleEndian.AppendUint32(output, 0)
	for position, sorted := range e.order {
		c := &changes[sorted.index]
		sum.Add(c.Row, sign*c.Sign)
		if position+1 < len(changes) && compareChanges(sorted, e.order[position+1]) == 0 {
			continue
		}
		start := len(output)
		output = appendDays(output, c.Source.Offset, c.Day)
		output = appendUints(output, encodeSourceKind(c.Source), int(c.Class), c.Slot, convertToInt(c.IsOnlyHourly))
		output = binary.LittleEndian.AppendUint32(output, 0)
		rowStart := len(output)
		output = sum.AppendEncoded(output)
		binary.LittleEndian.PutUint32(output[rowStart-4:], uint32(len(output)-rowStart))
		if len(output) == rowStart {
			output = output[:start]
		} else {
			rowCount++
		}
	}
	rowEncoderPool.Put(e)
	binary.LittleEndian.PutUint32(output[countOffset:], rowCount)
	return output
}

// decodeSection retains data. It also returns the section's size in memory.
func decodeSection(shard chain.ShardCode, data []byte) (_ *section, byteCount int, _ error) {
	d, s := &decoder{data: data}, &section{shard: shard}
	s.excluded, s.firstHourlyDay, s.expiredEnd = d.readStores(), d.readDay(), d.readDay()
	for range d.readCount() {
		s.unfinishedDays = append(s.unfinishedDays, d.readDays())
	}
	s.scope = d.readScope()
	s.baseStores, s.stores, s.revision = d.readStoreDigest(), d.readStoreDigest(), d.readUint()
	for index := range s.columns {
		s.columns[index] = columnDigest{
			productCount: d.readIndex(chain.MaxProducts + 1), hasUnknownProducts: d.readBool(),
			hashes: [...]uint64{d.readUint(), d.readUint()},
		}
	}
	s.affectsChainTime, s.columnCount = d.readBool(), d.readIndex(maxColumnCount)
	for range d.readCount() {
		s.classes = append(s.classes, d.readStores())
	}
	rowCount := d.readLength()
	d.requireValid(minRowSize*rowCount <= len(d.data))
	if d.err != nil {
		return nil, 0, d.err
	}
	changes := make([]change, rowCount)
	for index := range changes {
		offset, day, kind := d.readDay(), d.readDay(), d.readIndex(sourceKindCount)
		id := sums.SourceID{Offset: offset, Kind: sums.Kind(kind / 4), IsEarlier: kind&2 != 0, IsWeekly: kind&1 != 0}
		changes[index] = change{
			class: int32(d.readIndex(len(s.classes))), day: day, slot: uint8(d.readIndex(block.BreakdownSlot + 1)),
			isOnlyHourly: d.readBool(), row: d.takeBytes(d.readLength()),
		}
		d.requireValid(changes[index].row.IsValid())
		if last := len(s.sources) - 1; last >= 0 && s.sources[last].id == id {
			s.sources[last].changes = s.sources[last].changes[:len(s.sources[last].changes)+1]
		} else {
			d.requireValid(!slices.ContainsFunc(s.sources, func(other sourceChanges) bool { return other.id == id }))
			s.sources = append(s.sources, sourceChanges{id, changes[index : index+1]})
		}
		if d.err != nil {
			break
		}
	}
	return s, len(changes)*int(unsafe.Sizeof(changes[0])) + len(data), d.finish()
}
