package sums

import (
	"bytes"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"math"
	"math/bits"
	"runtime"
	"slices"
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

	// sectionSeedStep exceeds the number of pages in a section, each of which takes at least 8 bytes.
	sectionSeedStep = 1 << 29

	baseFormat encoding.Format = "SSBASE_6"
)

// daySet has bit i for day i of a period.
type daySet uint16

func (s daySet) has(index int) bool { return s>>index&1 != 0 }

func (s daySet) count() int { return bits.OnesCount16(uint16(s)) }

func (s daySet) getFirst() int { return bits.TrailingZeros16(uint16(s)) }

func getPeriodStart(day cell.Day) cell.Day { return day &^ (PeriodDays - 1) }

// Occupancy says which stores have cells in each slot of one day. It may include stores whose cells were retracted.
type Occupancy struct {
	// Slots has each slot for which BySlot is not empty.
	Slots  block.SlotSet
	BySlot [block.BreakdownSlot + 1]Bitmap
}

// addStore changes no Bitmap in place, so a shallow copy of an Occupancy is independent.
func (o *Occupancy) addStore(store int, slots block.SlotSet) {
	o.Slots |= slots
	for ; slots != 0; slots &= slots - 1 {
		o.BySlot[slots.GetFirst()] = o.BySlot[slots.GetFirst()].copyWith(store, true)
	}
}

// getTableSlot returns the slot whose sums include the cells of a slot other than block.BreakdownSlot.
func getTableSlot(slot int) int { return min(slot, int(cell.NoSlot)) }

// section is a part of a base's file with a pageArray of its own. A node whose memory cannot hold all files avoids
// the sections that pages read least; see KeepCached.
type section uint8

const (
	mainSection section = iota
	// rowsSection has the stores' rows of single days, and hoursSection the hoursTables.
	rowsSection
	hoursSection
	sectionCount
)

// table locates the sums of one slot, one day or one period. Each is stored twice: by row, with a lane for each column;
// and by column, with a lane for each store.
type table struct {
	// FirstPage is in mainSection, which has the sets' rows and then the columns. The stores' rows are from RowsPage on.
	FirstPage, RowsPage int32
	RowsSection         section
	IsStored            bool
}

// getHoursLane returns the lane of a slot. cell.NoSlot comes first, so that a page ends with the day's last hour.
func getHoursLane(slot int) int { return (slot + 1) % SlotCount }

// hoursTable locates the pages of one day whose lanes are slots: one for each set and column, and then one for each
// store and each column before firstDepartment. Without HasClassHours, a class has only the columns before the
// products. A store's AnyCategory has only cell.NoSlot.
type hoursTable struct {
	FirstPage int32
	// Slots has the lanes with cells. It is 0 if the day has expired.
	Slots block.SlotSet
}

func (t hoursTable) getSetPage(b *base, set int) int {
	if set == 0 {
		return int(t.FirstPage)
	}
	return int(t.FirstPage) + b.Columns.GetCount() + (set-1)*b.countClassHourColumns()
}

func (h *baseHeader) countClassHourColumns() int {
	if h.HasClassHours {
		return h.Columns.GetCount()
	}
	return int(h.Columns.FirstProduct)
}

func (t hoursTable) getStorePage(b *base, store int) int {
	return t.getSetPage(b, b.countSets()) + store*int(firstDepartment)
}

// baseHeader describes a base. It is stored with encoding/gob, which needs exported fields.
type baseHeader struct {
	// Digest identifies the cells that the base was built from.
	Digest uint64
	// Seed, plus a section's number times sectionSeedStep, is that of the page checksums. It is random, because the same
	// cells have other pages in another layout.
	Seed         uint32
	SectionSizes [sectionCount]int
	StoreCount   int
	Columns      *Columns
	Classes      []Bitmap
	// HasUnknownProducts means that cells of a later catalog's products are summed under AnyCategory.
	HasUnknownProducts bool
	// StoredDays has the days with cells. Only DetailDays have tables in BySlot.
	StoredDays, ExpiredDays, DetailDays daySet
	// HasClassHours is set near a detail day. It would cost a tenth more disk space for all days.
	HasClassHours bool
	// Stores has the stores with cells on any day.
	Stores Bitmap
	// SeriesPage is the first of the pages whose lanes are the days: one for each set and column.
	SeriesPage int
	Total      table
	Tables     [PeriodDays]table
	Hours      [PeriodDays]hoursTable
	// DayStores has the stores with cells on each day.
	DayStores, HasSales [PeriodDays]Bitmap
	BySlot              [PeriodDays][SlotCount]table
	Occupied            [PeriodDays]Occupancy
	// Spans needs HasClassHours.
	Spans [PeriodDays / spanDays]hourSpan
	// Weeks is indexed by a week's first day.
	Weeks [PeriodDays]weekTable
}

// compactBitmaps moves the bitmaps that long ranges read into one array, which saves a cache miss for each day.
func (h *baseHeader) compactBitmaps() {
	words := make(Bitmap, 0, 2*PeriodDays*countWords(h.StoreCount))
	for _, bitmaps := range [...]*[PeriodDays]Bitmap{&h.DayStores, &h.HasSales} {
		for index, bitmap := range bitmaps {
			words = append(words, bitmap...)
			bitmaps[index] = slices.Clip(words[len(words)-len(bitmap):])
		}
	}
}

// base holds the sums of one period of one shard, as of one snapshot of storage. Its sums are immutable.
type base struct {
	// Every read uses these and the first fields of the header, which is large, so they share a few cache lines.
	sections   [sectionCount]pageArray
	exceptions atomic.Pointer[[]exceptionIndex]
	// isAdvised is set once KeepCached has seen the base, hasUncachedRows while its rowsSection is beyond the cache's size
	// in the order of use, and isEvictable while any section of any base is.
	isAdvised, hasUncachedRows, isEvictable atomic.Bool
	baseHeader
	// mapping is the whole file. It is nil if the pages are on the heap, and is unmapped once the base is unreachable.
	mapping []byte
}

func (b *base) countSets() int { return 1 + len(b.Classes) }

func (b *base) getMainPages() *pageArray { return &b.sections[mainSection] }

// getSetPage and getColumnPage return the first page of a set's row or of a column, in mainSection.
func (b *base) getSetPage(t table, set int) int {
	return int(t.FirstPage) + set*countPages(b.Columns.GetCount())
}

func (b *base) getColumnPage(t table, column Column) int {
	return b.getSetPage(t, b.countSets()) + int(column)*countPages(b.StoreCount)
}

// locateStoreRow returns the array and the first page of a store's row.
func (b *base) locateStoreRow(t table, store int) (*pageArray, int) {
	return &b.sections[t.RowsSection], int(t.RowsPage) + store*countPages(b.Columns.GetCount())
}

func (h *baseHeader) getSeed(s section) uint32 { return h.Seed + uint32(s)*sectionSeedStep }

func (h *baseHeader) countSectionBytes() (byteCount int) {
	for _, size := range h.SectionSizes {
		byteCount += size
	}
	return byteCount
}

// setSections divides data, which is the file after its header.
func (b *base) setSections(data []byte) {
	for index, size := range b.SectionSizes {
		b.sections[index] = pageArray{data: data[:size], seed: b.getSeed(section(index)), isEvictable: &b.isEvictable}
		data = data[size:]
	}
}

// encodeBase returns the file of a header and its pages, and the base whose pages are in that file.
func encodeBase(header *baseHeader, sections *[sectionCount]pageEncoder) (*base, []byte, error) {
	for index := range sections {
		header.SectionSizes[index] = sections[index].getArraySize()
	}
	if size := slices.Max(header.SectionSizes[:]); size > math.MaxUint32 {
		return nil, nil, fmt.Errorf("%d days need a section of %d bytes of sums, over the limit of 4 GiB; use more shards",
			PeriodDays, size)
	}
	var payload bytes.Buffer
	if err := gob.NewEncoder(&payload).Encode(header); err != nil {
		return nil, nil, err
	}
	encoded := baseFormat.Encode(payload.Bytes())
	content := make([]byte, 0, 4+len(encoded)+header.countSectionBytes())
	content = append(binary.LittleEndian.AppendUint32(content, uint32(len(encoded))), encoded...)
	for index := range sections {
		content = sections[index].appendArray(content)
	}
	b := &base{baseHeader: *header}
	b.setSections(content[4+len(encoded):])
	return b, content, nil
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
	if expected := 4 + int64(headerSize) + int64(b.countSectionBytes()); size != expected {
		return nil, fmt.Errorf("file %s is %w: it has %d bytes, expected %d", name, encoding.ErrDamaged, size, expected)
	}
	mapping, unmap, err := file.Map(int(size))
	if err != nil {
		return nil, err
	}
	b.compactBitmaps()
	runtime.AddCleanup(b, func(unmap func()) { unmap() }, unmap)
	b.mapping = mapping
	b.setSections(mapping[4+headerSize:])
	return b, nil
}
