package block

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/zeebo/xxh3"
)

// Padding is the number of bytes after a table that scans may load and ignore. ParseTable copies a table whose
// slice has less spare capacity.
const Padding = 136

// ErrCorrupt reports a checksum mismatch, or bytes that the encoder cannot have produced.
var ErrCorrupt = errors.New("corrupt column data")

const (
	tableHeaderSize = 8
	pageEntrySize   = 16
	widePageFlag    = 1 << 31
)

// ComputeChecksum returns the low 32 bits of the XXH3-64 hash of data.
func ComputeChecksum(data []byte) uint32 { return uint32(xxh3.Hash(data)) }

// Table is an encoded sparse vector of Values. Index i is lane i%Lanes of group i/Lanes. Every read verifies the
// checksums of the pages that it uses. The zero Table is empty.
type Table struct {
	data []byte
	// directory is the verified start of data, or of a copy of it.
	directory []byte
	pageCount int
	// copies is set if data can change, and then receives each page before it is verified.
	copies *CopyBuffer
}

// CopyBuffer holds the verified parts of tables whose data can change. Those tables share it, so only one of them may
// be read at a time. The zero value is ready.
type CopyBuffer struct{ directories, page []byte }

// Reset invalidates the tables that use b.
func (b *CopyBuffer) Reset() { b.directories = b.directories[:0] }

// ParseTable verifies the page directory of data. The result refers to data. Input from another process must pass
// Codec.VisitUntrusted before any other use.
func ParseTable(data []byte) (Table, error) { return parseTable(data, nil) }

func parseTable(data []byte, copies *CopyBuffer) (Table, error) {
	if len(data) == 0 {
		return Table{}, nil
	}
	if len(data) < tableHeaderSize {
		return Table{}, ErrCorrupt
	}
	pageCount := binary.LittleEndian.Uint32(data[4:])
	directoryEnd := tableHeaderSize + uint64(pageCount)*pageEntrySize
	if directoryEnd > uint64(len(data)) {
		return Table{}, ErrCorrupt
	}
	if copies == nil && cap(data)-len(data) < Padding {
		data = append(make([]byte, 0, len(data)+Padding), data...)
	}
	directory := data[:directoryEnd]
	if copies != nil {
		start := len(copies.directories)
		copies.directories = append(copies.directories, directory...)
		directory = copies.directories[start:]
	}
	if ComputeChecksum(directory[4:]) != binary.LittleEndian.Uint32(directory) {
		return Table{}, ErrCorrupt
	}
	return Table{data: data, directory: directory, pageCount: int(pageCount), copies: copies}, nil
}

// Bytes returns the encoded table.
func (t *Table) Bytes() []byte { return t.data }

// The 32-bit fields of a page's directory entry.
const (
	firstGroupField = iota
	lastGroupField
	endOffsetField
	checksumField
)

func (t *Table) getField(pageIndex, field int) uint32 {
	return binary.LittleEndian.Uint32(t.directory[tableHeaderSize+pageIndex*pageEntrySize+4*field:])
}

// findPage returns the index of the first page that has a group at or after id.
func (t *Table) findPage(id uint32) int {
	low, high := 0, t.pageCount
	for low < high {
		if middle := (low + high) / 2; t.getField(middle, lastGroupField) < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// hasPageBefore reports whether the page exists and starts before endGroup.
func (t *Table) hasPageBefore(pageIndex int, endGroup uint32) bool {
	return pageIndex < t.pageCount && t.getField(pageIndex, firstGroupField) < endGroup
}

type page struct {
	data                  []byte
	firstGroup, lastGroup uint32
	isWide                bool
}

func (t *Table) readPage(index int) (page, error) {
	pages := t.data[tableHeaderSize+t.pageCount*pageEntrySize:]
	var start uint32
	if index > 0 {
		start = t.getField(index-1, endOffsetField) &^ widePageFlag
	}
	field := t.getField(index, endOffsetField)
	end := field &^ widePageFlag
	if start >= end || int(end) > len(pages) {
		return page{}, ErrCorrupt
	}
	data := pages[start:end]
	if t.copies != nil {
		t.copies.page = append(slices.Grow(t.copies.page[:0], len(data)+Padding), data...)
		data = t.copies.page
	}
	if ComputeChecksum(data) != t.getField(index, checksumField) {
		return page{}, ErrCorrupt
	}
	return page{data, t.getField(index, firstGroupField), t.getField(index, lastGroupField), field != end}, nil
}

// Verify checks the checksum of every page.
func (t *Table) Verify() error {
	for index := range t.pageCount {
		if _, err := t.readPage(index); err != nil {
			return err
		}
	}
	return nil
}

// visitGroups parses each of the page's groups in [firstGroup, endGroup) into g and calls visit.
func (p *page) visitGroups(g *group, firstGroup, endGroup uint32, visit func()) error {
	id := p.firstGroup
	for data := p.data; len(data) > 0; {
		header := readUint24(data[:4])
		size, gap, isFirst := int(header&groupSizeMask), header>>groupGapShift, len(data) == len(p.data)
		if size < groupHeaderSize || size > len(data) || isFirst != (gap == 0) || gap > p.lastGroup-id {
			return ErrCorrupt
		}
		id += gap
		if id >= endGroup {
			return nil
		}
		isSkipped := g.skippedLanes != 0 && header&hasLaneMask != 0 &&
			readUint24(data[groupHeaderSize:groupHeaderSize+4])&^g.skippedLanes == 0
		if id >= firstGroup && !isSkipped {
			g.id = id
			if !g.parseColumns(data, size) || g.isWide && !p.isWide {
				return ErrCorrupt
			}
			visit()
		}
		data = data[size:]
	}
	return nil
}

// visitGroups parses each group in [firstGroup, endGroup) into g and calls visit.
func (t *Table) visitGroups(g *group, firstGroup, endGroup uint32, visit func()) error {
	for index := t.findPage(firstGroup); t.hasPageBefore(index, endGroup); index++ {
		p, err := t.readPage(index)
		if err != nil {
			return err
		}
		if err := p.visitGroups(g, firstGroup, endGroup, visit); err != nil {
			return err
		}
	}
	return nil
}

// add adds the page's group firstGroup+i to targets[i].
func (p *page) add(targets []groupSums, firstGroup uint32, measures MeasureSet) error {
	if !p.isWide && addPageVector(p.data, int64(p.firstGroup)-int64(firstGroup), targets, measures) {
		return nil
	}
	var g group
	return p.visitGroups(&g, firstGroup, firstGroup+uint32(len(targets)), func() {
		g.addTo(&targets[g.id-firstGroup], measures)
	})
}

// AddRange adds groupCount groups, starting at firstGroup, to the start of sums.
func (t *Table) AddRange(sums *Sums, firstGroup, groupCount uint32) error {
	for index := t.findPage(firstGroup); t.hasPageBefore(index, firstGroup+groupCount); index++ {
		p, err := t.readPage(index)
		if err != nil {
			return err
		}
		targetCount := int(min(p.lastGroup-firstGroup+1, groupCount))
		sums.growGroups(targetCount)
		if err := p.add(sums.groups[:targetCount], firstGroup, sums.Measures); err != nil {
			return err
		}
	}
	return nil
}

// AddValue adds one lane of one group to values.
func (t *Table) AddValue(values *Values, id uint32, lane int) error {
	index := t.findPage(id)
	if !t.hasPageBefore(index, id+1) {
		return nil
	}
	p, err := t.readPage(index)
	if err != nil {
		return err
	}
	var targets [1]groupSums
	err = p.add(targets[:], id, AllMeasures)
	for measure := range values {
		values[measure] += targets[0][measure][lane]
	}
	return err
}
