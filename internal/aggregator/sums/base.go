package sums

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"runtime"
	"sync/atomic"

	"github.com/storesum/storesum/internal/aggregator/block"
	"github.com/storesum/storesum/internal/cell"
	"github.com/storesum/storesum/internal/encoding"
	"github.com/storesum/storesum/internal/vfs"
)

const (
	// PeriodDays balances the two parts of a range: a year is 22 whole periods, and about 8 single days.
	PeriodDays = 16
	// SlotCount is the number of slots that have sums: the hours, then cell.NoSlot, which includes the refunds paid.
	SlotCount = int(cell.NoSlot) + 1

	baseFormat encoding.Format = "SSSUMS_1"
)

// daySet has bit i for day i of a period.
type daySet uint16

func (s daySet) has(index int) bool { return s>>index&1 != 0 }

func getPeriodStart(day cell.Day) cell.Day { return day &^ (PeriodDays - 1) }

// Occupancy says which stores have cells on one day. It may include stores whose cells were retracted.
type Occupancy struct {
	Stores Bitmap
	// Slots has each slot for which BySlot is not empty.
	Slots  block.SlotSet
	BySlot [block.BreakdownSlot + 1]Bitmap
}

// addStore changes no Bitmap in place, so a shallow copy of an Occupancy is independent.
func (o *Occupancy) addStore(store int, slots block.SlotSet) {
	o.Stores, o.Slots = o.Stores.copyWith(store, true), o.Slots|slots
	for ; slots != 0; slots &= slots - 1 {
		o.BySlot[slots.GetFirst()] = o.BySlot[slots.GetFirst()].copyWith(store, true)
	}
}

// getTableSlot returns the slot whose sums include the cells of a slot other than block.BreakdownSlot.
func getTableSlot(slot int) int { return min(slot, int(cell.NoSlot)) }

// table locates the sums of one slot, one day or one period, by its first page. Each is stored twice: by row, with the
// sets before the stores, and then by column, for the stores alone.
type table struct {
	FirstPage int32
	// RowCount and ColumnCount are the numbers of rows in each order. They are 0 if the table has no cells. A table of one
	// slot has only the sets' rows and the columns before firstDepartment, unless its day is in DetailDays.
	RowCount, ColumnCount int32
}

// baseHeader describes a base. It is stored with encoding/gob, which needs exported fields.
type baseHeader struct {
	// Digest identifies the cells that the base was built from.
	Digest     uint64
	ArraySize  int
	StoreCount int
	Columns    *Columns
	Classes    []Bitmap
	// HasUnknownProducts means that cells of a later catalog's products are summed under AnyCategory.
	HasUnknownProducts bool
	// StoredDays has the days with cells. ExpiredDays have no tables by slot, and DetailDays have complete ones.
	StoredDays, ExpiredDays, DetailDays daySet
	// Stores has the stores with cells on any day.
	Stores   Bitmap
	Total    table
	Tables   [PeriodDays]table
	HasSales [PeriodDays]Bitmap
	Occupied [PeriodDays]Occupancy
	BySlot   [PeriodDays][SlotCount]table
}

// base holds the sums of one period of one shard, as of one snapshot of storage. Its sums are immutable.
type base struct {
	baseHeader
	pages pageArray
	// mapping is the whole file. It is nil if the pages are on the heap, and is unmapped once the base is unreachable.
	mapping []byte
	// isCached is set by Snapshot.KeepCached.
	isCached atomic.Bool
}

func (b *base) getRowPage(t table, row, page int) int {
	return int(t.FirstPage) + row*countPages(b.Columns.getCount()) + page
}

func (b *base) getColumnPage(t table, column Column, page int) int {
	return b.getRowPage(t, int(t.RowCount), 0) + int(column)*countPages(b.StoreCount) + page
}

// encodeBase returns the file of a header and its pages, and the base whose pages are in that file.
func encodeBase(header *baseHeader, pages *pageEncoder) (*base, []byte, error) {
	header.ArraySize = pages.getArraySize()
	if header.ArraySize > math.MaxUint32 {
		return nil, nil, fmt.Errorf("%d days need %d bytes of sums, over the limit of 4 GiB; use more shards",
			PeriodDays, header.ArraySize)
	}
	var payload bytes.Buffer
	if err := gob.NewEncoder(&payload).Encode(header); err != nil {
		return nil, nil, err
	}
	encoded := baseFormat.Encode(payload.Bytes())
	content := binary.LittleEndian.AppendUint32(make([]byte, 0, 4+len(encoded)+header.ArraySize), uint32(len(encoded)))
	content = pages.appendArray(append(content, encoded...))
	return &base{baseHeader: *header, pages: pageArray{content[4+len(encoded):], pages.seed}}, content, nil
}

// openBase maps a file. It verifies only the header, since every read verifies its pages.
func openBase(directory vfs.Directory, name string) (*base, error) {
	file, err := directory.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	var headerSize uint32
	if err := binary.Read(io.NewSectionReader(file, 0, size), binary.LittleEndian, &headerSize); err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.NewSectionReader(file, 4, int64(headerSize)))
	if err == nil {
		encoded, err = baseFormat.Decode(name, encoded)
	}
	b := &base{}
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(encoded)).Decode(&b.baseHeader)
	}
	if err != nil {
		return nil, err
	}
	if expected := 4 + int64(headerSize) + int64(b.ArraySize); size != expected {
		return nil, fmt.Errorf("file %s is %w: it has %d bytes, expected %d", name, encoding.ErrDamaged, size, expected)
	}
	mapping, unmap, err := file.Map(int(size))
	if err != nil {
		return nil, err
	}
	runtime.AddCleanup(b, func(unmap func()) { unmap() }, unmap)
	b.mapping, b.pages = mapping, pageArray{mapping[4+headerSize:], uint32(b.Digest)}
	return b, nil
}
